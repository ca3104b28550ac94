//! Keeping an append in one piece. Linux cuts a long `write` into several requests, and does not mark the last.

use crate::process::Thread;
use fuser::FileHandle;
use std::fs;
use std::sync::LazyLock;

/// A request that bypasses Linux's pages is cut only once it has 256 parts of pages, so a shorter one ends its `write`.
const LEAST_CUT: usize = 256;
/// A request that is shorter than this has so many parts only if it comes from a `writev`.
static LEAST_CUT_OF_ONE_BUFFER: LazyLock<usize> = LazyLock::new(|| {
    let limit =
        fs::read_to_string("/proc/sys/fs/fuse/max_pages_limit").ok().and_then(|it| it.trim().parse().ok());
    limit.unwrap_or(LEAST_CUT).min(LEAST_CUT).saturating_sub(1) * 4096
});
/// If Linux does not say which call a shorter request comes from, it is taken for no `writev`.
const SHORT: usize = 64 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Caller {
    pub handle: FileHandle,
    pub thread: Thread,
}

impl Caller {
    /// Whether `other` need not save what this caller has written, since this one has a `close` of its own to come.
    pub fn closes_apart_from(self, other: Caller) -> bool {
        let is_other_process = || !self.thread.has_ended() && self.thread.process() != other.thread.process();
        self.handle != other.handle || other.thread != Thread::UNKNOWN && is_other_process()
    }
}

/// An append of which more may be on its way.
#[derive(Clone, Copy)]
pub struct LongWrite {
    pub start: u64,
    pub caller: Caller,
    /// How many writes the thread had finished before this one.
    writes_before: Option<u64>,
    only_if_vectored: bool,
    is_short: bool,
}

impl LongWrite {
    /// What follows `last` once a request has appended `len` bytes at `start`. Linux does one `write` to a file at a time,
    /// so a request of another call shows that `last` is over.
    pub fn after(
        last: Option<Self>,
        caller: Caller,
        start: u64,
        len: usize,
        is_direct: bool,
    ) -> Option<Self> {
        if is_direct && len < LEAST_CUT {
            return None;
        }
        let writes_before = caller.thread.writes_done();
        let same = last.filter(|it| it.caller == caller && it.writes_before == writes_before);
        let (only_if_vectored, is_short) = (is_direct && len < *LEAST_CUT_OF_ONE_BUFFER, len < SHORT);
        let first = same.map_or(start, |it| it.start);
        let write = LongWrite { start: first, caller, writes_before, only_if_vectored, is_short };
        // Readers of Linux's pages are refused while a write may go on, so it pays to ask whether a full request's does.
        (len < *LEAST_CUT_OF_ONE_BUFFER || write.goes_on_after(start + len as u64) != Some(false))
            .then_some(write)
    }

    /// Whether more of the `write` is to come once the draft has this size, if Linux says. The thread waits in that call.
    pub fn goes_on_after(&self, size: u64) -> Option<bool> {
        self.writes_before?;
        Some(size - self.start < self.caller.thread.bytes_being_written()?)
    }

    /// Whether Linux will show when the `write` is over.
    pub fn has_visible_end(&self) -> bool {
        self.writes_before.is_some()
    }

    /// Whether the thread may still be in this `write`.
    pub fn is_running(&self) -> bool {
        let thread = self.caller.thread;
        let may_be_same_call = || match (self.writes_before, thread.writes_done_by_now()) {
            (Some(before), Some(now)) => before == now,
            _ => !thread.has_ended(),
        };
        // A thread that has just returned may not say what it does.
        let may_be_vectored =
            || thread.is_in_writev().unwrap_or_else(|| !self.is_short && may_be_same_call());
        may_be_same_call() && (!self.only_if_vectored || may_be_vectored())
    }
}
