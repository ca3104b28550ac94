//! A holder's disk: a folder with one sparse file for each volume.
//!
//! Blocks are written and read directly, around the page cache. Finding, clearing and later dropping a page of the cache
//! costs more than writing it, and most copies are never read. A direct read also sees what the disk really has.

use super::bad_pages;
use super::direct::{Reading, Writing};
use super::listing::list;
use crate::error::{At, Result, is_unreadable};
use bytes::Bytes;
use lru::LruCache;
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, OFlags, SeekFrom};
use rustix::io::Errno;
use std::fs::{self, File, Metadata, OpenOptions};
use std::io::{self, ErrorKind};
use std::num::NonZeroUsize;
use std::ops::Range;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tablestack_holder::{Disk, Pending, Room};
use tablestack_net::{most_kept_files, private};
use tablestack_wire::volumes::VolumeId;
use tokio::sync::Semaphore;

const VOLUMES: &str = "volumes";
/// So many files stay open after a save. The next save closes those that have had none for so long.
const MOST_KEPT: usize = 1024;
const KEPT_FOR: Duration = Duration::from_secs(10);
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
    kept: Mutex<LruCache<VolumeId, Kept>>,
}

/// A file that has lately been saved to. While it is open, ext4 keeps room for it, so its blocks stay neighbours on the disk.
struct Kept {
    file: File,
    identity: (u64, u64),
    used_at: Instant,
}

/// Where a volume's file is, in a store's or a holder's data folder.
pub fn path_of(data: &Path, volume: VolumeId) -> PathBuf {
    data.join(VOLUMES).join(volume.to_string())
}

impl VolumeFiles {
    pub fn open(data: &Path) -> Result<VolumeFiles> {
        let path = data.join(VOLUMES);
        let handle = private::create_folder(&path).and_then(|()| File::open(&path)).at(&path)?;
        // A store's other files need most of that share.
        let most = NonZeroUsize::new(MOST_KEPT.min(most_kept_files() / 4)).unwrap_or(NonZeroUsize::MIN);
        let kept = LruCache::new(most).into();
        Ok(VolumeFiles {
            folder: VolumeFolder { path, handle, kept }.into(),
            threads: Semaphore::new(THREADS),
        })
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
        let writing = Writing::new(blocks);
        self.on_thread(move |folder| folder.save(volume, writing))
    }

    fn read(&self, volume: VolumeId, range: Range<u32>) -> Pending<'_, Bytes> {
        let reading = Reading::new(range);
        self.on_thread(move |folder| folder.read(volume, reading))
    }

    fn occupied(&self, volume: VolumeId) -> Pending<'_, Vec<Range<u32>>> {
        self.on_thread(move |folder| {
            if_found(File::open(folder.path_of(volume)).and_then(|file| parts(&file)))
        })
    }

    fn punch(&self, volume: VolumeId, ranges: Vec<Range<u32>>) -> Pending<'_, ()> {
        self.on_thread(move |folder| {
            let file = OpenOptions::new().write(true).open(folder.path_of(volume));
            if_found(file.and_then(|file| {
                ranges.into_iter().try_for_each(|range| punch(&file, range))?;
                // A hole can move the map of the file's other bytes. Without a journal, a power cut would then lose them.
                file.sync_all()
            }))
        })
    }

    fn delete(&self, volume: VolumeId) -> Pending<'_, ()> {
        self.on_thread(move |folder| folder.delete(volume))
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

    fn save(&self, volume: VolumeId, mut writing: Writing) -> io::Result<()> {
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(true).mode(0o600);
        let path = self.path_of(volume);
        let named = path.metadata().ok().as_ref().map(identity);
        // Whoever makes a file syncs its name too. An earlier run may not have got so far, hence the sync without blocks.
        let needs_name = writing.blocks.is_empty() || named.is_none();
        if volume.lock == 0 {
            // The blocks of format 11 share pages with their neighbours, so they must not be padded.
            let file = options.open(&path)?;
            writing.blocks.iter().try_for_each(|(offset, bytes)| {
                bad_pages::write_over(&file, &path, (*offset).into(), bytes)
            })?;
            file.sync_data()?;
        } else {
            let mut write = |file: &File| writing.write_to(file).and_then(|()| file.sync_data());
            // A file that has been deleted or replaced under the holder must take no block.
            let kept = self.kept.lock().pop(&volume);
            let kept = kept.filter(|kept| Some(kept.identity) == named);
            let (file, identity) = match kept.map(|kept| write(&kept.file).map(|()| kept)) {
                Some(Ok(kept)) => (kept.file, kept.identity),
                Some(Err(error)) if error.kind() != ErrorKind::InvalidInput => return Err(error),
                // A disk with large sectors takes only some writes directly.
                _ => {
                    let file = directly(&options, &path, write)?;
                    file.metadata().map(|about| (file, identity(&about)))?
                }
            };
            self.keep(volume, Kept { file, identity, used_at: Instant::now() });
        }
        if needs_name { self.handle.sync_all() } else { Ok(()) }
    }

    fn keep(&self, volume: VolumeId, file: Kept) {
        // Closing may take time, so these outlive the lock.
        let (mut closed, mut kept) = (Vec::new(), self.kept.lock());
        closed.extend(kept.push(volume, file));
        while kept.peek_lru().is_some_and(|(_, oldest)| oldest.used_at.elapsed() > KEPT_FOR) {
            closed.extend(kept.pop_lru());
        }
    }

    fn read(&self, volume: VolumeId, mut reading: Reading) -> io::Result<Bytes> {
        let path = self.path_of(volume);
        let read =
            || directly(OpenOptions::new().read(true), &path, |file| reading.read_from(file)).map(drop);
        match bad_pages::insist(&path, read)? {
            Err(error) if is_unreadable(&error) => {
                tracing::warn!("a part of {} cannot be read: {error}", path.display());
                bad_pages::read_around(&File::open(&path)?, reading.pages.start as u64, reading.room())?;
            }
            read => if_found(read)?,
        }
        Ok(reading.into_bytes())
    }

    fn delete(&self, volume: VolumeId) -> io::Result<()> {
        let _closed = self.kept.lock().pop(&volume);
        // The deletion need not be durable. A file that comes back is reviewed again.
        if_found(fs::remove_file(self.path_of(volume)))
    }
}

fn identity(file: &Metadata) -> (u64, u64) {
    (file.dev(), file.ino())
}

/// Does `work` on a file around the page cache, or else through it, if the file system has no direct transfers. Returns the
/// file on which it has succeeded.
fn directly(
    options: &OpenOptions,
    path: &Path,
    mut work: impl FnMut(&File) -> io::Result<()>,
) -> io::Result<File> {
    let mut attempt = |options: &OpenOptions| options.open(path).and_then(|file| work(&file).map(|()| file));
    match attempt(options.clone().custom_flags(OFlags::DIRECT.bits() as i32)) {
        Err(error) if error.kind() == ErrorKind::InvalidInput => attempt(options),
        done => done,
    }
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
