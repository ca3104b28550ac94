//! The memory for checkpoints that are being received.
//!
//! Most of their pages go straight to the disk. But a replica holds the rest beside its old tables, until it has
//! installed the new ones. So the partitions of a store take turns.

use parking_lot::Mutex;

/// No further checkpoint is taken in while those under way come to the memory limit divided by this.
const LIMIT_DIVISOR: u64 = 16;

/// The size of the pages of all checkpoints that are being received or installed.
#[derive(Default)]
pub struct Intake(Mutex<u64>);

pub struct Reservation<'a> {
    intake: &'a Intake,
    bytes: u64,
}

impl Intake {
    pub fn try_reserve(&self, bytes: u64, memory_limit: u64) -> Option<Reservation<'_>> {
        let mut reserved = self.0.lock();
        (*reserved <= memory_limit / LIMIT_DIVISOR).then(|| {
            *reserved += bytes;
            Reservation { intake: self, bytes }
        })
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        *self.intake.0.lock() -= self.bytes;
    }
}
