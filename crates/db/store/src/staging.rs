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
    discard_through(data, plan.saturating_sub(1))?;
    Folder::lock(&place_of(data, plan))
}

/// Deletes the folders of this plan and of earlier ones, but none that a restore still writes to.
pub fn discard_through(data: &Path, plan: u64) -> Result<()> {
    for entry in fs::read_dir(data.join(RESTORE)).into_iter().flatten().flatten() {
        if entry.file_name().to_string_lossy().parse().is_ok_and(|other: u64| other <= plan)
            && let Ok(_unused) = Folder::lock(&entry.path())
        {
            fs::remove_dir_all(entry.path()).at(&entry.path())?;
        }
    }
    Ok(())
}

/// This leaves other plans' folders alone, since their files may be coming and going.
pub fn sync(data: &Path, plan: u64) -> Result<()> {
    private::sync_tree(&place_of(data, plan)).and_then(|()| private::sync_folder(data)).at(data)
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
    sync(data, plan).map(|()| true)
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
    if place_of(data, plan).exists() {
        sync(data, plan)?;
    }
    tracing::info!("starting from a restored backup");
    fs::remove_dir_all(data.join(RESTORE)).and_then(|()| private::sync_folder(data)).at(data)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_plan_deletes_an_earlier_ones_folder_only_once_nobody_uses_it() {
        let data = tempfile::tempdir().unwrap();
        let first = begin(data.path(), 1).unwrap();
        begin(data.path(), 2).unwrap();
        assert!(place_of(data.path(), 1).exists());
        drop(first);
        begin(data.path(), 3).unwrap();
        assert_eq!([1, 2, 3].map(|plan| place_of(data.path(), plan).exists()), [false, false, true]);
    }
}
