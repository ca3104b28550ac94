//! The cluster service: an operator's changes to the stores and credentials.
//!
//! Its one table is the map, which the database keeps because replication needs it. Each procedure changes a copy of
//! the map and commits it, and the database's placement controller then moves the replicas.

use tablestack_engine::{Run, Service, Stored, System, Txn, check};
use tablestack_protocol::admin::{AddStore, AdminMisuse, Revoke, SetReplicas, SetStoreState};
use tablestack_protocol::cluster::{ClusterMap, Health, PartitionKind, Store, StoreState};
use tablestack_protocol::limits::{MAX_PART_BYTES, MAX_REPLICAS, MAX_REVOKED, MAX_STORES};
use tablestack_protocol::membership::MapRefusal;
use tablestack_protocol::procedure::ServiceId;
use tablestack_protocol::procedures::CLUSTER;
use tablestack_protocol::{HolderId, Misuse, NodeId, Refusal, ensure};

#[derive(Clone, Default)]
pub struct Cluster;

impl Service for Cluster {
    const ID: ServiceId = CLUSTER;
    const PROCEDURES: &[Stored<Cluster>] = &[
        Stored::call::<AddStore>(),
        Stored::call::<SetStoreState>(),
        Stored::call::<Revoke>(),
        Stored::call::<SetReplicas>(),
    ];
    type Context<'a> = &'a mut Txn;

    fn check(&self, system: &System) -> Result<(), String> {
        let map = system.map();
        check!(map.is_sound(), "its map of version {} is not sound", map.version);
        Ok(())
    }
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
        txn.log_command("command", joined.name.clone(), "added");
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
        if self.state == StoreState::Removed && !self.accepts_loss {
            txn.require_drained(HolderId::of_store(self.store), &store.name, store.state)?;
        }

        store.state = self.state;
        txn.log_command("command", store.name.clone(), self.state.as_command(self.accepts_loss));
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

impl Run<Cluster> for SetReplicas {
    fn run(self, _: &mut Cluster, txn: &mut Txn) -> Result<(), Refusal> {
        txn.require_kind(PartitionKind::Map)?;
        ensure(txn.format().has::<14>(), Misuse::NoSuchProcedure)?;
        let counts = [self.replicas, self.volume_copies];
        ensure(counts.iter().all(|it| (1..=MAX_REPLICAS).contains(it)), AdminMisuse::CopiesOutOfRange)?;
        let mut map = txn.map().clone();
        let stores = map.members().filter(|(_, store)| store.state == StoreState::Active).count();
        let replicas = self.replicas.into();
        ensure(
            self.replicas <= map.copies || replicas <= stores,
            MapRefusal::TooManyReplicas { replicas, stores },
        )?;
        let (copies, nodes) = (self.volume_copies.into(), txn.lasting_holders());
        ensure(
            self.volume_copies <= map.volume_copies() || copies <= nodes || !txn.format().has::<15>(),
            MapRefusal::TooManyCopies { copies, nodes },
        )?;
        (map.copies, map.chosen_volume_copies) = (self.replicas, Some(self.volume_copies));
        txn.log_command(
            "replicas_set",
            "cluster",
            &format!("{replicas}, and {} of large files, set", self.volume_copies),
        );
        txn.commit_map(map);
        Ok(())
    }
}

impl Run<Cluster> for Revoke {
    fn run(self, _: &mut Cluster, txn: &mut Txn) -> Result<(), Refusal> {
        txn.require_kind(PartitionKind::Map)?;
        let mut map = txn.map().clone();
        let is_new = map.revoked.insert(self.0);
        ensure(map.revoked.len() <= MAX_REVOKED, AdminMisuse::TooManyRevoked)?;
        if is_new {
            txn.log_command("command", self.0.to_string(), "revoked");
        }
        txn.commit_map(map);
        Ok(())
    }
}
