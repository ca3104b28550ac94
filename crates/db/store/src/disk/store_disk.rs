//! The files that all replica threads write together: the log and the blob logs.
//!
//! A batch's blobs take one of three ways, so that it never needs more than one sync beside the log's.
//!
//! - A few bytes are not worth that sync. They ride in the log, and reach their blob logs unsynced. Batches grow when
//!   the disk is behind, so bytes are written twice only while it has time to spare.
//! - The blobs of a single partition are synced in its own segments.
//! - Those of several are synced among the shared blobs.

use super::blob_log::BlobLog;
use super::checkpoints::Checkpoints;
use super::folder::{Folder, Layout};
use super::log::{Apart, Log};
use super::old_logs;
use super::segments::Span;
use super::shared_blobs::SharedBlobs;
use super::tolerance::tolerate;
use crate::error::Result;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tablestack_replica::{Entry, LogState, Write};
use tablestack_wire::PartitionId;
use tablestack_wire::cluster::{ClusterMap, FolderId};
use tablestack_wire::content::checksum;

/// One batch's blobs are worth a sync from this total size on.
pub const LARGE_BLOBS_BYTES: usize = 32 << 10;

pub struct StoreDisk {
    pub log: Arc<Log>,
    pub shared_blobs: Arc<SharedBlobs>,
    pub blob_logs: BTreeMap<PartitionId, Arc<BlobLog>>,
    copied_for: Mutex<BTreeSet<Cause>>,
}

/// Why some partition's log is about to be forgotten.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Cause {
    Damaged,
    Undone,
}

struct Blobs<'a> {
    blob_log: &'a BlobLog,
    span: Span,
    bytes: &'a [u8],
    apart: Option<Apart>,
}

impl StoreDisk {
    /// Gives each of these partitions its bootstrap log.
    pub fn bootstrap(folder: &Folder, partitions: &[PartitionId], id: FolderId) -> Result<()> {
        let first_write = |&partition| Write {
            number: 0,
            partition,
            clear: false,
            entries: Vec::new(),
            state: LogState::bootstrap(id),
        };
        Log::open(folder.log())?.append(&Vec::from_iter(partitions.iter().map(first_write)), |_| None)
    }

    pub fn open(folder: &Folder, layout: &Layout, map: &ClusterMap) -> Result<Arc<StoreDisk>> {
        old_logs::convert(folder, layout, map)?;
        let partitions = layout.replica_threads.concat();
        let log = Log::open(folder.log()).or_else(|error| {
            tolerate(error, &partitions, map)?;
            folder.set_aside(&folder.log())?;
            Log::open(folder.log())
        })?;
        let shared_blobs = Arc::new(SharedBlobs::open(folder.shared_blobs())?);
        let mut blob_logs = BTreeMap::new();
        for id in partitions {
            let blob_log = BlobLog::open(folder.blob_log(id), shared_blobs.clone(), |error| {
                tolerate(error, &[id], map)
            })?;
            // The lists of pieces were synced before the checkpoint. A manifest's damage is left to its replica thread.
            let saved = match Checkpoints::index_in(&folder.checkpoints(id)) {
                Err(error) if error.is_damage() => 0,
                saved => saved?,
            };
            for Apart { span, place, .. } in log.apart_after(id, saved) {
                place.into_iter().for_each(|place| blob_log.place_again(span, place));
            }
            blob_logs.insert(id, blob_log.into());
        }
        Ok(Arc::new(StoreDisk { log: log.into(), shared_blobs, blob_logs, copied_for: Mutex::default() }))
    }

    /// Gives a partition that has no log one without entries.
    pub fn begin_log(&self, partition: PartitionId, state: LogState) -> Result<()> {
        self.append(&[Write { number: 0, partition, clear: false, entries: Vec::new(), state }])
    }

    /// Makes the writes durable, all or none.
    pub fn append(&self, writes: &[Write]) -> Result<()> {
        let mut all = Vec::new();
        for Write { partition, entries, .. } in writes {
            for entry @ Entry { blobs, .. } in entries {
                let Some((address, _)) = entry.placement() else { continue };
                let span = Span { address, len: blobs.len() as u32 };
                all.push(Blobs { blob_log: &self.blob_logs[partition], span, bytes: blobs, apart: None });
            }
        }
        let mut blobs = Vec::from_iter(all.iter_mut().filter(|it| !it.bytes.is_empty()));
        if blobs.iter().map(|it| it.bytes.len()).sum::<usize>() >= LARGE_BLOBS_BYTES {
            self.save_apart(&mut blobs)?;
        }
        let mut riding = blobs.iter().filter(|it| it.apart.is_none());
        riding.try_for_each(|it| it.blob_log.write(it.span.address, it.bytes))?;
        let mut aparts = all.iter().map(|it| it.apart);
        self.log.append(writes, |_| aparts.next().flatten())
    }

    fn save_apart(&self, blobs: &mut [&mut Blobs]) -> Result<()> {
        let apart = |it: &Blobs, place| Some(Apart { span: it.span, checksum: checksum(it.bytes), place });
        let first = blobs[0].blob_log;
        if blobs.iter().all(|it| std::ptr::eq(it.blob_log, first) && first.is_unplaced(it.span)) {
            blobs.iter().try_for_each(|it| first.write(it.span.address, it.bytes))?;
            blobs.iter_mut().for_each(|it| it.apart = apart(it, None));
            return first.sync_bytes();
        }
        // An entry can come a second time, after it was replaced. Its address keeps the first place, so the second rides.
        let mut seen = BTreeSet::new();
        let mut fresh = Vec::from_iter(blobs.iter_mut().filter(|it| {
            it.blob_log.is_unplaced(it.span)
                && seen.insert((std::ptr::from_ref(it.blob_log), it.span.address))
        }));
        if fresh.is_empty() {
            return Ok(());
        }
        let mut place = self.shared_blobs.save(&Vec::from_iter(fresh.iter().map(|it| it.bytes)))?;
        for it in &mut fresh {
            it.blob_log.place(it.span, place);
            it.apart = apart(it, Some(place));
            place.offset += it.span.len;
        }
        Ok(())
    }

    /// Keeps a copy of the log for the operator. One for each cause is enough, since it has all partitions.
    pub(super) fn copy_log_aside(&self, folder: &Folder, cause: Cause) -> Result<()> {
        let mut copied_for = self.copied_for.lock();
        if !copied_for.contains(&cause) {
            self.log.while_still(|| folder.copy_aside(self.log.folder()))?;
            copied_for.insert(cause);
        }
        Ok(())
    }
}
