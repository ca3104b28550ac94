//! Finding which pages of another replica's checkpoint this one has too.
//!
//! An index of all pages would not fit in memory. But pages that are neighbours in one checkpoint are mostly neighbours in
//! the other. So a few pages stand for each bundle, and a hit on one of them offers all its pages. This is *sparse
//! indexing* (Lillibridge et al., FAST 2009).

use super::contents::Contents;
use super::files::PageHash;
use bytes::Bytes;
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use tablestack_tables::Place;

/// One step of building the index reads this many records.
const ITEMS_A_STEP: usize = 1024;

pub struct PageIndex {
    contents: Arc<Contents>,
    /// The position among the contents' items of each page that stands for its bundle.
    positions: HashMap<PageHash, usize>,
    indexed: usize,
}

impl PageIndex {
    /// An index that is yet to be [built](Self::build_some).
    pub fn new(contents: Arc<Contents>) -> PageIndex {
        PageIndex { contents, positions: HashMap::new(), indexed: 0 }
    }

    /// Returns whether the index is complete.
    pub fn build_some(&mut self) -> bool {
        for item in self.contents.items[self.indexed..].iter().take(ITEMS_A_STEP) {
            let pages = item.pages().unwrap_or_default();
            let samples = [pages.first(), pages.get(pages.len() / 2), pages.last()].into_iter().flatten();
            self.positions.extend(samples.map(|page| (page.address.hash, self.indexed)));
            self.indexed += 1;
        }
        self.indexed == self.contents.items.len()
    }

    /// For each of some neighbouring pages, its place and its bytes, if it is found here and intact.
    pub fn look_up(&self, hashes: &[PageHash]) -> Vec<Option<(Place, Bytes)>> {
        let hits = BTreeSet::from_iter(hashes.iter().filter_map(|hash| self.positions.get(hash)));
        let pages = hits.into_iter().flat_map(|&hit| self.contents.items[hit].pages().unwrap_or_default());
        let offered: HashMap<_, _> = pages.map(|page| (page.address.hash, page)).collect();
        let read = |hash| {
            let page = offered.get(hash)?;
            Some((Arc::new(page.clone()) as Place, page.read_here().ok()?))
        };
        hashes.iter().map(read).collect()
    }
}
