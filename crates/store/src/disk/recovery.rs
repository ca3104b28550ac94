//! One shard's files, and what its replicas start from.
//!
//! Every byte that a replica will start from is checked first. What is damaged is set aside, and the
//! replica starts as if from an old or empty disk, which it must assume at every start anyway.
//!
//! Only a log that holds the *founding token* starts replicas that trust an empty disk. The token is
//! put there once, by hand, and is gone before anything that the log holds has been acknowledged.

use super::{Bulk, Checkpoints, Folder, Log, Tape};
use crate::error::{At, Result, StoreError};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;
use tablestack_net::private;
use tablestack_protocol::cluster::{ClusterMap, PartitionKind};
use tablestack_protocol::{PartitionId, codec};
use tablestack_replica::{Checkpoint, Entry, Kernel, LogRead, LogState, Mark, Start};

const FOUNDING_TOKEN: &str = "founding";
/// How much of a log is in memory at once while it is checked.
const CHECK_BYTES: usize = 4 << 20;

/// The files that a partition has to itself.
pub struct Partition {
    pub tape: Tape,
    pub checkpoints: Mutex<Checkpoints>,
    /// Held while a checkpoint is received, so that at most one extra kernel is in memory.
    pub receiving: Mutex<()>,
}

pub struct ShardDisk {
    pub log: Log,
    pub partitions: BTreeMap<PartitionId, Partition>,
}

impl ShardDisk {
    pub fn found(folder: &Folder, shard: usize) -> Result<()> {
        let log = folder.log(shard);
        private::create_folder(&log).and_then(|()| private::write(&log.join(FOUNDING_TOKEN), &[])).at(&log)
    }

    /// Must be done before the first write is reported.
    pub fn spend_founding_token(&self) -> Result<()> {
        let token = self.log.folder().join(FOUNDING_TOKEN);
        if token.try_exists().at(&token)? {
            fs::remove_file(&token).at(&token)?;
        }
        private::sync_folder(self.log.folder()).at(&token)
    }

    /// `bulk` is for each bulk partition.
    pub fn recover(
        folder: &Folder,
        shard: usize,
        partitions: &[PartitionId],
        map: &ClusterMap,
        bulk: &Bulk,
    ) -> Result<(ShardDisk, Vec<(PartitionId, Start)>)> {
        let log = Log::open(folder.log(shard)).or_else(|error| {
            tolerate(error, partitions, map)?;
            folder.set_aside(&folder.log(shard))?;
            Log::open(folder.log(shard))
        })?;
        let founding = log.folder().join(FOUNDING_TOKEN).exists();
        let mut disk = ShardDisk { log, partitions: BTreeMap::new() };
        let (mut starts, mut damaged) = (Vec::new(), Vec::new());
        for &id in partitions {
            let is_bulk =
                map.partitions.get(&id).is_some_and(|partition| partition.kind == PartitionKind::Bulk);
            let checkpoint = disk.open_partition(folder, id, map, is_bulk.then(|| bulk.clone()))?;
            let log = disk.check_log(id, checkpoint.as_ref().map(|it| &it.mark)).or_else(|error| {
                damaged.push(id);
                tolerate(error, &[id], map).map(|()| None)
            })?;
            let is_new = founding && log.is_none() && checkpoint.is_none();
            starts.push((id, if is_new { Start::Founding } else { Start::Restart { log, checkpoint } }));
        }
        if !damaged.is_empty() {
            // The shard's other partitions go on with these files.
            folder.copy_aside(disk.log.folder())?;
            disk.log.forget(&damaged)?;
        }
        Ok((disk, starts))
    }

    /// Answers [`Effect::Discard`](tablestack_replica::Effect::Discard). A crash at any point leaves
    /// what an old disk might have.
    pub fn discard(&self, id: PartitionId) -> Result<()> {
        let files = &self.partitions[&id];
        let _alone = files.receiving.lock();
        if self.log.state(id)?.is_some() {
            self.log.forget(&[id])?;
        }
        files.checkpoints.lock().clear()?;
        files.tape.clear()
    }

    /// Answers [`Effect::ReadLog`](tablestack_replica::Effect::ReadLog). An entry whose attachments
    /// have changed on the tape is passed to `mend`.
    pub fn read_log(&self, read: &LogRead, mend: impl Fn(&mut Entry) -> Result<()>) -> Result<Vec<Entry>> {
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for logged in self.log.read(read.partition, read.range.clone(), read.max_bytes)? {
            let mut entry = logged.entry;
            let apart = logged.apart.filter(|_| read.follower.is_some());
            bytes += entry.size() + apart.map_or(0, |(span, _)| span.len as usize);
            if bytes > read.max_bytes && !entries.is_empty() {
                break;
            }
            if let Some((span, checksum)) = apart {
                entry.attachments = self.partitions[&read.partition].tape.read(span)?.into();
                if codec::checksum(&entry.attachments) != checksum {
                    mend(&mut entry)?;
                }
            }
            entries.push(entry);
        }
        Ok(entries)
    }

    fn open_partition(
        &mut self,
        folder: &Folder,
        id: PartitionId,
        map: &ClusterMap,
        bulk: Option<Bulk>,
    ) -> Result<Option<Checkpoint>> {
        let (checkpoints, loaded) = Checkpoints::open::<Kernel>(folder.checkpoints(id)).or_else(|error| {
            tolerate(error, &[id], map)?;
            folder.set_aside(&folder.checkpoints(id))?;
            Checkpoints::open(folder.checkpoints(id))
        })?;
        let tape = Tape::open(folder.tape(id), bulk)?;
        self.partitions
            .insert(id, Partition { tape, checkpoints: checkpoints.into(), receiving: Mutex::default() });
        Ok(loaded.map(|(mark, kernel)| Checkpoint { mark, kernel: Arc::new(kernel) }))
    }

    /// Reads a partition's whole log. The tape is known to be synced only up to its checkpoint, so the
    /// small attachments of later ones are written again.
    fn check_log(&self, id: PartitionId, checkpoint: Option<&Mark>) -> Result<Option<LogState>> {
        let (saved, released) = checkpoint.map(|mark| (mark.index, mark.tape)).unwrap_or_default();
        let Some(state) = self.log.state(id)? else { return Ok(None) };
        let (tape, mut unread) = (&self.partitions[&id].tape, state.range());
        while !unread.is_empty() {
            let batch = self.log.read(id, unread.clone(), CHECK_BYTES)?;
            if batch.is_empty() {
                let why = format!("entry {} of partition {id} is missing", unread.start);
                return Err(StoreError::damaged(self.log.folder(), why));
            }
            unread.start += batch.len() as u64;
            for logged in batch.iter().filter(|logged| logged.entry.index > saved) {
                if let Some((span, checksum)) = logged.apart {
                    let is_released = span.address < released;
                    if !is_released && codec::checksum(&tape.read(span)?) != checksum {
                        return Err(StoreError::damaged(
                            tape.folder(),
                            "an entry's attachments have changed",
                        ));
                    }
                } else if let Some((address, _)) = logged.entry.placement() {
                    tape.write(address, &logged.entry.attachments)?;
                }
            }
        }
        Ok(Some(state))
    }
}

/// Lets a store start without what is damaged, if other replicas can make up for it.
pub fn tolerate(error: StoreError, partitions: &[PartitionId], map: &ClusterMap) -> Result<()> {
    if !error.is_damage() {
        return Err(error);
    }
    let alone =
        |id: &&PartitionId| map.partitions.get(id).is_none_or(|partition| partition.replicas.len() < 2);
    if let Some(&partition) = partitions.iter().find(alone) {
        return Err(StoreError::LastCopy { partition, damage: error.to_string() });
    }
    tracing::error!(?partitions, "{error}; setting it aside, to catch up from other replicas");
    Ok(())
}
