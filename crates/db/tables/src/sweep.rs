//! Giving memory back, by evicting or packing a table's pages a few at a time.
//!
//! A page that a checkpoint has saved is evicted. Any other can only be packed, to about a third of its memory. A sweep
//! changes no row, and a page is brought back by whoever next looks at it. So each replica sweeps as it sees fit.
//!
//! Each pass ages the branches, and each use makes one young again. Evicting those above some age is close to evicting
//! the least recently used, and costs a lookup no list and no lock.

use crate::page::Page;
use crate::usage::Sparing;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

/// What it costs to look at a page or a branch, as if so many bytes were packed.
const LOOK_BYTES: usize = 64;

/// One pass over all pages of some tables. They may change between its steps, and it may then miss a few.
/// The default pass evicts or packs every page.
#[derive(Clone, Debug, Default)]
pub struct Sweep {
    aim: Aim,
    /// How many pages it has passed.
    passed: usize,
    /// How many of those the current step has yet to skip.
    to_skip: usize,
    /// How many more bytes the current step may free.
    room: usize,
    evictable_bytes: usize,
    sparing: Sparing,
    spared_bytes: usize,
}

#[derive(Clone, Copy, Debug, Default)]
enum Aim {
    #[default]
    FreeAll,
    Evict {
        elapsed: Duration,
        unused_for: Duration,
    },
    /// It frees nothing, and adds up the weight of the pages that it [unshares](Sweep::unshare).
    Unshare(usize),
}

/// Zero if something was used since the last pass. Otherwise, one more than the milliseconds that passes have seen it unused.
#[derive(Debug, Default)]
pub(crate) struct Disuse(AtomicU32);

impl Disuse {
    #[inline]
    pub fn end(&self) {
        // Threads that only read must not take the cache line from each other.
        if self.0.load(Relaxed) != 0 {
            self.0.store(0, Relaxed);
        }
    }

    fn lengthen(&self, by: Duration) -> Duration {
        let mark = match self.0.load(Relaxed) {
            0 => 1,
            mark => mark.saturating_add(by.as_millis().try_into().unwrap_or(u32::MAX)),
        };
        self.0.store(mark, Relaxed);
        Duration::from_millis((mark - 1).into())
    }
}

impl Clone for Disuse {
    fn clone(&self) -> Disuse {
        Disuse(self.0.load(Relaxed).into())
    }
}

impl Sweep {
    /// A pass that evicts what has been `unused_for` so long, and packs nothing. The last pass began `elapsed` ago.
    pub fn evicting(unused_for: Duration, elapsed: Duration) -> Sweep {
        Sweep { aim: Aim::Evict { elapsed, unused_for }, ..Sweep::default() }
    }

    /// Has the next steps leave alone the heavy pages that entry after entry needs.
    pub fn spare(&mut self, sparing: Sparing) {
        self.sparing = sparing;
    }

    /// Begins another pass of the same kind.
    pub(crate) fn restart(&mut self) {
        *self = Sweep { aim: self.aim, sparing: self.sparing, ..Sweep::default() };
    }

    /// A [step](Self::step) over several groups, which `pack` must [pack](crate::Persist::pack) in the same order each time.
    pub fn step_with(&mut self, bytes: usize, pack: impl FnOnce(&mut Sweep)) -> bool {
        self.to_skip = self.passed;
        self.room = bytes;
        pack(self);
        self.room > 0
    }

    /// About how much memory is in the saved pages that the pass has left alone. What rows keep on the heap is not counted.
    pub fn evictable_bytes(&self) -> usize {
        self.evictable_bytes
    }

    /// Makes `pack` [unshare](Self::unshare) pages instead, and returns their weight.
    pub(crate) fn unshare_with(pack: impl FnOnce(&mut Sweep)) -> usize {
        let mut sweep = Sweep { aim: Aim::Unshare(0), ..Sweep::default() };
        sweep.step_with(usize::MAX, pack);
        sweep.unshared_bytes().map_or(0, |bytes| *bytes)
    }

    /// The weight so far, if the pass only unshares.
    pub(crate) fn unshared_bytes(&mut self) -> Option<&mut usize> {
        match &mut self.aim {
            Aim::Unshare(bytes) => Some(bytes),
            _ => None,
        }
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

    /// Ages a branch or a folded group, and returns whether its memory is to be freed.
    pub(crate) fn finds_unused(&self, disuse: &Disuse) -> bool {
        match self.aim {
            Aim::Evict { elapsed, unused_for } => disuse.lengthen(elapsed) >= unused_for,
            _ => true,
        }
    }

    /// Passes some pages that stay as they are.
    pub(crate) fn leave(&mut self, pages: usize, evictable_bytes: usize) {
        self.evictable_bytes += evictable_bytes;
        self.free(pages, 0);
    }

    /// Passes some pages of which `bytes` have been freed.
    pub(crate) fn free(&mut self, pages: usize, bytes: usize) {
        self.passed += pages;
        self.room = self.room.saturating_sub(LOOK_BYTES + bytes);
    }

    fn spares<T>(&mut self, page: &Page<T>) -> bool {
        let busy =
            (!page.if_unpacked().is_empty()).then(|| page.usage().review(self.sparing.entry)).flatten();
        let spared = busy.filter(|weight| self.spared_bytes + weight <= self.sparing.bytes);
        self.spared_bytes += spared.unwrap_or(0);
        spared.is_some()
    }

    /// Looks at the next page of an unused branch. Returns its evicted or packed form, if it should be replaced by that.
    pub(crate) fn visit<T: Serialize + DeserializeOwned>(
        &mut self,
        page: Option<&Page<T>>,
    ) -> Option<Page<T>> {
        let page = page.filter(|page| !self.spares(page));
        let (smaller, bytes) = match (page, page.and_then(Page::only_place), self.aim) {
            (Some(page), Some(evicted), _) => (Some(evicted), page.evictable_bytes()),
            (Some(page), None, Aim::FreeAll) => page.only_packed(),
            _ => (None, 0),
        };
        self.free(1, bytes);
        Some(smaller?.used_like(page?))
    }
}
