//! `scancel`

use crate::cluster::{Cluster, parse, user, user_named};
use crate::listing::{Filter, Job, list};
use crate::queue::await_task;
use crate::record::JobId;
use crate::status::{State, States};
use crate::units;
use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use nix::sys::signal::Signal;
use std::collections::{BTreeMap, BTreeSet};
use std::env;
use std::ffi::OsString;
use std::fmt::Display;
use tablestack_protocol::growing::home;
use tablestack_protocol::tasks::CancelTask;

const AT_ONCE: usize = 256;

/// Cancel jobs. Their processes are killed at once
#[derive(clap::Args)]
struct Args {
    #[arg(value_delimiter = ',')]
    jobs: Vec<JobId>,
    /// Whose jobs to cancel [default: your own]
    #[arg(short, long, overrides_with = "me", value_parser = user_named)]
    user: Option<String>,
    #[arg(long)]
    me: bool,
    #[arg(short, long, env = "SCANCEL_NAME", alias = "jobname")]
    name: Option<String>,
    #[arg(short, long, env = "SCANCEL_PARTITION")]
    partition: Option<String>,
    #[arg(short = 'A', long, env = "SCANCEL_ACCOUNT")]
    account: Option<String>,
    #[arg(short = 't', long, env = "SCANCEL_STATE")]
    state: Option<States>,
    /// Only KILL can be sent
    #[arg(short, long, value_parser = units::signal)]
    signal: Option<Signal>,
    /// The whole job is always killed
    #[arg(short, long, short_alias = 'b', alias = "batch")]
    full: bool,
    /// Jobs that have ended are always passed over in silence
    #[arg(short = 'Q', long)]
    quiet: bool,
    /// There is only one
    #[arg(short = 'M', long)]
    clusters: Option<String>,
}

pub async fn run(arguments: Vec<OsString>, cluster: &impl Cluster) -> Result<u8> {
    let args: Args = parse("scancel", arguments)?;
    ensure!(
        args.signal.is_none_or(|it| it == Signal::SIGKILL),
        "no other signal than KILL can be sent to a job"
    );
    let has_filter = [&args.user, &args.name, &args.partition, &args.account].iter().any(|it| it.is_some());
    ensure!(
        has_filter || args.me || args.state.is_some() || !args.jobs.is_empty(),
        "No job identification provided"
    );

    let whose = args.user.unwrap_or_else(user);
    let mut states = vec![State::Pending, State::Running];
    states.retain(|state| args.state.as_ref().is_none_or(|wanted| wanted.0.contains(state)));
    let spares_running = !states.contains(&State::Running);
    let filter = Filter {
        users: Vec::from_iter(args.jobs.is_empty().then(|| whose.clone())),
        ids: args.jobs,
        names: Vec::from_iter(args.name),
        partitions: Vec::from_iter(args.partition),
        accounts: Vec::from_iter(args.account),
        states: Some(states),
        ..Filter::default()
    };
    // A job that is named is looked for in any state, to tell a mistyped number from a job that has ended.
    let named = Filter { ids: filter.ids.clone(), ..Filter::default() };
    let wanted = if filter.ids.is_empty() { &filter } else { &named };
    let (mut jobs, client) = futures::try_join!(list(cluster, wanted), cluster.client())?;
    let mut code = 0;
    for &id in filter.ids.iter().filter(|&&id| !jobs.iter().any(|job| job.record.answers_to(id))) {
        eprintln!("scancel: error: Kill job error on job id {id}: Invalid job id specified");
        code = 1;
    }
    jobs.retain(|job| filter.admits(job));
    let mut queues = BTreeMap::new();
    for name in BTreeSet::from_iter(jobs.iter().map(|job| &job.queue)) {
        queues.insert(name, client.jobs().get(name).await?);
    }
    let mut complain = |id: JobId, why: &dyn Display| {
        eprintln!("scancel: error: Kill job error on job id {id}: {why:#}");
        code = 1;
    };
    // People may share a credential, and then only this check keeps a mistyped number from a colleague's job.
    let (jobs, foreign): (Vec<_>, Vec<_>) = jobs.iter().partition(|job| job.record.user == whose);
    for Job { record, .. } in foreign {
        complain(
            record.id,
            &format_args!("Access/permission denied: to cancel another's job, add --user={}", record.user),
        );
    }
    if spares_running {
        // A job may have started since the listing. Withdrawing passes that one over.
        for (&name, queue) in &queues {
            let ids =
                jobs.iter().filter(|job| job.queue == *name).map(|job| job.record.id.to_string().into());
            client.jobs().withdraw(queue, ids).await?;
        }
        return Ok(code);
    }
    let cancel = async |job: &Job| -> Result<()> {
        let (queue, id) = (&queues[&job.queue], job.record.id.to_string());
        let task =
            await_task(&client, queue, &id).await?.context("it has yet to reach its partition; try again")?;
        client.call(home(&queue.partitions, &id), CancelTask { job: queue.id, task: task.number }).await?;
        Ok(())
    };
    // The waiting jobs go first, lest they start in the slots of the running ones. The job that has called this goes last.
    let own = env::var("SLURM_JOB_ID").ok().and_then(|number| number.parse().ok());
    let turn_of = |job: &Job| {
        if Some(job.record.number) == own { 2 } else { u8::from(job.status.state == State::Running) }
    };
    for turn in 0..=2 {
        let chosen = stream::iter(jobs.iter().filter(|job| turn_of(job) == turn));
        let mut outcomes =
            chosen.map(async |job| (job.record.id, cancel(job).await)).buffer_unordered(AT_ONCE);
        while let Some((id, outcome)) = outcomes.next().await {
            outcome.unwrap_or_else(|error| complain(id, &error));
        }
    }
    Ok(code)
}
