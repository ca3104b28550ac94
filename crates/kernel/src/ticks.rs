//! Ticks, and how many of them may share an entry.
//!
//! An entry costs a sync on every replica, so a partition that has nothing to time lets ticks gather.
//! None is lost: whichever entry comes next counts them all, before its calls. So a call always finds
//! the same count as if each tick had been logged, and what begins with a call lasts no shorter. Only
//! what a tick *ends* can be late, and nothing gathers while a lease, a task or a parcel could wait for it.

use crate::Kernel;

impl Kernel {
    /// Whether each tick needs an entry of its own.
    pub fn awaits_tick(&self) -> bool {
        let has_parcels = self.streams.outboxes.values().any(|outbox| !outbox.is_empty());
        has_parcels || self.files.has_many_loans() || !self.scheduler.is_idle()
    }

    /// Whether this entry's ticks have reached or passed a multiple of `period`.
    pub(crate) fn is_time_for(&self, period: u64) -> bool {
        self.ticks % period < self.header.ticks.into()
    }
}
