//! The database's own tables on one partition, and what any procedure may learn from them.

use crate::engine::Header;
use crate::engine::content::Storage;
use crate::engine::dedup::Dedup;
use crate::engine::events::Events;
use crate::engine::streams::Streams;
use crate::wire::limits::{CRAMPED_DIVISOR, MAX_UNSAFE_RECOVERIES};
use std::sync::Arc;
use std::time::Duration;
use tablestack_tables::FrozenTables;
use tablestack_wire::cluster::{ClusterMap, PartitionKind};
use tablestack_wire::{Misuse, PartitionId, Refusal, Time, ensure};

/// A partition that has left a batch unconfirmed for this long is probably down.
const STALLED_AFTER: Duration = Duration::from_secs(2);
/// Serial numbers have 48 bits, and each unsafe recovery skips this many of them.
const SERIALS_SKIPPED: u64 = (1 << 48) / (MAX_UNSAFE_RECOVERIES as u64 + 1);

/// Where each partition stands: the header of its latest entry, and its copy of the map.
#[derive(Clone, Default, FrozenTables)]
pub struct System {
    /// The partition.
    pub(crate) partition: PartitionId,
    /// The cluster's map. Only partition 0's copy is sure to say where the replicas are now.
    pub(crate) map: Arc<ClusterMap>,
    pub(crate) header: Header,
    /// All ticks so far, under every leader.
    pub(crate) all_ticks: u64,
    /// How often a procedure has found an invariant broken. Any such case is a bug.
    pub(crate) broken_invariants: u64,
    /// How many saves were announced by clients that could not ask partition 0 for the epoch.
    pub unsure_saves: u64,
    /// The tick until which more of those are held back.
    pub(crate) unsure_saves_held_until: u64,
    #[table]
    pub(crate) dedup: Dedup,
    #[table]
    pub streams: Streams,
    #[table]
    pub events: Events,
    #[table]
    pub content: Storage,
}

impl System {
    pub fn here(&self) -> PartitionId {
        self.partition
    }

    /// The cluster's time at the latest entry. It never goes back.
    pub fn now(&self) -> Time {
        self.header.stamp.time
    }

    /// The header of the latest entry.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// All ticks so far. Timeouts are counted in these, since the time that a failover
    /// takes has none.
    pub fn ticks(&self) -> u64 {
        self.all_ticks
    }

    /// Whether this entry counts any tick.
    pub fn has_ticked(&self) -> bool {
        self.header.ticks > 0
    }

    /// Whether this entry's ticks have reached or passed a multiple of `period`.
    pub fn is_time_for(&self, period: u64) -> bool {
        self.all_ticks % period < self.header.ticks.into()
    }

    /// The cluster's map. Only the map partition's copy is sure to say where the replicas are now.
    pub fn map(&self) -> &ClusterMap {
        &self.map
    }

    pub fn is_kind(&self, partition: PartitionId, kind: PartitionKind) -> bool {
        self.map.partitions.get(&partition).is_some_and(|partition| partition.kind == kind)
    }

    /// Guards a procedure that belongs on one kind of partition.
    pub fn require_kind(&self, kind: PartitionKind) -> Result<(), Refusal> {
        ensure(self.is_kind(self.partition, kind), Misuse::WrongPartition(kind))
    }

    pub fn other_partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.map.partitions.keys().copied().filter(|&other| other != self.partition)
    }

    pub fn other_work_partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.map.of_kind(PartitionKind::Work).filter(|&other| other != self.partition)
    }

    /// Whether the stream to `to` seems stuck. Messages that are only advice are then not worth sending.
    pub fn is_stalled(&self, to: PartitionId) -> bool {
        self.silence(to) > STALLED_AFTER
    }

    /// For how long `to` has left a batch unconfirmed.
    pub fn silence(&self, to: PartitionId) -> Duration {
        self.streams.silence(to, self.now())
    }

    /// Lowers `bound` while a store is full. It is for tables that grow by vital calls, which a full store still takes.
    pub fn allowed(&self, bound: usize) -> usize {
        if self.header.held { bound / CRAMPED_DIVISOR } else { bound }
    }

    /// Whether the partition has had an unsafe recovery, so that others may know of changes that it has lost.
    pub fn has_lost_entries(&self) -> bool {
        self.header.unsafe_recoveries > 0
    }

    /// A 48-bit serial number up to this one may have been given out in entries that an unsafe recovery has lost.
    pub fn serials_skipped(&self) -> u64 {
        u64::from(self.header.unsafe_recoveries) * SERIALS_SKIPPED
    }

    pub(crate) fn holds_unsure_saves(&self) -> bool {
        self.ticks() < self.unsure_saves_held_until
    }
}
