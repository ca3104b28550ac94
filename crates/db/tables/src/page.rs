//! A page: the unit in which rows are shared, saved in checkpoints and sent in deltas.
//!
//! A page has its rows unpacked, or [packed](crate::pieces), or both. It comes packed from a checkpoint, a delta or a
//! [sweep](crate::Sweep), and stays so until somebody looks at it. A page that a checkpoint has saved can also be
//! *evicted*: it then has only its [`Place`], and whoever looks at it waits for one read of the disk.
//!
//! A page whose rows do not fit in one piece is *large*. It is never packed or evicted, it is in no delta, and a
//! checkpoint has it row by row. So nothing holds a second copy of it, however long its rows are.
//!
//! A page of an older format stays as it is in memory. Whatever writes or digests it packs it anew, so a checkpoint
//! has pages of one format only.

use crate::checkpoint::{LoadError, Place, Sink, Source};
use crate::pieces::{
    decompress, encoded_len, first_piece, is_in_force, load_value, pack, save_value, unpack,
};
use crate::unpacking::note_unpacked;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Serialize, Serializer};
use std::ops::Deref;
use std::slice;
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
    /// `None` if the page is evicted. It is then [saved](Elsewhere::Saved), and stays so.
    bytes: Option<Bytes>,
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
    Saved(Place),
    SavedLarge(Box<[Place]>),
}

impl<T> Page<T> {
    pub fn new(rows: Vec<T>) -> Self {
        Page(Arc::new(Shared::new(rows.into(), Elsewhere::Nowhere)))
    }

    /// Whether these are one page, which neither table has changed since one was cloned from the other.
    pub fn is(&self, other: &Self) -> bool {
        let id = |page: &Self| page.0.place().map(|place| place.id());
        Arc::ptr_eq(&self.0, &other.0) || id(self).is_some_and(|ours| id(other) == Some(ours))
    }

    /// Its rows if they are unpacked. If the page is evicted, the disk begins to read it.
    #[inline]
    pub fn peek(&self) -> &[T] {
        if self.0.rows.get().is_none() {
            self.0.if_evicted().inspect(|place| place.fetch_ahead());
        }
        self.if_unpacked()
    }

    /// The least memory that evicting it would free. Only a saved page can be evicted.
    pub fn evictable_bytes(&self) -> usize {
        let bytes = size_of_val(self.if_unpacked()) + self.0.packed_in_memory().map_or(0, Bytes::len);
        if bytes > 0 && matches!(*self.0.elsewhere(), Elsewhere::Saved(_)) { bytes } else { 0 }
    }

    /// Its rows, or none if that would take unpacking it.
    pub fn if_unpacked(&self) -> &[T] {
        self.0.rows.get().map_or(&[], Vec::as_slice)
    }

    /// Shows its rows to `look`. A page that is packed or evicted stays so.
    pub fn look<R>(&self, look: impl FnOnce(&[T]) -> R) -> R {
        match self.0.rows.get() {
            Some(rows) => look(rows),
            None => look(&self.0.decode(&self.0.packed_bytes())),
        }
    }

    /// How many rows it has. This does not unpack it.
    pub fn count(&self) -> usize {
        self.0.packed.as_ref().map_or_else(|| self.len(), |packed| packed.len)
    }
}

impl<T: Serialize> Page<T> {
    /// The encoding of its rows, as far as one piece goes. This does not unpack it.
    pub fn first_piece(&self) -> Vec<u8> {
        if let Some(rows) = self.0.rows.get() {
            return first_piece(rows);
        }
        match self.0.packed_bytes() {
            bytes if is_in_force(&bytes) => decompress(&bytes).unwrap_or_default(),
            bytes => first_piece(&self.0.decode(&bytes)),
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
        Page::without_rows(Some(bytes), len, Elsewhere::Nowhere)
    }

    pub fn evicted(place: Place, len: usize) -> Self {
        Page::without_rows(None, len, Elsewhere::Saved(place))
    }

    fn without_rows(bytes: Option<Bytes>, len: usize, elsewhere: Elsewhere) -> Self {
        let packed = Some(Packed { bytes, len, unpack: unpack_rows });
        Page(Arc::new(Shared { packed, ..Shared::new(OnceLock::new(), elsewhere) }))
    }

    /// An evicted copy of the page, if it is saved and in memory.
    pub fn only_place(&self) -> Option<Self> {
        let is_in_memory = self.0.rows.get().is_some() || self.0.packed_in_memory().is_some();
        Some(Page::evicted(is_in_memory.then(|| self.0.place())??, self.count()))
    }

    /// A copy of an unsaved page without its unpacked rows, or `None` if it has none or is large. Also returns the weight
    /// of the rows that this had to look at.
    pub fn only_packed(&self) -> (Option<Self>, usize) {
        let Some(rows) = self.0.rows.get() else { return (None, 0) };
        let elsewhere = self.0.elsewhere().clone();
        let packed = match elsewhere {
            Elsewhere::SavedLarge(_) => return (None, 0),
            Elsewhere::Sent(bytes) => Some(bytes),
            _ => self.packed(),
        };
        let Some(packed) = packed else { return (None, MAX_PAGE_BYTES) };
        // The bytes are copied, so that they keep no spare capacity.
        let page = Page::from_packed(Bytes::copy_from_slice(&packed), rows.len());
        (Some(page), weight::<T>(rows.len(), encoded_len(&packed)))
    }

    /// If the page is still packed or evicted, returns another such page, and its weight. Unpacking that leaves this one
    /// as it is.
    pub fn unshared(&self) -> Option<(Self, usize)> {
        let Packed { bytes, len, .. } = self.0.packed.as_ref().filter(|_| self.0.rows.get().is_none())?;
        if let Some(bytes) = bytes {
            return Some((Page::from_packed(bytes.clone(), *len), weight::<T>(*len, encoded_len(bytes))));
        }
        let place = self.0.place()?;
        let weight = weight::<T>(*len, place.encoded_len());
        Some((Page::evicted(place, *len), weight))
    }

    /// Its bytes for a delta, unless it is large.
    pub fn send(&self) -> Option<Bytes> {
        let packed = self.packed()?;
        if let unsaved @ Elsewhere::Nowhere = &mut *self.0.elsewhere() {
            *unsaved = Elsewhere::Sent(packed.clone());
        }
        Some(packed)
    }

    /// To find out, this packs a page that is new. Saving the page then takes those bytes.
    pub fn is_large(&self) -> bool {
        let elsewhere = self.0.elsewhere().clone();
        match elsewhere {
            Elsewhere::Sent(bytes) if is_in_force(&bytes) => false,
            Elsewhere::Saved(_) => false,
            Elsewhere::SavedLarge(_) => true,
            _ => self.send().is_none(),
        }
    }

    fn packed(&self) -> Option<Bytes> {
        match (self.0.packed_in_memory(), self.0.rows.get()) {
            (Some(bytes), _) if is_in_force(bytes) => Some(bytes.clone()),
            (_, Some(rows)) => pack(rows),
            (_, None) => match self.0.packed_bytes() {
                bytes if is_in_force(&bytes) => Some(bytes),
                bytes => pack(&self.0.decode(&bytes)),
            },
        }
    }

    pub fn save(&self, sink: &mut dyn Sink) {
        let before = self.0.elsewhere().clone();
        let saved = match before {
            Elsewhere::Saved(place) if sink.keep(slice::from_ref(&place)) => return,
            Elsewhere::SavedLarge(places) if sink.keep(&places) => return,
            Elsewhere::Sent(bytes) if is_in_force(&bytes) => sink.put(&bytes).map(Elsewhere::Saved),
            _ => self.write(sink),
        };
        // A sink that gives no place, such as a backup's, leaves the page with the place that it had.
        if let Some(saved) = saved {
            *self.0.elsewhere() = saved;
        }
    }

    fn write(&self, sink: &mut dyn Sink) -> Option<Elsewhere> {
        if let Some(place) = self.0.if_evicted().and_then(|place| sink.copy(&place)) {
            return Some(Elsewhere::Saved(place));
        }
        match self.packed() {
            Some(bytes) => sink.put(&bytes).map(Elsewhere::Saved),
            None => save_large(self, sink).map(Elsewhere::SavedLarge),
        }
    }

    /// Loads a page, and shows its rows to `look`. They are then dropped, unless the page is large.
    pub fn load(source: &mut dyn Source, look: impl FnOnce(&[T])) -> Result<Self, LoadError> {
        let (place, bytes) = source.next_page()?;
        let rows: Vec<T> = unpack(bytes)?;
        let place = place.filter(|_| is_in_force(bytes));
        if !rows.is_empty() {
            look(&rows);
            let saved = place.map_or(Elsewhere::Nowhere, Elsewhere::Saved);
            return Ok(Page::without_rows(Some(Bytes::copy_from_slice(bytes)), rows.len(), saved));
        }
        let mut source = Noting { inner: source, places: vec![place] };
        let count: usize = load_value(&mut source)?;
        let rows = (0..count).map(|_| load_value(&mut source)).collect::<Result<Vec<T>, _>>()?;
        look(&rows);
        let saved = source.all_places().map_or(Elsewhere::Nowhere, Elsewhere::SavedLarge);
        Ok(Page(Arc::new(Shared::new(rows.into(), saved))))
    }
}

fn save_large<T: Serialize>(rows: &[T], sink: &mut dyn Sink) -> Option<Box<[Place]>> {
    let mut sink = Noting { inner: sink, places: Vec::new() };
    save_value(&LARGE, &mut sink);
    save_value(&rows.len(), &mut sink);
    rows.iter().for_each(|row| save_value(row, &mut sink));
    sink.all_places()
}

fn unpack_rows<T: DeserializeOwned>(bytes: &[u8]) -> Result<Vec<T>, LoadError> {
    let mut rows: Vec<T> = unpack(bytes)?;
    rows.shrink_to_fit();
    Ok(rows)
}

/// About how much memory packed rows take unpacked. What they keep on the heap is about twice as large as its encoding.
pub(crate) fn weight<T>(rows: usize, encoded_len: usize) -> usize {
    rows * size_of::<T>() + 2 * encoded_len
}

/// A sink or a source that notes the places of all that passes through it.
struct Noting<S> {
    inner: S,
    places: Vec<Option<Place>>,
}

impl<S> Noting<S> {
    fn all_places(self) -> Option<Box<[Place]>> {
        self.places.into_iter().collect()
    }
}

impl Sink for Noting<&mut dyn Sink> {
    fn put(&mut self, bytes: &[u8]) -> Option<Place> {
        let place = self.inner.put(bytes);
        self.places.push(place.clone());
        place
    }
}

impl Source for Noting<&mut dyn Source> {
    fn next_page(&mut self) -> Result<(Option<Place>, &[u8]), LoadError> {
        self.inner.next_page().inspect(|(place, _)| self.places.push(place.clone()))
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

    fn place(&self) -> Option<Place> {
        match &*self.elsewhere() {
            Elsewhere::Saved(place) => Some(place.clone()),
            _ => None,
        }
    }

    fn packed_in_memory(&self) -> Option<&Bytes> {
        self.packed.as_ref()?.bytes.as_ref()
    }

    #[cold]
    fn if_evicted(&self) -> Option<Place> {
        (self.rows.get().is_none() && self.packed_in_memory().is_none()).then(|| self.place())?
    }

    /// The bytes of a page that came packed or evicted.
    fn packed_bytes(&self) -> Bytes {
        let read = || self.place().expect("a page is in memory or saved").read();
        self.packed_in_memory().cloned().unwrap_or_else(read)
    }

    fn decode(&self, bytes: &[u8]) -> Vec<T> {
        let packed = self.packed.as_ref().expect("a page without rows came packed or evicted");
        (packed.unpack)(bytes).expect("a replica packed it, and it has had a checksum wherever it went")
    }

    fn unpack(&self) -> Vec<T> {
        let bytes = self.packed_bytes();
        let rows = self.decode(&bytes);
        note_unpacked(weight::<T>(rows.len(), encoded_len(&bytes)));
        rows
    }
}

impl<T> Deref for Page<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        self.0.rows()
    }
}

impl<T: Serialize> Serialize for Page<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.look(|rows| rows.serialize(serializer))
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
