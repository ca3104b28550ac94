//! Reading the pages of one checkpoint, in order.

use super::contents::{Contents, Item};
use super::places::StoredPage;
use crate::error::Result;
use bytes::Bytes;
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
}

impl PackReader {
    pub fn new(contents: Arc<Contents>) -> PackReader {
        PackReader { contents, position: 0, bundled: Default::default(), page: Bytes::new() }
    }

    /// The size of the whole checkpoint.
    pub fn bytes(&self) -> u64 {
        self.contents.bytes()
    }

    pub fn next(&mut self) -> Result<Option<(Option<Place>, &[u8])>> {
        let page = match (self.bundled.next(), self.contents.items.get(self.position)) {
            (Some(page), _) => page,
            (None, Some(Item::Page(page))) => {
                self.position += 1;
                page.clone()
            }
            (None, Some(Item::Bundle(bundle))) => {
                let (outline, pages) = bundle.open()?;
                (self.page, self.bundled, self.position) = (outline, pages.into_iter(), self.position + 1);
                return Ok(Some((None, &self.page)));
            }
            (None, None) => return Ok(None),
        };
        self.page = page.read_anywhere()?;
        Ok(Some((Some(Arc::new(page)), &self.page)))
    }
}

impl Source for PackReader {
    fn next_page(&mut self) -> Result<(Option<Place>, &[u8]), LoadError> {
        let page = self.next().map_err(|error| LoadError::Damaged(error.to_string()))?;
        page.ok_or_else(|| LoadError::Damaged("it ends early".into()))
    }

    fn next_bundle(&mut self) -> Result<Option<Bundle>, LoadError> {
        let Some(Item::Bundle(bundle)) = self.contents.items.get(self.position) else { return Ok(None) };
        self.position += 1;
        Ok(Some(bundle.clone()))
    }
}
