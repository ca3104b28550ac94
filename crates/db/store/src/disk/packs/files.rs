//! The packs of one partition, as files. Any thread may read them.

use super::parity;
use crate::disk::bad_pages;
use crate::disk::listing::list;
use crate::error::{At, Result, StoreError, is_unreadable};
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use rustix::fs::Advice;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::num::NonZeroU64;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{fmt, io, mem};
use tablestack_tables::PageId;
use tablestack_wire::{Since, codec};
use xxhash_rust::xxh3::xxh3_64;

/// The most packs of one partition that are kept open for reading.
const OPEN_PACKS: usize = 16;

/// Where a page is. Pack numbers are never reused, so its place is also its name.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PageAddress {
    pub pack: u32,
    pub offset: u32,
    pub hash: PageHash,
    /// The page's size before compression.
    #[serde(with = "Since::<12>")]
    pub encoded_len: u32,
}

/// What a page holds. Equal rows are packed to equal bytes, so this names the page on every replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PageHash {
    pub len: u32,
    /// An XXH3 with the top bit set. Format 11 wrote a CRC-32 here, which has the same encoding.
    checksum: u64,
}

impl PageAddress {
    pub fn id(self) -> PageId {
        PageId(u64::from(self.pack) << 32 | u64::from(self.offset))
    }
}

impl PageHash {
    pub fn of(bytes: &[u8]) -> PageHash {
        PageHash { len: bytes.len() as u32, checksum: xxh3_64(bytes) | 1 << 63 }
    }

    pub fn is_of(self, bytes: &[u8]) -> bool {
        match u32::try_from(self.checksum) {
            Ok(crc) => codec::checksum(bytes) == crc,
            Err(_) => PageHash::of(bytes) == self,
        }
    }
}

/// What a running store does about a page that cannot be read.
pub trait Mender: Send + Sync {
    /// Whether the partition has other replicas, and is not about to lose them.
    fn keeps_peers(&self) -> bool;

    /// Whether every other replica has answered each [`fetch`](Self::fetch) that has failed within this time.
    fn were_all_heard(&self, _within: Duration) -> bool {
        false
    }

    /// Asks the other replicas for the page, once.
    fn fetch(&self, page: PageHash) -> Option<Bytes>;

    /// For a reader that cannot go on without the page. This returns only if another `attempt` is worth making.
    fn wait_or_give_up(&self, attempt: u32, error: StoreError);
}

#[derive(Default)]
pub struct Packs {
    folder: PathBuf,
    next_number: AtomicU32,
    /// The most recently opened is last.
    open: Mutex<VecDeque<(u32, Arc<File>)>>,
    /// The packs to which nothing refers any more.
    unused: Mutex<Vec<u32>>,
    pub mender: OnceLock<Box<dyn Mender>>,
    /// How many evicted pages have been read back.
    pub reads: AtomicU64,
}

/// The file stays for as long as this value lives.
pub struct Pack {
    pub number: u32,
    pub(super) packs: Arc<Packs>,
    pub(super) tail: RwLock<Tail>,
    /// Whether checkpoints are to copy its pages, so that it can go.
    is_retired: AtomicBool,
    is_damaged: AtomicBool,
    has_parity: AtomicBool,
}

pub type ByNumber = BTreeMap<u32, Arc<Pack>>;

/// What the writer has yet to give to the file. A page may be evicted and read back even before that.
#[derive(Default)]
pub(super) struct Tail {
    pub offset: u32,
    pub bytes: Vec<u8>,
}

impl Packs {
    /// Also returns the packs that the folder has.
    pub fn open(folder: &Path) -> Result<(Arc<Packs>, ByNumber)> {
        let packs = Arc::new(Packs { folder: folder.into(), ..Packs::default() });
        let mut found = BTreeMap::new();
        for (number, path) in list(folder, |name| name.strip_suffix(".pack")?.parse::<u32>().ok())? {
            let size = path.metadata().at(&path)?.len().try_into().unwrap_or(u32::MAX);
            packs.next_number.fetch_max(number + 1, Relaxed);
            let pack = packs.pack(number, size);
            pack.has_parity.store(parity::path_for(&path).exists(), Relaxed);
            found.insert(number, pack);
        }
        Ok((packs, found))
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    pub(super) fn begin_pack(self: &Arc<Self>) -> Arc<Pack> {
        self.pack(self.next_number.fetch_add(1, Relaxed), 0)
    }

    fn pack(self: &Arc<Self>, number: u32, size: u32) -> Arc<Pack> {
        let tail = Tail { offset: size, bytes: Vec::new() }.into();
        Arc::new(Pack {
            number,
            packs: self.clone(),
            tail,
            is_retired: false.into(),
            is_damaged: false.into(),
            has_parity: false.into(),
        })
    }

    /// Deleting takes long, so it is not left to whichever thread drops the last page of a pack.
    pub fn delete_unused(&self) -> Result<()> {
        let unused = mem::take(&mut *self.unused.lock());
        for number in unused {
            self.open.lock().retain(|&(open, _)| open != number);
            let parity = parity::path_for(&self.path(number));
            for path in [parity.with_added_extension("draft"), parity, self.path(number)] {
                match fs::remove_file(&path) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    removed => removed.at(&path)?,
                }
            }
        }
        Ok(())
    }

    /// Has later reads go by name, so that they notice a pack that somebody else has deleted or replaced.
    pub fn close_files(&self) {
        let _closed_outside_the_lock = mem::take(&mut *self.open.lock());
    }

    pub(super) fn path(&self, number: u32) -> PathBuf {
        self.folder.join(format!("{number}.pack"))
    }

    fn file(&self, number: u32) -> Result<Arc<File>> {
        if let Some((_, file)) = self.open.lock().iter().rfind(|&&(open, _)| open == number) {
            return Ok(file.clone());
        }
        let path = self.path(number);
        let file = Arc::new(File::open(&path).at(&path)?);
        let mut open = self.open.lock();
        if open.len() >= OPEN_PACKS {
            open.pop_front();
        }
        open.push_back((number, file.clone()));
        Ok(file)
    }
}

impl Pack {
    pub fn path(&self) -> PathBuf {
        self.packs.path(self.number)
    }

    pub fn size(&self) -> u64 {
        let tail = self.tail.read();
        u64::from(tail.offset) + tail.bytes.len() as u64
    }

    pub fn retire(&self) {
        self.is_retired.store(true, Relaxed);
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Relaxed)
    }

    /// Gives a finished pack its parity, unless it has that already.
    pub fn add_parity(&self) -> Result<()> {
        if !self.has_parity.load(Relaxed) && !self.is_damaged() {
            parity::write(&self.path(), self.size() as usize).at(&self.path())?;
            self.has_parity.store(true, Relaxed);
        }
        Ok(())
    }

    /// Whether a new checkpoint in `packs` may refer to this pack.
    pub(super) fn is_keepable_in(&self, packs: &Arc<Packs>) -> bool {
        Arc::ptr_eq(&self.packs, packs) && !self.is_retired.load(Relaxed) && !self.is_damaged()
    }

    /// Reads a page and checks it. Damage marks the whole pack, whose pages the next checkpoint then copies.
    pub(super) fn read(&self, page: PageAddress) -> Result<Bytes> {
        let read = self.read_unchecked(page).and_then(|bytes| match page.hash.is_of(&bytes) {
            true => Ok(bytes.into()),
            false => Err(StoreError::damaged(&self.path(), "a page does not match its checksum")),
        });
        read.or_else(|error| {
            let is_news = error.is_damage() && !self.is_damaged.swap(true, Relaxed);
            if is_news && self.packs.mender.get().is_some() {
                tracing::error!("{error}; a new checkpoint will take its place");
            }
            let (offset, len) = (page.offset as usize, page.hash.len as usize);
            parity::rebuild(&self.path(), offset, len, |bytes| page.hash.is_of(bytes))
                .map(Bytes::from)
                .ok_or(error)
        })
    }

    fn read_unchecked(&self, page: PageAddress) -> Result<Vec<u8>> {
        let (tail, len) = (self.tail.read(), page.hash.len as usize);
        if let Some(start) = page.offset.checked_sub(tail.offset) {
            return Ok(tail.bytes.get(start as usize..start as usize + len).unwrap_or_default().into());
        }
        drop(tail);
        let mut bytes = vec![0; len];
        let (file, path) = (self.packs.file(self.number)?, self.path());
        match bad_pages::insist(&path, || file.read_exact_at(&mut bytes, page.offset.into())).at(&path)? {
            Err(error) if is_unreadable(&error) || error.kind() == io::ErrorKind::UnexpectedEof => {
                Err(StoreError::damaged(&path, error))
            }
            read => read.map(|()| bytes).at(&path),
        }
    }

    pub(super) fn fetch_ahead(&self, page: PageAddress) {
        if let Ok(file) = self.packs.file(self.number) {
            let len = NonZeroU64::new(page.hash.len.into());
            let _ = rustix::fs::fadvise(file, page.offset.into(), len, Advice::WillNeed);
        }
    }
}

impl Drop for Pack {
    fn drop(&mut self) {
        self.packs.unused.lock().push(self.number);
    }
}

impl fmt::Debug for Pack {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.path().fmt(f)
    }
}
