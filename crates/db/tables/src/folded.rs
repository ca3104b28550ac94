//! A small [group of tables](crate::Shared) as a single page.
//!
//! A table that has any rows costs some hundred bytes of memory, and even an empty one costs a page in each
//! checkpoint. A *folded* group is instead one packed page, which holds the [delta](Delta) that makes the group
//! from nothing. Like any packed page, it is unfolded by whoever looks at it, until a [sweep](crate::Sweep) passes.

use crate::checkpoint::{LoadError, PageId, Sink, Source};
use crate::persist::Persist;
use crate::pieces::{encoded_len, is_in_force, pack, unpack};
use crate::unpacking::note_unpacked;
use crate::{Delta, DeltaWriter, save_value};
use bytes::Bytes;
use serde::Serialize;
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

/// A group whose pages take more than this, packed, is not folded.
const MAX_FOLDED_BYTES: usize = 16 << 10;
/// About how many times larger a group is in memory than as a delta.
const UNFOLDED_FACTOR: usize = 8;

/// Tables that can be folded.
pub trait Fold: Persist + Serialize + Clone + Default {
    /// What can be read without unfolding them.
    type Summary: Clone;

    fn summary(&self) -> &Self::Summary;
}

pub(crate) struct Folded<T: Fold> {
    pub summary: T::Summary,
    /// A packed `Some(delta)`. In a checkpoint, `None` comes before a group that is not folded.
    pub page: Bytes,
    /// The page's id in the last checkpoint that has it. Snapshots share it with the live tables, so saving one sets it
    /// for both.
    saved: Mutex<Option<PageId>>,
    unfolded: OnceLock<Box<T>>,
}

impl<T: Fold> Folded<T> {
    /// None, if the tables are too large.
    pub fn new(tables: &T) -> Option<Self> {
        Some(Folded::with_page(tables, &fold(tables, MAX_FOLDED_BYTES)?, None))
    }

    /// None, if the page announces a group that is not folded.
    pub fn from_page(page: &[u8], saved: Option<PageId>) -> Result<Option<Self>, LoadError> {
        Ok(unfold(page)?.map(|tables| Folded::with_page(&tables, page, saved)))
    }

    fn with_page(tables: &T, page: &[u8], saved: Option<PageId>) -> Self {
        Folded {
            summary: tables.summary().clone(),
            // It is copied, so that it keeps no spare capacity.
            page: Bytes::copy_from_slice(page),
            saved: saved.into(),
            unfolded: OnceLock::new(),
        }
    }

    pub fn tables(&self) -> &T {
        self.unfolded.get_or_init(|| {
            note_unpacked(self.weight());
            Box::new(self.unfold())
        })
    }

    /// Unfolds a new copy of the tables for the caller, and does not keep it.
    pub fn unfold(&self) -> T {
        unfold(&self.page).ok().flatten().expect("it was made or checked here")
    }

    pub fn is_unfolded(&self) -> bool {
        self.unfolded.get().is_some()
    }

    /// About how much memory its tables take unfolded.
    pub fn weight(&self) -> usize {
        size_of::<T>() + UNFOLDED_FACTOR * encoded_len(&self.page)
    }

    pub fn save(&self, sink: &mut dyn Sink) {
        let before = *self.saved();
        if !before.is_some_and(|id| sink.keep(&[id])) {
            let id = sink.put(&self.page_in_force());
            if id != PageId::COPY {
                *self.saved() = Some(id);
            }
        }
    }

    /// A group stays folded even if a newer format makes it too large, since it is folded on the other replicas.
    fn page_in_force(&self) -> Bytes {
        let folded_anew = (!is_in_force(&self.page)).then(|| fold(&self.unfold(), usize::MAX));
        folded_anew.flatten().unwrap_or_else(|| self.page.clone())
    }

    pub fn save_none(sink: &mut dyn Sink) {
        save_value(&None::<Delta>, sink);
    }

    pub fn load(source: &mut dyn Source) -> Result<Option<Self>, LoadError> {
        let (id, page) = source.next_page()?;
        Folded::from_page(page, is_in_force(page).then_some(id))
    }

    fn saved(&self) -> MutexGuard<'_, Option<PageId>> {
        self.saved.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A clone has only the page.
impl<T: Fold> Clone for Folded<T> {
    fn clone(&self) -> Self {
        let saved = *self.saved();
        Folded {
            summary: self.summary.clone(),
            page: self.page.clone(),
            saved: saved.into(),
            unfolded: OnceLock::new(),
        }
    }
}

fn fold<T: Fold>(tables: &T, max_bytes: usize) -> Option<Bytes> {
    let mut never_in_parts = |_| {};
    let mut writer = DeltaWriter::new(max_bytes, usize::MAX, &mut never_in_parts);
    tables.diff(&T::default(), &mut writer);
    pack(&Some(writer.finish()?))
}

fn unfold<T: Fold>(page: &[u8]) -> Result<Option<T>, LoadError> {
    unpack::<Option<Delta>>(page)?.map(|mut delta| T::default().with_delta(&mut delta)).transpose()
}
