//! What goes wrong. Each fault is a short sequence of steps that ends by mending what it broke.
//!
//! **The rule on disks.** A disk is *harmed* from the moment that it is emptied, rolled back or damaged
//! until all its store's replicas have recovered, and its volumes are mended or replaced. Fewer than half as many disks as a partition has
//! replicas are ever harmed at once. No promise covers more, and nothing else is held back.

use crate::chance::{a_while, pick};
use crate::holder_faults::{self, HolderFault};
use crate::old_disks::{self, Archive};
use crate::world::{Disk, Endpoint, LONGEST_DELAY, Sim, Wear, Weather, World, lock};
use crate::zones::{self, ZONES, zone_of};
use crate::{Climate, STORM};
use futures::future::join_all;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tablestack_engine::Database;
use tablestack_replica::Shortage;
use tablestack_wire::cluster::ReplicaRole;
use tablestack_wire::cluster::Resource;
use tablestack_wire::{HolderId, NodeId, PartitionId};
use tokio::time::sleep;

/// In the milder climates, a store has this long to come back before the next is harmed.
const RESPITE: Duration = Duration::from_secs(5);
/// How long a store stutters.
pub const STUTTER: Duration = Duration::from_secs(11);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    KillStore,
    CutStoresPower,
    KillLeaderAndWorkers,
    PauseStore,
    IsolateStore,
    HarmDisk,
    KillWorker,
    PauseWorker,
    IsolateWorker,
    DismissWorker,
    CutAllPower,
    CutAtRandom,
    BadWeather,
    SlowDisk,
    FullDisk,
    WrongClock,
    /// A write is on A and B only; B is rolled back, and A is cut off.
    RollBackWitness,
    /// A worker dies while a leader is paused and woken, again and again.
    StutterAndKillWorker,
    /// Like `RollBackWitness`, but B's disk goes back to any moment since it was made.
    RollBackWitnessFar,
    /// All stores but one start without their disks, and with `--bootstrap`. Then the disks are back.
    BootstrapAgain,
    /// Like `RollBackWitness`, but B has been replaced while it was frozen, and it is the frozen process that comes back.
    WakeReplacedStore,
    /// As soon as some excuse takes a step, a disk goes back to before that, and another store is cut off.
    HarmAtStepOfExcuse,
    /// Bits flip in a store's volumes.
    RotVolumes,
    OnHolder(HolderFault),
    /// In the middle of a move, all the stores of one zone lose power. They may come back with empty disks.
    LoseZone,
    /// A store runs entries more slowly than a leader logs them.
    SlowCpu,
}

/// An application's long-lived client processes, numbered from 0. There is at least one.
pub trait Workers {
    fn count(&self) -> usize;

    /// Where it is in the network, unless it is down.
    fn place(&self, number: usize) -> Option<Endpoint>;

    /// Kills it, and starts it again after `time`.
    fn kill_for(&self, number: usize, time: Duration) -> impl Future<Output = ()>;

    fn pause(&self, number: usize, time: Duration);

    /// Has it leave in good order, and starts it again.
    fn replace(&self, number: usize) -> impl Future<Output = ()>;

    /// A fault is about to harm one worker, or with `None` any of them, for this long.
    fn expect_harm(&self, _number: Option<usize>, _time: Duration) {}
}

#[derive(Clone, Copy, Debug)]
enum Harm {
    Emptied,
    RolledBack,
    Damaged,
}

use Fault::*;

const ON_ONE_STORE: &[Fault] =
    &[KillStore, CutStoresPower, KillLeaderAndWorkers, PauseStore, IsolateStore, HarmDisk, RotVolumes];
const ON_WORKERS: &[Fault] = &[KillWorker, KillWorker, PauseWorker, IsolateWorker, DismissWorker];
const ON_ALL: &[Fault] =
    &[CutAllPower, CutAtRandom, BadWeather, SlowDisk, FullDisk, WrongClock, RollBackWitness];
pub const ON_OLD_DISKS: &[Fault] = &[RollBackWitnessFar, RollBackWitnessFar, BootstrapAgain];

struct Faults<'a, W> {
    sim: &'a Arc<Sim>,
    workers: &'a W,
    harmed: Mutex<BTreeSet<NodeId>>,
    /// An earlier state of each disk.
    copies: Mutex<BTreeMap<NodeId, Disk>>,
    archive: Archive,
}

/// The faults of each lane strike one after another, and the lanes side by side.
pub fn draw_lanes(climate: Climate, replicas: usize, random: &mut SmallRng) -> Vec<Vec<Fault>> {
    let on_stores = |faults: &[Fault]| if replicas > 1 { faults.to_vec() } else { Vec::new() };
    match climate {
        Climate::Calm => vec![],
        Climate::Failovers => vec![on_stores(&[KillStore, CutStoresPower])],
        Climate::Minority => vec![on_stores(ON_ONE_STORE), ON_WORKERS.to_vec()],
        // A few kinds that strike again and again get deeper than all kinds once.
        Climate::Storm => {
            let all = [ON_ONE_STORE, ON_WORKERS, ON_ALL, ON_ALL].concat();
            (0..random.random_range(1..=4))
                .map(|_| all.choose_multiple(random, 3).copied().collect())
                .collect()
        }
    }
}

/// In the milder climates, a separate holder fails only while no store does, and only if it has no only copies.
pub fn add_holder_faults(lanes: &mut Vec<Vec<Fault>>, climate: Climate) {
    let faults = HolderFault::ALL.map(OnHolder);
    match climate {
        Climate::Storm => lanes.push(faults.into()),
        _ if lanes.first().is_none_or(Vec::is_empty) => {}
        Climate::Minority => lanes[0].extend(faults),
        _ => lanes[0].extend([HolderFault::Kill, HolderFault::CutPower].map(OnHolder)),
    }
}

impl Fault {
    pub fn harms_disks(self) -> bool {
        matches!(
            self,
            HarmDisk
                | RotVolumes
                | OnHolder(HolderFault::Empty | HolderFault::RollBack | HolderFault::Rot)
                | RollBackWitness
                | RollBackWitnessFar
                | BootstrapAgain
                | WakeReplacedStore
                | HarmAtStepOfExcuse
                | LoseZone
        )
    }
}

/// Returns when the storm is over, and all is mended.
pub async fn strike(sim: &Arc<Sim>, workers: &impl Workers) {
    // A newly bootstrapped disk counts as harmed, as an empty one does.
    let harmed = Mutex::new((1..=sim.setup.stores).map(NodeId).collect());
    let (copies, archive) = Default::default();
    let faults = Faults { sim, workers, harmed, copies, archive };
    let lanes = sim.setup.lanes.iter().filter(|lane| !lane.is_empty());
    let lanes = join_all(lanes.map(|lane| faults.one_after_another(lane)));
    tokio::join!(biased; faults.archive.fill(sim), old_disks::disturb_bootstrap(sim), faults.watch_initial_stores(), lanes);
}

impl<W: Workers> Faults<'_, W> {
    /// An initial store that has joined is whole, also if it is down by the time that another's disk is to be harmed.
    async fn watch_initial_stores(&self) {
        let watch = async |node| {
            await_joining(self.sim, node).await;
            if has_recovered(&self.sim.world(), node) {
                lock(&self.harmed).remove(&node);
            }
        };
        join_all((1..=self.sim.setup.stores).map(NodeId).map(watch)).await;
    }

    async fn one_after_another(&self, kinds: &[Fault]) {
        let (random, longest) = (&mut self.sim.random(), self.sim.setup.longest_fault);
        let respite = if self.sim.setup.climate == Climate::Storm {
            sleep(Duration::from_millis(100)).await;
            Duration::ZERO
        } else {
            await_bootstrap(self.sim).await;
            RESPITE
        };
        loop {
            sleep(a_while(random, longest / 2)).await;
            let Some(left) = STORM.checked_sub(self.sim.now()) else { return };
            let (fault, time) = (pick(random, kinds), a_while(random, longest).min(left));
            self.inflict(fault, time, random).await;
            sleep(respite).await;
        }
    }

    async fn inflict(&self, fault: Fault, time: Duration, random: &mut SmallRng) {
        let (sim, workers) = (self.sim, self.workers);
        let (stores, worker) = (self.choose_stores(random), random.random_range(0..workers.count()));
        let node = stores[0];
        if random.random() {
            lock(&self.copies).insert(node, sim.world().store(node).disk.clone());
        }
        tracing::info!(target: "fault", store = %node, worker, ?time, "{fault:?}");
        self.note_harm(fault, worker, time);
        match fault {
            KillStore => self.crash(node, true, time).await,
            CutStoresPower => self.crash(node, false, time).await,
            KillLeaderAndWorkers => {
                tokio::join!(biased; self.crash(node, random.random(), time), self.workers.kill_for(worker, time));
            }
            StutterAndKillWorker => {
                tokio::join!(biased; self.stutter(node, random), self.workers.kill_for(worker, time));
            }
            PauseStore => {
                sim.world().network.pause(Endpoint::Store(node), time);
                sleep(time).await;
            }
            IsolateStore => {
                self.sim.cut(&self.sim.around(Endpoint::Store(node), random.random()), time).await
            }
            HarmDisk => {
                self.harm_disk(node, None, random);
                self.crash(node, true, time / 4).await;
            }
            KillWorker => self.workers.kill_for(worker, time).await,
            PauseWorker => {
                workers.pause(worker, time);
                sleep(time).await;
            }
            IsolateWorker => {
                let place = workers.place(worker);
                self.sim
                    .cut(&place.map(|place| self.sim.around(place, false)).unwrap_or_default(), time)
                    .await;
            }
            DismissWorker => workers.replace(worker).await,
            CutAllPower => self.cut_all_power(worker, time, random).await,
            CutAtRandom => self.sim.cut(&self.random_pairs(random), time).await,
            BadWeather => {
                sim.world().network.weather = draw_weather(random);
                sleep(time).await;
                sim.world().network.weather = Weather::default();
            }
            SlowDisk => {
                sim.world().store(node).wear.sync_ms = pick(random, &[100, 500, 3000]);
                sleep(time).await;
                sim.world().store(node).wear.sync_ms = sim.setup.sync_ms;
            }
            FullDisk => {
                let shortage = Shortage { severe: random.random(), of: Resource::Disk, node };
                sim.world().set_shortage(node, Some(shortage));
                sleep(time).await;
                sim.world().set_shortage(node, None);
            }
            WrongClock => {
                let wall_error_s = pick(random, &[-86_400, -3, 3, 400, 86_400]) * random.random_range(1..4);
                let (sync_ms, drift) = (sim.setup.sync_ms, random.random_range(-10..=10));
                sim.world().store(node).wear = Wear { sync_ms, wall_error_s, drift, poll_ms: 0 };
                self.crash(node, true, time / 8).await;
            }
            RollBackWitness => self.roll_back_witness(&stores, None, time, random).await,
            RollBackWitnessFar => {
                let copy = stores.get(1).map(|&witness| self.archive.any_copy(witness, random));
                self.roll_back_witness(&stores, copy, time, random).await
            }
            BootstrapAgain => self.bootstrap_again(time, random).await,
            WakeReplacedStore => self.wake_replaced_store(&stores, time, random).await,
            HarmAtStepOfExcuse => self.harm_at_step_of_excuse(&stores, time, random).await,
            RotVolumes if self.count_as_harmed(node) => sim.world().rot(Endpoint::Store(node)),
            RotVolumes => {}
            LoseZone => self.lose_zone(time, random).await,
            SlowCpu => {
                let slow = stores[stores.len() - 1];
                sim.world().store(slow).wear.poll_ms = pick(random, &[5, 10, 20, 40]);
                self.crash(slow, true, Duration::ZERO).await;
                sleep((2 * time).min(STORM.saturating_sub(sim.now()))).await;
                sim.world().store(slow).wear.poll_ms = 0;
            }
            OnHolder(fault) => holder_faults::inflict(sim, fault, time, random, |id| self.may_harm(id)).await,
        }
    }

    /// Only in a storm may a fault of the stores or the network harm a worker.
    fn note_harm(&self, fault: Fault, worker: usize, time: Duration) {
        let process = match fault {
            KillWorker | PauseWorker | IsolateWorker | StutterAndKillWorker => Some(worker),
            DismissWorker | FullDisk => return,
            _ if self.sim.setup.climate == Climate::Storm => None,
            KillLeaderAndWorkers => Some(worker),
            _ => return,
        };
        self.workers.expect_harm(process, time);
    }

    /// The replicas of some partition, most often with its leader first.
    fn choose_stores(&self, random: &mut SmallRng) -> Vec<NodeId> {
        let mut world = self.sim.world();
        world.learn_map();
        let partition = PartitionId(random.random_range(0..world.map.partitions.len() as u16));
        let mut replicas = world.map.partitions[&partition].replicas.clone();
        replicas.shuffle(random);
        if let Some(leader) = world.leader(partition).filter(|_| random.random_ratio(3, 4)) {
            replicas.sort_by_key(|&node| node != leader);
        }
        replicas
    }

    async fn crash(&self, node: NodeId, machine_survives: bool, time: Duration) {
        self.sim.world().crash(node, machine_survives);
        self.sim
            .cut(
                &if machine_survives { Vec::new() } else { self.sim.around(Endpoint::Store(node), true) },
                time,
            )
            .await;
        self.sim.world().restart(node);
    }

    async fn stutter(&self, node: NodeId, random: &mut SmallRng) {
        let until = self.sim.now() + STUTTER;
        let paused = Duration::from_millis(pick(random, &[70, 190, 500, 900]));
        while self.sim.now() < until {
            self.sim.world().network.pause(Endpoint::Store(node), paused);
            sleep(paused + Duration::from_millis(50)).await;
        }
    }

    /// The disks falter first, so that all of them have writes to lose. The power cut takes no worker, or all, or all
    /// but the `survivor`.
    async fn cut_all_power(&self, survivor: usize, time: Duration, random: &mut SmallRng) {
        let all: Vec<NodeId> = self.sim.world().stores.keys().copied().collect();
        let set_sync =
            |sync_ms| all.iter().for_each(|&node| self.sim.world().store(node).wear.sync_ms = sync_ms);
        set_sync(400);
        sleep(a_while(random, Duration::from_millis(400))).await;
        set_sync(self.sim.setup.sync_ms);
        let workers = 0..if random.random_ratio(2, 3) { self.workers.count() } else { 0 };
        let spared = random.random::<bool>().then_some(survivor);
        let workers = workers.filter(|&worker| Some(worker) != spared);
        let workers = join_all(workers.map(|worker| self.workers.kill_for(worker, time)));
        let stores = join_all(all.iter().map(|&node| self.crash(node, false, a_while(random, time))));
        tokio::join!(biased; stores, workers);
    }

    /// A split in two, which may work one way only, or else any pairs at all.
    fn random_pairs(&self, random: &mut SmallRng) -> Vec<(Endpoint, Endpoint)> {
        let sides: Vec<(Endpoint, bool)> =
            self.sim.places(true).into_iter().map(|place| (place, random.random())).collect();
        let style = random.random_range(0..3);
        let pairs = sides.iter().flat_map(|from| sides.iter().map(move |to| (from, to)));
        let cut = pairs.filter(|(from, to)| match (from.0, to.0, style) {
            (Endpoint::Process(_), Endpoint::Process(_), _) => false,
            (_, _, 0) => from.1 != to.1,
            (_, _, 1) => from.1 && !to.1,
            _ => random.random_ratio(1, 4),
        });
        cut.map(|(from, to)| (from.0, to.0)).collect()
    }

    fn harmed_disks(&self) -> BTreeSet<HolderId> {
        let (mut world, mut harmed) = (self.sim.world(), lock(&self.harmed));
        world.learn_map();
        world.note_replaced_disks();
        harmed.retain(|&other| !has_recovered(&world, other));
        harmed.iter().copied().map(HolderId::of_store).chain(world.copies.harmed()).collect()
    }

    /// Whether the rule on disks allows harm to this holder's.
    fn may_harm(&self, holder: HolderId) -> bool {
        self.harmed_disks().iter().filter(|&&other| other != holder).count()
            < (self.sim.setup.replicas - 1) / 2
    }

    /// Returns whether the rule on disks allows that.
    fn count_as_harmed(&self, node: NodeId) -> bool {
        let may = self.may_harm(HolderId::of_store(node));
        lock(&self.harmed).extend(may.then_some(node));
        may
    }

    /// Kills the store and harms its disk, or puts this `copy` in its place, if the rule on disks allows.
    fn harm_disk(&self, node: NodeId, copy: Option<Disk>, random: &mut SmallRng) {
        if !self.count_as_harmed(node) {
            return;
        }
        let mut world = self.sim.world();
        world.crash(node, true);
        let disk = &mut world.store(node).disk;
        if let Some(copy) = copy {
            tracing::info!(target: "fault", store = %node, "DiskRolledBackFar");
            return *disk = copy;
        }
        let harm = pick(random, &[Harm::Emptied, Harm::RolledBack, Harm::RolledBack, Harm::Damaged]);
        tracing::info!(target: "fault", store = %node, "Disk{harm:?}");
        match harm {
            Harm::Emptied => *disk = Disk::default(),
            Harm::RolledBack => *disk = lock(&self.copies).get(&node).cloned().unwrap_or_default(),
            Harm::Damaged if random.random() => disk.lose_logs(),
            Harm::Damaged => disk.lose_checkpoints(),
        }
    }

    /// The stores count as harmed, so that no other disk is.
    async fn bootstrap_again(&self, time: Duration, random: &mut SmallRng) {
        let spared = NodeId(random.random_range(1..=self.sim.setup.stores));
        let nodes: Vec<_> = self.sim.world().stores.keys().copied().filter(|&node| node != spared).collect();
        // A partition may rightly go on without an excused voter's log. The disks that come back would then be an old majority.
        if self.sim.world().learn_map().partitions.values().any(|it| !it.excused.is_empty()) {
            return;
        }
        {
            let (world, mut harmed) = (self.sim.world(), lock(&self.harmed));
            if !harmed.iter().all(|&node| has_recovered(&world, node)) || world.copies.harmed().count() > 0 {
                return;
            }
            harmed.extend(&nodes);
        }
        old_disks::bootstrap_again(self.sim, &nodes, time, random).await;
    }

    /// Every partition then has a minority in that zone, so the rule on disks allows emptying all of them.
    async fn lose_zone(&self, time: Duration, random: &mut SmallRng) {
        let is_whole = |world: &World| world.map.members().all(|(node, _)| has_recovered_voters(world, node));
        let is_ready = |world: &World| {
            zones::can_lose_any(&world.map) && (self.sim.setup.climate == Climate::Storm || is_whole(world))
        };
        let Some(leaver) = zones::await_middle_of_move(self.sim, is_ready).await else { return };
        let zone = if random.random() { zone_of(leaver) } else { pick(random, &ZONES) };
        sleep(Duration::from_millis(pick(random, &[0, 0, 5, 20, 60]))).await;
        let map = self.sim.world().learn_map();
        if !zones::can_lose_any(&map) {
            return;
        }
        let lost: Vec<_> =
            map.members().map(|(node, _)| node).filter(|&node| zone_of(node) == zone).collect();
        let is_emptied = random.random() && self.harmed_disks().is_empty();
        tracing::info!(target: "fault", zone, "a zone was lost{}", if is_emptied { ", with its disks" } else { "" });
        for &node in lost.iter().filter(|_| is_emptied) {
            lock(&self.harmed).insert(node);
            self.sim.world().crash(node, false);
            self.sim.world().store(node).disk = Disk::default();
        }
        let time = time.min(STORM.saturating_sub(self.sim.now()));
        join_all(lost.iter().map(|&node| self.crash(node, false, time))).await;
    }

    async fn wake_replaced_store(&self, stores: &[NodeId], time: Duration, random: &mut SmallRng) {
        let mut stores = stores.to_vec();
        stores[..2].shuffle(random);
        let (other, twin) = (stores[0], stores[1]);
        if !self.count_as_harmed(twin) {
            return;
        }
        let frozen = self.sim.world().store(twin).freeze();
        self.sim.world().restart(twin);
        await_joining(self.sim, twin).await;
        if !has_recovered(&self.sim.world(), twin) {
            return;
        }
        let behind = stores[stores.len() / 2 + 1..]
            .iter()
            .flat_map(|&node| self.sim.around(Endpoint::Store(node), false));
        self.sim.cut(&behind.collect::<Vec<_>>(), time / 3).await;
        self.sim.world().crash(twin, false);
        self.sim.world().store(twin).thaw(frozen);
        lock(&self.harmed).insert(twin);
        self.sim.cut(&self.sim.around(Endpoint::Store(other), true), time / 3 * 2).await;
        self.crash(twin, true, Duration::ZERO).await;
    }

    async fn harm_at_step_of_excuse(&self, stores: &[NodeId], time: Duration, random: &mut SmallRng) {
        let excuses =
            || Vec::from_iter(self.sim.world().learn_map().partitions.values().map(|it| it.excused.clone()));
        let (harmed, other) = (pick(random, stores), pick(random, stores));
        let copy = self.sim.world().store(harmed).disk.clone();
        for _ in 0..random.random_range(1..=4) {
            let before = excuses();
            while self.sim.is_stormy() && excuses() == before {
                sleep(Duration::from_millis(5)).await;
            }
        }
        sleep(a_while(random, Duration::from_millis(50))).await;
        let Some(left) = STORM.checked_sub(self.sim.now()) else { return };
        self.harm_disk(harmed, random.random::<bool>().then_some(copy), random);
        self.sim.world().restart(harmed);
        self.sim.cut(&self.sim.around(Endpoint::Store(other), true), time.min(left)).await;
    }

    async fn roll_back_witness(
        &self,
        stores: &[NodeId],
        copy: Option<Disk>,
        time: Duration,
        random: &mut SmallRng,
    ) {
        let [leader, witness, ..] = *stores else { return };
        let behind = stores[stores.len() / 2 + 1..]
            .iter()
            .flat_map(|&node| self.sim.around(Endpoint::Store(node), false));
        lock(&self.copies).insert(witness, self.sim.world().store(witness).disk.clone());
        self.sim.cut(&behind.collect::<Vec<_>>(), time / 3).await;
        self.harm_disk(witness, copy, random);
        self.sim.world().restart(witness);
        self.sim.cut(&self.sim.around(Endpoint::Store(leader), true), time / 3 * 2).await;
    }
}

/// A bootstrap needs every store, so no promise of progress holds before it.
pub async fn await_bootstrap(sim: &Sim) {
    for node in (1..=sim.setup.stores).map(NodeId) {
        await_joining(sim, node).await;
    }
    let is_heard = |world: &World| {
        let is_heard = |it: &Database| world.holders.values().all(|holder| it.holders.serves(holder.id()));
        world.work_databases().all(is_heard)
    };
    while sim.is_stormy() && !is_heard(&sim.world()) {
        sleep(Duration::from_millis(100)).await;
    }
}

async fn await_joining(sim: &Sim, node: NodeId) {
    while sim.is_stormy() && !has_recovered(&sim.world(), node) {
        sleep(Duration::from_millis(100)).await;
    }
}

fn has_recovered(world: &World, node: NodeId) -> bool {
    let status = world.stores[&node].status();
    // With an old map the store may not even know of all its replicas.
    let has_all = world.map.held_by(node).all(|partition| status.iter().any(|it| it.partition == partition));
    has_all
        && world.stores[&node].replica_thread().is_some()
        && status.iter().all(|replica| replica.role != ReplicaRole::Recovering)
}

/// Like [`has_recovered`], but the store may be a learner that has not.
fn has_recovered_voters(world: &World, node: NodeId) -> bool {
    let status = world.stores[&node].status();
    let is_fit = |id| status.iter().any(|it| it.partition == id && it.role != ReplicaRole::Recovering);
    world.map.held_by(node).all(|id| !world.map.is_voter(node, id) || is_fit(id))
}

fn draw_weather(random: &mut SmallRng) -> Weather {
    Weather {
        lost: pick(random, &[0, 1, 10, 30]),
        repeated: pick(random, &[0, 5, 30]),
        delayed: pick(random, &[2, 20, 100]),
        delay: pick(random, &[Duration::from_millis(10), Duration::from_millis(300), LONGEST_DELAY / 8 * 7]),
    }
}
