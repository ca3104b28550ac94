//! Nodes, partitions and replicas.
//!
//! Who leads and who lags is in no row: it is what each store says when it is asked. So these tables are
//! not part of the snapshot, and in return they answer when partitions have no majority.

use super::{Wanted, workers};
use crate::error::Result;
use futures::future::join_all;
use std::collections::BTreeMap;
use std::sync::Arc;
use tablestack_protocol::cluster::{ClusterMap, PartitionKind, ReplicaRole, ReplicaStatus};
use tablestack_protocol::{Name, NodeId, PartitionId};

table! {
    /// One row for each store, and for each process that hosts workers. With `role = 'store'` it needs no
    /// partition to be up.
    NODES = "nodes", gathered(nodes) |row: Node| {
        /// Its name.
        node: Text = &row.name,
        /// `store` or `worker`.
        role: Text = row.role,
        /// `up`, or `down` for a store that does not answer and a process with no worker left.
        state: Text = if row.is_up { "up" } else { "down" },
        /// A store's `host:port`. Workers listen on none.
        address: Text = row.address.as_ref()?,
    }
}

table! {
    /// One row for each partition, by what the stores say now, even without a majority.
    PARTITIONS = "partitions", gathered(partitions) |row: Partition| {
        /// Its number.
        partition_id: Integer = row.id.0,
        /// `map`, `work` or `bulk`.
        kind: Text = describe_kind(row.kind),
        /// The node that leads it, if any says so.
        leader: Text = &row.leader()?.node,
        /// That leader's Raft term.
        term: Integer = row.leader()?.status.as_ref()?.term,
        /// The entries that it has committed.
        committed: Integer = row.leader()?.status.as_ref()?.committed,
    }
}

table! {
    /// One row for each replica of each partition, by what the stores say now, even without a majority.
    REPLICAS = "replicas", gathered(replicas) |row: Replica| {
        /// Its partition.
        partition_id: Integer = row.partition.0,
        /// The store that has it.
        node: Text = &row.node,
        /// `leader`, `follower`, `candidate`, `rejoining`, or `down` if its store does not answer.
        role: Text = describe_role(row.status.as_ref().map(|status| status.role)),
        /// Its Raft term.
        term: Integer = row.status.as_ref()?.term,
        /// The entries that it has applied.
        applied: Integer = row.status.as_ref()?.applied,
        /// The entries that any replica knows to be committed, and this one has not applied.
        lag: Integer = row.committed.saturating_sub(row.status.as_ref()?.applied),
    }
}

struct Node {
    name: Name,
    role: &'static str,
    is_up: bool,
    address: Option<Name>,
}

struct Partition {
    id: PartitionId,
    kind: PartitionKind,
    replicas: Vec<Replica>,
}

struct Replica {
    partition: PartitionId,
    node: Name,
    status: Option<ReplicaStatus>,
    committed: u64,
}

impl Partition {
    /// A leader that has been replaced may not know it yet.
    fn leader(&self) -> Option<&Replica> {
        let term = self.replicas.iter().filter_map(|replica| Some(replica.status.as_ref()?.term)).max()?;
        let leads = |status: &ReplicaStatus| status.role == ReplicaRole::Leader && status.term == term;
        self.replicas.iter().find(|replica| replica.status.as_ref().is_some_and(leads))
    }
}

fn describe_kind(kind: PartitionKind) -> &'static str {
    match kind {
        PartitionKind::Map => "map",
        PartitionKind::Work => "work",
        PartitionKind::Bulk => "bulk",
    }
}

fn describe_role(role: Option<ReplicaRole>) -> &'static str {
    match role {
        Some(ReplicaRole::Leader) => "leader",
        Some(ReplicaRole::Follower) => "follower",
        Some(ReplicaRole::Candidate) => "candidate",
        Some(ReplicaRole::Rejoining) => "rejoining",
        None => "down",
    }
}

/// The newest map that any store has, and the replicas of each store that answers.
async fn survey(wanted: &Wanted) -> Result<(Arc<ClusterMap>, BTreeMap<NodeId, Vec<ReplicaStatus>>)> {
    let client = wanted.snapshot.cluster.client().await?;
    loop {
        let map = client.map();
        let asked: Vec<_> = map.members().map(|(_, store)| client.status(&store.address)).collect();
        let statuses = join_all(asked).await.into_iter().flatten();
        if client.map().stores.len() == map.stores.len() {
            return Ok((client.map(), statuses.map(|status| (status.node, status.replicas)).collect()));
        }
    }
}

async fn nodes(wanted: &Wanted) -> Result<Vec<Node>> {
    let mut nodes = Vec::new();
    if wanted.keys.allow("role", "worker") {
        let mut processes: BTreeMap<Name, bool> = BTreeMap::new();
        for worker in workers::named(&wanted.snapshot, None).await? {
            *processes.entry(worker.visitor.worker.node.clone()).or_default() |=
                matches!(worker.state(), "active" | "draining");
        }
        nodes.extend(processes.into_iter().map(|(name, is_up)| Node {
            name,
            role: "worker",
            is_up,
            address: None,
        }));
    }
    let (map, statuses) = survey(wanted).await?;
    let stores = map.members().map(|(id, store)| Node {
        name: store.name.clone(),
        role: "store",
        is_up: statuses.contains_key(&id),
        address: Some(store.address.clone()),
    });
    Ok(stores.chain(nodes).collect())
}

async fn partitions(wanted: &Wanted) -> Result<Vec<Partition>> {
    let (map, statuses) = survey(wanted).await?;
    let partitions = map.partitions.iter().map(|(&id, partition)| {
        let status_on = |store: &NodeId| statuses.get(store)?.iter().find(|status| status.partition == id);
        let committed = partition.replicas.iter().filter_map(status_on).map(|status| status.committed).max();
        let learner = partition.learner();
        let replicas = partition.replicas.iter().chain(&learner).map(|store| Replica {
            partition: id,
            node: map.stores.get(store).map(|store| store.name.clone()).unwrap_or_default(),
            status: status_on(store).cloned(),
            committed: committed.unwrap_or(0),
        });
        Partition { id, kind: partition.kind, replicas: replicas.collect() }
    });
    Ok(partitions.collect())
}

async fn replicas(wanted: &Wanted) -> Result<Vec<Replica>> {
    Ok(partitions(wanted).await?.into_iter().flat_map(|partition| partition.replicas).collect())
}
