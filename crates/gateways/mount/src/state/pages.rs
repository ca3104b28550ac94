//! The last page of a file, which Linux pads with zeros.
//!
//! Appends bypass Linux's pages. So a page that Linux already has can hold zeros where the file has since got bytes. Those
//! zeros must be neither shown to a reader, nor saved when a map has changed another part of the page.

use crate::process::Thread;
use std::collections::BTreeSet;
use std::ops::Range;

#[derive(Default)]
pub struct Pages {
    /// The file's earliest end that Linux has read into a page, and may still have.
    padded_from: Option<u64>,
    /// For each page that a map may have changed, where the bytes begin that were appended behind Linux's back.
    unseen: BTreeSet<u64>,
    pub hold: Option<Hold>,
    holds: u64,
    /// Whether Linux may take the file for longer than it is, and so show padding. Until that is
    /// [corrected](crate::volume::Volume::correct_size), nobody gets pages of this entry, and a lookup makes another.
    pub is_overcounted: bool,
    /// The mount's thread whose request for a correction has come since Linux was last misled.
    pub corrector: Option<Thread>,
    /// Whether a size is on its way to Linux.
    is_announcing: bool,
    /// Whether the file has taken in another machine's version, whose size Linux may have ignored.
    pub is_unannounced: bool,
}

/// The file has changed, but Linux is to keep its old size until it has dropped its stale pages. Given a new size, it drops
/// them only afterwards, and a reader can come in between.
#[derive(Clone, Copy)]
pub struct Hold {
    pub size: u64,
    pub stale_from: u64,
    /// Whether Linux has had no part in the growth, and must be told of it.
    pub is_news: bool,
    serial: u64,
    /// The same for as long as the file only grows.
    run: u64,
}

fn page_of(offset: u64) -> Range<u64> {
    let page = rustix::param::page_size() as u64;
    offset / page * page..(offset / page + 1) * page
}

impl Pages {
    /// Linux has asked for `len` bytes for its pages, and has got this range.
    pub fn note_filled(&mut self, filled: Range<u64>, len: u64) {
        if filled.end - filled.start < len {
            self.padded_from = Some(self.padded_from.unwrap_or(u64::MAX).min(filled.end));
        }
        self.unseen.retain(|start| !filled.contains(start));
    }

    /// The file, which may have a writable map, has grown from this size.
    pub fn note_growth(&mut self, from: u64) {
        if self.unseen.range(page_of(from)).next().is_none() && from != page_of(from).start {
            self.unseen.insert(from);
        }
    }

    /// Keeps Linux at this size, unless it is held already.
    pub fn hold_at(&mut self, size: u64, stale_from: u64, is_news: bool) {
        self.holds += 1;
        let hold = self.hold.get_or_insert(Hold { size, stale_from, is_news, serial: 0, run: self.holds });
        (hold.stale_from, hold.serial) = (hold.stale_from.min(stale_from), self.holds);
        hold.is_news |= is_news;
    }

    /// An append has bypassed the pages of a file of this size.
    pub fn note_append(&mut self, size: u64) {
        if let Some(stale_from) = self.padded_from.take() {
            self.hold_at(size, stale_from, false);
        }
    }

    /// The stale pages of this hold have gone, so Linux may have the size that the file had before they went. Returns false
    /// if the file has been edited or has shrunk since.
    pub fn advance(&mut self, hold: Hold, size: u64) -> bool {
        let Some(held) = self.hold.as_mut().filter(|it| it.run == hold.run) else { return false };
        (held.size, self.is_announcing) = (size, hold.is_news);
        true
    }

    /// Ends the hold, unless the file has changed again.
    pub fn release(&mut self, hold: Hold, is_announced: bool) {
        let has_ended = self.hold.take_if(|it| it.serial == hold.serial).is_some();
        self.is_announcing = false;
        self.is_unannounced &= !(has_ended && is_announced);
    }

    /// An editor must be told of its own size, or Linux would cut off its pages.
    pub fn note_edit(&mut self) {
        (self.hold, self.is_unannounced) = (None, false);
    }

    pub fn note_overcounted(&mut self) {
        (self.is_overcounted, self.corrector) = (true, None);
    }

    /// Linux has taken the answers to all of this thread's requests.
    pub fn note_corrected(&mut self, asker: Thread) {
        self.is_overcounted &= self.corrector.take() != Some(asker);
    }

    pub fn note_shrunk(&mut self) {
        if self.is_announcing {
            self.note_overcounted();
        }
        self.holds += 1;
        self.hold.iter_mut().for_each(|it| it.run = self.holds);
    }

    /// This machine has truncated the file.
    pub fn note_resized(&mut self, size: u64) {
        self.unseen.split_off(&size);
        self.note_shrunk();
        self.note_edit();
    }

    /// Linux drops the pages at the next `open`, but keeps the size.
    pub fn note_closed(&mut self) {
        (self.padded_from, self.hold) = (None, None);
        self.unseen.clear();
    }

    /// The parts of pages that Linux writes back in which a zero is only its padding.
    pub fn padding_in(&self, written: Range<u64>) -> Vec<Range<u64>> {
        self.unseen.range(written.clone()).map(|&start| start..page_of(start).end.min(written.end)).collect()
    }
}
