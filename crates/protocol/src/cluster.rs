//! The cluster's map: its stores, its partitions, and which stores hold which.

use crate::{Name, NodeId, PartitionId, ids};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// Of two copies, the one with the higher version is the newer.
    pub version: u64,
    pub stores: BTreeMap<NodeId, Store>,
    pub partitions: BTreeMap<PartitionId, Partition>,
    /// Named mailboxes hash over this many work partitions, the founding ones, so they never move.
    pub mailbox_partitions: u16,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Store {
    pub name: Name,
    /// `host:port`
    pub address: Name,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partition {
    pub kind: PartitionKind,
    /// The first is the preferred leader.
    pub replicas: Vec<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PartitionKind {
    /// The map itself, and the jobs.
    Map,
    /// Tasks, workers, mail, names and small files.
    Work,
    /// The blocks of large files, kept apart so that they never queue ahead of a lease.
    Bulk,
}

impl ClusterMap {
    /// The map of a new cluster: partition 0 is the map, then come `work` and `bulk` partitions.
    pub fn founding(stores: Vec<Store>, replicas: usize, work: u16, bulk: u16) -> ClusterMap {
        let count = stores.len();
        let node = |position: usize| NodeId((position % count) as u32 + 1);
        let partition = |id: u16| Partition {
            kind: match id {
                0 => PartitionKind::Map,
                _ if id <= work => PartitionKind::Work,
                _ => PartitionKind::Bulk,
            },
            replicas: (0..replicas.min(count)).map(|rank| node(usize::from(id) + rank)).collect(),
        };
        ClusterMap {
            version: 1,
            partitions: (0..=work + bulk).map(|id| (PartitionId(id), partition(id))).collect(),
            stores: (0..).map(node).zip(stores).collect(),
            mailbox_partitions: work,
        }
    }

    pub fn of_kind(&self, kind: PartitionKind) -> impl Iterator<Item = PartitionId> + '_ {
        self.partitions.iter().filter(move |(_, partition)| partition.kind == kind).map(|(&id, _)| id)
    }

    pub fn mailbox_home(&self, mailbox: &str) -> PartitionId {
        PartitionId(1 + (ids::stable_hash(mailbox) % u64::from(self.mailbox_partitions.max(1))) as u16)
    }
}

/// Reads the map from the map partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetMap;

/// Opens the next snapshot epoch, on the map partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenEpoch;

/// What one store believes right now. It answers without a majority, so all of it may be stale.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreStatus {
    pub node: NodeId,
    pub map: ClusterMap,
    pub replicas: Vec<ReplicaStatus>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub partition: PartitionId,
    pub role: ReplicaRole,
    pub leader: Option<NodeId>,
    pub term: u64,
    pub committed: u64,
    pub applied: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaRole {
    Leader,
    Follower,
    Candidate,
    /// Started, but not yet shown to have everything that it once acknowledged. It does not vote.
    Rejoining,
}
