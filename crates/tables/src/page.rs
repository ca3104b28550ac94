//! The unit of sharing and of saving.

use crate::persist::{LoadError, PageId, Sink, Source, encode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

const UNSAVED: u64 = u64::MAX;

#[derive(Debug)]
pub(crate) struct Page<T>(Arc<Shared<T>>);

#[derive(Debug)]
struct Shared<T> {
    rows: Vec<T>,
    /// Where a checkpoint has these very rows. Saving an image sets it for the live table too.
    saved_as: AtomicU64,
}

impl<T> Page<T> {
    pub fn new(rows: Vec<T>) -> Self {
        Page(Arc::new(Shared { rows, saved_as: UNSAVED.into() }))
    }
}

impl<T: Clone> Page<T> {
    pub fn edit(&mut self) -> &mut Vec<T> {
        let shared = Arc::make_mut(&mut self.0);
        *shared.saved_as.get_mut() = UNSAVED;
        &mut shared.rows
    }
}

impl<T: Serialize + DeserializeOwned> Page<T> {
    pub fn save(&self, sink: &mut dyn Sink) {
        let saved_as = self.0.saved_as.load(Ordering::Relaxed);
        if saved_as == UNSAVED || !sink.keep(PageId(saved_as)) {
            self.0.saved_as.store(sink.put(&encode(&self.0.rows)).0, Ordering::Relaxed);
        }
    }

    pub fn load(source: &mut dyn Source) -> Result<Self, LoadError> {
        let (id, bytes) = source.next_page()?;
        let mut rows: Vec<T> = postcard::from_bytes(bytes)?;
        rows.shrink_to_fit();
        Ok(Page(Arc::new(Shared { rows, saved_as: id.0.into() })))
    }
}

impl<T> Deref for Page<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.0.rows
    }
}

impl<T> Clone for Page<T> {
    fn clone(&self) -> Self {
        Page(Arc::clone(&self.0))
    }
}

impl<T: Clone> Clone for Shared<T> {
    fn clone(&self) -> Self {
        Shared { rows: self.rows.clone(), saved_as: UNSAVED.into() }
    }
}
