//! A page: the unit in which rows are shared, saved in checkpoints and sent in deltas.
//!
//! A page has its rows unpacked, or [packed](crate::pieces), or both. It comes packed from a checkpoint, a delta or a
//! [sweep](crate::Sweep), and stays so until somebody looks at it. A page that a checkpoint has saved can also be
//! *evicted*: it then has only its [`Place`], and whoever looks at it waits for one read of the disk.
//!
//! A page whose rows do not fit in one piece is *large*. It is never packed, it is in no delta, and a checkpoint has
//! it row by row. So nothing holds a second copy of it, however long its rows are. It is evicted like any other.
//!
//! A page of an older format stays as it is in memory. Whatever writes or digests it packs it anew, so a checkpoint
//! has pages of one format only.

use crate::checkpoint::{LoadError, Place, Sink, Source};
use crate::pieces::{
    decompress, encoded_len, first_piece, is_in_force, load_value, pack, save_value, unpack,
};
use crate::unpacking::note_unpacked;
use crate::usage::Usage;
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
    usage: Usage,
}

#[derive(Debug)]
struct Packed<T> {
    /// `None` if the page is evicted. It is then [saved](Elsewhere::Saved), and stays so.
    bytes: Option<Bytes>,
    len: usize,
    /// The function is kept here, so that code which reads a table needs no `Deserialize` bound on its rows.
    unpack: fn(&Stored) -> Result<Vec<T>, LoadError>,
}

/// What the rows of a packed or evicted page are made from.
enum Stored {
    Piece(Bytes),
    Large(Box<[Place]>),
}

impl Stored {
    fn encoded_len(&self) -> usize {
        match self {
            Stored::Piece(bytes) => encoded_len(bytes),
            Stored::Large(places) => places.iter().map(|place| place.encoded_len()).sum(),
        }
    }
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

impl Elsewhere {
    fn places(&self) -> &[Place] {
        match self {
            Elsewhere::Saved(place) => slice::from_ref(place),
            Elsewhere::SavedLarge(places) => places,
            _ => &[],
        }
    }
}

impl<T> Page<T> {
    pub fn new(rows: Vec<T>) -> Self {
        Page(Arc::new(Shared::new(rows.into(), Elsewhere::Nowhere)))
    }

    pub fn usage(&self) -> &Usage {
        &self.0.usage
    }

    /// This new page takes the place of `other`.
    pub fn used_like(self, other: &Self) -> Self {
        self.0.usage.take_over(&other.0.usage);
        self
    }

    /// Whether these are one page, which neither table has changed since one was cloned from the other.
    pub fn is(&self, other: &Self) -> bool {
        let id = |page: &Self| page.0.elsewhere().places().last().map(|place| place.id());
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
        match &*self.0.elsewhere() {
            Elsewhere::Saved(_) => bytes,
            Elsewhere::SavedLarge(places) if bytes > 0 => {
                places.iter().map(|place| place.encoded_len()).sum()
            }
            _ => 0,
        }
    }

    /// Its rows, or none if that would take unpacking it.
    pub fn if_unpacked(&self) -> &[T] {
        self.0.rows.get().map_or(&[], Vec::as_slice)
    }

    /// Shows its rows to `look`. A page that is packed or evicted stays so.
    pub fn look<R>(&self, look: impl FnOnce(&[T]) -> R) -> R {
        match self.0.rows.get() {
            Some(rows) => look(rows),
            None => look(&self.0.decode(&self.0.stored())),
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
        match self.0.stored() {
            Stored::Piece(bytes) if is_in_force(&bytes) => decompress(&bytes).unwrap_or_default(),
            stored => first_piece(&self.0.decode(&stored)),
        }
    }
}

impl<T: Clone> Page<T> {
    #[inline]
    pub fn edit(&mut self) -> &mut Vec<T> {
        if !Arc::get_mut(&mut self.0).is_some_and(Shared::is_only_copy) {
            self.make_only_copy();
        }
        self.0.usage.note();
        let rows = Arc::get_mut(&mut self.0).and_then(|shared| shared.rows.get_mut());
        rows.expect("it is unshared and unpacked")
    }

    /// Parts the page from snapshots, and from its packed and saved forms, before its first change.
    #[cold]
    fn make_only_copy(&mut self) {
        if self.0.rows.get().is_none() {
            // A snapshot that shares the old page keeps it packed.
            *self = Page::new(self.0.unpack()).used_like(self);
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
        is_in_memory.then(|| self.evicted_copy())?
    }

    fn evicted_copy(&self) -> Option<Self> {
        let saved = Some(self.0.elsewhere().clone()).filter(|it| !it.places().is_empty())?;
        Some(Page::without_rows(None, self.count(), saved))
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
        let encoded_len = self.0.elsewhere().places().iter().map(|place| place.encoded_len()).sum();
        Some((self.evicted_copy()?, weight::<T>(*len, encoded_len)))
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
            (_, None) => match self.0.stored() {
                Stored::Piece(bytes) if is_in_force(&bytes) => Some(bytes),
                Stored::Large(_) => None,
                stored => pack(&self.0.decode(&stored)),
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
        let evicted = self.0.is_evicted().then(|| self.0.elsewhere().clone());
        let copied = match evicted {
            Some(Elsewhere::Saved(place)) => sink.copy(&place).map(Elsewhere::Saved),
            // The pieces are of one disk, so a sink that copies the first copies all, or has failed.
            Some(Elsewhere::SavedLarge(places)) => {
                places.iter().map(|place| sink.copy(place)).collect::<Option<_>>().map(Elsewhere::SavedLarge)
            }
            _ => None,
        };
        if copied.is_some() {
            return copied;
        }
        match self.packed() {
            Some(bytes) => sink.put(&bytes).map(Elsewhere::Saved),
            None => self.look(|rows| save_large(rows, sink)).map(Elsewhere::SavedLarge),
        }
    }

    /// Loads a page, and shows its rows to `look`. They are then dropped, unless the page is large and has no place.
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
        let rows = load_large(&mut source)?;
        look(&rows);
        Ok(match source.all_places() {
            Some(places) => Page::without_rows(None, rows.len(), Elsewhere::SavedLarge(places)),
            None => Page::new(rows),
        })
    }
}

fn save_large<T: Serialize>(rows: &[T], sink: &mut dyn Sink) -> Option<Box<[Place]>> {
    let mut sink = Noting { inner: sink, places: Vec::new() };
    save_value(&LARGE, &mut sink);
    save_value(&rows.len(), &mut sink);
    rows.iter().for_each(|row| save_value(row, &mut sink));
    sink.all_places()
}

/// Reads what follows the announcement of a large page.
fn load_large<T: DeserializeOwned>(source: &mut dyn Source) -> Result<Vec<T>, LoadError> {
    let count: usize = load_value(source)?;
    (0..count).map(|_| load_value(source)).collect()
}

/// The pieces of an evicted large page, read one at a time.
struct Rereading<'a> {
    places: slice::Iter<'a, Place>,
    piece: Bytes,
}

impl Source for Rereading<'_> {
    fn next_page(&mut self) -> Result<(Option<Place>, &[u8]), LoadError> {
        self.piece = self.places.next().ok_or(LoadError::Misfit)?.read();
        Ok((None, &self.piece))
    }
}

fn unpack_rows<T: DeserializeOwned>(stored: &Stored) -> Result<Vec<T>, LoadError> {
    let mut rows: Vec<T> = match stored {
        Stored::Piece(bytes) => unpack(bytes)?,
        Stored::Large(places) => {
            load_large(&mut Rereading { places: places[1..].iter(), piece: Bytes::new() })?
        }
    };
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
        Shared { rows, packed: None, elsewhere: elsewhere.into(), usage: Usage::default() }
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
        self.is_evicted().then(|| self.place())?
    }

    fn is_evicted(&self) -> bool {
        self.rows.get().is_none() && self.packed_in_memory().is_none()
    }

    /// For a page that came packed or evicted.
    fn stored(&self) -> Stored {
        if let Some(bytes) = self.packed_in_memory() {
            return Stored::Piece(bytes.clone());
        }
        let elsewhere = self.elsewhere().clone();
        match elsewhere {
            Elsewhere::Saved(place) => Stored::Piece(place.read()),
            Elsewhere::SavedLarge(places) => Stored::Large(places),
            _ => unreachable!("a page is in memory or saved"),
        }
    }

    fn decode(&self, stored: &Stored) -> Vec<T> {
        let packed = self.packed.as_ref().expect("a page without rows came packed or evicted");
        (packed.unpack)(stored).expect("a replica packed it, and it has had a checksum wherever it went")
    }

    fn unpack(&self) -> Vec<T> {
        let stored = self.stored();
        let rows = self.decode(&stored);
        let weight = weight::<T>(rows.len(), stored.encoded_len());
        note_unpacked(weight);
        self.usage.note_unpacked(weight);
        rows
    }
}

impl<T> Deref for Page<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        self.0.usage.note();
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
        Shared { usage: self.usage.clone(), ..Shared::new(self.rows().clone().into(), Elsewhere::Nowhere) }
    }
}
