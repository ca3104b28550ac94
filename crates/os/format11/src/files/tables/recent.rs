//! A small, lossy set of hashes: what a partition has done lately, and need not do again. A wrong answer only costs
//! time.

use serde::{Deserialize, Serialize};

const PLACES: usize = 1 << 12;

/// Keeps 16 bits of each hash. A new hash evicts whatever was in its place.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Recent(Vec<u16>);

impl Recent {
    /// Returns whether the hash seems new.
    pub fn insert(&mut self, hash: u64) -> bool {
        self.0.resize(PLACES, 0);
        let (position, tag) = (hash as usize % PLACES, (hash >> 48) as u16);
        std::mem::replace(&mut self.0[position], tag) != tag
    }
}
