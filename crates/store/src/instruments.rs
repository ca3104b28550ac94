//! What a store can say of itself, for its metrics.
//!
//! Nearly all of it is in the replicas' rows already, and is looked up only when somebody asks. All that
//! is measured for this alone is the time of each commit and of each sync, and those carry many tasks.

use crate::node::{Node, Port};
use crate::pressure;
use crate::shard::Input;
use std::sync::Arc;
use std::time::Duration;
use tablestack_protocol::Time;
use tablestack_protocol::cluster::{ClusterMap, ReplicaRole, ReplicaStatus};
use tablestack_protocol::jobs::{Histogram, Progress};
use tablestack_replica::{Kernel, Shard};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

/// A shard that is recovering does not answer, and the rest is worth having without it.
const ANSWERS_WITHIN: Duration = Duration::from_secs(3);

pub struct Instruments(pub(crate) Arc<Node>);

#[derive(Default)]
pub struct Readings {
    pub map: Arc<ClusterMap>,
    pub memory: Option<u64>,
    pub memory_limit: u64,
    pub free_disk: Option<u64>,
    pub disk_reserve: u64,
    pub log_bytes: u64,
    pub silent_shards: u64,
    pub divergences: u64,
    pub commits: Histogram,
    pub syncs: Histogram,
    pub replicas: Vec<ReplicaReadings>,
}

pub struct ReplicaReadings {
    pub status: ReplicaStatus,
    /// The age of the last entry that it has applied.
    pub behind: Duration,
    /// Only of a leader.
    pub work: Option<WorkReadings>,
}

pub struct WorkReadings {
    pub all_time: Progress,
    pub ready: u64,
    pub running: u64,
    pub failed: u64,
    pub workers: u64,
    pub slots: u64,
    pub busy_slots: u64,
    pub outbox_parcels: u64,
    pub outbox_bytes: u64,
    pub outbox_age: Duration,
}

type ShardReadings = (Histogram, u64, Vec<ReplicaReadings>);

impl Instruments {
    pub async fn read(&self) -> Readings {
        let (node, deadline) = (&self.0, Instant::now() + ANSWERS_WITHIN);
        let mut readings = Readings {
            map: node.maps.kept(),
            memory: pressure::resident_memory(),
            memory_limit: node.settings.memory_limit,
            free_disk: pressure::free_disk(&node.settings.data),
            disk_reserve: node.settings.disk_reserve,
            ..Readings::default()
        };
        for port in &node.shards {
            readings.syncs.add(&port.syncs.lock());
            readings.log_bytes += port.disk.get().map_or(0, |disk| disk.log.size() as u64);
            match timeout_at(deadline.max(Instant::now() + ANSWERS_WITHIN / 30), ask(port)).await {
                Ok(Some((commits, divergences, replicas))) => {
                    readings.divergences += divergences;
                    readings.commits.add(&commits);
                    readings.replicas.extend(replicas);
                }
                _ => readings.silent_shards += 1,
            }
        }
        readings.replicas.sort_by_key(|replica| replica.status.partition);
        readings
    }
}

/// A shard's inbox has at most one of these questions.
async fn ask(port: &Port) -> Option<ShardReadings> {
    let (turn, (answer, answered)) = (port.being_read.clone().lock_owned().await, oneshot::channel());
    port.inbox.push(Input::Inspect(Box::new(move |shard| {
        let _ = answer.send(read_shard(shard));
        drop(turn);
    })));
    answered.await.ok()
}

fn read_shard(shard: &Shard) -> ShardReadings {
    let now = shard.time();
    let read = |status: ReplicaStatus| {
        let (_, kernel) = shard.kernel(status.partition)?;
        let work = (status.role == ReplicaRole::Leader).then(|| read_work(kernel, now));
        Some(ReplicaReadings { status, behind: now.since(kernel.stamp().time), work })
    };
    (shard.commit_times().clone(), shard.divergences(), shard.status().into_iter().filter_map(read).collect())
}

fn read_work(kernel: &Kernel, now: Time) -> WorkReadings {
    let parts = || kernel.scheduler.parts.values().filter(|part| !part.removed);
    let staying = || kernel.scheduler.grants.iter().filter(|(_, grant)| !grant.draining);
    let outboxes = || kernel.outboxes().map(|(_, outbox)| outbox);
    let oldest = outboxes().filter_map(|outbox| Some(outbox.iter_from(0).next()?.at)).min();
    let workers = staying().filter_map(|(id, _)| kernel.scheduler.visitors.get(&id.worker));
    WorkReadings {
        all_time: kernel.scheduler.all_time(),
        ready: parts().map(|part| part.queued() as u64).sum(),
        running: parts().map(|part| u64::from(part.leases)).sum(),
        failed: parts().map(|part| part.progress.failed).sum(),
        workers: staying().count() as u64,
        slots: workers.map(|visitor| u64::from(visitor.worker.slots)).sum(),
        busy_slots: parts().map(|part| part.busy_slots).sum(),
        outbox_parcels: outboxes().map(|outbox| outbox.len() as u64).sum(),
        outbox_bytes: outboxes().map(|outbox| outbox.bytes()).sum(),
        outbox_age: oldest.map_or(Duration::ZERO, |oldest| now.since(oldest)),
    }
}
