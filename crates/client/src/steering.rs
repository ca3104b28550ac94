//! Steering a running job.

use crate::jobs::Jobs;
use crate::{Error, Result};
use futures::future::try_join_all;
use tablestack_protocol::PartitionId;
use tablestack_protocol::jobs::Job;
use tablestack_protocol::steering::{AwaitSteering, Change, SteerJob, SteeringRefusal};

impl Jobs<'_> {
    /// It returns when all the job's partitions follow the change, so no task starts after a pause has returned. If one
    /// cannot be reached, the error is [`Halfway`](Error::Halfway): that one follows when it is back.
    pub async fn steer(self, job: &Job, change: Change) -> Result<()> {
        self.0.require_format_14()?;
        let version = self.0.call(PartitionId::MAP, SteerJob { job: job.id, change }).await?;
        let hear = |&partition| self.0.wait_for(partition, AwaitSteering { job: job.id, version });
        let heard = try_join_all(job.partitions.iter().map(hear)).await;
        heard.map(drop).map_err(|error| Error::Halfway(error.into()))
    }
}

impl crate::Client {
    /// Stores of an older release know neither teams nor steering.
    pub fn require_format_14(&self) -> Result<()> {
        let is_raised = self.map().format().has::<14>();
        if is_raised { Ok(()) } else { Err(Error::refused(SteeringRefusal::NeedsUpgrade)) }
    }
}
