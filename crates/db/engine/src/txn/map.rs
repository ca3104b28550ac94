//! Changing the map, on the map partition.
//!
//! The stores learn of a new version from each other. The other partitions need only the names of stores, the kinds
//! of partitions and teams' directories, so they are sent the map only when those change. The stores' health would go stale
//! in such a copy, so from format 14 on it shows them all as up. The [table of holders](super::holders) has their health.

use super::{SystemMessage, Txn};
use std::sync::Arc;
use tablestack_wire::cluster::{ClusterMap, Health};
use tablestack_wire::excuses::Excuse;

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
        let outline = |map: &ClusterMap| {
            let teams = (!map.teams.directories.is_empty()).then(|| map.teams.clone());
            (map.volume_copies(), map.stores.len(), map.partitions.len(), map.format().has::<14>(), teams)
        };
        if outline(&old) != outline(&map) {
            let mut copy = map.clone();
            if map.format().has::<14>() {
                Arc::make_mut(&mut copy).stores.values_mut().for_each(|store| store.health = Health::Up);
            }
            map.partitions.keys().skip(1).for_each(|&to| self.send(to, &SystemMessage::Map(copy.clone())));
        }
        for &new in map.partitions.keys().filter(|id| !old.partitions.contains_key(id)) {
            self.send_holders(new);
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
            let before = old.partitions.get(id);
            if before.is_none_or(|before| partition.has_moved_since(before)) {
                let names: Vec<_> = partition.replicas.iter().map(|node| &*new.stores[node].name).collect();
                self.log_event("replicas_moved", format!("partition {id}"), names.join(", "));
            }
            let Some(before) = before else { continue };
            for &node in &partition.replicas {
                let has_become = |from, excused| {
                    partition.is_excused(node, from) == excused && before.is_excused(node, from) != excused
                };
                let kind = match (has_become(Excuse::Recoveries, true), has_become(Excuse::Commits, false)) {
                    (true, _) => "voter_excused",
                    (_, true) => "voter_returned",
                    _ => continue,
                };
                self.log_event(kind, format!("partition {id}"), new.stores[&node].name.clone());
            }
        }
    }
}
