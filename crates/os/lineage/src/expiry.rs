//! Dropping the records from which no file descends.
//!
//! A record whose outputs are all gone is an *orphan*. When it is old, or there are too many, its partition *polls* all work
//! partitions for readers of its outputs. A task commits only while its inputs exist, so no reader can come after the poll.
//! An orphan that nobody has read is dropped. One that was read leaves the queue, and comes back when a reader is dropped.
//! An export's outputs include the outside versions that it has written.

use crate::accesses::Version;
use crate::messages::LineageMessage;
use crate::tables::Lineage;
use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;
use tablestack_engine::Txn;
use tablestack_protocol::{Inode, PartitionId, Time};

/// An orphan stays for this long,
pub const KEPT_FOR: Duration = Duration::from_secs(30 * 24 * 3600);
/// unless its partition has more than these.
pub const MOST_ORPHANS: usize = 64 << 10;
const ORPHANS_A_POLL: usize = 1024;
/// A message has at most so many outside versions, and a poll takes no further orphan once it has unpacked so many accesses.
const VERSIONS_AT_ONCE: usize = 16 << 10;

impl Lineage {
    pub(crate) fn on_gone(&mut self, txn: &Txn, version: Inode) {
        // A program's output from before format 14 has no record.
        let Some((number, _)) = self.writer(version) else { return };
        let Some(record) = self.records.get_mut(&number).filter(|record| record.live > 0) else { return };
        record.live -= 1;
        if record.live == 0 {
            record.orphaned_at = txn.now();
            self.orphans.insert((txn.now(), number), ());
        }
    }

    pub(crate) fn begin_poll(&mut self, txn: &mut Txn) {
        let knows_outside = txn.format().has::<15>();
        let now = if knows_outside { self.clock.advance(txn.now(), txn.ticks()) } else { txn.now() };
        if !self.awaited.is_empty() || txn.repair.is_under_way() || knows_outside && !self.is_indexed {
            return;
        }
        let has_too_many = self.orphans.len() > MOST_ORPHANS;
        let mut room = 0..ORPHANS_A_POLL;
        let is_due = |(since, _): &(Time, Inode)| {
            (has_too_many || now.since(*since) >= KEPT_FOR) && room.next().is_some()
        };
        self.orphans
            .drain_from(&Default::default(), is_due, |(_, number), ()| _ = self.polled.insert(number));
        if self.polled.is_empty() {
            return;
        }
        let outside = if knows_outside { self.outside_outputs(txn) } else { Vec::new() };
        self.polled_at = txn.now().max(Time(self.polled_at.0 + 1));
        let outputs = self.polled.iter().filter_map(|&it| Some((self.records.get(&it)?.first_output, it)));
        let poll = LineageMessage::Poll(self.polled_at, outputs.filter(|(first, end)| first < end).collect());
        self.awaited = txn.other_work_partitions().chain([txn.here()]).collect();
        let first =
            outside.chunks(VERSIONS_AT_ONCE).map(|it| LineageMessage::PollOutside(self.polled_at, it.into()));
        for message in first.chain([poll]) {
            self.awaited.iter().for_each(|&partition| txn.send(partition, &message));
        }
    }

    /// The outside versions that the polled orphans have written. The orphans that are too many go back into the queue.
    fn outside_outputs(&mut self, txn: &mut Txn) -> Vec<(u64, Inode)> {
        let (mut outputs, mut unpacked) = (Vec::new(), 0);
        if self.outside_versions.is_empty() {
            return outputs;
        }
        for number in self.polled.clone() {
            if unpacked >= VERSIONS_AT_ONCE {
                self.polled.remove(&number);
                self.queue_if_orphan(number);
                continue;
            }
            let written = self.accesses(number).inspect(|_| unpacked += 1).filter(|access| access.wrote);
            outputs.extend(written.filter_map(|access| Some((access.version.own_hash()?, number))));
        }
        txn.spend(unpacked);
        outputs
    }

    pub(crate) fn answer_for_outside(
        &self,
        txn: &mut Txn,
        to: PartitionId,
        began: Time,
        versions: Vec<(u64, Inode)>,
    ) {
        if !self.is_indexed {
            return txn.send(to, &LineageMessage::CannotTell(began));
        }
        txn.spend(versions.len());
        let read = versions.into_iter().filter(|&(hash, _)| self.with_outside(hash, false).next().is_some());
        let mut writers = Vec::from_iter(read.map(|(_, writer)| writer));
        writers.dedup();
        txn.send(to, &LineageMessage::WereReadOutside(began, writers));
    }

    pub(crate) fn on_answer_for_outside(&mut self, began: Time, read: &[Inode]) {
        if began == self.polled_at {
            read.iter().for_each(|record| _ = self.polled.remove(record));
        }
    }

    /// It waits for a tick, so that a million drops do not each send a message to every partition.
    pub(crate) fn tell_of_released(&mut self, txn: &mut Txn) {
        let (mut hashes, mut room) = (Vec::new(), 0..VERSIONS_AT_ONCE);
        if self.released.is_empty() {
            return;
        }
        self.released.drain_from(&0, |_| room.next().is_some(), |hash, ()| hashes.push(hash));
        let message = LineageMessage::ReleasedOutside(hashes);
        for partition in Vec::from_iter(txn.other_work_partitions().chain([txn.here()])) {
            txn.send(partition, &message);
        }
    }

    pub(crate) fn on_released_outside(&mut self, txn: &mut Txn, hashes: &[u64]) {
        txn.spend(hashes.len());
        let writers = BTreeSet::from_iter(hashes.iter().flat_map(|&hash| self.with_outside(hash, true)));
        writers.into_iter().for_each(|number| self.queue_if_orphan(number));
    }

    /// An unsafe recovery may have lost the poll or its answers.
    pub(crate) fn abandon_poll(&mut self) {
        self.awaited.clear();
        mem::take(&mut self.polled).into_iter().for_each(|number| self.queue_if_orphan(number));
    }

    pub(crate) fn answer_poll(
        &self,
        txn: &mut Txn,
        to: PartitionId,
        began: Time,
        outputs: Vec<(Inode, Inode)>,
    ) {
        txn.spend(outputs.len());
        let read = outputs.into_iter().filter(|&(first, end)| self.has_read(first, end));
        txn.send(to, &LineageMessage::WereRead(began, read.map(|(_, record)| record).collect()));
    }

    pub(crate) fn on_answer(&mut self, txn: &mut Txn, from: PartitionId, began: Time, read: &[Inode]) {
        if began != self.polled_at || !self.awaited.remove(&from) {
            return;
        }
        read.iter().for_each(|record| _ = self.polled.remove(record));
        if self.awaited.is_empty() {
            txn.pay_for_rows(self.polled.len());
            mem::take(&mut self.polled).into_iter().for_each(|it| txn.put_off(&LineageMessage::Drop(it)));
            if self.orphans.len() > MOST_ORPHANS {
                self.begin_poll(txn);
            }
        }
    }

    pub(crate) fn drop_record(&mut self, txn: &mut Txn, number: Inode) {
        let Some(record) = self.records.remove(&number) else { return };
        self.orphans.remove(&(record.orphaned_at, number));
        let mut released = BTreeMap::<_, Vec<_>>::new();
        for access in Vec::from_iter(self.accesses(number)) {
            txn.spend(1);
            if let Some(hash) = access.version.own_hash().filter(|_| txn.format().has::<15>()) {
                self.outside_versions.remove(&(hash, access.wrote, number));
                if !access.wrote && self.with_outside(hash, false).next().is_none() {
                    self.released.insert(hash, ());
                }
            }
            match access.version {
                Version::File(_) if access.wrote => {}
                Version::File(inode) => {
                    self.reads.remove(&(inode, number));
                    if !self.has_read(inode, Inode(inode.0 + 1)) {
                        released.entry(inode.maker()).or_default().push(inode);
                    }
                }
                Version::Outside(text) => _ = self.outside.remove(&(Version::hash_of(&text), number)),
            }
        }
        if self.released.len() >= VERSIONS_AT_ONCE {
            self.tell_of_released(txn);
        }
        self.sheets.drain_from(&(number, 0), |(of, _)| *of == number, |_, _| {});
        released
            .into_iter()
            .for_each(|(maker, versions)| txn.send(maker, &LineageMessage::Released(versions)));
        let count = self.counts.get_or_insert_with(&record.job, || 1);
        *count -= 1;
        if *count == 0 {
            self.counts.remove(&record.job);
            txn.send(PartitionId::MAP, &LineageMessage::Forgot(record.job));
        }
    }

    pub(crate) fn on_released(&mut self, txn: &mut Txn, versions: &[Inode]) {
        txn.spend(versions.len());
        let writers = BTreeSet::from_iter(versions.iter().filter_map(|&it| Some(self.writer(it)?.0)));
        writers.into_iter().for_each(|number| self.queue_if_orphan(number));
    }

    fn queue_if_orphan(&mut self, number: Inode) {
        if let Some(record) = self.records.get(&number).filter(|record| record.live == 0) {
            self.orphans.insert((record.orphaned_at, number), ());
        }
    }
}
