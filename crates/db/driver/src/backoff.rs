//! How long to wait before another try.

use std::time::Duration;

/// The slowest rate, in bytes a second, at which a large request is still given time to arrive.
const SLOWEST_TRANSFER: f64 = 2e6;

pub(crate) fn transfer_time(bytes: usize) -> Duration {
    Duration::from_secs_f64(bytes as f64 / SLOWEST_TRANSFER)
}

/// Exponential backoff: pauses that double from 2 ms to a quarter of a second, jittered so that clients don't move
/// in step.
#[derive(Default)]
pub(crate) struct Backoff(u32);

impl Backoff {
    pub fn has_paused(&self) -> bool {
        self.0 > 0
    }

    pub fn next(&mut self, random: u64) -> Duration {
        let longest = 2_000 << self.0;
        self.0 = (self.0 + 1).min(7);
        jittered(Duration::from_micros(longest), random)
    }
}

/// Between half of `longest` and all of it.
pub(crate) fn jittered(longest: Duration, random: u64) -> Duration {
    let half = longest.as_micros() as u64 / 2;
    Duration::from_micros(half + random.checked_rem(half).unwrap_or(0))
}
