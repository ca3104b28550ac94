//! The cluster service: an operator's changes to the stores and credentials.
//!
//! Its one table is the map, which the database keeps because replication needs it. Each procedure changes a copy of
//! the map and commits it, and the database's placement controller then moves the replicas.

use crate::engine::{Run, Service, Stored, Txn};
use crate::protocol::admin::{Abandon, AddStore, AdminMisuse, Revoke, SetStoreState};
use crate::protocol::cluster::{ClusterMap, Health, PartitionKind, Store, StoreState};
use crate::protocol::limits::{MAX_PART_BYTES, MAX_REVOKED, MAX_STORES};
use crate::protocol::membership::MapRefusal;
use crate::protocol::procedure::ServiceId;
use crate::protocol::procedures::CLUSTER;
use crate::protocol::{NodeId, PartitionId, Refusal, ensure};
use crate::wire::limits::MAX_UNSAFE_RECOVERIES;

#[derive(Clone, Default)]
pub struct Cluster;

impl Service for Cluster {
    const ID: ServiceId = CLUSTER;
    const PROCEDURES: &[Stored<Cluster>] = &[
        Stored::call::<AddStore>(),
        Stored::call::<SetStoreState>(),
        Stored::call::<Abandon>(),
        Stored::call::<Revoke>(),
    ];
    type Context<'a> = &'a mut Txn;
}

impl Run<Cluster> for AddStore {
    fn run(self, _: &mut Cluster, txn: &mut Txn) -> Result<NodeId, Refusal> {
        let AddStore(store) = self;
        txn.require_kind(PartitionKind::Map)?;
        let names = [&store.address, &store.host, &store.zone];
        ensure(names.iter().all(|name| name.len() <= MAX_PART_BYTES), AdminMisuse::AddressTooLong)?;
        if let Some(node) = txn.map().store_at(&store.address) {
            return Ok(node);
        }
        ensure(txn.map().stores.len() < MAX_STORES, AdminMisuse::TooManyStores)?;

        let mut map = txn.map().clone();
        let node = NodeId(map.stores.len() as u32 + 1);
        let joined = Store {
            name: Store::name_of(node),
            former_addresses: Default::default(),
            state: StoreState::Active,
            // It gets no replica until it has been heard from.
            health: Health::Silent,
            ..store
        };
        map.stores.insert(node, joined);
        txn.commit_map(map);
        Ok(node)
    }
}

impl Run<Cluster> for SetStoreState {
    fn run(self, _: &mut Cluster, txn: &mut Txn) -> Result<(), Refusal> {
        txn.require_kind(PartitionKind::Map)?;
        let mut map = txn.map().clone();
        let store = map.stores.get_mut(&self.store).ok_or(MapRefusal::NoSuchStore(self.store))?;
        if store.state == self.state {
            return Ok(());
        }
        ensure(store.state != StoreState::Removed, MapRefusal::Removed(store.name.clone()))?;
        require_safe(&self, store, txn.map())?;

        store.state = self.state;
        txn.commit_map(map);
        Ok(())
    }
}

/// A store that has replicas may drain only if they have somewhere to go, and may not be removed.
fn require_safe(change: &SetStoreState, store: &Store, map: &ClusterMap) -> Result<(), MapRefusal> {
    let is_other =
        |(node, other): &(NodeId, &Store)| *node != change.store && other.state == StoreState::Active;
    let others = map.members().filter(is_other).count();
    let replicas = map.held_by(change.store).count();
    let (store, copies) = (store.name.clone(), map.copies.into());
    match change.state {
        StoreState::Draining if replicas > 0 && others < copies => {
            Err(MapRefusal::TooFewStores { store, others, copies })
        }
        StoreState::Removed if replicas > 0 => Err(MapRefusal::NotDrained { store, replicas }),
        _ => Ok(()),
    }
}

impl Run<Cluster> for Abandon {
    fn run(self, _: &mut Cluster, txn: &mut Txn) -> Result<(), Refusal> {
        txn.require_kind(PartitionKind::Map)?;
        let map = abandon(txn.map(), &self.stores, &self.partitions)?;
        txn.commit_map(map);
        Ok(())
    }
}

/// The map after an unsafe recovery of `partitions` that gives up `stores`.
fn abandon(
    before: &ClusterMap,
    stores: &[NodeId],
    partitions: &[PartitionId],
) -> Result<ClusterMap, MapRefusal> {
    const CONFIGURATIONS_SKIPPED: u64 = 1 << 24;
    const UNSAFE_RECOVERY: u64 = 1 << 44;
    let mut map = ClusterMap { version: before.version.saturating_add(UNSAFE_RECOVERY), ..before.clone() };
    for &node in stores {
        map.stores.get_mut(&node).ok_or(MapRefusal::NoSuchStore(node))?.state = StoreState::Removed;
    }
    for &id in partitions {
        let partition = map.partitions.get_mut(&id).ok_or(MapRefusal::NoSuchPartition(id))?;
        if partition.unsafe_recoveries >= MAX_UNSAFE_RECOVERIES {
            return Err(MapRefusal::TooManyUnsafeRecoveries(id));
        }
        let voters = partition.replicas.len();
        partition.replicas.retain(|node| !stores.contains(node));
        if partition.replicas.is_empty() {
            return Err(MapRefusal::NoReplicaLeft(id));
        }
        if partition.replicas.len() < voters {
            partition.moving = None;
        }
        partition.excused.clear();
        partition.configuration += CONFIGURATIONS_SKIPPED;
        partition.unsafe_recoveries += 1;
        partition.settled = false;
        partition.accepts_loss = true;
    }
    Ok(map)
}

impl Run<Cluster> for Revoke {
    fn run(self, _: &mut Cluster, txn: &mut Txn) -> Result<(), Refusal> {
        txn.require_kind(PartitionKind::Map)?;
        let mut map = txn.map().clone();
        map.revoked.insert(self.0);
        ensure(map.revoked.len() <= MAX_REVOKED, AdminMisuse::TooManyRevoked)?;
        txn.commit_map(map);
        Ok(())
    }
}
