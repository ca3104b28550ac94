//! What keeps an append in one piece, and has it saved exactly once.

use super::{Caller, Locked, Occasion, STALL, State};
use crate::Volume;
use crate::entries::Entry;
use crate::errors::Result;
use crate::process::Thread;
use parking_lot::Mutex;
use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tablestack_protocol::files::Appends;
use tablestack_protocol::limits::MAX_APPENDERS;
use tablestack_protocol::{Inode, Time};

const PAGE: u64 = 4096;
/// The pause in which a neighbour's `write` can go on.
pub const YIELD: Duration = Duration::from_millis(1);

/// One `write` to the end of a file. Linux may cut it into several requests anywhere, and does not mark the last.
#[derive(Clone, Copy)]
pub struct Append {
    pub start: u64,
    pub caller: Caller,
    /// How many writes the thread had finished before this one.
    writes_before: Option<u64>,
}

impl Append {
    /// Whether Linux will show when the `write` is over.
    pub fn has_visible_end(&self) -> bool {
        self.writes_before.is_some()
    }

    /// Whether the thread may still be in this `write`.
    fn is_running(&self) -> bool {
        match (self.writes_before, self.caller.thread.writes_done_by_now()) {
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
        let start = self.last_append.filter(goes_on).map_or(start, |it| it.start);
        self.last_append = Some(Append { start, caller, writes_before });
    }

    /// The append of which more may be on its way. An asynchronous write outlasts its call, but is cut only at the
    /// ends of pages.
    pub(super) fn unfinished_append(&self, occasion: Occasion) -> Option<Append> {
        let may_go_on = |it: &Append| self.draft.size.is_multiple_of(PAGE) || it.is_running();
        self.last_append.filter(|it| match occasion {
            Occasion::Close(caller) => it.caller.closes_apart_from(caller) && may_go_on(it),
            Occasion::Sync(..) => false,
            Occasion::Order(thread) => it.caller.thread != thread && it.is_running(),
            Occasion::Lookup => may_go_on(it),
        })
    }
}

impl Volume {
    /// Locks a file that is to be emptied by an `open`, for which Linux lets a `write` be half done. The wait lasts as
    /// long as that call. The end of an asynchronous write never shows, so only the wait for one of those has a limit.
    pub async fn lock_between_appends<'a>(&'a self, entry: &'a Entry, thread: Thread) -> Result<Locked<'a>> {
        let began = Instant::now();
        loop {
            let file = self.lock(entry).await?;
            let running =
                || file.state.unfinished_append(Occasion::Order(thread)).filter(Append::has_visible_end);
            // The lock holds up the appender's next request. So if it has reached its next `write`, that shows now.
            let goes_on =
                |it: Append| it.caller.thread.is_writing_to(self.file_id(entry)) && running().is_some();
            if !running().is_some_and(|it| began.elapsed() < STALL || goes_on(it)) {
                return Ok(file);
            }
            drop(file);
            tokio::time::sleep(YIELD).await;
        }
    }
}

/// The names under which this mount's drafts are signing. A version keeps only each name's latest signature, so two drafts
/// of one file must not share a name while either has a save in doubt. Names are reused, since a version keeps few.
#[derive(Default)]
pub struct Signers(Arc<Mutex<HashSet<(Inode, u64)>>>);

pub struct Signer {
    all: Signers,
    file: Inode,
    pub number: u64,
}

impl Signers {
    pub(super) fn take(&self, file: Inode) -> Signer {
        let (mut taken, mut number) = (self.0.lock(), 0);
        while !taken.insert((file, number)) {
            number += 1;
        }
        Signer { all: Signers(self.0.clone()), file, number }
    }
}

impl Drop for Signer {
    fn drop(&mut self) {
        self.all.0.lock().remove(&(self.file, self.number));
    }
}

/// A signature's upper bits name its [`Signer`], and the others count the mount's saves, in twos.
pub const COUNTER_BITS: u32 = 24;
/// The lowest bit says that the writer held a write lock.
pub const UNDER_LOCK: u64 = 1;

/// The latest signature in this run of the mount that made `signature`.
pub fn latest_like(signature: u64, appends: &Appends) -> Option<u64> {
    appends.signatures.iter().copied().find(|other| other >> COUNTER_BITS == signature >> COUNTER_BITS)
}

/// The empty run after a rewrite or an edit. Its time also names it, so it must differ from that of the run before. It need
/// not be later: a row of format 11 has only the time that a tool has set, which may lie in the future.
pub fn begun(before: &Appends, written_at: Time, follows_edit: bool) -> Appends {
    Appends::after(Time(written_at.0 + u64::from(written_at == before.since)), follows_edit)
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

/// Whether `now`, which lacks this signature, proves that its append, which was to follow `before`, has not taken effect.
pub fn has_missed(signature: u64, before: &Appends, now: &Appends) -> bool {
    let latest = latest_like(signature, now);
    let may_be_forgotten = latest.is_none() && now.signatures.len() == MAX_APPENDERS;
    now.since == before.since && !may_be_forgotten
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_has_the_time_of_its_write_even_after_one_that_is_dated_ahead() {
        let since = |before| begun(&Appends::after(Time(before), false), Time(100), false).since;
        assert_eq!([since(1), since(100), since(86_400)], [Time(100), Time(101), Time(100)]);
    }
}
