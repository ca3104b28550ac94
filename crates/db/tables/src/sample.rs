//! A digest of a few pages, by which copies of some tables can be compared a little at a time.
//!
//! Equal histories give equal pages, and a page has the same digest whether it is packed or not, and in
//! whichever format. Taking a sample leaves every page as it was. Of a page that is more than one
//! [piece](crate::pieces), only the first counts.

use crate::page::Page;
use crate::pieces::first_piece;
use serde::{Deserialize, Serialize};
use tablestack_wire::codec;

/// What it costs to look at a page, as if it had so many bytes more.
const LOOK_BYTES: usize = 256;
/// Odd, so that no page's part in a digest is multiplied away.
const MIX: u64 = 0x9e37_79b9_7f4a_7c15;

/// Pages are numbered through all the tables, in the order of a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    pub from: usize,
    /// It takes no more pages once they come to this much.
    pub bytes: usize,
    /// Where the next sample begins, or 0 after the last page.
    pub next: usize,
    digest: u64,
}

/// A [`Sample`] that is being taken.
pub struct Sampler {
    to_skip: usize,
    room: usize,
    taken: usize,
    digest: u64,
}

impl Sample {
    pub(crate) fn with(from: usize, bytes: usize, take: impl FnOnce(&mut Sampler)) -> Sample {
        let mut sampler = Sampler { to_skip: from, room: bytes, taken: 0, digest: 0 };
        take(&mut sampler);
        let next = if sampler.has_room() { 0 } else { from + sampler.taken };
        Sample { from, bytes, next, digest: sampler.digest }
    }
}

impl Sampler {
    /// Counts as one page.
    pub fn take_value<T: Serialize>(&mut self, value: &T) {
        if self.skip(1) == 0 && self.has_room() {
            self.take(&first_piece(value));
        }
    }

    /// Takes the next page, which may be absent.
    pub(crate) fn take_page<T: Serialize>(&mut self, page: Option<&Page<T>>) {
        if self.has_room() {
            self.take(&page.map(Page::first_piece).unwrap_or_default());
        }
    }

    pub(crate) fn has_room(&self) -> bool {
        self.room > 0
    }

    /// How many of the next `count` pages come before the sample.
    pub(crate) fn skip(&mut self, count: usize) -> usize {
        let skipped = count.min(self.to_skip);
        self.to_skip -= skipped;
        skipped
    }

    fn take(&mut self, encoded: &[u8]) {
        self.digest = (self.digest ^ u64::from(codec::checksum(encoded))).wrapping_mul(MIX);
        self.room = self.room.saturating_sub(LOOK_BYTES + encoded.len());
        self.taken += 1;
    }
}
