//! Where each holder stands on the rings, from which `placement` draws.

use tablestack_wire::HolderId;
use tablestack_wire::cluster::Store;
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
    let on = |ring: u8| (ring, position(ring, holder), holder);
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

pub(super) fn position(ring: u8, holder: HolderId) -> u64 {
    mix(mix(holder.0) ^ u64::from(ring))
}

/// The finalizer of SplitMix64.
pub(super) fn mix(number: u64) -> u64 {
    let number = (number ^ number >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let number = (number ^ number >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    number ^ number >> 31
}
