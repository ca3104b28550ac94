//! A worker that gets no answer wherever it goes has a broken link, such as a port that drops large packets.
//!
//! Its calls may still arrive, while their answers stand behind assignments that never come. It would then take new tasks at
//! every refuge, and renew their leases for as long as it asks in vain. So it stops asking, and [rests](super::slowness).

use super::session::Session;
use super::{Ledger, Task};
use std::time::Duration;
use tablestack_protocol::PartitionId;
use tokio::time::Instant;

/// A refuge has failed if the worker must flee from it this soon.
pub const BRIEF_STAY: Duration = Duration::from_secs(10);
/// One refuge may fail by chance.
const FAILED_REFUGES: u32 = 2;

#[derive(Clone, Copy)]
pub struct Flight {
    to: PartitionId,
    at: Instant,
    /// How many refuges in a row had failed by then.
    failed: u32,
}

impl<T: Task> Ledger<T> {
    /// The incarnation has just ended, since the partition of its latest stay is `silent`.
    pub(super) fn note_flight(&mut self, silent: PartitionId, now: Instant) {
        let last = self.flight.filter(|last| last.to == silent && now < last.at + BRIEF_STAY);
        let failed = last.map_or(0, |last| last.failed + 1);
        self.flight = self.refuge.map(|(to, _)| Flight { to, at: now, failed });
        if failed >= FAILED_REFUGES {
            self.sessions.iter_mut().for_each(Session::forsake);
            self.rest_for_broken_link(now);
        }
    }

    pub(super) fn rest_for_broken_link(&mut self, now: Instant) {
        let rest_s = (self.begin_rest(now) - now).as_secs();
        tracing::warn!(worker = %self.name(), rest_s, "its assignments do not reach it, so it rests; look at its link");
    }
}
