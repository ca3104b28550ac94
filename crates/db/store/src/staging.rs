//! The replicas that a [restore](tablestack_wire::backup) has staged, and the switch to them.
//!
//! They lie in `restore/PLAN/` within the data folder, which is laid out like the data folder itself. The map on the disk
//! decides: once it names that plan, the next start moves them into place. A crash at any point only repeats the rest.

use crate::disk::Folder;
use crate::error::{At, Result};
use std::fs;
use std::path::{Path, PathBuf};
use tablestack_net::private;
use tablestack_wire::cluster::ClusterMap;

const RESTORE: &str = "restore";

fn place_of(data: &Path, plan: u64) -> PathBuf {
    data.join(RESTORE).join(plan.to_string())
}

/// Makes an empty folder for a plan. Earlier plans can no longer be committed, so their folders go.
pub fn begin(data: &Path, plan: u64) -> Result<Folder> {
    for entry in fs::read_dir(data.join(RESTORE)).into_iter().flatten().flatten() {
        if entry.file_name().to_string_lossy().parse().is_ok_and(|other: u64| other < plan) {
            fs::remove_dir_all(entry.path()).at(&entry.path())?;
        }
    }
    Folder::lock(&place_of(data, plan))
}

pub fn sync(data: &Path) -> Result<()> {
    private::sync_tree(&data.join(RESTORE)).and_then(|()| private::sync_folder(data)).at(data)
}

/// Returns whether the store must start again once it has kept `next`, which then commits a restore.
///
/// A store that has staged nothing must not go on with its empty replicas either. It is given empty folders to switch
/// to, and catches up like a lost disk. A store that had no map of its own is such a disk already.
pub fn prepare_switch(data: &Path, kept: &ClusterMap, next: &ClusterMap) -> Result<bool> {
    let Some(plan) = next.restore().filter(|_| kept.restore().is_none()) else { return Ok(false) };
    let place = place_of(data, plan);
    if kept.history().is_none() && !place.exists() {
        return Ok(false);
    }
    Folder::REPLICA_PARTS.iter().try_for_each(|part| private::create_folder(&place.join(part))).at(&place)?;
    sync(data).map(|()| true)
}

/// Puts the staged replicas in place of the others, if the map says so. None may be open.
pub fn switch(data: &Path, map: &ClusterMap) -> Result<()> {
    let Some(plan) = map.restore().filter(|_| data.join(RESTORE).exists()) else { return Ok(()) };
    for part in Folder::REPLICA_PARTS {
        let (staged, used) = (place_of(data, plan).join(part), data.join(part));
        if staged.exists() {
            if used.exists() {
                fs::remove_dir_all(&used).at(&used)?;
            }
            fs::rename(&staged, &used).at(&staged)?;
        }
    }
    sync(data)?;
    tracing::info!("starting from a restored backup");
    fs::remove_dir_all(data.join(RESTORE)).and_then(|()| private::sync_folder(data)).at(data)
}
