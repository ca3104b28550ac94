//! The data folder as a whole: one store at a time, and only ever the same store.

use super::checkpoints::MANIFEST;
use super::listing::{exists, list, list_if_any};
use super::serial::SALT;
use super::{atomic_file, formats};
use crate::error::{At, Result, StoreError, is_unreadable};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use tablestack_net::private;
use tablestack_wire::cluster::{ClusterMap, PartitionKind};
use tablestack_wire::{Format, NodeId, PartitionId};

const IDENTITY: &str = "identity";
pub const HOLDER_IDENTITY: &str = "holder";
const MAP: &str = "map";
const VOLUMES: &str = "volumes";
/// It is there while the store may be the only voter of some partition. The map could not say so once it is damaged.
const ONLY_COPY: &str = "only-copy";
const LOGS: &str = "logs";
const LOG: &str = "store";
const CHECKPOINTS: &str = "checkpoints";
const BLOB_LOGS: &str = "blob_logs";
pub const RESTORE: &str = "restore";
const DAMAGED: &str = "damaged";

/// Which replica thread runs each partition, whenever the store has a replica of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// Each replica thread's partitions. None mixes partitions of different kinds. So the map partition has a
    /// thread to itself, and neither a query's epoch nor a submitter's pin waits for a busy partition's entries.
    pub replica_threads: Vec<Vec<PartitionId>>,
}

impl Layout {
    /// Goes by partition number alone, so that the messages that one replica thread sends to a peer are all for one
    /// replica thread there.
    pub fn new(map: &ClusterMap, replica_threads: usize) -> Layout {
        let mut by_replica_thread = BTreeMap::<_, Vec<_>>::new();
        for (&id, partition) in &map.partitions {
            let bulk = partition.kind == PartitionKind::Bulk;
            let count = if bulk { 1 } else { replica_threads.max(1) };
            // Leaders are dealt round the stores, and partitions round the threads. Skipping a thread whenever the two
            // rounds meet keeps one store's leaders from all falling on the same thread.
            let meeting = (1..).map(|rounds| rounds * map.stores.len()).find(|step| step % count == 0);
            let number = usize::from(id.0);
            let place = (number + number / meeting.unwrap_or(1)) % count;
            by_replica_thread.entry((id == PartitionId::MAP, bulk, place)).or_default().push(id);
        }
        Layout { replica_threads: by_replica_thread.into_values().collect() }
    }
}

#[derive(Serialize, Deserialize)]
struct Identity {
    application: String,
    cluster: String,
    node: NodeId,
    layout: Layout,
}

/// A data folder, locked for as long as this lives.
pub struct Folder {
    path: PathBuf,
    /// What was last read or written, from which they are mended. A lock is held while its file is written.
    identity: Mutex<Option<Identity>>,
    map: Mutex<Option<ClusterMap>>,
    lock: File,
}

impl Drop for Folder {
    /// Closing is not enough: a child that another thread is starting shares the lock until it runs its program.
    fn drop(&mut self) {
        let _ = self.lock.unlock();
    }
}

impl Folder {
    /// The folders that hold the replicas.
    pub const REPLICA_PARTS: [&str; 3] = [LOGS, CHECKPOINTS, BLOB_LOGS];

    /// Makes the folder if it is missing, and durable as it is found. A store makes promises on the
    /// strength of what it reads here, which a killed store or an operator's copy may have left unsynced.
    pub fn lock(path: &Path) -> Result<Folder> {
        private::create_folder(path).at(path)?;
        let lock = File::open(path).at(path)?;
        let (identity, map) = Default::default();
        match lock.try_lock() {
            Ok(()) => {
                private::sync_tree(path).at(path).map(|()| Folder { path: path.into(), identity, map, lock })
            }
            Err(TryLockError::WouldBlock) => Err(StoreError::FolderInUse(path.into())),
            Err(TryLockError::Error(error)) => Err(error).at(path),
        }
    }

    pub fn is_unused(&self) -> bool {
        [IDENTITY, MAP, LOGS, CHECKPOINTS, BLOB_LOGS].iter().all(|name| !may_exist(&self.path.join(name)))
    }

    pub fn has_log(&self) -> bool {
        may_exist(&self.path.join(LOGS))
    }

    /// Whether a store has run on the folder, and has not only been bootstrapped in it.
    pub fn has_run(path: &Path) -> bool {
        [CHECKPOINTS, BLOB_LOGS, DAMAGED].iter().any(|name| may_exist(&path.join(name)))
    }

    /// Checks that the folder is this store's, and returns its layout. An unused one gets `fresh`.
    ///
    /// A folder of an older format is marked as current, before anything in that format is written to it.
    pub fn claim(
        &self,
        application: &str,
        cluster: &str,
        node: NodeId,
        fresh: Layout,
        has_peers: bool,
    ) -> Result<Layout> {
        Folder::check_is_a_stores(&self.path)?;
        Folder::check_formats(&self.path)?;
        let path = self.path.join(IDENTITY);
        let foreign = |owner| Err(StoreError::ForeignFolder { path: self.path.clone(), owner });
        let damage = match atomic_file::read::<Identity>(&path) {
            Ok(Some(found)) if found.cluster != cluster => return foreign("another cluster".into()),
            Ok(Some(found)) if found.application != application => {
                let (path, ours) = (self.path.clone(), application.into());
                return Err(StoreError::OtherApplication { path, found: found.application, ours });
            }
            Ok(Some(found)) if found.node != node => return foreign(format!("store {}", found.node)),
            Ok(Some(found)) => {
                atomic_file::upgrade::<Identity>(&path)?;
                return Ok(self.identity.lock().insert(found).layout.clone());
            }
            Ok(None) => (!self.is_unused()).then(|| StoreError::damaged(&path, "it is missing")),
            Err(error) => Some(error),
        };
        if let Some(damage) = damage {
            if !has_peers || self.has_only_copy() || !damage.is_damage() {
                return Err(damage);
            }
            tracing::error!("{damage}; setting everything aside, to recover as an empty disk");
            [LOGS, CHECKPOINTS, BLOB_LOGS]
                .iter()
                .try_for_each(|name| self.set_aside(&self.path.join(name)))?;
        }
        let identity =
            Identity { application: application.into(), cluster: cluster.into(), node, layout: fresh };
        atomic_file::write(&path, &identity)?;
        Ok(self.identity.lock().insert(identity).layout.clone())
    }

    /// Refuses a folder that has files where a store keeps its own, unless something shows that a store put them there.
    pub fn check_is_a_stores(path: &Path) -> Result<()> {
        // A store would delete a separate holder's volumes, as not its own.
        if path.join(HOLDER_IDENTITY).is_file() {
            return Err(StoreError::ForeignFolder { path: path.into(), owner: "a holder".into() });
        }
        let mut marks = vec![path.join(IDENTITY), path.join(MAP)];
        for (part, mark) in [(LOGS, SALT), (CHECKPOINTS, MANIFEST)] {
            if path.join(part).is_dir() {
                marks.extend(list_if_any(&path.join(part))?.iter().map(|folder| folder.join(mark)));
            }
        }
        for mark in marks.iter().filter(|mark| !mark.is_dir() && !mark.parent().is_some_and(Path::is_file)) {
            match atomic_file::read::<()>(mark) {
                Ok(Some(())) => return Ok(()),
                Err(error) if !error.is_damage() => return Err(error),
                _ => {}
            }
        }
        // All of those may be damaged.
        if exists(&path.join(BLOB_LOGS))? || path.join(LOGS).join(LOG).join(SALT).is_file() {
            return Ok(());
        }
        for name in [LOGS, CHECKPOINTS, RESTORE, VOLUMES] {
            if let Some(file) = first_file_in(path.join(name))? {
                return Err(StoreError::OthersFiles { path: path.into(), file });
            }
        }
        Ok(())
    }

    /// Writes the identity and the map again, if they are damaged.
    pub fn mend_small_files(&self) -> Result<()> {
        self.identity.lock().iter().try_for_each(|it| atomic_file::mend(&self.path.join(IDENTITY), it))?;
        self.map.lock().iter().try_for_each(|map| atomic_file::mend(&self.path.join(MAP), map))
    }

    /// Refuses the whole folder if any log or checkpoint is too new or too old, while all the others are untouched too.
    pub fn check_formats(path: &Path) -> Result<()> {
        let parts = |name| list_if_any(&path.join(name)).map(Vec::into_iter);
        let identity = formats::check_mark(&path.join(IDENTITY))?;
        atomic_file::format_of(&path.join(MAP))?;
        // A folder that this release has marked passed the slower checks then.
        let is_upgrade = identity < Some(Format::FIRST_ROLLING);
        parts(CHECKPOINTS)?.try_for_each(|folder| formats::check_checkpoint(&folder))?;
        parts(LOGS)?.try_for_each(|folder| formats::check_mark(&folder.join(SALT)).map(drop))?;
        parts(LOGS)?.filter(|_| is_upgrade).try_for_each(|folder| {
            let is_old = folder.file_stem().is_none_or(|name| name != LOG);
            formats::check_entries(&folder, is_old)
        })
    }

    /// Reads which store the folder belongs to, and its map if it has one, without the lock. Damage is left for the
    /// store to find.
    pub fn peek(path: &Path) -> Result<(Option<NodeId>, Option<ClusterMap>)> {
        fn read<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
            atomic_file::read(path).or_else(|error| if error.is_damage() { Ok(None) } else { Err(error) })
        }
        formats::check_mark(&path.join(IDENTITY))?;
        Ok((read::<Identity>(&path.join(IDENTITY))?.map(|identity| identity.node), read(&path.join(MAP))?))
    }

    /// The cluster and the store that a folder belongs to.
    pub fn owner(path: &Path) -> Result<Option<(String, NodeId)>> {
        Ok(atomic_file::read(&path.join(IDENTITY))?.map(|found: Identity| (found.cluster, found.node)))
    }

    /// A folder without a map has heard of none but `bootstrap`. If it has files of a partition that `bootstrap` does
    /// not give it, its map has been lost.
    pub fn read_map(&self, bootstrap: &ClusterMap, node: NodeId) -> Result<Option<ClusterMap>> {
        let path = self.path.join(MAP);
        let has_moved_here = || {
            let others = bootstrap.partitions.keys().filter(|&&id| !bootstrap.holds(node, id));
            let mut folders = others.flat_map(|&id| [self.checkpoints(id), self.blob_log(id)]);
            folders.try_fold(false, |found, folder| list_if_any(&folder).map(|it| found || !it.is_empty()))
        };
        match atomic_file::read(&path)? {
            None if self.has_only_copy() && bootstrap.copies > 1 => {
                Err(StoreError::damaged(&path, "it is missing"))
            }
            None if has_moved_here()? => Err(StoreError::damaged(&path, "it is missing")),
            kept => {
                self.map.lock().clone_from(&kept);
                Ok(kept)
            }
        }
    }

    pub fn write_map(&self, map: &ClusterMap, node: NodeId) -> Result<()> {
        let (is_alone, mark) =
            (map.partitions.values().any(|it| it.replicas == [node]), self.path.join(ONLY_COPY));
        let is_marked = exists(&mark)?;
        if is_alone && !is_marked {
            private::write(&mark, &[]).at(&mark)?;
        }
        atomic_file::write(&self.path.join(MAP), self.map.lock().insert(map.clone()))?;
        if !is_alone && is_marked { fs::remove_file(&mark).at(&mark) } else { Ok(()) }
    }

    pub fn has_only_copy(&self) -> bool {
        may_exist(&self.path.join(ONLY_COPY))
    }

    pub fn log(&self) -> PathBuf {
        self.path.join(LOGS).join(LOG)
    }

    pub fn shared_blobs(&self) -> PathBuf {
        self.path.join(BLOB_LOGS).join("shared")
    }

    /// Where format 11 had a replica thread's log.
    pub fn old_log(&self, replica_thread: usize) -> PathBuf {
        self.path.join(LOGS).join(replica_thread.to_string())
    }

    pub fn checkpoints(&self, partition: PartitionId) -> PathBuf {
        self.path.join(CHECKPOINTS).join(partition.to_string())
    }

    pub fn blob_log(&self, partition: PartitionId) -> PathBuf {
        self.path.join(BLOB_LOGS).join(partition.to_string())
    }

    /// Moves a folder out of the store's sight.
    pub fn set_aside(&self, part: &Path) -> Result<()> {
        if !may_exist(part) {
            return Ok(());
        }
        fs::rename(part, self.new_place_for(part)?).at(part)?;
        private::sync_folder(part.parent().unwrap_or(&self.path)).at(part)
    }

    /// As [`set_aside`](Self::set_aside), for a folder of files that stay in use.
    pub fn copy_aside(&self, part: &Path) -> Result<()> {
        self.duplicate_aside(part, copy_what_can_be_read)
    }

    /// As [`copy_aside`](Self::copy_aside), for files that are about to be deleted. That needs no room.
    pub fn link_aside(&self, part: &Path) -> Result<()> {
        self.duplicate_aside(part, |from, to| {
            fs::hard_link(from, to).or_else(|_| copy_what_can_be_read(from, to))
        })
    }

    fn duplicate_aside(&self, part: &Path, duplicate: fn(&Path, &Path) -> io::Result<()>) -> Result<()> {
        let (place, files) = (self.new_place_for(part)?, list(part, |name| Some(name.to_owned()))?);
        let copied = private::create_folder(&place)
            .and_then(|()| files.iter().try_for_each(|(name, path)| duplicate(path, &place.join(name))))
            .and_then(|()| private::sync_tree(&place));
        // Half a copy would only keep a full disk full.
        copied.inspect_err(|_| drop(fs::remove_dir_all(&place))).at(&place)
    }

    /// What was set aside before may be a last copy, so a later one of the same name gets a number.
    fn new_place_for(&self, part: &Path) -> Result<PathBuf> {
        let name = part.strip_prefix(&self.path).unwrap_or(part).to_string_lossy().replace('/', "-");
        let damaged = self.path.join(DAMAGED);
        let (mut place, mut number) = (damaged.join(&name), 1);
        private::create_folder(&damaged).at(&damaged)?;
        while place.try_exists().at(&place)? {
            number += 1;
            place = damaged.join(format!("{name}.{number}"));
        }
        Ok(place)
    }
}

fn first_file_in(path: PathBuf) -> Result<Option<PathBuf>> {
    if !path.is_dir() {
        return Ok(exists(&path)?.then_some(path));
    }
    // An empty file system may be mounted there.
    let mut entries = list_if_any(&path)?.into_iter().filter(|entry| !entry.ends_with("lost+found"));
    entries.find_map(|entry| first_file_in(entry).transpose()).transpose()
}

/// An error is no proof of absence.
fn may_exist(path: &Path) -> bool {
    path.try_exists().unwrap_or(true)
}

/// The copy ends at the first bad sector.
fn copy_what_can_be_read(from: &Path, to: &Path) -> io::Result<()> {
    fs::copy(from, to).map(drop).or_else(|error| if is_unreadable(&error) { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dropped_folder_is_free_though_a_child_still_has_its_descriptor() {
        let data = tempfile::tempdir().unwrap();
        let folder = Folder::lock(data.path()).unwrap();
        let _inherited = folder.lock.try_clone().unwrap();
        assert!(matches!(Folder::lock(data.path()), Err(StoreError::FolderInUse(_))));
        drop(folder);
        Folder::lock(data.path()).unwrap();
    }
}
