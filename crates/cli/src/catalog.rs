//! What a store's SQL serves: the operating system's views, and the procedures that need the client library.

use std::sync::{Arc, LazyLock};
use tablestack_client::Client;
use tablestack_protocol::jobs::{RetryJob, StopJob};
use tablestack_protocol::procedure::Procedure as _;
use tablestack_sql::{Catalog, Cluster, Procedure, Result};

pub static CATALOG: LazyLock<Catalog> =
    LazyLock::new(|| tablestack_views::catalog().procedure(CANCEL_JOB).procedure(RETRY_JOB));

const CANCEL_JOB: Procedure = Procedure {
    name: "cancel_job",
    argument: "job",
    stands_for: StopJob::SIGNATURE,
    run: |cluster, name| Box::pin(cancel_job(cluster, name)),
};

const RETRY_JOB: Procedure = Procedure {
    name: "retry_job",
    argument: "job",
    stands_for: RetryJob::SIGNATURE,
    run: |cluster, name| Box::pin(retry_job(cluster, name)),
};

async fn cancel_job(cluster: &Arc<Cluster>, name: &str) -> Result<()> {
    let client = Client::from(cluster.driver().await?.clone());
    let job = client.jobs().get(name).await?;
    client.jobs().cancel_and_wait(&job).await?;
    Ok(())
}

async fn retry_job(cluster: &Arc<Cluster>, name: &str) -> Result<()> {
    let client = Client::from(cluster.driver().await?.clone());
    let job = client.jobs().get(name).await?;
    Ok(client.jobs().retry(&job).await?)
}
