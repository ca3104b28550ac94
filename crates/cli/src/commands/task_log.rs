//! `tablestack task log`

use crate::{Global, block_on, escape, output};
use anyhow::{Context, ensure};
use serde_json::json;
use std::io::{self, IsTerminal, Write};
use tablestack_client::logs::TaskLog;

#[derive(clap::Args)]
pub struct Args {
    /// The job's name, or `last` for your newest
    job: String,
    /// The task's id
    task: String,
    /// Go on printing, through any retries, until the task has ended. With --json, each line has what is new
    #[arg(long, short)]
    follow: bool,
    /// Print only this attempt, counted from 1, and not the latest
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    attempt: Option<u32>,
}

pub fn run(Args { job, task, follow, attempt }: Args, global: &Global) -> anyhow::Result<()> {
    block_on(async {
        let client = global.client().await?;
        let job = client.jobs().get(&job).await?;
        let find = || client.jobs().logs(&job, &task, attempt);
        let mut logs = client.jobs().once_arrived(&job, &task, find).await?;
        let no_log = || {
            let of = attempt.map(|attempt| format!(" of attempt {attempt}")).unwrap_or_default();
            let arguments = escape::arguments(&[&job.name, &task]);
            format!(
                "task {task} has no log{of}; `tablestack task explain {arguments}` says how far it has come"
            )
        };
        if follow {
            let mut has_run = false;
            while let Some(log) = logs.next().await? {
                print(&task, &log, global)?;
                has_run = true;
            }
            ensure!(has_run, no_log());
            return Ok(());
        }
        let log = logs.get().await?.with_context(no_log)?;
        print(&task, &log, global)?;
        if log.is_running && !global.json {
            eprintln!("[attempt {} is still running; --follow waits for the rest]", log.attempt);
        }
        Ok(())
    })
}

fn print(task: &str, log: &TaskLog, global: &Global) -> anyhow::Result<()> {
    let TaskLog { attempt, exit_code, is_running, stdout, stderr } = log;
    if global.json {
        let (stdout, stderr) = (String::from_utf8_lossy(stdout), String::from_utf8_lossy(stderr));
        return output::json(&json!({
            "id": task, "attempt": attempt, "running": is_running, "exit_code": exit_code, "stdout": stdout, "stderr": stderr
        }));
    }
    output::Stdout.write_all(stdout)?;
    output::Stdout.flush()?;
    match io::stderr().is_terminal() {
        true => io::stderr().write_all(escape::lines(String::from_utf8_lossy(stderr)).as_bytes())?,
        false => io::stderr().write_all(stderr)?,
    }
    match exit_code {
        Some(0) => {}
        Some(code) => eprintln!("[attempt {attempt} ended with exit code {code}]"),
        None if *is_running => {}
        None => eprintln!("[attempt {attempt} ended without an exit code]"),
    }
    Ok(())
}
