//! `tablestack run`

use super::submit;
use crate::input::Input;
use crate::{Global, block_on, ctrl_c, escape, job_file};
use anyhow::bail;
use std::io::{self, IsTerminal};

/// Submit a job, wait for it, and report on it
#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    submit: submit::Args,
}

pub fn run(Args { submit: args }: Args, global: &Global) -> anyhow::Result<()> {
    let input = args.source.open()?;
    submit_and_wait(&args, input, global)
}

pub(super) fn submit_and_wait(args: &submit::Args, input: Input, global: &Global) -> anyhow::Result<()> {
    // A script's signals are left alone.
    if io::stderr().is_terminal() {
        ctrl_c::hold()?;
    }
    let report = block_on(async {
        let client = &tokio::select! {
            client = global.client() => client?,
            Ok(()) = ctrl_c::pressed() => bail!("interrupted"),
        };
        let name = args.name(client);
        let report = tokio::select! {
            report = job_file::run(client, &name, input, args.pace(), args.reuse.given()) => Some(report),
            Ok(()) = ctrl_c::pressed() => None,
        };
        match report {
            Some(report) if ctrl_c::check().is_ok() => report,
            _ => bail!(
                "interrupted, but what was saved of job {name} goes on. `tablestack job cancel {}` stops \
                 it, and the same command with --name {name} resumes it",
                escape::arguments(&[&name])
            ),
        }
    })?;
    report.print(global)?;
    report.remark_if_nothing_ran();
    report.outcome()
}
