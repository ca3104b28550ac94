//! `srun`, inside a job. A job has one machine, so its steps are local processes.

use crate::cluster::parse;
use crate::runner::STEP_VARIABLE;
use anyhow::{Context, Result, ensure};
use std::env;
use std::ffi::OsString;
use std::num::NonZeroU32;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::PathBuf;
use std::process::{self, Command, Stdio};

/// Run a program within the present job
#[derive(clap::Args)]
struct Args {
    /// How many copies to run. Only the first gets standard input [default: the job's --ntasks]
    #[arg(short, long, env = "SLURM_NTASKS", default_value = "1", alias = "ntasks-per-node")]
    ntasks: NonZeroU32,
    #[arg(short, long)]
    cpus_per_task: Option<NonZeroU32>,
    #[arg(short = 'N', long, value_parser = ["1", "1-1"])]
    nodes: Option<String>,
    #[arg(short = 'D', long)]
    chdir: Option<PathBuf>,
    /// No step is bound to a CPU
    #[arg(long)]
    cpu_bind: Option<String>,
    /// A step may use all that its job has
    #[arg(long, visible_aliases = ["cpus-per-gpu", "gpus", "gres", "mem-per-cpu"])]
    mem: Option<String>,
    #[arg(short = 'J', long)]
    job_name: Option<String>,
    #[arg(long, value_parser = ["ALL"])]
    export: Option<String>,
    #[arg(long, value_parser = ["none"])]
    mpi: Option<String>,
    /// Steps always may overlap, and their output is never buffered
    #[arg(short, long, visible_alias = "overlap")]
    unbuffered: bool,
    #[arg(required = true, trailing_var_arg = true)]
    command: Vec<OsString>,
}

pub fn run(arguments: Vec<OsString>) -> Result<u8> {
    let args: Args = parse("srun", arguments)?;
    let cpus = env::var("SLURM_CPUS_ON_NODE").ok().or_else(|| env::var("TABLESTACK_SLOTS").ok());
    let cpus = cpus.and_then(|it| it.parse::<u32>().ok());
    let cpus = cpus.context("srun works only inside a job; use `sbatch --wait` or `tablestack exec`")?;
    let wanted = args.ntasks.saturating_mul(args.cpus_per_task.unwrap_or(NonZeroU32::MIN));
    ensure!(wanted.get() <= cpus, "More processors requested than permitted: the job has {cpus}");

    if args.cpu_bind.as_ref().is_some_and(|it| !["q", "quiet", "no", "none"].contains(&&**it)) {
        eprintln!("srun: warning: --cpu-bind has no effect");
    }

    let copy = |rank: u32| {
        let mut command = Command::new(&args.command[0]);
        command.args(&args.command[1..]).env(STEP_VARIABLE, process::id().to_string());
        command.envs(["SLURM_PROCID", "SLURM_LOCALID"].map(|name| (name, rank.to_string())));
        command.envs(["SLURM_NTASKS", "SLURM_NPROCS"].map(|name| (name, args.ntasks.to_string())));
        command.envs(args.cpus_per_task.map(|count| ("SLURM_CPUS_PER_TASK", count.to_string())));
        args.chdir.iter().for_each(|folder| _ = command.current_dir(folder));
        command.stdin(if rank == 0 { Stdio::inherit() } else { Stdio::null() });
        command
    };
    let cannot_run = || format!("cannot run {}", args.command[0].display());
    if args.ntasks.get() == 1 {
        return Err(copy(0).exec()).with_context(cannot_run);
    }
    let copies: Result<Vec<_>, _> = (0..args.ntasks.get()).map(|rank| copy(rank).spawn()).collect();
    let mut worst = 0;
    for mut copy in copies.with_context(cannot_run)? {
        let exit = copy.wait()?;
        worst = worst.max(exit.code().unwrap_or(128 + exit.signal().unwrap_or(0)));
    }
    Ok(worst as u8)
}
