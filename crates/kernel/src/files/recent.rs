//! What a partition has done lately, and need not do again. It may forget, or be mistaken, at the cost of time alone.

use serde::{Deserialize, Serialize};

const PLACES: usize = 1 << 12;

/// Part of each hash. A newcomer takes the place of whatever was there.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Recent(Vec<u16>);

impl Recent {
    /// Returns whether it is new.
    pub fn insert(&mut self, hash: u64) -> bool {
        self.0.resize(PLACES, 0);
        let (position, tag) = (hash as usize % PLACES, (hash >> 48) as u16);
        std::mem::replace(&mut self.0[position], tag) != tag
    }
}
