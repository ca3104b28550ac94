//! What an entry really costs to run.
//!
//! Queues, entries and polls are bounded in bytes of calls. But an entry of a few bytes may work through thousands of its
//! partition's messages to itself, and a row whose page is packed or evicted costs a hundred times as much as another. *Toil*
//! counts all that as the bytes of ordinary calls that would take as long.
//!
//! Each replica packs as it sees fit, so no procedure may go by what it unpacks. The leader goes by its own entries instead,
//! and logs the result, as each entry's [easing](tablestack_engine::Header::easing).

use crate::context::Context;
use std::time::Duration;

/// A row of an entry's [effort](tablestack_engine::Database::whole_effort) takes as long as so many bytes of calls.
const BYTES_A_ROW: usize = 12;
/// To unpack so many bytes, and to pack them again, takes as long as one byte of calls.
const UNPACKED_A_BYTE: usize = 32;
/// However dear rows are, an entry that works has so much of its budgets: a sixty-fourth.
const MOST_EASING: u32 = 6;
/// The easing of an entry that only keeps time and renews leases.
pub(crate) const IDLE: u8 = u8::MAX;
/// The easing falls by one after this long, unless an entry has been as dear again.
const RELAX_AFTER: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Default)]
pub(crate) struct Toil {
    /// What the budgets count: calls and effort.
    pub planned: usize,
    unpacking: usize,
}

impl Toil {
    pub fn new(bytes: usize, effort: usize, unpacked: usize) -> Toil {
        Toil { planned: bytes + effort * BYTES_A_ROW, unpacking: unpacked / UNPACKED_A_BYTE }
    }

    pub fn whole(self) -> usize {
        self.planned + self.unpacking
    }
}

/// How dear a leader's dearest recent entry was. An average would not do: a byte of one call may unpack a hundred times as
/// much as a byte of another.
#[derive(Default)]
pub(crate) struct Strain {
    easing: u8,
    since: Duration,
}

impl Strain {
    pub fn note(&mut self, cx: &Context, toil: Toil) {
        let is_heavy = toil.unpacking > cx.config.entry_work_bytes;
        let dearness = if is_heavy { toil.whole() / toil.planned.max(1) } else { 1 };
        let easing = dearness.ilog2().min(MOST_EASING) as u8;
        if easing >= self.easing || cx.since(self.since) >= RELAX_AFTER {
            *self = Strain { easing: easing.max(self.easing.saturating_sub(1)), since: cx.now };
        }
    }

    /// How often to halve an entry's budgets, for it to cost as much as an ordinary one.
    pub fn easing(&self) -> u8 {
        self.easing
    }
}
