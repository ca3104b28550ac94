//! A page: the unit in which rows are shared, saved in checkpoints and sent in deltas.
//!
//! A page has its rows unpacked, or [packed](crate::pieces), or both. It comes packed from a checkpoint, a delta or a
//! [sweep](crate::Sweep), and stays so until somebody looks at it.
//!
//! A page whose rows do not fit in one piece is *large*. It is never kept packed, it is in no delta, and a
//! checkpoint has it row by row. So nothing holds a second copy of it, however long its rows are.
//!
//! A page of an older format stays as it is in memory. Whatever writes or digests it packs it anew, so a checkpoint
//! has pages of one format only.

use crate::checkpoint::{LoadError, PageId, Sink, Source};
use crate::pieces::{
    decompress, encoded_len, first_piece, is_in_force, load_value, pack, save_value, unpack,
};
use crate::unpacking::note_unpacked;
use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::ops::Deref;
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};
use tablestack_wire::limits::MAX_PAGE_BYTES;
// This `Arc` has no weak references, so it takes no locked instruction to see that a page is not shared.
use triomphe::Arc;

/// No page is empty, so in a checkpoint an empty one announces a large one.
const LARGE: &[()] = &[];

#[derive(Debug)]
pub(crate) struct Page<T>(Arc<Shared<T>>);

#[derive(Debug)]
struct Shared<T> {
    /// Unset only while nobody has looked at a page that came packed.
    rows: OnceLock<Vec<T>>,
    /// The same rows as they came, until they are changed.
    packed: Option<Packed<T>>,
    /// Snapshots share this with the live table, so saving a snapshot sets it for both.
    elsewhere: Mutex<Elsewhere>,
}

#[derive(Debug)]
struct Packed<T> {
    bytes: Bytes,
    len: usize,
    /// The function is kept here, so that code which reads a table needs no `Deserialize` bound on its rows.
    unpack: fn(&[u8]) -> Result<Vec<T>, LoadError>,
}

/// Where else these rows are, unchanged.
#[derive(Clone, Debug, Default)]
enum Elsewhere {
    #[default]
    Nowhere,
    /// They were sent in a delta, as these bytes. The next checkpoint takes the bytes, and need not pack the rows
    /// again.
    Sent(Bytes),
    Saved(PageId),
    SavedLarge(Box<[PageId]>),
}

impl<T> Page<T> {
    pub fn new(rows: Vec<T>) -> Self {
        Page(Arc::new(Shared::new(rows.into(), Elsewhere::Nowhere)))
    }

    /// Whether these are one page, which neither table has changed since one was cloned from the other.
    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// Its rows, or none if that would take unpacking it.
    pub fn if_unpacked(&self) -> &[T] {
        self.0.rows.get().map_or(&[], Vec::as_slice)
    }

    /// How many rows it has. This does not unpack it.
    pub fn count(&self) -> usize {
        self.0.packed.as_ref().map_or_else(|| self.len(), |packed| packed.len)
    }
}

impl<T: Serialize> Page<T> {
    /// The encoding of its rows, as far as one piece goes. This does not unpack it.
    pub fn first_piece(&self) -> Vec<u8> {
        match (self.0.rows.get(), &self.0.packed) {
            (None, Some(packed)) if is_in_force(&packed.bytes) => {
                decompress(&packed.bytes).unwrap_or_default()
            }
            (None, Some(packed)) => first_piece(&packed.rows()),
            _ => first_piece(self.0.rows()),
        }
    }
}

impl<T: Clone> Page<T> {
    #[inline]
    pub fn edit(&mut self) -> &mut Vec<T> {
        if !Arc::get_mut(&mut self.0).is_some_and(Shared::is_only_copy) {
            self.make_only_copy();
        }
        let rows = Arc::get_mut(&mut self.0).and_then(|shared| shared.rows.get_mut());
        rows.expect("it is unshared and unpacked")
    }

    /// Parts the page from snapshots, and from its packed and saved forms, before its first change.
    #[cold]
    fn make_only_copy(&mut self) {
        if self.0.rows.get().is_none() {
            // A snapshot that shares the old page keeps it packed.
            *self = Page::new(self.0.unpack());
        }
        let shared = Arc::make_mut(&mut self.0);
        (shared.packed, shared.elsewhere) = (None, Mutex::default());
    }
}

impl<T: Serialize + DeserializeOwned> Page<T> {
    pub fn from_packed(bytes: Bytes, len: usize) -> Self {
        Page::packed_as(bytes, len, Elsewhere::Nowhere)
    }

    fn packed_as(bytes: Bytes, len: usize, elsewhere: Elsewhere) -> Self {
        let packed = Some(Packed { bytes, len, unpack: unpack_rows });
        Page(Arc::new(Shared { packed, ..Shared::new(OnceLock::new(), elsewhere) }))
    }

    /// A copy of the page without its unpacked rows, or `None` if it has none or is large. Also returns the weight of
    /// the rows that this had to look at.
    pub fn only_packed(&self) -> (Option<Self>, usize) {
        let Some(rows) = self.0.rows.get() else { return (None, 0) };
        let elsewhere = self.0.elsewhere().clone();
        let (packed, elsewhere) = match elsewhere {
            Elsewhere::SavedLarge(_) => return (None, 0),
            Elsewhere::Sent(bytes) => (Some(bytes), Elsewhere::Nowhere),
            elsewhere => (self.packed(), elsewhere),
        };
        let Some(packed) = packed else { return (None, MAX_PAGE_BYTES) };
        // The bytes are copied, so that they keep no spare capacity.
        let page = Page::packed_as(Bytes::copy_from_slice(&packed), rows.len(), elsewhere);
        let weight = page.0.packed.as_ref().map_or(0, Packed::weight);
        (Some(page), weight)
    }

    /// If the page is still packed, returns a page with the same bytes, and its weight. Unpacking that leaves this one
    /// packed.
    pub fn unshared(&self) -> Option<(Self, usize)> {
        let packed = self.0.packed.as_ref().filter(|_| self.0.rows.get().is_none())?;
        Some((Page::from_packed(packed.bytes.clone(), packed.len), packed.weight()))
    }

    /// Its bytes for a delta, unless it is large.
    pub fn send(&self) -> Option<Bytes> {
        let packed = self.packed()?;
        if let unsaved @ Elsewhere::Nowhere = &mut *self.0.elsewhere() {
            *unsaved = Elsewhere::Sent(packed.clone());
        }
        Some(packed)
    }

    fn packed(&self) -> Option<Bytes> {
        match &self.0.packed {
            Some(packed) if is_in_force(&packed.bytes) => Some(packed.bytes.clone()),
            Some(packed) => pack(&packed.rows()),
            None => pack(self.0.rows()),
        }
    }

    pub fn save(&self, sink: &mut dyn Sink) {
        let before = self.0.elsewhere().clone();
        let packed = match before {
            Elsewhere::Saved(id) if sink.keep(&[id]) => return,
            Elsewhere::SavedLarge(ids) if sink.keep(&ids) => return,
            Elsewhere::Sent(bytes) if is_in_force(&bytes) => Some(bytes),
            _ => self.packed(),
        };
        let saved = match packed {
            Some(bytes) => Elsewhere::Saved(sink.put(&bytes)),
            None => Elsewhere::SavedLarge(save_large(self, sink)),
        };
        match &saved {
            Elsewhere::Saved(PageId::COPY) => {}
            Elsewhere::SavedLarge(ids) if ids.contains(&PageId::COPY) => {}
            _ => *self.0.elsewhere() = saved,
        }
    }

    /// Loads a page, and shows its rows to `look`. They are then dropped, unless the page is large.
    pub fn load(source: &mut dyn Source, look: impl FnOnce(&[T])) -> Result<Self, LoadError> {
        let (id, bytes) = source.next_page()?;
        let rows: Vec<T> = unpack(bytes)?;
        let may_be_kept = is_in_force(bytes);
        if !rows.is_empty() {
            look(&rows);
            let saved = if may_be_kept { Elsewhere::Saved(id) } else { Elsewhere::Nowhere };
            return Ok(Page::packed_as(Bytes::copy_from_slice(bytes), rows.len(), saved));
        }
        let mut source = Noting { inner: source, ids: vec![id] };
        let count: usize = load_value(&mut source)?;
        let rows = (0..count).map(|_| load_value(&mut source)).collect::<Result<Vec<T>, _>>()?;
        look(&rows);
        let saved = if may_be_kept { Elsewhere::SavedLarge(source.ids.into()) } else { Elsewhere::Nowhere };
        Ok(Page(Arc::new(Shared::new(rows.into(), saved))))
    }
}

fn save_large<T: Serialize>(rows: &[T], sink: &mut dyn Sink) -> Box<[PageId]> {
    let mut sink = Noting { inner: sink, ids: Vec::new() };
    save_value(&LARGE, &mut sink);
    save_value(&rows.len(), &mut sink);
    rows.iter().for_each(|row| save_value(row, &mut sink));
    sink.ids.into()
}

fn unpack_rows<T: DeserializeOwned>(bytes: &[u8]) -> Result<Vec<T>, LoadError> {
    let mut rows: Vec<T> = unpack(bytes)?;
    rows.shrink_to_fit();
    Ok(rows)
}

/// A sink or a source that notes the ids of all that passes through it.
struct Noting<S> {
    inner: S,
    ids: Vec<PageId>,
}

impl Sink for Noting<&mut dyn Sink> {
    fn put(&mut self, bytes: &[u8]) -> PageId {
        let id = self.inner.put(bytes);
        self.ids.push(id);
        id
    }

    fn keep(&mut self, _: &[PageId]) -> bool {
        false
    }
}

impl Source for Noting<&mut dyn Source> {
    fn next_page(&mut self) -> Result<(PageId, &[u8]), LoadError> {
        self.inner.next_page().inspect(|&(id, _)| self.ids.push(id))
    }
}

impl<T> Packed<T> {
    /// About how much memory its rows take. What they keep on the heap is about twice as large as its encoding.
    fn weight(&self) -> usize {
        self.len * size_of::<T>() + 2 * encoded_len(&self.bytes)
    }

    fn rows(&self) -> Vec<T> {
        (self.unpack)(&self.bytes).expect("a replica packed it, and it has had a checksum wherever it went")
    }
}

impl<T> Shared<T> {
    fn new(rows: OnceLock<Vec<T>>, elsewhere: Elsewhere) -> Self {
        Shared { rows, packed: None, elsewhere: elsewhere.into() }
    }

    /// Whether the rows are neither packed, nor sent or saved.
    #[inline]
    fn is_only_copy(&mut self) -> bool {
        self.packed.is_none() && matches!(self.elsewhere.get_mut(), Ok(Elsewhere::Nowhere))
    }

    fn elsewhere(&self) -> MutexGuard<'_, Elsewhere> {
        self.elsewhere.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn rows(&self) -> &Vec<T> {
        self.rows.get_or_init(|| self.unpack())
    }

    fn unpack(&self) -> Vec<T> {
        let packed = self.packed.as_ref().expect("a page is in one form or both");
        note_unpacked(packed.weight());
        packed.rows()
    }
}

impl<T> Deref for Page<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        self.0.rows()
    }
}

impl<T> Clone for Page<T> {
    fn clone(&self) -> Self {
        Page(Arc::clone(&self.0))
    }
}

impl<T: Clone> Clone for Shared<T> {
    fn clone(&self) -> Self {
        Shared::new(self.rows().clone().into(), Elsewhere::Nowhere)
    }
}
