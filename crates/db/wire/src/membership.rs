//! How one version of the map follows another. The map partition makes each, and then [plans](crate::placement) anew.

use crate::cluster::{ClusterMap, Health, Move, Partition, StoreState};
use crate::history::TERMS_A_RECOVERY;
use crate::limits::MAX_UNSAFE_RECOVERIES;
use crate::{Name, NodeId, PartitionId, Since, refusals};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// What the map partition's leader has heard from the stores, where that is news to the map.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TendMap {
    /// A map from a time without a leader: the one from the bootstrap, or that of an unsafe recovery.
    pub imposed: Option<ClusterMap>,
    pub health: Vec<(NodeId, Health)>,
    pub addresses: Vec<(NodeId, Name)>,
    /// Stores, each with all the partitions of which it has no room for a new replica.
    pub declined: Vec<(NodeId, BTreeSet<PartitionId>)>,
    pub reports: Vec<MoveReport>,
}

/// A leader's word that a majority of its partition's voters have a configuration on their disks, and
/// have committed an entry since.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveReport {
    pub partition: PartitionId,
    pub configuration: u64,
    pub leader: NodeId,
    /// The first of the [awaited](Partition::awaited) replicas, once all of them have caught up.
    pub caught_up: Option<NodeId>,
    /// A voter that the leader has not heard for long, and can do without.
    #[serde(with = "Since::<9>")]
    pub absent: Option<NodeId>,
    /// An [excused](crate::excuses) voter that the leader hears again, and that has the configuration.
    #[serde(with = "Since::<9>")]
    pub returned: Option<NodeId>,
}

/// An unsafe recovery skips this many configurations, to outrank any that the lost stores may have made meanwhile.
const CONFIGURATIONS_SKIPPED: u64 = 1 << 24;

/// Stores that the cluster has left behind may go on making versions of their old map. So the version jumps at each
/// kind of change that can leave stores behind, further than all the lesser kinds add up to.
const MAP_MOVED: u64 = 1 << 16;
const STORE_REMOVED: u64 = 1 << 28;
const UNSAFE_RECOVERY: u64 = 1 << 44;

impl ClusterMap {
    /// The version that this map takes, as the successor of `old`.
    pub fn version_after(&self, old: &ClusterMap) -> u64 {
        let has_moved = match [self, old].map(|map| map.partitions.get(&PartitionId::MAP)) {
            [Some(new), Some(old)] => new.has_moved_since(old),
            [new, old] => new != old,
        };
        let has_removed = old.members().any(|(node, _)| self.is_removed(node));
        let step = match has_moved {
            _ if has_removed => STORE_REMOVED,
            true => MAP_MOVED,
            false => 1,
        };
        self.version.saturating_add(step)
    }

    /// Whether a map of that `version` lacks a change that may have left its store behind.
    pub fn is_far_ahead_of(&self, version: u64) -> bool {
        self.version.saturating_sub(version) >= MAP_MOVED / 2
    }

    /// Whether the map has what all code takes for granted.
    pub fn is_sound(&self) -> bool {
        let is_sound = |partition: &Partition| {
            let voters: BTreeSet<_> = partition.replicas.iter().collect();
            let is_swap = |Move { from, to, .. }| {
                from.is_some_and(|from| from != to && voters.contains(&from)) && voters.contains(&to)
            };
            voters.len() == partition.replicas.len().max(1)
                && partition.stores().all(|node| self.stores.contains_key(&node))
                && partition.moving.is_none_or(|it| !it.is_joint || is_swap(it))
                && partition.has_sound_resize()
                && partition.excused.keys().all(|node| voters.contains(node))
                && partition.can_commit_with(|_| true)
                && partition.unsafe_recoveries <= MAX_UNSAFE_RECOVERIES
                && partition.configuration < u64::MAX / 2
        };
        let is_numbered = self.stores.keys().zip(1..).all(|(node, number)| node.0 == number);
        let has_room =
            self.version < u64::MAX / 2 && self.impositions.len() <= MAX_UNSAFE_RECOVERIES as usize;
        is_numbered && has_room && self.partitions.values().all(is_sound)
    }

    /// The number of the cluster's last unsafe recovery, or 0.
    pub fn last_unsafe_recovery(&self) -> u32 {
        self.partitions.values().map(|partition| partition.unsafe_recoveries).max().unwrap_or(0)
    }

    /// The map after an unsafe recovery. It gives up `stores` for good, and has every partition go on with the replicas
    /// that are left. **What only the lost replicas had is lost.**
    ///
    /// The recovery's number decides its [first Raft term](Partition::first_term). It is chosen so that this term lies
    /// far above `highest_term`, the highest that a surviving replica has seen.
    pub fn after_unsafe_recovery(
        &self,
        stores: &[NodeId],
        highest_term: u64,
    ) -> Result<ClusterMap, MapRefusal> {
        let by_terms = highest_term.saturating_add(TERMS_A_RECOVERY / 2) / TERMS_A_RECOVERY;
        let number = by_terms.max(self.last_unsafe_recovery().into()) + 1;
        let mut map = ClusterMap { version: self.version.saturating_add(UNSAFE_RECOVERY), ..self.clone() };
        for &node in stores {
            map.stores.get_mut(&node).ok_or(MapRefusal::NoSuchStore(node))?.state = StoreState::Removed;
        }
        for (&id, partition) in &mut map.partitions {
            if number > MAX_UNSAFE_RECOVERIES.into() {
                return Err(MapRefusal::TooManyUnsafeRecoveries(id));
            }
            if !partition.can_commit_with(|node| !stores.contains(&node)) {
                // A learner may have more than any voter that is left.
                let learners = Vec::from_iter(partition.learners());
                partition.replicas.extend(learners);
            }
            if stores.iter().any(|&node| partition.is_on(node)) {
                (partition.moving, partition.resizing) = (None, None);
            }
            partition.replicas.retain(|node| !stores.contains(node));
            if partition.replicas.is_empty() {
                return Err(MapRefusal::NoReplicaLeft(id));
            }
            partition.excused.clear();
            partition.configuration += CONFIGURATIONS_SKIPPED;
            partition.unsafe_recoveries = number as u32;
            partition.settled = false;
            partition.accepts_loss = true;
        }
        Ok(map)
    }
}

refusals! {
    /// Why the stores cannot be changed in some way.
    pub enum MapRefusal as Declined {
        #[error("there is no store {0}")]
        NoSuchStore(NodeId),
        #[error("there is no partition {0}")]
        NoSuchPartition(PartitionId),
        #[error("partition {0} has had {MAX_UNSAFE_RECOVERIES} unsafe recoveries, which is the most")]
        TooManyUnsafeRecoveries(PartitionId),
        #[error("partition {0} would have no replica left; start one of its stores, from a backup if need be")]
        NoReplicaLeft(PartitionId),
        #[error("{0} has been removed; join its machine as a new store")]
        Removed(Name),
        #[error(
            "without {store}, {others} stores would be left for {copies} replicas of each partition; \
             join another store first"
        )]
        TooFewStores { store: Name, others: usize, copies: usize },
        #[error("{store} still has {replicas} replicas; drain it first")]
        NotDrained { store: Name, replicas: usize },
        #[error("{replicas} replicas of each partition need as many stores, and {stores} are active; join more first")]
        TooManyReplicas { replicas: usize, stores: usize },
        #[error("{copies} copies of each large file need as many stores and holders, and there are {nodes}; add more first")]
        TooManyCopies { copies: usize, nodes: usize },
    }
}
