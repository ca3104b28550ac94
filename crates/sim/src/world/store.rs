//! A store: the host of a real [`Shard`], as the store process is, but with nothing real around it.

use super::disk::Disk;
use super::network::{Envelope, Network, Payload, Place};
use crate::Scenario;
use crate::checks::{Majority, try_mutants};
use crate::record::count;
use bytes::Bytes;
use rand::Rng;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tablestack_protocol::cluster::{ClusterMap, ReplicaStatus, StoreStatus};
use tablestack_protocol::content::Extent;
use tablestack_protocol::wire::{Ask, Request, Response, Tell};
use tablestack_protocol::{NodeId, PartitionId, Refusal, Stamp, Time, codec};
use tablestack_replica::{
    Checkpoint, Config, ConnectionId, Effect, Kernel, LogRead, PatchOrder, Shard, Shortage, Start, Write,
};
use tokio::sync::oneshot;

/// What a right wall clock says when a run begins.
const DAWN: Duration = Duration::from_secs(1_800_000_000);

pub struct Store {
    pub node: NodeId,
    pub partitions: Vec<PartitionId>,
    pub disk: Disk,
    pub wear: Wear,
    /// The partitions whose tape it has just released, and the time of the last entry that counted.
    pub released: Vec<(PartitionId, Time)>,
    /// The images to which it has just made patches.
    pub patched: Vec<Checkpoint>,
    map: ClusterMap,
    config: Config,
    life: Option<Life>,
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
}

struct Life {
    id: u64,
    shard: Shard,
    started_at: Duration,
    drift: i64,
    wake_at: Duration,
    unsynced: VecDeque<Write>,
    syncing: bool,
    /// When the last checkpoint that was begun will be saved.
    saved_at: Duration,
    connections: BTreeSet<ConnectionId>,
    images: BTreeMap<u64, oneshot::Sender<Result<Arc<Kernel>, Refusal>>>,
    majority: Majority,
}

pub enum Chore {
    /// Of all writes up to this number.
    Sync(u64),
    ReadLog(LogRead),
    Save(Checkpoint),
    Send(PartitionId, NodeId),
    Patch(Box<PatchOrder>),
    KeepMap(Arc<ClusterMap>),
    Discard(PartitionId),
}

pub struct Transfer {
    checkpoint: Checkpoint,
    extents: Vec<(Extent, Bytes)>,
}

impl Life {
    fn clock(&self, now: Duration) -> Duration {
        Duration::from_micros((now - self.started_at).as_millis() as u64 * (1000 + self.drift) as u64)
    }
}

impl Store {
    pub(super) fn found(node: NodeId, scenario: &Scenario, network: &mut Network) -> Store {
        let (map, config) = (scenario.map(), scenario.config.clone());
        let (partitions, wear) =
            (map.partitions.keys().copied().collect(), Wear { sync_ms: scenario.sync_ms, ..Wear::default() });
        let mut store = Store {
            node,
            partitions,
            disk: Disk::default(),
            wear,
            released: Vec::new(),
            patched: Vec::new(),
            map,
            config,
            life: None,
        };
        store.start(network, |_, _| Start::Founding);
        store
    }

    pub(super) fn restart(&mut self, network: &mut Network) {
        self.start(network, |disk, partition| disk.folder(partition).start());
    }

    fn start(&mut self, network: &mut Network, from: impl Fn(&mut Disk, PartitionId) -> Start) {
        let id = network.random.random();
        let mut shard = Shard::new(self.config.clone(), self.node, id, self.map.clone());
        let wall = ((DAWN + network.now).as_micros() as u64)
            .saturating_add_signed(self.wear.wall_error_s * 1_000_000);
        shard.hear(Duration::ZERO, Stamp { time: Time(wall), ..Stamp::default() });
        self.disk.map.iter().for_each(|map| shard.adopt(Duration::ZERO, map.clone()));
        for &partition in &self.partitions {
            shard.start(Duration::ZERO, partition, from(&mut self.disk, partition));
        }
        self.life = Some(Life {
            id,
            shard,
            started_at: network.now,
            drift: self.wear.drift,
            wake_at: network.now,
            unsynced: VecDeque::new(),
            syncing: false,
            saved_at: Duration::ZERO,
            connections: BTreeSet::new(),
            images: BTreeMap::new(),
            majority: Majority::default(),
        });
    }

    /// Of each partition's writes that were not synced, the first few may have reached the disk.
    pub(super) fn crash(&mut self, network: &mut Network) {
        let mut torn = BTreeSet::new();
        for write in self.life.take().into_iter().flat_map(|life| life.unsynced) {
            if torn.contains(&write.partition) || network.random.random_ratio(2, 3) {
                count("disk: an unsynced write was lost");
                torn.insert(write.partition);
            } else {
                self.disk.folder(write.partition).write(write);
            }
        }
        self.disk.lose_unsynced();
    }

    pub fn shard(&self) -> Option<&Shard> {
        self.life.as_ref().map(|life| &life.shard)
    }

    pub fn status(&self) -> Vec<ReplicaStatus> {
        self.shard().map(Shard::status).unwrap_or_default()
    }

    pub fn leave(&mut self) {
        self.life.iter_mut().for_each(|life| life.shard.leave());
    }

    pub fn set_shortage(&mut self, shortage: Option<Shortage>) {
        if let Some(life) = &mut self.life {
            life.shard.set_shortage(shortage);
        }
    }

    pub(super) fn accept(&mut self, connection: ConnectionId) -> io::Result<()> {
        self.life.as_mut().ok_or(io::ErrorKind::ConnectionRefused)?.connections.insert(connection);
        Ok(())
    }

    pub(super) fn wake_at(&self, network: &Network) -> Duration {
        let awake_at = network.awake_at(Place::Store(self.node));
        self.life.as_ref().map_or(Duration::MAX, |life| life.wake_at.max(awake_at))
    }

    pub(super) fn receive(&mut self, network: &mut Network, payload: Payload) {
        let Some(life) = &mut self.life else { return };
        let now = life.clock(network.now);
        life.wake_at = network.now;
        match payload {
            Payload::Peer(message) => life.shard.receive(now, message),
            Payload::PeerLost(peer) => life.shard.peer_lost(peer),
            Payload::Checkpoint(it) if !life.shard.map().holds(self.node, it.checkpoint.mark.partition) => {}
            Payload::Checkpoint(transfer) => {
                count("store: received a checkpoint");
                self.disk.folder(transfer.checkpoint.mark.partition).import(transfer.extents);
                life.shard.checkpoint_received(transfer.checkpoint);
            }
            Payload::Request(id, request) if life.connections.contains(&id) => {
                self.serve(network, id, request)
            }
            Payload::Request(id, _) => network.close(id),
            Payload::Closed(id) => {
                life.connections.remove(&id);
                life.shard.connection_closed(id);
            }
            Payload::Done { life: id, chore } if id == life.id => self.finish(network, chore),
            Payload::WantImage { partition, epoch, answer } => {
                let token = network.random.random();
                life.images.insert(token, answer);
                life.shard.want_image(now, partition, epoch, token);
            }
            Payload::Done { .. } | Payload::Response(..) | Payload::Retransmit(_) => {}
        }
    }

    fn serve(&mut self, network: &mut Network, from: ConnectionId, request: Request) {
        let Some(life) = &mut self.life else { return };
        let now = life.clock(network.now);
        let answer = match &request.ask {
            Ask::Call { partition, .. } | Ask::Read { partition, .. } => {
                life.majority.asked(network, self.node, life.shard.map(), *partition, from, request.id);
                if let Some((_, kernel)) = life.shard.kernel(*partition) {
                    try_mutants(kernel, &request);
                }
                return life.shard.request(now, from, request);
            }
            Ask::Impose(_) => return life.shard.request(now, from, request),
            Ask::Fetch { partition, .. } if !life.shard.map().is_voter(self.node, *partition) => {
                Err(Refusal::NotLeader { leader: None })
            }
            Ask::Fetch { partition, extents } => {
                let tape = &self.disk.folder(*partition).tape;
                let pieces: Option<Vec<Bytes>> =
                    extents.iter().map(|&extent| tape.read_intact(extent)).collect();
                pieces.map(|pieces| codec::encode(&pieces)).ok_or(Refusal::NoBytes)
            }
            Ask::Status { known_map } => {
                let status = StoreStatus {
                    node: self.node,
                    map: life.shard.map().news_since(*known_map),
                    replicas: life.shard.status(),
                    short_of: None,
                };
                Ok(codec::encode(&status))
            }
        };
        network.respond(
            from,
            Response { stamp: life.shard.stamp(now), tell: Tell::Answer { id: request.id, answer } },
        );
    }

    fn finish(&mut self, network: &mut Network, chore: Chore) {
        let Some(life) = &mut self.life else { return };
        match chore {
            Chore::Sync(number) => {
                while let Some(write) = life.unsynced.pop_front_if(|write| write.number <= number) {
                    self.disk.folder(write.partition).write(write);
                }
                life.syncing = false;
                life.shard.written(number);
            }
            Chore::ReadLog(read) => {
                count(if read.follower.is_some() {
                    "store: read its log for a follower"
                } else {
                    "store: replayed its log"
                });
                let entries = self.disk.folder(read.partition).read_log(&read);
                life.shard.log_read(read, entries);
            }
            Chore::Save(checkpoint) => {
                count("store: wrote a checkpoint");
                let partition = checkpoint.mark.partition;
                self.disk.folder(partition).save(checkpoint);
                life.shard.checkpoint_written(partition);
            }
            Chore::Send(partition, to) => life.shard.checkpoint_sent(partition, to),
            Chore::Patch(order) => {
                let from = Place::Store(self.node);
                let made =
                    order.make(|to, part| network.send(from, Place::Store(to), part.clone(), Payload::Peer));
                count(if made { "store: made a patch" } else { "store: gave up a patch" });
                life.shard.patch_sent(order.partition(), made);
                self.patched.push(order.later);
            }
            Chore::KeepMap(map) if map.version > life.shard.map().version => {
                self.disk.map = Some(map.clone());
                life.majority.voters_changed(network, self.node, &map);
                life.shard.adopt(life.clock(network.now), map);
            }
            Chore::KeepMap(_) => {}
            Chore::Discard(partition) => {
                if network.now <= life.saved_at
                    || life.unsynced.iter().any(|write| write.partition == partition)
                {
                    let later = Payload::Done { life: life.id, chore: Chore::Discard(partition) };
                    return network.after(Duration::from_millis(5), self.node, later);
                }
                *self.disk.folder(partition) = Default::default();
                life.shard.discarded(partition);
            }
        }
    }

    /// Polls the shard if that is due, and returns whether it was.
    pub(super) fn poll(&mut self, network: &mut Network) -> bool {
        let is_due = self.wake_at(network) <= network.now;
        let Some(life) = self.life.as_mut().filter(|_| is_due) else { return false };
        let (now, mut effects) = (life.clock(network.now), Vec::new());
        life.shard.poll(now, &mut effects);
        let wait = life.shard.next_poll().saturating_sub(now).min(Duration::from_secs(1));
        life.wake_at = network.now
            + Duration::from_millis((wait.as_micros() as u64).div_ceil((1000 + life.drift) as u64));
        effects.into_iter().for_each(|effect| self.carry_out(network, effect));
        if let Some(life) = self.life.as_mut().filter(|life| !life.syncing)
            && let Some(&Write { number, .. }) = life.unsynced.back()
        {
            life.syncing = true;
            self.begin(network, 1, Chore::Sync(number));
        }
        true
    }

    fn carry_out(&mut self, network: &mut Network, effect: Effect) {
        let Some(life) = &mut self.life else { return };
        let here = Place::Store(self.node);
        match effect {
            Effect::Respond { to, response } => {
                life.majority.answered(network, to, &response);
                network.respond(to, response);
            }
            Effect::Send { to, message } => network.send(here, Place::Store(to), message, Payload::Peer),
            Effect::Write(write) => life.unsynced.push_back(write),
            Effect::ReadLog(read) => _ = self.begin(network, 1, Chore::ReadLog(read)),
            Effect::Checkpoint(checkpoint) => {
                let at = network.now + self.begin(network, 8, Chore::Save(checkpoint));
                self.life.iter_mut().for_each(|life| life.saved_at = life.saved_at.max(at));
            }
            Effect::SendPatch(order) => _ = self.begin(network, 8, Chore::Patch(order)),
            Effect::KeepMap(map) => _ = self.begin(network, 2, Chore::KeepMap(map)),
            Effect::Discard(partition) => _ = self.begin(network, 2, Chore::Discard(partition)),
            Effect::ReleaseTape { partition, below, keep } => {
                self.disk.folder(partition).tape.release(below, keep.extents());
                self.released.push((partition, keep.stamp().time));
            }
            Effect::SendCheckpoint { to, checkpoint: Checkpoint { mark, .. } } => {
                let at =
                    network.now + self.begin(network, 8, Chore::Send(mark.partition, to)) + network.latency;
                if let Some((checkpoint, extents)) = self.disk.folder(mark.partition).export() {
                    let payload = Payload::Checkpoint(Box::new(Transfer { checkpoint, extents }));
                    network.schedule(at, Envelope { from: here, to: Place::Store(to), payload });
                }
            }
            Effect::Image { token, image } => _ = life.images.remove(&token).map(|answer| answer.send(image)),
        }
    }

    /// Begins work that takes up to so many fsyncs, and returns how long it will be.
    fn begin(&self, network: &mut Network, syncs: u64, chore: Chore) -> Duration {
        let time = Duration::from_millis(network.random.random_range(0..=syncs * self.wear.sync_ms));
        if let Some(life) = &self.life {
            network.after(time, self.node, Payload::Done { life: life.id, chore });
        }
        time
    }
}
