//! The options of `sbatch`. One that is not listed here is an error.

use super::values::{self, Array, Dependency};
use crate::cluster::PARTITION;
use crate::launch::Warning;
use crate::srun::tasks_on_one_node;
use crate::{files, units};
use anyhow::{Context, Result, bail, ensure};
use std::env;
use std::ffi::OsString;
use std::num::NonZeroU32;
use std::path::PathBuf;
use tablestack_protocol::Name;
use tablestack_protocol::resources::{Amounts, Demand, GPU, check_label};

/// Submit a script as a job
#[derive(clap::Args)]
pub struct Options {
    /// Run this with sh, in place of a script
    #[arg(long, value_name = "COMMAND", allow_hyphen_values = true)]
    pub wrap: Option<String>,
    #[arg(short = 'J', long)]
    pub job_name: Option<String>,
    /// The folder to run in, which the workers must share [default: the present one]
    #[arg(short = 'D', long, value_name = "FOLDER", alias = "workdir", value_parser = files::local::<PathBuf>)]
    pub chdir: Option<PathBuf>,
    #[arg(short, long, value_name = "PATTERN", value_parser = files::stream, default_value = "/dev/null")]
    pub input: String,
    /// [default: slurm-%j.out, or slurm-%A_%a.out]
    #[arg(short, long, value_name = "PATTERN", value_parser = files::stream)]
    pub output: Option<String>,
    /// [default: the same file]
    #[arg(short, long, value_name = "PATTERN", value_parser = files::stream)]
    pub error: Option<String>,
    #[arg(long, value_parser = ["append", "truncate"], default_value = "truncate")]
    pub open_mode: String,
    /// ALL, NONE, NIL, NAME or NAME=VALUE, with commas between them
    #[arg(long, value_name = "LIST", default_value = "ALL")]
    pub export: String,
    #[arg(short, long, value_name = "INDICES", value_parser = values::array)]
    pub array: Option<Array>,
    #[arg(short, long, value_parser = values::dependency, default_value = "", hide_default_value = true)]
    pub dependency: Dependency,
    /// A job whose dependency can never be met is always cancelled
    #[arg(long, value_parser = ["yes"])]
    kill_on_invalid_dep: Option<String>,
    #[arg(short, long, value_name = "LIMIT", value_parser = units::minutes, default_value = "0")]
    pub time: u32,
    /// A signal before the time limit
    #[arg(long, value_name = "[B:]SIGNAL[@SECONDS]", value_parser = values::warning)]
    pub signal: Option<Warning>,
    /// Fail as NODE_FAIL rather than run again, if the worker is lost
    #[arg(long, overrides_with = "requeue")]
    pub no_requeue: bool,
    #[arg(long)]
    requeue: bool,
    /// Lowers the job's priority, by up to 100
    #[arg(long, num_args = 0..=1, require_equals = true, default_value = "0", default_missing_value = "100")]
    pub nice: i32,

    #[arg(short, long, value_name = "COUNT", overrides_with = "cpus_per_gpu")]
    pub cpus_per_task: Option<NonZeroU32>,
    #[arg(long, value_name = "COUNT")]
    pub cpus_per_gpu: Option<NonZeroU32>,
    /// The job gets the CPUs of so many tasks, on one worker
    #[arg(short, long, value_name = "COUNT")]
    ntasks: Option<NonZeroU32>,
    /// The same, or with --ntasks a limit on those
    #[arg(long, value_name = "COUNT", visible_alias = "tasks-per-node")]
    pub ntasks_per_node: Option<NonZeroU32>,
    #[arg(long, value_name = "COUNT")]
    pub ntasks_per_gpu: Option<NonZeroU32>,
    /// A job has one machine
    #[arg(short = 'N', long, value_parser = one_node)]
    nodes: Option<()>,
    #[arg(long, value_name = "SIZE", value_parser = units::megabytes, overrides_with_all = ["mem_per_cpu", "mem_per_gpu"])]
    pub mem: Option<u32>,
    #[arg(long, value_name = "SIZE", value_parser = units::megabytes, overrides_with = "mem_per_gpu")]
    pub mem_per_cpu: Option<u32>,
    #[arg(long, value_name = "SIZE", value_parser = units::megabytes)]
    pub mem_per_gpu: Option<u32>,
    #[arg(short = 'G', long, value_name = "COUNT")]
    pub gpus: Option<String>,
    #[arg(long, value_name = "COUNT")]
    pub gpus_per_node: Option<String>,
    #[arg(long, value_name = "COUNT")]
    pub gpus_per_task: Option<String>,
    /// Resources of the worker, such as gpu:2
    #[arg(long, value_name = "LIST")]
    gres: Option<String>,
    /// The same: a licence is a resource of the worker
    #[arg(short = 'L', long, value_name = "LIST")]
    licenses: Option<String>,
    /// Labels that the worker must have, with & between them
    #[arg(short = 'C', long, value_name = "LABELS")]
    constraint: Option<String>,

    /// Only shown. Every job may run on every worker
    #[arg(short, long, default_value = PARTITION)]
    pub partition: String,
    /// Only shown
    #[arg(short = 'A', long)]
    pub account: Option<String>,
    /// Only shown
    #[arg(long)]
    pub comment: Option<String>,
    /// Print only the job's number
    #[arg(long)]
    pub parsable: bool,
    #[arg(short = 'Q', long)]
    pub quiet: bool,
    /// Return when the job has ended, with its exit code
    #[arg(short = 'W', long)]
    pub wait: bool,
    #[command(flatten)]
    ignored: Ignored,
    /// The script and its arguments [default: standard input]
    #[arg(trailing_var_arg = true)]
    pub script: Vec<OsString>,
}

/// Declares options that a job can do without. Each one that is given draws a warning.
macro_rules! ignored {
    ($($field:ident $(($($setting:tt)*))?,)*) => {
        #[derive(clap::Args)]
        #[command(next_help_heading = "Options that have no effect", about = None)]
        struct Ignored {
            $(#[arg(long, $($($setting)*)?)] $field: Option<String>,)*
        }

        impl Ignored {
            fn given(&self) -> impl Iterator<Item = String> {
                let all = [$((stringify!($field), &self.$field),)*].into_iter();
                all.filter(|(_, value)| value.as_ref().is_some_and(|it| !it.is_empty())).map(|(name, _)| name.replace('_', "-"))
            }
        }
    };
}

ignored! {
    clusters(short = 'M'),
    distribution(short = 'm'),
    exclude(short = 'x'),
    exclusive(num_args = 0..=1, require_equals = true, default_missing_value = "yes"),
    get_user_env(num_args = 0..=1, require_equals = true, default_missing_value = "yes"),
    hint,
    mail_type,
    mail_user,
    ntasks_per_core,
    prefer,
    qos(short = 'q'),
    reservation,
    threads_per_core,
    time_min,
    tmp,
    wckey,
}

fn one_node(text: &str) -> Result<(), &'static str> {
    (text == "1" || text.starts_with("1-")).then_some(()).ok_or("a job cannot span machines")
}

/// The options that `SBATCH_` variables stand for. Those beat a script's options, and yield to the command line's.
pub fn of_variables() -> Vec<OsString> {
    let option = |(name, value): (OsString, OsString)| {
        let name = name.to_str()?.strip_prefix("SBATCH_")?.to_lowercase().replace('_', "-");
        let name = match &*name {
            "timelimit" => "time",
            "mem-per-node" => "mem",
            "array-inx" => "array",
            "requeue" | "no-requeue" | "wait" => return Some(format!("--{name}").into()),
            "account" | "constraint" | "error" | "export" | "gpus" | "gpus-per-node" | "gpus-per-task"
            | "gres" | "cpus-per-gpu" | "input" | "job-name" | "mem-per-cpu" | "mem-per-gpu"
            | "open-mode" | "output" | "partition" | "signal" => &name,
            _ => {
                warn(&format!("SBATCH_{} has no effect", name.to_uppercase().replace('-', "_")));
                return None;
            }
        };
        Some([format!("--{name}").into(), value].join("=".as_ref()))
    };
    env::vars_os().filter_map(option).collect()
}

pub fn warn(text: &str) {
    eprintln!("sbatch: warning: {text}");
}

/// What each task of a job takes.
pub struct Request {
    /// `None` if no option gives their count.
    pub tasks: Option<u32>,
    pub cpus: u32,
    pub demand: Demand,
}

impl Options {
    /// Adds up the resources, and warns of whatever has no effect.
    pub fn request(&self) -> Result<Request> {
        self.ignored.given().for_each(|name| warn(&format!("--{name} has no effect")));
        if self.partition != PARTITION {
            warn("--partition does not choose workers; --constraint chooses them by their labels");
        }
        if self.mem == Some(0) {
            warn("--mem=0 sets no limit, and reserves no memory");
        }

        let mut demand = Demand::default();
        let as_gpus = |count: &Option<String>| {
            Some(format!("{GPU}:{}", count.as_ref()?.replace(',', &format!(",{GPU}:"))))
        };
        let asked = tasks_on_one_node(self.ntasks, self.ntasks_per_node)?.map(NonZeroU32::get);
        let count = |list: &Option<String>| list.as_ref()?.rsplit(':').next()?.parse::<u32>().ok();
        let by_gpus =
            count(&self.gpus).zip(count(&self.gpus_per_task)).and_then(|(all, each)| all.checked_div(each));
        let asked = asked.or(by_gpus.filter(|&it| it > 0));
        let tasks = asked.unwrap_or(1);
        let gres = self.gres.clone().filter(|it| it != "none");
        let lists = [gres, self.licenses.clone(), as_gpus(&self.gpus), as_gpus(&self.gpus_per_node)];
        for (list, times) in
            lists.into_iter().map(|it| (it, 1)).chain([(as_gpus(&self.gpus_per_task), tasks)])
        {
            let mut listed = Amounts::default();
            for item in list.iter().flat_map(|list| list.split(',')) {
                let (name, has_type, count) =
                    values::counted(item).map_err(anyhow::Error::msg).context(item.to_owned())?;
                if has_type {
                    warn(&format!(
                        "the type in {item} has no effect; --constraint chooses workers by their labels"
                    ));
                }
                let resources = [(name, count.saturating_mul(times))].into();
                listed = listed.plus(&Amounts { resources, ..Amounts::NONE });
            }
            demand.amounts = demand.amounts.at_least(&listed);
        }
        for label in self.constraint.iter().flat_map(|it| it.split('&')).filter(|it| !it.is_empty()) {
            if check_label(label).is_err() {
                bail!("--constraint takes labels with & between them, and {label} is no label");
            }
            demand.labels.insert(Name::from(label));
        }

        let gpus = demand.amounts.count(GPU);
        let per_gpu = |count: Option<NonZeroU32>| count.map(|it| it.get().saturating_mul(gpus.max(1)));
        let tasks = per_gpu(self.ntasks_per_gpu).unwrap_or(tasks);
        ensure!(
            asked.is_none_or(|asked| asked == tasks),
            "--ntasks-per-gpu makes {tasks} tasks, against --ntasks"
        );
        let cpus = tasks.saturating_mul(self.cpus_per_task.map_or(1, NonZeroU32::get));
        let cpus = cpus.max(per_gpu(self.cpus_per_gpu).unwrap_or(1));
        let by_cpus = self.mem_per_cpu.map(|size| size.saturating_mul(cpus));
        let by_gpus = self.mem_per_gpu.map(|size| size.saturating_mul(gpus));
        demand.amounts.memory_mb = self.mem.or(by_cpus).or(by_gpus).unwrap_or(0);
        demand.max_memory_mb = demand.amounts.memory_mb;
        Ok(Request { tasks: asked.or(self.ntasks_per_gpu.map(|_| tasks)), cpus, demand })
    }
}
