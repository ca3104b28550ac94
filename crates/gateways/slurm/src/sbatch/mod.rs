//! `sbatch`

mod options;
mod plan;
mod script;
mod values;

use crate::cluster::{Cluster, parse};
use crate::queue::{Queue, await_task, find};
use crate::record::JobId;
use crate::status::Status;
use anyhow::{Context, Result, anyhow, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use options::{Options, warn};
use plan::Plan;
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read, Write};
use std::time::{Duration, Instant};
use tablestack_client::Client;
use tablestack_client::growing::Feeder;
use tablestack_protocol::growing::NamedTask;
use tablestack_protocol::jobs::Job;
use tokio::time::{sleep, timeout};

/// Reading stops here. What is this long is refused later.
const MOST_READ: u64 = 2 << 20;
/// The check that some worker fits the job only yields a warning, so it does not outwait a partition that is down.
const FIT_PATIENCE: Duration = Duration::from_millis(200);

pub async fn run(arguments: Vec<OsString>, cluster: &impl Cluster) -> Result<u8> {
    let script = read_script(&parse("sbatch", arguments.clone())?)?;
    let directives = script::directives(&script)?;
    let strays = parse::<Options>("sbatch", directives.clone())?.script;
    ensure!(strays.is_empty(), "Invalid directive found in batch script: {}", strays[0].display());
    let options: Options = parse("sbatch", [directives, options::of_variables(), arguments].concat())?;
    let plan = Plan::new(&options, script)?;

    let client = cluster.client().await?;
    let queue = Queue::open(cluster, &client).await?;
    let count = plan.ids(0).len() as u64;
    let (number, (), ()) = futures::try_join!(
        queue.take_numbers(cluster, &client, count),
        require_prerequisites(&client, &queue.job, &plan),
        warn_unless_it_fits(&client, &plan),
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

/// A task would wait for ever for one that does not exist.
async fn require_prerequisites(client: &Client, queue: &Job, plan: &Plan) -> Result<()> {
    let require = async |id: JobId| {
        let found = await_task(client, queue, &id.to_string()).await?;
        found.map(drop).with_context(|| format!("Job dependency problem: your queue has no job {id}"))
    };
    stream::iter(plan.prerequisites()).map(require).buffer_unordered(256).try_collect().await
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
