//! A replica's log.

use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The vote, and the outline of the log: all that a replica needs to start without reading entries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogState {}

impl LogState {
    /// The indexes of the entries that the log holds.
    pub fn range(&self) -> Range<u64> {
        1..1
    }
}
