//! The variables of a job's script.

use crate::cluster::CLUSTER_NAME;
use crate::launch::{Launch, PIECE};
use crate::record::Record;
use crate::units;
use std::collections::BTreeMap;
use std::env;
use std::ffi::{OsStr, OsString};

/// The worker's values of these describe what it has lent to the job, so the submitter's do not replace them.
const LENT: [&str; 7] = [
    "CUDA_VISIBLE_DEVICES",
    "TABLESTACK_GPUS",
    "TABLESTACK_MEMORY_MB",
    "TABLESTACK_SLOTS",
    "TABLESTACK_TASK",
    "TABLESTACK_ATTEMPT",
    "TMPDIR",
];
/// These libraries obey `OMP_NUM_THREADS` unless their own variable is set. Others never read it.
const OVERRULING: [&str; 3] = ["OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "NUMEXPR_NUM_THREADS"];
/// Lists the counts of threads that the worker has set for this job.
const DEFAULTS: &str = "TABLESTACK_SLURM_DEFAULTS";
/// How the names begin that describe a job or a step, after `SLURM`.
const DESCRIPTIONS: &str = "D_ _ARRAY_ _CLUSTER_NAME _CPUS_ _GPUS _JOB _LOCALID _MEM_PER_ _NNODES _NODE _NPROCS _NTASKS \
    _PROCID _RESTART_ _RLIMIT_ _STEP _SUBMIT_ _TASKS_";

/// The worker's variables, then the submitter's, and then those that describe this job.
pub fn variables(record: &Record, launch: &Launch, node: &str, attempt: u32) -> BTreeMap<OsString, OsString> {
    // The worker itself may run in an allocation of a real Slurm.
    let is_stale = |name: &OsString| ["SLURM", PIECE].iter().any(|it| name.to_string_lossy().starts_with(it));
    let mut all = BTreeMap::from_iter(env::vars_os().filter(|(name, _)| !is_stale(name)));
    // The worker has set the counts of threads to the job's CPUs. None may overrule the submitter's count.
    let is_exported = |name: &str| launch.variables.iter().any(|(it, _)| it == name);
    let is_default = |name: &OsStr, value: &OsStr| {
        name.to_str().is_some_and(|name| name.ends_with("_THREADS") && !is_exported(name))
            && *value == *record.cpus.to_string()
    };
    let overrules = |name: &OsStr| is_exported("OMP_NUM_THREADS") && OVERRULING.iter().any(|it| name == *it);
    all.retain(|name, value| !(overrules(name) && is_default(name, value)));
    let defaults = all.iter().filter(|(name, value)| is_default(name, value));
    let defaults = Vec::from_iter(defaults.map(|(name, value)| assignment(name, value))).join(" ");
    all.extend(launch.variables.iter().filter(|(name, _)| !LENT.iter().any(|it| name == it)).cloned());
    all.insert("PWD".into(), launch.folder.clone());

    let mut set = |names: &str, value: &dyn ToString| {
        all.extend(names.split(' ').map(|name| (name.into(), value.to_string().into())));
    };
    set(DEFAULTS, &defaults);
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
pub fn describes_the_job(name: &OsStr, value: &OsStr) -> bool {
    let text = name.to_string_lossy();
    text.starts_with(PIECE)
        || text
            .strip_prefix("SLURM")
            .is_some_and(|rest| DESCRIPTIONS.split(' ').any(|it| rest.starts_with(it)))
        || env::var(DEFAULTS).is_ok_and(|all| all.split(' ').any(|it| it == assignment(name, value)))
}

fn assignment(name: &OsStr, value: &OsStr) -> String {
    format!("{}={}", name.display(), value.display())
}
