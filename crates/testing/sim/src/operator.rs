//! An operator who keeps changing the stores while faults strike, in scenarios [with moves](Scenario::with_moves).
//!
//! Stores join, drain, are removed and are restarted in good order. Stores also count as dead after
//! seconds, so that any fault may start a rebuild, and any other may hit it half way.

use crate::sim::Sim;
use crate::{Climate, Fault, Scenario};
use rand::Rng;
use rand::rngs::SmallRng;
use std::sync::Arc;
use std::time::Duration;
use tablestack_client::Client;
use tablestack_engine::Database;
use tablestack_protocol::admin::{AddStore, SetReplicas, SetStoreState};
use tablestack_protocol::cluster::{ClusterMap, Store, StoreState};
use tablestack_protocol::{HolderId, NodeId, PartitionId};
use tablestack_replica::Config;
use tablestack_sim_core::chance::{a_while, pick};
use tablestack_sim_core::zones::zone_of;
use tokio::time::sleep;

pub const MOST_STORES: u32 = 10;

impl Scenario {
    pub fn with_moves(self) -> Scenario {
        let dead_after = Duration::from_secs([2, 4, 8, 300][self.seed as usize % 4]);
        Scenario { moves: true, config: Config { dead_after, ..self.config }, ..self }
    }

    /// The operator also adds two replicas to every partition, and takes them away again.
    pub fn with_resizes(self) -> Scenario {
        Scenario { resizes: true, stores: self.stores.max(self.replicas as u32 + 2), ..self.with_moves() }
    }

    /// Outside a storm, losing a zone is the only fault, and must stall nothing.
    pub fn with_zones(mut self) -> Scenario {
        if self.climate < Climate::Storm {
            (self.climate, self.lanes) = (Climate::Minority, Vec::new());
        }
        self.lanes.push(vec![Fault::LoseZone]);
        Scenario { zones: true, stores: 6, replicas: self.replicas.max(3), ..self.with_moves() }
    }
}

pub async fn operate(sim: &Arc<Sim>) {
    if !sim.scenario.moves {
        return;
    }
    let (client, random) = (sim.connect(sim.new_process(), Duration::from_secs(5)).await, &mut sim.random());
    while sim.is_stormy() {
        sleep(a_while(random, Duration::from_secs(8))).await;
        let map = sim.world().learn_map();
        if sim.scenario.resizes && random.random() {
            let least = sim.scenario.replicas as u16;
            let replicas = if map.copies == least { least + 2 } else { least };
            if client.call(PartitionId::MAP, SetReplicas { replicas, volume_copies: least }).await.is_ok() {
                tracing::info!(target: "fault", replicas, "the operator set the number of replicas");
            }
            continue;
        }
        let (node, store) = pick(random, &map.members().collect::<Vec<_>>());
        // Whatever is refused or times out is simply not done.
        let set = async |state| {
            let accepts_loss = may_force_out(sim, node);
            client.call(PartitionId::MAP, SetStoreState { store: node, state, accepts_loss }).await.is_ok()
        };
        let (what, done) = match (random.random_range(0..4), store.state) {
            (0, _) => ("the operator joined a store", join(sim, &client, &map, random).await),
            (1, _) if sim.scenario.climate == Climate::Calm => {
                ("the operator restarted a store", restart(sim, node).await)
            }
            (_, StoreState::Active) if sim.scenario.zones && is_needed_in_zone(&map, node) => continue,
            (_, StoreState::Active) => ("the operator drained a store", set(StoreState::Draining).await),
            // The clients know only the initial stores' addresses.
            _ if node.0 > 1 && random.random() => {
                ("the operator removed a store", set(StoreState::Removed).await)
            }
            _ => ("the operator ended a drain", set(StoreState::Active).await),
        };
        if done {
            tracing::info!(target: "fault", store = %node, "{what}");
        }
    }
}

/// With several copies the operator does not wait for the volumes, and none may be lost all the same. But a volume may have
/// been saved with only a majority of its copies, and to give one of those up is to accept a loss.
pub(crate) fn may_force_out(sim: &Sim, node: NodeId) -> bool {
    let (holder, world) = (HolderId::of_store(node), sim.world());
    let can_spare = |database: &Database| {
        let mut named = database.volumes.volumes.iter().map(|(_, it)| it).filter(|it| it.names(holder));
        named.all(|volume| {
            let others = volume.holdings.iter().filter(|it| it.holder != holder && it.is_whole);
            !volume.is_striped() && others.count() > database.copies() / 2
        })
    };
    sim.setup.replicas > 1 && world.databases().all(can_spare)
}

fn is_needed_in_zone(map: &ClusterMap, node: NodeId) -> bool {
    !map.members()
        .any(|(other, it)| other != node && it.zone == zone_of(node) && it.state == StoreState::Active)
}

async fn join(sim: &Sim, client: &Client, map: &ClusterMap, random: &mut SmallRng) -> bool {
    let node = NodeId(map.stores.len() as u32 + 1);
    if node.0 > MOST_STORES {
        return false;
    }
    // Its machine is there first, in case the call takes effect unheard.
    sim.world().add_store(node, &sim.setup);
    let zone = if sim.scenario.zones { zone_of(node) } else { pick(random, &["", "", "east", "west"]) };
    let store = Store::new(node, &node.to_string(), zone);
    client.call(PartitionId::MAP, AddStore(store)).await.is_ok()
}

/// As on SIGTERM, and then as a rolling restart does.
async fn restart(sim: &Sim, node: NodeId) -> bool {
    if sim.scenario.replicas == 1 {
        return false;
    }
    sim.world().store(node).leave();
    for _ in 0..30 {
        sleep(Duration::from_millis(100)).await;
        if sim.world().store(node).replica_thread().is_some_and(|replica_thread| replica_thread.has_left()) {
            break;
        }
    }
    sim.world().crash(node, true);
    sim.world().restart(node);
    sleep(Duration::from_secs(2)).await;
    true
}
