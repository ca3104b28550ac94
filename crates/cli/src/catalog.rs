//! What a store's SQL serves: the operating system's views, and the procedures that need the client library.

use std::sync::{Arc, LazyLock};
use tablestack_client::Client;
use tablestack_protocol::jobs::{Job, RetryJob, StopJob};
use tablestack_protocol::procedure::Procedure as _;
use tablestack_protocol::roles::Credential;
use tablestack_protocol::steering::{Change, SteerJob};
use tablestack_sql::{Catalog, Cluster, Error, Procedure, Result};

pub static CATALOG: LazyLock<Catalog> = LazyLock::new(|| {
    tablestack_views::catalog()
        .procedure(CANCEL_JOB)
        .procedure(RETRY_JOB)
        .procedure(PAUSE_JOB)
        .procedure(RESUME_JOB)
});

const CANCEL_JOB: Procedure = Procedure {
    name: "cancel_job",
    argument: "job",
    stands_for: StopJob::SIGNATURE,
    run: |cluster, caller, name| Box::pin(cancel_job(cluster, caller, name)),
};

const RETRY_JOB: Procedure = Procedure {
    name: "retry_job",
    argument: "job",
    stands_for: RetryJob::SIGNATURE,
    run: |cluster, caller, name| Box::pin(retry_job(cluster, caller, name)),
};

const PAUSE_JOB: Procedure = Procedure {
    name: "pause_job",
    argument: "job",
    stands_for: SteerJob::SIGNATURE,
    run: |cluster, caller, name| Box::pin(steer_job(cluster, caller, name, Change::Pause)),
};

const RESUME_JOB: Procedure = Procedure {
    name: "resume_job",
    argument: "job",
    stands_for: SteerJob::SIGNATURE,
    run: |cluster, caller, name| Box::pin(steer_job(cluster, caller, name, Change::Resume)),
};

async fn steer_job(cluster: &Arc<Cluster>, caller: Credential, name: &str, change: Change) -> Result<()> {
    let (client, job) = job_to_steer(cluster, caller, name).await?;
    Ok(client.jobs().steer(&job, change).await?)
}

async fn cancel_job(cluster: &Arc<Cluster>, caller: Credential, name: &str) -> Result<()> {
    let (client, job) = job_to_steer(cluster, caller, name).await?;
    client.jobs().cancel_and_wait(&job).await?;
    Ok(())
}

async fn retry_job(cluster: &Arc<Cluster>, caller: Credential, name: &str) -> Result<()> {
    let (client, job) = job_to_steer(cluster, caller, name).await?;
    Ok(client.jobs().retry(&job).await?)
}

/// The store makes the call with its own credential, so the job's owner is checked here.
async fn job_to_steer(cluster: &Arc<Cluster>, caller: Credential, name: &str) -> Result<(Client, Job)> {
    let client = Client::on_behalf_of(cluster.driver().await?.clone(), caller);
    let job = client.jobs().get(name).await?;
    job.owner.admit(Some(caller)).map_err(|refusal| Error::Forbidden(refusal.to_string()))?;
    Ok((client, job))
}
