//! `tablestack bench`

use super::generate::{self, Measures};
use super::verify::{Allowances, Verification};
use crate::input::Input;
use crate::leftovers::{self, Leftovers};
use crate::local::{self, LocalCluster, Role};
use crate::operator::{Operator, Timings};
use crate::report::JobReport;
use crate::usage::Usage;
use crate::{Global, block_on, global, job_file, output};
use anyhow::{Context, bail};
use serde_json::{Value, json};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{env, process, thread};
use tablestack_client::Client;
use tablestack_client::submit::Pace;
use tablestack_jobfile::generate::{Recipe, Shape};
use tablestack_net::Access;
use tablestack_protocol::Inode;
use tablestack_protocol::files::FileError;
use tempfile::TempDir;

const JOB: &str = "bench";

/// Time and verify one job on a fresh local cluster, and print the figures as a line of JSON
#[derive(clap::Args)]
// A benchmark has the night's own workers, or it would only measure how long its tasks sleep.
#[command(mut_arg("workers", |flag| flag.default_value("2000").default_value_if("shape", "programs", "1")))]
#[command(mut_arg("worker_processes", |flag| flag.default_value("4").help("Processes that host the workers")))]
pub struct Args {
    /// What kind of job to generate
    #[arg(long, default_value = "night", value_parser = generate::shape())]
    shape: Shape,
    #[command(flatten)]
    measures: Measures,
    /// Run this job file instead
    #[arg(long, value_name = "FILE", conflicts_with_all = ["shape", "tasks", "seed"])]
    job: Option<PathBuf>,
    /// Run this many jobs in a row, each with the next seed, and report what is left once each is removed
    #[arg(long, value_name = "COUNT", conflicts_with = "job")]
    nights: Option<NonZeroU32>,
    /// Submit no faster than this
    #[arg(long, value_name = "TASKS_PER_S")]
    rate: Option<NonZeroU32>,
    /// Where to make the cluster's folder, or else the job file; it should be on a real disk [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Run on the cluster of --cluster instead of a fresh one, and remove the job and its files afterwards
    #[arg(long, conflicts_with_all = ["job", "nights", "stores", "holders", "workers", "slots", "worker_processes"])]
    existing: bool,
    /// Leave out the operator's query of capacity against leases, which otherwise runs every second
    #[arg(long)]
    no_operator_query: bool,
    #[command(flatten)]
    allowances: Allowances,
    #[command(flatten)]
    cluster: local::Shape,
}

/// Where a benchmark runs.
struct Bed<'a> {
    client: &'a Client,
    /// The processes of any other cluster cannot be measured.
    local: Option<&'a LocalCluster>,
    job: &'a str,
    /// Where a generated job file goes.
    folder: &'a Path,
}

/// What was measured between the first byte of the job file and the news of its last result.
struct Run {
    report: JobReport,
    seconds: f64,
    done_each_second: Vec<u64>,
    stores: Usage,
    holders: Usage,
    workers: Usage,
    submitter: Usage,
}

pub fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let parent = args.dir.clone().unwrap_or_else(env::temp_dir);
    if args.existing {
        return block_on(bench_existing(&args, global, &parent));
    }
    local::temporary::temporarily(
        &parent,
        "tablestack-bench-",
        &args.cluster,
        global.timeout,
        async |cluster| bench_all(&args, cluster, global.timeout).await,
    )
}

async fn bench_existing(args: &Args, global: &Global, parent: &Path) -> anyhow::Result<()> {
    let (client, recipe) = (global.client().await?, args.measures.recipe(args.shape));
    // All that is below the root is deleted afterwards, so it must be the benchmark's own.
    let root = recipe.root();
    match client.files().stat(&root.parse()?).await {
        Ok(_) => bail!("{root} exists already; delete it, or choose another --seed"),
        Err(error) if matches!(error.named(), Some(FileError::NotFound(_))) => {}
        Err(error) => return Err(error.into()),
    }
    let scratch = TempDir::with_prefix_in("tablestack-bench-", parent)
        .with_context(|| format!("cannot make a folder in {}", parent.display()))?;
    let folder = global.folder()?;
    let local = LocalCluster::is_in(&folder).then(|| LocalCluster::open(&folder)).transpose()?;
    let job = format!("{JOB}-{:08x}", client.random() as u32);
    let bed = Bed { client: &client, local: local.as_ref(), job: &job, folder: scratch.path() };
    let operator = Operator::connect(global.access()?, global.timeout).await?;
    let (figures, verification) = bench(args, recipe, &bed, operator).await?;
    output::json(&figures)?;
    verification.outcome()?;
    leftovers::remove(&client, &job, &root).await
}

async fn bench_all(args: &Args, cluster: &LocalCluster, timeout: Duration) -> anyhow::Result<()> {
    let access = Access::load(&cluster.access_file())?;
    let client = global::connect(&access, timeout).await?;
    let bed = Bed { client: &client, local: Some(cluster), job: JOB, folder: cluster.folder() };
    let first = args.measures.recipe(args.shape);
    for night in 0..args.nights.map_or(1, NonZeroU32::get) {
        let recipe = Recipe { seed: first.seed.wrapping_add(night.into()), ..first };
        let operator = Operator::connect(access.clone(), timeout).await?;
        let (mut figures, verification) = bench(args, recipe, &bed, operator).await?;
        if args.nights.is_some() {
            figures["left"] = json!(Leftovers::after_removing(&client, cluster, JOB, &recipe.root()).await?);
        }
        output::json(&figures)?;
        verification.outcome()?;
    }
    Ok(())
}

async fn bench(
    args: &Args,
    recipe: Recipe,
    bed: &Bed<'_>,
    mut operator: Operator,
) -> anyhow::Result<(Value, Verification)> {
    let Bed { client, local, job, folder } = *bed;
    let file = args.job.clone().unwrap_or_else(|| folder.join("job.jsonl"));
    if args.job.is_none() {
        eprintln!("generating the job");
        job_file::generate(recipe, &file).await?;
    }
    let shape = local.map(LocalCluster::shape);
    eprintln!("running it as {job}{}", shape.as_ref().map(|it| format!(" on {it}")).unwrap_or_default());
    let run = tokio::select! {
        run = measure(bed, &file, Pace { rate: args.rate, ..Pace::default() }) => run?,
        error = operator.watch(), if !args.no_operator_query => return Err(error),
    };
    eprintln!("{}", run.report);
    run.report.outcome()?;
    let even_share = run.report.tasks.checked_div(run.report.partitions.into()).unwrap_or(0);
    let partitions = operator.partitions_used(job, even_share).await?;
    let queries = operator.timings(job).await?;
    let mut allowances = args.allowances;
    allowances.run_programs |= args.job.is_none();
    let verification = Verification::of(client, job, Input::open(&file)?, allowances).await?;
    eprintln!("{verification}");
    let replicas = client.map().partitions.get(&Inode::ROOT.maker()).map_or(1, |first| first.replicas.len());
    let mut figures = figures(args, recipe, &run, replicas, &verification, &queries);
    figures["conditions"]["partitions"] = json!(partitions);
    figures["conditions"]["cluster"] = json!(shape);
    Ok((figures, verification))
}

async fn measure(bed: &Bed<'_>, file: &Path, pace: Pace) -> anyhow::Result<Run> {
    let Bed { client, local, job, .. } = *bed;
    let usage_of = |role| {
        let Some(cluster) = local else { return Usage::default() };
        let nodes = cluster.nodes().iter().filter(|node| node.role == role);
        let pids = Vec::from_iter(nodes.filter_map(|node| node.pid));
        if role == Role::Store { Usage::of_stores(&pids) } else { Usage::of(&pids) }
    };
    let usage = || {
        [usage_of(Role::Store), usage_of(Role::Holder), usage_of(Role::Worker), Usage::of(&[process::id()])]
    };
    let before = usage();
    let (started, mut done_each_second) = (Instant::now(), Vec::new());
    let input = Input::open(file)?;
    let report = tokio::select! {
        report = job_file::run(client, job, input, pace, None) => report?,
        never = keep_count(client, job, &mut done_each_second) => match never {},
    };
    let seconds = started.elapsed().as_secs_f64();
    let after = usage();
    let [stores, holders, workers, submitter] = [0, 1, 2, 3].map(|group| after[group].since(before[group]));
    Ok(Run { report, seconds, done_each_second, stores, holders, workers, submitter })
}

async fn keep_count(client: &Client, job: &str, done_each_second: &mut Vec<u64>) -> std::convert::Infallible {
    let (mut seconds, mut counted) = (tokio::time::interval(Duration::from_secs(1)), 0);
    seconds.tick().await;
    loop {
        seconds.tick().await;
        let done = client.jobs().get(job).await.map_or(counted, |job| job.progress.done.max(counted));
        done_each_second.push(done - counted);
        counted = done;
    }
}

fn figures(
    args: &Args,
    recipe: Recipe,
    run: &Run,
    replicas: usize,
    verification: &Verification,
    queries: &Timings,
) -> Value {
    let report = &run.report;
    let round = |figure: f64| (figure * 1e3).round() / 1e3;
    let a_second = |total: u64| (total as f64 / run.seconds).round();
    let a_task = |total: Option<u64>| Some(round(total? as f64 / report.tasks.max(1) as f64));
    let job = match &args.job {
        Some(file) => json!({"file": file}),
        None => json!({"shape": recipe.shape.name(), "seed": recipe.seed}),
    };
    json!({
        "verified": verification.verified,
        "tasks": report.tasks,
        "seconds": round(run.seconds),
        "tasks_per_s": a_second(report.done),
        "messages_per_s": a_second(report.messages),
        "file_bytes_per_s": a_second(report.file_bytes),
        "wait_p99_ms": report.wait_p99_ms,
        "reruns": report.reruns,
        "remote_message_share": round(report.remote_message_share),
        "remote_effect_share": round(report.remote_effect_share),
        "remote_commit_share": round(report.remote_commit_share),
        "store_cpu_us_per_task": a_task(run.stores.cpu_micros),
        "holder_cpu_us_per_task": a_task(run.holders.cpu_micros),
        "worker_cpu_us_per_task": a_task(run.workers.cpu_micros),
        "submitter_cpu_us_per_task": a_task(run.submitter.cpu_micros),
        "store_memory_per_task_replica": a_task(run.stores.peak_memory_bytes.map(|bytes| bytes / replicas as u64)),
        "disk_bytes_written": run.stores.disk_bytes_written,
        "holder_disk_bytes_written": run.holders.disk_bytes_written,
        "files_read_back": verification.files_read,
        "digest": report.digest,
        "sql": queries,
        "done_each_second": run.done_each_second,
        "conditions": {
            "job": job,
            "rate": args.rate,
            "cores": thread::available_parallelism().ok(),
            "replicas": replicas,
            "fsync": true,
            "tls": true,
            "operator_query": !args.no_operator_query,
        },
    })
}
