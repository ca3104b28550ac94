//! The table of holders. The map partition keeps it, and sends each change to all owners of volumes.

mod domains;
pub(crate) mod machines;
pub mod placement;
mod rings;

use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use tablestack_schema::Row;
use tablestack_tables::{Tables, Tree};
use tablestack_wire::cluster::{Alert, ClusterMap, Health, StoreState};
use tablestack_wire::holders::{Holder, HolderRefusal, Life};
use tablestack_wire::{Format, HolderId, Name, PartitionId, Refusal, ensure};

/// So many holders are named in alerts.
const ALERTS: usize = 16;

/// Totals over the holders.
#[derive(Clone, Default, Tables)]
#[variables(name = "holder_totals")]
pub struct Holders {
    /// Every holder that the cluster has had.
    #[table(key(holder))]
    pub holders: Tree<HolderId, Holder, 28>,
    /// The holders that can take a new volume, in the orders from which volumes draw them.
    #[table(key(ring, position, holder))]
    holder_rings: Tree<(u8, u64, HolderId), ()>,
    /// On partition 0: what it has last heard from each holder.
    #[table(key(holder))]
    pub(crate) heartbeats: Tree<HolderId, Heard>,
    /// On partition 0: the holders that have acted under each credential.
    #[table(key(credential, holder))]
    pub(crate) holder_credentials: Tree<(u64, HolderId), ()>,
    /// On partition 0: the holders whose volumes have lately changed, as each owner has said.
    #[table(key(bulletin))]
    pub(crate) bulletins: Tree<u64, Posted>,
    /// On partition 0: the number of the latest bulletin that it has forgotten.
    pub(crate) bulletins_forgotten: u64,
    /// On partition 0: the room that large uploads have reserved.
    #[table(key(reservation))]
    pub reservations: Tree<u64, Reservation>,
    /// The drains that the partition has yet to report on. On partition 0: all drains.
    #[since(13)]
    #[table(key(holder))]
    pub(crate) drains: Tree<HolderId, Drain>,
    /// How many separate holders are not removed.
    pub(crate) separate: u64,
    /// How many stores' holders are removed.
    pub(crate) removed_stores: u64,
    /// How many holders are active and up.
    pub(crate) serving: u64,
    /// How many zones the active stores and holders are in, whether they are up or not, or 1 if zones are disregarded. It stops at 8.
    zones: u64,
    /// The same for hosts.
    hosts: u64,
    /// The serving holders' room together, in MiB.
    room_mib: u64,
    /// The tick at which the partition last heard that a holder was up again.
    pub last_return: u64,
    /// On partition 0: the version of the map that the stores' holders agree with.
    pub(crate) map_version: u64,
    /// Whether each copy of a volume should have a host of its own, and not only most of them.
    #[since(13)]
    wants_all_hosts: bool,
    /// Whether a holder that names no zone shares one with nobody. Before format 15 all such holders shared one.
    #[since(15)]
    unzoned_are_apart: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, Row)]
pub(crate) struct Heard {
    /// The tick of its last heartbeat.
    pub at: u64,
    /// After so many ticks of silence it is dead.
    pub dead_after: u64,
    /// The room that the owners were last told.
    pub told_room_bytes: u64,
    /// Stands for its folder and its machine's boot.
    pub seat: u64,
    /// The number of its credential, or 0 for a store's.
    pub credential: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, Row)]
pub(crate) struct Drain {
    /// The tick of partition 0 at which it began.
    pub number: u64,
    /// On partition 0: the partitions whose volumes may still need the holder.
    pub awaited: Vec<PartitionId>,
}

#[derive(Clone, Debug, Serialize, Deserialize, Row)]
pub(crate) struct Posted {
    /// When it arrived.
    pub tick: u64,
    /// The partition that sent it.
    pub owner: PartitionId,
    /// The last 16 bits of each holder's id.
    pub tags: Vec<u16>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, Row)]
pub struct Reservation {
    /// Its size, without the copies.
    pub bytes: u64,
    /// How much of that had yet to be saved when it was last renewed.
    pub left: u64,
    /// The tick at which it lapses.
    pub until: u64,
}

impl Holders {
    /// A store may hold volumes of format 11 before it has a row. A separate holder lacks one only if an unsafe recovery
    /// has taken it, and the holder has not been heard since.
    pub fn standing(&self, holder: HolderId) -> (StoreState, Health) {
        match self.holders.get(&holder) {
            Some(row) => (row.state, row.health),
            None if holder.store().is_some() => (StoreState::Active, Health::Silent),
            None => (StoreState::Active, Health::Dead),
        }
    }

    pub fn is_removed(&self, holder: HolderId) -> bool {
        self.standing(holder).0 == StoreState::Removed
    }

    /// Refuses any process but the one that acts as this holder. No copy on a removed holder counts, so any process
    /// may free those.
    pub(crate) fn require_life(&self, holder: HolderId, life: Life) -> Result<(), Refusal> {
        let acting = self.holders.get(&holder).map_or(0, |row| row.life);
        ensure(life == acting || self.is_removed(holder), HolderRefusal::Taken(holder))
    }

    /// Whether its volumes need no other holder in its place.
    pub fn stays(&self, holder: HolderId) -> bool {
        matches!(self.standing(holder), (StoreState::Active, Health::Up | Health::Silent))
    }

    /// The holders that have a row, and [stay](Self::stays).
    pub(crate) fn staying(&self) -> impl Iterator<Item = HolderId> {
        self.holders.iter().map(|&(holder, _)| holder).filter(|&holder| self.stays(holder))
    }

    /// What an operator should know of the separate holders. Each store speaks for its own.
    pub(crate) fn alerts(&self, map: &ClusterMap) -> impl Iterator<Item = Alert> {
        let separate =
            self.holders.iter().filter(|(id, row)| id.store().is_none() && row.state != StoreState::Removed);
        let alerts = separate.filter_map(|(_, row)| {
            let (kind, detail) = match row.health {
                Health::Dead => (
                    "holder_dead",
                    "its volumes are copied elsewhere; start it, or see `tablestack node remove`",
                ),
                _ if row.state != StoreState::Active => return None,
                Health::Silent => (Alert::HOLDER_SILENT, "it does not answer; start it again"),
                Health::Up if row.unchecked_bytes > 0 => {
                    (Alert::HOLDER_CHECKING, "it is verifying its volumes")
                }
                Health::Up if row.room_bytes == 0 => {
                    ("holder_full", "it takes no blocks; delete files, or add holders")
                }
                Health::Up => return None,
            };
            Some(Alert {
                kind: Name::new_static(kind),
                subject: row.name.clone(),
                detail: Name::new_static(detail),
            })
        });
        // Those that make the cluster degraded must not be crowded out.
        let (urgent, others): (Vec<_>, Vec<_>) =
            alerts.partition(|it| [Alert::HOLDER_SILENT, Alert::HOLDER_CHECKING].contains(&&*it.kind));
        urgent.into_iter().chain(others).chain(self.zone_alerts(map)).take(ALERTS)
    }

    pub fn is_up(&self, holder: HolderId) -> bool {
        matches!(self.standing(holder), (StoreState::Active | StoreState::Draining, Health::Up))
    }

    pub fn serves(&self, holder: HolderId) -> bool {
        self.holders.get(&holder).is_some_and(serves)
    }

    /// The holders on slow machines, but for the writer's own, whose link a copy there would spare.
    pub(crate) fn slow_for(&self, machine: &str) -> Vec<HolderId> {
        let slow = self.holders.iter().filter(|(_, row)| row.is_slow && row.machine != machine);
        slow.map(|&(holder, _)| holder).collect()
    }

    pub(crate) fn is_full(&self, holder: HolderId) -> bool {
        self.holders.get(&holder).is_some_and(|row| row.room_bytes == 0)
    }

    /// About how much more content the holders could take, with so many copies of it.
    pub(crate) fn room_for(&self, copies: usize, format: Format) -> u64 {
        let mib = if format.has::<13>() {
            let serving = self.holders.iter().filter(|(_, row)| serves(row));
            content_that_fits(serving.map(|(_, row)| row.room_bytes.div_ceil(1 << 20)).collect(), copies)
        } else {
            self.room_mib / self.serving.clamp(1, copies as u64)
        };
        mib.saturating_mul(1 << 20)
    }

    /// The same if they were all empty and up.
    pub(crate) fn capacity_for(&self, copies: usize, format: Format) -> u64 {
        let active = self.holders.iter().filter(|(_, row)| row.state == StoreState::Active);
        let disks = Vec::from_iter(active.map(|(_, row)| row.disk_bytes >> 20));
        let mib = if format.has::<13>() {
            content_that_fits(disks, copies)
        } else {
            disks.iter().sum::<u64>() / disks.len().clamp(1, copies) as u64
        };
        mib.saturating_mul(1 << 20)
    }

    /// Writes a row, and keeps the rings and the totals in step.
    pub(crate) fn set(&mut self, holder: HolderId, row: Holder) {
        let old = self.holders.get(&holder).filter(|old| serves(old));
        let [old, new] = [old, Some(&row).filter(|row| serves(row))].map(|row| {
            let keys = row.filter(|row| row.room_bytes > 0).map(|row| rings::keys_of(holder, row));
            let room_mib = row.map_or(0, |row| row.room_bytes.div_ceil(1 << 20));
            (keys.unwrap_or_default(), u64::from(row.is_some()), room_mib)
        });
        if old.0 != new.0 {
            old.0.iter().for_each(|key| _ = self.holder_rings.remove(key));
            new.0.iter().for_each(|&key| _ = self.holder_rings.insert(key, ()));
        }
        self.serving = self.serving - old.1 + new.1;
        self.room_mib = (self.room_mib.saturating_sub(old.2)).saturating_add(new.2);
        let counts = |row: &Holder| u64::from((row.state == StoreState::Removed) == holder.store().is_some());
        let total = if holder.store().is_some() { &mut self.removed_stores } else { &mut self.separate };
        *total = *total + counts(&row) - self.holders.get(&holder).map_or(0, counts);
        self.holders.insert(holder, row);
    }
}

pub(crate) fn serves(row: &Holder) -> bool {
    (row.state, row.health) == (StoreState::Active, Health::Up)
}

/// A disk takes only one copy, however large it is. Content gets all its copies while enough disks have room, and after
/// that a majority of them.
fn content_that_fits(mut rooms: Vec<u64>, copies: usize) -> u64 {
    let copies = copies.min(rooms.len());
    let Some(last) = copies.checked_sub(1) else { return 0 };
    let total: u64 = rooms.iter().sum();
    rooms.select_nth_unstable_by_key(last, |&room| Reverse(room)).0.sort_by_key(|&room| Reverse(room));
    let beside_largest = |count| (total - rooms[..count].iter().sum::<u64>()) / (copies - count) as u64;
    let with_all_copies = (0..copies).map(beside_largest).min().unwrap_or(0);
    rooms[copies / 2].clamp(with_all_copies, beside_largest(0))
}
