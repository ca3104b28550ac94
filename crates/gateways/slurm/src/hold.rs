//! `scontrol hold` and `scontrol release`

use crate::cluster::Cluster;
use crate::listing::{Filter, list};
use crate::record::JobId;
use crate::status::State;
use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tablestack_protocol::growing::home;
use tablestack_protocol::steering::HoldTask;
use tokio::time::sleep;

const AT_ONCE: usize = 64;
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// Each word has job ids, with commas between them. An array's id stands for all its elements.
pub async fn hold(words: &[&str], held: bool, cluster: &impl Cluster) -> Result<()> {
    let ids = words.iter().flat_map(|word| word.split(',')).map(|id| id.parse().map_err(anyhow::Error::msg));
    let filter = Filter { ids: ids.collect::<Result<Vec<JobId>>>()?, ..Filter::default() };
    ensure!(!filter.ids.is_empty(), "No job identification provided");
    let (mut jobs, client) = futures::try_join!(list(cluster, &filter), cluster.client())?;
    for &id in &filter.ids {
        let mut named = jobs.iter().filter(|job| job.record.answers_to(id)).peekable();
        ensure!(named.peek().is_some(), "Invalid job id specified for job {id}");
        ensure!(named.any(|job| !job.status.state.has_ended()), "Job has already finished for job {id}");
    }
    jobs.retain(|job| !job.status.state.has_ended());
    let mut queues = BTreeMap::new();
    for name in BTreeSet::from_iter(jobs.iter().map(|job| &job.queue)) {
        queues.insert(name, client.jobs().get(name).await?);
    }
    let calls = stream::iter(&jobs).map(|job| {
        let (queue, id) = (&queues[&job.queue], job.record.id.to_string());
        client.call(home(&queue.partitions, &id), HoldTask { job: queue.id, id: id.into(), held })
    });
    calls.buffer_unordered(AT_ONCE).try_collect::<()>().await?;
    // Each worker gives back the jobs that wait in its reserve, unless it has started them.
    let pending = Filter { states: Some(vec![State::Pending]), ..filter };
    while held && list(cluster, &pending).await?.iter().any(|job| job.is_reserved) {
        sleep(LOOK_EVERY).await;
    }
    Ok(())
}
