//! A majority of some partition is lost for good under load, and the operator brings it back by an unsafe recovery.
//!
//! Saved data is lost here on purpose, so the usual promises are not checked across the loss. What is
//! left is checked: nothing panics or hangs, the kernels' invariants hold, no loan is left over, all
//! that is there can be deleted, and new jobs give right results.

use crate::promise::PROGRESS;
use crate::sim::{Sim, os};
use crate::workers::Workers;
use crate::{Climate, RECOVERY, Scenario, workloads};
use rand::Rng;
use rand::seq::SliceRandom;
use std::sync::Arc;
use std::time::Duration;
use tablestack_files::{Key, Loan};
use tablestack_protocol::admin::Abandon;
use tablestack_protocol::cluster::ReplicaRole;
use tablestack_protocol::{Inode, NodeId, PartitionId};
use tablestack_sim_core::chance::a_while;
use tablestack_sim_core::record::{count, ensure, violate};
use tablestack_sim_core::world::{Disk, Endpoint, Store, World};
use tokio::time::{sleep, timeout};

/// Longer than a lease, as any operator is.
pub const DELIBERATION: Duration = Duration::from_secs(7);
/// Longer than an idle loan lasts.
const LOANS_END: Duration = Duration::from_secs(45);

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
    };
    if timeout(RECOVERY, recovery).await.is_err() {
        return violate(PROGRESS, crate::checks::describe_stall(&sim.world()));
    }
    sleep(LOANS_END).await;
    let world = sim.world();
    for database in world.databases() {
        let (files, partition) = (&os(database).files, database.here());
        let lent = files.lent.iter().filter(
            |(key, lent)| !matches!(lent.holders[..], [holder] if stands(&world, key, partition, holder)),
        );
        let loans =
            files.names.loans().iter().filter(|(key, loan)| !stands(&world, key, loan.lender, partition));
        let left = [lent.count(), loans.count(), files.parked.len()];
        ensure!(PROGRESS, left == [0; 3], "partition {partition} has {left:?} lent, loans and parked");
        let read_locks = files.names.read_locks().len()
            + files.read_locked.iter().map(|row| row.1.readers.len()).sum::<usize>();
        ensure!(
            PROGRESS,
            read_locks == 0,
            "partition {partition} holds or has given {read_locks} read locks"
        );
    }
}

/// Whether both sides agree on a standing loan: the name of a directory at the top, shared with its maker alone.
fn stands(world: &World, key: &Key, home: PartitionId, holder: PartitionId) -> bool {
    let files = |partition| world.databases().find(|it| it.here() == partition).map(|it| &os(it).files);
    let (Some(at_home), Some(at_holder)) = (files(home), files(holder)) else { return false };
    let node = at_home.names.entries().get(key);
    let held = at_holder.names.loans().get(key).and_then(Loan::held);
    key.directory == Inode::ROOT
        && node.is_some_and(|node| node.is_directory() && node.inode.maker() == holder)
        && held.is_some_and(|held| !held.exclusive && held.recalled.is_none() && held.node.as_ref() == node)
        && at_home.lent.get(key).is_some_and(|lent| lent.holders[..] == [holder] && lent.requests.is_empty())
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

pub async fn recover(sim: &Arc<Sim>, stores: Vec<NodeId>, cut: &[(Endpoint, Endpoint)]) {
    let client = sim.connect(sim.new_process(), RECOVERY).await;
    let living = {
        let world = sim.world();
        world
            .stores
            .values()
            .filter_map(|store| Some(store.replica_thread()?.map().clone()))
            .max_by_key(|it| it.version)
    };
    let Some(map) = living else { return };
    let stuck = map.partitions.iter().filter(|(_, it)| !it.can_commit_with(|node| !stores.contains(&node)));
    if stuck.clone().any(|(_, partition)| !partition.excused.is_empty()) {
        count("unsafe recovery: beside an excuse");
    }
    let mut abandon = Abandon { partitions: stuck.map(|(&id, _)| id).collect(), stores };
    sim.world().replicas.begin_again();
    if sim.scenario.undone {
        let mut world = sim.world();
        world.network.mend(cut);
        for node in abandon.stores.drain(..) {
            world.store(node).disk = Disk::default();
            world.restart(node);
        }
    }
    if abandon.partitions.contains(&PartitionId::MAP) {
        count("unsafe recovery: the map partition too");
        let recovered =
            map.abandon(&abandon.stores, &abandon.partitions).expect("every partition has a survivor");
        let (_, store) = recovered.members().next().expect("there is a survivor");
        client.impose(&store.address, recovered.clone()).await.expect("the survivors are well");
    } else {
        count("unsafe recovery: other partitions only");
        client.call(PartitionId::MAP, abandon).await.expect("the map partition is well");
    }
}
