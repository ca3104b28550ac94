//! Reserving room on the holders, so that uploads which each fit cannot fill the disks between them.
//!
//! The map partition keeps the reservations, since it sees those of all partitions and has the latest word on the room.

use super::Builtin;
use crate::holders::Reservation;
use crate::{Run, System, Txn};
use tablestack_wire::cluster::PartitionKind;
use tablestack_wire::content::ReserveRoom;
use tablestack_wire::limits::{BEAT, CONTENT, TICK, UPLOAD_TICKS};
use tablestack_wire::{Refusal, ensure};

/// By then the holders' heartbeats have told of the last blocks.
const LINGER_TICKS: u64 = (BEAT.as_millis() / TICK.as_millis()) as u64 + 5;
/// Writers reserve only a thousandth of the holders' capacity or more, so they seldom have a quarter as many.
const MAX_RESERVATIONS: usize = 4096;

impl Run<Builtin> for ReserveRoom {
    fn run(self, _: &mut Builtin, txn: &mut Txn) -> Result<u64, Refusal> {
        txn.require_kind(PartitionKind::Map)?;
        let (ReserveRoom { id, bytes, left }, ticks) = (self, txn.ticks());
        let left = left.min(bytes);
        match txn.system.holders.reservations.get_mut(&id) {
            Some(row) if left == 0 => row.until = row.until.min(ticks + LINGER_TICKS),
            Some(row) => (row.left, row.until) = (row.left.min(left), ticks + UPLOAD_TICKS),
            None if left == 0 => {}
            None => {
                ensure(txn.knows_room() && txn.holders.reservations.len() < MAX_RESERVATIONS, Refusal::Busy)?;
                txn.check_room(bytes, left)?;
                txn.system
                    .holders
                    .reservations
                    .insert(id, Reservation { bytes, left, until: ticks + UPLOAD_TICKS });
            }
        }
        Ok(txn.holders.capacity_for(txn.copies(), txn.format()))
    }
}

impl System {
    /// Before the holders are up, their room is unknown.
    pub(super) fn knows_room(&self) -> bool {
        self.holders.serving > self.copies() as u64 / 2
    }

    /// Refuses an upload of so many `bytes`, of which some are `left` to be saved, unless it fits beside the reservations.
    pub(super) fn check_room(&self, bytes: u64, left: u64) -> Result<(), Refusal> {
        let room = self.holders.room_for(self.copies(), self.format());
        let capacity = self.holders.capacity_for(self.copies(), self.format()).max(room);
        CONTENT.with_max(capacity as usize).check(bytes as usize)?;
        let less = |(room, capacity): (u64, u64), (_, other): &(u64, Reservation)| {
            (room.saturating_sub(other.left), capacity.saturating_sub(other.bytes))
        };
        let (room, capacity) = self.holders.reservations.iter().fold((room, capacity), less);
        // The room may be out of date. The second test ensures that deleting files is always enough for all to finish.
        if left <= room && bytes <= capacity {
            return Ok(());
        }
        let [left, room] = [left, room.min(capacity)].map(|bytes| bytes.div_ceil(1 << 20));
        Err(Refusal::Full(format!(
            "the holders' disks are too full for {left} MiB, with room for {room} MiB; delete files, or add a holder"
        )))
    }
}

pub(super) fn on_tick(txn: &mut Txn) {
    let over = txn.holders.reservations.iter().filter(|(_, row)| row.until <= txn.ticks());
    for id in Vec::from_iter(over.map(|&(id, _)| id)) {
        txn.system.holders.reservations.remove(&id);
    }
}
