//! Reading the pages of one checkpoint, in order.

use super::contents::{Contents, Item};
use super::files::PageHash;
use super::places::StoredPage;
use crate::error::{Result, StoreError};
use bytes::Bytes;
use std::path::Path;
use std::sync::Arc;
use std::vec;
use tablestack_tables::{Bundle, LoadError, Place, Source};

/// Its packs stay until it is dropped, whatever later checkpoints do.
pub struct PackReader {
    contents: Arc<Contents>,
    position: usize,
    /// The rest of the bundle that is being read.
    bundled: vec::IntoIter<StoredPage>,
    page: Bytes,
    /// Why a load has got no page. The tables know only of damage.
    failure: Option<StoreError>,
}

/// A page of which only the hash is known without a read.
pub enum Unread {
    Outline(Bytes),
    Page(StoredPage),
}

impl Unread {
    pub fn hash(&self) -> PageHash {
        match self {
            Unread::Outline(outline) => PageHash::of(outline),
            Unread::Page(page) => page.address.hash,
        }
    }

    pub fn read(self) -> Result<(Option<Place>, Bytes)> {
        match self {
            Unread::Outline(outline) => Ok((None, outline)),
            Unread::Page(page) => page.read_anywhere().map(|bytes| (Some(Arc::new(page) as Place), bytes)),
        }
    }
}

impl PackReader {
    pub fn new(contents: Arc<Contents>) -> PackReader {
        PackReader { contents, position: 0, bundled: Default::default(), page: Bytes::new(), failure: None }
    }

    /// Why a load from this reader has failed.
    pub fn explain(&mut self, folder: &Path, error: LoadError) -> StoreError {
        self.failure.take().unwrap_or_else(|| StoreError::damaged(folder, error))
    }

    /// The size of the whole checkpoint.
    pub fn bytes(&self) -> u64 {
        self.contents.bytes()
    }

    pub fn next_unread(&mut self) -> Result<Option<Unread>> {
        if let Some(page) = self.bundled.next() {
            return Ok(Some(Unread::Page(page)));
        }
        let Some(item) = self.contents.items.get(self.position) else { return Ok(None) };
        self.position += 1;
        Ok(Some(match item {
            Item::Page(page) => Unread::Page(page.clone()),
            Item::Bundle(bundle) => {
                let (outline, pages) = bundle.open()?;
                self.bundled = pages.into_iter();
                Unread::Outline(outline)
            }
        }))
    }
}

impl Source for PackReader {
    fn next_page(&mut self) -> Result<(Option<Place>, &[u8]), LoadError> {
        let read = self.next_unread().and_then(|page| page.map(Unread::read).transpose());
        let read = read.map_err(|error| LoadError::Damaged(self.failure.insert(error).to_string()))?;
        let (place, page) = read.ok_or_else(|| LoadError::Damaged("it ends early".into()))?;
        self.page = page;
        Ok((place, &self.page))
    }

    fn next_bundle(&mut self) -> Result<Option<Bundle>, LoadError> {
        let Some(Item::Bundle(bundle)) = self.contents.items.get(self.position) else { return Ok(None) };
        self.position += 1;
        Ok(Some(bundle.clone()))
    }
}
