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
use std::mem;

/// Packed pages, which are taken in the order that they were put.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Patch {
    pages: VecDeque<Bytes>,
    bytes: usize,
}

/// Makes a [`Patch`] in parts, so that each can be on its way while it is still in the processor's cache.
/// It stops once the whole is too large to be worth it.
pub struct PatchWriter<'a> {
    part: Patch,
    part_bytes: usize,
    /// How much more it may have, if it has not had too much.
    room: Option<usize>,
    send: &'a mut dyn FnMut(Patch),
}

impl<'a> PatchWriter<'a> {
    /// Every part but the last goes to `send`.
    pub fn new(max_bytes: usize, part_bytes: usize, send: &'a mut dyn FnMut(Patch)) -> Self {
        PatchWriter { part: Patch::default(), part_bytes, room: Some(max_bytes), send }
    }

    pub fn put_value<T: Serialize>(&mut self, value: &T) {
        self.put(|| pack(value));
    }

    pub(crate) fn put_page<T: Serialize + DeserializeOwned>(&mut self, page: &Page<T>) {
        self.put(|| page.send());
    }

    /// The last part, unless it has stopped.
    pub fn finish(self) -> Option<Patch> {
        self.room.map(|_| self.part)
    }

    fn put(&mut self, packed: impl FnOnce() -> Bytes) {
        let Some(room) = self.room else { return };
        if self.part.bytes >= self.part_bytes {
            (self.send)(mem::take(&mut self.part));
        }
        let page = packed();
        self.room = room.checked_sub(page.len());
        self.part.bytes += page.len();
        self.part.pages.push_back(page);
    }
}

impl Patch {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn append(&mut self, mut part: Patch) {
        self.bytes += part.bytes;
        self.pages.append(&mut part.pages);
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
