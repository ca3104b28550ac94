//! The data folder as a whole: one store at a time, and only ever the same store.

use super::sealed;
use crate::error::{At, Result, StoreError};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use tablestack_net::private;
use tablestack_protocol::cluster::{ClusterMap, PartitionKind};
use tablestack_protocol::{NodeId, PartitionId};

const IDENTITY: &str = "identity";
const MAP: &str = "map";
const LOGS: &str = "logs";
const CHECKPOINTS: &str = "checkpoints";
const TAPES: &str = "tapes";
const DAMAGED: &str = "damaged";

/// Which shard runs each partition, whenever the store has a replica of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// Each shard's partitions. None mixes bulk partitions with others.
    pub shards: Vec<Vec<PartitionId>>,
}

impl Layout {
    /// Goes by partition number alone, so that a shard's batch of messages is for one shard of its peer.
    pub fn new(map: &ClusterMap, shards: usize) -> Layout {
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        for (&id, partition) in &map.partitions {
            let bulk = partition.kind == PartitionKind::Bulk;
            let count = if bulk { shards / 2 } else { shards }.max(1);
            // Leaders go round the stores. Skipping a shard whenever the two rounds meet keeps one
            // store's leaders from all falling on the same shard.
            let meeting = (1..).map(|rounds| rounds * map.stores.len()).find(|step| step % count == 0);
            let number = usize::from(id.0);
            by_shard.entry((bulk, (number + number / meeting.unwrap_or(1)) % count)).or_default().push(id);
        }
        Layout { shards: by_shard.into_values().collect() }
    }
}

#[derive(Serialize, Deserialize)]
struct Identity {
    cluster: String,
    node: NodeId,
    layout: Layout,
}

/// A data folder, locked for as long as this lives.
pub struct Folder {
    path: PathBuf,
    _lock: File,
}

impl Folder {
    /// Makes the folder if it is missing, and durable as it is found. A store makes promises on the
    /// strength of what it reads here, which a killed store or an operator's copy may have left unsynced.
    pub fn lock(path: &Path) -> Result<Folder> {
        private::create_folder(path).at(path)?;
        let lock = File::open(path).at(path)?;
        match lock.try_lock() {
            Ok(()) => private::sync_tree(path).at(path).map(|()| Folder { path: path.into(), _lock: lock }),
            Err(TryLockError::WouldBlock) => Err(StoreError::FolderInUse(path.into())),
            Err(TryLockError::Error(error)) => Err(error).at(path),
        }
    }

    pub fn is_unused(&self) -> bool {
        [IDENTITY, MAP, LOGS, CHECKPOINTS, TAPES].iter().all(|name| !self.path.join(name).exists())
    }

    /// Checks that the folder is this store's, and returns its layout. An unused one gets `fresh`.
    pub fn claim(&self, cluster: &str, node: NodeId, fresh: Layout, has_peers: bool) -> Result<Layout> {
        let path = self.path.join(IDENTITY);
        let foreign = |owner| Err(StoreError::ForeignFolder { path: self.path.clone(), owner });
        let damage = match sealed::read::<Identity>(&path) {
            Ok(Some(found)) if found.cluster != cluster => return foreign("another cluster".into()),
            Ok(Some(found)) if found.node != node => return foreign(format!("store {}", found.node)),
            Ok(Some(found)) => return Ok(found.layout),
            Ok(None) => (!self.is_unused()).then(|| StoreError::damaged(&path, "it is missing")),
            Err(error) => Some(error),
        };
        if let Some(damage) = damage {
            if !has_peers || !damage.is_damage() {
                return Err(damage);
            }
            tracing::error!("{damage}; setting everything aside, to rejoin as an empty disk");
            [LOGS, CHECKPOINTS, TAPES].iter().try_for_each(|name| self.set_aside(&self.path.join(name)))?;
        }
        sealed::write(&path, &Identity { cluster: cluster.into(), node, layout: fresh.clone() })?;
        Ok(fresh)
    }

    /// Reads whose it is, and its map, without the lock. Damage is left for the store to find.
    pub fn peek(path: &Path) -> Result<Option<(NodeId, ClusterMap)>> {
        let read = || {
            let node = sealed::read::<Identity>(&path.join(IDENTITY))?.map(|identity| identity.node);
            Ok(node.zip(sealed::read(&path.join(MAP))?))
        };
        read().or_else(|error: StoreError| if error.is_damage() { Ok(None) } else { Err(error) })
    }

    /// A folder that has none has heard of no map but the `founding` one, so it has no other's partitions.
    pub fn read_map(&self, founding: &ClusterMap, node: NodeId) -> Result<Option<ClusterMap>> {
        let path = self.path.join(MAP);
        let has_files = |folder: PathBuf| fs::read_dir(folder).is_ok_and(|mut files| files.next().is_some());
        let has_moved_here = |&id: &PartitionId| {
            !founding.holds(node, id) && (has_files(self.checkpoints(id)) || has_files(self.tape(id)))
        };
        match sealed::read(&path)? {
            None if founding.partitions.keys().any(has_moved_here) => {
                Err(StoreError::damaged(&path, "it is missing"))
            }
            kept => Ok(kept),
        }
    }

    pub fn write_map(&self, map: &ClusterMap) -> Result<()> {
        sealed::write(&self.path.join(MAP), map)
    }

    pub fn log(&self, shard: usize) -> PathBuf {
        self.path.join(LOGS).join(shard.to_string())
    }

    pub fn checkpoints(&self, partition: PartitionId) -> PathBuf {
        self.path.join(CHECKPOINTS).join(partition.to_string())
    }

    pub fn tape(&self, partition: PartitionId) -> PathBuf {
        self.path.join(TAPES).join(partition.to_string())
    }

    /// Moves a folder out of the store's sight, in place of any earlier one of its name.
    pub fn set_aside(&self, part: &Path) -> Result<()> {
        if !part.exists() {
            return Ok(());
        }
        fs::rename(part, self.clear_place_for(part)?).at(part)?;
        private::sync_folder(part.parent().unwrap_or(&self.path)).at(part)
    }

    /// As [`set_aside`](Self::set_aside), for a folder of files that stay in use.
    pub fn copy_aside(&self, part: &Path) -> Result<()> {
        let (place, files) = (self.clear_place_for(part)?, super::list(part, |name| Some(name.to_owned()))?);
        let copied = private::create_folder(&place)
            .and_then(|()| {
                files.iter().try_for_each(|(name, path)| fs::copy(path, place.join(name)).map(drop))
            })
            .and_then(|()| private::sync_tree(&place));
        // Half a copy would only keep a full disk full.
        copied.inspect_err(|_| drop(fs::remove_dir_all(&place))).at(&place)
    }

    fn clear_place_for(&self, part: &Path) -> Result<PathBuf> {
        let name = part.strip_prefix(&self.path).unwrap_or(part).to_string_lossy().replace('/', "-");
        let damaged = self.path.join(DAMAGED);
        let place = damaged.join(name);
        private::create_folder(&damaged).at(&damaged)?;
        if place.exists() {
            fs::remove_dir_all(&place).at(&place)?;
        }
        Ok(place)
    }
}
