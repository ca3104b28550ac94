//! The paths that a job that reuses is [given](GivePaths).

use crate::{Client, Error, Result};
use futures::future::try_join_all;
use tablestack_protocol::jobs::Job;
use tablestack_protocol::remnants::{GivePaths, GivenRefusal};
use tablestack_protocol::{JobId, Path};

/// Paths that the cluster will accept. They are checked first, so that a refusal leaves no job open.
pub struct Given<'a> {
    client: &'a Client,
    paths: Vec<Path>,
}

impl<'a> Given<'a> {
    pub fn check(client: &'a Client, paths: &[Path]) -> Result<Given<'a>> {
        let call = GivePaths { job: JobId::default(), paths: paths.into() };
        call.check()?;
        if !paths.is_empty() && !client.map().format().has::<14>() {
            return Err(Error::refused(GivenRefusal::NotUpgraded));
        }
        Ok(Given { client, paths: call.paths })
    }

    /// It must come before the job's first task.
    pub async fn give_to(self, job: &Job) -> Result<()> {
        let partitions = job.partitions.iter().filter(|_| !self.paths.is_empty());
        let give =
            |&partition| self.client.call(partition, GivePaths { job: job.id, paths: self.paths.clone() });
        try_join_all(partitions.map(give)).await.map(drop)
    }
}
