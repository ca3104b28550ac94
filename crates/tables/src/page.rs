//! The unit of sharing, of saving and of patching.

use crate::persist::{LoadError, PageId, Sink, Source, pack, unpack};
use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::ops::Deref;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};
// Without weak references, seeing that a page is not shared takes no locked instruction.
use triomphe::Arc;

const UNSAVED: u64 = u64::MAX;

#[derive(Debug)]
pub(crate) struct Page<T>(Arc<Shared<T>>);

#[derive(Debug)]
struct Shared<T> {
    /// Unset only while nobody has looked at a page that came in a patch.
    rows: OnceLock<Vec<T>>,
    /// The same rows as they came in a patch, until they are changed.
    packed: Option<Packed<T>>,
    /// Where a checkpoint has these very rows. Saving an image sets it for the live table too.
    saved_as: AtomicU64,
    /// The same rows as they left in a patch, until a checkpoint takes them, and so need not pack them again.
    sent: Mutex<Option<Bytes>>,
}

#[derive(Debug)]
struct Packed<T> {
    bytes: Bytes,
    len: usize,
    /// Kept here, so that reading a table needs no bounds on its rows.
    unpack: fn(&[u8]) -> Result<Vec<T>, LoadError>,
}

impl<T> Page<T> {
    pub fn new(rows: Vec<T>) -> Self {
        Page(Arc::new(Shared::new(rows.into())))
    }

    /// Whether these are one page, which neither table has changed since one was cloned from the other.
    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// How many rows it has. This does not unpack it.
    pub fn count(&self) -> usize {
        self.0.packed.as_ref().map_or_else(|| self.len(), |packed| packed.len)
    }
}

impl<T: Clone> Page<T> {
    pub fn edit(&mut self) -> &mut Vec<T> {
        self.0.rows();
        let shared = Arc::make_mut(&mut self.0);
        (shared.packed, shared.sent, *shared.saved_as.get_mut()) = (None, Mutex::default(), UNSAVED);
        shared.rows.get_mut().expect("it has just been unpacked")
    }
}

impl<T: Serialize + DeserializeOwned> Page<T> {
    pub fn from_packed(bytes: Bytes, len: usize) -> Self {
        let packed = Some(Packed { bytes, len, unpack: unpack_rows });
        Page(Arc::new(Shared { packed, ..Shared::new(OnceLock::new()) }))
    }

    pub fn send(&self) -> Bytes {
        let packed = self.packed();
        if self.0.saved_as.load(Ordering::Relaxed) == UNSAVED {
            *self.0.sent() = Some(packed.clone());
        }
        packed
    }

    fn packed(&self) -> Bytes {
        self.0.packed.as_ref().map_or_else(|| pack(self.0.rows()), |packed| packed.bytes.clone())
    }

    pub fn save(&self, sink: &mut dyn Sink) {
        let (saved_as, sent) = (self.0.saved_as.load(Ordering::Relaxed), self.0.sent().take());
        if saved_as == UNSAVED || !sink.keep(PageId(saved_as)) {
            let id = sink.put(&sent.unwrap_or_else(|| self.packed()));
            self.0.saved_as.store(id.0, Ordering::Relaxed);
        }
    }

    pub fn load(source: &mut dyn Source) -> Result<Self, LoadError> {
        let (id, bytes) = source.next_page()?;
        Ok(Page(Arc::new(Shared { saved_as: id.0.into(), ..Shared::new(unpack_rows(bytes)?.into()) })))
    }
}

fn unpack_rows<T: DeserializeOwned>(bytes: &[u8]) -> Result<Vec<T>, LoadError> {
    let mut rows: Vec<T> = unpack(bytes)?;
    rows.shrink_to_fit();
    Ok(rows)
}

impl<T> Shared<T> {
    fn new(rows: OnceLock<Vec<T>>) -> Self {
        Shared { rows, packed: None, saved_as: UNSAVED.into(), sent: Mutex::default() }
    }

    fn sent(&self) -> MutexGuard<'_, Option<Bytes>> {
        self.sent.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn rows(&self) -> &Vec<T> {
        self.rows.get_or_init(|| {
            let Packed { bytes, unpack, .. } = self.packed.as_ref().expect("a page is in one form or both");
            unpack(bytes).expect("another replica packed it, and its frame had a checksum")
        })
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
        Shared::new(self.rows().clone().into())
    }
}
