//! Keeping the table of holders on the map partition, and its copies on all the others.

use super::{SystemMessage, Txn};
use std::collections::BTreeSet;
use tablestack_wire::cluster::{Health, Store, StoreState};
use tablestack_wire::holders::Holder;
use tablestack_wire::limits::SILENT_TICKS;
use tablestack_wire::{HolderId, PartitionId};

/// The owners hear of a holder's room when it has changed by this share.
const ROOM_STEPS: u64 = 16;
const ROLL_CALL_TICKS: u64 = 10;
/// While more than one holder in this many is silent, the cause is probably the network, and copying can wait.
const OUTAGE_SHARE: usize = 10;
/// So few silent holders are no outage, however small the cluster.
const OUTAGE_HOLDERS: usize = 2;
/// An outage makes a holder's death take so many times as long. The machines may really be gone.
const OUTAGE_PATIENCE: u64 = 3;

impl Txn {
    /// Writes a holder's row on the map partition, and tells the owners if the change matters to them.
    pub(crate) fn commit_holder(&mut self, holder: HolderId, mut row: Holder) {
        if let Some(store) = holder.store().and_then(|node| self.map().stores.get(&node)) {
            let Store { name, address, zone, state, health, .. } = store.clone();
            row = Holder { name, address, zone, state, health: health.max(row.health), ..row };
        }
        let old = self.holders.holders.get(&holder).cloned();
        if old.as_ref() == Some(&row) {
            return;
        }
        if row.state != StoreState::Draining && self.holders.drains.contains(&holder) {
            self.system.holders.drains.remove(&holder);
        }
        let told = self.holders.heartbeats.get(&holder).map_or(0, |heard| heard.told_room_bytes);
        let is_same_room = told.abs_diff(row.room_bytes) <= told.min(row.room_bytes) / ROOM_STEPS;
        let Holder { room_bytes, disk_bytes, unchecked_bytes, fetched_bytes, .. } = row;
        let is_same = old.clone().is_some_and(|old| {
            Holder { room_bytes, disk_bytes, unchecked_bytes, fetched_bytes, ..old } == row
        });
        if !(is_same && is_same_room) {
            if let Some(heard) = self.system.holders.heartbeats.get_mut(&holder) {
                heard.told_room_bytes = room_bytes;
            }
            for to in Vec::from_iter(self.other_partitions()) {
                self.send(to, &SystemMessage::Holder(holder, row.clone()));
            }
        }
        if holder.store().is_none() && old.as_ref().map(Holder::condition) != Some(row.condition()) {
            self.log_event("holder_changed", row.name.clone(), old.map_or("joined", |_| row.condition()));
        }
        self.system.holders.set(holder, row);
    }

    /// Sends the whole table to a partition that is new, or whose copy may be wrong.
    pub(crate) fn send_holders(&mut self, to: PartitionId) {
        for (holder, row) in Vec::from_iter(self.holders.holders.iter().cloned()) {
            self.send(to, &SystemMessage::Holder(holder, row));
        }
    }

    pub(crate) fn on_holder(&mut self, holder: HolderId, row: Holder) {
        let (before, copies) = (self.holders.standing(holder), self.copies());
        if before.1 != Health::Up && row.health == Health::Up && self.holders.holders.contains(&holder) {
            self.system.holders.last_return = self.ticks();
        }
        let old = self.holders.holders.get(&holder);
        let has_moved = old.is_none_or(|old| {
            (&old.zone, &old.address, old.host_id) != (&row.zone, &row.address, row.host_id)
        });
        self.system.holders.set(holder, row);
        let after = self.holders.standing(holder);
        if has_moved || !self.holders.stays(holder) && after != before {
            self.system.volumes.scan_holder(holder);
        }
        if has_moved || after.0 != before.0 {
            self.review_copies(copies);
        }
    }

    /// Has all volumes looked at, if they should now have another number of copies than `before`, or another spread.
    pub(crate) fn review_copies(&mut self, before: usize) {
        let (copies, format) = (self.copies(), self.format());
        let system = &mut self.system;
        if copies < before && copies == system.map.volume_copies() as usize && format.has::<14>() {
            system.volumes.lowered_at = system.volumes.revision;
        }
        if system.holders.count_domains(&system.map, copies, format) || copies != before {
            for (holder, _) in Vec::from_iter(self.volumes.holding_counts.iter().copied()) {
                self.system.volumes.scan_holder(holder);
            }
        }
    }

    /// The map partition's tick: it follows the map's news of stores, and notes which holders have fallen silent.
    pub(crate) fn watch_holders(&mut self) {
        let has_new_map = self.holders.map_version != self.map().version;
        if !has_new_map && !self.is_time_for(ROLL_CALL_TICKS) {
            return;
        }
        self.system.holders.map_version = self.map().version;
        let rows = || self.holders.holders.iter().filter(|(_, row)| row.state != StoreState::Removed);
        let silent = rows().filter(|(_, row)| row.health == Health::Silent).count();
        let is_outage = silent > OUTAGE_HOLDERS.max(rows().count() / OUTAGE_SHARE);
        let up = rows().filter(|(_, row)| silent > 0 && row.health == Health::Up);
        let taken = BTreeSet::from_iter(up.map(|(_, row)| &row.address));
        let news = rows().filter_map(|(holder, row)| {
            let patience = match is_outage {
                // Its machine has come back with an empty disk, as another holder.
                _ if taken.contains(&row.address) => 0,
                true => OUTAGE_PATIENCE,
                false => 1,
            };
            let health = self.health_by_heartbeats(*holder, row.health, patience);
            (health != row.health || holder.store().is_some())
                .then(|| (*holder, Holder { health, ..row.clone() }))
        });
        // A store that has never sent a heartbeat may still hold volumes of format 11.
        let unheard = self.map().stores.iter().filter(|&(&node, store)| {
            let is_leaving = store.health == Health::Dead || store.state != StoreState::Active;
            is_leaving && !self.holders.holders.contains(&HolderId::of_store(node))
        });
        let unheard = unheard.map(|(&node, store)| (HolderId::of_store(node), unheard_holder(store)));
        for (holder, row) in Vec::from_iter(news.chain(unheard)) {
            self.commit_holder(holder, row);
        }
        self.correct_hosts();
    }

    /// A machine may have several addresses, and a partition's replicas are kept apart by the map's hosts.
    fn correct_hosts(&mut self) {
        let corrected = self.holders.corrected_hosts(self.map());
        if !corrected.is_empty() && self.format().has::<15>() && !self.repair.is_under_way() {
            let mut map = self.map().clone();
            for (node, host) in corrected {
                map.stores.entry(node).and_modify(|store| store.host = host);
            }
            self.commit_map(map);
        }
    }

    fn health_by_heartbeats(&self, holder: HolderId, before: Health, patience: u64) -> Health {
        let Some(heard) = self.holders.heartbeats.get(&holder) else { return Health::Silent };
        let silence = self.ticks() - heard.at;
        match before {
            _ if holder.store().is_some() && silence > SILENT_TICKS => Health::Silent,
            _ if holder.store().is_some() => Health::Up,
            Health::Up if silence > SILENT_TICKS => Health::Silent,
            Health::Silent if silence > heard.dead_after.saturating_mul(patience) => Health::Dead,
            _ => before,
        }
    }

    /// No heartbeat is taken during a repair, so that time is no holder's silence.
    pub(crate) fn forgive_silence(&mut self) {
        let ticks = self.ticks();
        for (holder, mut heard) in Vec::from_iter(self.holders.heartbeats.iter().copied()) {
            heard.at = ticks;
            self.system.holders.heartbeats.insert(holder, heard);
        }
    }
}

fn unheard_holder(store: &Store) -> Holder {
    let Store { name, address, zone, state, host: machine, .. } = store.clone();
    let health = Health::Silent;
    Holder {
        name,
        address,
        zone,
        machine,
        state,
        health,
        disk_bytes: 0,
        room_bytes: 0,
        unchecked_bytes: 0,
        life: 0,
        fetched_bytes: 0,
        host_id: 0,
        rank: 0,
        is_slow: false,
    }
}
