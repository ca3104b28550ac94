//! How far the clock may differ from the wall clocks before a store acts.

use std::time::Duration;

/// A wall clock that has not been heard for this long no longer shows whether the clock is ahead.
pub(super) const FORGOTTEN_AFTER: Duration = Duration::from_secs(60);
/// The clock may be this far ahead of the wall clocks without being braked.
pub(super) const TOLERATED: Duration = Duration::from_millis(50);
/// Another store's wall clock seems behind by the time that its message took. Up to this much is put down to that.
pub(super) const LATENESS: Duration = Duration::from_millis(400);
/// A larger lead is kept. To lose it would make all durations too short for more than a week.
pub(super) const LARGEST_BRAKED: Duration = Duration::from_secs(86_400);
/// Operators are warned of clocks that differ by more than this.
pub(super) const WARNED_OF: Duration = Duration::from_secs(1);
