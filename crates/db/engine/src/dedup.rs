//! The dedup table, which makes a retried call take effect once.
//!
//! It does the job of Raft's client sessions (Ongaro's thesis, 2014, section 6.3), but has a row for each call, and
//! none for a client.
//!
//! The first answer to each [`CallId`] is a row. Ids sort by the time of their first try, and the oldest rows are
//! dropped first. So one id, the *horizon*, is enough: a call at or below it that has no row is refused as forgotten.
//!
//! A lookup may take effect any number of times, and has a row only if it has had to wait. Those rows are
//! kept apart, so that somebody who may only read cannot move the horizon.
//!
//! A saved answer of format 11 does not say so. Only its caller reads it, and no caller's process outlives that upgrade.

use std::collections::VecDeque;
use tablestack_tables::{Tables, Tree};
use tablestack_wire::limits::KEPT_LOOKUP_BYTES;
use tablestack_wire::procedure::{Answer, CallId};
use tablestack_wire::{Format, Refusal, Time, codec};

/// The time is noted this often, and answers are kept for [`MARKS`] such notes: five minutes. The period is counted in
/// ticks, since the clock may jump ahead.
pub(crate) const MARK_EVERY_TICKS: u64 = 100;
const MARKS: usize = 31;

/// How much the dedup table holds, and what it has forgotten.
#[derive(Clone, Default, Tables)]
pub(crate) struct Dedup {
    /// The first answer to each recent call that may not be repeated.
    #[table(name = "dedup_changes", key(..), secret(answer))]
    changes: Tree<CallId, Answer>,
    /// The answers to recent lookups that have had to wait.
    #[table(name = "dedup_lookups", key(..), secret(answer))]
    lookups: Tree<CallId, Answer>,
    /// About how many bytes `dedup_changes` takes.
    change_bytes: usize,
    /// About how many bytes `dedup_lookups` takes.
    lookup_bytes: usize,
    /// The newest call id that has been forgotten.
    horizon: Option<CallId>,
    /// The time at every hundredth tick, as far back as answers are kept.
    marks: VecDeque<Time>,
}

/// Roughly the bytes that an answer's row takes. A refusal counts by its size too, since it may quote arguments. That is
/// its size without any field that was added later, so a row counts the same when it is dropped after an upgrade.
fn footprint(answer: &Answer) -> usize {
    let size = |refusal| Format::OLDEST.during(|| codec::encode(refusal).len());
    128 + answer.as_ref().map_or_else(size, |output| output.len())
}

/// A table of answers, with its size.
struct Kept<'a> {
    rows: &'a mut Tree<CallId, Answer>,
    bytes: &'a mut usize,
}

impl Kept<'_> {
    fn insert(self, id: CallId, answer: Answer) {
        *self.bytes += footprint(&answer);
        *self.bytes -= self.rows.insert(id, answer).as_ref().map_or(0, footprint);
    }

    /// Drops the oldest rows, until the rest are young enough and few enough. Returns the last id dropped.
    fn trim(self, kept_from: Option<Time>, max_bytes: usize) -> Option<CallId> {
        let mut dropped = None;
        while let Some(&(id, _)) = self.rows.first()
            && (*self.bytes > max_bytes || Some(id.at) < kept_from)
        {
            *self.bytes -= self.rows.remove(&id).as_ref().map_or(0, footprint);
            dropped = Some(id);
        }
        dropped
    }
}

impl Dedup {
    pub fn recall(&self, id: CallId) -> Option<Answer> {
        let forgotten = || (Some(id) <= self.horizon).then_some(Err(Refusal::Forgotten));
        self.changes.get(&id).or_else(|| self.lookups.get(&id)).cloned().or_else(forgotten)
    }

    /// Saves a call's answer. It replaces `Parked`, if that was the first answer.
    pub fn remember(&mut self, id: CallId, is_lookup: bool, answer: Answer) {
        if is_lookup {
            self.lookups().insert(id, answer);
        } else if Some(id) > self.horizon {
            self.changes().insert(id, answer);
        }
    }

    pub fn mark(&mut self, now: Time) {
        if self.marks.len() == MARKS {
            self.marks.pop_front();
        }
        self.marks.push_back(now);
    }

    pub fn forget_old(&mut self, max_bytes: usize) {
        let kept_from = self.marks.front().copied().filter(|_| self.marks.len() == MARKS);
        self.horizon = self.changes().trim(kept_from, max_bytes).or(self.horizon);
        self.lookups().trim(kept_from, KEPT_LOOKUP_BYTES);
    }

    fn changes(&mut self) -> Kept<'_> {
        Kept { rows: &mut self.changes, bytes: &mut self.change_bytes }
    }

    fn lookups(&mut self) -> Kept<'_> {
        Kept { rows: &mut self.lookups, bytes: &mut self.lookup_bytes }
    }
}
