//! Deltas: the pages by which one snapshot of a table differs from an earlier one.
//!
//! A page that both snapshots share has not changed at any time between them. So a delta fits any copy of
//! the table that has got at least as far as the earlier snapshot, and no further than the later one.
//! Its pages stay packed until somebody looks at them, which makes applying one far cheaper than
//! repeating the changes.

use crate::checkpoint::LoadError;
use crate::page::Page;
use crate::pieces::{format_of, pack, unpack};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::mem;
use tablestack_wire::Format;

/// Packed pages, which are taken in the order that they were put.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Delta {
    pages: VecDeque<Bytes>,
    bytes: usize,
}

/// Makes a [`Delta`] in parts, so that each can be on its way while it is still in the processor's cache.
/// It stops once the whole is too large to be worth it, or at a page that is more than one piece.
pub struct DeltaWriter<'a> {
    part: Delta,
    part_bytes: usize,
    /// How many more bytes the delta may take, or `None` once the writer has stopped.
    room: Option<usize>,
    send: &'a mut dyn FnMut(Delta),
}

impl<'a> DeltaWriter<'a> {
    /// Every part but the last goes to `send`.
    pub fn new(max_bytes: usize, part_bytes: usize, send: &'a mut dyn FnMut(Delta)) -> Self {
        DeltaWriter { part: Delta::default(), part_bytes, room: Some(max_bytes), send }
    }

    pub fn put_value<T: Serialize>(&mut self, value: &T) {
        self.put(|| pack(value));
    }

    pub(crate) fn put_page<T: Serialize + DeserializeOwned>(&mut self, page: &Page<T>) {
        self.put(|| page.send());
    }

    /// Returns the last part, unless the writer has stopped.
    pub fn finish(self) -> Option<Delta> {
        self.room.map(|_| self.part)
    }

    fn put(&mut self, packed: impl FnOnce() -> Option<Bytes>) {
        let Some(room) = self.room else { return };
        if self.part.bytes >= self.part_bytes {
            (self.send)(mem::take(&mut self.part));
        }
        let Some(page) = packed() else { return self.room = None };
        self.room = room.checked_sub(page.len());
        self.part.bytes += page.len();
        self.part.pages.push_back(page);
    }
}

impl Delta {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn append(&mut self, mut part: Delta) {
        self.bytes += part.bytes;
        self.pages.append(&mut part.pages);
    }

    pub fn take_value<T: DeserializeOwned>(&mut self) -> Result<T, LoadError> {
        unpack(&self.take()?)
    }

    /// Also says in which format the value was put.
    pub fn take_with_format<T: DeserializeOwned>(&mut self) -> Result<(T, Format), LoadError> {
        let piece = self.take()?;
        Ok((unpack(&piece)?, format_of(&piece)))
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
