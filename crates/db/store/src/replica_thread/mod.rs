//! The loop of a replica thread: it feeds inputs to the replicas, and passes their effects to the threads and futures
//! that may wait for a disk or a socket.
//!
//! The loop takes all inputs that have arrived at once, so the busier it is, the larger its batches. It takes turns
//! with the thread's [links](Links), as one task of a runtime that has no other thread.

mod io_threads;
mod writer;

use crate::disk::ReplicaThreadDisk;
use crate::error::{Result, StoreError};
use crate::machine::wall_clock;
use crate::node::{Input, Node, Outbox, Report, SnapshotReply};
use crate::sockets::{Links, send_checkpoint};
use crate::tidy;
use io_threads::{DiskWork, IoThreads, Save};
use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tablestack_replica::{ConnectionId, Effect, ReplicaThread};
use tablestack_wire::PartitionId;
use tablestack_wire::limits::TICK;
use tokio::runtime::Builder;
use tokio::task::yield_now;
use tokio::time::sleep;

/// The longest sleep, which keeps a deadline of "never" within what a clock can count.
const LONGEST_SLEEP: Duration = Duration::from_secs(1);
const REPORT_INTERVAL: Duration = Duration::from_millis(5);

struct Host<'a> {
    node: &'a Arc<Node>,
    replica_thread: ReplicaThread,
    clients: HashMap<ConnectionId, Arc<Outbox>>,
    links: Links,
    io_threads: IoThreads,
    /// What one poll has for the disk. It goes to the writer in one piece, and so is covered by one sync.
    disk_work: Vec<DiskWork>,
    /// The outboxes that one poll has filled. Each is woken once, at the end.
    filled: Vec<Arc<Outbox>>,
    /// Who waits for a snapshot, by the token of its request.
    snapshot_replies: HashMap<u64, SnapshotReply>,
    snapshots_wanted: u64,
    /// The partitions whose files are being read back, each with the configuration that has asked for it.
    read_backs: HashMap<PartitionId, u64>,
}

pub fn run(node: &Arc<Node>, number: usize) -> Result<()> {
    let (settings, port) = (&node.settings, &node.replica_threads[number]);
    let partitions = &node.layout.replica_threads[number];
    let origin = Instant::now();
    let map = node.maps.kept();
    let (disk, starts) =
        ReplicaThreadDisk::recover(settings.application, &node.folder, &node.disk, partitions, &map)?;
    crate::damage::mend_pages_from_peers(node, &disk);
    port.disk.get_or_init(|| disk);

    let mut replica_thread = ReplicaThread::new(
        settings.application,
        settings.replica.clone(),
        settings.node,
        node.incarnation,
        settings.map.clone(),
    );
    replica_thread.adopt(Duration::ZERO, map);
    replica_thread.start_clock(origin.elapsed(), wall_clock());
    starts
        .into_iter()
        .for_each(|(partition, start)| replica_thread.start(origin.elapsed(), partition, start));
    let runtime = Builder::new_current_thread().enable_all().build().map_err(StoreError::NoThread)?;
    port.runtime.get_or_init(|| runtime.handle().clone());
    // Only a spawned task can be woken by another without a system call.
    let task = runtime.spawn(serve(node.clone(), number, origin, replica_thread));
    runtime.block_on(task).expect("a panic ends the process");
    Ok(())
}

async fn serve(node: Arc<Node>, number: usize, origin: Instant, replica_thread: ReplicaThread) {
    let (node, port) = (&node, &node.replica_threads[number]);
    let mut host = Host {
        node,
        replica_thread,
        clients: HashMap::new(),
        links: Links::of_replica_thread(node.clone(), node.layout.replica_threads[number][0]),
        io_threads: IoThreads::start(node, number),
        disk_work: Vec::new(),
        filled: Vec::new(),
        snapshot_replies: HashMap::new(),
        snapshots_wanted: 0,
        read_backs: HashMap::new(),
    };

    let (mut inputs, mut effects) = (Vec::new(), Vec::new());
    let mut reported = Duration::ZERO;
    // Ticks count from the first poll. They then fall on the same instants on all threads and stores, and share syncs.
    let mut alarm = pin!(sleep(wall_clock().until_multiple_of(TICK)));
    alarm.as_mut().await;
    loop {
        let now = origin.elapsed();
        inputs.drain(..).for_each(|input| host.give(now, input));
        host.replica_thread.poll(origin.elapsed(), &mut effects);
        effects.drain(..).for_each(|effect| host.carry_out(effect));
        host.io_threads.hand_over(&mut host.disk_work);
        host.filled.drain(..).for_each(|outbox| outbox.wake());
        if now >= reported + REPORT_INTERVAL {
            reported = now;
            // In this order, a pause between the two readings cannot make the wall clock seem ahead.
            let wall = wall_clock();
            host.replica_thread.set_wall_clock(origin.elapsed(), wall);
            for (partition, configuration) in host.read_backs.extract_if(|&it, _| node.has_read_back(it)) {
                host.replica_thread.has_read_back(partition, configuration);
            }
            let replica_thread = &host.replica_thread;
            *port.report.lock() = Report {
                stamp: replica_thread.stamp(now),
                made_at: Some(origin + now),
                replicas: replica_thread.status(),
                has_left: replica_thread.has_left(),
                disk_hangs: replica_thread.disk_hangs(),
            };
            if number == node.replica_thread_of(PartitionId::MAP) {
                host.replica_thread.set_disk_hangs(node.disk_hangs());
            }
            tidy::if_due();
        }
        let deadline = origin + host.replica_thread.next_poll().min(now + LONGEST_SLEEP);
        if port.inbox.set_gathering(host.replica_thread.is_gathering()) || deadline <= Instant::now() {
            // The links send what they have been given, and read what has come.
            yield_now().await;
        } else {
            if alarm.deadline() != deadline.into() {
                alarm.as_mut().reset(deadline.into());
            }
            tokio::select! {
                biased;
                () = port.inbox.pressed() => {}
                () = &mut alarm => {}
            }
        }
        port.inbox.take(&mut inputs);
    }
}

impl Host<'_> {
    fn give(&mut self, now: Duration, input: Input) {
        let replica_thread = &mut self.replica_thread;
        match input {
            Input::Opened(connection, outbox) => drop(self.clients.insert(connection, outbox)),
            Input::Request(connection, request) => replica_thread.request(now, connection, request),
            Input::Closed(connection) => {
                self.clients.remove(&connection);
                replica_thread.connection_closed(connection);
            }
            Input::Peer(message) => replica_thread.receive(now, message),
            Input::PeerLost(peer) => replica_thread.peer_lost(peer),
            Input::Written(number) => replica_thread.written(number),
            Input::LogRead(read, entries) => replica_thread.log_read(read, entries),
            Input::CheckpointWanted(partition) => replica_thread.hasten_checkpoint(partition),
            Input::CheckpointWritten(partition) => replica_thread.checkpoint_written(partition),
            Input::CheckpointSent(partition, to) => replica_thread.checkpoint_sent(partition, to),
            Input::CheckpointReceived(checkpoint) => replica_thread.checkpoint_received(checkpoint),
            Input::DeltaSent(partition, made) => replica_thread.delta_sent(partition, made),
            Input::LogDamaged(partition) => replica_thread.log_damaged(partition),
            Input::Shortage(shortage) => replica_thread.set_shortage(shortage),
            Input::EvictAfter(unused_for) => replica_thread.set_evict_after(unused_for),
            Input::Room(room) => replica_thread.set_room(room),
            Input::Declined(partitions) => replica_thread.set_declined(partitions),
            Input::Cpu(cpu) => replica_thread.set_cpu(cpu),
            Input::Inspect(look) => look(replica_thread),
            Input::Discarded(partition) => replica_thread.discarded(partition),
            Input::Map(map) => replica_thread.adopt(now, map),
            Input::Leave => replica_thread.leave(),
            Input::SnapshotWanted(partition, epoch, reply) => {
                self.snapshots_wanted += 1;
                self.snapshot_replies.insert(self.snapshots_wanted, reply);
                replica_thread.want_snapshot(now, partition, epoch, self.snapshots_wanted);
            }
            Input::SnapshotsReleased(epoch) => replica_thread.release_snapshots(epoch),
        }
    }

    fn carry_out(&mut self, effect: Effect) {
        match effect {
            Effect::Respond { to, response } => {
                if let Some(outbox) = self.clients.get(&to) {
                    outbox.respond(&response, &mut self.filled);
                }
            }
            Effect::Send { to, message } if to == self.node.settings.node => {
                self.node.inbox_of(message.heading.partition).offer(message);
            }
            Effect::Send { to, message } => self.links.to(to).put(&message, &mut self.filled),
            Effect::Write(write) => self.disk_work.push(DiskWork::Write(write)),
            Effect::ReadLog(read) => self.io_threads.read_log(read),
            Effect::Checkpoint(checkpoint) => self.save(Save::Checkpoint(checkpoint)),
            Effect::ReleaseBlobLog { partition, below, keep } => {
                self.save(Save::ReleaseBlobLog { partition, below, keep })
            }
            Effect::SendDelta(job) => self.io_threads.send_delta(*job),
            Effect::KeepMap(map) => self.node.maps.offer(map),
            Effect::Discard(partition) => self.save(Save::Discard(partition)),
            Effect::ReadBack { partition, configuration } => {
                self.node.read_back(partition);
                self.read_backs.insert(partition, configuration);
            }
            Effect::SetAside(partition) => self.save(Save::SetAside(partition)),
            Effect::Superseded => self.node.stop(StoreError::Superseded(self.node.settings.data.clone())),
            Effect::SendCheckpoint { to, checkpoint } => send_checkpoint(self.node, to, checkpoint.mark),
            Effect::Snapshot { token, snapshot } => {
                if let Some(reply) = self.snapshot_replies.remove(&token) {
                    let _ = reply.send(snapshot);
                }
            }
        }
    }

    fn save(&mut self, work: Save) {
        self.disk_work.push(DiskWork::Save(work));
    }
}
