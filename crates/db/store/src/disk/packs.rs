//! Packs: the files that hold checkpoints' pages, end to end. A pack is written once and never changed.

use crate::error::{At, Result, StoreError};
use rustix::fs::Advice;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap};
use std::fs::{File, OpenOptions};
use std::io::Write;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::vec;
use tablestack_tables::{LoadError, PageId, Sink, Source};
use tablestack_wire::codec;

/// A pack takes no more pages once it is this large.
const PACK_BYTES: u32 = 64 << 20;
/// Pages are synced this many bytes at a time, so that a log's sync never queues behind more.
const FLUSH_BYTES: usize = 2 << 20;

/// Where a page is. Pack numbers are never reused, so its place is also its name.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PageAddress {
    pub pack: u32,
    pub offset: u32,
    pub len: u32,
    pub checksum: u32,
}

impl PageAddress {
    pub fn id(self) -> PageId {
        PageId(u64::from(self.pack) << 32 | u64::from(self.offset))
    }
}

fn path(folder: &Path, pack: u32) -> PathBuf {
    folder.join(format!("{pack}.pack"))
}

pub fn parse_name(name: &str) -> Option<u32> {
    name.strip_suffix(".pack")?.parse().ok()
}

/// Writes the new pages of one checkpoint, and lists all of them.
pub struct PackWriter<'a> {
    folder: &'a Path,
    /// The earlier pages that may stay where they are.
    keepable: HashMap<PageId, PageAddress>,
    pages: Vec<PageAddress>,
    pack: u32,
    file: Option<File>,
    offset: u32,
    buffer: Vec<u8>,
    outcome: Result<()>,
}

impl<'a> PackWriter<'a> {
    pub fn new(folder: &'a Path, first_pack: u32, keepable: HashMap<PageId, PageAddress>) -> Self {
        let (pages, buffer) = (Vec::new(), Vec::new());
        PackWriter {
            folder,
            keepable,
            pages,
            pack: first_pack,
            file: None,
            offset: 0,
            buffer,
            outcome: Ok(()),
        }
    }

    /// Returns the checkpoint's pages, which are synced, and the next unused pack number.
    pub fn close(mut self) -> Result<(Vec<PageAddress>, u32)> {
        self.flush();
        self.outcome.map(|()| (self.pages, self.pack + 1))
    }

    fn flush(&mut self) {
        if self.outcome.is_ok() && !self.buffer.is_empty() {
            let path = path(self.folder, self.pack);
            self.outcome = self.write_buffer(&path).at(&path);
        }
        self.buffer.clear();
    }

    fn write_buffer(&mut self, path: &Path) -> std::io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?),
        };
        file.write_all(&self.buffer)?;
        file.sync_data()?;
        // The tables have these very rows, so caching them would be a waste.
        let _ = rustix::fs::fadvise(file, 0, None, Advice::DontNeed);
        Ok(())
    }
}

impl Sink for PackWriter<'_> {
    fn put(&mut self, bytes: &[u8]) -> PageId {
        if self.offset >= PACK_BYTES {
            self.flush();
            (self.pack, self.file, self.offset) = (self.pack + 1, None, 0);
        }
        let (len, checksum) = (bytes.len() as u32, codec::checksum(bytes));
        let place = PageAddress { pack: self.pack, offset: self.offset, len, checksum };
        self.pages.push(place);
        self.buffer.extend_from_slice(bytes);
        self.offset += len;
        if self.buffer.len() >= FLUSH_BYTES {
            self.flush();
        }
        place.id()
    }

    fn keep(&mut self, ids: &[PageId]) -> bool {
        let has_all = ids.iter().all(|id| self.keepable.contains_key(id));
        if has_all {
            self.pages.extend(ids.iter().map(|id| self.keepable[id]));
        }
        has_all
    }
}

/// Reads the pages of one checkpoint. It holds their packs open, so it does not matter if a later checkpoint deletes
/// them.
pub struct PackReader {
    folder: PathBuf,
    packs: BTreeMap<u32, File>,
    pages: vec::IntoIter<PageAddress>,
    buffer: Vec<u8>,
}

impl PackReader {
    pub fn open(folder: &Path, pages: Vec<PageAddress>) -> Result<PackReader> {
        let mut packs = BTreeMap::new();
        for page in &pages {
            if let std::collections::btree_map::Entry::Vacant(slot) = packs.entry(page.pack) {
                let path = path(folder, page.pack);
                slot.insert(File::open(&path).at(&path)?);
            }
        }
        Ok(PackReader { folder: folder.into(), packs, pages: pages.into_iter(), buffer: Vec::new() })
    }

    pub fn unread_bytes(&self) -> u64 {
        self.pages.as_slice().iter().map(|page| u64::from(page.len)).sum()
    }

    pub fn next(&mut self) -> Result<Option<(PageId, &[u8])>> {
        let Some(page) = self.pages.next() else { return Ok(None) };
        self.buffer.resize(page.len as usize, 0);
        let why = match self.packs[&page.pack].read_exact_at(&mut self.buffer, page.offset.into()) {
            Ok(()) if codec::checksum(&self.buffer) == page.checksum => {
                return Ok(Some((page.id(), &self.buffer)));
            }
            Ok(()) => "a page does not match its checksum".into(),
            Err(error) => error.to_string(),
        };
        Err(StoreError::damaged(&path(&self.folder, page.pack), why))
    }
}

impl Source for PackReader {
    fn next_page(&mut self) -> Result<(PageId, &[u8]), LoadError> {
        let page = self.next().map_err(|error| LoadError::Damaged(error.to_string()))?;
        page.ok_or_else(|| LoadError::Damaged("it ends early".into()))
    }
}
