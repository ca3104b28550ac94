//! A holder's disk: a folder with one sparse file for each volume.
//!
//! Blocks are written and read directly, around the page cache. Finding, clearing and later dropping a page of the cache
//! costs more than writing it, and most copies are never read. A direct read also sees what the disk really has.

use super::bad_pages;
use super::listing::list;
use crate::error::{At, Result, is_unreadable};
use bytes::Bytes;
use rustix::fs::{FallocateFlags, OFlags, SeekFrom};
use rustix::io::Errno;
use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind, IoSlice};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tablestack_holder::{Disk, Pending, Room};
use tablestack_net::private;
use tablestack_wire::limits::BLOCK_ALIGNMENT;
use tablestack_wire::volumes::VolumeId;
use tokio::sync::Semaphore;

const VOLUMES: &str = "volumes";
/// A direct transfer must begin and end on a multiple of this, in the file and in memory.
const PAGE: usize = BLOCK_ALIGNMENT as usize;
/// So many neighbouring blocks are joined into one write.
const BLOCKS_A_WRITE: usize = 32;
/// The threads that may wait for this disk. The runtime has others, for those who need no disk.
const THREADS: usize = 32;
/// Many small volumes can use up the inodes before the bytes. A store's logs and checkpoints need some.
const SPARE_INODES: u64 = 4096;

pub struct VolumeFiles {
    folder: Arc<VolumeFolder>,
    threads: Semaphore,
}

struct VolumeFolder {
    path: PathBuf,
    /// It is kept open, so that a name can be synced even while descriptors are short.
    handle: File,
}

/// Where a volume's file is, in a store's or a holder's data folder.
pub fn path_of(data: &Path, volume: VolumeId) -> PathBuf {
    data.join(VOLUMES).join(volume.to_string())
}

impl VolumeFiles {
    pub fn open(data: &Path) -> Result<VolumeFiles> {
        let path = data.join(VOLUMES);
        let handle = private::create_folder(&path).and_then(|()| File::open(&path)).at(&path)?;
        Ok(VolumeFiles { folder: VolumeFolder { path, handle }.into(), threads: Semaphore::new(THREADS) })
    }

    fn on_thread<T: Send + 'static>(
        &self,
        work: impl FnOnce(&VolumeFolder) -> io::Result<T> + Send + 'static,
    ) -> Pending<'_, T> {
        Box::pin(async move {
            let (_thread, folder) = (self.threads.acquire().await, self.folder.clone());
            // The thread is refused only while the process ends.
            let done = tokio::task::spawn_blocking(move || work(&folder)).await;
            done.map_err(|error| io::Error::new(ErrorKind::ResourceBusy, error))?.map_err(classify)
        })
    }
}

impl Disk for VolumeFiles {
    fn list(&self) -> Pending<'_, Vec<(VolumeId, u64)>> {
        self.on_thread(|folder| {
            let files = list(&folder.path, |name| name.parse().ok()).map_err(io::Error::other)?;
            files.into_iter().map(|(volume, path)| Ok((volume, path.metadata()?.blocks() * 512))).collect()
        })
    }

    fn save(&self, volume: VolumeId, blocks: Vec<(u32, Bytes)>) -> Pending<'_, ()> {
        self.on_thread(move |folder| folder.save(volume, &blocks))
    }

    fn read(&self, volume: VolumeId, range: Range<u32>) -> Pending<'_, Bytes> {
        self.on_thread(move |folder| folder.read(volume, range.start as usize..range.end as usize))
    }

    fn occupied(&self, volume: VolumeId) -> Pending<'_, Vec<Range<u32>>> {
        self.on_thread(move |folder| {
            if_found(File::open(folder.path_of(volume)).and_then(|file| parts(&file)))
        })
    }

    fn punch(&self, volume: VolumeId, ranges: Vec<Range<u32>>) -> Pending<'_, ()> {
        self.on_thread(move |folder| {
            let file = OpenOptions::new().write(true).open(folder.path_of(volume));
            if_found(file.and_then(|file| ranges.into_iter().try_for_each(|range| punch(&file, range))))
        })
    }

    fn delete(&self, volume: VolumeId) -> Pending<'_, ()> {
        // The deletion need not be durable. A file that comes back is reviewed again.
        self.on_thread(move |folder| if_found(fs::remove_file(folder.path_of(volume))))
    }

    fn room(&self) -> Pending<'_, Room> {
        Box::pin(async {
            let disk = rustix::fs::fstatvfs(&self.folder.handle)?;
            // Some file systems count no inodes.
            let lacks_inodes = disk.f_files > 0 && disk.f_favail < SPARE_INODES.min(disk.f_files / 16);
            let free = if lacks_inodes { 0 } else { disk.f_bavail * disk.f_frsize };
            Ok(Room { free, size: disk.f_blocks.saturating_mul(disk.f_frsize) })
        })
    }
}

impl VolumeFolder {
    fn path_of(&self, volume: VolumeId) -> PathBuf {
        self.path.join(volume.to_string())
    }

    fn save(&self, volume: VolumeId, blocks: &[(u32, Bytes)]) -> io::Result<()> {
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(true).mode(0o600);
        let path = self.path_of(volume);
        // Whoever makes a file syncs its name too. An earlier run may not have got so far, hence the sync without blocks.
        let needs_name = blocks.is_empty() || !path.exists();
        if volume.lock == 0 {
            // The blocks of format 11 share pages with their neighbours, so they must not be padded.
            let file = options.open(&path)?;
            blocks.iter().try_for_each(|(offset, bytes)| {
                bad_pages::write_over(&file, &path, (*offset).into(), bytes)
            })?;
            file.sync_data()?;
        } else {
            directly(&options, &path, |file| write_padded(file, blocks).and_then(|()| file.sync_data()))?;
        }
        if needs_name { self.handle.sync_all() } else { Ok(()) }
    }

    fn read(&self, volume: VolumeId, range: Range<usize>) -> io::Result<Bytes> {
        let pages = range.start / PAGE * PAGE..range.end.next_multiple_of(PAGE);
        let mut buffer = vec![0; pages.len() + PAGE];
        let start = buffer.as_ptr().align_offset(PAGE);
        let (into, path) = (&mut buffer[start..][..pages.len()], self.path_of(volume));
        let read =
            || directly(OpenOptions::new().read(true), &path, |file| read_up_to_end(file, pages.start, into));
        match bad_pages::insist(&path, read)? {
            Err(error) if is_unreadable(&error) => {
                tracing::warn!("a part of {} cannot be read: {error}", path.display());
                bad_pages::read_around(&File::open(&path)?, pages.start as u64, into)?;
            }
            read => if_found(read)?,
        }
        let start = start + range.start - pages.start;
        Ok(Bytes::from(buffer).slice(start..start + range.len()))
    }
}

/// Does `work` on a file around the page cache, or else through it, if the file system has no direct transfers.
fn directly(
    options: &OpenOptions,
    path: &Path,
    mut work: impl FnMut(&File) -> io::Result<()>,
) -> io::Result<()> {
    let direct = options.clone().custom_flags(OFlags::DIRECT.bits() as i32).open(path);
    match direct.and_then(|file| work(&file)) {
        Err(error) if error.kind() == ErrorKind::InvalidInput => work(&options.open(path)?),
        done => done,
    }
}

fn write_padded(file: &File, blocks: &[(u32, Bytes)]) -> io::Result<()> {
    // A large block arrives on a page boundary of memory, so only its last page needs a copy.
    let ready = |bytes: &Bytes| {
        if bytes.as_ptr().addr().is_multiple_of(PAGE) { bytes.len() / PAGE * PAGE } else { 0 }
    };
    let padded = |bytes: &Bytes| bytes.len().next_multiple_of(PAGE);
    let runs =
        blocks.chunk_by(|(offset, bytes), (next, _)| *offset as usize + padded(bytes) == *next as usize);
    for run in runs.flat_map(|run| run.chunks(BLOCKS_A_WRITE)) {
        // The buffer never grows, so its bytes stay aligned from `start` on.
        let copied: usize = run.iter().map(|(_, bytes)| padded(bytes) - ready(bytes)).sum();
        let mut buffer = Vec::<u8>::with_capacity(PAGE + copied);
        let start = buffer.as_ptr().align_offset(PAGE);
        buffer.resize(start, 0);
        for (_, bytes) in run {
            buffer.extend_from_slice(&bytes[ready(bytes)..]);
            buffer.resize(buffer.len() + padded(bytes) - bytes.len(), 0);
        }
        let (mut copies, mut slices) = (&buffer[start..], Vec::new());
        for (_, bytes) in run {
            let (copy, rest) = copies.split_at(padded(bytes) - ready(bytes));
            slices.extend(
                [&bytes[..ready(bytes)], copy].into_iter().filter(|it| !it.is_empty()).map(IoSlice::new),
            );
            copies = rest;
        }
        write_slices(file, &mut slices, run[0].0.into())?;
    }
    Ok(())
}

fn write_slices(file: &File, mut slices: &mut [IoSlice], mut offset: u64) -> io::Result<()> {
    while !slices.is_empty() {
        let written = rustix::io::retry_on_intr(|| rustix::io::pwritev(file, slices, offset))?;
        if written == 0 {
            return Err(ErrorKind::WriteZero.into());
        }
        IoSlice::advance_slices(&mut slices, written);
        offset += written as u64;
    }
    Ok(())
}

fn read_up_to_end(file: &File, offset: usize, into: &mut [u8]) -> io::Result<()> {
    let mut filled = 0;
    // Only the file's end makes a read stop within a page, and a direct read could not go on from there.
    while filled < into.len() && filled.is_multiple_of(PAGE) {
        match file.read_at(&mut into[filled..], (offset + filled) as u64) {
            Ok(0) => break,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            read => filled += read?,
        }
    }
    Ok(())
}

/// The parts of a file that are not holes.
fn parts(file: &File) -> io::Result<Vec<Range<u32>>> {
    let (mut parts, mut end) = (Vec::new(), 0);
    let narrow = |offset: u64| offset.try_into().unwrap_or(u32::MAX);
    loop {
        let start = match rustix::fs::seek(file, SeekFrom::Data(end)) {
            Err(Errno::NXIO) => return Ok(parts),
            start => start?,
        };
        end = rustix::fs::seek(file, SeekFrom::Hole(start))?;
        parts.push(narrow(start)..narrow(end));
    }
}

fn punch(file: &File, range: Range<u32>) -> io::Result<()> {
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    match rustix::fs::fallocate(file, flags, range.start.into(), range.len() as u64) {
        // Such a file system gets its space back only when the whole volume dies.
        Err(Errno::OPNOTSUPP) => Ok(()),
        punched => Ok(punched?),
    }
}

fn if_found<T: Default>(outcome: io::Result<T>) -> io::Result<T> {
    outcome.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(T::default()) } else { Err(error) })
}

/// Gives the errors that a holder outlives the kinds by which it knows them.
fn classify(error: io::Error) -> io::Error {
    match Errno::from_io_error(&error) {
        Some(Errno::DQUOT) => io::Error::new(ErrorKind::StorageFull, error),
        Some(Errno::MFILE | Errno::NFILE) => io::Error::new(ErrorKind::ResourceBusy, error),
        _ => error,
    }
}
