//! Waiting for stores that are short of memory or disk.
//!
//! A shortage often passes as tasks end and checkpoints are written, and that can outlast a client's timeout. A submitter
//! that waits for workers therefore waits for room too. Any other gives up, and can be resumed.

use super::pacing::Pace;
use crate::Error;
use std::time::Duration;
use tablestack_protocol::Refusal;
use tokio::time::Instant;

const WARN_EVERY: Duration = Duration::from_secs(60);

pub(super) struct Room {
    is_awaited: bool,
    warned_at: Option<Instant>,
}

impl Room {
    pub fn new(pace: Pace) -> Room {
        Room { is_awaited: pace.follow_workers, warned_at: None }
    }

    /// Whether to repeat the call that ended in `error`. The driver has already paused between its own tries.
    pub fn waits_after(&mut self, error: &Error) -> bool {
        let waits = self.is_awaited && matches!(error, Error::Refused(Refusal::Full(_)));
        if waits && self.warned_at.is_none_or(|at| at.elapsed() >= WARN_EVERY) {
            self.warned_at = Some(Instant::now());
            tracing::warn!("the submission waits until there is room: {error}");
        }
        waits
    }
}
