//! The date, which unlike the clock's time can be set back.
//!
//! Tools such as `make` compare files' dates with those of other file systems. The date is the clock's time, unless that
//! is far ahead. Then it follows the wall clocks, until the brake has brought the two together again.

use super::bounds::{FORGOTTEN_AFTER, LATENESS, TOLERATED, WARNED_OF};
use super::brake::PATIENCE;
use std::time::Duration;
use tablestack_wire::Time;

#[derive(Default)]
pub(super) struct Calendar {
    /// The date when `now` was zero, while the date is not the clock's time.
    origin: Option<Time>,
    ahead_since: Option<Duration>,
}

/// What the clocks show at one moment.
pub(super) struct Comparison {
    pub time: Time,
    /// What the stores' wall clocks agree on. It is too early if their readings have arrived late.
    pub wall: Time,
    pub own_wall: Time,
}

impl Calendar {
    pub fn lead(&self, time: Time, now: Duration) -> Duration {
        self.origin.map_or(Duration::ZERO, |origin| time.since(origin.after(now)))
    }

    pub fn review(&mut self, Comparison { time, wall, own_wall }: Comparison, now: Duration) {
        let excess = time.before(self.lead(time, now)).since(wall);
        let is_ahead = excess > if self.origin.is_some() { TOLERATED } else { WARNED_OF };
        self.ahead_since = is_ahead.then(|| self.ahead_since.unwrap_or(now));
        let has_lasted = self.ahead_since.is_some_and(|since| now >= since + PATIENCE);
        // Late readings must not set the date back, or an output would look older than its input. This store's own wall
        // clock is never late, so it settles the matter unless it is the odd one out.
        let is_sure = match own_wall <= wall {
            true => wall.since(own_wall) <= LATENESS || has_lasted,
            false => excess > FORGOTTEN_AFTER && has_lasted,
        };
        let origin = match is_ahead && is_sure {
            true => Some(wall.before(now)),
            false => self.origin.map(|origin| origin.max(wall.before(now))),
        };
        self.origin = origin.filter(|origin| time.since(origin.after(now)) > 2 * TOLERATED);
    }
}
