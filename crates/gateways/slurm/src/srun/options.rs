//! The options of `srun`. One that is not listed here is an error.

use crate::environment::{node, number_in};
use crate::sbatch::counted;
use crate::steps::{Share, Want};
use crate::{files, units};
use anyhow::{Result, ensure};
use clap::builder::FalseyValueParser;
use std::env;
use std::ffi::OsString;
use std::num::NonZeroU32;
use std::path::PathBuf;
use tablestack_protocol::resources::GPU;

/// Run a program within the present job, once the job's other steps leave it enough CPUs, memory and GPUs
#[derive(clap::Args)]
pub struct Options {
    /// How many ranks to run [default: the job's --ntasks, or 1]
    #[arg(short, long, value_name = "COUNT")]
    ntasks: Option<NonZeroU32>,
    /// The same, or with --ntasks a limit on those
    #[arg(long, value_name = "COUNT", visible_alias = "tasks-per-node")]
    ntasks_per_node: Option<NonZeroU32>,
    /// So many ranks share each GPU
    #[arg(long, value_name = "COUNT")]
    ntasks_per_gpu: Option<NonZeroU32>,
    /// [default: the job's, or 1]
    #[arg(short, long, value_name = "COUNT", env = "SRUN_CPUS_PER_TASK")]
    pub cpus_per_task: Option<NonZeroU32>,
    #[arg(long, value_name = "COUNT")]
    cpus_per_gpu: Option<NonZeroU32>,
    /// The part of the job's memory to wait for. Only the job's own limit is enforced
    #[arg(long, value_name = "SIZE", value_parser = units::megabytes)]
    mem: Option<u32>,
    #[arg(long, value_name = "SIZE", value_parser = units::megabytes)]
    mem_per_cpu: Option<u32>,
    #[arg(long, value_name = "SIZE", value_parser = units::megabytes)]
    mem_per_gpu: Option<u32>,
    /// [default: all of the job's]
    #[arg(short = 'G', long, value_name = "COUNT", value_parser = gpus, visible_alias = "gpus-per-node")]
    gpus: Option<u32>,
    /// The same, as gpu:COUNT or none
    #[arg(long, value_name = "LIST", value_parser = gres, env = "SLURM_STEP_GRES")]
    gres: Option<u32>,
    /// Each rank sees only its own [default: the job's]
    #[arg(long, value_name = "COUNT", value_parser = gpus)]
    gpus_per_task: Option<u32>,
    /// Each rank sees all the GPUs of the step
    #[arg(long, value_parser = ["none"])]
    gpu_bind: Option<String>,
    /// Take only the CPUs that the ranks need
    #[arg(long, visible_alias = "exclusive")]
    exact: bool,
    /// Take all of the job's CPUs
    #[arg(long, conflicts_with = "exact")]
    whole: bool,
    /// Wait for no other step, and have none wait for this one
    #[arg(long, env = "SLURM_OVERLAP", value_parser = FalseyValueParser::new())]
    overlap: bool,
    /// Allow more ranks than the job has CPUs
    #[arg(short = 'O', long, env = "SLURM_OVERCOMMIT", value_parser = FalseyValueParser::new())]
    overcommit: bool,

    #[arg(short = 'D', long, value_name = "FOLDER", value_parser = files::local::<PathBuf>)]
    pub chdir: Option<PathBuf>,
    /// ALL, NONE, NAME or NAME=VALUE, with commas between them
    #[arg(long, value_name = "LIST", default_value = "ALL")]
    pub export: String,
    /// A file for each rank to read, or none [default: standard input]
    #[arg(short, long, value_name = "PATTERN", value_parser = stream, env = "SRUN_INPUT")]
    pub input: Option<String>,
    /// [default: standard output]
    #[arg(short, long, value_name = "PATTERN", value_parser = stream, env = "SRUN_OUTPUT")]
    pub output: Option<String>,
    /// [default: the file of --output, or standard error]
    #[arg(short, long, value_name = "PATTERN", value_parser = stream, env = "SRUN_ERROR")]
    pub error: Option<String>,
    /// [default: the job's]
    #[arg(long, value_parser = ["append", "truncate"])]
    pub open_mode: Option<String>,
    /// Begin each line with its rank
    #[arg(short, long, env = "SLURM_LABELIO", value_parser = FalseyValueParser::new())]
    pub label: bool,
    /// Pass on what the ranks print at once, and not by whole lines, unless they have labels
    #[arg(short, long)]
    pub unbuffered: bool,
    #[arg(short, long, value_name = "LIMIT", value_parser = units::minutes, default_value = "0")]
    pub time: u32,
    /// Kill all ranks when one fails
    #[arg(short = 'K', long, num_args = 0..=1, require_equals = true, default_missing_value = "1", value_name = "0|1")]
    #[arg(env = "SLURM_KILL_BAD_EXIT", hide_possible_values = true, value_parser = FalseyValueParser::new())]
    kill_on_bad_exit: Option<bool>,
    // The parser reads `-K0` and `-K1` as two options each.
    #[arg(short = '0', hide = true, requires = "kill_on_bad_exit")]
    zero: bool,
    #[arg(short = '1', hide = true, requires = "kill_on_bad_exit")]
    one: bool,
    /// Do not say that the step waits
    #[arg(short = 'Q', long)]
    pub quiet: bool,

    #[command(flatten)]
    idle: Idle,
    #[arg(required = true, trailing_var_arg = true, help_heading = "Arguments")]
    pub command: Vec<OsString>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Options that have no effect", about = None)]
struct Idle {
    #[arg(short = 'N', long, value_parser = ["1", "1-1"])]
    nodes: Option<String>,
    #[arg(short = 'w', long, value_name = "NODE")]
    nodelist: Option<String>,
    #[arg(short = 'm', long)]
    distribution: Option<String>,
    #[arg(long, alias = "cpu_bind")]
    cpu_bind: Option<String>,
    #[arg(long)]
    hint: Option<String>,
    #[arg(long)]
    threads_per_core: Option<String>,
    #[arg(short = 'J', long)]
    job_name: Option<String>,
    #[arg(long, value_parser = ["none"])]
    mpi: Option<String>,
    #[arg(short, long, action = clap::ArgAction::Count)]
    verbose: u8,
}

/// The pattern that leaves a stream as `srun` has it.
pub const INHERITED: &str = "all";

fn stream(text: &str) -> Result<String, String> {
    match text {
        "none" => Ok("/dev/null".into()),
        _ if text.parse::<u32>().is_ok() => {
            Err("a rank's number is not supported; give a pattern with %t".into())
        }
        _ => files::local(text),
    }
}

/// Such as `2` or `a100:2`.
fn gpus(list: &str) -> Result<u32, String> {
    gres(&format!("{GPU}:{}", list.replace(',', &format!(",{GPU}:"))))
}

fn gres(list: &str) -> Result<u32, String> {
    let mut items = list.split(',').filter(|it| !it.eq_ignore_ascii_case("none")).map(counted);
    items.try_fold(0, |sum: u32, item| match item? {
        (name, _, count) if name == GPU => Ok(sum.saturating_add(count)),
        _ => Err("steps can share out only GPUs; leave the other resources to sbatch".into()),
    })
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

/// The most ranks of one step, as in Slurm.
const MOST_OVERCOMMITTED: u32 = 512;

/// Which of a step's GPUs a rank sees.
#[derive(Clone, Copy)]
pub enum Binding {
    /// The step has not named any, so its variables stay as they are.
    Untouched,
    All,
    PerRank(u32),
    RanksPerGpu(u32),
}

/// What a step takes of its job.
pub struct Shape {
    pub ranks: u32,
    pub cpus_per_rank: u32,
    pub takes: Want,
    pub overlaps: bool,
    pub binding: Binding,
}

impl Options {
    pub fn kills_on_bad_exit(&self) -> bool {
        self.kill_on_bad_exit == Some(true) && !self.zero
    }

    /// What the options leave open comes from the job's variables. It is an error if the job could never fit the step.
    pub fn shape(&self, job: &Share) -> Result<Shape> {
        self.idle.check()?;
        let ranks = tasks_on_one_node(self.ntasks, self.ntasks_per_node)?.map(NonZeroU32::get);
        let (named, all_gpus) = (self.gpus.max(self.gres), job.gpus.len() as u32);
        let by_gpus = match (self.ntasks_per_gpu, named.zip(self.gpus_per_task)) {
            (Some(each), _) => Some(each.get().saturating_mul(named.unwrap_or(all_gpus))),
            (None, counts) => counts.and_then(|(all, each)| all.checked_div(each)),
        };
        let ranks = ranks.or(by_gpus).or(number_in("SLURM_NTASKS")).unwrap_or(1).max(1);

        let (gpus, binding) = self.gpus_of(ranks, all_gpus);
        ensure!(
            gpus <= all_gpus,
            "Invalid generic resource (gres) specification: the job has {all_gpus} GPUs"
        );

        let for_gpus = |each: u32| Some(each.saturating_mul(gpus) / ranks).filter(|&it| it > 0);
        let asked =
            self.cpus_per_task.map(NonZeroU32::get).or(self.cpus_per_gpu.and_then(|it| for_gpus(it.get())));
        // A task of `tablestack exec` is like a job of one rank.
        let takes_all = self.whole || !self.exact && env::var_os("SLURM_JOB_ID").is_none();
        let of_job = number_in("SLURM_CPUS_PER_TASK").or(number_in("SLURM_CPUS_PER_GPU").and_then(for_gpus));
        let usual = if takes_all { job.cpus } else { of_job.unwrap_or(1) };
        let cpus_per_rank = asked.unwrap_or(usual.min(job.cpus / ranks).max(1));
        let needed = ranks.saturating_mul(cpus_per_rank);
        ensure!(
            needed <= job.cpus || self.overcommit && ranks <= MOST_OVERCOMMITTED,
            "More processors requested than permitted: the job has {}",
            job.cpus
        );
        let cpus = if self.whole { job.cpus } else { needed.min(job.cpus) };

        let by_cpus = self.mem_per_cpu.map(|each| each.saturating_mul(cpus));
        let asked = self.mem.or(by_cpus).or(self.mem_per_gpu.map(|each| each.saturating_mul(gpus)));
        let usual =
            number_in::<u32>("SLURM_MEM_PER_CPU").unwrap_or(0).saturating_mul(cpus).min(job.memory_mb);
        // A job without a limit has nothing to share out.
        let memory_mb = if job.memory_mb == 0 { 0 } else { asked.unwrap_or(usual) };
        ensure!(
            memory_mb <= job.memory_mb,
            "Memory specification can not be satisfied: the job has {} MB",
            job.memory_mb
        );
        Ok(Shape {
            ranks,
            cpus_per_rank,
            takes: Want { cpus, memory_mb, gpus },
            overlaps: self.overlap,
            binding,
        })
    }

    fn gpus_of(&self, ranks: u32, all: u32) -> (u32, Binding) {
        let named = self.gpus.max(self.gres);
        let of_job = || gpus(&env::var("SLURM_GPUS_PER_TASK").ok()?).ok();
        let (count, binding) = match (self.gpus_per_task, self.ntasks_per_gpu.map(NonZeroU32::get)) {
            (Some(each), _) => (each.saturating_mul(ranks), Binding::PerRank(each)),
            (None, Some(each)) => (ranks.div_ceil(each), Binding::RanksPerGpu(each)),
            _ if let Some(each) =
                of_job().filter(|it| named.is_none_or(|all| all == it.saturating_mul(ranks))) =>
            {
                (each.saturating_mul(ranks), Binding::PerRank(each))
            }
            _ if let Some(count) = named => (count, Binding::All),
            _ if let Some(each @ 1..) = number_in("SLURM_NTASKS_PER_GPU").filter(|_| all > 0) => {
                (ranks.div_ceil(each), Binding::RanksPerGpu(each))
            }
            _ => return (all, Binding::Untouched),
        };
        (count.max(named.unwrap_or(0)), if self.gpu_bind.is_some() { Binding::All } else { binding })
    }
}

impl Idle {
    fn check(&self) -> Result<()> {
        let own = node();
        let is_own = |name: &String| name.split('.').next() == Some(&own) && !name.contains(',');
        ensure!(
            self.nodelist.as_ref().is_none_or(is_own),
            "--nodelist may name only the job's machine, {own}"
        );
        if self.cpu_bind.as_ref().is_some_and(|it| !["q", "quiet", "no", "none"].contains(&&**it)) {
            eprintln!("srun: warning: --cpu-bind has no effect");
        }
        Ok(())
    }
}
