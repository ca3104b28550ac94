//! The shared blobs: files that take the blobs of many partitions end to end, so that one sync serves them all.
//!
//! No place is ever used twice. Each [blob log](super::blob_log) remembers which places are its own, and *claims* them
//! again at a start. What nobody claims is freed a little later, since neighbours tend to die at about the same time.

use super::segments::{DISK_BLOCK_BYTES, Segments, Span};
use crate::error::Result;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::path::PathBuf;
use std::time::{Duration, Instant};
use tablestack_wire::content::{Address, Segment};

/// A file takes no more blobs once it is this large.
const FILE_BYTES: u32 = 256 << 20;
const OPEN_FILES: usize = 256;

pub struct SharedBlobs {
    pub(super) files: Segments,
    state: Mutex<State>,
}

struct State {
    next: Address,
    claims: BTreeMap<Address, u32>,
    /// The files that may have something to free, and since when.
    untidy: BTreeMap<Segment, Instant>,
}

impl State {
    fn close_file(&mut self) {
        self.next.segment.number += 1;
        self.next.offset = 0;
    }
}

impl SharedBlobs {
    pub fn open(folder: PathBuf) -> Result<SharedBlobs> {
        let files = Segments::open(folder, OPEN_FILES)?;
        let untidy =
            BTreeMap::from_iter(files.segments()?.into_iter().map(|(file, _)| (file, Instant::now())));
        // An old entry may still name a file that is gone. So each start draws the numbers of its files.
        let term = untidy.keys().next_back().map_or(0, |last| last.term.saturating_add(1));
        let segment = Segment { term, number: RandomState::new().hash_one(term) as u32 / 2 };
        let state = State { next: Address { segment, offset: 0 }, claims: BTreeMap::new(), untidy };
        Ok(SharedBlobs { files, state: state.into() })
    }

    /// Writes blobs end to end, syncs them, and claims them. Returns where the first is.
    pub fn save(&self, blobs: &[&[u8]]) -> Result<Address> {
        let len = blobs.iter().map(|blob| blob.len() as u32).sum();
        let mut state = self.state.lock();
        let place = state.next;
        state.claims.insert(place, len);
        // No block is written twice.
        state.next.offset += len.next_multiple_of(DISK_BLOCK_BYTES as u32);
        if state.next.offset >= FILE_BYTES {
            state.close_file();
        }
        drop(state);
        self.files.write_new(place, blobs)?;
        self.files.sync().map(|()| place)
    }

    pub(super) fn claim(&self, span: Span) {
        self.state.lock().claims.insert(span.address, span.len);
    }

    /// Claims all that no blob log has claimed of the files that were there at the start, and returns it. A list or a log
    /// that has gone missing may have named some of it.
    pub fn claim_the_rest(&self) -> Vec<Span> {
        let mut state = self.state.lock();
        let mut rest = Vec::new();
        for file in
            state.untidy.keys().filter(|it| it.term != state.next.segment.term).map(|&it| Span::whole(it))
        {
            let mut from = file.address;
            for (&address, &len) in state.claims.range(file.addresses()) {
                rest.extend(file.within(from..address));
                from = from.max(Span { address, len }.end());
            }
            rest.extend(file.within(from..file.end()));
        }
        state.claims.extend(rest.iter().map(|span| (span.address, span.len)));
        rest
    }

    /// Gives up a claim, or a part of one.
    pub fn free(&self, span: Span) {
        let mut state = self.state.lock();
        let claim =
            state.claims.range(..=span.address).next_back().map(|(&address, &len)| Span { address, len });
        let Some(claim) = claim.filter(|claim| span.end() <= claim.end()) else { return };
        state.claims.remove(&claim.address);
        state.claims.extend(claim.around(span).map(|rest| (rest.address, rest.len)));
        state.untidy.entry(span.address.segment).or_insert_with(Instant::now);
    }

    /// Gives back the disk under what is not claimed, in one file that has waited so long. Returns whether there was
    /// one. All blob logs must be open.
    pub fn tidy(&self, waited: Duration) -> Result<bool> {
        let mut state = self.state.lock();
        let due = state.untidy.extract_if(.., |_, since| since.elapsed() >= waited).next();
        let Some((segment, _)) = due else { return Ok(false) };
        let claims = state.claims.range(Span::whole(segment).addresses());
        let live = Vec::from_iter(claims.map(|(&address, &len)| Span { address, len }));
        let end = (state.next.segment == segment).then_some(state.next.offset);
        if live.is_empty() && end.is_some() {
            state.close_file();
        }
        drop(state);
        self.files.release_in(segment, end.filter(|_| !live.is_empty()), &live).map(|()| true)
    }
}
