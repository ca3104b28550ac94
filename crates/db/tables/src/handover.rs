//! From frozen tables of an older format to the live ones.
//!
//! The two share no types. So the rows go through a checkpoint in memory, in a [format](Format::HANDOVER) that has only the
//! fields which both know.

use crate::checkpoint::{Bundle, LoadError, Place, Sink, Source};
use crate::pieces::format_of;
use std::collections::VecDeque;
use tablestack_wire::Format;

/// Each page is freed as soon as it has been read.
#[derive(Default)]
struct InTransit {
    unread: VecDeque<Box<[u8]>>,
    read: Box<[u8]>,
}

impl Sink for InTransit {
    fn put(&mut self, bytes: &[u8]) -> Option<Place> {
        self.unread.push_back(bytes.into());
        None
    }
}

impl Source for InTransit {
    fn next_page(&mut self) -> Result<(Option<Place>, &[u8]), LoadError> {
        self.read = self.unread.pop_front().ok_or_else(|| LoadError::Damaged("it ends early".into()))?;
        Ok((None, &self.read))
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
    /// The place of the first page, until that is read.
    unread: Option<Option<Place>>,
    rest: &'a mut dyn Source,
}

impl<'a> Peeked<'a> {
    pub fn new(source: &'a mut dyn Source) -> Result<Self, LoadError> {
        let (place, first) = source.next_page()?;
        Ok(Peeked { first: first.into(), unread: Some(place), rest: source })
    }

    pub fn format(&self) -> Format {
        format_of(&self.first)
    }
}

impl Source for Peeked<'_> {
    fn next_page(&mut self) -> Result<(Option<Place>, &[u8]), LoadError> {
        match self.unread.take() {
            Some(place) => Ok((place, &self.first)),
            None => self.rest.next_page(),
        }
    }

    fn next_bundle(&mut self) -> Result<Option<Bundle>, LoadError> {
        if self.unread.is_some() { Ok(None) } else { self.rest.next_bundle() }
    }
}
