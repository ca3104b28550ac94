//! Giving memory back, by packing a table's pages a few at a time.
//!
//! Packed rows take about a third of the memory. A sweep changes no row, and a page is unpacked again
//! by whoever next looks at it.

use crate::page::Page;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// What it costs to look at a page, as if so many bytes were packed.
const LOOK_BYTES: usize = 64;

/// One pass over all pages of some tables. They may change between its steps, and it may then miss a few.
#[derive(Clone, Debug, Default)]
pub struct Sweep {
    /// How many pages it has looked at.
    passed: usize,
    /// How many of those the current step has yet to skip.
    to_skip: usize,
    /// How many more bytes the current step may pack.
    room: usize,
    /// If set, it packs nothing, and only adds up the weight of the packed pages that it [unshares](Self::unshare).
    unshared_bytes: Option<usize>,
}

impl Sweep {
    /// A [step](Self::step) over several groups, which `pack` must [pack](crate::Persist::pack) in the same order each time.
    pub fn step_with(&mut self, bytes: usize, pack: impl FnOnce(&mut Sweep)) -> bool {
        self.to_skip = self.passed;
        self.room = bytes;
        pack(self);
        self.room > 0
    }

    /// Makes `pack` [unshare](Self::unshare) pages instead, and returns their weight.
    pub(crate) fn unshare_with(pack: impl FnOnce(&mut Sweep)) -> usize {
        let mut sweep = Sweep { unshared_bytes: Some(0), ..Sweep::default() };
        sweep.step_with(usize::MAX, pack);
        sweep.unshared_bytes.unwrap_or(0)
    }

    /// Of the next `count` pages, how many at the start this step must leave alone.
    pub(crate) fn skip(&mut self, count: usize) -> usize {
        let skipped = count.min(self.to_skip);
        self.to_skip -= skipped;
        skipped
    }

    pub(crate) fn has_room(&self) -> bool {
        self.room > 0
    }

    /// Looks at the next folded group. Returns whether it should be replaced by a copy of its page alone.
    pub(crate) fn visit_folded(&mut self, weight: usize, is_unfolded: bool) -> bool {
        if let Some(unshared_bytes) = &mut self.unshared_bytes {
            *unshared_bytes += if is_unfolded { 0 } else { weight };
            return !is_unfolded;
        }
        if self.skip(1) == 1 || !self.has_room() {
            return false;
        }
        self.passed += 1;
        self.room = self.room.saturating_sub(LOOK_BYTES + if is_unfolded { weight } else { 0 });
        is_unfolded
    }

    /// Looks at the next page. Returns its packed form, if it should be replaced by that.
    pub(crate) fn visit<T: Serialize + DeserializeOwned>(
        &mut self,
        page: Option<&Page<T>>,
    ) -> Option<Page<T>> {
        if let Some(unshared_bytes) = &mut self.unshared_bytes {
            let (unshared, bytes) = page?.unshared()?;
            *unshared_bytes += bytes;
            return Some(unshared);
        }
        let (packed, bytes) = page.map_or((None, 0), Page::only_packed);
        self.passed += 1;
        self.room = self.room.saturating_sub(LOOK_BYTES + bytes);
        packed
    }
}
