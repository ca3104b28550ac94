//! A tree's finger: where its last search ended.
//!
//! The steps of one procedure mostly come back to one row, or go on to its neighbours. The finger is only a guess, which
//! each search checks. So it is not saved or compared, and no change to the tree need keep it true.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Where a leaf is.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct LeafPosition {
    pub branch: usize,
    pub leaf: usize,
}

/// It is atomic because several threads may read one snapshot.
#[derive(Debug, Default)]
pub(super) struct Finger(AtomicU64);

impl Finger {
    /// A leaf, and a position in it. Neither need exist.
    #[inline]
    pub fn get(&self) -> (LeafPosition, usize) {
        let bits = self.0.load(Relaxed);
        let place = LeafPosition { branch: (bits >> 32) as usize, leaf: usize::from((bits >> 16) as u16) };
        (place, usize::from(bits as u16))
    }

    #[inline]
    pub fn set(&self, place: LeafPosition, position: usize) {
        self.0.store((place.branch as u64) << 32 | (place.leaf as u64) << 16 | position as u64, Relaxed);
    }
}

impl Clone for Finger {
    fn clone(&self) -> Finger {
        Finger::default()
    }
}
