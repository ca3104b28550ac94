//! `squeue`

use super::fields;
use super::table::Table;
use crate::cluster::{Cluster, parse, user, user_named};
use crate::listing::{Filter, MIN_JOB_AGE, list};
use crate::record::JobId;
use crate::status::{State, States};
use crate::units;
use anyhow::{Result, ensure};
use std::ffi::OsString;

const USUAL: &str = "%.18i %.9P %.8j %.8u %.2t %.10M %.6D %R";
const LONG: &str = "%.18i %.9P %.8j %.8u %.8T %.10M %.9l %.6D %R";

/// List the jobs that wait or run
#[derive(clap::Args)]
struct Args {
    #[arg(short, long, value_delimiter = ',')]
    jobs: Vec<JobId>,
    #[arg(short, long, value_delimiter = ',', alias = "users", value_parser = user_named)]
    user: Vec<String>,
    #[arg(long)]
    me: bool,
    #[arg(short, long, value_delimiter = ',')]
    name: Vec<String>,
    #[arg(short, long, value_delimiter = ',')]
    partition: Vec<String>,
    #[arg(short = 'A', long, value_delimiter = ',')]
    account: Vec<String>,
    /// With `all`, also the jobs that have ended in the last five minutes
    #[arg(short = 't', long, env = "SQUEUE_STATES")]
    states: Option<States>,
    /// A pattern, such as '%i %t'
    #[arg(short = 'o', long, env = "SQUEUE_FORMAT")]
    format: Option<String>,
    /// A list, such as JobID,State
    #[arg(short = 'O', long = "Format")]
    list: Option<String>,
    #[arg(short, long)]
    long: bool,
    #[arg(short = 'h', long)]
    noheader: bool,
    /// Each element of an array always has a line, and no partition is hidden
    #[arg(short = 'r', long, short_alias = 'a', alias = "all")]
    array: bool,
    /// There is only one
    #[arg(short = 'M', long)]
    clusters: Option<String>,
}

pub async fn run(arguments: Vec<OsString>, cluster: &impl Cluster) -> Result<()> {
    let args: Args = parse("squeue", arguments)?;
    let table = match (&args.list, args.format.as_deref()) {
        (Some(list), _) => Table::of_list(list, &fields::of_squeue())?,
        (_, pattern) => {
            Table::of_pattern(pattern.unwrap_or(if args.long { LONG } else { USUAL }), &fields::of_squeue())?
        }
    };
    let filter = Filter {
        ids: args.jobs,
        users: args.user.into_iter().chain(args.me.then(user)).collect(),
        names: args.name,
        partitions: args.partition,
        accounts: args.account,
        states: Some(args.states.map_or(vec![State::Pending, State::Running], |states| states.0)),
        since: Some(units::now() - MIN_JOB_AGE),
        ..Filter::default()
    };
    if let [id] = filter.ids[..] {
        // Scripts tell by the exit code whether Slurm still knows a job.
        let mut jobs =
            list(cluster, &Filter { ids: vec![id], since: filter.since, ..Filter::default() }).await?;
        ensure!(!jobs.is_empty(), "Invalid job id specified");
        jobs.retain(|job| filter.admits(job));
        return table.print(&jobs, !args.noheader);
    }
    table.print(&list(cluster, &filter).await?, !args.noheader)
}
