//! Reading tables that may not fit in memory unpacked.
//!
//! A page that has been unpacked stays so, for all that share it. So a long read goes in *portions*, each
//! through a [view](View) whose packed and evicted pages are its own. What a portion unpacks is freed with its view,
//! so a scan of all history evicts nothing that is live.

use crate::unpacking::{discount, unpacked_by_all, weigh_unpacking};
use crate::{Persist, Sweep};
use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};

/// A read has one portion for about this many bytes of packed pages, by their weight once unpacked.
const PORTION_BYTES: usize = 4 << 20;
/// Each portion costs a little even if its reader wants none of its rows. So beyond this many, portions grow instead, up to
/// the size that the reader allows.
const MANY_PORTIONS: usize = 64;

/// One of several parts, which together have each row of a table once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Portion {
    number: usize,
    count: usize,
}

impl Portion {
    pub const WHOLE: Portion = Portion { number: 0, count: 1 };

    /// The portion that is `places` further on. A table of one page lies in a single portion, so this spreads many such
    /// tables over all portions.
    pub fn rotated(self, places: usize) -> Portion {
        Portion { number: (self.number + places % self.count) % self.count, ..self }
    }

    /// This portion's share of the positions `0..len`.
    pub fn of(self, len: usize) -> Range<usize> {
        len * self.number / self.count..len * (self.number + 1) / self.count
    }
}

/// Some tables, for reading one portion of them.
pub struct View<T> {
    pub tables: Arc<T>,
    pub portion: Portion,
    /// About how much memory a portion's own pages take unpacked.
    pub bytes: usize,
}

impl<T: Persist + Clone> View<T> {
    pub fn whole(tables: Arc<T>) -> View<T> {
        View { tables, portion: Portion::WHOLE, bytes: PORTION_BYTES }
    }

    /// A view for each portion. Tables with few packed pages are one portion, and share them.
    pub fn portions(tables: &T, allowed_bytes: usize) -> impl Iterator<Item = View<T>> {
        let (own, packed_bytes) = Sweep::unshare(tables);
        let fewest = packed_bytes / allowed_bytes.max(PORTION_BYTES);
        let count = (packed_bytes / PORTION_BYTES).clamp(1, MANY_PORTIONS).max(fewest);
        let (mut own, mut unpacked_before) = (Arc::new(own), unpacked_by_all());
        (0..count).map(move |number| {
            if count == 1 {
                return View::whole(Arc::new(tables.clone()));
            }
            // Unsharing visits all the tables, so portions that unpack little share one view. A reader may move between
            // threads, so only the count of all threads bounds what it has unpacked.
            if unpacked_by_all().wrapping_sub(unpacked_before) > PORTION_BYTES / 2 {
                (own, unpacked_before) = (Arc::new(Sweep::unshare(tables).0), unpacked_by_all());
            }
            View { tables: own.clone(), portion: Portion { number, count }, bytes: packed_bytes / count }
        })
    }
}

/// A portion's looks at rows outside it. One row may refer to others on every page, so no size of portion bounds those.
///
/// The first looks go through the portion's own view. Later ones go through another, which is replaced whenever it is full.
pub struct Glances<T> {
    bytes_a_view: usize,
    /// The other view, and how much has been unpacked in the one that is in use.
    state: Mutex<(Option<T>, usize)>,
}

impl<T: Persist + Clone> Glances<T> {
    /// They keep about so many bytes unpacked at most.
    pub fn within(bytes: usize) -> Glances<T> {
        Glances { bytes_a_view: bytes / 2, state: Mutex::default() }
    }

    /// Every look must be at the same `tables`.
    pub fn at<R>(&self, tables: &T, look: impl FnOnce(&T) -> R) -> R {
        let (other, unpacked) = &mut *self.state.lock().unwrap_or_else(PoisonError::into_inner);
        if *unpacked > self.bytes_a_view {
            *other = None;
            (*other, *unpacked) = (Some(Sweep::unshare(tables).0), 0);
        }
        let (found, bytes) = weigh_unpacking(|| look(other.as_ref().unwrap_or(tables)));
        *unpacked += bytes;
        if other.is_some() {
            discount(bytes);
        }
        found
    }
}
