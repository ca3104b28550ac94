//! What keeps an append in one piece, and has it saved exactly once.

use super::{Caller, State};
use tablestack_protocol::files::Appends;
use tablestack_protocol::limits::MAX_APPENDERS;

const PAGE: u64 = 4096;

/// One `write` to the end of a file. Linux may cut it into several requests anywhere, and does not mark the last.
#[derive(Clone, Copy)]
pub struct Append {
    pub start: u64,
    pub caller: Caller,
    /// How many writes the thread had finished before this one.
    writes_before: Option<u64>,
}

impl Append {
    /// Whether the thread may still be in this `write`.
    pub fn is_running(&self) -> bool {
        match (self.writes_before, self.caller.thread.writes_done()) {
            (Some(before), Some(now)) => before == now,
            _ => !self.caller.thread.has_ended(),
        }
    }
}

impl State {
    /// Linux does one `write` to a file at a time, so a request from somebody else shows that the one before is over.
    pub(super) fn note_append(&mut self, caller: Caller, start: u64) {
        let writes_before = caller.thread.writes_done();
        let goes_on = |last: &Append| {
            last.caller == caller && (last.writes_before == writes_before || start.is_multiple_of(PAGE))
        };
        self.last_append = self.last_append.filter(goes_on).or(Some(Append { start, caller, writes_before }));
    }

    /// The append of which more may be on its way. An asynchronous write outlasts its call, but is cut only at the
    /// ends of pages.
    pub(super) fn unfinished_append(&self) -> Option<Append> {
        self.last_append.filter(|append| self.draft.size.is_multiple_of(PAGE) || append.is_running())
    }
}

/// A signature's upper bits name its mount, and the others count the mount's saves, in twos.
pub const COUNTER_BITS: u32 = 24;
/// The lowest bit says that the writer held a write lock.
pub const UNDER_LOCK: u64 = 1;

/// The latest signature in this run of the mount that made `signature`.
pub fn latest_like(signature: u64, appends: &Appends) -> Option<u64> {
    appends.signatures.iter().copied().find(|other| other >> COUNTER_BITS == signature >> COUNTER_BITS)
}

/// The run of appends, with one more.
pub fn extended(appends: &Appends, signature: u64) -> Appends {
    let replaced = latest_like(signature, appends);
    let mut signatures =
        Vec::from_iter(appends.signatures.iter().copied().filter(|it| Some(*it) != replaced));
    signatures.push(signature);
    signatures.drain(..signatures.len().saturating_sub(MAX_APPENDERS));
    Appends { signatures, ..*appends }
}

/// Whether `now` proves that the append with this signature, which was to follow `before`, has not taken effect.
pub fn has_missed(signature: u64, before: &Appends, now: &Appends) -> bool {
    let latest = latest_like(signature, now);
    let may_be_forgotten = latest.is_none() && now.signatures.len() == MAX_APPENDERS;
    now.since == before.since && latest == latest_like(signature, before) && !may_be_forgotten
}
