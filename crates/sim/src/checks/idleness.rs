//! While nothing fails, no worker stays idle beside a ready task that it could run, on any partition.

use crate::record::ensure;
use crate::world::{Sim, World};
use std::time::Duration;
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::tasks::{Obstacle, TaskState};
use tokio::time::sleep;

/// Many times what it takes to send a worker on.
const TOO_LONG: Duration = Duration::from_secs(2);

pub async fn watch_idleness(sim: &Sim) {
    while sim.is_stormy() {
        sleep(TOO_LONG / 2).await;
        check(&sim.world());
    }
}

fn check(world: &World) {
    let kernels = || world.map.of_kind(PartitionKind::Work).filter_map(|partition| world.newest(partition));
    let idle = kernels().flat_map(|kernel| {
        let grants = kernel.scheduler.grants.iter().map(|(_, grant)| grant).filter(|grant| grant.busy == 0);
        grants.filter(|grant| kernel.stamp().time.since(grant.opened_at.max(grant.last_start)) > TOO_LONG)
    });
    let Some(widest) = idle.map(|grant| grant.capacity).max() else { return };
    for kernel in kernels() {
        for (&job, part) in &kernel.scheduler.parts {
            for (number, task) in part.tasks.iter_from(0).filter(|(_, task)| task.state == TaskState::Ready) {
                let waited = kernel.stamp().time.since(task.ready_at.max(task.started_at));
                let could_run =
                    task.slots <= widest && kernel.scheduler.obstacle(job, number) != Some(Obstacle::Names);
                ensure!(
                    Progress,
                    !could_run || waited <= TOO_LONG,
                    "task {} waits beside an idle worker",
                    task.id
                );
            }
        }
    }
}
