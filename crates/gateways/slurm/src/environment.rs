//! The variables of a job's script, and of its steps.

use crate::cluster::CLUSTER_NAME;
use crate::launch::{Launch, PIECE};
use crate::record::Record;
use crate::units;
use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::str::FromStr;
use std::{env, mem};

pub type Variables = BTreeMap<OsString, OsString>;

/// Each lists the GPUs that a program may use.
pub const GPU_LISTS: [&str; 2] = ["CUDA_VISIBLE_DEVICES", "TABLESTACK_GPUS"];
/// The worker's values of these describe what it has lent to the job, so the submitter's do not replace them.
const LENT: [&str; 7] = [
    GPU_LISTS[0],
    GPU_LISTS[1],
    "TABLESTACK_MEMORY_MB",
    "TABLESTACK_SLOTS",
    "TABLESTACK_TASK",
    "TABLESTACK_ATTEMPT",
    "TMPDIR",
];
/// Set for a job that does not get all of its submitter's variables. Slurm gives such a job those of a login.
const WANTS_LOGIN: &str = "SLURM_GET_USER_ENV";
/// The worker's values of these stand in for a login's.
const LOGIN: [&str; 6] = ["HOME", "LANG", "LOGNAME", "PATH", "SHELL", "USER"];
const THREADS: &str = "OMP_NUM_THREADS";
/// These libraries obey `OMP_NUM_THREADS` unless their own variable is set.
const OVERRULING: [&str; 3] = ["OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "NUMEXPR_NUM_THREADS"];
/// These never read it.
const INDEPENDENT: [&str; 3] = ["NUMBA_NUM_THREADS", "RAYON_NUM_THREADS", "POLARS_MAX_THREADS"];
/// Lists the counts of threads that the cluster has set, as `NAME=COUNT`.
const DEFAULTS: &str = "TABLESTACK_SLURM_DEFAULTS";
/// How the names begin that describe a job or a step, after `SLURM`.
const DESCRIPTIONS: &str = "D_ _ARRAY_ _CLUSTER_NAME _CPUS_ _GET_USER_ENV _GPUS _GTIDS _JOB _LOCALID _MEM_PER_ _NNODES \
    _NODE _NPROCS _NTASKS _OPEN_MODE _PROCID _RESTART_ _RLIMIT_ _STEP _SUBMIT_ _TASKS_";

pub fn number_in<T: FromStr>(variable: &str) -> Option<T> {
    env::var(variable).ok()?.parse().ok()
}

/// This machine's short name.
pub fn node() -> String {
    rustix::system::uname().nodename().to_string_lossy().split('.').next().unwrap_or_default().into()
}

/// Takes names with spaces between them.
pub fn set(all: &mut Variables, names: &str, value: &dyn ToString) {
    all.extend(names.split(' ').map(|name| (name.into(), value.to_string().into())));
}

/// The value of `--export`.
pub struct Export {
    all: bool,
    is_nil: bool,
    named: Variables,
}

impl Export {
    pub fn parse(list: &str) -> Export {
        // Quotes keep a comma within a value.
        let (mut items, mut item, mut quote) = (Vec::new(), String::new(), None);
        for letter in list.chars() {
            match letter {
                _ if quote == Some(letter) => quote = None,
                '\'' | '"' if quote.is_none() && item.ends_with('=') => quote = Some(letter),
                ',' if quote.is_none() => items.push(mem::take(&mut item)),
                _ => item.push(letter),
            }
        }
        items.push(item);
        let variable = |item: &String| match item.split_once('=') {
            Some((name, value)) => Some((name.into(), value.into())),
            None => env::var_os(item).map(|value| (item.into(), value)),
        };
        let has = |word| items.iter().any(|item| item.eq_ignore_ascii_case(word));
        Export { all: has("ALL"), is_nil: has("NIL"), named: items.iter().filter_map(variable).collect() }
    }

    /// The variables of this process that travel with a job. Those named `SLURM_` always do.
    pub fn for_job(self) -> Variables {
        // A job that is submitted by another must not take that job's description for its own.
        let is_nested = env::var_os("SLURM_JOB_ID").is_some();
        let travels = |(name, value): &(OsString, OsString)| {
            (self.all || begins_with(name, "SLURM_")) && !(is_nested && describes_the_job(name, value))
        };
        let login = (!self.all && !self.is_nil).then(|| (WANTS_LOGIN.into(), "1".into()));
        env::vars_os().filter(travels).chain(self.named).chain(login).collect()
    }

    /// The variables of this process that a step's ranks get.
    pub fn for_step(self) -> Variables {
        let is_the_jobs =
            |name: &OsStr| is_lent(name) || begins_with(name, "SLURM") || begins_with(name, PIECE);
        env::vars_os().filter(|(name, _)| self.all || is_the_jobs(name)).chain(self.named).collect()
    }
}

fn begins_with(name: &OsStr, beginning: &str) -> bool {
    name.as_encoded_bytes().starts_with(beginning.as_bytes())
}

fn is_lent(name: &OsStr) -> bool {
    LENT.iter().any(|it| name == *it)
}

/// Replaces the counts of threads that the cluster has set for the present job.
pub fn set_threads(all: &mut Variables, cpus: u32) {
    all.retain(|name, value| !is_default(name, value));
    add_threads(all, cpus);
}

/// Has libraries start a thread for each of so many CPUs, unless the user has set their counts.
fn add_threads(all: &mut Variables, cpus: u32) {
    // No count may overrule the user's.
    let overruling = if all.contains_key(OsStr::new(THREADS)) { &[][..] } else { &OVERRULING };
    let names = [THREADS].iter().chain(overruling).chain(&INDEPENDENT);
    let missing = Vec::from_iter(names.filter(|name| !all.contains_key(OsStr::new(name))));
    missing.iter().for_each(|name| set(all, name, &cpus));
    set(all, DEFAULTS, &Vec::from_iter(missing.iter().map(|name| format!("{name}={cpus}"))).join(" "));
}

/// The submitter's variables, what the worker has lent, and those that describe this job.
pub fn variables(record: &Record, launch: &Launch, node: &str, attempt: u32) -> Variables {
    let of_worker =
        |names: &'static [&str]| names.iter().filter_map(|it| Some((it.into(), env::var_os(it)?)));
    let wants_login = launch.variables.iter().any(|(name, _)| name == WANTS_LOGIN);
    let mut all = Variables::from_iter(of_worker(if wants_login { &LOGIN } else { &[] }));
    // The elements of an array that share out keys by Python's `hash` must agree on each key's hash.
    all.insert("PYTHONHASHSEED".into(), "0".into());
    all.extend(launch.variables.iter().filter(|(name, _)| !is_lent(name)).cloned());
    all.extend(of_worker(&LENT));
    all.insert("PWD".into(), launch.folder.clone());
    add_threads(&mut all, record.cpus);

    let mut set = |names: &str, value: &dyn ToString| set(&mut all, names, value);
    set("ENVIRONMENT", &"BATCH");
    set("HOSTNAME", &rustix::system::uname().nodename().to_string_lossy());
    set("SLURM_JOB_ID SLURM_JOBID", &record.number);
    set("SLURM_JOB_NAME", &record.name);
    set("SLURM_JOB_USER", &record.user);
    set("SLURM_JOB_PARTITION", &record.partition);
    set("SLURM_CLUSTER_NAME", &CLUSTER_NAME);
    set("SLURM_CPUS_ON_NODE SLURM_JOB_CPUS_PER_NODE", &record.cpus);
    set("SLURM_JOB_NUM_NODES SLURM_NNODES", &1);
    set("SLURM_JOB_NODELIST SLURM_NODELIST SLURMD_NODENAME", &node);
    set("SLURM_NODEID SLURM_PROCID SLURM_LOCALID", &0);
    set("SLURM_JOB_START_TIME", &units::now());
    if record.minutes > 0 {
        set("SLURM_JOB_END_TIME", &(units::now() + 60 * i64::from(record.minutes)));
    }
    if let Some(index) = record.id.1 {
        set("SLURM_ARRAY_JOB_ID", &record.id.0);
        set("SLURM_ARRAY_TASK_ID", &index);
    }
    if record.gpus > 0 {
        set("SLURM_GPUS_ON_NODE", &record.gpus);
        set("SLURM_JOB_GPUS", &env::var("TABLESTACK_GPUS").unwrap_or_default());
    }
    if attempt > 1 {
        set("SLURM_RESTART_COUNT", &(attempt - 1));
    }
    all
}

/// Whether the present job has this variable from the cluster, rather than from its user.
fn describes_the_job(name: &OsStr, value: &OsStr) -> bool {
    let text = name.to_string_lossy();
    text.starts_with(PIECE)
        || text
            .strip_prefix("SLURM")
            .is_some_and(|rest| DESCRIPTIONS.split(' ').any(|it| rest.starts_with(it)))
        || is_default(name, value)
}

/// Whether it is a count of threads that the cluster has set for the present job, or a worker for its program.
fn is_default(name: &OsStr, value: &OsStr) -> bool {
    match env::var(DEFAULTS) {
        Ok(all) => all.split(' ').any(|it| it == format!("{}={}", name.display(), value.display())),
        Err(_) => {
            [THREADS].iter().chain(&OVERRULING).chain(&INDEPENDENT).any(|it| name == *it)
                && env::var_os("TABLESTACK_SLOTS").is_some_and(|slots| slots == value)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quoted_value_may_have_commas() {
        let expected =
            [("A", "1,2"), ("B", "it's"), ("C", "")].map(|(name, value)| (name.into(), value.into()));
        assert_eq!(Export::parse("NONE,A='1,2',B=it's,C=,").named, expected.into());
    }
}
