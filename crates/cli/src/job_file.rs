//! A job file's way into a cluster.

use crate::input::Input;
use crate::report::{self, JobBar, JobReport};
use crate::{Exit, escape};
use anyhow::Context;
use std::fs::File;
use std::path::Path;
use tablestack_client::Client;
use tablestack_client::given::Given;
use tablestack_client::submit::{Pace, Submission, Unproven};
use tablestack_jobfile::generate::Recipe;
use tablestack_protocol::Path as ClusterPath;
use tablestack_protocol::jobs::{Job, JobRefusal};

/// Gives an error that was found without a cluster its exit code.
pub fn blame(error: tablestack_jobfile::Error) -> anyhow::Error {
    match error {
        tablestack_jobfile::Error::Invalid(_) => Exit::Usage.because(error),
        _ => Exit::Failed.because(error),
    }
}

/// With `reuse`, the job reuses outputs, and is given those paths.
pub async fn open<'a>(
    client: &'a Client,
    name: &str,
    pace: Pace,
    reuse: Option<&[ClusterPath]>,
) -> anyhow::Result<Submission<'a>> {
    let given =
        Given::check(client, reuse.unwrap_or_default()).map_err(|error| Exit::Usage.because(error))?;
    match Submission::open(client, name, pace, reuse.is_some()).await {
        Err(error) if matches!(error.named(), Some(JobRefusal::NameInUse(_))) => {
            Err(Exit::Usage.because(error))
        }
        opened => {
            let submission = opened?;
            given.give_to(submission.job()).await?;
            Ok(submission)
        }
    }
}

/// Returns the job once it is saved, or has ended `invalid` or `cancelled`.
pub async fn send(submission: Submission<'_>, input: Input) -> anyhow::Result<Job> {
    let name = escape::arguments(&[&submission.job().name]);
    match submission.send(input).await {
        Err(error) if matches!(error.named(), Some(JobRefusal::DifferentFile(_))) => {
            Err(Exit::Usage.because(error))
        }
        Err(error) if matches!(error.named(), Some(JobRefusal::InputChanged(_))) => Err(error.into()),
        Err(error) if error.named::<Unproven>().is_some() => Err(error.into()),
        sent => sent.with_context(|| {
            format!(
                "job {name} is not fully saved; submit it again with --name {name}, or stop it with \
                 `tablestack job cancel {name}`"
            )
        }),
    }
}

/// Submits, shows progress, and returns when the job has settled.
pub async fn run(
    client: &Client,
    name: &str,
    input: Input,
    pace: Pace,
    reuse: Option<&[ClusterPath]>,
) -> anyhow::Result<JobReport> {
    let submission = open(client, name, Pace { follow_workers: true, ..pace }, reuse).await?;
    let (opened, bar) = (submission.job().clone(), JobBar::new(name));
    let show_progress = async {
        // How the job ends is for the submission to say, which may yet find that its file differs.
        let _ = client.jobs().wait(&opened, |job| bar.show(job)).await;
        std::future::pending().await
    };
    let job = tokio::select! {
        job = send(submission, input) => job?,
        never = show_progress => never,
    };
    drop(bar);
    Ok(report::wait(client, &job).await?.since(&opened))
}

/// Writes a generated job to disk. It is synced, so that its writing does not slow the run that follows.
pub async fn generate(recipe: Recipe, path: &Path) -> anyhow::Result<()> {
    let cannot = || format!("cannot write {}", path.display());
    let mut file = File::create(path).with_context(cannot)?;
    let write = move || recipe.write(&mut file).and_then(|()| file.sync_all());
    tokio::task::spawn_blocking(write).await?.with_context(cannot)
}
