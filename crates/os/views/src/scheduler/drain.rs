//! `CALL drain_worker`.

use super::workers::{self, WorkerRows};
use std::sync::Arc;
use std::time::Duration;
use tablestack_protocol::exchange::{DrainWorker, Worker};
use tablestack_protocol::procedure::Procedure as _;
use tablestack_scheduler::Presence;
use tablestack_sql::{Cluster, Error, GlobalSnapshot, Isolation, Procedure, Result};
use tokio::time::sleep;

/// How long a worker is given to act on its assignments, before it is looked for again.
const LOOK_AGAIN: Duration = Duration::from_millis(50);
/// How often a worker is looked for in vain, before it counts as lost. It may be about to come back under a new name.
/// Looks are counted, and not seconds, since it cannot come back while the stores stall.
const LOOKS: u32 = 100;

pub const DRAIN_WORKER: Procedure = Procedure {
    name: "drain_worker",
    argument: "worker",
    stands_for: DrainWorker::SIGNATURE,
    run: |cluster, name| Box::pin(drain_worker(cluster, name)),
};

/// Returns once the worker has said that it leaves the cluster. It may move on or take a new name just as it is
/// told, so this follows it.
async fn drain_worker(cluster: &Arc<Cluster>, name: &str) -> Result<()> {
    let mut looks_in_vain = 0;
    while looks_in_vain < LOOKS {
        let incarnations = incarnations_of(cluster, name).await?;
        let Some(latest) = incarnations.last() else {
            return Err(Error::Procedure(format!("there is no worker named {name}; see the table workers")));
        };
        let active: Vec<_> =
            incarnations.iter().filter(|worker| matches!(worker.state(), "active" | "set aside")).collect();
        if active.is_empty() && latest.worker_row.presence == Presence::Left {
            return Ok(());
        }
        looks_in_vain = if active.is_empty() { looks_in_vain + 1 } else { 0 };
        for worker in active {
            cluster.driver().await?.call(worker.partition, DrainWorker { worker: worker.id }).await?;
        }
        sleep(LOOK_AGAIN).await;
    }
    Err(Error::Procedure(format!(
        "worker {name} is lost, and cannot be told. If it comes back, drain it again; see the table workers"
    )))
}

/// Oldest first.
async fn incarnations_of(cluster: &Arc<Cluster>, name: &str) -> Result<Vec<workers::Worker>> {
    loop {
        let which = WorkerRows::IncarnationsOf(name.into());
        let found =
            workers::find(&GlobalSnapshot::new(cluster.clone(), Isolation::Serializable), which).await;
        if !matches!(found, Err(Error::SnapshotLost { .. })) {
            let mut found = found?;
            found.sort_by_key(|worker| Worker::split_name(&worker.worker_row.worker.name).1);
            return Ok(found);
        }
        sleep(LOOK_AGAIN).await;
    }
}
