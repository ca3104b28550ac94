//! Outboxes, and the numbers that make each parcel count once.
//!
//! A partition also posts records to itself. Those are acted on at the end of the entry, up to a
//! budget, and the rest wait in its own outbox. So no procedure recurses, and a million dependants
//! or a million files to free are worked off between other calls.

use crate::Kernel;
use crate::procedure::Run;
use crate::record::Record;
use serde::Serialize;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tablestack_protocol::planted::Bug;
use tablestack_protocol::streams::{Deliver, Parcel, Trim};
use tablestack_protocol::{PartitionId, Refusal, Time, codec};
use tablestack_tables::Tree;

const PARCEL_BYTES: usize = 64 << 10;
/// An outbox of this size holds back the tasks and steps that would add mail to it.
const CONGESTED_BYTES: u64 = 16 << 20;
/// A stream whose oldest parcel is this old probably leads to a partition that is down.
const STALLED_AFTER: Duration = Duration::from_secs(2);
/// The bits of a parcel's number above these count the times that its sender was [forced](crate::loss).
const LEAP_BITS: u32 = 44;
/// How many rows one entry spends on its own records: about ten milliseconds' worth.
const EFFORT_AN_ENTRY: usize = 32 << 10;

#[derive(Clone, Default, Serialize)]
pub struct Streams {
    pub outboxes: BTreeMap<PartitionId, Outbox>,
    /// The number of the next parcel wanted from each partition.
    pub received: BTreeMap<PartitionId, u64>,
    #[serde(skip)]
    posted: Posted,
}

tablestack_tables::persist!(Streams { values: received; tables: outboxes; scratch: posted });

/// What the current entry has posted.
#[derive(Clone, Default)]
struct Posted {
    own: VecDeque<Record>,
    /// The parcels for each other partition. The last is still being filled.
    parcels: BTreeMap<PartitionId, Vec<Vec<u8>>>,
    effort: usize,
}

#[derive(Clone, Default, Serialize)]
pub struct Outbox {
    parcels: Tree<u64, Parcel>,
    end: u64,
    bytes: u64,
}

tablestack_tables::persist!(Outbox { values: end, bytes; tables: parcels });

impl Outbox {
    /// The number of the oldest parcel that is not known to have been delivered.
    pub fn first(&self) -> u64 {
        self.parcels.first().map_or(self.end, |(number, _)| *number)
    }

    pub fn end(&self) -> u64 {
        self.end
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn len(&self) -> usize {
        self.parcels.len()
    }

    pub fn is_congested(&self) -> bool {
        self.bytes >= CONGESTED_BYTES
    }

    pub fn is_empty(&self) -> bool {
        self.parcels.is_empty()
    }

    pub fn iter_from(&self, number: u64) -> impl Iterator<Item = &Parcel> {
        self.parcels.iter_from(&number).map(|(_, parcel)| parcel)
    }

    /// The first parcel from `number` on, and those that follow it without a leap.
    pub fn run_from(&self, number: u64) -> (u64, impl Iterator<Item = &Parcel>) {
        let first = self.parcels.iter_from(&number).next().map_or(self.end, |(first, _)| *first);
        let numbered = self.parcels.iter_from(&first).zip(first..);
        (first, numbered.map_while(|((number, parcel), expected)| (*number == expected).then_some(parcel)))
    }

    pub(crate) fn leap(&mut self, forced: u32) {
        if !Bug::SkipLeap.is_planted() {
            self.end = self.end.max(u64::from(forced) << LEAP_BITS);
        }
    }

    fn push(&mut self, parcel: Parcel) {
        self.bytes += parcel.records.len() as u64;
        self.parcels.insert(self.end, parcel);
        self.end += 1;
    }

    fn trim(&mut self, below: u64) {
        self.parcels.drain_from(
            &0,
            |&number| number < below,
            |_, parcel| self.bytes -= parcel.records.len() as u64,
        );
    }
}

/// The records of a parcel. Only kernels make parcels, so every one decodes.
pub fn records(parcel: &Parcel) -> impl Iterator<Item = Record> + '_ {
    codec::decode_each(&parcel.records)
}

impl Posted {
    fn append(&mut self, to: PartitionId, record: &Record) {
        let parcels = self.parcels.entry(to).or_default();
        if parcels.last().is_none_or(|parcel| parcel.len() >= PARCEL_BYTES) {
            parcels.push(Vec::with_capacity(256));
        }
        let filling = parcels.len() - 1;
        codec::encode_into(record, &mut parcels[filling]);
    }
}

impl Streams {
    /// Moves what this entry posted into the outboxes.
    pub(crate) fn pack(&mut self, own: PartitionId, at: Time) {
        while let Some(record) = self.posted.own.pop_front() {
            self.posted.append(own, &record);
        }
        for (to, parcels) in std::mem::take(&mut self.posted.parcels) {
            let outbox = self.outboxes.entry(to).or_default();
            parcels.into_iter().for_each(|records| outbox.push(Parcel { at, records: records.into() }));
        }
        self.posted.effort = 0;
    }

    /// Counts rows that a record has worked through against the entry's budget.
    pub(crate) fn spend(&mut self, rows: usize) {
        self.posted.effort += rows;
    }

    pub(crate) fn is_congested(&self, to: PartitionId) -> bool {
        self.outboxes.get(&to).is_some_and(Outbox::is_congested)
    }

    pub(crate) fn congested(&self) -> Vec<PartitionId> {
        self.outboxes.iter().filter(|(_, outbox)| outbox.is_congested()).map(|(&to, _)| to).collect()
    }

    /// Records that are only advice are not worth posting to a stalled stream.
    pub(crate) fn is_stalled(&self, to: PartitionId, now: Time) -> bool {
        let oldest = self.outboxes.get(&to).and_then(|outbox| outbox.parcels.first());
        oldest.is_some_and(|(_, parcel)| now.since(parcel.at) > STALLED_AFTER)
    }
}

impl Kernel {
    /// The outboxes to other partitions.
    pub fn outboxes(&self) -> impl Iterator<Item = (PartitionId, &Outbox)> {
        self.streams
            .outboxes
            .iter()
            .filter(|&(&to, _)| to != self.partition)
            .map(|(&to, outbox)| (to, outbox))
    }

    pub(crate) fn post(&mut self, to: PartitionId, record: Record) {
        if to == self.partition {
            self.streams.posted.own.push_back(record);
        } else {
            self.streams.posted.append(to, &record);
        }
    }

    /// Acts on records that this partition posted to itself, oldest first.
    pub(crate) fn deliver_own_records(&mut self) {
        while self.streams.posted.effort < EFFORT_AN_ENTRY {
            if let Some(own) = self.streams.outboxes.get_mut(&self.partition)
                && let Some((number, parcel)) = own.parcels.first().cloned()
            {
                own.trim(number + 1);
                let count = self.open_parcel(self.partition, &parcel);
                self.streams.spend(count);
            } else if let Some(record) = self.streams.posted.own.pop_front() {
                self.receive(self.partition, self.now(), record);
                self.streams.spend(1);
            } else {
                break;
            }
        }
    }

    fn open_parcel(&mut self, from: PartitionId, parcel: &Parcel) -> usize {
        records(parcel).map(|record| self.receive(from, parcel.at, record)).count()
    }
}

impl Run for Deliver {
    fn run(self, kernel: &mut Kernel) -> Result<u64, Refusal> {
        let mut next = kernel.streams.received.get(&self.from).copied().unwrap_or(0);
        let after_loss = kernel.header.forced > 0 || self.first >> LEAP_BITS > next >> LEAP_BITS;
        if after_loss && (self.after..self.first).contains(&next) {
            next = self.first;
        }
        let Some(repeats) = next.checked_sub(self.first) else { return Ok(next) };
        let repeats = if Bug::SkipStreamDedup.is_planted() { 0 } else { repeats };
        for parcel in self.parcels.iter().skip(repeats as usize) {
            kernel.open_parcel(self.from, parcel);
            next += 1;
        }
        kernel.streams.received.insert(self.from, next);
        Ok(next)
    }
}

impl Run for Trim {
    fn run(self, kernel: &mut Kernel) -> Result<(), Refusal> {
        for (to, below) in self.delivered {
            if let Some(outbox) = kernel.streams.outboxes.get_mut(&to) {
                outbox.trim(below);
            }
        }
        Ok(())
    }
}
