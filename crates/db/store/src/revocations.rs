//! The revocations that a store keeps *beside* its data folder, where a restore does not take them back.
//!
//! They are kept as a map that has nothing else but its impositions. A folder of format 11 may hold a map that a revoked
//! admin imposed, and in which she revoked others. Those revocations end when a map [disowns](ClusterMap::disowns) them.

use crate::Settings;
use crate::disk::{Folder, atomic_file};
use std::fs;
use std::path::PathBuf;
use tablestack_wire::cluster::ClusterMap;

fn file(settings: &Settings) -> PathBuf {
    settings.beside_data(".revocations")
}

fn read(settings: &Settings) -> ClusterMap {
    let kept = atomic_file::read::<(String, ClusterMap)>(&file(settings));
    let kept = kept.inspect_err(|error| tracing::warn!("{error}")).ok().flatten();
    kept.filter(|(cluster, _)| *cluster == settings.access.cluster).map(|(_, kept)| kept).unwrap_or_default()
}

/// Adds a map's revocations to those that are kept, and returns them all.
pub fn keep(settings: &Settings, map: &ClusterMap) -> ClusterMap {
    let before = read(settings);
    let mut kept = if map.disowns(&before) { ClusterMap::default() } else { before.clone() };
    if !map.revoked.is_subset(&kept.revoked) {
        kept.revoked.extend(&map.revoked);
        kept.impositions.retain(|it| !map.impositions.contains(it));
        kept.impositions.extend(&map.impositions);
    }
    if kept != before
        && let Err(error) = atomic_file::write(&file(settings), &(&settings.access.cluster, &kept))
    {
        tracing::warn!("{error}; so a restore would make this store forget which credentials are revoked");
    }
    kept
}

/// The store's folder is of another history than the cluster, or may be.
pub fn forget(settings: &Settings) {
    let _ = fs::remove_file(file(settings));
}

/// The kept revocations, if the data folder's map lacks some, with the stores of that map.
pub fn undone_revocations(settings: &Settings) -> Option<ClusterMap> {
    let map =
        Folder::peek(&settings.data).ok().and_then(|(_, map)| map).unwrap_or_else(|| settings.map.clone());
    let kept = read(settings);
    (!kept.revoked.is_subset(&map.revoked)).then_some(ClusterMap { stores: map.stores, ..kept })
}
