//! A step whose turn has come, and the command of each of its ranks.

use super::options::{Binding, INHERITED, Options, Shape};
use crate::environment::{self, Export, GPU_LISTS, Variables, number_in};
use crate::files::{self, Writer};
use crate::record::{JobId, Record};
use crate::steps::{PARENT, Register, Share, Want};
use anyhow::{Context, Result};
use std::ffi::OsStr;
use std::fs::File;
use std::os::fd::AsFd;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, io};

pub struct Step<'a> {
    options: &'a Options,
    pub shape: Shape,
    id: u32,
    gpus: Vec<String>,
    variables: Variables,
    job: Record,
}

impl Step<'_> {
    /// Waits for the step's turn.
    pub fn begin<'a>(options: &'a Options, register: &Register) -> Result<Step<'a>> {
        let [_, lent_gpus] = GPU_LISTS.map(|name| env::var(name).unwrap_or_default());
        let all = Share {
            cpus: number_in("TABLESTACK_SLOTS")
                .context("srun works only inside a job; use `sbatch --wait` or `tablestack exec`")?,
            memory_mb: number_in("TABLESTACK_MEMORY_MB").unwrap_or(0),
            gpus: lent_gpus.split_terminator(',').map(String::from).collect(),
        };
        let shape = options.shape(&all)?;
        let want = if shape.overlaps { Want::default() } else { shape.takes };
        let say = || {
            if !options.quiet {
                eprintln!("srun: the step waits for CPUs, memory or GPUs that other steps hold");
            }
        };
        let turn = register.await_turn(&all, want, number_in(PARENT), say);
        let turn = turn.with_context(|| format!("cannot enter the step in {}", register.0.display()))?;
        let gpus = if shape.overlaps { all.gpus[..shape.takes.gpus as usize].into() } else { turn.gpus };
        let variables = describe(options, &shape, turn.step, &gpus);
        Ok(Step { options, shape, id: turn.step, gpus, variables, job: this_job() })
    }

    pub fn command(&self, rank: u32) -> Command {
        let mut command = Command::new(locate(&self.options.command[0]));
        command.args(&self.options.command[1..]).env_clear().envs(&self.variables);
        command.envs(["SLURM_PROCID", "SLURM_LOCALID"].map(|name| (name, rank.to_string())));
        let own = match self.shape.binding {
            Binding::Untouched => return command,
            Binding::All => &self.gpus[..],
            Binding::PerRank(each) => &self.gpus[(rank * each) as usize..][..each as usize],
            Binding::RanksPerGpu(each) => &self.gpus[(rank / each) as usize..][..1],
        };
        command.envs(GPU_LISTS.map(|name| (name, own.join(","))));
        command
    }

    /// The file that a rank reads, unless it gets this process's input.
    pub fn input(&self, rank: u32) -> Result<Option<File>> {
        let open =
            |path: PathBuf| File::open(&path).with_context(|| format!("cannot read {}", path.display()));
        self.path(&self.options.input, rank).map(open).transpose()
    }

    /// Where a rank's output and errors go.
    pub fn outputs(&self, rank: u32) -> Result<[File; 2]> {
        let Options { output, error, open_mode, .. } = self.options;
        let mode = open_mode.clone().or_else(|| env::var("SLURM_OPEN_MODE").ok());
        let appends = mode.is_some_and(|it| it.starts_with('a'));
        let open = |pattern, own: &dyn AsFd| match self.path(pattern, rank) {
            Some(path) => {
                files::create(&path, appends).with_context(|| format!("cannot write {}", path.display()))
            }
            None => Ok(own.as_fd().try_clone_to_owned()?.into()),
        };
        Ok([open(output, &io::stdout())?, open(if error.is_some() { error } else { output }, &io::stderr())?])
    }

    fn path(&self, pattern: &Option<String>, rank: u32) -> Option<PathBuf> {
        let (node, restarts) = (&environment::node(), number_in("SLURM_RESTART_COUNT").unwrap_or(0));
        let writer = Writer { node, restarts, step: Some(self.id), rank };
        pattern.as_ref().filter(|it| *it != INHERITED).map(|it| files::fill(it, &self.job, writer))
    }
}

/// As much of the job's record as a file's pattern needs.
fn this_job() -> Record {
    let number = number_in("SLURM_JOB_ID").unwrap_or(0);
    let [name, user] = ["SLURM_JOB_NAME", "SLURM_JOB_USER"].map(|it| env::var(it).unwrap_or_default());
    let id = JobId(number_in("SLURM_ARRAY_JOB_ID").unwrap_or(number), number_in("SLURM_ARRAY_TASK_ID"));
    Record { id, number, name, user, ..Record::default() }
}

/// The variables that all ranks have in common.
fn describe(options: &Options, shape: &Shape, id: u32, gpus: &[String]) -> Variables {
    let mut all = Export::parse(&options.export).for_step();
    environment::set_threads(&mut all, shape.cpus_per_rank);
    let mut set = |names: &str, value: &dyn ToString| environment::set(&mut all, names, value);
    set("SLURM_STEP_ID SLURM_STEPID", &id);
    set(PARENT, &id);
    set("SLURM_NTASKS SLURM_NPROCS SLURM_TASKS_PER_NODE", &shape.ranks);
    set("SLURM_STEP_NUM_TASKS SLURM_STEP_TASKS_PER_NODE", &shape.ranks);
    set("SLURM_GTIDS", &Vec::from_iter((0..shape.ranks).map(|it| it.to_string())).join(","));
    set("SLURM_STEP_NUM_NODES", &1);
    set("SLURM_STEP_NODELIST", &environment::node());
    set("SLURM_CPUS_ON_NODE", &shape.takes.cpus);
    if options.cpus_per_task.is_some() || env::var_os("SLURM_CPUS_PER_TASK").is_some() {
        set("SLURM_CPUS_PER_TASK", &shape.cpus_per_rank);
    }
    if !gpus.is_empty() || env::var_os("SLURM_GPUS_ON_NODE").is_some() {
        set("SLURM_STEP_GPUS", &gpus.join(","));
        set("SLURM_GPUS_ON_NODE", &gpus.len());
    }
    if let Some(folder) = options.chdir.as_ref().and_then(|_| env::current_dir().ok()) {
        all.insert("PWD".into(), folder.into());
    }
    all
}

/// Slurm looks in the present folder after `PATH`. The ranks themselves may get no `PATH`.
fn locate(program: &OsStr) -> PathBuf {
    if program.as_encoded_bytes().contains(&b'/') {
        return program.into();
    }
    let is_program =
        |path: &PathBuf| path.metadata().is_ok_and(|it| it.is_file() && it.permissions().mode() & 0o111 != 0);
    let path = env::var_os("PATH").unwrap_or_default();
    let folders = env::split_paths(&path).chain([PathBuf::new()]);
    folders.map(|it| Path::new(".").join(it).join(program)).find(is_program).unwrap_or_else(|| program.into())
}
