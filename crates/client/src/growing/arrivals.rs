//! A task is saved on any of its job's partitions, and travels on to its home. Until it arrives, no lookup finds it.

use crate::jobs::{Jobs, NotFound};
use crate::{Error, Result};
use futures::future::try_join_all;
use tablestack_protocol::delivery::{AwaitMark, MarkSent};
use tablestack_protocol::growing::home;
use tablestack_protocol::jobs::Job;
use tablestack_protocol::tasks::ExplainTask;
use tablestack_protocol::{PartitionId, Refusal};
use tokio::time::timeout;

impl Jobs<'_> {
    /// Whether a growing job's task with this id has reached its home.
    pub async fn has_task(self, job: &Job, id: &str) -> Result<bool> {
        let ask = ExplainTask { job: job.id, id: id.into() };
        Ok(self.0.read(home(&job.partitions, id), ask).await?.is_some())
    }

    /// Asks about a task, and asks again if it was not found but may have been on its way.
    pub async fn once_arrived<T, F>(self, job: &Job, id: &str, ask: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        match ask().await {
            Err(error) if job.grows && matches!(error.named(), Some(NotFound::Task { .. })) => {}
            answer => return answer,
        }
        self.await_arrival(job, id).await?;
        ask().await
    }

    /// Waits until the task with this id has reached its home, if it was saved before this call.
    /// An observer may not ask for the streams' marks, and format 12 has none. Then it returns at once.
    pub async fn await_arrival(self, job: &Job, id: &str) -> Result<()> {
        if !job.grows || !self.0.map().format().has::<13>() {
            return Ok(());
        }
        let to = home(&job.partitions, id);
        match try_join_all(job.partitions.iter().map(|&from| self.await_stream(from, to))).await {
            Err(Error::Refused(Refusal::Forbidden { .. })) => Ok(()),
            arrived => arrived.map(drop),
        }
    }

    /// Waits until all the job's partitions have heard of an earlier [`close`](Jobs::close), and so refuse clients' tasks.
    pub async fn await_close(self, job: &Job) -> Result<()> {
        if !job.grows || !self.0.map().format().has::<13>() {
            return Ok(());
        }
        let arrival = |&to| self.outlasting(job, move || self.await_stream(PartitionId::MAP, to));
        try_join_all(job.partitions.iter().map(arrival)).await.map(drop)
    }

    async fn await_stream(self, from: PartitionId, to: PartitionId) -> Result<()> {
        let mark = self.0.read(from, MarkSent { to, by: None }).await?;
        let arrival = timeout(self.0.timeout(), self.0.wait_for(to, AwaitMark { from, mark })).await;
        let cause = format!("the tasks that it has sent to partition {to} have not arrived");
        arrival.map_err(|_| Error::Unavailable { partition: from, cause })?
    }
}
