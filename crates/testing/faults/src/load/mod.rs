//! The clients of a trial. Each kind of load runs until the faults are over, and then takes a last look at
//! all that it has saved. None of them judges: they only record.

mod backups;
pub mod ballast;
mod credentials;
mod documents;
mod executors;
mod expressions;
mod files;
mod functions;
mod jobs;
mod lookups;
mod mail;
mod observer;
mod probes;
mod programs;
mod queries;
mod rivals;

use std::time::Duration;

use anyhow::Result;
use tablestack_client::Client;
use tokio::process::Command;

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
        queries::run(trial),
        backups::run(trial),
        ballast::churn(trial),
        observer::run(trial),
        expressions::run(trial),
        executors::run(trial),
        meddle(trial),
        real_work(trial)
    )?;
    Ok(())
}

async fn meddle(trial: &Trial) -> Result<()> {
    if trial.settings.meddle {
        tokio::try_join!(lookups::run(trial), rivals::run(trial))?;
    }
    Ok(())
}

async fn real_work(trial: &Trial) -> Result<()> {
    if trial.settings.real_work {
        tokio::try_join!(
            programs::run(trial),
            functions::run(trial),
            documents::run(trial),
            credentials::run(trial)
        )?;
    }
    Ok(())
}

/// Python with this script and these words, in the cluster's folder.
fn python(trial: &Trial, script: &str, words: &str) -> Result<Command> {
    let mut command = Command::new(trial.settings.python()?);
    command.args(["-c", script]).args(words.split_whitespace());
    command.current_dir(&trial.cluster.folder).kill_on_drop(true);
    Ok(command)
}

/// The first of each group of clients is impatient.
async fn client(trial: &Trial, number: u64) -> Result<Client> {
    let client = trial.cluster.client().await?;
    Ok(if number == 0 { client.with_timeout(IMPATIENT) } else { client })
}
