//! `tablestack slurm-job`, the program of each task that `sbatch` makes.

use crate::Global;
use std::process;

/// Run one batch script, as a task
#[derive(clap::Args)]
#[command(hide = true)]
pub struct Args {
    record: String,
}

pub fn run(args: Args, _: &Global) -> anyhow::Result<()> {
    process::exit(tablestack_slurm::run_job(&args.record).into())
}
