//! What to say when the work does not end.

use crate::sim::os;
use tablestack_kernel::Os;
use tablestack_sim_core::world::World;

/// It also narrates the rows in which work waits.
pub fn describe_stall(world: &World) -> String {
    for database in world.databases() {
        let (partition, Os { files, jobs, scheduler, .. }) = (database.here(), os(database));
        files.parked.iter().for_each(|row| tracing::info!(%partition, ?row, "parked"));
        files.lock_requests.iter().for_each(|row| tracing::info!(%partition, ?row, "lock request"));
        files.lent.iter().for_each(|row| tracing::info!(%partition, ?row, "lent"));
        files.names.loans().iter().for_each(|row| tracing::info!(%partition, ?row, "loan"));
        files.all_spreads().for_each(|row| tracing::info!(%partition, ?row, "spread"));
        scheduler.sessions.iter().for_each(|row| tracing::info!(%partition, ?row, "session"));
        jobs.rows.iter().for_each(|(_, row)| tracing::info!(job = ?jobs.report(row), "job"));
    }
    tablestack_sim_core::checks::describe_stall(world)
}
