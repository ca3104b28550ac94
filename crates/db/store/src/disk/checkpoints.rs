//! One partition's checkpoint: a manifest that lists its pages, most of them in earlier packs.
//!
//! A new checkpoint writes the pages that have changed, replaces the manifest, and only then deletes
//! the packs that it no longer needs. A crash at any point leaves one whole checkpoint.
//!
//! The manifest lists most pages by the bundle, and a start reads no bundle. So neither takes long, however much is stored.

use super::atomic_file;
use super::listing::exists;
use super::packs::{
    BundleAddress, Contents, MOST_VAIN_SEARCHES, Pack, PackReader, PackWriter, Packs, PageAddress,
};
use crate::error::{At, Result, StoreError};
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, mem};
use tablestack_net::private;
use tablestack_replica::Mark;
use tablestack_tables::Persist;
use tablestack_wire::Since;

pub const MANIFEST: &str = "manifest";
/// While this file exists, a start checks every page.
const SUSPECT: &str = "suspect";
/// A start also checks every page of a checkpoint that is no larger than this, since that takes only a moment.
const CHECKED_BYTES: u64 = 16 << 20;
/// A pack with fewer live bytes is merged into the next, so that packs stay few.
const SMALLEST_PACK_BYTES: u64 = 256 << 10;

#[derive(Serialize, Deserialize)]
struct Manifest {
    mark: Mark,
    pages: Vec<PageAddress>,
    /// Each with the number of `pages` that precede it.
    #[serde(with = "Since::<12>")]
    bundles: Vec<(usize, BundleAddress)>,
}

pub struct Checkpoints {
    packs: Arc<Packs>,
    mark: Option<Mark>,
    saved: Saved,
    /// Packs that must stay although `saved` lacks them, since the manifest on the disk is unknown.
    in_doubt: Vec<Arc<Pack>>,
    /// Whether damage has been found, and not yet mended.
    is_damaged: bool,
}

/// The latest checkpoint.
#[derive(Clone, Default)]
pub struct Saved {
    pub contents: Arc<Contents>,
    /// The size of its pages.
    pub bytes: u64,
    /// The size of the pages that loading it must read.
    pub unbundled_bytes: u64,
    /// How many of its pages are damaged here, and were found on no other replica.
    pub lost_pages: u64,
}

impl Saved {
    /// Whether it has lost pages, and has looked for each of them on the other replicas.
    pub fn has_sought_in_vain(&self) -> bool {
        (1..MOST_VAIN_SEARCHES).contains(&self.lost_pages)
    }

    fn new(contents: Contents, lost_pages: u64) -> Saved {
        let (bytes, unbundled_bytes) = (contents.bytes(), contents.unbundled_bytes());
        Saved { contents: contents.into(), bytes, unbundled_bytes, lost_pages }
    }
}

impl Checkpoints {
    /// Opens the folder, and loads its checkpoint into `blank` if it has one.
    pub fn open<T: Persist>(folder: PathBuf, mut blank: T) -> Result<(Checkpoints, Option<(Mark, T)>)> {
        private::create_folder(&folder).at(&folder)?;
        // A killed store may have replaced the manifest without syncing its name.
        private::sync_folder(&folder).at(&folder)?;
        let checkpoints = Checkpoints::look_into(&folder)?;
        let Some(mark) = checkpoints.mark.clone() else { return Ok((checkpoints, None)) };
        let (Saved { contents, bytes, .. }, suspect) = (&checkpoints.saved, folder.join(SUSPECT));
        if exists(&suspect)? || *bytes <= CHECKED_BYTES {
            contents.check(drop)?;
            let _ = fs::remove_file(suspect);
        }
        let mut pages = PackReader::new(contents.clone());
        blank.load(&mut pages).map_err(|error| pages.explain(&folder, error))?;
        checkpoints.packs.close_files();
        checkpoints.packs.delete_unused()?;
        Ok((checkpoints, Some((mark, blank))))
    }

    /// This changes nothing.
    fn look_into(folder: &Path) -> Result<Checkpoints> {
        let manifest = atomic_file::read(&folder.join(MANIFEST))?;
        let (packs, found) = Packs::open(folder)?;
        let Some(Manifest { mark, pages, bundles }) = manifest else {
            // Without a manifest nothing says which packs are unused, and it may yet be put back.
            let (saved, in_doubt) = (Saved::default(), found.into_values().collect());
            return Ok(Checkpoints { packs, mark: None, saved, in_doubt, is_damaged: false });
        };
        let saved = Saved::new(Contents::from_addresses((pages, bundles), &packs, &found)?, 0);
        Ok(Checkpoints { packs, mark: Some(mark), saved, in_doubt: Vec::new(), is_damaged: false })
    }

    /// The last entry that the folder's checkpoint covers, or 0. This changes nothing.
    pub fn index_in(folder: &Path) -> Result<u64> {
        Ok(atomic_file::read::<Manifest>(&folder.join(MANIFEST))?.map_or(0, |manifest| manifest.mark.index))
    }

    /// The pages of the folder's checkpoint. This changes nothing.
    pub fn pages_in(folder: &Path) -> Result<PackReader> {
        Ok(PackReader::new(Checkpoints::look_into(folder)?.saved.contents))
    }

    /// Has the next start check every page of the folder's checkpoint.
    pub fn check_at_next_start(folder: &Path) -> Result<()> {
        private::write(&folder.join(SUSPECT), b"").at(folder)
    }

    pub fn write(&mut self, mark: &Mark, tables: &impl Persist) -> Result<()> {
        self.write_within(mark, tables, u64::MAX)
    }

    /// Writes no more than `room` bytes of pages that have not changed, apart from those of damaged packs.
    pub fn write_within(&mut self, mark: &Mark, tables: &impl Persist, room: u64) -> Result<()> {
        self.retire_sparse_packs(room);
        let (folder, mut writer) = (self.packs.folder(), PackWriter::new(self.packs.clone()));
        tables.save(&mut writer);
        let lost_pages = writer.lost_pages();
        let contents = writer.close()?;
        private::sync_folder(folder).at(folder)?;
        // A write that fails may still have replaced the manifest.
        self.in_doubt.extend(contents.live_bytes().map(|(pack, _)| pack.clone()));
        let (pages, bundles) = contents.addresses();
        atomic_file::write(&folder.join(MANIFEST), &Manifest { mark: mark.clone(), pages, bundles })?;
        (self.mark, self.saved, self.in_doubt) =
            (Some(mark.clone()), Saved::new(contents, lost_pages), Vec::new());
        if lost_pages > 0 {
            tracing::error!(
                "{lost_pages} pages in {} are damaged, and no other replica has sent them",
                folder.display()
            );
        } else if mem::take(&mut self.is_damaged) {
            tracing::warn!("mended the checkpoint in {}", folder.display());
        }
        self.packs.delete_unused()?;
        self.add_parity();
        Ok(())
    }

    /// Where no other replica could mend a page, parity must. If it cannot be written now, the next checkpoint tries again.
    pub fn add_parity(&self) {
        if self.packs.mender.get().is_some_and(|mender| !mender.keeps_peers())
            && let Err(error) = self.saved.contents.live_bytes().try_for_each(|(pack, _)| pack.add_parity())
        {
            tracing::warn!("a checkpoint has no parity: {error}");
        }
    }

    /// A disk for the pages of another store's checkpoint. They count for nothing until their tables are [written](Self::write),
    /// which then leaves them where they are.
    pub fn receiver(&mut self) -> PackWriter {
        if self.mark.is_none() {
            // These may be left from a transfer that a crash has ended.
            self.in_doubt.clear();
        }
        PackWriter::new(self.packs.clone())
    }

    /// Checks that a start would find the manifest.
    pub fn check_manifest(&mut self) -> Result<()> {
        let path = self.packs.folder().join(MANIFEST);
        let checked = match atomic_file::read::<Manifest>(&path) {
            Ok(None) if self.mark.is_some() => Err(StoreError::damaged(&path, "it is missing")),
            found => found.map(drop),
        };
        checked.inspect_err(|_| self.is_damaged = true)
    }

    /// Deletes the checkpoint, durably.
    pub fn clear(&mut self) -> Result<()> {
        let folder = self.packs.folder();
        if self.mark.take().is_some() {
            fs::remove_file(folder.join(MANIFEST)).at(folder)?;
            private::sync_folder(folder).at(folder)?;
        }
        (self.saved, self.in_doubt) = Default::default();
        self.packs.delete_unused()
    }

    /// The pages of a checkpoint, if it is the latest.
    pub fn pages(&self, mark: &Mark) -> Option<PackReader> {
        (self.mark() == Some(mark)).then(|| PackReader::new(self.saved.contents.clone()))
    }

    pub fn mark(&self) -> Option<&Mark> {
        self.mark.as_ref()
    }

    pub fn saved(&self) -> &Saved {
        &self.saved
    }

    pub fn packs(&self) -> &Arc<Packs> {
        &self.packs
    }

    /// The size of the latest checkpoint's packs, with the pages that it does not use.
    pub fn disk_bytes(&self) -> u64 {
        self.saved.contents.live_bytes().map(|(pack, _)| pack.size()).sum()
    }

    /// Has the pages of packs that are less than half live written again, which frees those packs, as far as there is `room`.
    fn retire_sparse_packs(&mut self, mut room: u64) {
        for (pack, live) in self.saved.contents.live_bytes() {
            self.is_damaged |= pack.is_damaged();
            if live < SMALLEST_PACK_BYTES.max(pack.size() / 2) && live <= room {
                room -= live;
                pack.retire();
            }
        }
    }
}
