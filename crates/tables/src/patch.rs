//! Patches: the pages by which one image of a table differs from an earlier one.
//!
//! A page that both images share has not changed at any time between them. So a patch fits any copy of
//! the table that has got at least as far as the earlier image, and no further than the later one.
//! Its pages stay packed until somebody looks at them, which makes applying one far cheaper than
//! repeating the changes.

use crate::page::Page;
use crate::persist::{LoadError, pack, unpack};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// Packed pages, which are taken in the order that they were put.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Patch {
    pages: VecDeque<Bytes>,
    bytes: usize,
}

/// Makes a [`Patch`], unless that would be too large to be worth it.
pub struct PatchWriter {
    patch: Patch,
    max_bytes: usize,
}

impl PatchWriter {
    pub fn new(max_bytes: usize) -> PatchWriter {
        PatchWriter { patch: Patch::default(), max_bytes }
    }

    pub fn put_value<T: Serialize>(&mut self, value: &T) {
        self.put(|| pack(value));
    }

    pub(crate) fn put_page<T: Serialize + DeserializeOwned>(&mut self, page: &Page<T>) {
        self.put(|| page.send());
    }

    pub fn finish(self) -> Option<Patch> {
        (self.patch.bytes <= self.max_bytes).then_some(self.patch)
    }

    fn put(&mut self, packed: impl FnOnce() -> Bytes) {
        if self.patch.bytes <= self.max_bytes {
            let page = packed();
            self.patch.bytes += page.len();
            self.patch.pages.push_back(page);
        }
    }
}

impl Patch {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn take_value<T: DeserializeOwned>(&mut self) -> Result<T, LoadError> {
        unpack(&self.take()?)
    }

    pub(crate) fn take_page<T: Serialize + DeserializeOwned>(
        &mut self,
        rows: usize,
    ) -> Result<Page<T>, LoadError> {
        Ok(Page::from_packed(self.take()?, rows))
    }

    fn take(&mut self) -> Result<Bytes, LoadError> {
        self.pages.pop_front().ok_or(LoadError::Misfit)
    }
}
