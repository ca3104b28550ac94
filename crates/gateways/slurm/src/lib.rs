//! Slurm's commands, so that whatever drives Slurm drives this cluster.
//!
//! No daemon stands in between. Each user has one growing job, the user's *queue*, and each Slurm job is a task of that
//! queue. The task's program is the `runner`, which starts the script as Slurm would. All that `squeue` shows of a job
//! is a `record` in the runner's arguments, so one call saves a whole job, and one SQL query lists them all.
//!
//! From the bottom up:
//!
//! - `units` reads and writes Slurm's durations, sizes and times, and `cluster` is the way to the stores.
//! - `record` is what anybody may know of a job, `launch` is the rest, and `status` is how the job stands.
//! - `runner` and `srun` run on a worker. `environment` has their variables, `files` their streams' files, and `steps` the
//!   register in which steps take turns.
//! - `listing` reads jobs, and `queue` numbers and adds them.
//! - `sbatch`, `scancel` and the `reports` are the other commands.

mod cluster;
mod environment;
mod files;
mod hold;
mod launch;
mod listing;
mod queue;
mod record;
mod reports;
mod runner;
mod sbatch;
mod scancel;
mod srun;
mod status;
mod steps;
mod units;

pub use cluster::{Cluster, PATIENCE};
pub use runner::run as run_job;

use anyhow::{Result, bail};
use clap::error::ErrorKind;
use std::ffi::OsString;
use std::io;
use std::process::ExitCode;

/// The names under which the binary is one of Slurm's commands.
pub const COMMANDS: [&str; 9] =
    ["sacct", "sacctmgr", "sbatch", "scancel", "scontrol", "sinfo", "squeue", "srun", "sshare"];

/// Runs one of the [`COMMANDS`]. Errors have Slurm's form and exit code.
pub fn run(command: &str, arguments: Vec<OsString>, cluster: &impl Cluster) -> ExitCode {
    let error = match dispatch(command, arguments, cluster) {
        Ok(code) => return code.into(),
        Err(error) => error,
    };
    match error.downcast_ref::<clap::Error>() {
        Some(help) if help.kind() == ErrorKind::DisplayHelp => return u8::from(help.print().is_err()).into(),
        Some(usage) => eprint!("{command}: {usage}"),
        None if error.downcast_ref().is_some_and(|it: &io::Error| it.kind() == io::ErrorKind::BrokenPipe) => {
        }
        None => eprintln!("{command}: error: {error:#}"),
    }
    ExitCode::FAILURE
}

fn dispatch(command: &str, arguments: Vec<OsString>, cluster: &impl Cluster) -> Result<u8> {
    if arguments.first().is_some_and(|it| it == "-V" || it == "--version") {
        println!("slurm {} (Tablestack {})", reports::SLURM_VERSION, env!("CARGO_PKG_VERSION"));
        return Ok(0);
    }
    if command == "srun" {
        return srun::run(arguments);
    }
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        match command {
            "sbatch" => return sbatch::run(arguments, cluster).await,
            "scancel" => return scancel::run(arguments, cluster).await,
            "squeue" => reports::squeue(arguments, cluster).await?,
            "sacct" => reports::sacct(arguments, cluster).await?,
            "scontrol" => reports::scontrol(arguments, cluster).await?,
            "sinfo" => reports::sinfo(arguments, cluster).await?,
            "sacctmgr" | "sshare" => reports::accounts(command, &arguments)?,
            _ => bail!("Slurm has no such command here"),
        }
        Ok(0)
    })
}
