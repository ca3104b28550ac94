//! While nothing fails, no worker stays idle beside a ready task that it could run, on any partition.

use crate::record::ensure;
use crate::world::{Sim, World};
use std::collections::BTreeSet;
use std::time::Duration;
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::tasks::{Obstacle, TaskState};
use tablestack_protocol::{GrantId, JobId, PartitionId, TaskNumber, Ticket};
use tokio::time::sleep;

/// Many times what it takes to send a worker on.
const TOO_LONG: Duration = Duration::from_secs(2);

/// Whatever is in two of these in a row has not changed in between.
#[derive(Default)]
struct Sample {
    /// The slots of each worker that has all of them free, its grant, and that grant's next ticket.
    idle: BTreeSet<(u32, GrantId, Ticket)>,
    /// The slots that each ready task needs, where it is, and when it was last started.
    ready: BTreeSet<(u32, JobId, PartitionId, TaskNumber, u64)>,
}

pub async fn watch_idleness(sim: &Sim) {
    let mut before = Sample::default();
    while sim.is_stormy() {
        sleep(TOO_LONG).await;
        let now = sample(&sim.world());
        let (widest, narrowest) =
            (now.idle.intersection(&before.idle).last(), now.ready.intersection(&before.ready).next());
        if let (Some(worker), Some(task)) = (widest, narrowest) {
            ensure!(Progress, task.0 > worker.0, "task {task:?} waits beside the idle worker {worker:?}");
        }
        before = now;
    }
}

fn sample(world: &World) -> Sample {
    let mut sample = Sample::default();
    for kernel in world.map.of_kind(PartitionKind::Work).filter_map(|partition| world.newest(partition)) {
        let idle = kernel.scheduler.grants.iter().filter(|(_, grant)| grant.free() == grant.capacity);
        sample.idle.extend(idle.map(|(id, grant)| (grant.capacity, *id, grant.next_ticket)));
        for (&job, part) in &kernel.scheduler.parts {
            for (number, task) in
                part.tasks.iter_from(0).filter(|(_, task)| part.state_of(task) == TaskState::Ready)
            {
                if kernel.scheduler.obstacle(job, number) != Some(Obstacle::Names) {
                    sample.ready.insert((task.slots, job, kernel.partition(), number, task.started_at.0));
                }
            }
        }
    }
    sample
}
