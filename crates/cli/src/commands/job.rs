//! `tablestack job …`

use super::{inquiry, job_explain, job_timeline};
use crate::report::{self, JobReport};
use crate::{Global, block_on, escape, output};
use anyhow::{Context, bail};
use tablestack_client::Client;
use tablestack_protocol::jobs::{Job, JobState};
use tablestack_protocol::steering::Change;

/// Watch and steer jobs
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    verb: Verb,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// List all jobs, oldest first
    List,
    /// Report on a job as it is now
    Show(Named),
    /// Wait for a job to end, and report on it
    Wait(Named),
    /// Say what a job's time went on: its critical path, its stragglers and their workers
    Explain(Inquiry),
    /// Write a trace of a job's attempts, which Perfetto opens, to standard output
    Timeline(Inquiry),
    /// Stop a running job
    Cancel(Named),
    /// Start no further task of a job; those that run finish
    Pause(Named),
    /// Let a paused job's tasks start again
    Resume(Named),
    /// Give a priority to all the tasks of a job that have not started
    Priority {
        #[command(flatten)]
        named: Named,
        /// From -100 to 100; the highest goes first
        #[arg(allow_negative_numbers = true, value_parser = clap::value_parser!(i8).range(-100..=100))]
        priority: i8,
    },
    /// Run again the tasks of a failed or cancelled job that are not done
    Retry(Named),
    /// Free the rows of a job that has ended; its files stay
    Rm(Named),
}

#[derive(clap::Args)]
struct Named {
    /// The job's name, or `last` for your newest
    job: String,
}

#[derive(clap::Args)]
struct Inquiry {
    #[command(flatten)]
    named: Named,
    /// Print the queries, and do not run them
    #[arg(long)]
    sql: bool,
}

pub fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    block_on(async {
        let client = &global.client().await?;
        let get = async |named: Named| client.jobs().get(&named.job).await;
        match args.verb {
            Verb::List => list(client, global).await,
            Verb::Show(named) => JobReport::gather(client, &get(named).await?).await?.print(global),
            Verb::Wait(named) => {
                let report = report::wait(client, &get(named).await?).await?;
                report.print(global)?;
                report.outcome()
            }
            Verb::Explain(it) if it.sql => inquiry::print(&job_explain::queries(&get(it.named).await?)),
            Verb::Explain(it) => job_explain::run(&get(it.named).await?, global).await,
            Verb::Timeline(it) if it.sql => inquiry::print(&job_timeline::queries(&get(it.named).await?)),
            Verb::Timeline(it) => job_timeline::run(&get(it.named).await?, global).await,
            Verb::Cancel(named) => cancel(client, &get(named).await?).await?.print(global),
            Verb::Pause(named) => steer(client, &get(named).await?, Change::Pause, global).await,
            Verb::Resume(named) => steer(client, &get(named).await?, Change::Resume, global).await,
            Verb::Priority { named, priority } => {
                steer(client, &get(named).await?, Change::Priority(priority), global).await
            }
            Verb::Retry(named) => retry(client, &get(named).await?).await,
            Verb::Rm(named) => remove(client, &get(named).await?).await,
        }
    })
}

async fn list(client: &Client, global: &Global) -> anyhow::Result<()> {
    let jobs = client.jobs().list().await?;
    let reports: Vec<_> = jobs.iter().map(|job| JobReport::new(job, client.stamp().time)).collect();
    if global.json {
        return output::json(&reports);
    }
    let row = |report: JobReport| {
        let tasks = report.estimate().map_or(report.tasks.to_string(), |all| format!("~{all}"));
        let [done, failed] = [report.done, report.failed].map(|count| count.to_string());
        let left = report.time_left().map(|left| format!("{left:#}")).unwrap_or_default();
        let seconds = format!("{:.1}", report.seconds);
        let notes = [(report.paused, ", paused"), (report.submitter_lost, ", submitter lost")];
        let state =
            format!("{}{}", report.state, String::from_iter(notes.iter().filter(|it| it.0).map(|it| it.1)));
        let by = report.submitted_by.map(String::from).or(report.owner).unwrap_or_default();
        [report.job.into(), state, tasks, done, failed, report.submitted_at, seconds, by, left]
    };
    output::table(
        ["job", "state", "tasks", "done", "failed", "submitted", "seconds", "by", "left"],
        reports.into_iter().map(row),
    )
}

/// Returns once the job has settled, so that a script can go on to remove it.
async fn cancel(client: &Client, job: &Job) -> anyhow::Result<JobReport> {
    let cancelled = client.jobs().cancel_and_wait(job).await;
    let cancelled = cancelled.with_context(|| format!("cannot cancel {}", job.name))?;
    let report = JobReport::gather(client, &cancelled).await;
    report.with_context(|| format!("{} is cancelled, but cannot be shown", job.name))
}

async fn steer(client: &Client, job: &Job, change: Change, global: &Global) -> anyhow::Result<()> {
    client.jobs().steer(job, change).await.with_context(|| format!("cannot steer {}", job.name))?;
    JobReport::new(&client.jobs().get(&job.name).await?, client.stamp().time).print(global)
}

async fn retry(client: &Client, job: &Job) -> anyhow::Result<()> {
    if !matches!(job.state, JobState::Failed | JobState::Cancelled) {
        bail!("job {} is {}, and only a failed or cancelled job can be retried", job.name, job.state);
    }
    client.jobs().retry(job).await.with_context(|| format!("cannot retry {}", job.name))?;
    let (name, argument) = (&job.name, escape::arguments(&[&job.name]));
    output::remark(format!("job {name} is running again; `tablestack job wait {argument}` follows it"));
    Ok(())
}

async fn remove(client: &Client, job: &Job) -> anyhow::Result<()> {
    if job.state == JobState::Running {
        let (name, argument) = (&job.name, escape::arguments(&[&job.name]));
        bail!("job {name} is running; wait for it, or stop it with `tablestack job cancel {argument}`");
    }
    let remove = async {
        // A partition that has not heard of the job's end still takes its tasks' results.
        if !job.settled {
            client.jobs().wait(job, |_| {}).await?;
        }
        client.jobs().remove(job.id).await
    };
    remove.await.with_context(|| format!("cannot remove {}", job.name))
}
