//! The five I/O threads that do a replica thread's slow work, beside the store's [writer](super::writer).
//!
//! - The *saver* writes checkpoints and releases the dead parts of blob logs. Its work passes through the writer, so
//!   that it begins only when all earlier entries have their blobs on the blob log.
//! - The *reader* reads old entries.
//! - The *scrubber* looks for [damage](crate::damage).
//! - The *refiller* verifies the blob logs after a start, and fetches what they lack.
//! - The *delta sender* packs what has changed in the tables, and sends it to the followers.
//!
//! Their queues are bounded by the replicas, which limit what they have asked for and not been given.

pub use crate::node::{DiskWork, Save};

use super::writer;
use crate::disk::Checkpoints;
use crate::error::{Result, StoreError};
use crate::machine::free_disk;
use crate::node::{Handed, Input, Node, Port};
use crate::sockets::Links;
use crate::{damage, tidy};
use std::mem;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use tablestack_replica::{Checkpoint, DeltaJob, Entry, LogRead};
use tablestack_wire::cluster::Resource;

/// A follower for which this much waits would get its next delta too late to use it.
const DELTA_BACKLOG_BYTES: usize = 16 << 20;
const DELTA_IDLE_BYTES: usize = 256 << 10;
/// A checkpoint may take the free disk divided by this, to merge old packs.
const MERGING_DIVISOR: u64 = 3;

/// A send fails only if a thread has failed, and that is stopping the store.
pub struct IoThreads {
    number: usize,
    writer: Sender<Handed>,
    saver: Sender<Save>,
    reader: Sender<LogRead>,
    delta_sender: Sender<DeltaJob>,
}

impl IoThreads {
    pub fn start(node: &Arc<Node>, number: usize) -> IoThreads {
        let writer = node.writer.get_or_init(|| writer::start(node)).clone();
        let (saver, saves) = channel();
        let (reader, reads) = channel();
        let (delta_sender, deltas) = channel();
        node.spawn(format!("saver-{number}"), move |node| {
            tidy::between(&saves).try_for_each(|work| save(node, &node.replica_threads[number], work))
        });
        node.spawn(format!("reader-{number}"), move |node| read(node, &node.replica_threads[number], reads));
        node.spawn(format!("scrubber-{number}"), move |node| {
            damage::scrub(node, &node.replica_threads[number])
        });
        node.spawn(format!("refiller-{number}"), move |node| {
            damage::refill(node, &node.replica_threads[number])
        });
        node.spawn(format!("deltas-{number}"), move |node| send_deltas(node, deltas));
        IoThreads { number, writer, saver, reader, delta_sender }
    }

    pub fn hand_over(&self, work: &mut Vec<DiskWork>) {
        if !work.is_empty() {
            let _ = self.writer.send(Handed {
                replica_thread: self.number,
                work: mem::take(work),
                saver: self.saver.clone(),
            });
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
    let committed = port.disk.wait().log.state(read.partition).map_or(0, |state| state.committed());
    if read.follower.is_some() && read.range.start <= committed { Ok(Vec::new()) } else { Err(error) }
}

fn is_applied(node: &Node, read: &LogRead) -> bool {
    node.inspect(read.partition, |applied, _| applied).is_some_and(|applied| applied >= read.range.start)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::tests::flip_byte;
    use crate::disk::tests::recovery::{Disk, LARGE, SMALL, WORK, append, fill_a_file};
    use tablestack_wire::NodeId;

    fn open(disk: &Disk) -> Port {
        Port { disk: disk.recover(3).unwrap().0.into(), ..Port::default() }
    }

    #[test]
    fn a_purge_that_meets_damage_asks_for_checkpoints_and_works_once_that_entry_is_dropped() {
        let disk = Disk::in_files(&[SMALL; 3], 3);
        let port = open(&disk);
        let (store, last) = (&port.disk.wait().store, disk.entries.last().unwrap().index);
        let purge = || writer::purge(store, std::slice::from_ref(&port), true).unwrap();
        fill_a_file(&store.log);
        flip_byte(&disk.log_file(), disk.position_of(0));
        purge();
        let mut inputs = Vec::new();
        port.inbox.take(&mut inputs);
        assert!(matches!(inputs[..], [Input::LogDamaged(WORK)]) && port.suspicions.take_for_log());

        append(&port.disk.wait().log, last, last + 1..last + 3);
        let damaged_file = disk.log_file();
        purge();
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
