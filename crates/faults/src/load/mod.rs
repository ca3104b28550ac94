//! The clients of a trial. Each kind of load runs until the faults are over, and then takes a last look at
//! all that it has saved. None of them judges: they only record.

mod files;
mod jobs;
mod mail;
mod probes;
mod queries;

use std::time::Duration;

use anyhow::Result;
use tablestack_client::Client;

use crate::trial::Trial;

pub use files::NAMES;

/// Short enough to give up during most faults, so that the record has calls whose outcome is unknown.
const IMPATIENT: Duration = Duration::from_millis(700);

pub async fn run(trial: &Trial) -> Result<()> {
    tokio::try_join!(
        files::run(trial),
        mail::run(trial),
        jobs::run(trial),
        probes::run(trial),
        queries::run(trial)
    )?;
    Ok(())
}

/// The first of each group of clients is impatient.
async fn client(trial: &Trial, number: u64) -> Result<Client> {
    let client = trial.cluster.client().await?;
    Ok(if number == 0 { client.with_timeout(IMPATIENT) } else { client })
}
