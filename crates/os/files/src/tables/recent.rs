//! A small, lossy set of hashes: what a partition has done lately, and need not do again. A wrong answer only costs
//! time.

use serde::{Deserialize, Serialize};

const PLACES: usize = 1 << 12;
const COUNT_MASK: u16 = 7;

/// Keeps 13 bits of each hash, and a count. A new hash evicts whatever was in its place.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Recent(Vec<u16>);

impl Recent {
    /// How often the hash seems to have come, with this time. The count stops at 7.
    pub fn count(&mut self, hash: u64) -> u16 {
        self.0.resize(PLACES, 0);
        let (place, tag) = (&mut self.0[hash as usize % PLACES], (hash >> 48) as u16 & !COUNT_MASK);
        let before = if *place & !COUNT_MASK == tag { *place & COUNT_MASK } else { 0 };
        *place = tag | (before + 1).min(COUNT_MASK);
        *place & COUNT_MASK
    }
}
