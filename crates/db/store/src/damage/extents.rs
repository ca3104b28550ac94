//! Finding the extents of the blob log that are live, and mending them from other stores.

use crate::disk::{Gap, Partition, Span, runs};
use crate::error::{Result, StoreError};
use crate::node::{Miss, Node};
use crate::pressure::{spare_disk, untouchable_disk};
use std::iter;
use std::ops::Range;
use std::time::Instant;
use tablestack_engine::Database;
use tablestack_replica::Entry;
use tablestack_wire::cluster::{ReplicaRole, ReplicaStatus};
use tablestack_wire::content::{Address, Extent, has_checksum};
use tablestack_wire::{PartitionId, codec};

/// How many rows a replica thread is asked for at a time.
pub const STEP_EXTENTS: usize = 1024;

/// Copies extents from other stores, and returns the least final reason why any was not copied. Those are left to the
/// refill, which finds them in the tables from entry `index` on.
pub fn mend(
    node: &Node,
    partition: PartitionId,
    files: &Partition,
    extents: &[Extent],
    index: u64,
) -> Result<Option<Miss>> {
    let news = extents.iter().filter(|&&extent| files.unverified.want(Gap { extent, index })).count();
    let (mut mended, mut lost, mut worst, asked_at) = (Vec::new(), 0, None, Instant::now());
    let mut is_full = false;
    for run in runs(extents.iter().copied()) {
        is_full = !has_room_for(node, &run);
        if is_full {
            worst = worst.max(Some(Miss::Absent));
            break;
        }
        if run.len() > 1 && copy(node, partition, files, &run)?.is_ok() {
            mended.extend(run);
            continue;
        }
        for extent in run {
            let miss = copy(node, partition, files, &[extent])?.err();
            mended.extend(miss.is_none().then_some(extent));
            lost += usize::from(miss == Some(Miss::Denied) && files.unverified.give_up(extent, asked_at));
            worst = worst.max(miss);
        }
    }
    let folder = files.blob_log.folder().display();
    if !mended.is_empty() {
        files.blob_log.sync()?;
        mended.iter().for_each(|&extent| files.unverified.close(extent));
        tracing::warn!("mended {} damaged extents in {folder} from other stores", mended.len());
    }
    if lost > 0 {
        report(node, partition, format!("{lost} extents in {folder}"), "no store has them");
    } else if news > 0 && worst > Some(Miss::Denied) {
        let why = if is_full { "the disk has no room" } else { "a store that may have them does not answer" };
        report(node, partition, format!("extents in {folder}"), why);
    }
    Ok(worst)
}

/// A follower may not know yet that what it lacks has been deleted.
fn report(node: &Node, partition: PartitionId, extents: String, why: &str) {
    let is_leader = |it: &ReplicaStatus| it.partition == partition && it.role == ReplicaRole::Leader;
    if node.replica_threads[node.replica_thread_of(partition)].report.lock().replicas.iter().any(is_leader) {
        tracing::error!("{extents} are damaged, and {why}");
    } else {
        tracing::warn!(
            "{extents} are missing, and {why}; they may have been deleted, and `tablestack status` names what is lost"
        );
    }
}

/// What is mended may be a hole, and a store that fills its disk would stop.
pub fn has_room_for(node: &Node, extents: &[Extent]) -> bool {
    let bytes: u64 = extents.iter().map(|extent| u64::from(extent.len)).sum();
    spare_disk(node).is_none_or(|spare| spare >= untouchable_disk(&node.settings) + bytes)
}

/// Copies a run from a store that has all of it. The outer error is this store's disk's.
fn copy(node: &Node, partition: PartitionId, files: &Partition, run: &[Extent]) -> Result<Result<(), Miss>> {
    let answer = match node.runtime.block_on(node.peers.seek(partition, run)) {
        Ok(answer) => answer,
        Err(miss) => return Ok(Err(miss)),
    };
    let pieces: Vec<&[u8]> = codec::decode(&answer).unwrap_or_default();
    let is_intact = |(piece, extent): (&&[u8], &Extent)| has_checksum(piece, extent.checksum);
    if pieces.len() != run.len() || !pieces.iter().zip(run).all(is_intact) {
        return Ok(Err(Miss::Unanswered));
    }
    files.blob_log.write_gently(run[0].address, &pieces.concat()).map(Ok)
}

/// The extents that rows refer to, a few at a time, so that no frozen tables are kept alive. No step is empty.
pub fn live_extents(
    node: &Node,
    partition: PartitionId,
    addresses: Range<Address>,
) -> impl Iterator<Item = Vec<Extent>> {
    let Range { start: mut from, end } = addresses;
    iter::from_fn(move || {
        let step: Vec<_> = node.inspect(partition, move |_, database| {
            database
                .content
                .cold_extents_from(from)
                .take_while(|extent| extent.address < end)
                .take(STEP_EXTENTS)
                .collect()
        })?;
        from = step.last()?.end();
        Some(step)
    })
}

/// Leaves out the extents that have been freed since they were listed. Their bytes may have been released.
pub fn still_live(node: &Node, partition: PartitionId, mut extents: Vec<Extent>) -> Vec<Extent> {
    if extents.is_empty() {
        return extents;
    }
    let live = node.inspect(partition, move |_, database| {
        extents.retain(|&extent| is_live(database, extent));
        extents
    });
    live.unwrap_or_default()
}

/// Notes a live extent that could not be read, however many such there are. The refill mends it, and the scrub looks for more.
pub fn note_damage(node: &Node, partition: PartitionId, gap: Gap) {
    if let Some(files) = node.files(partition) {
        files.unverified.want(gap);
        node.replica_threads[node.replica_thread_of(partition)].suspicions.raise();
    }
}

pub fn is_live(database: &Database, extent: Extent) -> bool {
    database.content.extent_at(extent.address) == Some(extent)
}

/// Mends an entry for a follower, whose blobs were read from the blob log and fail their checksum. Released bytes look
/// just like damaged ones, and only the tables can tell which are which.
///
/// An entry that cannot be mended is not sent, since the follower would not know that it lacks bytes. It counts as
/// damage to the log, so a checkpoint takes its place, and that names what its sender lacks.
pub fn mend_entry(node: &Node, partition: PartitionId, entry: &mut Entry) -> Result<()> {
    let (Some(files), Some((address, len))) = (node.files(partition), entry.placement()) else {
        return Ok(());
    };
    let (index, mut changed) = (entry.index, entry.extents());
    changed.retain(|&extent| !Span { address, len }.has_intact(&entry.blobs, extent));
    let wanted = node.inspect(partition, move |applied, database| {
        let live_in = |blob: Extent| {
            database.content.extents_from(blob.address).take_while(move |value| value.address < blob.end())
        };
        if index > applied { changed } else { changed.into_iter().flat_map(live_in).collect() }
    });
    let mut wanted = wanted.unwrap_or_default();
    wanted.retain(|&extent| !Span { address, len }.has_intact(&entry.blobs, extent));
    if wanted.is_empty() {
        return Ok(());
    }
    if mend(node, partition, files, &wanted, 0)?.is_some() {
        return Err(StoreError::damaged(files.blob_log.folder(), "an entry's blobs have changed"));
    }
    entry.blobs = files.blob_log.read(Span { address, len })?.into();
    Ok(())
}
