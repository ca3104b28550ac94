//! The host of all the stores in a scenario. A message or a write takes one step, unless the scenario says otherwise.

use crate::HOME;
use crate::disk::Disk;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::sync::Arc;
use std::time::Duration;
use tablestack_engine::Database;
use tablestack_kernel::OS;
use tablestack_protocol::cluster::{self, ClusterMap, ReplicaRole, ReplicaStatus};
use tablestack_protocol::codec;
use tablestack_protocol::exchange::Assignments;
use tablestack_protocol::frames::{Response, Tell};
use tablestack_protocol::procedure::Answer;
use tablestack_protocol::{NodeId, PartitionId, Refusal, Stamp, Time};
use tablestack_replica::{Checkpoint, Config, Effect, LogState, PeerMessage, ReplicaThread, Write};

pub const STEP: Duration = Duration::from_millis(5);

pub type Disks = BTreeMap<PartitionId, Disk>;

#[derive(Default)]
pub struct Store {
    pub replica_thread: Option<ReplicaThread>,
    pub disks: Disks,
    /// The map on its disk.
    pub map: Option<Arc<ClusterMap>>,
    /// Its disk finishes nothing.
    pub stalled: bool,
    /// Its disk finishes only checkpoints.
    pub log_stalled: bool,
    /// While this is some, new maps gather in it and do not reach the disk.
    pub late_maps: Option<Vec<Arc<ClusterMap>>>,
    /// It does nothing, and its messages wait.
    pub paused: bool,
    /// It does not finish reading its files back.
    pub reads_slowly: bool,
    pub read_backs: Vec<(PartitionId, u64)>,
    writes: VecDeque<Write>,
    checkpoints: Vec<Checkpoint>,
}

#[derive(Default)]
pub struct Cluster {
    pub now: Duration,
    pub config: Config,
    pub map: ClusterMap,
    pub stores: BTreeMap<NodeId, Store>,
    /// What is sent from the first to the second is lost.
    pub cuts: BTreeSet<(NodeId, NodeId)>,
    /// What is sent from the first to the second waits.
    pub delays: BTreeSet<(NodeId, NodeId)>,
    pub network: Vec<(NodeId, PeerMessage)>,
    pub answers: BTreeMap<u64, Answer>,
    pub assignments: Vec<Assignments>,
    pub snapshots: BTreeMap<u64, Result<Arc<Database>, Refusal>>,
    pub set_aside: Vec<(NodeId, PartitionId)>,
    /// The stores that have found themselves to be of another history.
    pub superseded: BTreeSet<NodeId>,
    pub checkpoints_sent: usize,
    /// While this is set, no checkpoint arrives.
    pub loses_checkpoints: bool,
    /// If there is such a list, checkpoints wait in it, with their senders and receivers.
    pub late_checkpoints: Option<Vec<(NodeId, NodeId, Checkpoint)>>,
    /// What the wall clocks of these stores show when they start.
    pub wall_clocks: BTreeMap<NodeId, Time>,
    /// The latest stamp that the client has heard.
    pub stamp: Stamp,
    /// The last number given to a request or an incarnation.
    pub serial: u64,
}

pub fn seconds(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds)
}

impl Cluster {
    /// Stores that have never been started.
    pub fn unborn(stores: usize, config: Config) -> Cluster {
        // Otherwise another test could raise the format of the whole process between two fingerprints.
        tablestack_protocol::Format::CURRENT.agree();
        let store = |number| cluster::Store::new(NodeId(number as u32 + 1), &format!("host:{number}"), "");
        let mut map = ClusterMap::bootstrap((0..stores).map(store).collect(), stores, 2, 0);
        map.hashed_partitions = 1;
        map.partitions.values_mut().for_each(|partition| partition.replicas.rotate_right(1));
        let stores = map.stores.keys().map(|&node| (node, Store::default())).collect();
        Cluster { config, map, stores, ..Cluster::default() }
    }

    pub fn with(stores: usize, config: Config) -> Cluster {
        let mut cluster = Cluster::unborn(stores, config);
        cluster.bootstrap();
        cluster
    }

    pub fn bootstrap(&mut self) {
        self.start_bootstrapped();
        let greeting = if self.cuts.is_empty() { self.config.listen } else { self.config.greeting_timeout };
        self.run(greeting + seconds(0.3));
    }

    /// Starts all stores on logs that are empty and complete, as a bootstrap leaves them.
    pub fn start_bootstrapped(&mut self) {
        let empty = Disk { state: Some(LogState::default()), ..Disk::default() };
        self.nodes().into_iter().for_each(|node| self.restart_from(node, self.disks_like(&empty)));
    }

    pub fn disks_like(&self, disk: &Disk) -> Disks {
        self.map.partitions.keys().map(|&partition| (partition, disk.clone())).collect()
    }

    pub fn of(stores: usize) -> Cluster {
        Cluster::with(stores, Config::default())
    }

    pub fn nodes(&self) -> Vec<NodeId> {
        self.stores.keys().copied().collect()
    }

    pub fn store(&mut self, node: NodeId) -> &mut Store {
        self.stores.get_mut(&node).unwrap()
    }

    pub fn replica_thread(&mut self, node: NodeId) -> &mut ReplicaThread {
        self.store(node).replica_thread.as_mut().unwrap()
    }

    fn boot(&mut self, node: NodeId) {
        self.serial += 1;
        let mut replica_thread =
            ReplicaThread::new(&OS, self.config.clone(), node, self.serial, self.map.clone());
        let store = self.stores.get_mut(&node).unwrap();
        store.map.iter().for_each(|map| replica_thread.adopt(self.now, map.clone()));
        self.wall_clocks.get(&node).into_iter().for_each(|&wall| replica_thread.start_clock(self.now, wall));
        for &partition in self.map.partitions.keys() {
            replica_thread.start(self.now, partition, store.disks.entry(partition).or_default().restart());
        }
        store.replica_thread = Some(replica_thread);
    }

    /// Loses whatever was not yet durable.
    pub fn kill(&mut self, node: NodeId) {
        let Store { disks, map, .. } = mem::take(self.store(node));
        *self.store(node) = Store { disks, map, ..Store::default() };
    }

    pub fn restart(&mut self, node: NodeId) {
        self.kill(node);
        self.boot(node);
    }

    pub fn restart_from(&mut self, node: NodeId, disks: Disks) {
        (self.store(node).disks, self.store(node).map) = (disks, None);
        self.restart(node);
    }

    pub fn copy_disks(&self, node: NodeId) -> Disks {
        self.stores[&node].disks.clone()
    }

    pub fn cut(&mut self, one: NodeId, other: NodeId) {
        self.cuts.extend([(one, other), (other, one)]);
    }

    pub fn isolate(&mut self, node: NodeId) {
        self.nodes().into_iter().filter(|&other| other != node).for_each(|other| self.cut(node, other));
    }

    pub fn heal(&mut self) {
        self.cuts.clear();
        self.delays.clear();
    }

    pub fn run(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.step();
        }
    }

    /// Returns how long it took.
    #[track_caller]
    pub fn run_until(&mut self, done: impl Fn(&Cluster) -> bool) -> Duration {
        let start = self.now;
        while !done(self) {
            assert!(self.now - start < seconds(20.0), "it never happened: {:#?}", self.statuses(HOME));
            self.step();
        }
        self.now - start
    }

    pub fn step(&mut self) {
        self.now += STEP;
        for (to, message) in mem::take(&mut self.network) {
            let (link, store) = ((message.heading.from, to), self.stores.get_mut(&to).unwrap());
            if self.delays.contains(&link) || store.paused {
                self.network.push((to, message));
            } else if let Some(replica_thread) =
                store.replica_thread.as_mut().filter(|_| !self.cuts.contains(&link))
            {
                replica_thread.receive(self.now, codec::decode(&codec::encode(&message)).unwrap());
            }
        }
        for node in self.nodes() {
            for effect in self.stores.get_mut(&node).unwrap().poll(self.now) {
                self.carry_out(node, effect);
            }
        }
    }

    pub fn carry_out(&mut self, node: NodeId, effect: Effect) {
        match effect {
            Effect::Respond { response: Response { stamp, tell }, .. } => {
                self.stamp = stamp.at_least(self.stamp);
                match tell {
                    Tell::Answer { id, answer } => assert!(self.answers.insert(id, answer).is_none()),
                    Tell::Push(news) => self.assignments.push(codec::decode(&news).unwrap()),
                    Tell::Progress { .. } | Tell::Tickets(_) => unreachable!("only a socket tells that"),
                }
            }
            Effect::Send { to, message } => self.network.push((to, message)),
            Effect::Write(write) => self.store(node).writes.push_back(write),
            Effect::ReadLog(read) => {
                let entries = self.store(node).disks[&read.partition].read_log(&read);
                self.replica_thread(node).log_read(read, entries);
            }
            Effect::Checkpoint(checkpoint) => self.store(node).checkpoints.push(checkpoint),
            Effect::ReleaseBlobLog { partition, below, keep } => {
                self.disk(node, partition).release(below, &keep)
            }
            Effect::SendCheckpoint { to, checkpoint } => match &mut self.late_checkpoints {
                Some(late) => late.push((node, to, checkpoint)),
                None => self.send_checkpoint(node, to, checkpoint),
            },
            Effect::SendDelta(job) => {
                let made = job.make(|to, part| self.network.push((to, part.clone())));
                self.replica_thread(node).delta_sent(job.partition(), made);
            }
            Effect::KeepMap(map) if self.store(node).late_maps.is_some() => {
                self.store(node).late_maps.get_or_insert_default().push(map)
            }
            Effect::KeepMap(map) if map.version > self.replica_thread(node).map().version => {
                self.store(node).map = Some(map.clone());
                let now = self.now;
                self.replica_thread(node).adopt(now, map);
            }
            Effect::KeepMap(_) => {}
            Effect::Discard(partition) => {
                let store = self.store(node);
                store.writes.retain(|write| write.partition != partition);
                store.checkpoints.retain(|checkpoint| checkpoint.mark.partition != partition);
                store.disks.insert(partition, Disk::default());
                self.replica_thread(node).discarded(partition);
            }
            Effect::ReadBack { partition, configuration } => {
                self.store(node).read_backs.push((partition, configuration))
            }
            Effect::SetAside(partition) => self.set_aside.push((node, partition)),
            Effect::Superseded => drop(self.superseded.insert(node)),
            Effect::Snapshot { token, snapshot } => drop(self.snapshots.insert(token, snapshot)),
        }
    }

    pub fn send_checkpoint(&mut self, from: NodeId, to: NodeId, checkpoint: Checkpoint) {
        let partition = checkpoint.mark.partition;
        self.replica_thread(from).checkpoint_sent(partition, to);
        if self.store(to).replica_thread.is_some()
            && !self.cuts.contains(&(from, to))
            && !self.loses_checkpoints
        {
            for extent in checkpoint.database.content.extents() {
                let bytes = self.disk(from, partition).read_blob_log(extent.address, extent.len);
                self.disk(to, partition).write_blob_log(extent.address, &bytes);
            }
            self.replica_thread(to).checkpoint_received(checkpoint);
            self.checkpoints_sent += 1;
        }
    }

    pub fn disk(&mut self, node: NodeId, partition: PartitionId) -> &mut Disk {
        self.store(node).disks.get_mut(&partition).unwrap()
    }

    pub fn statuses(&self, partition: PartitionId) -> BTreeMap<NodeId, ReplicaStatus> {
        let status = |store: &Store| {
            store.replica_thread.as_ref()?.status().into_iter().find(|it| it.partition == partition)
        };
        self.stores.iter().filter_map(|(&node, store)| Some((node, status(store)?))).collect()
    }

    pub fn role(&self, node: NodeId) -> ReplicaRole {
        self.statuses(HOME)[&node].role
    }

    /// The one in the highest term, if several think that they lead.
    pub fn leader_of(&self, partition: PartitionId) -> Option<NodeId> {
        let leaders =
            self.statuses(partition).into_iter().filter(|(_, status)| status.role == ReplicaRole::Leader);
        leaders.max_by_key(|(_, status)| status.term).map(|(node, _)| node)
    }

    pub fn leader(&self) -> Option<NodeId> {
        self.leader_of(HOME)
    }

    #[track_caller]
    pub fn await_leader(&mut self) -> NodeId {
        self.run_until(|cluster| cluster.leader().is_some());
        self.leader().unwrap()
    }

    pub fn database(&self, node: NodeId, partition: PartitionId) -> (u64, &Database) {
        self.stores[&node].replica_thread.as_ref().unwrap().database(partition).unwrap()
    }

    /// Waits until every replica has every partition's rows as its leader has them, and their bytes.
    #[track_caller]
    pub fn converge(&mut self) {
        for partition in self.map.partitions.clone().into_keys() {
            let leader = |cluster: &Cluster| cluster.leader_of(partition);
            self.run_until(|cluster| leader(cluster).is_some());
            let (goal, _) = self.database(leader(self).unwrap(), partition);
            let mut fingerprints = BTreeMap::new();
            let mut agreed = BTreeMap::<u64, BTreeSet<NodeId>>::new();
            let start = self.now;
            while !agreed.range(goal..).any(|(_, nodes)| nodes.len() == self.stores.len()) {
                assert!(
                    self.now - start < seconds(20.0),
                    "they never agreed: {:#?}",
                    self.statuses(partition)
                );
                self.step();
                for node in self.nodes() {
                    let (index, database) = self.database(node, partition);
                    if index >= goal && agreed.entry(index).or_default().insert(node) {
                        let fingerprint = database.fingerprint();
                        assert_eq!(*fingerprints.entry(index).or_insert(fingerprint), fingerprint);
                        let disk = &self.stores[&node].disks[&partition];
                        assert!(database.content.extents().all(|extent| disk.has_intact(extent)));
                    }
                }
            }
        }
    }
}

impl Store {
    pub fn is_writing(&self) -> bool {
        !self.writes.is_empty()
    }

    fn poll(&mut self, now: Duration) -> Vec<Effect> {
        let mut effects = Vec::new();
        let Some(replica_thread) = self.replica_thread.as_mut().filter(|_| !self.paused) else {
            return effects;
        };
        if !self.stalled {
            while let Some(write) = self.writes.pop_front_if(|_| !self.log_stalled) {
                replica_thread.written(write.number);
                self.disks.get_mut(&write.partition).unwrap().write(write);
            }
            for checkpoint in self.checkpoints.drain(..) {
                let partition = checkpoint.mark.partition;
                self.disks.get_mut(&partition).unwrap().checkpoint = Some(checkpoint);
                replica_thread.checkpoint_written(partition);
            }
        }
        while let Some((partition, configuration)) = self.read_backs.pop_if(|_| !self.reads_slowly) {
            replica_thread.has_read_back(partition, configuration);
        }
        replica_thread.poll(now, &mut effects);
        effects
    }
}
