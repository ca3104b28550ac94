//! One replica thread's files, and what its replicas start from.
//!
//! A replica's log is checked first, and so is as much of its checkpoint as it loads. What is damaged is set aside, and the
//! replica starts as if from an old or empty disk, which it must assume at every start anyway.

use super::log::Apart;
use super::store_disk::{Cause, StoreDisk};
use super::tolerance::tolerate;
use super::{BlobLog, Checkpoints, Folder, LiveSpans, Log, Packs, Saved, Unverified};
use crate::error::{Result, StoreError};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use tablestack_engine::{Application, Database};
use tablestack_replica::{Checkpoint, Entry, LogRead, LogState, Mark, Start};
use tablestack_wire::PartitionId;
use tablestack_wire::cluster::{ClusterMap, PartitionKind};
use tablestack_wire::content::{Address, has_checksum};

/// How much of a log is in memory at once while it is checked.
const CHECK_BYTES: usize = 4 << 20;

/// The files that a partition has to itself.
pub struct Partition {
    pub blob_log: Arc<BlobLog>,
    pub checkpoints: Mutex<Checkpoints>,
    /// Held while a checkpoint is received, so that the partition receives one at a time.
    pub receiving: Mutex<Verified>,
    /// The size of the entries that this incarnation of the store has logged.
    pub logged_bytes: AtomicU64,
    /// The replica is reported as behind until this is empty.
    pub unverified: Unverified,
    /// These two are also in `checkpoints`, which is locked for as long as a checkpoint is being written.
    pub packs: Arc<Packs>,
    pub saved: Mutex<Saved>,
    pub live_spans: Mutex<LiveSpans>,
    /// The blobs of a bulk partition's entries [belong to the holder](super::inheritance).
    is_bulk: bool,
}

/// What this incarnation of the store has verified while receiving a checkpoint: the blob log has every extent before
/// `below` that was live at entry `index`, or is known to lack it.
#[derive(Default)]
pub struct Verified {
    pub below: Address,
    pub index: u64,
    /// How many unsafe recoveries the partition had had by then.
    pub unsafe_recoveries: u32,
}

pub struct ReplicaThreadDisk {
    pub log: Arc<Log>,
    pub partitions: BTreeMap<PartitionId, Partition>,
    pub store: Arc<StoreDisk>,
}

impl ReplicaThreadDisk {
    /// Opens and checks the files, and returns what each replica starts from.
    pub fn recover(
        application: &'static Application,
        folder: &Folder,
        store: &Arc<StoreDisk>,
        partitions: &[PartitionId],
        map: &ClusterMap,
    ) -> Result<(ReplicaThreadDisk, Vec<(PartitionId, Start)>)> {
        let mut disk =
            ReplicaThreadDisk { log: store.log.clone(), partitions: BTreeMap::new(), store: store.clone() };
        let (mut starts, mut damaged) = (Vec::new(), Vec::new());
        for &id in partitions {
            let checkpoint = disk.open_partition(application, folder, id, map)?;
            let log = disk.check_log(id, checkpoint.as_ref().map(|it| &it.mark)).or_else(|error| {
                damaged.push(id);
                tolerate(error, &[id], map).map(|()| None)
            })?;
            starts.push((id, Start { log, checkpoint }));
        }
        if !damaged.is_empty() {
            // The other partitions go on with these files.
            store.copy_log_aside(folder, Cause::Damaged)?;
            disk.log.forget(&damaged)?;
        }
        Ok((disk, starts))
    }

    /// Answers [`Effect::SetAside`](tablestack_replica::Effect::SetAside).
    pub fn set_aside(&self, folder: &Folder, id: PartitionId) -> Result<()> {
        self.store.copy_log_aside(folder, Cause::Undone)?;
        let files = &self.partitions[&id];
        let not_receiving = files.receiving.lock();
        folder.link_aside(&folder.checkpoints(id))?;
        files.blob_log.gather()?;
        folder.link_aside(&folder.blob_log(id))?;
        drop(not_receiving);
        self.discard(id)?;
        // The next replica would write to these, and so to the links.
        files.blob_log.clear(|| Some(()))
    }

    /// Answers [`Effect::Discard`](tablestack_replica::Effect::Discard). A crash at any point leaves
    /// what an old disk might have. The blob log stays, as [leftovers](crate::damage).
    pub fn discard(&self, id: PartitionId) -> Result<()> {
        let files = &self.partitions[&id];
        let mut verified = files.receiving.lock();
        *verified = Verified::default();
        if self.log.state(id).is_some() {
            // Only the log may know where the latest blobs are.
            files.blob_log.sync()?;
            self.log.forget(&[id])?;
        }
        *files.saved.lock() = Saved::default();
        files.checkpoints.lock().clear()
    }

    /// Answers [`Effect::ReadLog`](tablestack_replica::Effect::ReadLog). An entry whose blobs
    /// have changed on the blob log is passed to `mend`.
    pub fn read_log(&self, read: &LogRead, mend: impl Fn(&mut Entry) -> Result<()>) -> Result<Vec<Entry>> {
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for logged in self.log.read(read.partition, read.range.clone(), read.max_bytes)? {
            let (mut entry, mut apart) = (logged.entry, logged.apart.filter(|_| read.follower.is_some()));
            if self.partitions[&read.partition].is_bulk {
                (entry.blobs, apart) = Default::default();
            }
            bytes += entry.size() + apart.map_or(0, |apart| apart.span.len as usize);
            if bytes > read.max_bytes && !entries.is_empty() {
                break;
            }
            if let Some(Apart { span, checksum, .. }) = apart {
                entry.blobs = self.partitions[&read.partition].blob_log.read(span)?.into();
                if !has_checksum(&entry.blobs, checksum) {
                    mend(&mut entry)?;
                }
            }
            entries.push(entry);
        }
        Ok(entries)
    }

    fn open_partition(
        &mut self,
        application: &'static Application,
        folder: &Folder,
        id: PartitionId,
        map: &ClusterMap,
    ) -> Result<Option<Checkpoint>> {
        let open = || Checkpoints::open(folder.checkpoints(id), Database::blank(application));
        let checked = self.check_continuity(id, &folder.checkpoints(id));
        let (checkpoints, loaded) = checked.and_then(|()| open()).or_else(|error| {
            tolerate(error, &[id], map)?;
            folder.set_aside(&folder.checkpoints(id))?;
            open()
        })?;
        let blob_log = self.store.blob_logs[&id].clone();
        let unverified =
            Unverified::below(loaded.as_ref().map(|(mark, _)| mark.blob_log).unwrap_or_default());
        let files = Partition {
            blob_log,
            packs: checkpoints.packs().clone(),
            saved: checkpoints.saved().clone().into(),
            live_spans: Mutex::default(),
            checkpoints: checkpoints.into(),
            receiving: Mutex::default(),
            logged_bytes: AtomicU64::default(),
            unverified,
            is_bulk: map.of_kind(PartitionKind::Bulk).any(|bulk| bulk == id),
        };
        self.partitions.insert(id, files);
        Ok(loaded.map(|(mark, database)| Checkpoint { mark, database: Arc::new(database) }))
    }

    /// A log that begins after its checkpoint shows that the manifest is missing or old. This comes before the checkpoint
    /// is opened, which deletes the packs that the manifest does not name.
    fn check_continuity(&self, id: PartitionId, checkpoints: &Path) -> Result<()> {
        let saved = Checkpoints::index_in(checkpoints)?;
        match self.log.state(id) {
            Some(state) if state.range().start > saved + 1 => {
                Err(StoreError::damaged(checkpoints, "its manifest is missing, or older than the log"))
            }
            _ => Ok(()),
        }
    }

    /// Reads a partition's whole log. The blob log is known to be synced only up to its checkpoint, so the small blobs
    /// of later entries are written again.
    fn check_log(&self, id: PartitionId, checkpoint: Option<&Mark>) -> Result<Option<LogState>> {
        let (saved, released) = checkpoint.map(|mark| (mark.index, mark.blob_log)).unwrap_or_default();
        let Some(state) = self.log.state(id) else { return Ok(None) };
        let (Partition { blob_log, is_bulk, .. }, mut unread) = (&self.partitions[&id], state.range());
        while !unread.is_empty() {
            let batch = self.log.read(id, unread.clone(), CHECK_BYTES)?;
            if batch.is_empty() {
                let why = format!("entry {} of partition {id} is missing", unread.start);
                return Err(StoreError::damaged(self.log.folder(), why));
            }
            unread.start += batch.len() as u64;
            for logged in batch.iter().filter(|logged| logged.entry.index > saved && !is_bulk) {
                if let Some(Apart { span, checksum, .. }) = logged.apart {
                    let is_released = span.address < released;
                    if is_released || has_checksum(&blob_log.read(span)?, checksum) {
                        continue;
                    }
                    // This replica must not help to commit an entry whose bytes it lacks. But once one is committed, its
                    // values are the refill's to check, like those of the checkpoint.
                    if logged.entry.index > state.committed() {
                        return Err(StoreError::damaged(blob_log.folder(), "an entry's blobs have changed"));
                    }
                    self.partitions[&id].unverified.read_up_to(span.end(), logged.entry.index);
                } else if let Some((address, _)) = logged.entry.placement() {
                    blob_log.write(address, &logged.entry.blobs)?;
                }
            }
        }
        Ok(Some(state))
    }
}
