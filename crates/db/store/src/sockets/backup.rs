//! An administrator's connection for a [backup or a restore](tablestack_wire::backup). Each has a thread of its own.

use super::catch_up::{Failure, Stream};
use crate::disk::{Partition, ReplicaThreadDisk, StoreDisk};
use crate::node::Node;
use crate::pressure::spare_disk;
use crate::snapshots::Snapshots;
use crate::staging;
use bytes::Bytes;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{iter, thread};
use tablestack_engine::Database;
use tablestack_net::Connection;
use tablestack_replica::{LogState, Mark};
use tablestack_tables::{LoadError, Persist, Place, Sink, Source, Spool};
use tablestack_wire::backup::{Plan, Saved, Staged, Transfer};
use tablestack_wire::content::{Address, Segment};
use tablestack_wire::limits::BLOCK_BYTES;
use tablestack_wire::{Epoch, PartitionId, Refusal};

/// How long a partition is given to reach an epoch, or a follower to hear that it is closed.
const PATIENCE: Duration = Duration::from_secs(10);
const NAP: Duration = Duration::from_millis(20);
const VALUES_A_FRAME: usize = 4096;
/// A restored log goes on after this entry, which no empty cluster has reached.
const RESTORED_INDEX: u64 = 1_000_000_000;
const NO_ROOM: &str =
    "its disk has no room for them; give it a larger one, or restore into a cluster with more stores";

pub fn serve(node: &Arc<Node>, connection: Connection) {
    node.spawn("backup".into(), move |node| {
        let mut stream = Stream { node, connection };
        let outcome = stream.receive().and_then(|transfer| match transfer {
            Transfer::Snapshot { partition, epoch } => {
                send_snapshot(&mut stream, Snapshots(node.clone()), partition, epoch)
            }
            Transfer::Stage(plan) => stage(&mut stream, &plan).inspect_err(|failure| {
                // This store has not confirmed all its replicas, so the plan is never committed.
                if matches!(failure, Failure::Stream(why) if why == NO_ROOM) {
                    let _ = staging::discard_through(&node.settings.data, plan.id);
                }
                let _ = stream.send(&Err::<(), _>(failure.to_string()));
            }),
        });
        outcome.unwrap_or_else(|failure| tracing::warn!("a backup or a restore has broken off: {failure}"));
        Ok(())
    });
}

struct Sender<'a, 'node> {
    stream: &'a mut Stream<'node>,
    snapshots: Snapshots,
    /// A snapshot keeps every page that has changed since. It is given up once the store uses more memory than this.
    most_memory: u64,
    outcome: Result<(), Failure>,
}

fn send_snapshot(
    stream: &mut Stream,
    snapshots: Snapshots,
    partition: PartitionId,
    epoch: Epoch,
) -> Result<(), Failure> {
    let getting = async { tokio::time::timeout(PATIENCE, snapshots.get(partition, epoch)).await };
    let database = match stream.node.runtime.block_on(getting).unwrap_or(Err(Refusal::Busy)) {
        Ok(database) => database,
        Err(refusal) => return stream.send(&Saved::Refused(refusal)),
    };
    stream.send(&Saved::Head(database.head_of_backup()))?;
    let (used, limit) = snapshots.memory();
    let most_memory = used.max(limit).saturating_add(limit / 8);
    let mut sender = Sender { stream, snapshots, most_memory, outcome: Ok(()) };
    database.save(&mut sender);
    chunks(database.content.extents(), VALUES_A_FRAME).for_each(|blobs| sender.push(Saved::Blobs(blobs)));
    chunks(database.places_of_blocks(), VALUES_A_FRAME).for_each(|blocks| sender.push(Saved::Blocks(blocks)));
    if let lost @ 1.. = database.content.lost_blobs.len() + database.content.lost_uploads.len() {
        sender.push(Saved::Lost(lost as u64));
    }
    sender.outcome?;
    stream.send(&Saved::End)
}

fn chunks<T>(mut items: impl Iterator<Item = T>, size: usize) -> impl Iterator<Item = Vec<T>> {
    iter::from_fn(move || Some(Vec::from_iter(items.by_ref().take(size))).filter(|chunk| !chunk.is_empty()))
}

impl Sender<'_, '_> {
    fn push(&mut self, frame: Saved) {
        if self.outcome.is_ok() {
            self.outcome = self.try_push(frame);
        }
    }

    fn try_push(&mut self, frame: Saved) -> Result<(), Failure> {
        self.stream.connection.writer.push(&frame)?;
        if self.stream.connection.writer.pending() < BLOCK_BYTES {
            return Ok(());
        }
        if self.snapshots.memory().0 > self.most_memory {
            let full = Refusal::Full("its store has no memory left to keep the snapshot".into());
            self.stream.send(&Saved::Refused(full.clone()))?;
            return Err(Failure::Stream(full.to_string()));
        }
        self.stream.flush()
    }
}

impl Sink for Sender<'_, '_> {
    fn put(&mut self, bytes: &[u8]) -> Option<Place> {
        self.push(Saved::Page(Bytes::copy_from_slice(bytes)));
        None
    }
}

fn stage(stream: &mut Stream, plan: &Plan) -> Result<(), Failure> {
    let (node, done) = (stream.node, Ok::<(), String>(()));
    let settings = &node.settings;
    if settings.access.credential().is_ok_and(|own| plan.map.revoked.contains(&own)) {
        return Err(Failure::Stream(
            "its credential was revoked before the backup; give it a new one".into(),
        ));
    }
    plan.map.held_by(settings.node).try_for_each(|partition| await_closing(node, partition))?;
    let folder = staging::begin(&settings.data, plan.id)?;
    let store = StoreDisk::open(&folder, &node.layout, &plan.map)?;
    let partitions = node.layout.replica_threads.concat();
    let (disk, _) =
        ReplicaThreadDisk::recover(settings.application, &folder, &store, &partitions, &plan.map)?;
    stream.send(&done)?;
    for partition in plan.map.held_by(settings.node) {
        let blob_log = Address { segment: Segment { term: plan.term as u32, number: 0 }, offset: 0 };
        let mark = Mark { partition, index: RESTORED_INDEX, term: plan.term, blob_log };
        stage_replica(stream, plan, &mark, &disk.partitions[&partition])?;
        store.begin_log(partition, LogState::after(mark.index, mark.term))?;
        staging::sync(&settings.data, plan.id)?;
        stream.send(&done)?;
    }
    Ok(())
}

/// A cluster that serves must not have its disks filled.
fn await_closing(node: &Node, partition: PartitionId) -> Result<(), Failure> {
    let started = Instant::now();
    while node.inspect(partition, |_, database| database.backups.is_closed) != Some(true) {
        if started.elapsed() > PATIENCE {
            return Err(Failure::Stream(format!("its replica of partition {partition} awaits no restore")));
        }
        thread::sleep(NAP);
    }
    Ok(())
}

fn stage_replica(stream: &mut Stream, plan: &Plan, mark: &Mark, files: &Partition) -> Result<(), Failure> {
    let mut database = Database::blank(stream.node.settings.application);
    let mut disk = files.checkpoints.lock().receiver();
    let loaded = database.load(&mut Spool::new(&mut Pages { stream, page: Bytes::new() }, &mut disk));
    disk.close()?;
    loaded?;
    database.transplant(plan);
    files.checkpoints.lock().write(mark, &database)?;
    drop(database);
    loop {
        match receive_staged(stream)? {
            Staged::Blob(address, bytes) => files.blob_log.write_gently(address, &bytes)?,
            Staged::Page(_) => return Err(Failure::Stream("the backup has too many pages".into())),
            Staged::End => return Ok(files.blob_log.sync()?),
        }
    }
}

/// A store that fills its disk would stop, and could not start again.
fn receive_staged(stream: &mut Stream) -> Result<Staged, Failure> {
    if spare_disk(stream.node).is_some_and(|spare| spare < stream.node.settings.disk_reserve / 2) {
        return Err(Failure::Stream(NO_ROOM.into()));
    }
    stream.receive()
}

struct Pages<'a, 'node> {
    stream: &'a mut Stream<'node>,
    page: Bytes,
}

impl Source for Pages<'_, '_> {
    fn next_page(&mut self) -> Result<(Option<Place>, &[u8]), LoadError> {
        match receive_staged(self.stream).map_err(|failure| LoadError::Damaged(failure.to_string()))? {
            Staged::Page(page) => self.page = page,
            _ => return Err(LoadError::Damaged("it ends early".into())),
        }
        Ok((None, &self.page))
    }
}
