//! Partitions and replicas.
//!
//! The map lists them, so that much is in the query's snapshot. Who answers, leads and lags is in no row: it is
//! *live*, what each store says when it is asked. These views are most needed when something is down. So if there
//! can be no snapshot they take the newest map that any store has, and say that it is `stale`.

use crate::error::{Error, Result};
use crate::snapshot::Question;
use crate::view;
use crate::view::Wanted;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use tablestack_engine::Database;
use tablestack_wire::cluster::{
    self, ClusterMap, PartitionKind, ReplicaRole, ReplicaStatus, Resource, Store, StoreStatus,
};
use tablestack_wire::{Name, NodeId, PartitionId};

view! {
    /// One row for each partition. It needs no partition to be up.
    PARTITIONS = "partitions", gathered(partitions) |row: Partition| {
        /// Its number.
        partition_id: Integer = row.id.0,
        /// `map` or `work`, or `bulk` for an owner of the large files of format 11.
        kind: Text = describe_kind(row.in_map.kind),
        /// Live: the node that leads it, if any says so.
        leader: Text = &row.leader()?.node,
        /// Live: that leader's Raft term.
        term: Integer = row.leader()?.status.as_ref()?.term,
        /// Live: the entries that it has committed.
        committed: Integer = row.leader()?.status.as_ref()?.committed,
        /// How many of its replicas vote.
        voters: Integer = row.in_map.replicas.len() - row.in_map.excused.len(),
        /// Whether those are fewer than the cluster keeps, as they are while a store is excused, and after an unsafe
        /// recovery until there are stores for more.
        lacks_copies: Boolean = row.lacks_copies,
        /// The store that one of its replicas is moving away from.
        moving_from: Text = Store::name_of(*row.in_map.change().1.first()?),
        /// The store that one is moving to.
        moving_to: Text = Store::name_of(*row.in_map.change().0.first()?),
        /// Whether the row is outside the snapshot, because partition 0 has no majority.
        stale: Boolean = row.stale,
    }
}

view! {
    /// One row for each replica of each partition. It needs no partition to be up.
    REPLICAS = "replicas", gathered(replicas) |row: Replica| {
        /// Its partition.
        partition_id: Integer = row.partition.0,
        /// The store that has it.
        node: Text = &row.node,
        /// Live: `leader`, `follower`, `candidate`, `recovering`, or `down` if its store does not answer for it.
        role: Text = describe_role(row.status.as_ref().map(|status| status.role)),
        /// Live: its Raft term.
        term: Integer = row.status.as_ref()?.term,
        /// Live: the entries that it has applied.
        applied: Integer = row.status.as_ref()?.applied,
        /// Live: the entries that any replica knows to be committed, and this one has not applied. A busy
        /// partition's followers apply them two seconds' worth at a time.
        lag: Integer = row.committed.saturating_sub(row.status.as_ref()?.applied),
        /// Live: those of them that it has yet to receive, or to hear are committed.
        missing: Integer = row.committed.saturating_sub(row.status.as_ref()?.committed),
        /// Live: `memory` or `disk`, if its store has so little that the partition refuses new work.
        short_of: Text = row.short_of?.as_str(),
        /// False while it is being copied to this store, or is excused because its store stayed away.
        voter: Boolean = row.is_voter,
        /// Whether the row is outside the snapshot, because partition 0 has no majority.
        stale: Boolean = row.stale,
    }
}

struct Partition {
    id: PartitionId,
    in_map: cluster::Partition,
    lacks_copies: bool,
    replicas: Vec<Replica>,
    stale: bool,
}

struct Replica {
    partition: PartitionId,
    node: Name,
    status: Option<ReplicaStatus>,
    short_of: Option<Resource>,
    committed: u64,
    is_voter: bool,
    stale: bool,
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
        Some(ReplicaRole::Recovering) => "recovering",
        None => "down",
    }
}

/// The map, and what its stores say of themselves.
pub struct Stores {
    pub map: Arc<ClusterMap>,
    /// Whether the map is from outside the snapshot.
    pub stale: bool,
    /// Of each store that answers.
    pub statuses: BTreeMap<NodeId, StoreStatus>,
}

impl Stores {
    pub async fn survey(wanted: &Wanted) -> Result<Stores> {
        let frozen = match wanted.snapshot.ask(PartitionId::MAP, TheMap).await {
            Err(Error::Unavailable { .. }) => None,
            outcome => Some(outcome?),
        };
        let driver = wanted.snapshot.cluster.driver().await?;
        let newest = || frozen.clone().unwrap_or_else(|| driver.map());
        loop {
            let map = newest();
            let asked: Vec<_> = map.members().map(|(_, store)| driver.status(&store.address)).collect();
            let statuses = join_all(asked).await.into_iter().flatten();
            if newest().stores.len() == map.stores.len() {
                let statuses = statuses.map(|status| (status.node, status)).collect();
                return Ok(Stores { map: newest(), stale: frozen.is_none(), statuses });
            }
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct TheMap;

impl Question for TheMap {
    const NAME: &str = "map";
    type Answer = Arc<ClusterMap>;

    fn answer(self, snapshot: &Database) -> Arc<ClusterMap> {
        snapshot.shared_map().clone()
    }
}

async fn partitions(wanted: &Wanted) -> Result<Vec<Partition>> {
    let Stores { map, stale, statuses } = Stores::survey(wanted).await?;
    let partitions = map.partitions.iter().map(|(&id, partition)| {
        let status_on =
            |store: &NodeId| statuses.get(store)?.replicas.iter().find(|status| status.partition == id);
        let committed = partition.replicas.iter().filter_map(status_on).map(|status| status.committed).max();
        let stores = Vec::from_iter(partition.stores());
        let replicas = stores.iter().map(|store| Replica {
            partition: id,
            node: map.stores.get(store).map(|store| store.name.clone()).unwrap_or_default(),
            status: status_on(store).cloned(),
            short_of: statuses.get(store).and_then(|status| status.short_of),
            committed: committed.unwrap_or(0),
            is_voter: partition.replicas.contains(store) && !partition.excused.contains_key(store),
            stale,
        });
        let lacks_copies = map.lacks_copies(partition) || !partition.excused.is_empty();
        Partition { id, in_map: partition.clone(), lacks_copies, replicas: replicas.collect(), stale }
    });
    Ok(partitions.collect())
}

async fn replicas(wanted: &Wanted) -> Result<Vec<Replica>> {
    Ok(partitions(wanted).await?.into_iter().flat_map(|partition| partition.replicas).collect())
}
