//! A small [group of tables](crate::Shared) as a single page.
//!
//! A table that has any rows costs some hundred bytes of memory, and even an empty one costs a page in each
//! checkpoint. A *folded* group is instead one packed page, which holds the [delta](Delta) that makes the group
//! from nothing. Like any packed page, it is unfolded by whoever looks at it, until a [sweep](crate::Sweep) passes.
//! A sweep also evicts the page, and leaves only the group's summary in memory.

use crate::checkpoint::{LoadError, Place, Sink, Source};
use crate::persist::Persist;
use crate::pieces::{encoded_len, is_in_force, pack, unpack};
use crate::sweep::Disuse;
use crate::unpacking::note_unpacked;
use crate::{Delta, DeltaWriter, Sweep, save_value};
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
    /// A packed `Some(delta)`, unless the page is evicted. In a checkpoint, a packed `None` comes before a group that is
    /// not folded.
    page: Option<Bytes>,
    /// About how much memory its tables take unfolded.
    weight: usize,
    /// The page's place in the last checkpoint that has it. Snapshots share it with the live tables, so saving one sets it
    /// for both.
    saved: Mutex<Option<Place>>,
    unfolded: OnceLock<Box<T>>,
    disuse: Disuse,
}

impl<T: Fold> Folded<T> {
    /// None, if the tables are too large.
    pub fn new(tables: &T) -> Option<Self> {
        Some(Folded::with_page(tables, &fold(tables, MAX_FOLDED_BYTES)?, None))
    }

    /// None, if the page announces a group that is not folded. A page that is `saved` is evicted at once.
    pub fn from_page(page: &[u8], saved: Option<Place>) -> Result<Option<Self>, LoadError> {
        Ok(unfold(page)?.map(|tables| Folded::with_page(&tables, page, saved)))
    }

    fn with_page(tables: &T, page: &[u8], saved: Option<Place>) -> Self {
        Folded {
            summary: tables.summary().clone(),
            // It is copied, so that it keeps no spare capacity.
            page: saved.is_none().then(|| Bytes::copy_from_slice(page)),
            weight: size_of::<T>() + UNFOLDED_FACTOR * encoded_len(page),
            saved: saved.into(),
            unfolded: OnceLock::new(),
            disuse: Disuse::default(),
        }
    }

    pub fn page(&self) -> Bytes {
        self.page.clone().unwrap_or_else(|| self.place().expect("a page is in memory or saved").read())
    }

    pub fn tables(&self) -> &T {
        self.disuse.end();
        self.unfolded.get_or_init(|| {
            note_unpacked(self.weight);
            Box::new(self.unfold())
        })
    }

    /// Unfolds a new copy of the tables for the caller, and does not keep it.
    pub fn unfold(&self) -> T {
        unfold(&self.page()).ok().flatten().expect("it was made or checked here")
    }

    /// What a sweep puts in its place, if anything.
    pub fn swept(&self, sweep: &mut Sweep) -> Option<Self> {
        let is_unfolded = self.unfolded.get().is_some();
        if let Some(unshared_bytes) = sweep.unshared_bytes() {
            *unshared_bytes += if is_unfolded { 0 } else { self.weight };
            return (!is_unfolded).then(|| self.with_only(self.page.clone()));
        }
        if sweep.skip(1) == 1 || !sweep.has_room() {
            return None;
        }
        let bytes = self.page.as_ref().map_or(0, Bytes::len) + if is_unfolded { self.weight } else { 0 };
        let is_saved = bytes > 0 && self.saved().is_some();
        if bytes == 0 || !sweep.finds_unused(&self.disuse) {
            sweep.leave(1, if is_saved { bytes } else { 0 });
            return None;
        }
        sweep.free(1, if is_saved || is_unfolded { bytes } else { 0 });
        (is_saved || is_unfolded).then(|| self.with_only(self.page.clone().filter(|_| !is_saved)))
    }

    fn with_only(&self, page: Option<Bytes>) -> Self {
        Folded {
            summary: self.summary.clone(),
            page,
            weight: self.weight,
            saved: self.place().into(),
            unfolded: OnceLock::new(),
            disuse: self.disuse.clone(),
        }
    }

    pub fn save(&self, sink: &mut dyn Sink) {
        if self.place().is_some_and(|place| sink.keep(&[place])) {
            return;
        }
        let copied = self.place().filter(|_| self.page.is_none()).and_then(|place| sink.copy(&place));
        if let Some(place) = copied.or_else(|| sink.put(&self.page_in_force())) {
            *self.saved() = Some(place);
        }
    }

    /// A group stays folded even if a newer format makes it too large, since it is folded on the other replicas.
    fn page_in_force(&self) -> Bytes {
        let page = self.page();
        let folded_anew = (!is_in_force(&page)).then(|| fold(&self.unfold(), usize::MAX));
        folded_anew.flatten().unwrap_or(page)
    }

    pub fn save_none(sink: &mut dyn Sink) {
        save_value(&None::<Delta>, sink);
    }

    pub fn load(source: &mut dyn Source) -> Result<Option<Self>, LoadError> {
        let (place, page) = source.next_page()?;
        Folded::from_page(page, place.filter(|_| is_in_force(page)))
    }

    fn place(&self) -> Option<Place> {
        self.saved().clone()
    }

    fn saved(&self) -> MutexGuard<'_, Option<Place>> {
        self.saved.lock().unwrap_or_else(PoisonError::into_inner)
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
