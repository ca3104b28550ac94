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

/// A row of an entry's [effort](tablestack_engine::Database::effort) takes as long as so many bytes of calls.
const BYTES_A_ROW: usize = 12;
/// To unpack so many bytes, and to pack them again, takes as long as one byte of calls.
const UNPACKED_A_BYTE: usize = 32;
/// However dear rows are, an entry that works has so much of its budgets: a sixty-fourth.
const MOST_EASING: u32 = 6;
/// The easing of an entry that only keeps time and renews leases.
pub(crate) const IDLE: u8 = u8::MAX;
/// What entries have cost counts half after this long, or after the toil of so many full entries.
const HALF_LIFE: Duration = Duration::from_secs(2);
const ENTRIES_REMEMBERED: usize = 4;
/// A full entry divided by this counts as having been ordinary, so that a few dear rows ease nothing.
const PRIOR_DIVISOR: usize = 32;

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

/// What a leader's latest entries have cost.
#[derive(Default)]
pub(crate) struct Strain {
    lately: Toil,
    halved_at: Duration,
    easing: u8,
}

impl Strain {
    pub fn note(&mut self, cx: &Context, toil: Toil) {
        let (Toil { planned, unpacking }, full) = (&mut self.lately, cx.config.entry_work_bytes);
        if *planned + *unpacking > ENTRIES_REMEMBERED * full || cx.since(self.halved_at) > HALF_LIFE {
            (*planned, *unpacking, self.halved_at) = (*planned / 2, *unpacking / 2, cx.now);
        }
        *planned += toil.planned;
        *unpacking += toil.unpacking;
        let dearness = 1 + *unpacking / (*planned + full / PRIOR_DIVISOR).max(1);
        // It takes more than one full entry's worth to show that rows are dear.
        self.easing = if *unpacking > full { dearness.ilog2().min(MOST_EASING) as u8 } else { 0 };
    }

    /// How often to halve an entry's budgets, for it to cost as much as an ordinary one.
    pub fn easing(&self) -> u8 {
        self.easing
    }
}
