//! Replicas are equal at equal indexes, in all their lives. Each keeps the kernel's invariants, and has
//! the bytes that its rows refer to.
//!
//! A fingerprint reads every row, so it is taken only at some indexes, and at all to which a patch leads.
//! A difference does not go away.

use crate::record::{self, count, ensure, violate};
use crate::world::Store;
use crate::{Climate, Promise};
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;
use tablestack_kernel::record::Record;
use tablestack_kernel::streams::records;
use tablestack_protocol::{NodeId, PartitionId, Time};
use tablestack_replica::{Kernel, Shard};

const FINGERPRINT_EVERY: u64 = 48;
/// While only a minority is harmed.
const LONGEST_STALL: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Replicas {
    must_not_stall: bool,
    /// When each partition last applied an entry for the first time.
    advanced_at: BTreeMap<PartitionId, Duration>,
    applied: BTreeMap<(NodeId, PartitionId), u64>,
    /// For each partition and index, the term and time of its entry. These are cheap, and taken always.
    headers: BTreeMap<PartitionId, Vec<(u64, u64)>>,
    fingerprints: BTreeMap<(PartitionId, u64), [u8; 32]>,
    /// The latest state of each partition for which any store has released tape.
    released: BTreeMap<PartitionId, Time>,
    /// How far each stream's records have been counted.
    counted: BTreeMap<(PartitionId, PartitionId), u64>,
}

impl Replicas {
    pub fn new(climate: Climate) -> Replicas {
        Replicas { must_not_stall: climate <= Climate::Minority, ..Replicas::default() }
    }

    /// The histories of forced partitions begin again. Tape that was released before is still gone.
    pub fn begin_again(&mut self) {
        *self = Replicas { released: std::mem::take(&mut self.released), ..Replicas::default() };
    }

    pub fn watch(&mut self, store: &mut Store, now: Duration) {
        for (partition, time) in store.released.drain(..) {
            self.released.entry(partition).and_modify(|latest| *latest = time.max(*latest)).or_insert(time);
        }
        // The replica would mend itself, and hide the bug.
        let divergences = store.shard().map_or(0, Shard::divergences);
        ensure!(Agreement, divergences == 0, "a patch does not fit the tables of store {}", store.node);
        for image in store.patched.drain(..) {
            self.compare(store.node, image.mark.index, &image.kernel);
        }
        for &partition in &store.partitions {
            let Some((index, kernel)) = store.shard().and_then(|shard| shard.kernel(partition)) else {
                continue;
            };
            if self.applied.insert((store.node, partition), index) == Some(index) {
                continue;
            }
            let headers = self.headers.entry(partition).or_default();
            let is_new = headers.len() <= index as usize;
            headers.resize(headers.len().max(index as usize + 1), (0, 0));
            let header = (kernel.header().term, kernel.stamp().time.0);
            let before = std::mem::replace(&mut headers[index as usize], header);
            ensure!(
                Agreement,
                before == (0, 0) || before == header,
                "store {} has applied another entry {index} of partition {partition}",
                store.node
            );
            if is_new {
                self.time_stall(partition, now);
                self.count_records(kernel);
            }
            if index.is_multiple_of(FINGERPRINT_EVERY) || self.fingerprints.contains_key(&(partition, index))
            {
                self.compare(store.node, index, kernel);
                self.check_tape(store, kernel);
            }
        }
    }

    /// Readers fall back on other replicas, so they would not notice that copies are missing. One that is
    /// catching up may rightly lack bytes that it has yet to learn were freed.
    fn check_tape(&self, store: &Store, kernel: &Kernel) {
        let partition = kernel.partition();
        if self.released.get(&partition).is_none_or(|&released| released < kernel.stamp().time) {
            let missing = kernel.extents().find(|&extent| !store.disk.has_intact(partition, extent));
            ensure!(
                Files,
                missing.is_none(),
                "store {} lacks {missing:?} of partition {partition}",
                store.node
            );
        }
    }

    fn time_stall(&mut self, partition: PartitionId, now: Duration) {
        let stall = now - self.advanced_at.insert(partition, now).unwrap_or_default();
        if self.must_not_stall {
            ensure!(Progress, stall <= LONGEST_STALL, "partition {partition} has stalled for {stall:?}");
            record::amend(|outcome| outcome.longest_stall = outcome.longest_stall.max(stall));
        }
    }

    fn compare(&mut self, node: NodeId, index: u64, kernel: &Kernel) {
        let (partition, fingerprint) = (kernel.partition(), kernel.fingerprint());
        match self.fingerprints.entry((partition, index)) {
            Entry::Occupied(other) => {
                count("check: fingerprints compared");
                let agrees = *other.get() == fingerprint;
                ensure!(Agreement, agrees, "store {node} differs at entry {index} of partition {partition}");
            }
            Entry::Vacant(first) => {
                first.insert(fingerprint);
                let mix = |history: u64, &byte: &u8| history.rotate_left(5) ^ u64::from(byte);
                record::amend(|outcome| outcome.history = fingerprint.iter().fold(outcome.history, mix));
                kernel.check().unwrap_or_else(|what| violate(Promise::Invariants, what));
            }
        }
    }

    fn count_records(&mut self, kernel: &Kernel) {
        if kernel.has_chores() {
            count("stream: an entry left work for the next");
        }
        for (to, outbox) in kernel.outboxes().filter(|(_, outbox)| !outbox.is_empty()) {
            if outbox.is_congested() {
                count("stream: an entry found an outbox congested");
            }
            let from = self.counted.insert((kernel.partition(), to), outbox.end()).unwrap_or(0);
            for record in outbox.iter_from(from).flat_map(records) {
                count(match record {
                    Record::LookUp(..) => "stream: a name was looked up",
                    Record::BreakSeal(..) => "stream: a seal was broken",
                    Record::Borrow(..) => "stream: a name was asked for",
                    Record::Offer(..) => "stream: a file was passed around by way of its home",
                    Record::Recall(..) => "stream: a loan was recalled",
                    Record::Spread(..) => "stream: a directory has spread",
                    Record::Purge(..) => "stream: a directory was purged",
                    Record::Doomed { .. } => "stream: a task was doomed",
                    Record::UploadLinked(..) => "stream: an upload was linked",
                    Record::UploadAbandoned(..) => "stream: an upload was abandoned",
                    Record::TaskMail { .. } | Record::MailboxMail { .. } => "stream: a message crossed",
                    _ => continue,
                });
            }
        }
    }
}
