//! From frozen tables of an older format to the live ones.
//!
//! The two share no types. So the rows go through a checkpoint in memory, in a [format](Format::HANDOVER) that has only the
//! fields which both know.

use crate::checkpoint::{LoadError, PageId, Sink, Source};
use crate::pieces::format_of;
use std::collections::VecDeque;
use tablestack_wire::Format;

/// Saving notes a page's id in the page, which a snapshot on its way to the disk may share. No real sink keeps this id.
const NOWHERE: PageId = PageId(u64::MAX);

/// Each page is freed as soon as it has been read.
#[derive(Default)]
struct InTransit {
    unread: VecDeque<Box<[u8]>>,
    read: Box<[u8]>,
}

impl Sink for InTransit {
    fn put(&mut self, bytes: &[u8]) -> PageId {
        self.unread.push_back(bytes.into());
        NOWHERE
    }

    fn keep(&mut self, _: &[PageId]) -> bool {
        false
    }
}

impl Source for InTransit {
    fn next_page(&mut self) -> Result<(PageId, &[u8]), LoadError> {
        self.read = self.unread.pop_front().ok_or_else(|| LoadError::Damaged("it ends early".into()))?;
        Ok((NOWHERE, &self.read))
    }
}

/// Has `load` read all that `save` writes.
pub fn hand_over(
    save: impl FnOnce(&mut dyn Sink),
    load: impl FnOnce(&mut dyn Source) -> Result<(), LoadError>,
) -> Result<(), LoadError> {
    let mut pages = InTransit::default();
    Format::HANDOVER.during(|| save(&mut pages));
    load(&mut pages)?;
    if pages.unread.is_empty() { Ok(()) } else { Err(LoadError::Damaged("it has too many pages".into())) }
}

/// A checkpoint whose format is known before any of it is loaded.
pub struct Peeked<'a> {
    first: Vec<u8>,
    /// The id of the first page, until that is read.
    unread: Option<PageId>,
    rest: &'a mut dyn Source,
}

impl<'a> Peeked<'a> {
    pub fn new(source: &'a mut dyn Source) -> Result<Self, LoadError> {
        let (id, first) = source.next_page()?;
        Ok(Peeked { first: first.into(), unread: Some(id), rest: source })
    }

    pub fn format(&self) -> Format {
        format_of(&self.first)
    }
}

impl Source for Peeked<'_> {
    fn next_page(&mut self) -> Result<(PageId, &[u8]), LoadError> {
        match self.unread.take() {
            Some(id) => Ok((id, &self.first)),
            None => self.rest.next_page(),
        }
    }
}
