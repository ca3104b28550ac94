//! `tablestack run`

use super::submit;
use crate::{Global, block_on, job_file};

/// Submit a job, wait for it, and report on it
#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    submit: submit::Args,
}

pub fn run(Args { submit: args }: Args, global: &Global) -> anyhow::Result<()> {
    let input = job_file::open(&args.job)?;
    submit_and_wait(&args, input, global)
}

pub(super) fn submit_and_wait(
    args: &submit::Args,
    input: job_file::Input,
    global: &Global,
) -> anyhow::Result<()> {
    block_on(async {
        let client = &global.client().await?;
        let report = job_file::run(client, &args.name(client), input, args.pace()).await?;
        report.print(global)?;
        report.outcome()
    })
}
