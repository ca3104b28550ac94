//! Reading a whole backup against its checksums.

use crate::context::{Progress, in_parallel};
use crate::error::Result;
use crate::folder::{Contents, Folder, Manifest};
use crate::packs::PackReader;
use std::path::Path;

const PARTITIONS_AT_ONCE: usize = 4;

/// Needs no cluster, and changes nothing.
pub fn check(path: &Path, progress: &dyn Progress) -> Result<Contents> {
    let folder = Folder::for_reading(path)?;
    let manifest = folder.manifest()?;
    read_through(&folder, &manifest, progress).map(|()| manifest.contents())
}

pub(crate) fn read_through(folder: &Folder, manifest: &Manifest, progress: &dyn Progress) -> Result<()> {
    progress.begin("checking the backup", Some(manifest.contents().bytes()));
    let checked = in_parallel(&manifest.parts, PARTITIONS_AT_ONCE, |(&partition, part)| {
        let (index, mut packs) = (folder.index(partition, part)?, PackReader::new(&folder.of(partition)));
        for page in &index.pages {
            progress.advance(packs.page(page)?.len() as u64);
        }
        for value in index.blobs.iter().chain(&index.blocks) {
            progress.advance(packs.value(value)?.len() as u64);
        }
        Ok(())
    });
    checked.map(drop)
}
