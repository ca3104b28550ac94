//! Counting a replica thread's time in [ticks](TICK), by which services time their leases (Gray and Cheriton, 1989).
//!
//! A store that is paused hears no client, so a *stall* must not count as their silence. But a store that
//! *stutters* answers them between its pauses, and may stay the leader for ever. If its pauses did not count,
//! a dead client would keep its leases for as long. So a short pause counts in full, a long one that comes alone
//! counts as one tick, and long ones that follow each other count as short ones.
//!
//! When all of a partition's stores have restarted, all clients must shake hands at once, and none is heard before its turn.
//! So while such a *crowd* waits, most ticks do not count. Services still need some.

use crate::cold_start::ColdStart;
use crate::context::Context;
use std::time::Duration;
use tablestack_wire::limits::TICK;

/// The longest short pause. A leader is replaced during a longer one, if its followers are awake.
const SHORT_PAUSE_TICKS: u8 = 12;
/// A long pause comes alone if the replica thread was awake for this long before it.
const AWAKE: Duration = Duration::from_secs(2);
/// A crowd is waited for until so long after a cold start. One of so many ticks counts meanwhile.
const CROWD_PATIENCE: Duration = Duration::from_secs(60);
const TICKS_AS_ONE: u8 = 5;

/// The ticks that have passed beside a crowd, and do not yet make one.
#[derive(Default)]
pub(crate) struct Discount(u8);

impl Discount {
    /// How many of these ticks count.
    pub fn apply(&mut self, cx: &Context, start: ColdStart, ticks: u8) -> u8 {
        let is_bootstrap = start.end == 0;
        if !cx.has_crowd || is_bootstrap || cx.stamp().time.since(start.at) >= CROWD_PATIENCE {
            return ticks;
        }
        let all = self.0.saturating_add(ticks);
        self.0 = all % TICKS_AS_ONE;
        all / TICKS_AS_ONE
    }
}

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
