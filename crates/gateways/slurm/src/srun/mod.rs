//! `srun`, inside a job. A job has one machine, so its steps are local processes.

mod streams;
mod watcher;

use crate::cluster::parse;
use crate::steps;
use anyhow::{Context, Result, ensure};
use nix::sys::signal::{SigSet, Signal, kill, killpg};
use nix::unistd::Pid;
use rustix::process::{WaitId, WaitIdOptions, waitid};
use std::ffi::{OsStr, OsString};
use std::num::NonZeroU32;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{self, Child, Command, Stdio};
use std::{env, thread};
use streams::Streams;
use watcher::Watcher;

/// Run a program within the present job
#[derive(clap::Args)]
struct Args {
    /// How many copies to run [default: the job's --ntasks]
    #[arg(short, long)]
    ntasks: Option<NonZeroU32>,
    /// The same, or with --ntasks a limit on those
    #[arg(long)]
    ntasks_per_node: Option<NonZeroU32>,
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
    /// Steps always may overlap
    #[arg(long)]
    overlap: bool,
    /// Pass on what the copies print at once, and not by whole lines
    #[arg(short, long)]
    unbuffered: bool,
    #[arg(required = true, trailing_var_arg = true)]
    command: Vec<OsString>,
}

/// What `--ntasks` and `--ntasks-per-node` come to.
pub fn tasks_on_one_node(
    tasks: Option<NonZeroU32>,
    per_node: Option<NonZeroU32>,
) -> Result<Option<NonZeroU32>> {
    let fits = tasks.zip(per_node).is_none_or(|(tasks, per_node)| tasks <= per_node);
    ensure!(fits, "--ntasks is more than --ntasks-per-node, and a job cannot span machines");
    Ok(tasks.or(per_node))
}

pub fn run(arguments: Vec<OsString>) -> Result<u8> {
    let args: Args = parse("srun", arguments)?;
    let cpus = env::var("SLURM_CPUS_ON_NODE").ok().or_else(|| env::var("TABLESTACK_SLOTS").ok());
    let cpus = cpus.and_then(|it| it.parse::<u32>().ok());
    let cpus = cpus.context("srun works only inside a job; use `sbatch --wait` or `tablestack exec`")?;
    let of_job = || env::var("SLURM_NTASKS").ok()?.parse().ok();
    let tasks =
        tasks_on_one_node(args.ntasks, args.ntasks_per_node)?.or_else(of_job).unwrap_or(NonZeroU32::MIN);
    let wanted = tasks.saturating_mul(args.cpus_per_task.unwrap_or(NonZeroU32::MIN));
    ensure!(wanted.get() <= cpus, "More processors requested than permitted: the job has {cpus}");

    if args.cpu_bind.as_ref().is_some_and(|it| !["q", "quiet", "no", "none"].contains(&&**it)) {
        eprintln!("srun: warning: --cpu-bind has no effect");
    }

    if let Some(folder) = &args.chdir {
        env::set_current_dir(folder).with_context(|| format!("cannot enter {}", folder.display()))?;
    }
    let program = locate(&args.command[0]);
    let copy = |rank: u32| {
        let mut command = Command::new(&program);
        command.args(&args.command[1..]).env("SLURM_STEP_ID", process::id().to_string());
        command.envs(["SLURM_PROCID", "SLURM_LOCALID"].map(|name| (name, rank.to_string())));
        command.envs(["SLURM_NTASKS", "SLURM_NPROCS"].map(|name| (name, tasks.to_string())));
        command.envs(args.cpus_per_task.map(|count| ("SLURM_CPUS_PER_TASK", count.to_string())));
        command
    };
    let cannot_run = || format!("cannot run {}", args.command[0].display());
    if tasks.get() == 1 {
        register();
        return Err(copy(0).exec()).with_context(cannot_run);
    }
    let output = || if args.unbuffered { Stdio::inherit() } else { Stdio::piped() };
    let watcher = Watcher::start().context("cannot start /bin/sh to watch the step")?;
    let mut copies = Vec::<Child>::new();
    for rank in 0..tasks.get() {
        // In a group of its own, a copy gets each signal once, from this process.
        let copy =
            copy(rank).process_group(0).stdin(Stdio::piped()).stdout(output()).stderr(output()).spawn();
        let mut copy = copy.with_context(cannot_run)?;
        watcher.watch(&copy).inspect_err(|_| _ = copy.kill()).context("the step's watcher has gone")?;
        copies.push(copy);
    }
    forward_signals(copies.iter().map(|copy| Pid::from_raw(copy.id() as i32)).collect())?;
    register();
    let streams = Streams::connect(&mut copies)?;
    // The copies are not reaped, so no stranger can get their numbers, and with those their signals.
    let mut worst = 0;
    for copy in &copies {
        let id = WaitId::Pid(rustix::process::Pid::from_child(copy));
        let exit = waitid(id, WaitIdOptions::EXITED | WaitIdOptions::NOWAIT)?;
        let code =
            exit.and_then(|it| it.exit_status().or(it.terminating_signal().map(|signal| 128 + signal)));
        worst = worst.max(code.unwrap_or(1));
    }
    watcher.release();
    streams.finish()?;
    Ok(worst as u8)
}

/// Slurm looks in the present folder after `PATH`.
fn locate(program: &OsStr) -> PathBuf {
    let is_program =
        |path: &Path| path.metadata().is_ok_and(|it| it.is_file() && it.permissions().mode() & 0o111 != 0);
    let is_on_path =
        env::split_paths(&env::var_os("PATH").unwrap_or_default()).any(|it| is_program(&it.join(program)));
    let here = Path::new(".").join(program);
    let is_bare = !program.as_encoded_bytes().contains(&b'/');
    if is_bare && !is_on_path && is_program(&here) { here } else { program.into() }
}

fn register() {
    if let Err(error) = steps::register() {
        eprintln!("srun: warning: this step may miss the job's signals: {error}");
    }
}

/// It must come before this process has another thread.
fn forward_signals(copies: Vec<Pid>) -> Result<()> {
    use Signal::*;
    let signals = SigSet::from_iter([
        SIGHUP, SIGINT, SIGQUIT, SIGUSR1, SIGUSR2, SIGALRM, SIGTERM, SIGURG, SIGXCPU, SIGCONT,
    ]);
    signals.thread_block()?;
    thread::Builder::new().spawn(move || {
        while let Ok(signal) = signals.wait() {
            for &copy in &copies {
                // The end of a step is for all its processes, and a warning only for those that expect it.
                let _ = if signal == SIGTERM { killpg(copy, signal) } else { kill(copy, signal) };
            }
        }
    })?;
    Ok(())
}
