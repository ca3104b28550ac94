//! What a store has made durable. Checkpoints are really saved as pages and loaded again.

use super::blob_log::{BlobLog, end_of};
use super::volumes::Volumes;
use crate::checks::fingerprint;
use crate::promise::AGREEMENT;
use crate::record::ensure;
use bytes::Bytes;
use std::collections::BTreeMap;
use std::sync::Arc;
use tablestack_engine::Database;
use tablestack_replica::{Checkpoint, Entry, LogRead, LogState, Start, Write};
use tablestack_tables::{LoadError, MemoryPages, Persist, Place, Sink, Source, Spool};
use tablestack_wire::cluster::{ClusterMap, FolderId};
use tablestack_wire::content::Extent;
use tablestack_wire::{NodeId, PartitionId};

#[derive(Clone, Default)]
pub struct Disk {
    pub map: Option<Arc<ClusterMap>>,
    /// The files of the store's holder.
    pub volumes: Volumes,
    folders: BTreeMap<PartitionId, Folder>,
}

#[derive(Clone, Default)]
pub struct Folder {
    state: Option<LogState>,
    /// Without their blobs, which are on the blob log.
    entries: BTreeMap<u64, Entry>,
    /// The database in it is only for comparing with what the pages give back.
    checkpoint: Option<Checkpoint>,
    pages: MemoryPages,
    pub blob_log: BlobLog,
    /// Extents that came with another store's checkpoint, and that a crash would take.
    unsynced: Vec<Extent>,
}

impl Disk {
    /// As `--bootstrap` leaves it.
    pub fn bootstrap(map: &ClusterMap, node: NodeId, id: FolderId) -> Disk {
        let folder = Folder { state: Some(LogState::bootstrap(id)), ..Folder::default() };
        let folders = map.held_by(node).map(|partition| (partition, folder.clone())).collect();
        Disk { folders, ..Disk::default() }
    }

    pub fn folder(&mut self, partition: PartitionId) -> &mut Folder {
        self.folders.entry(partition).or_default()
    }

    pub fn blob_log_bytes(&self) -> usize {
        self.folders.values().map(|folder| folder.blob_log.bytes()).sum()
    }

    pub fn has_intact(&self, partition: PartitionId, extent: Extent) -> bool {
        self.folders.get(&partition).is_some_and(|folder| folder.blob_log.read_intact(extent).is_some())
    }

    pub fn lose_unsynced(&mut self) {
        for Folder { blob_log, unsynced, .. } in self.folders.values_mut() {
            unsynced
                .drain(..)
                .for_each(|extent| blob_log.punch(extent.address, end_of(extent.address, extent.len)));
        }
    }

    /// As when a store finds that a log fails its checksums.
    pub fn lose_logs(&mut self) {
        self.folders.values_mut().for_each(|folder| (folder.state, folder.entries) = Default::default());
    }

    pub fn lose_checkpoints(&mut self) {
        self.folders.values_mut().for_each(|folder| folder.checkpoint = None);
    }
}

impl Folder {
    pub fn write(&mut self, Write { clear, entries, state, .. }: Write) {
        if clear {
            self.entries.clear();
        }
        if let Some(first) = entries.first() {
            self.entries.extract_if(first.index.., |_, _| true).for_each(drop);
        }
        for mut entry in entries {
            if let Some((address, len)) = entry.placement() {
                self.unsynced.retain(|extent| !(address..end_of(address, len)).contains(&extent.address));
                self.blob_log.write(address, std::mem::take(&mut entry.blobs));
            }
            self.entries.insert(entry.index, entry);
        }
        self.entries.extract_if(..state.range().start, |_, _| true).for_each(drop);
        self.state = Some(state);
    }

    pub fn read_log(&self, read: &LogRead) -> Vec<Entry> {
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for mut entry in read.range.clone().map_while(|index| self.entries.get(&index).cloned()) {
            if let Some((address, len)) = entry.placement().filter(|_| read.follower.is_some()) {
                entry.blobs = self.blob_log.read(address, len);
            }
            bytes += entry.size();
            if bytes > read.max_bytes && !entries.is_empty() {
                break;
            }
            entries.push(entry);
        }
        entries
    }

    pub fn save(&mut self, checkpoint: Checkpoint) {
        self.unsynced.clear();
        self.pages.save(&*checkpoint.database);
        self.checkpoint = Some(checkpoint);
    }

    pub fn start(&self) -> Start {
        Start { log: self.state.clone(), checkpoint: self.load() }
    }

    fn load(&self) -> Option<Checkpoint> {
        let Checkpoint { mark, database: saved } = self.checkpoint.clone()?;
        let mut database = Database::blank(saved.application());
        self.pages.load_into(&mut database).expect("these pages are intact");
        ensure!(AGREEMENT, fingerprint(&database) == fingerprint(&saved), "{mark:?} loads as something else");
        Some(Checkpoint { mark, database: Arc::new(database) })
    }

    /// The latest checkpoint as another store would load it, with the bytes of its extents.
    pub fn export(&self) -> Option<(Checkpoint, Vec<(Extent, Bytes)>)> {
        let Checkpoint { mark, database } = self.load()?;
        let mut stream = Stream::default();
        database.save(&mut stream);
        let mut database = Database::blank(database.application());
        database
            .load(&mut Spool::new(&mut stream, &mut MemoryPages::default()))
            .expect("these pages are intact");
        let bytes = database
            .content
            .extents()
            .map(|extent| (extent, self.blob_log.read(extent.address, extent.len)))
            .collect();
        Some((Checkpoint { mark, database: Arc::new(database) }, bytes))
    }

    pub fn import(&mut self, extents: Vec<(Extent, Bytes)>) {
        for (extent, bytes) in extents {
            self.unsynced.extend(self.blob_log.read_intact(extent).is_none().then_some(extent));
            self.blob_log.write(extent.address, bytes);
        }
    }
}

/// Pages on their way to another disk.
#[derive(Default)]
struct Stream {
    pages: Vec<Vec<u8>>,
    read: usize,
}

impl Sink for Stream {
    fn put(&mut self, bytes: &[u8]) -> Option<Place> {
        self.pages.push(bytes.to_vec());
        None
    }
}

impl Source for Stream {
    fn next_page(&mut self) -> Result<(Option<Place>, &[u8]), LoadError> {
        self.read += 1;
        Ok((None, &self.pages[self.read - 1]))
    }
}
