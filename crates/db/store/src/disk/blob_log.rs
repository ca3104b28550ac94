//! One partition's blob log.
//!
//! A byte is in the partition's own [segments](super::segments), at its address, unless a *piece* covers that address. A
//! piece is a range that lies among the [shared blobs](super::shared_blobs). Each segment's pieces are listed in a file
//! beside it. That list is written only by a sync, and until then the log's entries say where their blobs are.
//!
//! The blob log knows nothing of what it holds. Rows have the checksums, and the database says what is live.
//! Any thread may use it, and no reader waits for a writer.
//!
//! Keeping large values out of the tables like this is key-value separation (Lu et al., "WiscKey", 2016). Unlike in
//! WiscKey, live blobs never move: space comes back by punching holes and deleting dead files.

use super::atomic_file;
use super::listing::list;
use super::segments::{self, DISK_BLOCK_BYTES, Segments, Span};
use super::shared_blobs::SharedBlobs;
use crate::error::{At, Result, StoreError, is_unreadable};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io, mem};
use tablestack_net::private;
use tablestack_wire::content::{Address, Segment};

/// The most segments of one blob log that are kept open for reading.
const OPEN_SEGMENTS: usize = 64;
const GENTLE_BYTES: u64 = 4 << 20;
const PLACES: &str = "places";
pub const ALL_ADDRESSES: Range<Address> = Address { segment: Segment { term: 0, number: 0 }, offset: 0 }
    ..Address { segment: Segment { term: u32::MAX, number: u32::MAX }, offset: u32::MAX };

/// A segment's pieces: the offset of each, and its place among the shared blobs.
type Places = Vec<(u32, Span)>;

pub struct BlobLog {
    own: Segments,
    shared: Arc<SharedBlobs>,
    state: Mutex<State>,
    /// Held while the lists of pieces are written.
    syncing: Mutex<()>,
}

#[derive(Default)]
struct State {
    pieces: BTreeMap<Address, Span>,
    /// The segments whose lists are out of date.
    changed: BTreeSet<Segment>,
    /// These stay claimed until no list on the disk has them.
    freed: Vec<Span>,
    /// What has been written over pieces since the last sync.
    mended_bytes: u64,
}

impl State {
    /// The pieces that reach into a range, each with its place.
    fn touching(&self, range: Range<Address>) -> impl Iterator<Item = (Span, Address)> {
        let first =
            self.pieces.range(..=range.start).next_back().map_or(range.start, |(&address, _)| address);
        let pieces = self.pieces.range(first..).take_while(move |(address, _)| **address < range.end);
        let pieces = pieces.map(|(&address, place)| (Span { address, len: place.len }, place.address));
        pieces.filter(move |(piece, _)| piece.end() > range.start)
    }

    /// Cuts a span into parts, each with its place if a piece covers it.
    fn locate(&self, span: Span) -> Vec<(Span, Option<Address>)> {
        let (mut parts, mut from) = (Vec::new(), span.address);
        for (piece, place) in self.touching(span.addresses()) {
            let Some(part) = piece.within(span.addresses()) else { continue };
            parts.extend(span.within(from..part.address).map(|before| (before, None)));
            parts.push((part, Some(moved(part, piece, place).address)));
            from = part.end();
        }
        parts.extend(span.within(from..span.end()).map(|rest| (rest, None)));
        parts
    }

    /// Takes a range out of the pieces. A piece is not split for less than could be freed.
    fn cut(&mut self, range: Range<Address>) {
        self.cut_from(range, DISK_BLOCK_BYTES);
    }

    fn cut_from(&mut self, range: Range<Address>, least_bytes: u64) {
        for (piece, place) in Vec::from_iter(self.touching(range.clone())) {
            let is_worth_it = |dead: &Span| *dead == piece || u64::from(dead.len) >= least_bytes;
            let Some(dead) = piece.within(range.clone()).filter(is_worth_it) else { continue };
            self.pieces.remove(&piece.address);
            self.pieces.extend(piece.around(dead).map(|rest| (rest.address, moved(rest, piece, place))));
            self.freed.push(moved(dead, piece, place));
            self.changed.insert(piece.address.segment);
        }
    }

    fn places(&self, segment: Segment) -> Places {
        let pieces = self.pieces.range(Span::whole(segment).addresses());
        pieces.map(|(address, &place)| (address.offset, place)).collect()
    }

    fn first_segment_from(&self, from: Address) -> Option<Segment> {
        self.pieces.range(from..).next().map(|(address, _)| address.segment)
    }
}

/// Where a part of a piece is, if the piece is at `place`.
fn moved(part: Span, piece: Span, place: Address) -> Span {
    let offset = place.offset + (part.address.offset - piece.address.offset);
    Span { address: Address { offset, ..place }, len: part.len }
}

impl BlobLog {
    /// `tolerate` says whether the partition can do without a list that cannot be read.
    pub fn open(
        folder: PathBuf,
        shared: Arc<SharedBlobs>,
        tolerate: impl Fn(StoreError) -> Result<()>,
    ) -> Result<BlobLog> {
        let (own, mut state) = (Segments::open(folder, OPEN_SEGMENTS)?, State::default());
        for (segment, path) in list(own.folder(), |name| segments::parse_name(name, PLACES))? {
            match atomic_file::read::<Places>(&path) {
                Ok(places) => {
                    let places = places.into_iter().flatten().inspect(|&(_, place)| shared.claim(place));
                    state.pieces.extend(places.map(|(offset, place)| (Address { segment, offset }, place)));
                }
                // The refill finds that those bytes are missing.
                Err(error) => {
                    tolerate(error)?;
                    state.changed.insert(segment);
                }
            }
        }
        Ok(BlobLog { own, shared, state: state.into(), syncing: Mutex::default() })
    }

    pub fn folder(&self) -> &Path {
        self.own.folder()
    }

    /// Whether no piece covers any of the span.
    pub(super) fn is_unplaced(&self, span: Span) -> bool {
        self.state.lock().touching(span.addresses()).next().is_none()
    }

    /// Notes that an [unplaced](Self::is_unplaced) span is among the shared blobs, synced and claimed.
    pub(super) fn place(&self, span: Span, place: Address) {
        let mut state = self.state.lock();
        state.pieces.insert(span.address, Span { address: place, ..span });
        state.changed.insert(span.address.segment);
    }

    /// The same at a start, for an entry of the log. What the lists already have is no older, and stays.
    pub(super) fn place_again(&self, span: Span, place: Address) {
        let parts = self.state.lock().locate(span);
        for (part, _) in parts.into_iter().filter(|(_, listed)| listed.is_none()) {
            self.shared.claim(moved(part, span, place));
            self.place(part, moved(part, span, place).address);
        }
    }

    /// The parts of a span: the files that have each, its address in those, and its range within the span.
    fn parts(&self, span: Span) -> impl Iterator<Item = (&Segments, Address, Range<usize>)> {
        let parts = self.state.lock().locate(span);
        parts.into_iter().map(move |(part, place)| {
            let start = (part.address.offset - span.address.offset) as usize;
            let (files, address) =
                place.map_or((&self.own, part.address), |place| (&self.shared.files, place));
            (files, address, start..start + part.len as usize)
        })
    }

    /// The bytes are readable at once, and durable after the next [`sync`](Self::sync).
    pub fn write(&self, address: Address, bytes: &[u8]) -> Result<()> {
        for (files, place, range) in self.parts(Span { address, len: bytes.len() as u32 }) {
            match files.write(place, &bytes[range.clone()]) {
                Err(StoreError::Disk { cause, .. })
                    if is_unreadable(&cause) && files.is_unreadable(place, range.len()) =>
                {
                    return self.write_elsewhere(address, bytes);
                }
                written => written?,
            }
            if !std::ptr::eq(files, &self.own) {
                self.state.lock().mended_bytes += range.len() as u64;
            }
        }
        Ok(())
    }

    /// A part of a bad page cannot be written without wiping the rest, which may yet be readable. So the bytes become a piece.
    fn write_elsewhere(&self, address: Address, bytes: &[u8]) -> Result<()> {
        let (span, place) = (Span { address, len: bytes.len() as u32 }, self.shared.save(&[bytes])?);
        let mut state = self.state.lock();
        state.cut_from(span.addresses(), 0);
        state.pieces.insert(address, Span { address: place, ..span });
        state.changed.insert(address.segment);
        drop(state);
        // No entry of the log knows of this place.
        self.sync()
    }

    /// Writes a part of a long transfer, which syncs as it goes, so that a log's sync never queues
    /// behind much of it.
    pub fn write_gently(&self, address: Address, bytes: &[u8]) -> Result<()> {
        self.write(address, bytes)?;
        if self.unsynced_bytes() >= GENTLE_BYTES { self.sync() } else { Ok(()) }
    }

    pub fn unsynced_bytes(&self) -> u64 {
        self.own.unsynced_bytes() + self.state.lock().mended_bytes
    }

    pub fn sync(&self) -> Result<()> {
        let syncing = self.syncing.lock();
        // After a failure the lock stays held, so that no later sync seems to succeed before the store stops.
        self.sync_alone().inspect_err(|_| mem::forget(syncing))
    }

    /// Syncs what has been written, but not the lists of pieces.
    pub(super) fn sync_bytes(&self) -> Result<()> {
        self.state.lock().mended_bytes = 0;
        self.own.sync()?;
        self.shared.files.sync()
    }

    fn sync_alone(&self) -> Result<()> {
        let mut state = self.state.lock();
        let lists =
            Vec::from_iter(mem::take(&mut state.changed).into_iter().map(|it| (it, state.places(it))));
        let freed = mem::take(&mut state.freed);
        drop(state);
        self.sync_bytes()?;
        for (segment, places) in &lists {
            let path = self.own.path(*segment, PLACES);
            if !places.is_empty() {
                atomic_file::write(&path, places)?;
            } else if let Err(error) = fs::remove_file(&path)
                && error.kind() != io::ErrorKind::NotFound
            {
                return Err(error).at(&path);
            }
        }
        if lists.iter().any(|(_, places)| places.is_empty()) {
            private::sync_folder(self.folder()).at(self.folder())?;
        }
        freed.into_iter().for_each(|place| self.shared.free(place));
        Ok(())
    }

    /// Makes sure that what is read of a segment from now on is on the disk, or will be after the next sync, whichever
    /// incarnation of the store wrote it. Returns whether the segment has any bytes.
    pub fn settle(&self, segment: Segment) -> Result<bool> {
        let places = self.state.lock().places(segment);
        let shared = BTreeSet::from_iter(places.iter().map(|(_, place)| place.address.segment));
        shared.into_iter().try_for_each(|file| self.shared.files.settle(file).map(drop))?;
        Ok(self.own.settle(segment)? || !places.is_empty())
    }

    /// Whatever was released, was never written, or is on a bad sector reads as zeros.
    pub fn read(&self, span: Span) -> Result<Vec<u8>> {
        let mut bytes = vec![0; span.len as usize];
        self.parts(span).try_for_each(|(files, address, range)| files.read(address, &mut bytes[range]))?;
        Ok(bytes)
    }

    /// Reads only if that needs no wait for the disk.
    pub fn read_cached(&self, span: Span) -> Option<Vec<u8>> {
        let mut bytes = vec![0; span.len as usize];
        self.parts(span)
            .try_for_each(|(files, address, range)| files.read_cached(address, &mut bytes[range]))?;
        Some(bytes)
    }

    /// Frees the disk space of all that is before `below` and not in `live`, which must be in order of address.
    pub fn release(&self, below: Address, live: impl Iterator<Item = Span>) -> Result<()> {
        let mut runs: Vec<Span> = Vec::new();
        for span in live.take_while(|span| span.address < below) {
            match runs.last_mut().filter(|last| span.address <= last.end()) {
                Some(last) => last.len = last.len.max(span.end().offset - last.address.offset),
                None => runs.push(span),
            }
        }
        for (segment, _) in self.own.segments()?.into_iter().filter(|&(segment, _)| segment <= below.segment)
        {
            let later = &runs[runs.partition_point(|run| run.address.segment < segment)..];
            let within = &later[..later.partition_point(|run| run.address.segment == segment)];
            self.own.release_in(segment, (segment == below.segment).then_some(below.offset), within)?;
        }
        let starts = [ALL_ADDRESSES.start].into_iter().chain(runs.iter().map(|run| run.end()));
        let ends = runs.iter().map(|run| run.address).chain([below]);
        starts.zip(ends).for_each(|(start, end)| self.state.lock().cut(start..end));
        let has_freed = !self.state.lock().freed.is_empty();
        if has_freed { self.sync() } else { Ok(()) }
    }

    pub fn disk_bytes(&self) -> Result<u64> {
        let shared: u64 = self.state.lock().pieces.values().map(|place| u64::from(place.len)).sum();
        Ok(self.own.disk_bytes()? + shared)
    }

    pub fn is_empty(&self) -> Result<bool> {
        Ok(self.own.segments()?.is_empty() && self.state.lock().pieces.is_empty())
    }

    /// Deletes segments for as long as `permit` gives a guard, which is held while one is deleted.
    pub fn clear<Guard>(&self, permit: impl Fn() -> Option<Guard>) -> Result<()> {
        self.own.clear(&permit)?;
        if let Some(_guard) = permit() {
            self.state.lock().cut(ALL_ADDRESSES);
        }
        self.sync()
    }

    /// Copies the pieces into the partition's own segments, so that its folder is whole by itself.
    pub fn gather(&self) -> Result<()> {
        let pieces = Vec::from_iter(self.state.lock().touching(ALL_ADDRESSES));
        pieces.into_iter().try_for_each(|(piece, _)| self.own.write(piece.address, &self.read(piece)?))?;
        self.own.sync()?;
        self.state.lock().cut(ALL_ADDRESSES);
        self.sync()
    }

    /// Has later reads and writes go by name, so that they notice a file that somebody else has deleted or replaced.
    pub fn close_segments(&self) {
        self.own.close();
        self.shared.files.close();
    }

    /// Writes the lists of pieces again, if they are damaged.
    pub fn mend_lists(&self) -> Result<()> {
        let mut from = ALL_ADDRESSES.start;
        loop {
            let (_syncing, state) = (self.syncing.lock(), self.state.lock());
            let Some(segment) = state.first_segment_from(from) else { return Ok(()) };
            let saved = (!state.changed.contains(&segment)).then(|| state.places(segment));
            drop(state);
            saved.map_or(Ok(()), |places| atomic_file::mend(&self.own.path(segment, PLACES), &places))?;
            from = Span::whole(segment).end();
        }
    }
}
