//! Broken invariants, and how they are told from late messages.
//!
//! A procedure often finds that a row is gone, and mostly that is normal: a message has come after its subject was
//! removed. Where a row *must* be there, the procedure says so with `OrBroken::or_broken`.
//!
//! A broken invariant is a bug, and every replica would meet it at the same entry, again after every restart. So a
//! panic would stop the partition for good. Instead the procedure gives up that one step, the store logs an error, and
//! the partition records an `invariant_broken` event and counts it, which `status` reports from then on. Builds with
//! debug assertions, as in all tests, do panic.

use std::cell::RefCell;
use std::panic::Location;

// The rules that the current entry has found broken. An entry runs on one thread, from beginning to end.
thread_local!(static BROKEN: RefCell<Vec<&'static str>> = const { RefCell::new(Vec::new()) });

pub trait OrBroken {
    /// Passes the value on. If it is `None`, this reports that `rule` is broken.
    fn or_broken(self, rule: &'static str) -> Self;
}

impl<T> OrBroken for Option<T> {
    #[inline]
    #[track_caller]
    fn or_broken(self, rule: &'static str) -> Option<T> {
        if self.is_none() {
            report(rule);
        }
        self
    }
}

#[cold]
#[track_caller]
pub fn report(rule: &'static str) {
    tracing::error!(rule, at = %Location::caller(), "an invariant is broken; please report this bug");
    debug_assert!(false, "an invariant is broken: {rule}");
    BROKEN.with_borrow_mut(|broken| {
        if !broken.contains(&rule) {
            broken.push(rule);
        }
    });
}

/// The rules that this thread has reported since it last asked.
pub(crate) fn take_reports() -> Vec<&'static str> {
    BROKEN.take()
}
