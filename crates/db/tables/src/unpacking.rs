//! How much memory a thread has taken by unpacking pages.

use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

thread_local!(pub(crate) static UNPACKED_BYTES: Cell<usize> = const { Cell::new(0) });
thread_local! {
    /// The most that one page has taken, since this was last reset.
    pub(crate) static HEAVIEST_PAGE: Cell<usize> = const { Cell::new(0) };
}
static UNPACKED_BY_ALL: AtomicUsize = AtomicUsize::new(0);

/// The sum over all threads, which wraps around.
pub(crate) fn unpacked_by_all() -> usize {
    UNPACKED_BY_ALL.load(Relaxed)
}

pub(crate) fn note_unpacked(bytes: usize) {
    HEAVIEST_PAGE.set(HEAVIEST_PAGE.get().max(bytes));
    UNPACKED_BY_ALL.fetch_add(bytes, Relaxed);
    UNPACKED_BYTES.set(UNPACKED_BYTES.get().wrapping_add(bytes));
}

/// Takes bytes out of this thread's count again, because they will soon be freed.
pub(crate) fn discount(bytes: usize) {
    UNPACKED_BYTES.set(UNPACKED_BYTES.get().wrapping_sub(bytes));
}

/// Runs `work`, and also returns about how much memory it has taken by unpacking pages.
pub fn weigh_unpacking<R>(work: impl FnOnce() -> R) -> (R, usize) {
    let before = UNPACKED_BYTES.get();
    (work(), UNPACKED_BYTES.get().wrapping_sub(before))
}
