//! Where each holder stands on the rings, from which `placement` draws.
//!
//! A stripe takes the next holder of each zone. If all stood at random, one that follows a long gap in its zone would get
//! five times the pieces of the mean. So on ring 0 the zones take turns, and holders stand by their *ranks* in them.

use super::Holders;
use std::collections::BTreeSet;
use tablestack_wire::HolderId;
use tablestack_wire::cluster::{Health, Store, StoreState};
use tablestack_wire::holders::Holder;
use tablestack_wire::ids::stable_hash;

/// Rings 0 and 1 have the separate holders.
pub(super) const STORES: u8 = 2;
/// This ring finds the holders of a machine.
pub(super) const MACHINES: u8 = 3;
/// These find the holders outside a zone, and outside a host, however few they are.
pub(super) const ZONES: u8 = 4;
pub(super) const HOSTS: u8 = 5;

pub(super) fn keys_of(holder: HolderId, row: &Holder) -> Vec<(u8, u64, HolderId)> {
    let on = |ring: u8| (ring, position(ring, (holder, row)), holder);
    match holder.store() {
        Some(_) => vec![on(STORES)],
        None => vec![
            on(0),
            on(1),
            (MACHINES, stable_hash(&row.machine), holder),
            (ZONES, stable_hash(&row.zone), holder),
            (HOSTS, stable_hash(Store::host_of(&row.address)), holder),
        ],
    }
}

pub(super) fn position(ring: u8, (holder, row): (HolderId, &Holder)) -> u64 {
    match row.rank.checked_sub(1).filter(|_| ring == 0) {
        // Van der Corput's sequence spreads a zone of any size round the whole ring.
        Some(rank) => u64::from(rank).reverse_bits() | mix(stable_hash(&row.zone)) >> 32,
        None => mix(mix(holder.0) ^ u64::from(ring)),
    }
}

/// The holders of one rank stand close together, so a point would nearly always lie before the first of them. This moves it
/// in among those of the `next` holder's rank.
pub(super) fn within_rank(ring: u8, point: u64, next: (HolderId, &Holder)) -> u64 {
    let low = u64::from(u32::MAX);
    if ring == 0 && next.1.rank > 0 { position(ring, next) & !low | point & low } else { point }
}

impl Holders {
    /// A holder keeps its rank, so that the sets of holders stay few. A newcomer fills the first gap in its zone.
    pub(crate) fn rank_for(&self, holder: HolderId, zone: &str) -> u32 {
        let is_there = |row: &&Holder| {
            row.zone == zone && row.state != StoreState::Removed && row.health != Health::Dead
        };
        let own = self.holders.get(&holder).filter(|row| row.zone == zone && row.rank > 0);
        if let Some(row) = own.filter(is_there) {
            return row.rank;
        }
        let rows = self.holders.iter().map(|(_, row)| row);
        let taken = BTreeSet::from_iter(rows.filter(is_there).map(|row| row.rank));
        own.map(|row| row.rank).into_iter().chain(1..).find(|rank| !taken.contains(rank)).unwrap_or(0)
    }
}

/// The finalizer of SplitMix64.
pub(super) fn mix(number: u64) -> u64 {
    let number = (number ^ number >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let number = (number ^ number >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    number ^ number >> 31
}
