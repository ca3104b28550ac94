//! Takes time off a clock that is ahead, without ever setting the clock back.

use std::time::Duration;
use tablestack_wire::Clock;

/// A lead must last this long before it counts, because readings that arrive late look like a lead.
pub(super) const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Brake {
    /// The time that had been taken off at `since`.
    lost_before: Duration,
    since: Duration,
    /// How much more was to be taken off then.
    to_lose: Duration,
    ahead_since: Option<Duration>,
}

impl Brake {
    /// All the time that has been taken off. It counts the clock's own whole microseconds, so that rounding cannot set
    /// the clock back.
    pub fn lost(&self, now: Duration) -> Duration {
        if self.to_lose.is_zero() {
            return self.lost_before;
        }
        let micros = now.as_micros().saturating_sub(self.since.as_micros()) as u64;
        self.lost_before + self.to_lose.min(Duration::from_micros(micros / u64::from(Clock::LOSES_ONE_IN)))
    }

    /// Says by how much the clock is too far ahead now.
    pub fn set(&mut self, excess: Duration, now: Duration) {
        self.ahead_since = (!excess.is_zero()).then(|| self.ahead_since.unwrap_or(now));
        let has_lasted = self.ahead_since.is_some_and(|since| now >= since + PATIENCE);
        if has_lasted && self.to_lose.is_zero() {
            tracing::debug!("slows its clock, which is ahead of the wall clocks");
        }
        (self.lost_before, self.since) = (self.lost(now), now);
        self.to_lose = if has_lasted { excess } else { Duration::ZERO };
    }
}
