//! One partition's checkpoint: a manifest that lists its pages, most of them in earlier packs.
//!
//! A new checkpoint writes the pages that have changed, replaces the manifest, and only then deletes
//! the packs that it no longer needs. A crash at any point leaves one whole checkpoint.

use super::atomic_file;
use super::listing::list;
use super::packs::{self, PackReader, PackWriter, PageAddress};
use crate::error::{At, Result, StoreError};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};
use std::{fs, mem};
use tablestack_net::private;
use tablestack_replica::Mark;
use tablestack_tables::{PageId, Persist};

pub const MANIFEST: &str = "manifest";
/// A pack with fewer live bytes is merged into the next, so that packs stay few.
const SMALLEST_PACK_BYTES: u64 = 256 << 10;

#[derive(Serialize, Deserialize)]
struct Manifest {
    mark: Mark,
    pages: Vec<PageAddress>,
}

pub struct Checkpoints {
    folder: PathBuf,
    latest: Option<Manifest>,
    next_pack: u32,
    /// Whether the latest checkpoint was found damaged, so that the next must reuse none of its pages.
    distrusted: bool,
}

impl Checkpoints {
    /// Opens the folder, and loads its checkpoint into `blank` if it has one.
    pub fn open<T: Persist>(folder: PathBuf, mut blank: T) -> Result<(Checkpoints, Option<(Mark, T)>)> {
        private::create_folder(&folder).at(&folder)?;
        // A killed store may have replaced the manifest without syncing its name.
        private::sync_folder(&folder).at(&folder)?;
        let latest = atomic_file::read::<Manifest>(&folder.join(MANIFEST))?;
        let load = |manifest: &Manifest| {
            let mut pages = PackReader::open(&folder, manifest.pages.clone())?;
            blank.load(&mut pages).map_err(|error| StoreError::damaged(&folder, error))?;
            Ok::<_, StoreError>((manifest.mark.clone(), blank))
        };
        let loaded = latest.as_ref().map(load).transpose()?;
        let mut checkpoints = Checkpoints { folder, latest, next_pack: 0, distrusted: false };
        // Without a manifest nothing says which packs are unused, and it may yet be put back.
        if loaded.is_some() {
            checkpoints.delete_unused_packs()?;
        }
        let packs = list(&checkpoints.folder, packs::parse_name)?;
        checkpoints.next_pack = packs.iter().map(|(pack, _)| pack + 1).max().unwrap_or(0);
        Ok((checkpoints, loaded))
    }

    /// The last entry that the folder's checkpoint covers, or 0. This changes nothing.
    pub fn index_in(folder: &Path) -> Result<u64> {
        Ok(atomic_file::read::<Manifest>(&folder.join(MANIFEST))?.map_or(0, |manifest| manifest.mark.index))
    }

    /// The pages of the folder's checkpoint. This changes nothing.
    pub fn pages_in(folder: &Path) -> Result<PackReader> {
        let manifest = atomic_file::read::<Manifest>(&folder.join(MANIFEST))?;
        PackReader::open(folder, manifest.map(|manifest| manifest.pages).unwrap_or_default())
    }

    pub fn write(&mut self, mark: &Mark, tables: &impl Persist) -> Result<()> {
        self.write_within(mark, tables, u64::MAX)
    }

    /// Writes no more than `room` bytes of pages that have not changed.
    pub fn write_within(&mut self, mark: &Mark, tables: &impl Persist, room: u64) -> Result<()> {
        let keepable = if self.distrusted { HashMap::new() } else { self.keepable(room)? };
        let mut writer = PackWriter::new(&self.folder, self.next_pack, keepable);
        tables.save(&mut writer);
        let (pages, next_pack) = writer.close()?;
        private::sync_folder(&self.folder).at(&self.folder)?;
        let manifest = Manifest { mark: mark.clone(), pages };
        atomic_file::write(&self.folder.join(MANIFEST), &manifest)?;
        (self.latest, self.next_pack) = (Some(manifest), next_pack);
        if mem::take(&mut self.distrusted) {
            tracing::warn!("mended the checkpoint in {}", self.folder.display());
        }
        self.delete_unused_packs()
    }

    /// Has the next checkpoint keep none of the pages of this one.
    pub fn distrust(&mut self) {
        self.distrusted = true;
    }

    /// The pages of the latest checkpoint, found from the disk as a start would find them.
    pub fn reopen(&self) -> Result<PackReader> {
        let path = self.folder.join(MANIFEST);
        match (atomic_file::read::<Manifest>(&path)?, &self.latest) {
            (None, Some(_)) => Err(StoreError::damaged(&path, "it is missing")),
            (found, _) => PackReader::open(&self.folder, found.map(|found| found.pages).unwrap_or_default()),
        }
    }

    /// Deletes the checkpoint, durably.
    pub fn clear(&mut self) -> Result<()> {
        if self.latest.take().is_some() {
            fs::remove_file(self.folder.join(MANIFEST)).at(&self.folder)?;
            private::sync_folder(&self.folder).at(&self.folder)?;
        }
        self.delete_unused_packs()
    }

    /// The pages of a checkpoint, if it is the latest.
    pub fn pages(&self, mark: &Mark) -> Result<Option<PackReader>> {
        let latest = self.latest.as_ref().filter(|latest| latest.mark == *mark);
        latest.map(|latest| PackReader::open(&self.folder, latest.pages.clone())).transpose()
    }

    pub fn mark(&self) -> Option<&Mark> {
        self.latest.as_ref().map(|latest| &latest.mark)
    }

    /// The size of the packs, with the pages that the latest checkpoint does not use.
    pub fn disk_bytes(&self) -> Result<u64> {
        let packs = list(&self.folder, packs::parse_name)?;
        packs.iter().map(|(_, path)| Ok(path.metadata().at(path)?.len())).sum()
    }

    /// The size of the latest checkpoint's pages.
    pub fn bytes(&self) -> u64 {
        self.latest_pages().map(|page| u64::from(page.len)).sum()
    }

    fn latest_pages(&self) -> impl Iterator<Item = &PageAddress> {
        self.latest.iter().flat_map(|latest| &latest.pages)
    }

    /// How much of each pack the latest checkpoint uses.
    fn live_bytes(&self) -> BTreeMap<u32, u64> {
        let mut live = BTreeMap::new();
        self.latest_pages().for_each(|page| *live.entry(page.pack).or_default() += u64::from(page.len));
        live
    }

    /// The pages of packs that are at least half live. The rest are written again, which frees their packs, as far as
    /// there is `room`.
    fn keepable(&self, mut room: u64) -> Result<HashMap<PageId, PageAddress>> {
        let live = self.live_bytes();
        let mut dense = Vec::new();
        for (pack, path) in list(&self.folder, packs::parse_name)? {
            let size = path.metadata().at(&path)?.len();
            match live.get(&pack) {
                Some(&live) if live >= SMALLEST_PACK_BYTES.max(size / 2) || live > room => dense.push(pack),
                Some(live) => room -= live,
                None => {}
            }
        }
        dense.sort_unstable();
        let pages = self.latest_pages().filter(|page| dense.binary_search(&page.pack).is_ok());
        Ok(pages.map(|&page| (page.id(), page)).collect())
    }

    fn delete_unused_packs(&self) -> Result<()> {
        let live = self.live_bytes();
        let mut packs = list(&self.folder, packs::parse_name)?;
        packs.retain(|(pack, _)| !live.contains_key(pack));
        packs.iter().try_for_each(|(_, path)| fs::remove_file(path).at(path))
    }
}
