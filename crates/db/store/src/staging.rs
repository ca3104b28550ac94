//! The replicas that a [restore](tablestack_wire::backup) has staged, and the switch to them.
//!
//! They lie in `restore/PLAN/` within the data folder, which is laid out like the data folder itself. The map on the disk
//! decides: once it names that plan, the next start moves them into place. A crash at any point only repeats the rest.

use crate::disk::Folder;
use crate::disk::RESTORE;
use crate::disk::listing::exists;
use crate::error::{At, Result};
use std::fs;
use std::path::{Path, PathBuf};
use tablestack_net::private;
use tablestack_wire::cluster::ClusterMap;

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
    if kept.history().is_none() && !exists(&place)? {
        return Ok(false);
    }
    Folder::REPLICA_PARTS.iter().try_for_each(|part| private::create_folder(&place.join(part))).at(&place)?;
    sync(data, plan).map(|()| true)
}

/// Puts the staged replicas in place of the others, if the map says so. None may be open.
pub fn switch(data: &Path, map: &ClusterMap) -> Result<()> {
    let Some(plan) = map.restore() else { return Ok(()) };
    if !exists(&data.join(RESTORE))? {
        return Ok(());
    }
    for part in Folder::REPLICA_PARTS {
        let (staged, used) = (place_of(data, plan).join(part), data.join(part));
        if exists(&staged)? {
            if exists(&used)? {
                fs::remove_dir_all(&used).at(&used)?;
            }
            fs::rename(&staged, &used).at(&staged)?;
        }
    }
    if exists(&place_of(data, plan))? {
        sync(data, plan)?;
    }
    tracing::info!("starting from a restored backup");
    fs::remove_dir_all(data.join(RESTORE)).and_then(|()| private::sync_folder(data)).at(data)
}

#[cfg(test)]
mod tests {
    use super::*;
    use tablestack_wire::NodeId;
    use tablestack_wire::backup::RESTORER;
    use tablestack_wire::cluster::Store;

    #[test]
    fn staged_replicas_that_cannot_be_looked_at_for_a_while_are_not_deleted() {
        let data = tempfile::tempdir().unwrap();
        let mut map = ClusterMap::bootstrap(vec![Store::new(NodeId(1), "nowhere", "")], 1, 1, 0);
        map.sign(RESTORER, 1);
        let (place, away, part) =
            (place_of(data.path(), 1), data.path().join("restore/away"), Folder::REPLICA_PARTS[0]);
        fs::create_dir_all(away.join(part).join("restored")).unwrap();
        // A link to itself gives an error that says nothing of the folder.
        std::os::unix::fs::symlink(&place, &place).unwrap();
        switch(data.path(), &map).unwrap_err();
        fs::remove_file(&place).and_then(|()| fs::rename(away, &place)).unwrap();
        switch(data.path(), &map).unwrap();
        assert!(data.path().join(part).join("restored").exists());
    }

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
