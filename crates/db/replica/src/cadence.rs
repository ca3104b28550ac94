//! How often the leaders of one replica thread log an entry.
//!
//! An entry costs wake-ups, messages and syncs on three stores, however few calls it has. Left alone, a store with cores
//! to spare spends them on small entries. So a busy thread lets calls gather for a few milliseconds. Then all its
//! leaders log at once, and share the writes to the disk and to the followers. This is a group commit timer (Helland et
//! al., 1987).
//!
//! The time grows with the square of the load, so it is nothing until the thread's work is worth saving. It is also
//! nothing for a few callers, however much they send: they may be waiting for their answers, and would send no more.
//! Only vital calls count as load. A burst of new work comes in large calls anyway, and must not slow what is running.

use crate::{Config, ConnectionId};
use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;

/// A shorter interval would not be worth the wake-up at its end.
const SHORTEST: Duration = Duration::from_millis(1);
/// The load is a moving average over about so many beats.
const BEATS_AVERAGED: usize = 4;

#[derive(Default)]
pub(crate) struct Cadence {
    /// Who has called since the last beat, up to a [crowd](Config::crowd), and the size of all those calls.
    callers: BTreeSet<ConnectionId>,
    bytes: usize,
    /// Bytes of calls in a beat.
    load: usize,
    interval: Duration,
    /// When calls were last logged.
    logged_at: Duration,
}

impl Cadence {
    pub fn note_call(&mut self, config: &Config, caller: ConnectionId, bytes: usize) {
        self.bytes += bytes;
        if self.callers.len() < config.crowd {
            self.callers.insert(caller);
        }
    }

    /// Called at each beat.
    pub fn review(&mut self, config: &Config) {
        self.load = (self.load * (BEATS_AVERAGED - 1) + mem::take(&mut self.bytes)) / BEATS_AVERAGED;
        let share = (self.load as f64 / config.gather_bytes as f64).min(1.0);
        let interval = config.gather.mul_f64(share * share);
        let is_crowded = mem::take(&mut self.callers).len() >= config.crowd;
        self.interval = if is_crowded && interval >= SHORTEST { interval } else { Duration::ZERO };
    }

    pub fn note_entry(&mut self, now: Duration) {
        self.logged_at = now;
    }

    /// Until when calls gather, unless that time has come.
    pub fn gathers_until(&self, now: Duration) -> Option<Duration> {
        Some(self.logged_at + self.interval).filter(|&until| now < until)
    }

    /// Whether a leader may log calls. It may in the same poll as another leader.
    pub fn is_due(&self, now: Duration) -> bool {
        now == self.logged_at || self.gathers_until(now).is_none()
    }
}
