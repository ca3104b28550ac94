//! While nothing fails, no task stays in a reserve for long. It starts there, or goes back to its queue, where it waits
//! for no [idle](super::idleness) slot.

use crate::promise::PROGRESS;
use crate::sim::{Sim, os};
use std::time::Duration;
use tablestack_engine::Database;
use tablestack_sim_core::record::{count, ensure};
use tokio::time::sleep;

/// Several times a worker's patience.
const TOO_LONG: Duration = Duration::from_secs(2);
const SAMPLE_EVERY: Duration = Duration::from_millis(100);

pub async fn watch_reserves(sim: &Sim) {
    while sim.is_stormy() {
        sleep(SAMPLE_EVERY).await;
        sim.world().work_databases().for_each(check_reserves);
    }
}

fn check_reserves(database: &Database) {
    let scheduler = &os(database).scheduler;
    let leases = scheduler.sessions.iter().flat_map(|(_, session)| &session.leases);
    // A task that has reported something has started, although the rows have no slots for it yet.
    let waiting = leases.filter(|lease| lease.is_reserved && lease.finished.is_none());
    for task in waiting.filter_map(|lease| scheduler.task(lease.job, lease.task)) {
        count("check: reservations");
        let waited = database.stamp().time.since(task.leased_at);
        ensure!(PROGRESS, waited < TOO_LONG, "task {} has been reserved for {waited:?}", task.id);
    }
}
