//! Changing the map, on the map partition.
//!
//! The stores learn of a new version from each other. The other partitions need only the names of stores and the kinds
//! of partitions, so they are sent the map only when a store or a partition is added.

use super::{SystemMessage, Txn};
use std::sync::Arc;
use tablestack_wire::cluster::ClusterMap;

impl Txn {
    /// Runs the planner on a changed copy of the map, and makes the result the next version.
    pub fn commit_map(&mut self, mut map: ClusterMap) {
        map.plan();
        if map == *self.system.map {
            return;
        }
        map.version = map.version_after(self.map());
        let map = Arc::new(map);
        let old = std::mem::replace(&mut self.system.map, map.clone());
        self.log_changes(&old, &map);
        if (old.stores.len(), old.partitions.len()) != (map.stores.len(), map.partitions.len()) {
            map.partitions.keys().skip(1).for_each(|&to| self.send(to, &SystemMessage::Map(map.clone())));
        }
    }

    fn log_changes(&mut self, old: &ClusterMap, new: &ClusterMap) {
        for (node, store) in &new.stores {
            let detail = match old.stores.get(node) {
                None => "joined",
                Some(before) if before.condition() != store.condition() => store.condition(),
                Some(_) => continue,
            };
            self.log_event("store_changed", store.name.clone(), detail);
        }
        for credential in new.revoked.difference(&old.revoked) {
            self.log_event("revoked", credential.to_string(), "");
        }
        for (id, partition) in &new.partitions {
            if old.partitions.get(id).is_none_or(|before| before.configuration != partition.configuration) {
                let names: Vec<_> = partition.replicas.iter().map(|node| &*new.stores[node].name).collect();
                self.log_event("replicas_moved", format!("partition {id}"), names.join(", "));
            }
        }
    }
}
