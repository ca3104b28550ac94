//! The seven I/O threads that do a replica thread's slow work.
//!
//! - The *writer* takes every write that has gathered during its last sync, and syncs them as one. This is group commit
//!   (DeWitt et al., 1984).
//! - The *saver* writes checkpoints and releases the dead parts of blob logs. Its work passes through the writer, so
//!   that it begins only when all earlier entries have their blobs on the blob log.
//! - The *reader* reads old entries.
//! - The *sweeper* frees old log files, and syncs blob logs a little at a time.
//! - The *scrubber* looks for [damage](crate::damage).
//! - The *refiller* verifies the blob logs after a start, and fetches what they lack.
//! - The *delta sender* packs what has changed in the tables, and sends it to the followers.
//!
//! Their queues are bounded by the replicas, which limit what they have asked for and not been given.

use crate::disk::Checkpoints;
use crate::error::{Result, StoreError};
use crate::machine::free_disk;
use crate::node::{Input, Node, Port};
use crate::sockets::Links;
use crate::{damage, tidy};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};
use std::{mem, thread};
use tablestack_engine::Database;
use tablestack_replica::{Checkpoint, DeltaJob, Entry, LogRead, Write};
use tablestack_wire::PartitionId;
use tablestack_wire::cluster::Resource;
use tablestack_wire::content::Address;

/// A batch takes no more writes once it is this large.
const BATCH_BYTES: usize = 16 << 20;
/// A blob log is synced once this much is unsynced, so that no checkpoint has a heap of it to write at once.
const UNSYNCED_BLOB_LOG_BYTES: u64 = 2 << 20;
/// A follower for which this much waits would get its next delta too late to use it.
const DELTA_BACKLOG_BYTES: usize = 16 << 20;
const DELTA_IDLE_BYTES: usize = 256 << 10;
/// A checkpoint may take the free disk divided by this, to merge old packs.
const MERGING_DIVISOR: u64 = 3;
const SWEEP_INTERVAL: Duration = Duration::from_millis(250);
/// The engine copies the entries that outlast ten purges. So ten purges must take longer than a checkpoint does, and
/// longer than a log is kept for a replica that is down.
const SWEEPS_PER_PURGE: usize = 16;
/// A purge hastens checkpoints. So a log that grows by more than this between two purges is purged only after
/// checkpoints that came by themselves, or when it reaches [`BUSY_LOG_BYTES`].
const BUSY_GROWTH_BYTES: usize = 1 << 20;
const BUSY_LOG_BYTES: usize = 512 << 20;

pub enum DiskWork {
    Write(Write),
    Save(Save),
}

pub enum Save {
    Checkpoint(Checkpoint),
    ReleaseBlobLog { partition: PartitionId, below: Address, keep: Arc<Database> },
    SetAside(PartitionId),
    Discard(PartitionId),
}

/// A send fails only if a thread has failed, and that is stopping the store.
pub struct IoThreads {
    writer: Sender<Vec<DiskWork>>,
    reader: Sender<LogRead>,
    delta_sender: Sender<DeltaJob>,
}

impl IoThreads {
    pub fn start(node: &Arc<Node>, number: usize) -> IoThreads {
        let (writer, work) = channel();
        let (saver, saves) = channel();
        let (reader, reads) = channel();
        let (delta_sender, deltas) = channel();
        node.spawn(format!("writer-{number}"), move |node| write(&node.replica_threads[number], work, saver));
        node.spawn(format!("saver-{number}"), move |node| {
            tidy::between(&saves).try_for_each(|work| save(node, &node.replica_threads[number], work))
        });
        node.spawn(format!("reader-{number}"), move |node| read(node, &node.replica_threads[number], reads));
        node.spawn(format!("sweeper-{number}"), move |node| sweep(node, &node.replica_threads[number]));
        node.spawn(format!("scrubber-{number}"), move |node| {
            damage::scrub(node, &node.replica_threads[number])
        });
        node.spawn(format!("refiller-{number}"), move |node| {
            damage::refill(node, &node.replica_threads[number])
        });
        node.spawn(format!("deltas-{number}"), move |node| send_deltas(node, deltas));
        IoThreads { writer, reader, delta_sender }
    }

    pub fn hand_over(&self, work: &mut Vec<DiskWork>) {
        if !work.is_empty() {
            let _ = self.writer.send(mem::take(work));
        }
    }

    pub fn read_log(&self, read: LogRead) {
        let _ = self.reader.send(read);
    }

    pub fn send_delta(&self, delta: DeltaJob) {
        let _ = self.delta_sender.send(delta);
    }
}

/// Deltas are large, so they have links of their own.
fn send_deltas(node: &Arc<Node>, deltas: Receiver<DeltaJob>) -> Result<()> {
    let mut links = Links::new(node.clone(), DELTA_IDLE_BYTES);
    for mut delta in tidy::between(&deltas) {
        delta.to.retain(|&to| links.to(to).waiting() < DELTA_BACKLOG_BYTES);
        let made = delta.make(|to, part| links.to(to).send(part));
        tracing::debug!(partition = %delta.partition(), made, "packed a delta");
        node.inbox_of(delta.partition()).push(Input::DeltaSent(delta.partition(), made));
    }
    Ok(())
}

fn write(port: &Port, work: Receiver<Vec<DiskWork>>, saver: Sender<Save>) -> Result<()> {
    let (disk, inbox) = (port.disk.wait(), &port.inbox);
    let (mut writes, mut saves) = (Vec::new(), Vec::new());
    for first in tidy::between(&work) {
        let mut bytes = 0;
        for piece in [first].into_iter().chain(work.try_iter()) {
            for item in piece {
                match item {
                    DiskWork::Write(write) => {
                        let size = write.entries.iter().map(Entry::size).sum::<usize>();
                        disk.partitions[&write.partition]
                            .logged_bytes
                            .fetch_add(size as u64, Ordering::Relaxed);
                        bytes += size;
                        writes.push(write);
                    }
                    DiskWork::Save(save) => saves.push(save),
                }
            }
            if bytes >= BATCH_BYTES {
                break;
            }
        }
        if let Some(last) = writes.last() {
            let began = Instant::now();
            disk.log.append(&writes, |partition| &disk.partitions[&partition].blob_log)?;
            inbox.push(Input::Written(last.number));
            port.syncs.lock().record(began.elapsed());
            writes.clear();
        }
        saves.drain(..).for_each(|save| drop(saver.send(save)));
    }
    Ok(())
}

fn save(node: &Node, port: &Port, work: Save) -> Result<()> {
    let (disk, inbox) = (port.disk.wait(), &port.inbox);
    match work {
        Save::Checkpoint(Checkpoint { mark, database }) => {
            let files = &disk.partitions[&mark.partition];
            files.blob_log.sync()?;
            let mut checkpoints = files.checkpoints.lock();
            let room = || free_disk(&node.settings.data).map_or(u64::MAX, |free| free / MERGING_DIVISOR);
            let write = |checkpoints: &mut Checkpoints| {
                checkpoints.write_within(&mark, &*database, room())?;
                *files.saved.lock() = checkpoints.saved().clone();
                files.packs.delete_unused()
            };
            write(&mut checkpoints)?;
            // Packs that this checkpoint has left sparse are merged by the next, which may be minutes away.
            if is_short_of_disk(node) && checkpoints.disk_bytes() > 2 * checkpoints.saved().bytes {
                write(&mut checkpoints)?;
            }
            tracing::debug!(partition = %mark.partition, mark.index, "wrote a checkpoint");
            inbox.push(Input::CheckpointWritten(mark.partition));
            Ok(())
        }
        Save::ReleaseBlobLog { partition, below, keep } => {
            let files = &disk.partitions[&partition];
            files.blob_log.release(below, files.live_spans.lock().of(&keep).into_iter())
        }
        Save::SetAside(partition) => disk.set_aside(&node.folder, partition),
        Save::Discard(partition) => disk.discard(partition).map(|()| inbox.push(Input::Discarded(partition))),
    }
}

fn is_short_of_disk(node: &Node) -> bool {
    *node.short_of.lock() == Some(Resource::Disk)
}

fn read(node: &Node, port: &Port, reads: Receiver<LogRead>) -> Result<()> {
    for read in tidy::between(&reads) {
        let entries =
            port.disk.wait().read_log(&read, |entry| damage::mend_entry(node, read.partition, entry));
        let entries = entries.or_else(|error| do_without(port, &read, error, is_applied(node, &read)))?;
        port.inbox.push(Input::LogRead(read, entries));
    }
    Ok(())
}

/// Answers a read that has failed with no entries, if the store can go on without them.
fn do_without(port: &Port, read: &LogRead, error: StoreError, is_applied: bool) -> Result<Vec<Entry>> {
    if !error.is_damage() {
        return Err(error);
    }
    // A checkpoint can stand in for entries that have been applied, and for no others.
    if is_applied {
        tracing::error!("{error}; a new checkpoint will take its place");
        port.inbox.push(Input::LogDamaged(read.partition));
        return Ok(Vec::new());
    }
    // Applying needs no blobs, so a follower can wait until a committed entry has been applied.
    let committed = port.disk.wait().log.state(read.partition)?.map_or(0, |state| state.committed());
    if read.follower.is_some() && read.range.start <= committed { Ok(Vec::new()) } else { Err(error) }
}

fn is_applied(node: &Node, read: &LogRead) -> bool {
    node.inspect(read.partition, |applied, _| applied).is_some_and(|applied| applied >= read.range.start)
}

fn sweep(node: &Node, port: &Port) -> Result<()> {
    let disk = port.disk.wait();
    let mut was_busy = false;
    loop {
        let before = disk.log.written_bytes();
        for _ in 0..SWEEPS_PER_PURGE {
            thread::sleep(SWEEP_INTERVAL);
            let blob_logs = disk.partitions.values().map(|files| &files.blob_log);
            blob_logs
                .filter(|blob_log| blob_log.unsynced_bytes() >= UNSYNCED_BLOB_LOG_BYTES)
                .try_for_each(|blob_log| blob_log.sync())?;
            if was_busy && disk.log.is_worth_purging() {
                purge(port)?;
            }
        }
        was_busy = disk.log.written_bytes() >= before + BUSY_GROWTH_BYTES;
        if !was_busy || is_short_of_disk(node) || disk.log.size() > BUSY_LOG_BYTES {
            purge(port)?;
        }
        if !was_busy || is_short_of_disk(node) {
            disk.log.drop_spares()?;
        }
    }
}

fn purge(port: &Port) -> Result<()> {
    let (disk, inbox) = (port.disk.wait(), &port.inbox);
    match disk.log.purge() {
        Ok(laggards) => laggards.into_iter().for_each(|id| inbox.push(Input::CheckpointWanted(id))),
        // The engine does not say whose entry it could not copy, and the log grows until that is dropped.
        Err(error) if error.is_damage() => {
            tracing::error!("{error}; new checkpoints will take its place");
            disk.partitions.keys().for_each(|&id| inbox.push(Input::LogDamaged(id)));
            port.suspicions.raise_for_log();
        }
        Err(error) => return Err(error),
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::tests::flip_byte;
    use crate::disk::tests::recovery::{Disk, LARGE, SMALL, WORK, append};
    use tablestack_wire::NodeId;

    fn open(disk: &Disk) -> Port {
        Port { disk: disk.recover(3).unwrap().0.into(), ..Port::default() }
    }

    #[test]
    fn a_purge_that_meets_damage_asks_for_checkpoints_and_works_once_that_entry_is_dropped() {
        let disk = Disk::in_files(&[SMALL; 3], 3);
        let port = open(&disk);
        flip_byte(&disk.log_file(), disk.position_of(0));
        purge(&port).unwrap();
        let mut inputs = Vec::new();
        port.inbox.take(&mut inputs, Instant::now(), false);
        assert!(matches!(inputs[..], [Input::LogDamaged(WORK)]) && port.suspicions.take_for_log());

        let last = disk.entries.last().unwrap().index;
        append(&port.disk.wait().log, last, last + 1..last + 3);
        let damaged_file = disk.log_file();
        purge(&port).unwrap();
        assert!(!damaged_file.exists() && !port.suspicions.take_for_log());
        drop(port);
        assert_eq!(disk.recover(3).unwrap().1.log.unwrap().range(), last + 1..last + 3);
    }

    #[test]
    fn only_damage_that_would_keep_an_entry_from_being_committed_or_applied_stops_the_store() {
        let disk = Disk::with_blocks(&[LARGE, SMALL]);
        let first = disk.entries.iter().find(|entry| entry.placement().is_some()).unwrap().index;
        let goes_on = |follower, is_applied| {
            let read = LogRead { partition: WORK, range: first..first + 1, max_bytes: 1, follower };
            let error = StoreError::damaged("blob_logs".as_ref(), "an entry's blobs have changed");
            do_without(&open(&disk), &read, error, is_applied).is_ok()
        };
        assert!(goes_on(Some(NodeId(2)), true) && goes_on(Some(NodeId(2)), false) && !goes_on(None, false));
        disk.forget_commits();
        assert!(!goes_on(Some(NodeId(2)), false));
    }
}
