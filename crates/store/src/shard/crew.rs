//! The six threads that do a shard's slow work.
//!
//! - The *writer* takes every write that has gathered during its last sync, and syncs them as one.
//! - The *saver* writes checkpoints and releases tape. Its work passes through the writer, so that it
//!   begins only when all earlier entries have their attachments on the tape.
//! - The *reader* reads old entries.
//! - The *sweeper* frees old log files, and syncs tapes a little at a time.
//! - The *scrubber* looks for [damage](crate::damage).
//! - The *patcher* packs what has changed in the tables, and sends it to the followers.
//!
//! Their queues are bounded by the replicas, which limit what they have asked for and not been given.

use super::Input;
use crate::disk::Span;
use crate::error::{Result, StoreError};
use crate::node::{Node, Port};
use crate::sockets::Links;
use crate::{damage, tidy};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};
use std::{mem, thread};
use tablestack_protocol::PartitionId;
use tablestack_protocol::content::Address;
use tablestack_replica::{Checkpoint, Entry, Kernel, LogRead, PatchOrder, Write};

/// A batch takes no more writes once it is this large.
const BATCH_BYTES: usize = 16 << 20;
/// A tape is synced once this much is unsynced, so that no checkpoint has a heap of it to write at once.
const UNSYNCED_TAPE_BYTES: u64 = 2 << 20;
/// A follower for which this much waits would get its next patch too late to use it.
const PATCH_BACKLOG_BYTES: usize = 16 << 20;
const PATCH_IDLE_BYTES: usize = 256 << 10;
const SWEEP_INTERVAL: Duration = Duration::from_millis(250);
/// The engine copies the entries that outlast ten purges, so ten must take longer than a checkpoint, and
/// than a log is kept for a replica that is down.
const SWEEPS_PER_PURGE: usize = 16;
/// A purge hastens checkpoints, so a log that grows faster than this between two is purged only after
/// checkpoints that came by themselves, or when it reaches [`BUSY_LOG_BYTES`].
const BUSY_GROWTH_BYTES: usize = 1 << 20;
const BUSY_LOG_BYTES: usize = 512 << 20;

pub enum DiskWork {
    Write(Write),
    Save(Save),
}

pub enum Save {
    Checkpoint(Checkpoint),
    ReleaseTape { partition: PartitionId, below: Address, keep: Arc<Kernel> },
    Discard(PartitionId),
}

/// A send fails only if a thread has failed, and that is stopping the store.
pub struct Crew {
    writer: Sender<Vec<DiskWork>>,
    reader: Sender<LogRead>,
    patcher: Sender<PatchOrder>,
}

impl Crew {
    pub fn start(node: &Arc<Node>, number: usize) -> Crew {
        let (writer, work) = channel();
        let (saver, saves) = channel();
        let (reader, reads) = channel();
        let (patcher, orders) = channel();
        node.spawn(format!("writer-{number}"), move |node| write(node, &node.shards[number], work, saver));
        node.spawn(format!("saver-{number}"), move |node| {
            tidy::between(&saves).try_for_each(|work| save(&node.shards[number], work))
        });
        node.spawn(format!("reader-{number}"), move |node| read(node, &node.shards[number], reads));
        node.spawn(format!("sweeper-{number}"), move |node| sweep(&node.shards[number]));
        node.spawn(format!("scrubber-{number}"), move |node| damage::scrub(node, &node.shards[number]));
        node.spawn(format!("patcher-{number}"), move |node| patch(node, orders));
        Crew { writer, reader, patcher }
    }

    pub fn hand_over(&self, work: &mut Vec<DiskWork>) {
        if !work.is_empty() {
            let _ = self.writer.send(mem::take(work));
        }
    }

    pub fn read_log(&self, read: LogRead) {
        let _ = self.reader.send(read);
    }

    pub fn send_patch(&self, order: PatchOrder) {
        let _ = self.patcher.send(order);
    }
}

/// Patches are large, so they have links of their own.
fn patch(node: &Arc<Node>, orders: Receiver<PatchOrder>) -> Result<()> {
    let mut links = Links::new(node.clone(), PATCH_IDLE_BYTES);
    for mut order in tidy::between(&orders) {
        order.to.retain(|&to| links.to(to).waiting() < PATCH_BACKLOG_BYTES);
        let made = order.make(|to, part| links.to(to).send(part));
        tracing::debug!(partition = %order.partition(), made, "packed a patch");
        node.inbox_of(order.partition()).push(Input::PatchSent(order.partition(), made));
    }
    Ok(())
}

fn write(node: &Node, port: &Port, work: Receiver<Vec<DiskWork>>, saver: Sender<Save>) -> Result<()> {
    let (disk, inbox) = (port.disk.wait(), &port.inbox);
    let (mut writes, mut saves) = (Vec::new(), Vec::new());
    let mut first_write = true;
    for first in tidy::between(&work) {
        let mut bytes = 0;
        for piece in [first].into_iter().chain(work.try_iter()) {
            for item in piece {
                match item {
                    DiskWork::Write(write) => {
                        bytes += write.entries.iter().map(Entry::size).sum::<usize>();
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
            disk.log.append(&writes, |partition| &disk.partitions[&partition].tape)?;
            if mem::take(&mut first_write) {
                disk.spend_founding_token()?;
            }
            inbox.push(Input::Written(last.number));
            port.syncs.lock().record(began.elapsed());
            if !disk.partitions[&last.partition].tape.is_bulk() {
                node.turnstile.work_was_synced(began);
            }
            writes.clear();
        }
        saves.drain(..).for_each(|save| drop(saver.send(save)));
    }
    Ok(())
}

fn save(port: &Port, work: Save) -> Result<()> {
    let (disk, inbox) = (port.disk.wait(), &port.inbox);
    match work {
        Save::Checkpoint(Checkpoint { mark, kernel }) => {
            let files = &disk.partitions[&mark.partition];
            files.tape.sync()?;
            files.checkpoints.lock().write(&mark, &*kernel)?;
            tracing::debug!(partition = %mark.partition, mark.index, "wrote a checkpoint");
            inbox.push(Input::CheckpointWritten(mark.partition));
            Ok(())
        }
        Save::ReleaseTape { partition, below, keep } => {
            disk.partitions[&partition].tape.release(below, keep.extents().map(Span::from))
        }
        Save::Discard(partition) => disk.discard(partition).map(|()| inbox.push(Input::Discarded(partition))),
    }
}

fn read(node: &Node, port: &Port, reads: Receiver<LogRead>) -> Result<()> {
    let (disk, inbox) = (port.disk.wait(), &port.inbox);
    for read in tidy::between(&reads) {
        let entries = match disk.read_log(&read, |entry| damage::mend_entry(node, read.partition, entry)) {
            // A checkpoint can stand in for entries that have been applied, and for no others.
            Err(error) if error.is_damage() && is_applied(node, &read) => {
                tracing::error!("{error}; a new checkpoint will take its place");
                inbox.push(Input::LogDamaged(read.partition));
                Vec::new()
            }
            entries => entries?,
        };
        inbox.push(Input::LogRead(read, entries));
    }
    Ok(())
}

fn is_applied(node: &Node, read: &LogRead) -> bool {
    node.inspect(read.partition, |applied, _| applied).is_some_and(|applied| applied >= read.range.start)
}

fn sweep(port: &Port) -> Result<()> {
    let (disk, inbox) = (port.disk.wait(), &port.inbox);
    let purge = || {
        let laggards = disk.log.purge()?;
        laggards.into_iter().for_each(|partition| inbox.push(Input::CheckpointWanted(partition)));
        Ok::<_, StoreError>(())
    };
    let mut was_busy = false;
    loop {
        let before = disk.log.written_bytes();
        for _ in 0..SWEEPS_PER_PURGE {
            thread::sleep(SWEEP_INTERVAL);
            let tapes = disk.partitions.values().map(|files| &files.tape);
            tapes
                .filter(|tape| tape.unsynced_bytes() >= UNSYNCED_TAPE_BYTES)
                .try_for_each(|tape| tape.sync())?;
            if was_busy && disk.log.is_worth_purging() {
                purge()?;
            }
        }
        was_busy = disk.log.written_bytes() >= before + BUSY_GROWTH_BYTES;
        if !was_busy || disk.log.size() > BUSY_LOG_BYTES {
            purge()?;
        }
        if !was_busy {
            disk.log.drop_spares()?;
        }
    }
}
