//! Replicas are equal at equal indexes, in all their incarnations. Each keeps all invariants, and has the
//! bytes that its rows refer to.
//!
//! A fingerprint reads every row, so it is taken only at some indexes, and at all to which a delta leads.
//! A difference does not go away.

use crate::promise::{AGREEMENT, DURABILITY, INVARIANTS, PROGRESS};
use crate::record::{self, count, ensure, violate};
use crate::world::Store;
use crate::{Climate, Setup, Subject};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tablestack_engine::Database;
use tablestack_engine::streams::Messages;
use tablestack_replica::ReplicaThread;
use tablestack_wire::{Format, NodeId, PartitionId, Time};

const FINGERPRINT_EVERY: u64 = 48;
/// The longest that a partition may commit nothing, while only a minority is harmed.
const LONGEST_STALL: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Replicas {
    must_not_stall: bool,
    first_format: Format,
    has_begun_again: bool,
    /// Retired stores, which may make a history of their own.
    ignored: BTreeSet<NodeId>,
    /// When each partition last applied an entry for the first time.
    advanced_at: BTreeMap<PartitionId, Duration>,
    applied: BTreeMap<(NodeId, PartitionId), u64>,
    /// For each partition and index, the term and time of its entry. These are cheap, and taken always.
    headers: BTreeMap<PartitionId, Vec<(u64, u64)>>,
    fingerprints: BTreeMap<(PartitionId, u64), [u8; 32]>,
    /// For each partition, the time of the latest checkpoint by which any store has released part of its blob log.
    released: BTreeMap<PartitionId, Time>,
    /// How far each stream's partition messages have been counted.
    counted: BTreeMap<(PartitionId, PartitionId), u64>,
}

/// It covers every field, so a field that is set before its format has room for it shows as a difference.
pub(crate) fn fingerprint(database: &Database) -> [u8; 32] {
    Format::CURRENT.during(|| database.fingerprint())
}

impl Replicas {
    pub(crate) fn new(setup: &Setup) -> Replicas {
        let first_format = setup.config.first_format;
        Replicas { must_not_stall: setup.climate <= Climate::Minority, first_format, ..Replicas::default() }
    }

    /// After an unsafe recovery, partitions' histories begin again. What was released of their blob logs is still gone.
    pub fn begin_again(&mut self) {
        let released = std::mem::take(&mut self.released);
        *self = Replicas {
            released,
            first_format: self.first_format,
            has_begun_again: true,
            ..Replicas::default()
        };
    }

    pub fn ignore(&mut self, node: NodeId) {
        self.ignored.insert(node);
    }

    pub fn stop_ignoring(&mut self, node: NodeId) {
        self.ignored.remove(&node);
    }

    /// Returns the partitions whose newest state this store has just made, unless history has been lost.
    pub(crate) fn watch(
        &mut self,
        store: &mut Store,
        subject: &dyn Subject,
        now: Duration,
    ) -> Vec<PartitionId> {
        let mut advanced = Vec::new();
        if self.ignored.contains(&store.node) {
            return advanced;
        }
        for (partition, time) in store.released.drain(..) {
            self.released.entry(partition).and_modify(|latest| *latest = time.max(*latest)).or_insert(time);
        }
        // The replica would mend itself, and hide the bug.
        let divergences = store.replica_thread().map_or(0, ReplicaThread::divergences);
        ensure!(
            AGREEMENT,
            divergences == 0,
            "a delta or a sample does not fit the tables of store {}",
            store.node
        );
        for snapshot in store.with_delta.drain(..) {
            self.compare(store.node, snapshot.mark.index, &snapshot.database);
        }
        for &partition in &store.partitions {
            let Some((index, database)) =
                store.replica_thread().and_then(|replica_thread| replica_thread.database(partition))
            else {
                continue;
            };
            if self.applied.insert((store.node, partition), index) == Some(index) {
                continue;
            }
            let headers = self.headers.entry(partition).or_default();
            let is_new = headers.len() <= index as usize;
            headers.resize(headers.len().max(index as usize + 1), (0, 0));
            let header = (database.header().term, database.stamp().time.0);
            let before = std::mem::replace(&mut headers[index as usize], header);
            ensure!(
                AGREEMENT,
                before == (0, 0) || before == header,
                "store {} has applied another entry {index} of partition {partition}",
                store.node
            );
            if is_new {
                advanced.extend((!self.has_begun_again).then_some(partition));
                self.time_stall(partition, now);
                self.count_messages(database, subject);
            }
            if index.is_multiple_of(FINGERPRINT_EVERY) || self.fingerprints.contains_key(&(partition, index))
            {
                self.compare(store.node, index, database);
                self.check_blob_log(store, database);
            }
        }
        advanced
    }

    /// Readers fall back on other replicas, so they would not notice that copies are missing. A replica that is
    /// catching up may rightly lack bytes that it has yet to learn were freed.
    fn check_blob_log(&self, store: &Store, database: &Database) {
        let partition = database.here();
        if self.released.get(&partition).is_none_or(|&released| released < database.stamp().time) {
            let missing =
                database.content.extents().find(|&extent| !store.disk.has_intact(partition, extent));
            ensure!(
                DURABILITY,
                missing.is_none(),
                "store {} lacks {missing:?} of partition {partition}",
                store.node
            );
        }
    }

    fn time_stall(&mut self, partition: PartitionId, now: Duration) {
        let stall = now - self.advanced_at.insert(partition, now).unwrap_or_default();
        if self.must_not_stall {
            ensure!(PROGRESS, stall <= LONGEST_STALL, "partition {partition} has stalled for {stall:?}");
            record::time("stall", stall);
        }
    }

    fn compare(&mut self, node: NodeId, index: u64, database: &Database) {
        // Until its first entry, a database's header names whatever format its process had agreed to.
        if database.header().term == 0 && database.format() != self.first_format {
            let new = || Database::new(database.application(), database.here(), database.map().clone());
            let is_new = fingerprint(database) == fingerprint(&database.format().during(new));
            ensure!(
                AGREEMENT,
                is_new,
                "store {node} has rows before partition {}'s first entry",
                database.here()
            );
            return self.compare(node, index, &self.first_format.during(new));
        }
        let (partition, fingerprint) = (database.here(), fingerprint(database));
        match self.fingerprints.entry((partition, index)) {
            Entry::Occupied(other) => {
                count("check: fingerprints compared");
                let agrees = *other.get() == fingerprint;
                ensure!(AGREEMENT, agrees, "store {node} differs at entry {index} of partition {partition}");
            }
            Entry::Vacant(first) => {
                first.insert(fingerprint);
                let mix = |history: u64, &byte: &u8| history.rotate_left(5) ^ u64::from(byte);
                record::amend(|outcome| outcome.history = fingerprint.iter().fold(outcome.history, mix));
                database.check().unwrap_or_else(|what| violate(INVARIANTS, what));
            }
        }
    }

    fn count_messages(&mut self, database: &Database, subject: &dyn Subject) {
        if database.has_chores() {
            count("stream: an entry left work for the next");
        }
        for (to, outbox) in database.outboxes().filter(|(_, outbox)| !outbox.is_empty()) {
            if outbox.is_congested() {
                count("stream: an entry found an outbox congested");
            }
            let from = self.counted.insert((database.here(), to), outbox.end()).unwrap_or(0);
            let messages = outbox.iter_from(from).flat_map(Messages::of);
            messages.for_each(|message| subject.on_message(message));
        }
    }
}
