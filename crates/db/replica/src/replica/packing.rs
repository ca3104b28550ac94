//! A store that is short of room packs its tables again.
//!
//! What a store holds fits in its memory only because most pages are packed: those that came in a delta or
//! from a checkpoint. Running the log after a start unpacks them, and so does leading. So while there is
//! a shortage, each replica [sweeps](Sweep) over its tables, between other work.

use super::Replica;
use crate::context::Context;
use std::time::Duration;
use tablestack_tables::Sweep;

/// The bytes that one poll packs, beyond what it has unpacked. That takes a few milliseconds.
const STEP_BYTES: usize = 1 << 20;
/// The pause between two sweeps, unless the log makes or unpacks many rows. Reads unpack pages too.
const REST: Duration = Duration::from_secs(1);
/// About how much memory a byte of the log takes, once it has become rows.
const ROW_BYTES_PER_LOGGED: u64 = 8;

#[derive(Default)]
pub(super) struct Packing {
    sweep: Option<Sweep>,
    /// When the last sweep ended, and how much had been applied by then.
    ended_at: Duration,
    logged: u64,
    /// The bytes that entries have unpacked since the last sweep.
    unpacked: u64,
}

impl Replica {
    pub fn is_packing(&self) -> bool {
        self.packing.sweep.is_some()
    }

    /// Whether to pack before applying more. A long log is run faster than its rows are packed, so in a severe shortage
    /// the two take turns. A leader is exempt: it starts no new work then, and must go on answering.
    pub(super) fn must_pack_first(&self, cx: &Context) -> bool {
        self.is_packing() && self.leader.is_none() && cx.shortage.is_some_and(|shortage| shortage.severe)
    }

    /// Does one step of a sweep, given how much this poll has `unpacked`. Any shortage counts, since one of disk can
    /// hide one of memory.
    pub(super) fn pack_tables(&mut self, cx: &Context, unpacked: usize) {
        let (packing, logged) = (&mut self.packing, self.checkpoints.logged());
        if cx.shortage.is_none() {
            packing.sweep = None;
            return;
        }
        packing.unpacked += unpacked as u64;
        let grown = packing.unpacked + (logged - packing.logged) * ROW_BYTES_PER_LOGGED;
        if cx.since(packing.ended_at) > REST || grown >= STEP_BYTES as u64 {
            packing.sweep.get_or_insert_default();
        }
        if packing.sweep.as_mut().is_some_and(|sweep| sweep.step(&mut self.database, STEP_BYTES + unpacked)) {
            *packing = Packing { sweep: None, ended_at: cx.now, logged, unpacked: 0 };
        }
    }
}
