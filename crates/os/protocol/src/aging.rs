//! The clock by which records of the past grow old.

use crate::Time;
use crate::limits::TICK;
use serde::{Deserialize, Serialize};

/// A clock that has fallen behind gains one tick in so many.
const CATCH_UP_DIVISOR: u64 = 100;

/// It follows the cluster's time, but hardly faster than a partition's ticks. So no wrong wall clock makes a row old.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct AgeClock {
    time: Time,
    ticks: u64,
}

impl AgeClock {
    /// Returns its time, which is never after `now`. A row that is dated by a clock that is behind must not look old later,
    /// so it goes back at once.
    pub fn advance(&mut self, now: Time, ticks: u64) -> Time {
        let passed = ticks.saturating_sub(self.ticks).saturating_mul(TICK.as_micros() as u64);
        let latest = Time(self.time.0.saturating_add(passed).saturating_add(passed / CATCH_UP_DIVISOR));
        *self = AgeClock { time: if self.time == Time(0) { now } else { now.min(latest) }, ticks };
        self.time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_follows_a_sound_clock_and_no_leap_ahead() {
        const DAY: u64 = 86_400_000_000;
        let (mut clock, start) = (AgeClock::default(), 20_000 * DAY);
        let mut on = |day: u64, shown: u64| clock.advance(Time(start + shown * DAY), day * 864_000).0 - start;
        assert_eq!([on(100, 100), on(101, 101)], [100 * DAY, 101 * DAY]);
        assert_eq!([on(102, 192), on(103, 103)], [102 * DAY + DAY / 100, 103 * DAY]);
        assert_eq!([on(104, 14), on(105, 105)], [14 * DAY, 15 * DAY + DAY / 100]);
    }
}
