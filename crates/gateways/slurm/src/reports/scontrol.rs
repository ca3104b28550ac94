//! `scontrol`

use super::fields;
use super::sinfo::Nodes;
use super::table::{named, printable};
use crate::cluster::{CLUSTER_NAME, Cluster, PARTITION, parse};
use crate::hold::hold;
use crate::listing::{Filter, Job, MIN_JOB_AGE, list};
use crate::record::MAX_ARRAY_SIZE;
use crate::runner::KILL_WAIT;
use crate::units;
use anyhow::{Result, bail, ensure};
use std::env;
use std::ffi::OsString;
use std::io::{self, BufWriter, Write};

/// The release whose commands these follow.
pub const SLURM_VERSION: &str = "23.02.0";

/// The lines of `show job`. A key that is no field of `sacct` has that field behind a `=`.
const JOB_LINES: [&str; 11] = [
    "UserId=User Account Partition",
    "JobState=State Reason Dependency",
    "Restarts ExitCode",
    "RunTime=Elapsed TimeLimit",
    "SubmitTime StartTime=Start EndTime=End",
    "NodeList NumNodes NumCPUs MinMemoryNode=ReqMem",
    "Command",
    "WorkDir",
    "Comment",
    "StdErr",
    "StdOut",
];

/// Show a job, the partition or the configuration; or hold or release jobs
#[derive(clap::Args)]
struct Args {
    /// A line for each job
    #[arg(short, long)]
    oneliner: bool,
    /// show job [ID], show partition, show config, show hostnames [LIST], hold IDS or release IDS
    #[arg(required = true)]
    words: Vec<String>,
}

pub async fn run(arguments: Vec<OsString>, cluster: &impl Cluster) -> Result<()> {
    let args: Args = parse("scontrol", arguments)?;
    let mut out = BufWriter::new(io::stdout());
    let (between, end) = if args.oneliner { (" ", "") } else { ("\n   ", "\n") };
    match Vec::from_iter(args.words.iter().map(String::as_str))[..] {
        ["show", "job" | "jobs" | "jobid", ref id @ ..] if id.len() <= 1 => {
            let ids = id.iter().map(|id| id.parse().map_err(anyhow::Error::msg)).collect::<Result<_>>()?;
            let jobs =
                list(cluster, &Filter { ids, since: Some(units::now() - MIN_JOB_AGE), ..Filter::default() })
                    .await?;
            if jobs.is_empty() {
                ensure!(id.is_empty(), "Invalid job id specified");
                writeln!(out, "No jobs in the system")?;
            }
            for job in &jobs {
                writeln!(out, "{}{end}", describe(job)?.join(between))?;
            }
        }
        ["show", "partition" | "partitions", ..] => {
            let nodes = Nodes::read(cluster).await?;
            let lines = [
                format!("PartitionName={PARTITION}"),
                "Default=YES State=UP MaxNodes=1 MaxTime=UNLIMITED".into(),
                format!("Nodes={}", printable(&nodes.names())),
                format!("TotalCPUs={} TotalNodes={}", nodes.cpus(), nodes.count()),
            ];
            writeln!(out, "{}{end}", lines.join(between))?;
        }
        ["show", "config"] => {
            writeln!(out, "ClusterName             = {CLUSTER_NAME}")?;
            writeln!(out, "KillWait                = {} sec", KILL_WAIT.as_secs())?;
            writeln!(out, "MaxArraySize            = {MAX_ARRAY_SIZE}")?;
            writeln!(out, "MinJobAge               = {MIN_JOB_AGE} sec")?;
            writeln!(out, "SLURM_VERSION           = {SLURM_VERSION}")?;
        }
        ["show", "hostname" | "hostnames"] => writeln!(out, "{}", env::var("SLURM_JOB_NODELIST")?)?,
        ["show", "hostname" | "hostnames", list] if !list.contains('[') => {
            writeln!(out, "{}", list.replace(',', "\n"))?;
        }
        ["hold" | "uhold", ref ids @ ..] => hold(ids, true, cluster).await?,
        ["release", ref ids @ ..] => hold(ids, false, cluster).await?,
        _ => bail!(
            "only `show job`, `show partition`, `show config`, `show hostnames`, `hold` and `release` are supported"
        ),
    }
    Ok(out.flush()?)
}

fn describe(job: &Job) -> Result<Vec<String>> {
    let (record, fields) = (&job.record, fields::of_sacct());
    let array = record.id.1.map(|index| format!(" ArrayJobId={} ArrayTaskId={index}", record.id.0));
    let first = format!("JobId={}{} JobName={}", record.number, array.unwrap_or_default(), record.name);
    let pair = |key: &str| {
        let (key, name) = key.split_once('=').unwrap_or((key, key));
        Ok(format!("{key}={}", (named(name, &fields)?.1.value)(job)))
    };
    let line = |keys: &&str| Ok(keys.split(' ').map(pair).collect::<Result<Vec<_>>>()?.join(" "));
    let lines = [Ok(first)].into_iter().chain(JOB_LINES.iter().map(line));
    lines.map(|line| line.map(|line| printable(&line))).collect()
}
