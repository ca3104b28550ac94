//! Counting a replica thread's time in [ticks](TICK), by which services time their leases (Gray and Cheriton, 1989).
//!
//! A store that is paused hears no client, so a *stall* must not count as their silence. But a store that
//! *stutters* answers them between its pauses, and may stay the leader for ever. If its pauses did not count,
//! a dead client would keep its leases for as long. So a short pause counts in full, a long one that comes alone
//! counts as one tick, and long ones that follow each other count as short ones.

use std::time::Duration;
use tablestack_wire::limits::TICK;

/// The longest short pause. A leader is replaced during a longer one, if its followers are awake.
const SHORT_PAUSE_TICKS: u8 = 12;
/// A long pause comes alone if the replica thread was awake for this long before it.
const AWAKE: Duration = Duration::from_secs(2);

/// How many ticks to count for a time in which a partition had no leader.
pub(crate) fn interregnum(time: Duration) -> u8 {
    whole_ticks(time).min(SHORT_PAUSE_TICKS.into()) as u8
}

pub(crate) fn whole_ticks(time: Duration) -> u64 {
    (time.as_micros() / TICK.as_micros()) as u64
}

#[derive(Default)]
pub(crate) struct Ticker {
    /// When the next tick is due, or zero before the first.
    pub next: Duration,
    long_pause_ended: Option<Duration>,
}

impl Ticker {
    /// How many ticks to count, of those that have come due since the last call.
    pub fn advance(&mut self, now: Duration) -> u8 {
        if self.next.is_zero() {
            self.next = now;
        }
        let Some(late) = now.checked_sub(self.next) else { return 0 };
        let due = whole_ticks(late) + 1;
        if due <= SHORT_PAUSE_TICKS.into() {
            self.next += TICK * due as u32;
            return due as u8;
        }
        let is_alone = self.long_pause_ended.is_none_or(|ended| self.next >= ended + AWAKE);
        self.long_pause_ended = Some(now);
        self.next = now + TICK;
        if is_alone { 1 } else { SHORT_PAUSE_TICKS }
    }
}
