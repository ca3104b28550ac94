//! `tablestack check`

use crate::{Global, job_file, output};
use serde_json::json;
use std::path::PathBuf;
use tablestack_jobfile::Error;

/// Find what makes a job invalid, without a cluster
#[derive(clap::Args)]
pub struct Args {
    /// The job file, or - for standard input
    job: PathBuf,
}

pub fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let checked = tablestack_jobfile::check(job_file::open(&args.job)?);
    match &checked {
        Ok(tasks) if global.json => output::json(&json!({"valid": true, "tasks": tasks}))?,
        Ok(tasks) => output::line(format_args!("a valid job of {tasks} tasks"))?,
        Err(Error::Invalid(flaw)) if global.json => output::json(
            &json!({"valid": false, "line": flaw.line, "task": flaw.task, "error": flaw.to_string()}),
        )?,
        Err(_) => {}
    }
    checked.map(drop).map_err(job_file::blame)
}
