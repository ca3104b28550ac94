//! A store: the host of a real [`ReplicaThread`], as the store process is, but with nothing real around it.

use super::disk::Disk;
use super::network::{Endpoint, Envelope, Network, Payload};
use crate::checks::{Majority, try_mutants};
use crate::record::count;
use crate::{Setup, Subject};
use bytes::Bytes;
use rand::Rng;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tablestack_engine::{Database, Room};
use tablestack_replica::{
    Checkpoint, Config, ConnectionId, DeltaJob, Effect, LogRead, ReplicaThread, Shortage, Weighed, Write,
};
use tablestack_wire::cluster::{ClusterMap, FolderId, ReplicaStatus, Resource, StoreStatus};
use tablestack_wire::content::Extent;
use tablestack_wire::frames::{Ask, Request, Response, Tell};
use tablestack_wire::roles::Role;
use tablestack_wire::{Format, NodeId, PartitionId, Refusal, Time, codec};
use tokio::sync::oneshot;

/// What a right wall clock says when a run begins.
const DAWN: Duration = Duration::from_secs(1_800_000_000);

pub struct Store {
    pub node: NodeId,
    pub partitions: Vec<PartitionId>,
    pub disk: Disk,
    pub wear: Wear,
    /// The partitions whose blob logs this store has just released parts of, each with the time of the checkpoint that
    /// allowed it.
    pub released: Vec<(PartitionId, Time)>,
    /// The snapshots that the deltas which it has just made lead to.
    pub with_delta: Vec<Checkpoint>,
    map: ClusterMap,
    config: Config,
    room: Option<Room>,
    subject: Arc<dyn Subject>,
    incarnation: Option<Incarnation>,
    /// The format that its process has agreed to.
    format: Format,
}

/// What is wrong with a machine.
#[derive(Clone, Copy, Debug, Default)]
pub struct Wear {
    /// The longest fsync.
    pub sync_ms: u64,
    /// How far its wall clock is ahead, at its next start.
    pub wall_error_s: i64,
    /// How much faster its monotonic clock runs, in thousandths, from its next start.
    pub drift: i64,
    /// If this is not zero, it runs one entry at a time from its next start, and is polled at most this often.
    pub poll_ms: u64,
}

struct Incarnation {
    id: u64,
    replica_thread: ReplicaThread,
    started_at: Duration,
    drift: i64,
    wake_at: Duration,
    /// Until when the last poll keeps a slow machine busy.
    busy_until: Duration,
    unsynced: VecDeque<Write>,
    syncing: bool,
    /// When the last checkpoint that was begun will be saved.
    saved_at: Duration,
    connections: BTreeSet<ConnectionId>,
    snapshots: BTreeMap<u64, oneshot::Sender<Result<Arc<Database>, Refusal>>>,
    majority: Majority,
}

/// A machine that has frozen, with its process and its disk.
pub struct Frozen(Option<Incarnation>, Disk, Format);

pub enum Chore {
    /// A sync of all writes up to this number.
    Sync(u64),
    ReadLog(LogRead),
    Save(Checkpoint),
    Send(PartitionId, NodeId),
    Delta(Box<DeltaJob>),
    KeepMap(Arc<ClusterMap>),
    Discard(PartitionId),
    ReadBack(PartitionId, u64),
}

pub struct Transfer {
    checkpoint: Checkpoint,
    extents: Vec<(Extent, Bytes)>,
}

/// What is left of a value that this process sends or saves. An earlier format has no room for the newer fields.
fn as_encoded<T: Serialize + DeserializeOwned>(value: T) -> T {
    if Format::agreed() == Format::CURRENT {
        return value;
    }
    codec::decode(&codec::encode(&value)).expect("a process reads what it writes")
}

impl Incarnation {
    fn clock(&self, now: Duration) -> Duration {
        Duration::from_micros((now - self.started_at).as_millis() as u64 * (1000 + self.drift) as u64)
    }
}

impl Store {
    pub(super) fn bootstrap(
        node: NodeId,
        setup: &Setup,
        subject: Arc<dyn Subject>,
        network: &mut Network,
    ) -> Store {
        let (map, config) = (setup.map(), setup.config.clone());
        let (partitions, wear) =
            (map.partitions.keys().copied().collect(), Wear { sync_ms: setup.sync_ms, ..Wear::default() });
        let mut store = Store {
            node,
            partitions,
            disk: Disk::bootstrap(&map, node, FolderId(node.0.into())),
            wear,
            released: Vec::new(),
            with_delta: Vec::new(),
            map,
            format: config.first_format,
            config,
            room: setup.room,
            subject,
            incarnation: None,
        };
        store.restart(network);
        store
    }

    /// The disk that `--bootstrap` makes for this store. The store's first disk had the store's number as its folder
    /// id.
    pub fn bootstrap_disk(&self, id: FolderId) -> Disk {
        Disk::bootstrap(&self.map, self.node, id)
    }

    fn as_process(&mut self, work: impl FnOnce(&mut Store)) {
        self.format = self.format.as_process(|| work(self));
    }

    pub(super) fn restart(&mut self, network: &mut Network) {
        self.format = self.disk.map.as_ref().map_or(self.config.first_format, |map| map.format());
        self.as_process(|store| store.start(network));
    }

    fn start(&mut self, network: &mut Network) {
        let id = network.random.random();
        let apply_bytes = if self.wear.poll_ms > 0 { 1 } else { self.config.apply_bytes };
        let mut replica_thread = ReplicaThread::new(
            self.subject.application(),
            Config { apply_bytes, ..self.config.clone() },
            self.node,
            id,
            self.map.clone(),
        );
        self.room.into_iter().for_each(|room| replica_thread.set_room(room));
        if self.config.eviction_rest.is_zero() {
            count("store: evicts all saved rows");
            replica_thread.set_evict_after(Duration::ZERO);
        }
        let wall = ((DAWN + network.now).as_micros() as u64)
            .saturating_add_signed(self.wear.wall_error_s * 1_000_000);
        self.disk.map.iter().for_each(|map| replica_thread.adopt(Duration::ZERO, map.clone()));
        replica_thread.start_clock(Duration::ZERO, Time(wall));
        for &partition in &self.partitions {
            replica_thread.start(Duration::ZERO, partition, self.disk.folder(partition).start());
        }
        self.incarnation = Some(Incarnation {
            id,
            replica_thread,
            started_at: network.now,
            drift: self.wear.drift,
            wake_at: network.now,
            busy_until: network.now,
            unsynced: VecDeque::new(),
            syncing: false,
            saved_at: Duration::ZERO,
            connections: BTreeSet::new(),
            snapshots: BTreeMap::new(),
            majority: Majority::default(),
        });
    }

    /// Of each partition's writes that were not synced, the first few may have reached the disk.
    pub(super) fn crash(&mut self, network: &mut Network) {
        let mut torn = BTreeSet::new();
        for write in self.incarnation.take().into_iter().flat_map(|incarnation| incarnation.unsynced) {
            if torn.contains(&write.partition) || network.random.random_ratio(2, 3) {
                count("disk: an unsynced write was lost");
                torn.insert(write.partition);
            } else {
                self.disk.folder(write.partition).write(write);
            }
        }
        self.disk.lose_unsynced();
    }

    /// Takes the whole machine out, and leaves one that is down and has an empty disk.
    pub fn freeze(&mut self) -> Frozen {
        Frozen(self.incarnation.take(), std::mem::take(&mut self.disk), self.format)
    }

    /// Puts a machine back, in place of the present one. Of the disk work that it had begun, only its writes go on.
    pub fn thaw(&mut self, Frozen(incarnation, disk, format): Frozen) {
        self.incarnation = incarnation.map(|incarnation| Incarnation { syncing: false, ..incarnation });
        (self.disk, self.format) = (disk, format);
    }

    pub fn replica_thread(&self) -> Option<&ReplicaThread> {
        self.incarnation.as_ref().map(|incarnation| &incarnation.replica_thread)
    }

    /// Tells one run of its process from another.
    pub(super) fn life(&self) -> Option<u64> {
        self.incarnation.as_ref().map(|incarnation| incarnation.id)
    }

    pub(super) fn has_connection(&self, id: ConnectionId) -> bool {
        self.incarnation.as_ref().is_some_and(|incarnation| incarnation.connections.contains(&id))
    }

    pub fn status(&self) -> Vec<ReplicaStatus> {
        self.replica_thread().map(ReplicaThread::status).unwrap_or_default()
    }

    pub fn leave(&mut self) {
        self.incarnation.iter_mut().for_each(|incarnation| incarnation.replica_thread.leave());
    }

    pub(super) fn set_shortage(&mut self, shortage: Option<Shortage>) {
        if let Some(incarnation) = &mut self.incarnation {
            // It is short of memory too, and so packs its tables.
            let of_memory = shortage.map(|it| Shortage { of: Resource::Memory, ..it });
            incarnation.replica_thread.set_shortage(shortage.into_iter().chain(of_memory));
            let disk_is_short = shortage.is_some_and(Shortage::is_of_disk);
            let ample = Room { now: 1 << 40, assured: 1 << 40, disk_is_short, disk_left: None };
            incarnation.replica_thread.set_room(self.room.unwrap_or(ample));
            let map = incarnation.replica_thread.map().clone();
            let declined =
                self.partitions.iter().filter(|&&id| shortage.is_some() && !map.is_voter(self.node, id));
            incarnation.replica_thread.set_declined(declined.copied().collect());
        }
    }

    pub(super) fn accept(&mut self, connection: ConnectionId) -> io::Result<()> {
        self.incarnation.as_mut().ok_or(io::ErrorKind::ConnectionRefused)?.connections.insert(connection);
        Ok(())
    }

    pub(super) fn wake_at(&self, network: &Network) -> Duration {
        let awake_at = network.awake_at(Endpoint::Store(self.node));
        self.incarnation.as_ref().map_or(Duration::MAX, |it| it.wake_at.max(it.busy_until).max(awake_at))
    }

    pub(super) fn receive(&mut self, network: &mut Network, payload: Payload) {
        self.as_process(|store| store.take(network, payload));
    }

    fn take(&mut self, network: &mut Network, payload: Payload) {
        let Some(incarnation) = &mut self.incarnation else { return };
        let now = incarnation.clock(network.now);
        incarnation.wake_at = network.now;
        match payload {
            Payload::Peer(message) => incarnation.replica_thread.receive(now, *message),
            Payload::PeerLost(peer) => incarnation.replica_thread.peer_lost(peer),
            Payload::Checkpoint(it)
                if !incarnation.replica_thread.map().holds(self.node, it.checkpoint.mark.partition) => {}
            Payload::Checkpoint(transfer) => {
                count("store: received a checkpoint");
                self.disk.folder(transfer.checkpoint.mark.partition).import(transfer.extents);
                incarnation.replica_thread.checkpoint_received(transfer.checkpoint);
            }
            Payload::Request(id, request) if incarnation.connections.contains(&id) => {
                self.serve(network, id, request)
            }
            Payload::Request(id, _) => network.close(id),
            Payload::Closed(id) => {
                incarnation.connections.remove(&id);
                incarnation.replica_thread.connection_closed(id);
            }
            Payload::Done { incarnation: id, chore } if id == incarnation.id => self.finish(network, chore),
            Payload::WantSnapshot { partition, epoch, answer } => {
                let token = network.random.random();
                incarnation.snapshots.insert(token, answer);
                incarnation.replica_thread.want_snapshot(now, partition, epoch, token);
            }
            Payload::Done { .. } | Payload::Response(..) | Payload::HungUp(_) | Payload::Retransmit(_) => {}
        }
    }

    fn serve(&mut self, network: &mut Network, from: ConnectionId, request: Request) {
        let Some(incarnation) = &mut self.incarnation else { return };
        let now = incarnation.clock(network.now);
        // Simulated clients have every right.
        let weighed = Weighed::new(self.subject.application(), Role::Store, request);
        let request = &weighed.request;
        let answer = match &request.ask {
            Ask::Call { partition, .. } | Ask::Read { partition, .. } => {
                incarnation.majority.asked(
                    network,
                    self.node,
                    incarnation.replica_thread.map(),
                    *partition,
                    from,
                    request.id,
                );
                if let Some((_, database)) = incarnation.replica_thread.database(*partition) {
                    try_mutants(database, request, self.subject.timeout_ticks());
                    self.subject.on_request(database, &weighed);
                }
                return incarnation.replica_thread.request(now, from, weighed);
            }
            Ask::Put { .. } | Ask::Get { .. } => unreachable!("the holder gets these"),
            Ask::Show(_) => return,
            Ask::Confirm { .. } => {
                return incarnation.replica_thread.request(now, from, weighed);
            }
            Ask::Fetch { partition, .. }
                if !incarnation.replica_thread.map().is_voter(self.node, *partition) =>
            {
                Err(Refusal::NotLeader { leader: None })
            }
            Ask::Fetch { partition, extents } => {
                let blob_log = &self.disk.folder(*partition).blob_log;
                let pieces: Option<Vec<Bytes>> =
                    extents.iter().map(|&extent| blob_log.read_intact(extent)).collect();
                pieces.map(|pieces| codec::encode(&pieces)).ok_or(Refusal::NoBytes)
            }
            Ask::Status { known_map } => {
                let status = StoreStatus {
                    unchecked_bytes: 0,
                    node: self.node,
                    map: incarnation.replica_thread.map().news_since(*known_map),
                    map_version: incarnation.replica_thread.map().version,
                    history: incarnation.replica_thread.map().history(),
                    replicas: incarnation.replica_thread.status(),
                    short_of: None,
                    disk_bytes: Some(1 << 40),
                    ailment: None,
                    consent: None,
                    uptime: Default::default(),
                    format: Format::CURRENT,
                    outdated: Vec::new(),
                };
                Ok(codec::encode(&status))
            }
        };
        network.respond(
            from,
            Response {
                stamp: incarnation.replica_thread.stamp(now),
                tell: Tell::Answer { id: request.id, answer },
            },
        );
    }

    fn finish(&mut self, network: &mut Network, chore: Chore) {
        let Some(incarnation) = &mut self.incarnation else { return };
        match chore {
            Chore::Sync(number) => {
                while let Some(write) = incarnation.unsynced.pop_front_if(|write| write.number <= number) {
                    self.disk.folder(write.partition).write(write);
                }
                incarnation.syncing = false;
                incarnation.replica_thread.written(number);
            }
            Chore::ReadLog(read) => {
                count(if read.follower.is_some() {
                    "store: read its log for a follower"
                } else {
                    "store: replayed its log"
                });
                let entries = self.disk.folder(read.partition).read_log(&read);
                incarnation.replica_thread.log_read(read, entries);
            }
            Chore::Save(checkpoint) => {
                count("store: wrote a checkpoint");
                let partition = checkpoint.mark.partition;
                self.disk.folder(partition).save(checkpoint);
                incarnation.replica_thread.checkpoint_written(partition);
            }
            Chore::Send(partition, to) => incarnation.replica_thread.checkpoint_sent(partition, to),
            Chore::Delta(job) => {
                let from = Endpoint::Store(self.node);
                let made = job.make(|to, part| {
                    network.send(from, Endpoint::Store(to), Box::new(part.clone()), Payload::Peer)
                });
                count(if made { "store: made a delta" } else { "store: gave up a delta" });
                incarnation.replica_thread.delta_sent(job.partition(), made);
                self.with_delta.push(job.later);
            }
            Chore::KeepMap(map) if map.version > incarnation.replica_thread.map().version => {
                map.format().agree();
                let map = as_encoded(map);
                self.disk.map = Some(map.clone());
                incarnation.majority.voters_changed(network, self.node, &map);
                incarnation.replica_thread.adopt(incarnation.clock(network.now), map);
            }
            Chore::KeepMap(_) => {}
            Chore::ReadBack(partition, configuration) => {
                incarnation.replica_thread.has_read_back(partition, configuration)
            }
            Chore::Discard(partition) => {
                if network.now <= incarnation.saved_at
                    || incarnation.unsynced.iter().any(|write| write.partition == partition)
                {
                    let later =
                        Payload::Done { incarnation: incarnation.id, chore: Chore::Discard(partition) };
                    return network.after(Duration::from_millis(5), self.node, later);
                }
                *self.disk.folder(partition) = Default::default();
                incarnation.replica_thread.discarded(partition);
            }
        }
    }

    /// Polls the replica thread if that is due, and returns whether it was.
    pub(super) fn poll(&mut self, network: &mut Network) -> bool {
        let is_due = self.wake_at(network) <= network.now;
        if is_due {
            self.as_process(|store| store.work(network));
        }
        is_due
    }

    fn work(&mut self, network: &mut Network) {
        let Some(incarnation) = &mut self.incarnation else { return };
        let (now, mut effects) = (incarnation.clock(network.now), Vec::new());
        incarnation.replica_thread.poll(now, &mut effects);
        incarnation.busy_until = network.now + Duration::from_millis(self.wear.poll_ms);
        let wait = incarnation.replica_thread.next_poll().saturating_sub(now).min(Duration::from_secs(1));
        let nanos_a_millisecond = 1000 * (1000 + incarnation.drift) as u64;
        incarnation.wake_at =
            network.now + Duration::from_millis((wait.as_nanos() as u64).div_ceil(nanos_a_millisecond));
        effects.into_iter().for_each(|effect| self.carry_out(network, effect));
        if let Some(incarnation) = self.incarnation.as_mut().filter(|incarnation| !incarnation.syncing)
            && let Some(&Write { number, .. }) = incarnation.unsynced.back()
        {
            incarnation.syncing = true;
            self.begin(network, 1, Chore::Sync(number));
        }
    }

    fn carry_out(&mut self, network: &mut Network, effect: Effect) {
        let Some(incarnation) = &mut self.incarnation else { return };
        let here = Endpoint::Store(self.node);
        match effect {
            Effect::Respond { to, response } => {
                incarnation.majority.answered(network, to, &response);
                if let Tell::Push(push) = &response.tell {
                    self.subject.on_push(push);
                }
                network.respond(to, response);
            }
            Effect::Send { to, message } => {
                network.send(here, Endpoint::Store(to), Box::new(as_encoded(message)), Payload::Peer)
            }
            Effect::Write(write) => incarnation.unsynced.push_back(write),
            Effect::ReadLog(read) => _ = self.begin(network, 1, Chore::ReadLog(read)),
            Effect::Checkpoint(checkpoint) => {
                let at = network.now + self.begin(network, 8, Chore::Save(checkpoint));
                self.incarnation
                    .iter_mut()
                    .for_each(|incarnation| incarnation.saved_at = incarnation.saved_at.max(at));
            }
            Effect::SendDelta(job) => _ = self.begin(network, 8, Chore::Delta(job)),
            Effect::KeepMap(map) => _ = self.begin(network, 2, Chore::KeepMap(map)),
            Effect::Discard(partition) => _ = self.begin(network, 2, Chore::Discard(partition)),
            Effect::ReadBack { partition, configuration } => {
                _ = self.begin(network, 32, Chore::ReadBack(partition, configuration))
            }
            Effect::SetAside(_) => count("store: set aside what an unsafe recovery had undone"),
            Effect::Superseded => panic!("store {} takes its cluster for another", self.node),
            Effect::ReleaseBlobLog { partition, below, keep } => {
                self.disk.folder(partition).blob_log.release(below, keep.content.extents());
                self.released.push((partition, keep.stamp().time));
            }
            Effect::SendCheckpoint { to, checkpoint: Checkpoint { mark, .. } } => {
                let at =
                    network.now + self.begin(network, 8, Chore::Send(mark.partition, to)) + network.latency;
                if let Some((checkpoint, extents)) = self.disk.folder(mark.partition).export() {
                    let payload = Payload::Checkpoint(Box::new(Transfer { checkpoint, extents }));
                    network.schedule(at, Envelope { from: here, to: Endpoint::Store(to), payload });
                }
            }
            Effect::Snapshot { token, snapshot } => {
                _ = incarnation.snapshots.remove(&token).map(|answer| answer.send(snapshot))
            }
        }
    }

    /// Begins work that takes up to so many fsyncs, and returns how long it will be.
    /// Has the store begin an unsafe recovery with this map, as an operator on its machine does.
    pub(super) fn impose(&self, network: &mut Network, map: ClusterMap) {
        self.begin(network, 2, Chore::KeepMap(map.into()));
    }

    fn begin(&self, network: &mut Network, syncs: u64, chore: Chore) -> Duration {
        let time = Duration::from_millis(network.random.random_range(0..=syncs * self.wear.sync_ms));
        if let Some(incarnation) = &self.incarnation {
            network.after(time, self.node, Payload::Done { incarnation: incarnation.id, chore });
        }
        time
    }
}
