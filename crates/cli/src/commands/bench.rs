//! `tablestack bench`

use super::generate::{self, Measures};
use super::verify::{Allowances, Verification};
use crate::input::Input;
use crate::leftovers::Leftovers;
use crate::local::{self, LocalCluster, Role};
use crate::operator::{Operator, Timings};
use crate::report::JobReport;
use crate::usage::Usage;
use crate::{Global, global, job_file, output};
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

const JOB: &str = "bench";

/// Time and verify one job on a fresh local cluster, and print the figures as a line of JSON
#[derive(clap::Args)]
// A benchmark has the night's own workers, or it would only measure how long its tasks sleep.
#[command(mut_arg("workers", |flag| flag.default_value("2000")))]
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
    /// Where to make the cluster's folder; it should be on a real disk [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Leave out the operator's query of capacity against leases, which otherwise runs every second
    #[arg(long)]
    no_operator_query: bool,
    #[command(flatten)]
    allowances: Allowances,
    #[command(flatten)]
    cluster: local::Shape,
}

/// What was measured between the first byte of the job file and the news of its last result.
struct Run {
    report: JobReport,
    seconds: f64,
    done_each_second: Vec<u64>,
    stores: Usage,
    workers: Usage,
    submitter: Usage,
}

pub fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let parent = args.dir.clone().unwrap_or_else(env::temp_dir);
    local::temporarily(&parent, "tablestack-bench-", &args.cluster, global.timeout, async |cluster| {
        bench_all(&args, cluster, global.timeout).await
    })
}

async fn bench_all(args: &Args, cluster: &LocalCluster, timeout: Duration) -> anyhow::Result<()> {
    let access = Access::load(&cluster.access_file())?;
    let client = global::connect(&access, timeout).await?;
    let first = args.measures.recipe(args.shape);
    for night in 0..args.nights.map_or(1, NonZeroU32::get) {
        let recipe = Recipe { seed: first.seed.wrapping_add(night.into()), ..first };
        let operator = Operator::connect(access.clone(), timeout).await?;
        let (mut figures, verification) = bench(args, recipe, cluster, &client, operator).await?;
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
    cluster: &LocalCluster,
    client: &Client,
    mut operator: Operator,
) -> anyhow::Result<(Value, Verification)> {
    let file = args.job.clone().unwrap_or_else(|| cluster.folder().join("job.jsonl"));
    if args.job.is_none() {
        eprintln!("generating the job");
        job_file::generate(recipe, &file).await?;
    }
    eprintln!("running it on {}", cluster.shape());
    let run = tokio::select! {
        run = measure(client, cluster, &file, Pace { rate: args.rate, ..Pace::default() }) => run?,
        error = operator.watch(), if !args.no_operator_query => return Err(error),
    };
    eprintln!("{}", run.report);
    run.report.outcome()?;
    let queries = operator.timings(JOB).await?;
    let verification = Verification::of(client, JOB, Input::open(&file)?, args.allowances.into()).await?;
    eprintln!("{verification}");
    let replicas = client.map().partitions.get(&Inode::ROOT.maker()).map_or(1, |first| first.replicas.len());
    Ok((figures(args, recipe, &run, replicas, &verification, &queries), verification))
}

async fn measure(client: &Client, cluster: &LocalCluster, file: &Path, pace: Pace) -> anyhow::Result<Run> {
    let pids = |role| {
        cluster
            .nodes()
            .iter()
            .filter(|node| node.role == role)
            .filter_map(|node| node.pid)
            .collect::<Vec<_>>()
    };
    let (stores, workers) = (pids(Role::Store), pids(Role::Worker));
    let usage = || [Usage::of_stores(&stores), Usage::of(&workers), Usage::of(&[process::id()])];
    let before = usage();
    let (started, mut done_each_second) = (Instant::now(), Vec::new());
    let input = Input::open(file)?;
    let report = tokio::select! {
        report = job_file::run(client, JOB, input, pace, false) => report?,
        never = keep_count(client, &mut done_each_second) => match never {},
    };
    let seconds = started.elapsed().as_secs_f64();
    let after = usage();
    let [stores, workers, submitter] = [0, 1, 2].map(|group| after[group].since(before[group]));
    Ok(Run { report, seconds, done_each_second, stores, workers, submitter })
}

async fn keep_count(client: &Client, done_each_second: &mut Vec<u64>) -> std::convert::Infallible {
    let (mut seconds, mut counted) = (tokio::time::interval(Duration::from_secs(1)), 0);
    seconds.tick().await;
    loop {
        seconds.tick().await;
        let done = client.jobs().get(JOB).await.map_or(counted, |job| job.progress.done.max(counted));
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
        "worker_cpu_us_per_task": a_task(run.workers.cpu_micros),
        "submitter_cpu_us_per_task": a_task(run.submitter.cpu_micros),
        "store_memory_per_task_replica": a_task(run.stores.peak_memory_bytes.map(|bytes| bytes / replicas as u64)),
        "disk_bytes_written": run.stores.disk_bytes_written,
        "files_read_back": verification.files_read,
        "digest": report.digest,
        "sql": queries,
        "done_each_second": run.done_each_second,
        "conditions": {
            "job": job,
            "rate": args.rate,
            "cores": thread::available_parallelism().ok(),
            "replicas": replicas,
            "partitions": report.partitions,
            "cluster": args.cluster,
            "fsync": true,
            "tls": true,
            "operator_query": !args.no_operator_query,
        },
    })
}
