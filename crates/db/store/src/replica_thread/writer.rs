//! The two threads that a store has for its log.
//!
//! - The *writer* takes every write that has gathered during its last sync, from all replica threads, and syncs them as
//!   one. This is group commit (DeWitt et al., 1984).
//! - The *sweeper* frees old files of the log and dead shared blobs, and syncs blob logs a little at a time.

use crate::disk::StoreDisk;
use crate::error::Result;
use crate::node::{DiskWork, Handed, Input, Node, Port};
use crate::tidy;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};
use std::{mem, thread};
use tablestack_replica::Entry;
use tablestack_wire::cluster::Resource;

/// A batch takes no more writes once it has as much as the disk writes in this time, within these bounds.
const BATCH_TIME: Duration = Duration::from_millis(500);
const LEAST_BATCH_BYTES: usize = 16 << 20;
const MOST_BATCH_BYTES: usize = 64 << 20;
/// A blob log is synced once this much is unsynced, so that no checkpoint has a heap of it to write at once.
const UNSYNCED_BLOB_LOG_BYTES: u64 = 2 << 20;
const SWEEP_INTERVAL: Duration = Duration::from_millis(250);
/// A store is busy if its log has grown by so much in so many sweeps.
const BUSY_GROWTH_BYTES: usize = 1 << 20;
const SWEEPS_PER_ROUND: usize = 16;
/// Dead shared blobs wait for their neighbours, which each partition releases at its own next checkpoint.
const TIDY_AFTER: Duration = Duration::from_secs(3);
const BUSY_TIDY_AFTER: Duration = Duration::from_secs(30);

pub fn start(node: &Arc<Node>) -> Sender<Handed> {
    let (writer, handed) = channel();
    node.spawn("writer-0".into(), move |node| write(node, handed));
    node.spawn("sweeper".into(), |node| sweep(node));
    writer
}

fn write(node: &Node, handed: Receiver<Handed>) -> Result<()> {
    let (mut writes, mut saves, mut last_numbers) = (Vec::new(), Vec::new(), BTreeMap::new());
    let mut limit = LEAST_BATCH_BYTES;
    for first in tidy::between(&handed) {
        let mut bytes = 0;
        for Handed { replica_thread, work, saver } in [first].into_iter().chain(handed.try_iter()) {
            let disk = node.replica_threads[replica_thread].disk.wait();
            for item in work {
                match item {
                    DiskWork::Write(write) => {
                        let size = write.entries.iter().map(Entry::size).sum::<usize>();
                        disk.partitions[&write.partition]
                            .logged_bytes
                            .fetch_add(size as u64, Ordering::Relaxed);
                        bytes += size;
                        last_numbers.insert(replica_thread, write.number);
                        writes.push(write);
                    }
                    DiskWork::Save(save) => saves.push((saver.clone(), save)),
                }
            }
            if bytes >= limit {
                break;
            }
        }
        let began = Instant::now();
        if !writes.is_empty() {
            node.disk.append(&writes)?;
        }
        let took = began.elapsed();
        limit = limit_after(bytes, took);
        for (replica_thread, number) in mem::take(&mut last_numbers) {
            let port = &node.replica_threads[replica_thread];
            port.inbox.push(Input::Written(number));
            port.syncs.lock().record(took);
        }
        writes.clear();
        saves.drain(..).for_each(|(saver, save)| drop(saver.send(save)));
    }
    Ok(())
}

/// Each batch pays for two syncs, so a disk whose syncs are slow keeps up only with large batches. A disk whose bytes are
/// slow gains nothing by those, and would seem to hang.
fn limit_after(bytes: usize, took: Duration) -> usize {
    ((bytes as f64 * BATCH_TIME.div_duration_f64(took)) as usize).clamp(LEAST_BATCH_BYTES, MOST_BATCH_BYTES)
}

/// Whether every replica is part of a partition that serves, and has read all the blobs that its rows name.
fn has_found_all_blobs(node: &Node) -> bool {
    node.maps.kept().held_by(node.settings.node).all(|partition| {
        let report = node.replica_threads[node.replica_thread_of(partition)].report.lock();
        report.replicas.iter().any(|it| it.partition == partition && it.leader.is_some() && !it.incomplete)
            && node
                .files(partition)
                .is_some_and(|it| it.unverified.is_empty() && it.unverified.describe().lost == 0)
    })
}

fn sweep(node: &Node) -> Result<()> {
    // A thread that is starting may yet find damage, and want the files as they are.
    node.replica_threads.iter().for_each(|port| _ = port.disk.wait());
    let (disk, mut is_busy) = (&node.disk, false);
    let mut unclaimed = disk.shared_blobs.claim_the_rest();
    loop {
        if !unclaimed.is_empty() && has_found_all_blobs(node) {
            unclaimed.drain(..).for_each(|span| disk.shared_blobs.free(span));
        }
        let before = disk.log.written_bytes();
        for _ in 0..SWEEPS_PER_ROUND {
            let (began, is_short) = (Instant::now(), *node.short_of.lock() == Some(Resource::Disk));
            let mut due = disk.blob_logs.values().filter(|it| it.unsynced_bytes() >= UNSYNCED_BLOB_LOG_BYTES);
            due.try_for_each(|blob_log| blob_log.sync())?;
            if is_busy && !is_short {
                purge(disk, &node.replica_threads, false)?;
            }
            let waited = match (is_short, is_busy) {
                (true, _) => Duration::ZERO,
                (false, false) => TIDY_AFTER,
                (false, true) => BUSY_TIDY_AFTER,
            };
            while disk.shared_blobs.tidy(waited)? && began.elapsed() < SWEEP_INTERVAL {}
            thread::sleep(SWEEP_INTERVAL.saturating_sub(began.elapsed()));
        }
        is_busy = disk.log.written_bytes() >= before + BUSY_GROWTH_BYTES;
        if !is_busy || *node.short_of.lock() == Some(Resource::Disk) {
            purge(disk, &node.replica_threads, true)?;
        }
        tidy::if_due();
    }
}

pub(super) fn purge(disk: &StoreDisk, ports: &[Port], thrifty: bool) -> Result<()> {
    match disk.log.purge(thrifty) {
        // The log grows until that entry is dropped.
        Err(error) if error.is_damage() => {
            tracing::error!("{error}; new checkpoints will take its place");
            for port in ports {
                port.disk.wait().partitions.keys().for_each(|&id| port.inbox.push(Input::LogDamaged(id)));
            }
            ports[0].suspicions.raise_for_log();
            Ok(())
        }
        purged => purged,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The size of the tenth full batch, and how long it takes.
    fn tenth_batch(sync: Duration, bytes_a_second: f64) -> (usize, Duration) {
        let took = |bytes| 2 * sync + Duration::from_secs_f64(bytes as f64 / bytes_a_second);
        let bytes = (1..10).fold(limit_after(0, Duration::ZERO), |bytes, _| limit_after(bytes, took(bytes)));
        (bytes, took(bytes))
    }

    #[test]
    fn batches_grow_where_syncs_are_slow_and_not_where_bytes_are() {
        let (bytes, took) = tenth_batch(Duration::from_millis(50), 400e6);
        assert!(bytes as f64 / took.as_secs_f64() > 200e6, "{bytes} bytes in {took:?}");
        assert_eq!(tenth_batch(Duration::from_millis(1), 5e6).0, LEAST_BATCH_BYTES);
        assert_eq!(tenth_batch(Duration::ZERO, 5e9).0, MOST_BATCH_BYTES);
    }
}
