//! `tablestack check`

use crate::input::Source;
use crate::{Global, job_file, output};
use serde_json::json;
use tablestack_jobfile::expected::Expected;
use tablestack_jobfile::{Error, check};

/// Find what makes a job invalid, without a cluster
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    source: Source,
    /// Also compute the digest that a run must give
    #[arg(long)]
    digest: bool,
}

pub fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let input = args.source.open()?;
    let checked = match args.digest {
        true => {
            Expected::of(input).map(|expected| (expected.task_count(), Some(expected.digest.to_string())))
        }
        false => check(input).map(|tasks| (tasks, None)),
    };
    match &checked {
        Ok((tasks, digest)) if global.json => {
            output::json(&json!({"valid": true, "tasks": tasks, "digest": digest}))?
        }
        Ok((tasks, Some(digest))) => {
            output::line(format_args!("a valid job of {tasks} tasks, with the digest {digest}"))?
        }
        Ok((tasks, None)) => output::line(format_args!("a valid job of {tasks} tasks"))?,
        Err(Error::Invalid(flaw)) if global.json => output::json(
            &json!({"valid": false, "line": flaw.line, "task": flaw.task, "error": flaw.to_string()}),
        )?,
        Err(_) => {}
    }
    checked.map(drop).map_err(job_file::blame)
}
