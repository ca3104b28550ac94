//! What can be shown of a job.

use super::table::Field;
use crate::cluster::CLUSTER_NAME;
use crate::files::{Writer, fill};
use crate::listing::Job;
use crate::status::State;
use crate::units::{Moment, clock, date, short_clock};
use std::path::Path;

const fn both(
    names: &'static str,
    letter: char,
    heading: &'static str,
    value: fn(&Job) -> String,
) -> Field<Job> {
    Field { names, letter: Some((letter, heading)), value }
}

const fn named(names: &'static str, value: fn(&Job) -> String) -> Field<Job> {
    Field { names, letter: None, value }
}

/// These are the same in all reports.
const COMMON: [Field<Job>; 20] = [
    both("JobName Name", 'j', "NAME", |job| job.record.name.clone()),
    both("User UserName", 'u', "USER", |job| job.shown_user.clone()),
    both("Partition", 'P', "PARTITION", |job| job.record.partition.clone()),
    both("Account", 'a', "ACCOUNT", |job| job.record.account.clone()),
    both("Comment", 'k', "COMMENT", |job| job.record.comment.clone()),
    both("State", 'T', "STATE", |job| job.status.state.name().into()),
    both("Reason", 'r', "REASON", |job| job.reason.clone()),
    both("AllocCPUS NCPUS ReqCPUS NumCPUs", 'C', "CPUS", |job| job.record.cpus.to_string()),
    both("NNodes AllocNodes NumNodes", 'D', "NODES", |_| "1".into()),
    both("ReqMem MinMemory", 'm', "MIN_MEMORY", |job| format!("{}M", job.record.memory_mb)),
    both("Submit SubmitTime", 'V', "SUBMIT_TIME", |job| date(job.record.submitted)),
    both("Command", 'o', "COMMAND", |job| or(&job.record.command, "(null)")),
    both("WorkDir", 'Z', "WORK_DIR", |job| job.record.folder.clone()),
    both("Dependency", 'E', "DEPENDENCY", |job| or(&job.record.dependency, "(null)")),
    both("QOS", 'q', "QOS", |_| "normal".into()),
    named("ExitCode exit_code", |job| format!("{}:{}", job.status.code, job.status.signal)),
    named("Restarts RestartCnt", |job| job.attempts.saturating_sub(1).to_string()),
    named("Cluster", |_| CLUSTER_NAME.into()),
    named("StdOut", |job| stream(job, &job.record.output)),
    named("StdErr", |job| stream(job, &job.record.error)),
];

pub fn of_squeue() -> Vec<Field<Job>> {
    let own = [
        both("JobID", 'A', "JOBID", |job| job.record.number.to_string()),
        both("JobArrayID", 'i', "JOBID", |job| job.record.id.to_string()),
        both("ArrayJobID", 'F', "ARRAY_JOB_ID", |job| job.record.id.0.to_string()),
        both("ArrayTaskID", 'K', "ARRAY_TASK_ID", |job| {
            job.record.id.1.map_or("N/A".into(), |it| it.to_string())
        }),
        both("StateCompact", 't', "ST", |job| job.status.state.code().into()),
        both("TimeUsed", 'M', "TIME", |job| short_clock(job.elapsed())),
        both("TimeLimit", 'l', "TIME_LIMIT", |job| limit(job, 0, short_clock)),
        both("TimeLeft", 'L', "TIME_LEFT", |job| limit(job, job.elapsed(), short_clock)),
        both("StartTime", 'S', "START_TIME", |job| date_or(job.started, "N/A")),
        both("EndTime", 'e', "END_TIME", |job| date_or(job.ended, "N/A")),
        both("NodeList", 'N', "NODELIST", |job| job.node.clone()),
        both("ReasonList", 'R', "NODELIST(REASON)", |job| match job.status.state {
            State::Running | State::Completed => job.node.clone(),
            _ => format!("({})", job.reason),
        }),
    ];
    own.into_iter().chain(COMMON).collect()
}

/// The fields that need [`with_usage`](crate::listing::Filter::with_usage).
pub const USAGE: [&str; 2] = ["MaxRSS", "TotalCPU"];

pub fn of_sacct() -> Vec<Field<Job>> {
    let own = [
        named("JobID", |job| job.record.id.to_string()),
        named("JobIDRaw", |job| job.record.number.to_string()),
        named("Elapsed", |job| clock(job.elapsed())),
        named("ElapsedRaw", |job| job.elapsed().to_string()),
        named("CPUTime", |job| clock(job.elapsed() * u64::from(job.record.cpus))),
        named("CPUTimeRAW", |job| (job.elapsed() * u64::from(job.record.cpus)).to_string()),
        named("Timelimit", |job| limit(job, 0, clock)),
        named("Start", |job| date_or(job.started, "Unknown")),
        named("End", |job| date_or(job.ended, "Unknown")),
        named("NodeList", |job| or(&job.node, "None assigned")),
        named("MaxRSS", |job| job.peak_bytes.map_or(String::new(), |bytes| format!("{}K", bytes >> 10))),
        named("TotalCPU", |job| match job.cpu_ms.unwrap_or(0) {
            ms @ ..3_600_000 => format!("{:02}:{:02}.{:03}", ms / 60_000, ms / 1000 % 60, ms % 1000),
            ms => clock(ms / 1000),
        }),
    ];
    own.into_iter().chain(COMMON).collect()
}

fn or(text: &str, otherwise: &str) -> String {
    if text.is_empty() { otherwise } else { text }.into()
}

fn date_or(moment: Option<Moment>, otherwise: &str) -> String {
    moment.map_or_else(|| otherwise.into(), date)
}

fn limit(job: &Job, used: u64, write: fn(u64) -> String) -> String {
    match job.record.minutes {
        0 => "UNLIMITED".into(),
        minutes => write((60 * u64::from(minutes)).saturating_sub(used)),
    }
}

fn stream(job: &Job, pattern: &str) -> String {
    let script = Writer { node: "%N", restarts: job.attempts.saturating_sub(1), ..Writer::default() };
    Path::new(&job.record.folder).join(fill(pattern, &job.record, script)).display().to_string()
}
