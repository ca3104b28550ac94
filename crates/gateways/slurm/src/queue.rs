//! A user's queue, which is a growing job that is never closed, and the numbers of Slurm jobs.

use crate::cluster::{Cluster, user};
use crate::listing::{Filter, list, queue_prefix};
use anyhow::Result;
use std::time::Duration;
use tablestack_client::Client;
use tablestack_client::jobs::NotFound;
use tablestack_protocol::growing::home;
use tablestack_protocol::jobs::{Job, JobRefusal, JobState, Owner};
use tablestack_protocol::mail::{MailRefusal, SLURM_NUMBERS, next_slurm_number};
use tablestack_protocol::tasks::{ExplainTask, TaskReport};
use tokio::time::sleep;

pub struct Queue {
    pub job: Job,
    /// Whether this command has made it.
    is_new: bool,
}

impl Queue {
    /// Finds the caller's queue, or begins one. Only a job's owner can add to it, so its name has the credential too.
    pub async fn open(cluster: &impl Cluster, client: &Client) -> Result<Queue> {
        let credential = cluster.access()?.credential()?;
        let stem = format!("{}{credential}.", queue_prefix(&user()));
        // Anybody may take such a name, and an admin could add to that stranger's job.
        let is_open_queue =
            |job: &Job| job.state == JobState::Running && job.grows && job.owner == Owner(Some(credential));
        let mut generation = 1;
        loop {
            let name = format!("{stem}{generation}");
            match client.jobs().get(&name).await {
                Ok(job) if is_open_queue(&job) => return Ok(Queue { job, is_new: false }),
                // A queue that was cancelled keeps its jobs' records.
                Ok(_) => generation += 1,
                Err(error) if matches!(error.named(), Some(NotFound::Job(_))) => {
                    let mut later = client.jobs().list().await?.into_iter();
                    if let Some(job) = later.find(|job| job.name.starts_with(&stem) && is_open_queue(job)) {
                        return Ok(Queue { job, is_new: false });
                    }
                    match client.jobs().begin(&name, false).await {
                        Err(error) if matches!(error.named(), Some(JobRefusal::Exists(_))) => {}
                        begun => return Ok(Queue { job: begun?, is_new: true }),
                    }
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Takes `count` numbers that no job has, and returns the first.
    pub async fn take_numbers(&self, cluster: &impl Cluster, client: &Client, count: u64) -> Result<u64> {
        let (counter, mut floor, mut clashes) = (client.mailbox(SLURM_NUMBERS), None, 0);
        loop {
            let delivery = counter.peek(0).await?;
            let next = next_slurm_number(&delivery.state);
            // A second task of one id would pass for a repeat, and never run. So the jobs are consulted if the counter is
            // missing, and for a new queue, since an unsafe recovery cancels all queues and may set the counter back.
            if floor.is_none() && (next.is_none() || self.is_new) {
                let later =
                    list(cluster, &Filter { lowest_number: next.unwrap_or(0), ..Filter::default() }).await?;
                // Slurm's numbers have 32 bits. A larger one is forged, and would use up the counter.
                let numbers = later.iter().flat_map(|job| u32::try_from(job.record.number));
                floor = Some(numbers.max().map_or(1, |last| u64::from(last) + 1));
            }
            let first = next.max(floor).unwrap_or(1);
            match counter.commit(delivery.step().state((first + count).to_string())).await {
                Err(error) if matches!(error.named(), Some(MailRefusal::MailboxChanged(_))) => clashes += 1,
                taken => return Ok(taken.map(|_| first)?),
            }
            sleep(Duration::from_micros(client.random() % (2000 << clashes.min(6)))).await;
        }
    }
}

/// A task of a queue, unless it is unknown or still on its way to its partition.
pub async fn find(client: &Client, queue: &Job, id: &str) -> tablestack_client::Result<Option<TaskReport>> {
    let found =
        client.read(home(&queue.partitions, id), ExplainTask { job: queue.id, id: id.into() }).await?;
    Ok(found.map(|explanation| explanation.task))
}

/// Like [`find`], but it gives a task a moment to reach its partition.
pub async fn await_task(
    client: &Client,
    queue: &Job,
    id: &str,
) -> tablestack_client::Result<Option<TaskReport>> {
    for pause in [1, 10, 100, 1000] {
        if let Some(task) = find(client, queue, id).await? {
            return Ok(Some(task));
        }
        sleep(Duration::from_millis(pause)).await;
    }
    find(client, queue, id).await
}
