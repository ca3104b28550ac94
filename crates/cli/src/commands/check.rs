//! `tablestack check`

use crate::input::Source;
use crate::{Global, job_file, output};
use serde_json::json;
use tablestack_jobfile::Error;
use tablestack_jobfile::expected::Expected;
use tablestack_jobfile::hazards::{self, Findings};

/// Find what makes a job invalid, and warn of tasks that would race for a file, without a cluster
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    source: Source,
    /// Compute the digest that a run must give, and do not look for races
    #[arg(long)]
    digest: bool,
}

pub fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let input = args.source.open()?;
    let checked = match args.digest {
        true => Expected::of(input).map(|expected| print_digest(&expected, global)),
        false => hazards::find(input).map(|findings| print_findings(&findings, global)),
    };
    if let (Err(Error::Invalid(flaw)), true) = (&checked, global.json) {
        output::json(
            &json!({"valid": false, "line": flaw.line, "task": flaw.task, "error": flaw.to_string()}),
        )?;
    }
    checked.map_err(job_file::blame)?
}

fn print_digest(expected: &Expected, global: &Global) -> anyhow::Result<()> {
    let (tasks, digest) = (expected.task_count(), expected.digest.to_string());
    match global.json {
        true => output::json(&json!({"valid": true, "tasks": tasks, "digest": digest})),
        false => output::line(format_args!("a valid job of {tasks} tasks, with the digest {digest}")),
    }
}

fn print_findings(findings: &Findings, global: &Global) -> anyhow::Result<()> {
    let Findings { tasks, warnings, warning_count, is_complete } = findings;
    warnings.iter().for_each(|warning| output::remark(format!("warning: {warning}")));
    if let more @ 1.. = warning_count - warnings.len() as u64 {
        output::remark(format!("and {}", output::counted(more, "more warning")));
    }
    if !is_complete {
        output::remark("note: the job is too large to look for all tasks that would race for a file");
    }
    match global.json {
        true => output::json(&json!({
            "valid": true, "tasks": tasks, "digest": null,
            "warnings": warnings, "warning_count": warning_count, "warnings_complete": is_complete,
        })),
        false => output::line(format_args!("a valid job of {tasks} tasks")),
    }
}
