//! How large a reserve a worker needs: as many slots as come free while it waits for new tasks.
//!
//! This is Little's law, with a margin for chance. The reserve is thus sized in time. A worker whose tasks are long asks for
//! none, and neither does one whose tasks have stopped ending.

use std::time::Duration;
use tablestack_protocol::limits::{GATHER, RESERVE_PATIENCE};
use tokio::time::Instant;

/// The time over which ended tasks are forgotten, by a factor of e.
const MEMORY: Duration = Duration::from_millis(500);
/// The share that each new round trip has in the average.
const NEW_ROUND_TRIP: f64 = 0.25;
/// The margin, in standard deviations of a Poisson count.
const MARGIN: f64 = 2.0;
/// Beside a task of this length, the wait for a leader's next entry is about a tenth.
const LONG_TASK: Duration = Duration::from_millis(50);
/// Tasks that are more than so many times as long make their reports wait no longer.
const LONGEST_COUNTED: f64 = 3.0;

#[derive(Default)]
pub struct Pace {
    /// The slots that have come free lately, and the sum of the seconds for which each was held, both as of `noted_at`.
    freed: f64,
    held: f64,
    /// The sum of the squares of the widths in which they came free.
    squares: f64,
    /// The seconds in which they came free. Those in which the worker had nothing to do are left out.
    seconds: f64,
    noted_at: Option<Instant>,
    /// How many seconds an exchange takes.
    round_trip: f64,
    /// For how long the latest task held its slots.
    latest: Duration,
}

impl Pace {
    pub fn note_end(&mut self, slots: u32, held: Duration, now: Instant) {
        let kept = self.kept(now);
        let gap = self.noted_at.map_or(f64::INFINITY, |at| (now - at).as_secs_f64());
        self.seconds = self.seconds * kept + gap.min(held.as_secs_f64() + 2.0 * self.round_trip);
        self.freed = self.freed * kept + f64::from(slots);
        self.held = self.held * kept + f64::from(slots) * held.as_secs_f64();
        self.squares = self.squares * kept + f64::from(slots).powi(2);
        (self.noted_at, self.latest) = (Some(now), held);
    }

    pub fn note_round_trip(&mut self, took: Duration) {
        self.round_trip += NEW_ROUND_TRIP * (took.min(RESERVE_PATIENCE).as_secs_f64() - self.round_trip);
    }

    /// Whether the tasks that have ended lately were long enough for their reports to gather at the leader.
    /// A few long ones must not slow a chain of brief ones that follows them.
    pub fn are_tasks_long(&self) -> bool {
        self.latest >= GATHER && self.held > self.freed * LONG_TASK.as_secs_f64()
    }

    /// How much longer than for the next departure their reports may wait. In all, that keeps its share of a task's length.
    pub fn patience(&self) -> Duration {
        if !self.are_tasks_long() {
            return Duration::ZERO;
        }
        let long_tasks = self.held / (self.freed * LONG_TASK.as_secs_f64());
        GATHER.mul_f64(long_tasks.clamp(1.0, LONGEST_COUNTED) - 1.0)
    }

    /// The reserve for a worker with so many `slots`, whose reports wait for `linger`.
    pub fn reserve(&self, slots: u32, linger: Duration, now: Instant) -> u32 {
        if self.noted_at.is_none() {
            return 0;
        }
        let kept = self.kept(now);
        let seconds = self.seconds * kept + MEMORY.as_secs_f64() * (1.0 - kept);
        let seen = self.freed * kept / seconds.max(GATHER.as_secs_f64());
        // Long tasks that end in a wave look like a high rate, which their length belies.
        let rate = seen.min(f64::from(slots) * self.freed / self.held);
        // A report may wait for the exchange before it, and then takes a round trip of its own.
        let needed = rate * (2.0 * self.round_trip + linger.as_secs_f64());
        let startable = rate * RESERVE_PATIENCE.as_secs_f64() / 2.0;
        // Wide tasks free their slots in lumps, so the count is a compound Poisson one.
        let variance = needed * self.squares / self.freed;
        (needed + MARGIN * variance.sqrt()).ceil().min(startable) as u32
    }

    /// The share of what was noted that still counts.
    fn kept(&self, now: Instant) -> f64 {
        self.noted_at.map_or(0.0, |at| (-(now - at).div_duration_f64(MEMORY)).exp())
    }
}
