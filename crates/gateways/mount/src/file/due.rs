//! The order of two machines' saves.
//!
//! As on a local disk, the later write wins, whichever `close` comes last. So a draft is dated by its last write, and its
//! version carries that date. A save that stalls, or begins long after that write, is *late*, and yields to all that was
//! written since. Prompt saves that are close together count as simultaneous, and the last to arrive wins.

use crate::cache::Version;
use crate::process::Thread;
use std::time::Duration;
use tablestack_protocol::Time;

/// A wait this long makes a save late.
pub const STALL: Duration = Duration::from_secs(2);

/// A save that has been asked for, and has yet to succeed. The times are the cluster's.
#[derive(Clone, Copy)]
pub struct Due {
    /// The save's place in the order.
    pub since: Time,
    /// From then on the save is late, unless it makes progress first.
    pub late_from: Time,
    /// The thread that has waited for the outcome ever since, if one has.
    pub waiter: Option<Thread>,
    /// Whether a signal has ended the writer, so that the file may be its rerun's by now.
    pub was_killed: bool,
}

impl Due {
    /// The caller has been answered with an error.
    pub fn given_up(self) -> Due {
        Due { late_from: Time::default(), waiter: None, ..self }
    }

    pub fn note_progress(&mut self, now: Time) {
        if !self.is_late(now) {
            self.late_from = now.after(STALL);
        }
    }

    pub fn is_awaited(self) -> bool {
        self.waiter.is_some_and(|thread| !thread.is_dying())
    }

    pub fn is_late(self, now: Time) -> bool {
        now >= self.late_from
    }

    /// Whether the version has a rewrite or an edit that comes after this save.
    pub fn is_overtaken_by(self, version: &Version, now: Time) -> bool {
        version.appends.since > if self.is_late(now) { self.since } else { self.since.after(STALL) }
    }

    /// Whether the version may have an append that comes after this save.
    pub fn precedes_append_in(self, version: &Version, now: Time) -> bool {
        self.is_late(now) && !version.appends.signatures.is_empty() && version.stamped_at > self.since
    }
}
