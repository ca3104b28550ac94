//! A folder of segments: a sparse file for each, with every byte at its address. Any thread may use it.

use super::bad_pages;
use super::listing::list;
use crate::error::{At, Result, is_unreadable};
use parking_lot::{Mutex, RwLock};
use rustix::fs::{Advice, FallocateFlags, SeekFrom};
use rustix::io::{ReadWriteFlags, pwritev, retry_on_intr};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, OpenOptions};
use std::io::{self, IoSlice, IoSliceMut};
use std::mem;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tablestack_net::{most_kept_files, private};
use tablestack_wire::content::{Address, Extent, Segment};

const SEGMENT: &str = "segment";
pub const DISK_BLOCK_BYTES: u64 = 4 << 10;

/// A range of one segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub address: Address,
    pub len: u32,
}

impl Span {
    pub fn range(self) -> Range<u64> {
        let start = u64::from(self.address.offset);
        start..start + u64::from(self.len)
    }

    pub(super) fn whole(segment: Segment) -> Span {
        Span { address: Address { segment, offset: 0 }, len: u32::MAX }
    }

    /// The address after its last byte. A client may ask for a span that ends beyond any segment.
    pub(super) fn end(self) -> Address {
        Address { offset: self.address.offset.saturating_add(self.len), ..self.address }
    }

    pub(super) fn addresses(self) -> Range<Address> {
        self.address..self.end()
    }

    /// The part of it that is in a range, unless that is empty.
    pub(super) fn within(self, range: Range<Address>) -> Option<Span> {
        let (address, end) = (self.address.max(range.start), self.end().min(range.end));
        (address < end).then(|| Span { address, len: end.offset - address.offset })
    }

    /// What is left of it on either side of a part.
    pub(super) fn around(self, part: Span) -> impl Iterator<Item = Span> {
        [self.address..part.address, part.end()..self.end()]
            .into_iter()
            .filter_map(move |side| self.within(side))
    }
}

impl From<Extent> for Span {
    fn from(Extent { address, len, .. }: Extent) -> Span {
        Span { address, len }
    }
}

pub struct Segments {
    folder: PathBuf,
    /// The most files that are kept open for reading.
    most_open: usize,
    state: Mutex<State>,
    /// Shared while a segment is opened, and held alone while one is deleted. Or the handle of a deleted file could be
    /// kept, and later be written to.
    naming: RwLock<()>,
    /// Held through a sync, so that a second one cannot return before the first has finished.
    syncing: Mutex<()>,
}

#[derive(Default)]
struct State {
    open: BTreeMap<Segment, Kept>,
    unsynced: BTreeMap<Segment, Arc<File>>,
    unsynced_bytes: u64,
    /// The segments in which all that earlier incarnations wrote is known to be on the disk.
    settled: BTreeSet<Segment>,
    /// Whether a file may have been made since the folder was last synced.
    new_names: bool,
}

/// How many files all the process's segments keep open for reading.
static KEPT: AtomicUsize = AtomicUsize::new(0);

/// One of those.
struct Kept(Arc<File>);

impl Kept {
    fn new(file: File) -> Kept {
        KEPT.fetch_add(1, Relaxed);
        Kept(file.into())
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        KEPT.fetch_sub(1, Relaxed);
    }
}

impl Segments {
    pub fn open(folder: PathBuf, most_open: usize) -> Result<Segments> {
        private::create_folder(&folder).at(&folder)?;
        Ok(Segments {
            folder,
            most_open,
            state: Mutex::default(),
            naming: RwLock::default(),
            syncing: Mutex::default(),
        })
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// The bytes are readable at once, and durable after the next [`sync`](Self::sync).
    pub fn write(&self, address: Address, bytes: &[u8]) -> Result<()> {
        let file = self.file(address.segment, true).at(&self.folder)?;
        file.write_all_at(bytes, address.offset.into()).at(&self.folder)?;
        let mut state = self.state.lock();
        state.unsynced.insert(address.segment, file);
        state.unsynced_bytes += bytes.len() as u64;
        // A file that was closed to make room stays open until it is synced.
        let has_too_many = state.unsynced.len() > state.open.len().max(1);
        drop(state);
        if has_too_many { self.sync() } else { Ok(()) }
    }

    /// Whether a read of this range fails as on a bad sector.
    pub fn is_unreadable(&self, address: Address, len: usize) -> bool {
        let read = |file: Arc<File>| file.read_exact_at(&mut vec![0; len], address.offset.into());
        // An append fails on what precedes it in its page.
        let before = |file: Arc<File>| file.read_exact_at(&mut [0], address.offset.saturating_sub(1).into());
        let file = || self.file(address.segment, false);
        [file().and_then(before), file().and_then(read)]
            .iter()
            .any(|it| it.as_ref().is_err_and(is_unreadable))
    }

    /// Writes several pieces, end to end, in blocks that nothing has been written to.
    pub fn write_new(&self, address: Address, pieces: &[&[u8]]) -> Result<()> {
        let file = self.file(address.segment, true).at(&self.folder)?;
        let mut slices = Vec::from_iter(pieces.iter().map(|piece| IoSlice::new(piece)));
        let (mut left, mut offset) = (&mut slices[..], address.offset.into());
        while !left.is_empty() {
            let written = retry_on_intr(|| pwritev(&file, left, offset)).at(&self.folder)?;
            IoSlice::advance_slices(&mut left, written);
            offset += written as u64;
        }
        self.state.lock().unsynced.insert(address.segment, file);
        Ok(())
    }

    pub fn unsynced_bytes(&self) -> u64 {
        self.state.lock().unsynced_bytes
    }

    pub fn sync(&self) -> Result<()> {
        let syncing = self.syncing.lock();
        let mut state = self.state.lock();
        state.unsynced_bytes = 0;
        let (files, new_names) = (mem::take(&mut state.unsynced), mem::take(&mut state.new_names));
        drop(state);
        let synced = files.values().try_for_each(|file| file.sync_data());
        let synced =
            synced.and_then(|()| if new_names { private::sync_folder(&self.folder) } else { Ok(()) });
        if synced.is_err() {
            // The system reports a lost write only once, so a later sync would seem to succeed. So the lock stays held,
            // and no sync returns in the moment before this error stops the store.
            mem::forget(syncing);
        }
        synced.at(&self.folder)
    }

    /// Makes sure that what is read of a segment from now on is on the disk, or will be after the next sync, whichever
    /// incarnation of the store wrote it. Returns whether there is such a segment.
    pub fn settle(&self, segment: Segment) -> Result<bool> {
        let file = match self.file(segment, false) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(false),
            file => file.at(&self.folder)?,
        };
        if self.state.lock().settled.contains(&segment) {
            return Ok(true);
        }
        self.state.lock().unsynced.insert(segment, file.clone());
        self.sync()?;
        // After a sync that failed, the cache may hold bytes that the disk never got.
        let _ = rustix::fs::fadvise(file, 0, None, Advice::DontNeed);
        self.state.lock().settled.insert(segment);
        Ok(true)
    }

    /// Whatever was released, was never written, or is on a bad sector stays zero.
    pub fn read(&self, address: Address, zeros: &mut [u8]) -> Result<()> {
        let file = match self.file(address.segment, false) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            file => file.at(&self.folder)?,
        };
        let path = self.path(address.segment, SEGMENT);
        match bad_pages::insist(&path, || file.read_exact_at(zeros, address.offset.into())).at(&path)? {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(()),
            Err(error) if is_unreadable(&error) => {
                tracing::warn!("a part of {} cannot be read: {error}", path.display());
                bad_pages::read_around(&*file, address.offset.into(), zeros).map(drop).at(&path)
            }
            read => read.at(&self.folder),
        }
    }

    /// Reads only if that needs no wait for the disk.
    pub fn read_cached(&self, address: Address, bytes: &mut [u8]) -> Option<()> {
        let file = self.state.lock().open.get(&address.segment)?.0.clone();
        let buffers = &mut [IoSliceMut::new(bytes)];
        let read = rustix::io::preadv2(file, buffers, address.offset.into(), ReadWriteFlags::NOWAIT).ok()?;
        (read == bytes.len()).then_some(())
    }

    /// Frees the disk space of all in one segment that is not in `live`, up to an offset if one is given.
    pub fn release_in(&self, segment: Segment, below: Option<u32>, live: &[Span]) -> Result<()> {
        let path = self.path(segment, SEGMENT);
        if below.is_none() && live.is_empty() {
            return self.delete(segment).map(drop).at(&path);
        }
        let file = match self.file(segment, false) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            file => file.at(&path)?,
        };
        let size = file.metadata().at(&path)?.len().next_multiple_of(DISK_BLOCK_BYTES);
        let (end, mut dead_from) = (below.map_or(size, u64::from), 0);
        for span in live {
            punch(&file, dead_from..span.range().start.min(end)).at(&path)?;
            dead_from = dead_from.max(span.range().end);
        }
        punch(&file, dead_from..end).at(&path)?;
        // A hole can move the map of the live bytes. Another descriptor leaves any lost write for the writer to hear of.
        File::open(&path).as_ref().unwrap_or(&file).sync_all().at(&path)
    }

    pub fn disk_bytes(&self) -> Result<u64> {
        let sizes = self.segments()?.into_iter().filter_map(|(_, path)| path.metadata().ok());
        Ok(sizes.map(|size| size.blocks() * 512).sum())
    }

    /// Deletes segments for as long as `permit` gives a guard, which is held while one is deleted.
    pub fn clear<Guard>(&self, permit: impl Fn() -> Option<Guard>) -> Result<()> {
        for (segment, path) in self.segments()? {
            let Some(guard) = permit() else { break };
            let _closed_outside_the_guard = self.delete(segment).at(&path)?;
            drop(guard);
        }
        Ok(())
    }

    /// Has later reads and writes go by name, so that they notice a segment that somebody else has deleted or replaced.
    pub fn close(&self) {
        let _closed_outside_the_lock = mem::take(&mut self.state.lock().open);
    }

    /// Returns the file's handle. Its space is freed when that is closed, which takes long and holds no lock.
    fn delete(&self, segment: Segment) -> io::Result<Option<File>> {
        let (path, _naming) = (self.path(segment, SEGMENT), self.naming.write());
        let file = File::open(&path).ok();
        match fs::remove_file(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            removed => removed?,
        }
        let mut state = self.state.lock();
        state.settled.remove(&segment);
        state.unsynced.remove(&segment);
        state.open.remove(&segment);
        Ok(file)
    }

    /// The segments' files, in order.
    pub fn segments(&self) -> Result<Vec<(Segment, PathBuf)>> {
        let mut segments = list(&self.folder, |name| parse_name(name, SEGMENT))?;
        segments.sort_unstable();
        Ok(segments)
    }

    pub fn path(&self, segment: Segment, extension: &str) -> PathBuf {
        self.folder.join(format!("{}-{}.{extension}", segment.term, segment.number))
    }

    fn file(&self, segment: Segment, create: bool) -> io::Result<Arc<File>> {
        if let Some(Kept(file)) = self.state.lock().open.get(&segment) {
            return Ok(file.clone());
        }
        let (path, _naming) = (self.path(segment, SEGMENT), self.naming.read());
        let file = OpenOptions::new().read(true).write(true).create(create).mode(0o600).open(path)?;
        let mut state = self.state.lock();
        // Whoever made the file, another thread or a store that was killed, may not have synced its name.
        state.new_names = true;
        if state.open.len() >= self.most_open || KEPT.load(Relaxed) >= most_kept_files() {
            state.open.pop_first();
        }
        Ok(state.open.entry(segment).or_insert(Kept::new(file)).0.clone())
    }
}

pub fn parse_name(name: &str, extension: &str) -> Option<Segment> {
    let (term, number) = name.strip_suffix(extension)?.strip_suffix('.')?.split_once('-')?;
    Some(Segment { term: term.parse().ok()?, number: number.parse().ok()? })
}

/// Frees the whole disk blocks within a range, if that has not been done.
fn punch(file: &File, range: Range<u64>) -> io::Result<()> {
    let start = range.start.next_multiple_of(DISK_BLOCK_BYTES);
    let end = range.end / DISK_BLOCK_BYTES * DISK_BLOCK_BYTES;
    if end <= start || !rustix::fs::seek(file, SeekFrom::Data(start)).is_ok_and(|data| data < end) {
        return Ok(());
    }
    match rustix::fs::fallocate(
        file,
        FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE,
        start,
        end - start,
    ) {
        // Such a file system gets its space back only when the whole segment dies.
        Err(rustix::io::Errno::OPNOTSUPP) => Ok(()),
        punched => Ok(punched?),
    }
}
