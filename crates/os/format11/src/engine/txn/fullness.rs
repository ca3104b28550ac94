//! Telling the other work partitions that this one is full. Their stores may have room, so they would go on sending.

use super::{SystemMessage, Txn};
use tablestack_wire::PartitionId;
use tablestack_wire::cluster::PartitionKind;

/// A full partition repeats the news this often. The news expires after three periods, in case its sender has died.
const FULL_EVERY_TICKS: u64 = 10;
const FULL_FOR_TICKS: u64 = 3 * FULL_EVERY_TICKS;

impl Txn {
    pub(crate) fn announce_fullness(&mut self, was_full: bool) {
        let is_due = self.header().held && (!was_full || self.is_time_for(FULL_EVERY_TICKS));
        if !is_due || !self.is_kind(self.here(), PartitionKind::Work) {
            return;
        }
        let others = self.other_work_partitions().filter(|&other| !self.is_stalled(other));
        for other in others.collect::<Vec<_>>() {
            self.send(other, &SystemMessage::Full);
        }
    }

    pub(crate) fn on_full(&mut self, from: PartitionId) {
        let until = self.ticks() + FULL_FOR_TICKS;
        self.system.streams.full_until.insert(from, until);
    }

    pub(crate) fn forget_fullness(&mut self) {
        let expired = self.streams.full_until.iter().filter(|&&(_, until)| until <= self.ticks());
        for (partition, _) in expired.copied().collect::<Vec<_>>() {
            self.system.streams.full_until.remove(&partition);
        }
    }
}
