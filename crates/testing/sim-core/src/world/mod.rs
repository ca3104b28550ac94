//! All that is made up: the [`network`], and for each [`store`] a [`disk`] and a clock. Each store has a [`holder`] in it, and
//! there may be separate holders.
//!
//! Clients and workers are tokio tasks, on a runtime whose clock jumps to the next timer. Everything
//! else that takes time is an [`Envelope`] in one calendar, which [`Sim::drive`] works through a
//! millisecond at a time.

mod blob_log;
mod disk;
mod holder;
mod links;
mod network;
mod store;
mod volumes;

pub use disk::Disk;
pub use holder::Holder;
pub use network::{Endpoint, LONGEST_DELAY, Network, Weather};
pub use store::{Store, Wear};
pub use volumes::Volumes;

use crate::checks::{Copies, Replicas};
use crate::promise::PROGRESS;
use crate::record::{self, ensure};
use crate::{STORM, Setup, Subject};
use network::{Envelope, Payload, Plug};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use tablestack_driver::{Driver, Options};
use tablestack_engine::Database;
use tablestack_replica::Shortage;
use tablestack_wire::cluster::{ClusterMap, PartitionKind, ReplicaRole, Resource};
use tablestack_wire::frames::{Ask, Request};
use tablestack_wire::holders::Identity;
use tablestack_wire::{Epoch, NodeId, PartitionId, Refusal};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, timeout_at};

/// More steps than this within one millisecond will never end.
const STEPS_AN_INSTANT: u32 = 100_000;

pub struct Sim {
    pub setup: Setup,
    origin: Instant,
    world: Mutex<World>,
    /// Tells the driver that the calendar may have an earlier date than it is waiting for.
    changed: Notify,
}

pub struct World {
    pub map: ClusterMap,
    pub network: Network,
    pub stores: BTreeMap<NodeId, Store>,
    pub holders: BTreeMap<Endpoint, Holder>,
    pub replicas: Replicas,
    pub copies: Copies,
    subject: Arc<dyn Subject>,
}

impl Sim {
    pub(crate) fn new(setup: Setup, subject: Arc<dyn Subject>) -> Arc<Sim> {
        let map = setup.map();
        let nodes: Vec<NodeId> = map.stores.keys().copied().collect();
        let (network, replicas) = (Network::new(&setup), Replicas::new(&setup));
        let (stores, holders, copies) = Default::default();
        let mut world = World { map, network, stores, holders, replicas, copies, subject };
        for number in 1..=setup.holders {
            world
                .holders
                .insert(Endpoint::Holder(number), Holder::new(Identity::Key(number.into()), setup.sync_ms));
        }
        nodes.into_iter().for_each(|node| world.add_store(node, &setup));
        let world = Mutex::new(world);
        Arc::new(Sim { setup, origin: Instant::now(), world, changed: Notify::new() })
    }

    pub fn now(&self) -> Duration {
        self.origin.elapsed()
    }

    pub fn is_stormy(&self) -> bool {
        self.now() < STORM
    }

    /// The world, to look at or to change. It must not be held across an `await`.
    pub fn world(&self) -> MutexGuard<'_, World> {
        self.changed.notify_one();
        self.lock()
    }

    fn lock(&self) -> MutexGuard<'_, World> {
        let (mut world, now) = (lock(&self.world), self.now());
        world.network.now = now;
        record::set_time(now);
        world
    }

    /// A source of chance for one actor.
    pub fn random(&self) -> SmallRng {
        self.lock().fork_random()
    }

    pub fn new_process(&self) -> Endpoint {
        self.lock().network.new_process()
    }

    /// The network, as a process at `place` has it.
    pub fn plug(self: &Arc<Sim>, place: Endpoint) -> Arc<dyn tablestack_driver::network::Network> {
        Arc::new(Plug { sim: self.clone(), place })
    }

    /// Connects from `place`, however long that takes. Later requests give up after `timeout`.
    pub async fn connect(self: &Arc<Sim>, place: Endpoint, timeout: Duration) -> Driver {
        let stores: Vec<_> = self.lock().map.stores.keys().copied().collect();
        loop {
            if let Ok(driver) = self.connect_to(place, &stores, STORM).await {
                return driver.with_timeout(timeout);
            }
        }
    }

    /// Connects as with an access file that lists these stores.
    pub async fn connect_to(
        self: &Arc<Sim>,
        place: Endpoint,
        stores: &[NodeId],
        timeout: Duration,
    ) -> tablestack_driver::Result<Driver> {
        let addresses: Vec<_> = stores.iter().map(|node| node.to_string().into()).collect();
        let options = Options { timeout, seed: self.random().random() };
        Driver::connect(self.plug(place), &addresses, options).await
    }

    /// Lets nothing through between these pairs, for a time.
    pub async fn cut(&self, pairs: &[(Endpoint, Endpoint)], time: Duration) {
        self.world().network.cut(pairs);
        sleep(time).await;
        self.world().network.mend(pairs);
    }

    /// The stores, with those that may yet join. Separate holders count as clients.
    pub(crate) fn places(&self, with_clients: bool) -> Vec<Endpoint> {
        let clients = self.lock().network.processes().chain((1..=self.setup.holders).map(Endpoint::Holder));
        let stores = (1..=self.setup.most_stores).map(NodeId).map(Endpoint::Store);
        stores.chain(clients.filter(|_| with_clients)).collect()
    }

    /// Both ways between one place and all others.
    pub fn around(&self, here: Endpoint, with_clients: bool) -> Vec<(Endpoint, Endpoint)> {
        self.places(with_clients).into_iter().flat_map(|other| [(here, other), (other, here)]).collect()
    }

    /// Asks a partition's leader for its frozen snapshot, as a store's query engine would.
    pub async fn snapshot(&self, partition: PartitionId, epoch: Epoch) -> Option<Arc<Database>> {
        let (answer, answered) = oneshot::channel::<Result<_, Refusal>>();
        {
            let mut world = self.world();
            let leader = world.leader(partition)?;
            world.network.after(Duration::ZERO, leader, Payload::WantSnapshot { partition, epoch, answer });
        }
        answered.await.ok()?.ok()
    }

    /// Returns when a promise has been broken.
    pub(crate) async fn drive(self: Arc<Sim>) {
        let (mut instant, mut steps) = (Duration::ZERO, 0);
        while record::amend(|outcome| outcome.violation.is_none()) {
            let (now, next) = (self.now(), self.lock().step(&self));
            steps = if std::mem::replace(&mut instant, now) == now { steps + 1 } else { 0 };
            ensure!(PROGRESS, steps < STEPS_AN_INSTANT, "the cluster spins, and time stands still");
            if next > now {
                let _ = timeout_at(self.origin + next, self.changed.notified()).await;
            }
        }
    }
}

impl World {
    /// Does all that is due, and returns when there is more to do.
    fn step(&mut self, sim: &Arc<Sim>) -> Duration {
        self.tend_holders(sim);
        for envelope in self.network.take_due() {
            self.network.admit(envelope).into_iter().for_each(|envelope| self.deliver(envelope));
        }
        let (network, mut advanced) = (&mut self.network, BTreeMap::new());
        let mut next = network.now + Duration::from_secs(1);
        for store in self.stores.values_mut() {
            if store.poll(network) {
                let partitions = self.replicas.watch(store, &*self.subject, network.now);
                advanced.extend(partitions.into_iter().map(|partition| (partition, store.node)));
            }
            next = next.min(store.wake_at(network));
        }
        let mut copies = std::mem::take(&mut self.copies);
        for (partition, node) in advanced {
            let newest = self.stores[&node].replica_thread().and_then(|it| it.database(partition));
            newest.into_iter().for_each(|(_, database)| copies.watch(self, database));
        }
        self.copies = copies;
        self.subject.on_step(self);
        next.min(self.network.next_due())
    }

    fn deliver(&mut self, Envelope { to, payload, .. }: Envelope) {
        match (to, &payload) {
            (Endpoint::Process(_), _) | (_, Payload::Response(..) | Payload::HungUp(_)) => {
                self.network.hand_to_client(payload)
            }
            (Endpoint::Holder(_), _)
            | (_, Payload::Request(_, Request { ask: Ask::Put { .. } | Ask::Get { .. }, .. })) => {
                self.hand_to_holder(to, payload)
            }
            (Endpoint::Store(node), _) => {
                self.stores.get_mut(&node).expect("it is in the map").receive(&mut self.network, payload)
            }
        }
    }

    fn fork_random(&mut self) -> SmallRng {
        SmallRng::seed_from_u64(self.network.random.random())
    }

    /// All the holders but those of removed stores.
    pub fn serving_holders(&self) -> impl Iterator<Item = Endpoint> {
        let is_removed =
            |place: &Endpoint| matches!(*place, Endpoint::Store(node) if self.map.is_removed(node));
        self.holders.keys().copied().filter(move |place| !is_removed(place))
    }

    /// Makes a store short of something, or of nothing. Its holder shares its disk.
    pub fn set_shortage(&mut self, node: NodeId, shortage: Option<Shortage>) {
        self.store(node).set_shortage(shortage);
        self.holder(Endpoint::Store(node)).is_full = shortage.is_some_and(|it| it.of == Resource::Disk);
    }

    /// The store that leads in the highest term, by its own account.
    pub fn leader(&self, partition: PartitionId) -> Option<NodeId> {
        let leaders = self.stores.values().flat_map(|store| {
            let leads = store.status().into_iter().filter(|it| it.role == ReplicaRole::Leader);
            leads.filter(|it| it.partition == partition).map(|it| (it.term, store.node))
        });
        leaders.max().map(|(_, node)| node)
    }

    /// A partition's leader and term.
    pub fn leadership(&self, partition: PartitionId) -> Option<(NodeId, u64)> {
        let leader = self.leader(partition)?;
        Some((leader, self.stores[&leader].status().iter().find(|it| it.partition == partition)?.term))
    }

    /// The most advanced copy of a partition on any store that is up.
    fn newest(&self, partition: PartitionId) -> Option<&Database> {
        let copies = self.stores.values().filter_map(|store| store.replica_thread()?.database(partition));
        copies.max_by_key(|&(applied, _)| applied).map(|(_, database)| database)
    }

    pub fn databases(&self) -> impl Iterator<Item = &Database> {
        self.map.partitions.keys().filter_map(|&partition| self.newest(partition))
    }

    pub fn work_databases(&self) -> impl Iterator<Item = &Database> {
        self.map.of_kind(PartitionKind::Work).filter_map(|partition| self.newest(partition))
    }

    /// Brings `map` up to the newest that any store has had.
    pub fn learn_map(&mut self) -> ClusterMap {
        let maps = self.stores.values().filter_map(|store| store.disk.map.as_deref());
        if let Some(newest) = maps.max_by_key(|map| map.version).filter(|map| map.version > self.map.version)
        {
            self.map = newest.clone();
        }
        self.map.clone()
    }

    /// Starts a store, unless it is there already.
    pub fn add_store(&mut self, node: NodeId, setup: &Setup) {
        self.stores
            .entry(node)
            .or_insert_with(|| Store::bootstrap(node, setup, self.subject.clone(), &mut self.network));
        self.holders.entry(Endpoint::Store(node)).or_insert_with(|| Holder::new(Identity::Store(node), 0));
    }

    pub fn store(&mut self, node: NodeId) -> &mut Store {
        self.stores.get_mut(&node).expect("it is in the map")
    }

    /// Kills a store. If its machine lives on, the others hear its connections close.
    pub fn crash(&mut self, node: NodeId, machine_survives: bool) {
        let Some(store) = self.stores.get_mut(&node).filter(|store| store.replica_thread().is_some()) else {
            return;
        };
        store.crash(&mut self.network);
        if machine_survives {
            self.network.close_all(node, self.stores.keys().copied());
        } else {
            self.lose_power(Endpoint::Store(node));
        }
    }

    pub fn restart(&mut self, node: NodeId) {
        if let Some(store) = self.stores.get_mut(&node).filter(|store| store.replica_thread().is_none()) {
            store.restart(&mut self.network);
        }
    }

    pub fn impose(&mut self, node: NodeId, map: ClusterMap) {
        self.stores[&node].impose(&mut self.network, map);
    }
}

/// A panic has been recorded already, and must not be followed by more while the run unwinds.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
