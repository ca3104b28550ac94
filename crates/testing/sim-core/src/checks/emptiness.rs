//! When everything has been deleted, every replica must catch up, and come to hold nothing.

use crate::Promise;
use crate::promise::{NO_LEAK, PROGRESS};
use crate::record::{self, violate};
use crate::world::{Sim, World};
use std::time::Duration;
use tablestack_engine::Database;
use tablestack_wire::cluster::ReplicaRole;
use tokio::time::sleep;

/// Longer than an idle upload lasts, and the checkpoint after that.
const PATIENCE: Duration = Duration::from_secs(90);
/// A replica that is this many entries behind an idle leader is not following it.
const LAG: u64 = 20;

pub async fn await_emptiness(sim: &Sim) {
    let deadline = sim.now() + PATIENCE;
    loop {
        let Some((promise, what)) = first_remnant(&sim.world()) else { break };
        if sim.now() >= deadline {
            return violate(promise, what);
        }
        sleep(Duration::from_millis(537)).await;
    }
    let world = sim.world();
    for database in world.databases() {
        database.events.rows.iter().for_each(|(_, event)| record::count(&format!("event: {}", event.kind)));
    }
}

fn first_remnant(world: &World) -> Option<(Promise, String)> {
    if let Some(what) = first_laggard(world) {
        return Some((PROGRESS, what));
    }
    let rows = world.databases().find_map(|database| Some(rows_in(database)).filter(|rows| !rows.is_empty()));
    let blob_log = || {
        let store = world
            .stores
            .values()
            .find(|store| store.disk.blob_log_bytes() > 0 && !world.map.is_removed(store.node))?;
        Some(format!("store {} has {} bytes of blob log", store.node, store.disk.blob_log_bytes()))
    };
    let volumes = || {
        let files =
            |place| Some(format!("{place:?} has volume {}", world.volumes(place).files().keys().next()?));
        world.serving_holders().find_map(files)
    };
    Some((NO_LEAK, rows.or_else(blob_log).or_else(volumes)?))
}

fn first_laggard(world: &World) -> Option<String> {
    let all: Vec<_> = world
        .stores
        .values()
        .flat_map(|store| store.status().into_iter().map(|it| (store.node, it)))
        .collect();
    let (node, status) = all.iter().find(|(_, status)| {
        let ahead =
            all.iter().any(|(_, it)| it.partition == status.partition && it.applied > status.applied + LAG);
        ahead || !matches!(status.role, ReplicaRole::Leader | ReplicaRole::Follower)
    })?;
    let others: Vec<_> =
        all.iter().filter(|(other, it)| other != node && it.partition == status.partition).collect();
    Some(format!("store {node} is stuck at {status:?}, beside {others:?}"))
}

/// Names the tables that are not empty.
fn rows_in(database: &Database) -> String {
    let held = database.census().into_iter().filter(|&(_, rows)| rows > 0);
    held.map(|(name, rows)| format!("partition {} has {rows} {name}; ", database.here())).collect()
}

pub fn describe_stall(world: &World) -> String {
    let what = first_laggard(world).unwrap_or_else(|| world.databases().map(rows_in).collect());
    format!("the work has not ended: {what}")
}
