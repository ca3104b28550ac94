//! `sbatch`

mod options;
mod plan;
mod script;
mod values;

pub use values::counted;

use crate::cluster::{Cluster, parse};
use crate::listing::{Filter, list};
use crate::queue::{Queue, await_task, find};
use crate::record::JobId;
use crate::status::Status;
use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use options::{Options, warn};
use plan::Plan;
use std::ffi::OsString;
use std::fs::File;
use std::future::ready;
use std::io::{self, Read, Write};
use std::pin::pin;
use std::time::{Duration, Instant};
use tablestack_client::Client;
use tablestack_client::growing::Feeder;
use tablestack_protocol::growing::NamedTask;
use tablestack_protocol::jobs::Job;
use tokio::time::{sleep, timeout};
use values::Dependency;

/// Reading stops here. What is this long is refused later.
const MOST_READ: u64 = 2 << 20;
/// The check that some worker fits the job only yields a warning, so it does not outwait a partition that is down.
const FIT_PATIENCE: Duration = Duration::from_millis(200);
/// How many prerequisites are looked up together.
const AT_ONCE: usize = 256;

pub async fn run(arguments: Vec<OsString>, cluster: &impl Cluster) -> Result<u8> {
    let script = read_script(&parse("sbatch", arguments.clone())?)?;
    let directives = script::directives(&script)?;
    let strays = parse::<Options>("sbatch", directives.clone())?.script;
    ensure!(strays.is_empty(), "Invalid directive found in batch script: {}", strays[0].display());
    let options: Options = parse("sbatch", [directives, options::of_variables(), arguments].concat())?;
    let mut plan = Plan::new(&options, script)?;

    let client = cluster.client().await?;
    let queue = Queue::open(cluster, &client).await?;
    plan.dependency = find_prerequisites(cluster, &client, &queue.job, &plan).await?;
    let (number, ()) = futures::try_join!(
        queue.take_numbers(cluster, &client, plan.numbers()),
        warn_unless_it_fits(&client, &plan)
    )?;
    save(&client, &queue.job, number, plan.tasks(number)?).await?;
    if options.parsable {
        writeln!(io::stdout(), "{number}")?;
    } else if !options.quiet {
        writeln!(io::stdout(), "Submitted batch job {number}")?;
    }

    let mut worst = 0;
    for id in plan.ids(number).filter(|_| options.wait) {
        worst = worst.max(await_end(&client, &queue.job, id).await?.exit_code());
    }
    Ok(worst)
}

fn read_script(options: &Options) -> Result<Vec<u8>> {
    let mut script = Vec::new();
    match (&options.wrap, options.script.first()) {
        (Some(_), Some(_)) => return Err(anyhow!("Script arguments not permitted with --wrap option")),
        // The `:` ends the head of the script, so that nothing in the command passes for a directive.
        (Some(command), None) => script = format!("#!/bin/sh\n:\n{command}\n").into(),
        (None, Some(path)) => {
            let read = File::open(path).and_then(|file| file.take(MOST_READ).read_to_end(&mut script));
            read.with_context(|| format!("Unable to open file {}", path.display()))?;
        }
        (None, None) => _ = io::stdin().take(MOST_READ).read_to_end(&mut script)?,
    }
    Ok(script)
}

/// The dependency in terms of tasks that exist. A task would wait for ever for any other.
async fn find_prerequisites(
    cluster: &impl Cluster,
    client: &Client,
    queue: &Job,
    plan: &Plan,
) -> Result<Dependency> {
    let exists = async |id: JobId| anyhow::Ok(await_task(client, queue, &id.to_string()).await?.is_some());
    let listed = async |id: JobId| {
        let jobs = list(cluster, &Filter { ids: vec![id], ..Filter::default() }).await?;
        let job =
            jobs.into_iter().find(|job| job.queue == queue.name && id == JobId(job.record.number, None));
        anyhow::Ok(job.map(|job| job.record.id))
    };
    let unknown = |id| format!("Job dependency problem: your queue has no job {id}");
    let mut dependency = Dependency { text: plan.dependency.text.clone(), ..Dependency::default() };
    let mut after_ok = plan.dependency.after_ok.clone();
    for &array in &plan.dependency.after_corresponding {
        let elements = stream::iter(plan.ids(array)).map(async |id| Ok((id, exists(id).await?)));
        let missing = elements.buffered(AT_ONCE).try_skip_while(|&(_, exists)| ready(anyhow::Ok(exists)));
        match pin!(missing).try_next().await? {
            None => dependency.after_corresponding.push(array),
            // For a plain job, `aftercorr` means `afterok`.
            Some(_) if listed(JobId(array, None)).await?.is_some() => after_ok.push(JobId(array, None)),
            Some((id, _)) => bail!(unknown(id)),
        }
    }
    // An element's own number is not the id of its task.
    let task_of =
        async |id| if exists(id).await? { Ok(id) } else { listed(id).await?.with_context(|| unknown(id)) };
    dependency.after_ok = stream::iter(after_ok).map(task_of).buffered(AT_ONCE).try_collect().await?;
    Ok(dependency)
}

/// Slurm would refuse such a job. Here the worker that fits may yet come.
async fn warn_unless_it_fits(client: &Client, plan: &Plan) -> Result<()> {
    if (plan.slots > 1 || !plan.needs.is_empty())
        && let Ok(Ok(workforce)) = timeout(FIT_PATIENCE, client.jobs().workforce()).await
        && let Some(lack) = workforce.misfit(plan.slots, &plan.needs)
    {
        warn(&format!("the job will wait for another worker: {lack}"));
    }
    Ok(())
}

async fn save(client: &Client, queue: &Job, number: u64, tasks: Vec<NamedTask>) -> Result<()> {
    tasks.iter().try_for_each(NamedTask::check)?;
    let (feeder, is_array) = (Feeder::new(client, queue), tasks.len() > 1);
    let saved = async {
        for task in tasks {
            feeder.add(task).await?;
        }
        feeder.flush().await
    };
    saved.await.map_err(|error| match error.is_unavailable() || is_array {
        true => anyhow!(
            "job {number} may have been saved, so run `scancel {number}` before you try again: {error}"
        ),
        false => anyhow!("Batch job submission failed: {error}"),
    })
}

/// Outlasts any outage, since the job does too.
async fn await_end(client: &Client, queue: &Job, id: JobId) -> Result<Status> {
    let began = Instant::now();
    loop {
        let found = match find(client, queue, &id.to_string()).await {
            Ok(Some(task)) if task.state.is_final() => {
                return Ok(Status::of_task(task.state.as_str(), task.error.as_deref().unwrap_or_default()));
            }
            // The task is still on its way, unless its queue has been removed.
            Ok(None) => client.jobs().get(&queue.name).await.map(|job| job.id == queue.id),
            found => found.map(|_| true),
        };
        match found {
            Err(error) if error.is_unavailable() => {}
            found => ensure!(found?, "job {id} has been removed"),
        }
        sleep((began.elapsed() / 20).clamp(Duration::from_millis(5), Duration::from_secs(1))).await;
    }
}
