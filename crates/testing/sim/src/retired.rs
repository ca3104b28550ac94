//! All initial stores are replaced and removed, and then boot again from disks that do not know it.
//!
//! One file is written before and one after. No new client may miss the second, unless nothing can tell it: its list
//! and the retired stores' maps name the same stores, and neither the client nor they can reach a current store.

use crate::promise::{FILES, PROGRESS};
use crate::sim::Sim;
use crate::{Climate, RECOVERY, Scenario};
use rand::Rng;
use rand::rngs::SmallRng;
use std::sync::Arc;
use std::time::Duration;
use tablestack_client::Client;
use tablestack_client::files::WriteOptions;
use tablestack_protocol::admin::{AddStore, SetStoreState};
use tablestack_protocol::cluster::{FolderId, Store, StoreState};
use tablestack_protocol::{NodeId, PartitionId, Path};
use tablestack_sim_core::chance::{a_while, pick};
use tablestack_sim_core::record::{count, ensure, violate};
use tablestack_sim_core::world::{Disk, Endpoint};
use tokio::time::{sleep, timeout};

const RETIRED: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const CURRENT: [NodeId; 3] = [NodeId(4), NodeId(5), NodeId(6)];
const CLIENTS: usize = 12;
const PATIENCE: Duration = Duration::from_secs(3);

impl Scenario {
    pub fn with_retired(self) -> Scenario {
        Scenario { retired: true, stores: 3, replicas: 3, climate: Climate::Storm, lanes: Vec::new(), ..self }
    }
}

pub async fn story(sim: &Arc<Sim>) {
    let random = &mut sim.random();
    let Ok((disks, sleeper)) = timeout(RECOVERY, replace_initial_stores(sim, random)).await else {
        return violate(PROGRESS, "the initial stores were not replaced".to_string());
    };
    let apart = if random.random() { links(RETIRED.map(Endpoint::Store)) } else { Vec::new() };
    sim.world().network.cut(&apart);
    for (node, disk) in RETIRED.into_iter().zip(disks) {
        sim.world().store(node).disk = disk;
        sim.world().restart(node);
    }
    for _ in 0..CLIENTS {
        sleep(a_while(random, Duration::from_secs(2))).await;
        look(sim, !apart.is_empty(), random).await;
    }
    if let Some(sleeper) = sleeper {
        let found = sleeper.files().stat(&path("/after")).await;
        ensure!(FILES, found.is_ok(), "a client that has slept through the move was told {found:?}");
    }
    sim.world().network.mend(&apart);
    sleep(PATIENCE).await;
    for node in RETIRED {
        let knows = sim
            .world()
            .store(node)
            .replica_thread()
            .is_some_and(|replica_thread| replica_thread.map().is_removed(node));
        ensure!(PROGRESS, knows, "store {node} has not heard of its removal");
    }
}

/// Returns what the initial stores will boot from. No such disk has heard of the last store. If they have heard
/// of the first, it also returns a client of that time.
async fn replace_initial_stores(sim: &Arc<Sim>, random: &mut SmallRng) -> ([Disk; 3], Option<Client>) {
    let client = sim.connect(sim.new_process(), RECOVERY).await;
    write(&client, "/before").await;
    if random.random() {
        join(sim, &client, CURRENT[0]).await;
    }
    sleep(a_while(random, Duration::from_secs(1))).await;
    let sleeper = sim.connect(sim.new_process(), RECOVERY).await;
    let have_heard = RETIRED.iter().all(|&node| {
        sim.world().store(node).disk.map.as_ref().is_some_and(|map| map.stores.contains_key(&CURRENT[0]))
    });
    let sleeper = Some(sleeper).filter(|it| have_heard && it.map().stores.contains_key(&CURRENT[0]));
    let mut disks = RETIRED.map(|node| sim.world().store(node).disk.clone());
    let bootstrapped_again = sim.world().store(RETIRED[2]).bootstrap_disk(FolderId(random.random()));
    disks[2] = pick(random, &[disks[2].clone(), Disk::default(), bootstrapped_again]);
    for (old, new) in RETIRED.into_iter().zip(CURRENT) {
        join(sim, &client, new).await;
        for state in [StoreState::Draining, StoreState::Removed] {
            while client
                .call(PartitionId::MAP, SetStoreState { store: old, state, accepts_loss: true })
                .await
                .is_err()
            {
                sleep(Duration::from_millis(200)).await;
            }
        }
        sim.world().crash(old, true);
        sim.world().replicas.ignore(old);
    }
    write(&client, "/after").await;
    (disks, sleeper)
}

async fn join(sim: &Sim, client: &Client, node: NodeId) {
    sim.world().add_store(node, &sim.setup);
    let store = AddStore(Store::new(node, &node.to_string(), ""));
    client.call(PartitionId::MAP, store).await.expect("nothing has failed");
}

async fn write(client: &Client, name: &str) {
    let written = client.files().write(&path(name), &b"bytes"[..], WriteOptions::default()).await;
    written.expect("nothing has failed");
}

/// Has a new client look for the second file. It has just one way to learn that the stores are retired.
async fn look(sim: &Arc<Sim>, are_apart: bool, random: &mut SmallRng) {
    let (place, is_cut_off) = (sim.new_process(), random.random_ratio(1, 3));
    let also_listed = match (are_apart, is_cut_off) {
        (false, _) => None,
        (true, false) => Some(pick(random, &CURRENT)),
        (true, true) => Some(CURRENT[2]),
    };
    sim.world().network.cut(&if is_cut_off { links([place]) } else { Vec::new() });
    let listed: Vec<_> = RETIRED.into_iter().chain(also_listed).collect();
    let found = async {
        let client = Client::from(sim.connect_to(place, &listed, PATIENCE).await?);
        client.files().stat(&path("/after")).await
    };
    match found.await {
        Ok(_) => count("retired: a client found the cluster"),
        Err(error) if error.is_unavailable() && (is_cut_off || also_listed.is_none()) => {
            count("retired: a client was not served")
        }
        Err(error) => violate(FILES, format!("a client that lists {listed:?} was told: {error}")),
    }
}

/// Both ways between these places and the current stores.
fn links<const N: usize>(places: [Endpoint; N]) -> Vec<(Endpoint, Endpoint)> {
    let pairs = places.into_iter().flat_map(|place| CURRENT.map(|node| (place, Endpoint::Store(node))));
    pairs.flat_map(|(one, other)| [(one, other), (other, one)]).collect()
}

fn path(name: &str) -> Path {
    name.parse().expect("it is a path")
}
