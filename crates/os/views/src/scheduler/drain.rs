//! `CALL drain_worker`.

use super::workers::{self, WorkerRows};
use futures::future::join_all;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tablestack_protocol::PartitionId;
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

/// The partitions that were found to be down. It takes seconds to find that out, so not every look asks them.
type Outages = BTreeMap<PartitionId, Error>;

pub const DRAIN_WORKER: Procedure = Procedure {
    name: "drain_worker",
    argument: "worker",
    stands_for: DrainWorker::SIGNATURE,
    run: |cluster, _, name| Box::pin(drain_worker(cluster, name)),
};

/// Returns once the worker has said that it leaves the cluster. It may move on or take a new name just as it is
/// told, so this follows it.
///
/// A worker never takes that word back, so it holds whatever the partitions that are down know. But that a worker is
/// missing or lost can be said only if all have answered.
async fn drain_worker(cluster: &Arc<Cluster>, name: &str) -> Result<()> {
    let (mut looks_in_vain, mut outages, mut was_told) = (0, Outages::new(), false);
    while looks_in_vain < LOOKS {
        if looks_in_vain == LOOKS - 1 {
            // The worker may be at a partition that has come back.
            outages.clear();
        }
        let incarnations = incarnations_of(cluster, name, &mut outages).await?;
        if incarnations.is_empty() && outages.is_empty() {
            return Err(Error::Procedure(format!("there is no worker named {name}; see the table workers")));
        }
        let active: Vec<_> =
            incarnations.iter().filter(|worker| matches!(worker.state(), "active" | "set aside")).collect();
        let has_left = incarnations.last().is_some_and(|latest| latest.worker_row.presence == Presence::Left);
        if active.is_empty() && has_left {
            return Ok(());
        }
        looks_in_vain = if active.is_empty() { looks_in_vain + 1 } else { 0 };
        for worker in active {
            cluster.driver().await?.call(worker.partition, DrainWorker { worker: worker.id }).await?;
            was_told = true;
        }
        sleep(LOOK_AGAIN).await;
    }
    if was_told {
        let outage = outages.pop_first().map_or(String::new(), |(_, outage)| format!(" ({outage})"));
        return Err(Error::Procedure(format!(
            "worker {name} has not answered{outage}, and may still leave. If it comes back and stays, drain it again; see the \
             table workers"
        )));
    }
    if let Some((_, outage)) = outages.pop_first() {
        return Err(outage);
    }
    Err(Error::Procedure(format!(
        "worker {name} is lost, and cannot be told. If it comes back, drain it again; see the table workers"
    )))
}

/// The worker's rows on the partitions that are up, oldest first. Those that turn out to be down are added to `outages`.
async fn incarnations_of(
    cluster: &Arc<Cluster>,
    name: &str,
    outages: &mut Outages,
) -> Result<Vec<workers::Worker>> {
    loop {
        let found = look(&GlobalSnapshot::new(cluster.clone(), Isolation::Serializable), name, outages).await;
        if !matches!(found, Err(Error::SnapshotLost { .. })) {
            let mut found = found?;
            found.sort_by_key(|worker| Worker::split_name(&worker.worker_row.worker.name).1);
            return Ok(found);
        }
        sleep(LOOK_AGAIN).await;
    }
}

async fn look(snapshot: &GlobalSnapshot, name: &str, outages: &mut Outages) -> Result<Vec<workers::Worker>> {
    let mut partitions = snapshot.work_partitions().await?;
    partitions.retain(|partition| !outages.contains_key(partition));
    let ask = |&partition| snapshot.ask(partition, WorkerRows::IncarnationsOf(name.into()));
    let answers = join_all(partitions.iter().map(ask)).await;
    let (mut sightings, mut failure) = (Vec::new(), None);
    for (partition, answer) in partitions.into_iter().zip(answers) {
        match answer {
            Ok(seen) => sightings.extend(seen),
            Err(outage @ Error::Unavailable { .. }) => _ = outages.insert(partition, outage),
            Err(error) => failure = Some(error),
        }
    }
    failure.map_or_else(|| Ok(workers::merge(sightings)), Err)
}
