//! `sacct`

use super::fields;
use super::table::{Column, Table, named};
use crate::cluster::{Cluster, parse, user, user_named};
use crate::listing::{Filter, Job, list};
use crate::record::JobId;
use crate::status::{State, States};
use crate::units::{self, Moment};
use anyhow::{Context, Result};
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ffi::OsString;

const USUAL: &str = "JobID,JobName,Partition,Account,AllocCPUS,State,ExitCode";

/// List jobs, also those that have ended. A job has one line, and its steps have none
#[derive(clap::Args)]
struct Args {
    #[arg(short, long, value_delimiter = ',', value_parser = job_of_step)]
    jobs: Vec<JobId>,
    /// [default: you, unless jobs are named]
    #[arg(short, long, value_delimiter = ',', value_parser = user_named)]
    user: Vec<String>,
    #[arg(short, long)]
    allusers: bool,
    #[arg(long, value_delimiter = ',')]
    name: Vec<String>,
    #[arg(short = 'r', long, value_delimiter = ',')]
    partition: Vec<String>,
    #[arg(short = 'A', long, value_delimiter = ',')]
    accounts: Vec<String>,
    /// Jobs that waited or ran at some time from -S to -E, by default now, or that ended thus between those times
    #[arg(short, long)]
    state: Option<States>,
    /// [default: midnight, unless jobs are named]
    #[arg(short = 'S', long, value_parser = units::moment)]
    starttime: Option<Moment>,
    #[arg(short = 'E', long, value_parser = units::moment)]
    endtime: Option<Moment>,
    /// A list, such as JobID,JobName%30,State
    #[arg(short = 'o', long, env = "SACCT_FORMAT", default_value = USUAL, alias = "fields")]
    format: String,
    #[arg(short, long)]
    brief: bool,
    #[arg(short, long)]
    noheader: bool,
    /// End each value with the delimiter
    #[arg(short, long)]
    parsable: bool,
    /// Put the delimiter between values
    #[arg(short = 'P', long)]
    parsable2: bool,
    #[arg(long, default_value = "|")]
    delimiter: String,
    /// This always holds
    #[arg(short = 'X', long)]
    allocations: bool,
    /// There is only one
    #[arg(short = 'M', long)]
    clusters: Option<String>,
}

fn job_of_step(text: &str) -> Result<JobId, String> {
    match text.split_once('.').unwrap_or((text, "batch")) {
        (job, "batch" | "extern") => job.parse(),
        _ => {
            Err("steps are not recorded, so name only the job; its script gets each step's exit code".into())
        }
    }
}

pub async fn run(arguments: Vec<OsString>, cluster: &impl Cluster) -> Result<()> {
    let args: Args = parse("sacct", arguments)?;
    let (table, names_jobs) = (args.table()?, !args.jobs.is_empty());
    let filter = Filter {
        users: if args.user.is_empty() && !args.allusers && !names_jobs { vec![user()] } else { args.user },
        ids: args.jobs,
        names: args.name,
        partitions: args.partition,
        accounts: args.accounts,
        since: args.starttime.or(units::moment("midnight").ok().filter(|_| !names_jobs)),
        submitted_by: args.endtime,
        with_usage: table.columns.iter().any(|column| fields::USAGE.contains(&&*column.heading)),
        ..Filter::default()
    };
    let mut jobs = list(cluster, &filter).await?;
    let has_column = |name| table.columns.iter().any(|column| column.heading == name);
    if has_column("JobIDRaw") && !has_column("JobID") {
        jobs.extend(whole_arrays(cluster, &jobs, &filter).await?);
        jobs.sort_by_key(|job| job.record.id);
    }
    if let Some(States(states)) = args.state {
        jobs.retain(|job| states.iter().any(|&state| was(job, state, args.starttime, args.endtime)));
    }
    table.print(&jobs, !args.noheader)
}

/// Whether the job was in this state within the window. It is known not to have ended before that.
fn was(job: &Job, state: State, from: Option<Moment>, to: Option<Moment>) -> bool {
    let is_so = job.status.state == state;
    let Some(to) = to.or(from.filter(|_| !state.has_ended())) else { return is_so };
    let overlaps =
        |start: Moment, end: Option<Moment>| start <= to && end.is_none_or(|end| end >= from.unwrap_or(to));
    match state {
        State::Pending => overlaps(job.record.submitted, job.started.or(job.ended)),
        State::Running => job.started.is_some_and(|started| overlaps(started, job.ended)),
        _ => is_so && job.ended.is_some_and(|ended| ended <= to),
    }
}

/// A line for the number of each array that has an element here. Whoever reads only raw numbers knows an array by that
/// one, and takes its state for that of every element. So it is the line of the element that is furthest from complete.
async fn whole_arrays(cluster: &impl Cluster, jobs: &[Job], filter: &Filter) -> Result<Vec<Job>> {
    let mut arrays: BTreeSet<_> =
        jobs.iter().filter_map(|job| job.record.id.1.and(Some(job.record.id.0))).collect();
    jobs.iter().for_each(|job| _ = arrays.remove(&job.record.number));
    let is_wanted = |id: &JobId| filter.ids.is_empty() || filter.ids.contains(id);
    let ids = Vec::from_iter(arrays.into_iter().map(|array| JobId(array, None)).filter(is_wanted));
    if ids.is_empty() {
        return Ok(Vec::new());
    }
    let mut elements =
        list(cluster, &Filter { ids, with_usage: filter.with_usage, ..Filter::default() }).await?;
    elements.sort_by_key(|Job { record, status, ended, .. }| {
        let state = status.state;
        (record.id.0, state != State::Running, state.has_ended(), state == State::Completed, Reverse(*ended))
    });
    elements.dedup_by_key(|job| job.record.id.0);
    for Job { record, .. } in &mut elements {
        (record.id.1, record.number) = (None, record.id.0);
    }
    Ok(elements)
}

impl Args {
    fn table(&self) -> Result<Table<Job>> {
        let (fields, is_delimited) = (fields::of_sacct(), self.parsable || self.parsable2);
        let column = |item: &str| {
            let (name, width) = item.trim().split_once('%').unwrap_or((item.trim(), ""));
            let (name, field) = named(name, &fields)?;
            let size = match (width, name) {
                _ if is_delimited => "".into(),
                ("", "JobID" | "JobIDRaw") => "12".into(),
                ("", "Submit" | "Start" | "End") => ".19".into(),
                ("", "NodeList") => ".15".into(),
                ("", "ExitCode") => ".8".into(),
                ("", _) => ".10".into(),
                _ => width.strip_prefix('-').map_or(format!(".{width}"), String::from),
            };
            let column =
                Column::new(name, field, &size).with_context(|| format!("Invalid width in {item}"))?;
            Ok(Column { suffix: if is_delimited { self.delimiter.clone() } else { " ".into() }, ..column })
        };
        let items = if self.brief { "JobID,State,ExitCode" } else { self.format.trim_end_matches(',') };
        let mut columns: Vec<_> = items.split(',').map(column).collect::<Result<_>>()?;
        if let Some(last) = columns.last_mut().filter(|_| self.parsable2) {
            last.suffix.clear();
        }
        Ok(Table { prefix: String::new(), columns, is_accounting: !is_delimited })
    }
}
