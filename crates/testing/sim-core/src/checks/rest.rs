//! A healed cluster comes to rest.

use crate::promise::PROGRESS;
use crate::record::violate;
use crate::world::{Sim, World};
use std::time::Duration;
use tokio::time::sleep;

/// How long a healed cluster has to end its moves.
const PATIENCE: Duration = Duration::from_secs(60);

/// All moves end, and leave every partition with its number of replicas and all stores with one map.
pub async fn await_rest(sim: &Sim) {
    let deadline = sim.now() + PATIENCE;
    loop {
        let Some(what) = unrest(&mut sim.world()) else { return };
        if sim.now() >= deadline {
            return violate(PROGRESS, what);
        }
        sleep(Duration::from_millis(500)).await;
    }
}

fn unrest(world: &mut World) -> Option<String> {
    let map = world.learn_map();
    let mut partitions = map.partitions.iter();
    let restless = partitions.find(|(_, it)| {
        !it.is_at_rest() || !it.excused.is_empty() || it.replicas.len() != usize::from(map.copies)
    });
    let is_behind = |node| {
        world.stores[&node]
            .replica_thread()
            .is_none_or(|replica_thread| replica_thread.map().version < map.version)
    };
    let behind = map.members().find(|&(node, _)| is_behind(node));
    let restless = restless.map(|(id, it)| format!("partition {id} does not come to rest: {it:?}"));
    restless.or(behind.map(|(node, _)| format!("store {node} does not learn the newest map")))
}
