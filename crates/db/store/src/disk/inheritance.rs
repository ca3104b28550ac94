//! Format 11 kept large files on the blob logs of bulk partitions. The store's holder inherits them.
//!
//! A segment has the layout of a volume, so it is only renamed. From then on a bulk replica has rows and no bytes: it
//! neither checks, sends nor frees the blobs of its old entries. Each block that was acknowledged is in the files of a
//! majority. The other holders copy it from there, like any block that they lack.
//!
//! Every start does this before the holder lists its files, so a crash at any point only leaves work for the next start.

use super::segments::Segments;
use super::{Folder, Log};
use crate::error::{At, Result};
use std::fs;
use std::path::{Path, PathBuf};
use tablestack_net::private;
use tablestack_wire::PartitionId;
use tablestack_wire::cluster::{ClusterMap, PartitionKind};
use tablestack_wire::content::Segment;

/// How much of a log is in memory at once.
const READ_BYTES: usize = 4 << 20;

/// Moves each segment of a bulk partition to `path_of` it. Leftovers move too, since they may have the last good copy.
pub fn hand_over_bulk_segments(
    folder: &Folder,
    log: &Log,
    map: &ClusterMap,
    path_of: impl Fn(PartitionId, Segment) -> PathBuf,
) -> Result<()> {
    for partition in map.of_kind(PartitionKind::Bulk) {
        let blob_log = Segments::open(folder.blob_log(partition), 1)?;
        write_small_blobs(log, partition, &blob_log)?;
        blob_log.sync()?;
        move_segments(&blob_log, |segment| path_of(partition, segment))?;
    }
    Ok(())
}

/// Small blobs were synced only in the log, so a power cut may have kept them from their segments.
fn write_small_blobs(log: &Log, partition: PartitionId, blob_log: &Segments) -> Result<()> {
    let mut unread = log.state(partition).unwrap_or_default().range();
    while let Some(batch) = unless_damaged(log.read(partition, unread.clone(), READ_BYTES))?
        && !batch.is_empty()
    {
        unread.start += batch.len() as u64;
        for entry in batch.iter().map(|logged| &logged.entry).filter(|entry| !entry.blobs.is_empty()) {
            entry.placement().map_or(Ok(()), |(address, _)| blob_log.write(address, &entry.blobs))?;
        }
    }
    Ok(())
}

/// The [recovery](super::recovery) meets the same damage next, and decides whether the store can go on.
fn unless_damaged<T>(read: Result<T>) -> Result<Option<T>> {
    read.map(Some).or_else(|error| if error.is_damage() { Ok(None) } else { Err(error) })
}

fn move_segments(blob_log: &Segments, path_of: impl Fn(Segment) -> PathBuf) -> Result<()> {
    let mut volumes = None;
    for (segment, from) in blob_log.segments()? {
        let to = path_of(segment);
        if volumes.is_none() {
            volumes = to.parent().map(Path::to_owned);
            volumes.iter().try_for_each(|folder| private::create_folder(folder).at(folder))?;
        }
        // An earlier start moved the whole segment. This file has only the small blobs, which were written again.
        let was_moved = to.try_exists().at(&to)?;
        if was_moved { fs::remove_file(&from) } else { fs::rename(&from, &to) }.at(&from)?;
    }
    let changed = volumes.iter().flat_map(|volumes| [volumes, blob_log.folder()]);
    changed.into_iter().try_for_each(|folder| private::sync_folder(folder).at(folder))
}
