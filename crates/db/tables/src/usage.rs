//! Telling a busy page from one that was needed once.
//!
//! To pack a page that the next entry needs frees nothing, and costs that entry far more than its own work. But work that
//! passes over millions of rows must be packed behind at once. So a page becomes *busy* only if sweeps find it in use twice
//! within a few entries, as in LRU-2 (O'Neil et al., 1993). The page remembers the first time while it is packed.
//!
//! This goes by entries and not by time. Otherwise a thread that fell behind would find no page busy, and fall further.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

/// A busy page is needed again within so many entries.
const BUSY_ENTRIES: u32 = 8;
/// A lighter page is soon unpacked again. There are so many that they would leave no room to spare the heavy ones.
const HEAVY_BYTES: usize = 64 << 10;

/// How a sweep spares the heavy pages that are busy.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sparing {
    /// The number of the latest entry.
    pub entry: u64,
    /// The most memory that one pass leaves in such pages.
    pub bytes: usize,
}

#[derive(Debug, Default)]
pub(crate) struct Usage {
    /// Whether the page has been used since a sweep last looked.
    is_used: AtomicBool,
    is_busy: AtomicBool,
    /// The entry at which a sweep last found that it had been used, or zero. It wraps around.
    seen_at: AtomicU32,
    /// The memory that it took when it was last unpacked.
    weight: AtomicU32,
}

impl Usage {
    #[inline]
    pub fn note(&self) {
        // Threads that only read must not take the cache line from each other.
        if !self.is_used.load(Relaxed) {
            self.is_used.store(true, Relaxed);
        }
    }

    pub fn note_unpacked(&self, weight: usize) {
        self.weight.store(weight.try_into().unwrap_or(u32::MAX), Relaxed);
    }

    pub fn take_over(&self, other: &Usage) {
        self.weight.store(other.weight.load(Relaxed), Relaxed);
        self.seen_at.store(other.seen_at.load(Relaxed), Relaxed);
    }

    /// A sweep looks at the page, during or after this `entry`. Returns its weight, if it is heavy and busy.
    pub fn review(&self, entry: u64) -> Option<usize> {
        let (now, before) = (entry as u32, self.seen_at.load(Relaxed));
        let is_recent = before != 0 && now.wrapping_sub(before) <= BUSY_ENTRIES;
        let is_used = self.is_used.swap(false, Relaxed);
        if is_used {
            self.seen_at.store(now, Relaxed);
        }
        let is_busy = is_recent || is_used && self.is_busy.load(Relaxed);
        self.is_busy.store(is_busy, Relaxed);
        Some(self.weight.load(Relaxed) as usize).filter(|&weight| is_busy && weight >= HEAVY_BYTES)
    }
}

impl Clone for Usage {
    fn clone(&self) -> Usage {
        Usage {
            is_used: self.is_used.load(Relaxed).into(),
            is_busy: self.is_busy.load(Relaxed).into(),
            seen_at: self.seen_at.load(Relaxed).into(),
            weight: self.weight.load(Relaxed).into(),
        }
    }
}
