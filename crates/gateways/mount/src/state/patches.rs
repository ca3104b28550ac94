//! Which bytes of a draft were changed in place, and what has protected them.

use super::cache::Version;
use std::ops::Range;

#[derive(Default)]
pub struct Patches {
    pub ranges: Vec<Range<u64>>,
    pub weakest: Cover,
    /// What was overwritten under a lock on some other range, which other machines may know nothing of.
    pub overwritten: Vec<(Range<u64>, Vec<u8>)>,
    pub overwritten_bytes: usize,
}

/// What has protected a change, from the strongest to the weakest.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cover {
    #[default]
    OwnRange,
    /// A lock on some other range, such as a byte of a lock file that stands for a record.
    OtherRange,
    Nothing,
}

impl Patches {
    /// The draft has a change that is no patch.
    pub fn spoil(&mut self) {
        self.weakest = Cover::Nothing;
    }

    pub fn fit(&self, version: &Version) -> bool {
        self.weakest == Cover::OwnRange || self.weakest == Cover::OtherRange && version.was_saved_under_lock
    }
}
