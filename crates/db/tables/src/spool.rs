//! Loading tables that are larger than memory from a plain stream of pages.

use crate::branch::Outline;
use crate::checkpoint::{Bundle, LoadError, Place, Sink, Source};
use crate::pieces::unpack;
use std::{mem, slice};

/// A source that writes each page of a stream to a disk as it passes, unless the page is there already. Tables that are
/// loaded from it have their branches closed, just as if they were loaded from that disk.
pub struct Spool<'a> {
    stream: &'a mut dyn Source,
    disk: &'a mut dyn Sink,
    page: Vec<u8>,
    /// Whether `page` was taken from the stream only to find that it begins no bundle.
    is_unread: bool,
}

impl<'a> Spool<'a> {
    pub fn new(stream: &'a mut dyn Source, disk: &'a mut dyn Sink) -> Self {
        Spool { stream, disk, page: Vec::new(), is_unread: false }
    }
}

impl Source for Spool<'_> {
    fn next_page(&mut self) -> Result<(Option<Place>, &[u8]), LoadError> {
        let (place, page) =
            if mem::take(&mut self.is_unread) { (None, &self.page[..]) } else { self.stream.next_page()? };
        let kept = place.filter(|place| self.disk.keep(slice::from_ref(place)));
        Ok((kept.or_else(|| self.disk.put(page)), page))
    }

    fn next_bundle(&mut self) -> Result<Option<Bundle>, LoadError> {
        self.page = self.stream.next_page()?.1.into();
        let Some(pages) = unpack::<Outline<()>>(&self.page)?.bundled else {
            self.is_unread = true;
            return Ok(None);
        };
        self.disk.begin_bundle(&self.page);
        for _ in 0..pages {
            self.next_page()?;
        }
        self.disk.end_bundle().map(Some).ok_or(LoadError::Unwritten)
    }
}
