//! Keeping the tables within the store's memory.
//!
//! Each replica [sweeps](Sweep) over its tables now and then, between other work. A sweep evicts the saved rows that have
//! gone unused for a time, which the store shortens as its memory fills. Once the memory is nearly full, a sweep evicts
//! all saved rows, and packs the others. That begins before a shortage, in which writes would be refused. Until then it spares heavy pages
//! that entry after entry needs, such as the workers' sessions, so a renewal stays cheap.
//!
//! Work that is left over from entry to entry passes over millions of rows, and would fill the memory within a second. It needs
//! each only once. So while memory is tight, a sweep packs behind it, and others' writes are not refused for a shortage.

use super::Replica;
use crate::context::Context;
use std::time::Duration;
use tablestack_tables::{Sparing, Sweep};

/// The bytes that one poll packs, beyond what it has unpacked. That takes a few milliseconds.
const STEP_BYTES: usize = 1 << 20;
/// The longest pause between two sweeps. Even one that evicts nothing notes which rows are in use.
const LONGEST_REST: Duration = Duration::from_secs(10);
/// The pause between two sweeps in a nearly full memory, unless the log makes or unpacks many rows. Reads unpack pages too.
const REST: Duration = Duration::from_secs(1);
/// So much growth is worth a checkpoint, while the memory is nearly full.
const UNSAVED_BYTES: u64 = 4 << 20;
/// About how much memory a byte of the log takes, once it has become rows.
const ROW_BYTES_PER_LOGGED: u64 = 8;
/// Rows may weigh so many times as much once that work has changed them.
const GROWTH_OF_ROWS: usize = 3;

#[derive(Default)]
pub(super) struct Packing {
    sweep: Option<Sweep>,
    /// When the last sweep ended, and how much had been applied by then.
    ended_at: Duration,
    logged: u64,
    /// The bytes that entries have unpacked since the last sweep.
    unpacked: u64,
    /// The same since the last checkpoint, with the rows that the log has made.
    grown_unsaved: u64,
    /// What the last sweep has left that it could have evicted.
    evictable_bytes: usize,
}

impl Packing {
    pub fn note_checkpoint(&mut self) {
        self.grown_unsaved = 0;
    }
}

impl Replica {
    /// Whether so many pages may have changed since the last checkpoint that another would let memory be freed.
    pub(super) fn has_much_unsaved(&self) -> bool {
        self.packing.grown_unsaved >= UNSAVED_BYTES
    }

    pub fn is_packing(&self) -> bool {
        self.packing.sweep.is_some()
    }

    pub fn evictable_bytes(&self) -> usize {
        self.packing.evictable_bytes
    }

    /// Whether to pack before applying more. A long log is run faster than its rows are packed, so in a severe shortage
    /// the two take turns. A leader is exempt: it starts no new work then, and must go on answering.
    pub(super) fn must_pack_first(&self, cx: &Context) -> bool {
        self.is_packing() && self.leader.is_none() && cx.memory_shortage.is_some_and(|it| it.severe)
    }

    /// The store's replicas together spare up to a quarter of its memory, and nothing in a shortage, which that could prolong for good.
    pub(super) fn sparing(&self, cx: &Context) -> Sparing {
        let room = cx.room.filter(|_| cx.memory_shortage.is_none());
        let bytes = room.map_or(0, |room| room.assured.saturating_mul(2) / cx.replicas_held.max(1) as u64);
        Sparing { entry: self.applied(), bytes: bytes as usize }
    }

    /// Does one step of a sweep, given how much this poll has `unpacked`.
    pub(super) fn pack_tables(&mut self, cx: &Context, unpacked: usize) {
        let sparing = self.sparing(cx);
        let (packing, logged) = (&mut self.packing, self.checkpoints.logged());
        packing.unpacked += unpacked as u64;
        let grown = packing.unpacked + (logged - packing.logged) * ROW_BYTES_PER_LOGGED;
        let rested = cx.since(packing.ended_at);
        let is_passing_over = cx.is_memory_tight() && self.database.has_chores();
        if is_passing_over && packing.unpacked >= STEP_BYTES as u64 {
            packing.sweep.get_or_insert_default();
        } else if cx.memory_shortage.is_some() || cx.is_memory_nearly_full() {
            if rested > REST || grown >= STEP_BYTES as u64 {
                packing.sweep.get_or_insert_default();
            }
        } else if cx.beat && rested >= (cx.evict_after / 2).min(LONGEST_REST).max(cx.config.eviction_rest) {
            packing.sweep.get_or_insert_with(|| Sweep::evicting(cx.evict_after, rested));
        }
        let step = STEP_BYTES + unpacked * if is_passing_over { GROWTH_OF_ROWS } else { 1 };
        packing.sweep.iter_mut().for_each(|sweep| sweep.spare(sparing));
        if let Some(ended) = packing.sweep.take_if(|sweep| sweep.step(&mut self.database, step)) {
            let evictable_bytes = ended.evictable_bytes();
            let grown_unsaved = packing.grown_unsaved + grown;
            *packing = Packing {
                sweep: None,
                ended_at: cx.now,
                logged,
                unpacked: 0,
                grown_unsaved,
                evictable_bytes,
            };
        }
    }
}
