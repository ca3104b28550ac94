//! When the leaders of one replica thread log an entry.
//!
//! An entry costs wake-ups, messages and syncs on three stores, however few calls it has. Left alone, a store with cores
//! to spare spends them on small entries. So a busy thread lets calls *gather*, and logs them at a steady pace. This is a
//! group commit timer (Helland et al., 1987). It follows the cluster's clock, so all leaders log at the same instants.
//! They then share syncs and packets, and a worker knows when to send.
//!
//! Only a caller knows whether a wait would slow it, so only calls that [say so](tablestack_wire::frames::Wait) gather,
//! and only those count as load. Partition messages gather too, unless they are awaited.

use crate::Config;
use std::mem;
use std::time::Duration;
use tablestack_wire::Time;

/// The load is a moving average over about so many beats.
const BEATS_AVERAGED: f32 = 4.0;

#[derive(Default)]
pub(crate) struct Cadence {
    /// The calls that could have gathered since the last beat.
    calls: u32,
    /// The same for an average beat.
    load: f32,
    /// When calls are next logged, if they gather.
    gathers_until: Option<Duration>,
    is_due: bool,
}

impl Cadence {
    pub fn note_call(&mut self) {
        self.calls += 1;
    }

    /// Called at each beat.
    pub fn review(&mut self) {
        self.load += (mem::take(&mut self.calls) as f32 - self.load) / BEATS_AVERAGED;
    }

    /// Called at the start of each poll. `time` is the cluster's.
    pub fn advance(&mut self, config: &Config, now: Duration, time: Time) {
        self.is_due = self.gathers_until.is_none_or(|until| now >= until);
        if self.is_due {
            let is_busy = self.load >= config.gather_from_calls as f32;
            self.gathers_until = is_busy.then(|| now + time.until_multiple_of(config.gather));
        }
    }

    pub fn gathers_until(&self) -> Option<Duration> {
        self.gathers_until
    }

    /// Whether this poll logs what has gathered.
    pub fn is_due(&self) -> bool {
        self.is_due
    }
}
