//! The map, on the map partition.
//!
//! Each procedure changes a copy and [commits](Kernel::commit_map) it, which runs the planner. The
//! stores learn of a new version from each other. The other kernels need only the names of stores and
//! the kinds of partitions, so they are sent a map only when there is a new one of those.

use crate::Kernel;
use crate::events::EventKind;
use crate::procedure::{Run, require};
use crate::record::Record;
use std::sync::Arc;
use tablestack_protocol::cluster::{ClusterMap, Health, Store, StoreState};
use tablestack_protocol::limits::{MAX_PART_BYTES, MAX_REVOKED, MAX_STORES};
use tablestack_protocol::membership::{Abandon, AddStore, SetStoreState, TendMap};
use tablestack_protocol::roles::Revoke;
use tablestack_protocol::{NodeId, Refusal};

impl Run for AddStore {
    fn run(self, kernel: &mut Kernel) -> Result<NodeId, Refusal> {
        kernel.require_map_partition()?;
        let AddStore(store) = self;
        let is_short = [&store.address, &store.host, &store.zone].iter().all(|it| it.len() <= MAX_PART_BYTES);
        require(is_short, "a store's address or zone is too long")?;
        if let Some(node) = kernel.map.store_at(&store.address) {
            return Ok(node);
        }
        require(kernel.map.stores.len() < MAX_STORES, "store numbers have run out")?;
        let mut map = kernel.map().clone();
        let node = NodeId(map.stores.len() as u32 + 1);
        // It is given no replica until it has been heard from.
        let (state, health) = (StoreState::Active, Health::Silent);
        map.stores.insert(node, Store { name: Store::name_of(node), state, health, ..store });
        kernel.commit_map(map);
        Ok(node)
    }
}

impl Run for SetStoreState {
    fn run(self, kernel: &mut Kernel) -> Result<(), Refusal> {
        kernel.require_map_partition()?;
        let (mut map, node) = (kernel.map().clone(), self.store);
        let refuse = |why| Err(Refusal::Membership(why));
        let others =
            map.stores.iter().filter(|&(&other, it)| other != node && it.state == StoreState::Active);
        let (others, copies, held) = (others.count(), map.copies.into(), map.held_by(node).count());
        let Some(store) = map.stores.get_mut(&node) else {
            return refuse(format!("there is no store {node}"));
        };
        let name = &store.name;
        match self.state {
            state if state == store.state => return Ok(()),
            _ if store.state == StoreState::Removed => {
                return refuse(format!("{name} has been removed; join its machine as a new store"));
            }
            StoreState::Draining if held > 0 && others < copies => {
                return refuse(format!(
                    "without {name}, {others} stores would be left for {copies} replicas of each partition; \
                     join another store first"
                ));
            }
            StoreState::Removed if held > 0 => {
                return refuse(format!("{name} still has {held} replicas; drain it first"));
            }
            state => store.state = state,
        }
        kernel.commit_map(map);
        Ok(())
    }
}

impl Run for Abandon {
    fn run(self, kernel: &mut Kernel) -> Result<(), Refusal> {
        kernel.require_map_partition()?;
        kernel.commit_map(self.applied_to(&kernel.map)?);
        Ok(())
    }
}

impl Run for Revoke {
    fn run(self, kernel: &mut Kernel) -> Result<(), Refusal> {
        kernel.require_map_partition()?;
        let mut map = kernel.map().clone();
        map.revoked.insert(self.0);
        require(map.revoked.len() <= MAX_REVOKED, "too many credentials have been revoked")?;
        kernel.commit_map(map);
        Ok(())
    }
}

impl Run for TendMap {
    fn run(self, kernel: &mut Kernel) -> Result<(), Refusal> {
        let imposed = self.imposed.filter(|imposed| imposed.version > kernel.map.version);
        let mut map = imposed.unwrap_or_else(|| kernel.map().clone());
        map.revoked.extend(&kernel.map.revoked);
        for (node, health) in self.health {
            map.stores.entry(node).and_modify(|store| store.health = health);
        }
        self.reports.into_iter().for_each(|report| _ = map.advance(report));
        kernel.commit_map(map);
        Ok(())
    }
}

impl Kernel {
    fn commit_map(&mut self, mut map: ClusterMap) {
        map.plan();
        if map == *self.map {
            return;
        }
        map.version += 1;
        let map = Arc::new(map);
        let old = std::mem::replace(&mut self.map, map.clone());
        self.log_changes(&old, &map);
        if (old.stores.len(), old.partitions.len()) != (map.stores.len(), map.partitions.len()) {
            map.partitions.keys().skip(1).for_each(|&to| self.post(to, Record::Map(map.clone())));
        }
    }

    fn log_changes(&mut self, old: &ClusterMap, new: &ClusterMap) {
        for (node, store) in &new.stores {
            let detail = match old.stores.get(node) {
                None => "joined",
                Some(before) if before.condition() != store.condition() => store.condition(),
                Some(_) => continue,
            };
            self.log_event(EventKind::StoreChanged, store.name.clone(), detail);
        }
        for credential in new.revoked.difference(&old.revoked) {
            self.log_event(EventKind::Revoked, credential.to_string().into(), "");
        }
        for (id, partition) in &new.partitions {
            if old.partitions.get(id).is_none_or(|before| before.generation != partition.generation) {
                let names: Vec<_> = partition.replicas.iter().map(|node| &*new.stores[node].name).collect();
                self.log_event(EventKind::ReplicasMoved, format!("partition {id}").into(), names.join(", "));
            }
        }
    }
}
