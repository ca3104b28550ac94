//! A majority of some partition is lost for good under load, and the operator brings it back by an unsafe recovery.
//!
//! Saved data is lost here on purpose, so the usual promises are not checked across the loss. What is
//! left is checked: nothing panics or hangs, the kernels' invariants hold, no loan is left over, all
//! that is there can be deleted and is then freed, and new jobs give right results.
//!
//! The repair is interrupted at random moments, by crashes and by further unsafe recoveries.

use crate::promise::{FILES, PROGRESS};
use crate::sim::Sim;
use crate::workers::Workers;
use crate::{Climate, RECOVERY, Scenario, workloads};
use rand::Rng;
use rand::seq::SliceRandom;
use std::sync::Arc;
use std::time::Duration;
use tablestack_protocol::cluster::ReplicaRole;
use tablestack_protocol::repair::Phase;
use tablestack_protocol::roles::{Credential, Role};
use tablestack_protocol::{NodeId, PartitionId};
use tablestack_sim_core::chance::a_while;
use tablestack_sim_core::record::{count, ensure, violate};
use tablestack_sim_core::world::{Disk, Endpoint, Store};
use tokio::time::{sleep, timeout};

/// Longer than a lease, as any operator is.
pub const DELIBERATION: Duration = Duration::from_secs(7);
/// Longer than an idle loan lasts.
const LOANS_END: Duration = Duration::from_secs(45);

const NEVER: Duration = Duration::from_secs(3600);

impl Scenario {
    pub fn with_unsafe_recovery(self) -> Scenario {
        let replicas = self.replicas.max(3);
        let (stores, climate) = (replicas as u32 + (self.seed % 4) as u32, Climate::Storm);
        Scenario { unsafe_recovery: true, replicas, stores, climate, lanes: Vec::new(), ..self }
    }

    /// Every store has every partition, so each keeps a replica.
    pub fn with_undone(self) -> Scenario {
        let scenario = self.with_unsafe_recovery();
        Scenario { undone: true, stores: scenario.replicas as u32, ..scenario }
    }

    /// No checkpoint comes due. A leader that sent one would overwrite the undone entries, whether or not they were set aside.
    pub fn with_undone_and_whole_logs(self) -> Scenario {
        let mut scenario = self.with_undone();
        let config = &mut scenario.config;
        (config.checkpoint_interval, config.checkpoint_idle, config.checkpoint_busy) = (NEVER, NEVER, NEVER);
        config.checkpoint_bytes = 1 << 30;
        scenario
    }

    pub(crate) fn has_whole_logs(&self) -> bool {
        self.undone && self.config.checkpoint_busy == NEVER
    }
}

pub async fn story(sim: &Arc<Sim>) {
    let _workers = Workers::start(sim);
    let (lost, cut) = tokio::select! {
        biased;
        lost = lose_majority(sim) => lost,
        () = workloads::run(sim) => return,
    };
    sleep(DELIBERATION).await;
    let recovery = async {
        let old_disk = sim.scenario.undone.then(|| (lost[0], sim.world().store(lost[0]).disk.clone()));
        recover(sim, lost, &cut).await;
        sleep(DELIBERATION).await;
        if let Some((node, disk)) = old_disk {
            put_back(sim, node, disk).await;
        }
        workloads::delete_everything(sim).await;
        workloads::run_one_job(sim).await;
        workloads::delete_everything(sim).await;
    };
    if timeout(RECOVERY, recovery).await.is_err() {
        return violate(PROGRESS, crate::checks::describe_stall(&sim.world()));
    }
    sleep(LOANS_END).await;
    let world = sim.world();
    for database in world.databases() {
        let left = Vec::from_iter(database.census().into_iter().filter(|&(_, rows)| rows > 0));
        ensure!(PROGRESS, left.is_empty(), "partition {} is left with {left:?}", database.here());
    }
}

/// The survivors are cut off first, so that they lack the last entries.
pub async fn lose_majority(sim: &Sim) -> (Vec<NodeId>, Vec<(Endpoint, Endpoint)>) {
    let random = &mut sim.random();
    sleep(Duration::from_secs(1) + a_while(random, Duration::from_secs(25))).await;
    let map = sim.world().learn_map();
    let partition = PartitionId(random.random_range(0..map.partitions.len() as u16));
    let mut lost = map.partitions[&partition].replicas.clone();
    lost.shuffle(random);
    let survivors = lost.split_off(lost.len() / 2 + 1);
    let pairs = survivors.iter().flat_map(|&survivor| lost.iter().map(move |&other| (survivor, other)));
    let cut: Vec<_> = pairs.flat_map(|(one, other)| [(one, other), (other, one)]).collect();
    let cut: Vec<_> =
        cut.into_iter().map(|(from, to)| (Endpoint::Store(from), Endpoint::Store(to))).collect();
    sim.world().network.cut(&cut);
    sleep(a_while(random, Duration::from_secs(8))).await;
    tracing::info!(target: "fault", ?lost, "a majority was lost");
    lost.iter().for_each(|&node| sim.world().crash(node, true));
    (lost, cut)
}

/// The store replays what was undone until a leader tells it. Once it votes again, it must agree with the others.
async fn put_back(sim: &Sim, node: NodeId, disk: Disk) {
    await_votes(sim).await;
    {
        let mut world = sim.world();
        world.replicas.ignore(node);
        world.crash(node, true);
        world.store(node).disk = disk;
        world.restart(node);
    }
    await_votes(sim).await;
    sim.world().replicas.stop_ignoring(node);
}

async fn await_votes(sim: &Sim) {
    let votes = |store: &Store| {
        let voting = store.status().into_iter().filter(|replica| replica.role != ReplicaRole::Recovering);
        voting.count() == store.partitions.len()
    };
    while !sim.world().stores.values().all(votes) {
        sleep(Duration::from_millis(100)).await;
    }
}

/// Makes an unsafe recovery, and returns when the repair is over.
pub async fn recover(sim: &Arc<Sim>, mut stores: Vec<NodeId>, cut: &[(Endpoint, Endpoint)]) {
    sim.world().replicas.begin_again();
    if sim.scenario.undone {
        let mut world = sim.world();
        world.network.mend(cut);
        for node in stores.drain(..) {
            world.store(node).disk = Disk::default();
            world.restart(node);
        }
    }
    let (random, survivors) = (&mut sim.random(), impose(sim, &stores).await);
    for _ in 0..random.random_range(0..4) {
        let awaited = Phase::ALL[random.random_range(0..Phase::ALL.len())];
        await_phase(sim, |phases| phases.iter().any(|&phase| phase >= Some(awaited))).await;
        sleep(a_while(random, Duration::from_millis(200))).await;
        if random.random_bool(0.3) {
            count("unsafe recovery: interrupted by another");
            impose(sim, &[]).await;
        } else {
            count("unsafe recovery: interrupted by a crash");
            let node = survivors[random.random_range(0..survivors.len())];
            sim.world().crash(node, random.random());
            sleep(a_while(random, Duration::from_secs(2))).await;
            sim.world().restart(node);
        }
    }
    await_phase(sim, |phases| phases.iter().all(|&phase| phase == Some(Phase::Serve))).await;
}

/// Does what the first surviving store does once all consent. Returns the survivors.
async fn impose(sim: &Sim, abandoned: &[NodeId]) -> Vec<NodeId> {
    let newest = || {
        let world = sim.world();
        let maps = world.stores.values().filter_map(|store| Some(store.replica_thread()?.map().clone()));
        maps.max_by_key(|map| map.version).expect("there is a survivor")
    };
    let mut map = newest().after_unsafe_recovery(abandoned, 0).expect("every partition has a survivor");
    map.sign(Credential { role: Role::Store, number: 1 }, sim.random().random());
    let (survivors, version) = (Vec::from_iter(map.members().map(|(node, _)| node)), map.version);
    sim.world().impose(survivors[0], map);
    while newest().version < version {
        sleep(Duration::from_millis(10)).await;
    }
    survivors
}

/// Waits until the phases of all living replicas meet a condition.
async fn await_phase(sim: &Sim, holds: impl Fn(&[Option<Phase>]) -> bool) {
    loop {
        let repairs = Vec::from_iter(sim.world().stores.values().flat_map(Store::status).map(|it| it.repair));
        ensure!(FILES, !repairs.iter().flatten().any(|it| it.has_failed), "the repair has failed its check");
        if !repairs.is_empty() && holds(&Vec::from_iter(repairs.iter().map(|it| it.map(|it| it.phase)))) {
            return;
        }
        sleep(Duration::from_millis(20)).await;
    }
}
