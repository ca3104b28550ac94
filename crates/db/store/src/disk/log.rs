//! The logs of one replica thread's partitions, in one `raft-engine`, so that one sync serves them all (group commit:
//! DeWitt et al., 1984).
//!
//! An entry's blobs take one of two ways. Large ones are synced on the blob log before the record is
//! written, and the record has only their checksum, so they reach the disk once. Small ones are not
//! worth a second sync: they ride in the record, and reach the blob log unsynced. Batches grow
//! when the disk is behind, so bytes are written twice only while it has time to spare.

use super::copied::Copied;
use super::engine_files::EngineFiles;
use super::engine_flaws::DAMAGE;
use super::serial::{Salt, Serial};
use super::spares::Spares;
use super::{BlobLog, Span, engine_flaws};
use crate::error::{At, Result, StoreError, is_unreadable};
use crate::machine::free_disk;
use bytes::Bytes;
use parking_lot::Mutex;
use raft::eraftpb::Entry as Record;
use raft_engine::{Command, Engine, LogBatch, MessageExt, ReadableSize};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{io, thread};
use tablestack_net::private;
use tablestack_replica::{Entry, LogState, Write};
use tablestack_wire::content::{Address, checksum};
use tablestack_wire::{PartitionId, codec};

/// One batch's blobs for one blob log count as large from this total size on.
pub const LARGE_BLOBS_BYTES: usize = 32 << 10;
const FILE_BYTES: u64 = 16 << 20;
/// Old files are freed beyond this size. A log at rest has three files at most.
const PURGE_BYTES: u64 = FILE_BYTES;
/// The most entries in one read.
const READ_ENTRIES: u64 = 4096;

pub(super) const STATE_KEY: &[u8] = b"state";
const SERIAL_KEY: &[u8] = b"serial";
/// The group for what belongs to no partition.
const OWN_GROUP: u64 = 1 << 32;

/// What a record holds besides the entry's body.
#[derive(Serialize, Deserialize)]
enum Blobs<'a> {
    Here(#[serde(with = "serde_bytes")] &'a [u8]),
    OnBlobLog { checksum: u32 },
}

pub(super) struct Records;

impl MessageExt for Records {
    type Entry = Record;

    fn index(record: &Record) -> u64 {
        record.index
    }
}

/// An entry as the log has it.
pub struct Logged {
    pub entry: Entry,
    /// Where its blobs are, and their checksum, if they are on the blob log alone.
    pub apart: Option<(Span, u32)>,
}

pub struct Log {
    folder: PathBuf,
    engine: Engine<EngineFiles>,
    files: Arc<EngineFiles>,
    /// How often a partition has dropped its oldest entries since the last purge.
    compactions: AtomicUsize,
    written_bytes: AtomicUsize,
    /// The engine panics if two threads rewrite its files at once.
    rewriting: Mutex<Copied>,
    /// The serial number of the last batch. The lock is held while a batch is written.
    writing: Mutex<u64>,
}

impl Log {
    /// Cuts off a torn tail. Damage elsewhere is an error, now or when it is read.
    pub fn open(folder: PathBuf) -> Result<Log> {
        Log::try_to_open(folder.clone()).map_err(|error| blame_bad_sector(error, &folder))
    }

    fn try_to_open(folder: PathBuf) -> Result<Log> {
        private::create_folder(&folder).at(&folder)?;
        let salt = Salt::of_log(&folder)?;
        engine_flaws::check(&folder)?;
        let config = raft_engine::Config {
            dir: folder.to_string_lossy().into(),
            batch_compression_threshold: ReadableSize(0),
            target_file_size: ReadableSize(FILE_BYTES),
            purge_threshold: ReadableSize(PURGE_BYTES),
            ..Default::default()
        };
        let mut copied = Copied::check(&folder)?;
        let files = Arc::new(EngineFiles {
            salt,
            copied: copied.clone(),
            spares: Spares::without_leftovers(&folder)?,
        });
        let open = || Engine::open_with_file_system(config, files.clone());
        let engine = engine_flaws::watch(&folder, open).map_err(|error| translate(error, &folder))?;
        // The engine has made files whose headers it does not sync.
        private::sync_tree(&folder).at(&folder)?;
        copied.note(&folder)?;
        let (compactions, written_bytes, writing) = Default::default();
        let log =
            Log { folder, engine, files, compactions, written_bytes, rewriting: copied.into(), writing };
        *log.writing.lock() = log.last_serial()?.map_or(0, |last| last.number);
        // With a batch after it, nothing that has been recovered can later pass for a torn tail.
        log.commit(|_| Ok(()))?;
        Ok(log)
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    pub fn state(&self, partition: PartitionId) -> Result<Option<LogState>> {
        let state = self.engine.get(group(partition), STATE_KEY).map(|bytes| codec::decode_versioned(&bytes));
        state.transpose().map_err(|error| StoreError::damaged(&self.folder, error))
    }

    /// Makes the writes durable, all or none.
    pub fn append<'a>(
        &self,
        writes: &[Write],
        blob_log_of: impl Fn(PartitionId) -> &'a BlobLog,
    ) -> Result<()> {
        let mut blobs = BTreeMap::<PartitionId, Vec<(Address, &[u8])>>::new();
        for write in writes {
            for entry in &write.entries {
                if let Some((address, _)) = entry.placement().filter(|_| !entry.blobs.is_empty()) {
                    blobs.entry(write.partition).or_default().push((address, &entry.blobs));
                }
            }
        }
        let is_small =
            |pieces: &Pieces| pieces.iter().map(|(_, bytes)| bytes.len()).sum::<usize>() < LARGE_BLOBS_BYTES;
        for (partition, pieces) in blobs.extract_if(.., |_, pieces| is_small(pieces)) {
            pieces.iter().try_for_each(|&(address, bytes)| blob_log_of(partition).write(address, bytes))?;
        }
        save_together(blobs.iter().map(|(&partition, pieces)| (blob_log_of(partition), &pieces[..])))?;
        self.commit(|batch| {
            writes.iter().try_for_each(|write| self.add(write, blobs.contains_key(&write.partition), batch))
        })
    }

    /// Deletes all that the log has of some partitions.
    pub fn forget(&self, partitions: &[PartitionId]) -> Result<()> {
        self.commit(|batch| {
            partitions.iter().for_each(|&partition| batch.add_command(group(partition), Command::Clean));
            Ok(())
        })
    }

    /// Reads entries from the start of `range`, or none if they have been deleted.
    ///
    /// A thread must read only one log: the engine caches blocks by thread, and by position alone.
    pub fn read(&self, partition: PartitionId, range: Range<u64>, max_bytes: usize) -> Result<Vec<Logged>> {
        use raft_engine::Error::{EntryCompacted, EntryNotFound};
        let end = range.end.min(range.start + READ_ENTRIES).max(range.start);
        let fetch = || {
            let (engine, mut records) = (&self.engine, Vec::new());
            engine.fetch_entries_to::<Records>(
                group(partition),
                range.start,
                end,
                Some(max_bytes),
                &mut records,
            )?;
            Ok(records)
        };
        let fetched = fetch().or_else(|error| match error {
            EntryCompacted | EntryNotFound => Err(error),
            // A purge can move entries from under a read, even twice. So only a read that keeps purges out shows damage.
            _ => {
                let _no_purge = self.rewriting.lock();
                fetch()
            }
        });
        match fetched {
            Ok(records) => records.into_iter().map(|record| self.unpack(record)).collect(),
            Err(EntryCompacted | EntryNotFound) => Ok(Vec::new()),
            Err(error) => Err(translate(error, &self.folder)),
        }
    }

    /// Writes the small files beside the log again, if they are damaged.
    pub fn mend_small_files(&self) -> Result<()> {
        self.files.salt.mend(&self.folder)?;
        self.rewriting.lock().mend(&self.folder)
    }

    /// For tests, which cannot wait until a file is full.
    pub fn begin_new_file(&self) {
        self.engine.purge_manager().must_purge_all_stale();
    }

    pub fn size(&self) -> usize {
        self.engine.get_used_size()
    }

    /// The bytes written since the log was opened.
    pub fn written_bytes(&self) -> usize {
        self.written_bytes.load(Ordering::Relaxed)
    }

    /// Whether half of the partitions have dropped entries since the last purge, so that a purge would free files.
    pub fn is_worth_purging(&self) -> bool {
        let partitions = self.engine.raft_groups().into_iter().filter(|&group| group != OWN_GROUP).count();
        2 * self.compactions.load(Ordering::Relaxed) >= partitions.max(1)
    }

    /// Gives back the disk under the files that were kept to be written over.
    pub fn drop_spares(&self) -> Result<()> {
        self.files.spares.clear().at(&self.folder)
    }

    /// Frees old files, and returns the partitions whose entries keep more from being freed. If it meets damage, the
    /// originals stay in use.
    pub fn purge(&self) -> Result<Vec<PartitionId>> {
        let mut copied = self.rewriting.lock();
        self.compactions.store(0, Ordering::Relaxed);
        let purged = self.engine.purge_expired_files().map_err(|error| translate(error, &self.folder));
        let groups = purged.map_err(|error| blame_bad_sector(error, &self.folder))?;
        copied.note(&self.folder)?;
        Ok(groups.into_iter().filter_map(|group| group.try_into().ok()).map(PartitionId).collect())
    }

    /// Whether the disk has room for [a copy](Self::move_to_new_files), and for a new file of each kind.
    pub fn has_room_to_move(&self) -> bool {
        free_disk(&self.folder).is_none_or(|free| free > self.size() as u64 + 2 * FILE_BYTES)
    }

    /// Copies all entries that are still held, and gives up every file that there was. Writes wait meanwhile: unlike a
    /// purge, this could give up a file that a write has just gone to.
    pub fn move_to_new_files(&self) -> Result<()> {
        let (mut copied, _no_writes) = (self.rewriting.lock(), self.writing.lock());
        engine_flaws::copy(&self.folder, || {
            self.engine.purge_manager().must_rewrite_rewrite_queue();
            self.engine.purge_manager().must_rewrite_append_queue(None, None);
        })?;
        // Only a copy that has ended is known to be synced.
        copied.note(&self.folder)
    }

    /// Does `work` while nothing writes to the log's files.
    pub fn while_still<T>(&self, work: impl FnOnce() -> T) -> T {
        let _still = (self.rewriting.lock(), self.writing.lock());
        work()
    }

    fn add(&self, write: &Write, blob_log_is_synced: bool, batch: &mut LogBatch) -> raft_engine::Result<()> {
        let group = group(write.partition);
        if write.clear {
            batch.add_command(group, Command::Clean);
        }
        // This comes before the entries. A start can bring back old copies whose deletion a purge has forgotten, and the
        // engine panics if new entries do not follow on from those.
        let index = write.state.range().start;
        if self.engine.first_index(group).is_some_and(|first| first < index) {
            batch.add_command(group, Command::Compact { index });
            self.compactions.fetch_add(1, Ordering::Relaxed);
        }
        let records: Vec<_> = write.entries.iter().map(|entry| pack(entry, blob_log_is_synced)).collect();
        batch.add_entries::<Records>(group, &records)?;
        batch.put(group, STATE_KEY.into(), codec::encode_versioned(&write.state).into())
    }

    fn commit(&self, fill: impl FnOnce(&mut LogBatch) -> raft_engine::Result<()>) -> Result<()> {
        let (mut batch, mut number) = (LogBatch::default(), self.writing.lock());
        *number += 1;
        let serial = self.files.salt.serial(*number);
        let written = fill(&mut batch)
            .and_then(|()| batch.put(OWN_GROUP, SERIAL_KEY.into(), codec::encode(&serial).into()))
            .and_then(|()| self.engine.write(&mut batch, true));
        self.written_bytes.fetch_add(written.map_err(io::Error::other).at(&self.folder)?, Ordering::Relaxed);
        Ok(())
    }

    fn last_serial(&self) -> Result<Option<Serial>> {
        let value = self.engine.get(OWN_GROUP, SERIAL_KEY).map(|bytes| codec::decode(&bytes)).transpose();
        value.map_err(|error| StoreError::damaged(&self.folder, error))
    }

    fn unpack(&self, record: Record) -> Result<Logged> {
        let Record { index, term, data: body, context, .. } = record;
        let mut entry = Entry { index, term, body, blobs: Bytes::new() };
        entry.format().map_or(Ok(()), |format| StoreError::check_format(&self.folder, format))?;
        let mut apart = None;
        match codec::decode(&context).map_err(|error| StoreError::damaged(&self.folder, error))? {
            Blobs::Here(bytes) => entry.blobs = context.slice_ref(bytes),
            Blobs::OnBlobLog { checksum } => {
                apart = entry.placement().map(|(address, len)| (Span { address, len }, checksum));
            }
        }
        Ok(Logged { entry, apart })
    }
}

type Pieces<'a> = [(Address, &'a [u8])];

/// Writes and syncs blob logs side by side, so that a batch waits for the slowest and not for their sum.
fn save_together<'a>(mut blob_logs: impl Iterator<Item = (&'a BlobLog, &'a Pieces<'a>)>) -> Result<()> {
    let save = |(blob_log, pieces): (&BlobLog, &Pieces)| {
        pieces.iter().try_for_each(|&(address, bytes)| blob_log.write(address, bytes))?;
        blob_log.sync()
    };
    let Some(first) = blob_logs.next() else { return Ok(()) };
    thread::scope(|scope| {
        let others: Vec<_> = blob_logs.map(|work| scope.spawn(move || save(work))).collect();
        save(first)?;
        others.into_iter().try_for_each(|other| other.join().expect("a panic ends the process"))
    })
}

/// For work that both reads and writes. A write that fails is no damage, and no reason to give up a log.
fn blame_bad_sector(error: StoreError, folder: &Path) -> StoreError {
    if !matches!(&error, StoreError::Disk { cause, .. } if is_unreadable(cause)) {
        return error;
    }
    let bad_sector = engine_flaws::files(folder).into_iter().flatten().find_map(|path| {
        let error = std::fs::read(&path).err().filter(is_unreadable)?;
        Some(StoreError::damaged(&path, error))
    });
    bad_sector.unwrap_or(error)
}

fn group(partition: PartitionId) -> u64 {
    partition.0.into()
}

fn pack(entry: &Entry, blob_log_is_synced: bool) -> Record {
    let blobs = match blob_log_is_synced {
        true => Blobs::OnBlobLog { checksum: checksum(&entry.blobs) },
        false => Blobs::Here(&entry.blobs),
    };
    let context = codec::encode(&blobs);
    Record { index: entry.index, term: entry.term, data: entry.body.clone(), context, ..Record::default() }
}

fn translate(error: raft_engine::Error, folder: &Path) -> StoreError {
    match error {
        raft_engine::Error::Io(cause) if cause.kind() == DAMAGE => StoreError::damaged(folder, cause),
        raft_engine::Error::Io(cause) => StoreError::Disk { path: folder.into(), cause },
        error @ (raft_engine::Error::TryAgain(_) | raft_engine::Error::Other(_)) => {
            StoreError::Disk { path: folder.into(), cause: io::Error::other(error) }
        }
        error => StoreError::damaged(folder, error),
    }
}
