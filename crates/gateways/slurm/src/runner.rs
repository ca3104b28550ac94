//! The program of each job's task. It starts the script as Slurm would, keeps its time limit, and says how it ended.

use crate::cluster::CLUSTER_NAME;
use crate::launch::{Launch, PIECE, Warning};
use crate::record::Record;
use crate::status::{State, Status};
use crate::units;
use anyhow::{Context, Result};
use nix::sys::signal::{Signal, kill, killpg};
use nix::sys::stat::{Mode, umask};
use nix::unistd::{Pid, getpgid};
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{OpenOptionsExt, symlink};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{env, thread};

/// The time between SIGTERM and SIGKILL, at the time limit.
pub const KILL_WAIT: Duration = Duration::from_secs(30);
/// Marks the processes that `srun` has started.
pub const STEP_VARIABLE: &str = "SLURM_STEP_ID";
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

/// Takes the job's record, and returns the task's exit code.
pub fn run(record: &str) -> u8 {
    let (status, why) = match run_script(record) {
        Ok(status) if status.state == State::Completed => return 0,
        Ok(status) => (status, String::new()),
        Err(error) => (Status::new(State::Failed, 1, 0), format!("; {error:#}").replace('\n', " ")),
    };
    eprintln!("{status}{why}");
    // A worker would blame itself for a shell's 126 or 127, and have the script run again elsewhere.
    if matches!(status.code, 126 | 127) { 1 } else { status.exit_code() }
}

fn run_script(record: &str) -> Result<Status> {
    let (record, launch): (Record, _) = (serde_json::from_str(record)?, Launch::unpack()?);
    let attempt = env::var("TABLESTACK_ATTEMPT").ok().and_then(|it| it.parse().ok()).unwrap_or(1);
    if attempt > 1 && !launch.may_requeue && may_have_started(&record, &launch) {
        return Ok(Status::new(State::NodeFail, 0, 0));
    }
    let node = rustix::system::uname().nodename().to_string_lossy().into_owned();
    let node = node.split('.').next().unwrap_or_default();

    // The task's own folder gets the script, and an `srun` that is sure to be this cluster's.
    let (script, commands) = (env::current_dir()?.join("slurm_script"), env::current_dir()?.join("bin"));
    File::options().write(true).create_new(true).mode(0o700).open(&script)?.write_all(&launch.script)?;
    fs::create_dir(&commands)?;
    symlink(env::current_exe()?, commands.join("srun"))?;

    let folder = Path::new(&launch.folder);
    env::set_current_dir(folder).with_context(|| {
        format!("{node} must share the job's folder, and cannot enter {}", folder.display())
    })?;
    umask(Mode::from_bits_truncate(launch.umask));
    let [input, output, error] = launch.streams.each_ref().map(|it| PathBuf::from(record.fill(it, node)));
    let stdin = File::open(&input).with_context(|| format!("cannot read {}", input.display()))?;
    let stdout = create(&output, launch.appends)?;
    let mut stderr = if error == output { stdout.try_clone()? } else { create(&error, launch.appends)? };

    let mut variables = variables(&record, &launch, node, attempt);
    let path = variables.entry("PATH".into()).or_insert_with(|| "/usr/bin:/bin".into());
    *path = [commands.as_os_str(), path].join(":".as_ref());
    let mut command = Command::new(script);
    command.args(&launch.arguments).env_clear().envs(variables).process_group(0);
    let child = command.stdin(stdin).stdout(stdout).stderr(stderr.try_clone()?).spawn();
    let child = child.context("cannot start the interpreter in the script's first line")?;

    let limit = Duration::from_secs(60 * u64::from(record.minutes));
    let status = supervise(child, Some(limit).filter(|it| !it.is_zero()), launch.warning)?;
    if status.state == State::Timeout {
        let (id, at) = (record.id, units::date(units::now()));
        let _ = writeln!(stderr, "*** JOB {id} ON {node} CANCELLED AT {at} DUE TO TIME LIMIT ***");
    }
    Ok(status)
}

/// A broken or draining worker uses up an attempt without starting the script. Each start makes the output file first,
/// so the absence of that file proves that none has happened, if the file is in the folder that all workers share.
fn may_have_started(record: &Record, launch: &Launch) -> bool {
    let [output, elsewhere] =
        ["a", "b"].map(|node| Path::new(&launch.folder).join(record.fill(&launch.streams[1], node)));
    let is_shared = output == elsewhere && output.starts_with(&launch.folder);
    !is_shared || fs::exists(output).unwrap_or(true)
}

fn create(path: &Path, appends: bool) -> Result<File> {
    let open = || File::options().create(true).write(true).append(appends).truncate(!appends).open(path);
    let file =
        open().or_else(|error| path.parent().map_or(Err(error), fs::create_dir_all).and_then(|()| open()));
    file.with_context(|| format!("cannot write {}", path.display()))
}

/// The worker's variables, then the submitter's, and then those that describe this job.
fn variables(record: &Record, launch: &Launch, node: &str, attempt: u32) -> BTreeMap<OsString, OsString> {
    // The worker itself may run in an allocation of a real Slurm.
    let is_stale = |name: &OsString| ["SLURM", PIECE].iter().any(|it| name.to_string_lossy().starts_with(it));
    let mut all = BTreeMap::from_iter(env::vars_os().filter(|(name, _)| !is_stale(name)));
    all.extend(launch.variables.iter().filter(|(name, _)| !LENT.iter().any(|it| name == it)).cloned());
    all.insert("PWD".into(), launch.folder.clone());

    let mut set = |names: &str, value: &dyn ToString| {
        all.extend(names.split(' ').map(|name| (name.into(), value.to_string().into())));
    };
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

/// Waits for the script, which leads a process group, and sends the signals that are due meanwhile.
fn supervise(mut script: Child, limit: Option<Duration>, warning: Option<Warning>) -> Result<Status> {
    let (group, started) = (Pid::from_raw(script.id() as i32), Instant::now());
    let (tell, ended) = mpsc::channel();
    let waiter = thread::spawn(move || (script.wait(), tell.send(())).0);
    // Once the waiter has gone, this returns at once.
    let runs_at = |time: Duration| {
        ended.recv_timeout(time.saturating_sub(started.elapsed())) == Err(mpsc::RecvTimeoutError::Timeout)
    };
    let mut is_late = false;
    if let Some(limit) = limit {
        if let Some(warning) = warning {
            // A signal at the very start would come before the script's `trap`.
            let time = limit.checked_sub(Duration::from_secs(warning.lead_seconds.into()));
            if runs_at(time.filter(|it| !it.is_zero()).unwrap_or(limit / 2)) {
                warn(group, warning);
            }
        }
        is_late = runs_at(limit);
        if is_late && killpg(group, Signal::SIGTERM).is_ok() && runs_at(limit + KILL_WAIT) {
            let _ = killpg(group, Signal::SIGKILL);
        }
    }
    let exit = waiter.join().expect("waiting does not panic")?;
    let state = match exit.success() {
        _ if is_late => State::Timeout,
        true => State::Completed,
        false => State::Failed,
    };
    Ok(Status::new(state, exit.code().unwrap_or(0) as u8, exit.signal().unwrap_or(0) as u8))
}

fn warn(script: Pid, warning: Warning) {
    let is_step = |&process: &Pid| {
        let mark = format!("{STEP_VARIABLE}=");
        let is_marked = |all: Vec<u8>| all.split(|&byte| byte == 0).any(|it| it.starts_with(mark.as_bytes()));
        getpgid(Some(process)) == Ok(script)
            && fs::read(format!("/proc/{process}/environ")).is_ok_and(is_marked)
    };
    let steps = || {
        let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
        let processes = entries.filter_map(|it| it.file_name().to_str()?.parse().ok().map(Pid::from_raw));
        processes.filter(is_step).collect()
    };
    for process in if warning.is_for_script { vec![script] } else { steps() } {
        // The process may have just ended.
        let _ = kill(process, Signal::try_from(warning.signal).ok());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn outcome(script: &str, limit_ms: u64, warning: Option<Warning>) -> Status {
        let child = Command::new("sh").args(["-c", script]).process_group(0).spawn().unwrap();
        supervise(child, Some(Duration::from_millis(limit_ms)), warning).unwrap()
    }

    #[test]
    fn a_script_is_stopped_at_its_limit() {
        assert_eq!(outcome("sleep 100", 50, None), Status::new(State::Timeout, 0, 15));
        assert_eq!(outcome("exit 127", 100_000, None), Status::new(State::Failed, 127, 0));
    }

    #[test]
    fn a_warning_for_steps_spares_the_script() {
        let warning = Warning { signal: Signal::SIGUSR1 as i32, lead_seconds: 99, is_for_script: false };
        let status = outcome("SLURM_STEP_ID=0 sleep 100; exit $?", 100_000, Some(warning));
        assert_eq!(status, Status::new(State::Failed, 128 + 10, 0));
    }
}
