//! The revocations that a store keeps *beside* its data folder, where a restore does not take them back.
//!
//! They are kept as a map that has nothing else but its impositions. A folder of format 11 may hold a map that a revoked
//! admin imposed, and in which she revoked others. Those revocations end when a map [disowns](ClusterMap::disowns) them.

use crate::Settings;
use crate::disk::{Folder, atomic_file};
use crate::error::{Result, StoreError};
use std::fs;
use std::path::PathBuf;
use tablestack_wire::Format;
use tablestack_wire::cluster::ClusterMap;

fn file(settings: &Settings) -> PathBuf {
    settings.beside_data(".revocations")
}

fn read(settings: &Settings) -> Result<ClusterMap> {
    let kept = atomic_file::read::<(String, ClusterMap)>(&file(settings));
    let (says, unless) =
        ("which credentials are revoked", "the data folder has not been put back from a copy");
    let kept = kept.map_err(|cause| StoreError::Unguarded { cause: cause.into(), says, unless })?;
    Ok(kept
        .filter(|(cluster, _)| *cluster == settings.access.cluster)
        .map(|(_, kept)| kept)
        .unwrap_or_default())
}

/// Adds a map's revocations to those that are kept, and returns them all.
pub fn keep(settings: &Settings, map: &ClusterMap) -> Result<ClusterMap> {
    let before = read(settings)?;
    let mut kept = if map.disowns(&before) { ClusterMap::default() } else { before.clone() };
    if !map.revoked.is_subset(&kept.revoked) {
        kept.revoked.extend(&map.revoked);
        kept.impositions.retain(|it| !map.impositions.contains(it));
        kept.impositions.extend(&map.impositions);
    }
    // The file outlasts a return to any earlier release, which must be able to read it.
    if (kept != before || atomic_file::format_of(&file(settings))? > Some(Format::OLDEST))
        && let Err(error) =
            Format::OLDEST.during(|| atomic_file::write(&file(settings), &(&settings.access.cluster, &kept)))
    {
        tracing::warn!("{error}; so a restore would make this store forget which credentials are revoked");
    }
    Ok(kept)
}

/// The store's folder is of another history than the cluster, or may be.
pub fn forget(settings: &Settings) {
    let _ = fs::remove_file(file(settings));
}

/// The kept revocations, if the data folder's map lacks some, with the stores of that map.
pub fn undone_revocations(settings: &Settings) -> Option<ClusterMap> {
    let map =
        Folder::peek(&settings.data).ok().and_then(|(_, map)| map).unwrap_or_else(|| settings.map.clone());
    // A store that cannot read them does not start.
    let kept = read(settings).ok()?;
    (!kept.revoked.is_subset(&map.revoked)).then_some(ClusterMap { stores: map.stores, ..kept })
}
