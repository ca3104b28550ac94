//! The calls that change the map. All go to the map partition, which then [plans](crate::placement) anew.

use crate::cluster::{ClusterMap, Health, Partition, Store, StoreState};
use crate::{NodeId, PartitionId, Refusal};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Adds a store, and answers with its number. One that is at that address already keeps its own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AddStore(pub Store);

/// Begins or ends a drain, or removes a store that holds nothing any more.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetStoreState {
    pub store: NodeId,
    pub state: StoreState,
}

/// Gives up stores for good, and has partitions that lost their majority, with those stores or with
/// their logs, go on with what is left. **What only the lost replicas had is lost.**
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Abandon {
    pub stores: Vec<NodeId>,
    pub partitions: Vec<PartitionId>,
}

/// What the map partition's leader has heard from the stores, where that is news to the map.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TendMap {
    /// A map that an operator [imposed](crate::wire::Ask::Impose) while the partition had no leader.
    pub imposed: Option<ClusterMap>,
    pub health: Vec<(NodeId, Health)>,
    pub reports: Vec<MoveReport>,
}

/// A leader's word that a majority of its partition's voters have a generation on their disks, and
/// have committed an entry since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveReport {
    pub partition: PartitionId,
    pub generation: u64,
    pub leader: NodeId,
    /// The learner, if it has caught up.
    pub caught_up: Option<NodeId>,
}

/// A forced change outranks whatever versions and generations the lost stores may have made meanwhile.
const LEAP: u64 = 1 << 24;

impl ClusterMap {
    /// Whether a map from outside could follow this one, and has what all code takes for granted.
    pub fn check_successor(&self, next: &ClusterMap) -> Result<(), Refusal> {
        let is_sound = |partition: &Partition| {
            let mut nodes =
                partition.replicas.iter().copied().chain(partition.moving.map(|moving| moving.to));
            let voters: BTreeSet<_> = partition.replicas.iter().collect();
            voters.len() == partition.replicas.len().max(1)
                && nodes.all(|node| next.stores.contains_key(&node))
        };
        let is_numbered = next.stores.keys().zip(1..).all(|(node, number)| node.0 == number);
        let is_whole = self.partitions.keys().all(|id| next.partitions.contains_key(id));
        match is_numbered && is_whole && next.version < u64::MAX / 2 && next.partitions.values().all(is_sound)
        {
            true => Ok(()),
            false => Err(Refusal::malformed("that is not a map of this cluster")),
        }
    }
}

impl Abandon {
    pub fn applied_to(&self, map: &ClusterMap) -> Result<ClusterMap, Refusal> {
        let refuse = |why: String| Refusal::Membership(why);
        let mut map = ClusterMap { version: map.version + LEAP, ..map.clone() };
        for node in &self.stores {
            let store =
                map.stores.get_mut(node).ok_or_else(|| refuse(format!("there is no store {node}")))?;
            store.state = StoreState::Removed;
        }
        for id in &self.partitions {
            let partition =
                map.partitions.get_mut(id).ok_or_else(|| refuse(format!("there is no partition {id}")))?;
            let voters = partition.replicas.len();
            partition.replicas.retain(|node| !self.stores.contains(node));
            if partition.replicas.is_empty() {
                return Err(refuse(format!(
                    "partition {id} would have no replica left; start one of its stores, from a backup if need be"
                )));
            }
            if partition.replicas.len() < voters {
                partition.moving = None;
            }
            partition.generation += LEAP;
            partition.forced = partition.forced.saturating_add(1);
            (partition.settled, partition.accepts_loss) = (false, true);
        }
        Ok(map)
    }
}
