//! The program of each job's task. It starts the script as Slurm would, keeps its time limit, and says how it ended.

use crate::environment::{self, variables};
use crate::files::{self, Writer};
use crate::launch::{Launch, Warning};
use crate::record::Record;
use crate::status::{State, Status};
use crate::steps::{self, Register};
use crate::units;
use anyhow::{Context, Result, bail};
use nix::errno::Errno;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::{Signal, kill, killpg};
use nix::sys::stat::{Mode, umask};
use nix::unistd::{AccessFlags, Pid, access, getpgid};
use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, symlink};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::Path;
use std::process::{self, Child, Command};
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{env, thread};
use tablestack_protocol::programs::FENCED_VARIABLE;
use tablestack_protocol::tasks::Terms;

/// The time between SIGTERM and SIGKILL, at the time limit.
pub const KILL_WAIT: Duration = Duration::from_secs(30);

/// Takes the job's record, and returns the task's exit code.
pub fn run(record: &str) -> u8 {
    let status = match run_script(record) {
        Ok(status) if status.state == State::Completed => return 0,
        Ok(status) => status,
        Err(error) => {
            eprintln!("{}; {}", Status::new(State::Failed, 1, 0), format!("{error:#}").replace('\n', " "));
            // Another worker may be able to start a sound job.
            return if error.is::<Mistake>() { 1 } else { Terms::NOT_BEGUN };
        }
    };
    eprintln!("{status}");
    match status {
        // A worker would blame itself for a shell's 126 or 127, and have the script run again elsewhere.
        Status { code: 126 | 127, .. } => 1,
        // A worker that is being stopped must see that a signal has ended the script.
        Status { state: State::Failed, signal: 1.., .. } => 128 + status.signal,
        _ => status.exit_code(),
    }
}

/// The job names a file that cannot be used, or has a step that cannot start. It is tried on no other worker.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Mistake(String);

/// For a failure to use a path that the job has named. A disk's error, or a lack of something, is no mistake of the job's.
fn cannot(what: String) -> impl FnOnce(io::Error) -> anyhow::Error {
    use Errno::*;
    move |error| match error.raw_os_error().map(Errno::from_raw) {
        Some(ENOENT | ENOTDIR | EISDIR | EEXIST | EACCES | EPERM | ELOOP | ENAMETOOLONG | ENOEXEC) => {
            Mistake(format!("cannot {what}: {error}")).into()
        }
        _ => anyhow::Error::new(error).context(format!("cannot {what}")),
    }
}

/// An error other than a [`Mistake`] means that the script has not started.
fn run_script(record: &str) -> Result<Status> {
    let (record, launch): (Record, _) = (serde_json::from_str(record)?, Launch::unpack()?);
    let attempt = env::var("TABLESTACK_ATTEMPT").ok().and_then(|it| it.parse().ok()).unwrap_or(1);
    if attempt > 1 && !launch.may_be_repeated {
        return Ok(Status::new(State::NodeFail, 0, 0));
    }
    let node = &environment::node();

    // The task's own folder gets the script, and an `srun` that is sure to be this cluster's.
    let own_folder = env::current_dir()?;
    let [script, commands, register] = ["slurm_script", "bin", "steps"].map(|name| own_folder.join(name));
    File::options().write(true).create_new(true).mode(0o700).open(&script)?.write_all(&launch.script)?;
    access(&script, AccessFlags::X_OK).context("the worker's --scratch must allow execution")?;
    [&commands, &register].into_iter().try_for_each(fs::create_dir)?;
    // The binary may have been installed anew.
    let binary = env::current_exe().ok().filter(|path| path.exists());
    symlink(binary.unwrap_or_else(|| format!("/proc/{}/exe", process::id()).into()), commands.join("srun"))?;

    let folder = Path::new(&launch.folder);
    env::set_current_dir(folder).with_context(|| {
        format!("{node} must share the job's folder, and cannot enter {}", folder.display())
    })?;
    umask(Mode::from_bits_truncate(launch.umask));
    let writer = Writer { node, restarts: attempt - 1, ..Writer::default() };
    let [input, output, error] = launch.streams.each_ref().map(|it| files::fill(it, &record, writer));
    let stdin = File::open(&input).map_err(cannot(format!("read {}", input.display())))?;
    let create = |path: &Path| {
        files::create(path, launch.appends).map_err(cannot(format!("write {}", path.display())))
    };
    let stdout = create(&output)?;
    let mut stderr = if error == output { stdout.try_clone()? } else { create(&error)? };
    if is_fenced(folder)? {
        let why = format!(
            "{node} refuses user namespaces, so a job could not read the files that it makes in {}, which holds the \
             worker's credentials or lies above them; run it in another folder, such as a subfolder",
            folder.display()
        );
        let _ = writeln!(stderr, "{why}");
        bail!(why);
    }

    let mut variables = variables(&record, &launch, node, attempt);
    let path = variables.entry("PATH".into()).or_insert_with(|| "/usr/bin:/bin".into());
    *path = [commands.as_os_str(), path].join(":".as_ref());
    variables.insert(steps::REGISTER.into(), register.clone().into());
    if let Some(stack) =
        variables.get(OsStr::new("SLURM_RLIMIT_STACK")).and_then(|it| it.to_str()?.parse().ok())
    {
        let (_, most) = getrlimit(Resource::RLIMIT_STACK)?;
        setrlimit(Resource::RLIMIT_STACK, most.min(stack), most)?;
    }
    let mut command = Command::new(script);
    command.args(&launch.arguments).env_clear().envs(variables).process_group(0);
    let child = command.stdin(stdin).stdout(stdout).stderr(stderr.try_clone()?).spawn();
    let child = child.map_err(cannot("start the interpreter in the script's first line".into()))?;

    let (limit, register) = (Duration::from_secs(60 * u64::from(record.minutes)), Register(register));
    let status = supervise(child, Some(limit).filter(|it| !it.is_zero()), launch.warning, &register);
    if status.state == State::Timeout {
        let (id, at) = (record.id, units::date(units::now()));
        let _ = writeln!(stderr, "*** JOB {id} ON {node} CANCELLED AT {at} DUE TO TIME LIMIT ***");
    }
    if let Some(why) = register.unstarted().filter(|_| status.state == State::Completed) {
        let why = format!("a step could not start: {why}");
        let _ = writeln!(stderr, "*** JOB {} FAILED, though its script exited with 0: {why} ***", record.id);
        bail!(Mistake(why));
    }
    Ok(status)
}

fn is_fenced(folder: &Path) -> io::Result<bool> {
    let Ok(fenced) = env::var(FENCED_VARIABLE) else { return Ok(false) };
    let found = folder.metadata()?;
    Ok(fenced.split(' ').any(|word| word == format!("{}:{}", found.dev(), found.ino())))
}

/// Waits for the script, which leads a process group, and sends the signals that are due meanwhile.
fn supervise(
    mut script: Child,
    limit: Option<Duration>,
    warning: Option<Warning>,
    register: &Register,
) -> Status {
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
                for process in if warning.is_for_script { vec![group] } else { register.running() } {
                    // The process may have just ended.
                    let _ = kill(process, Signal::try_from(warning.signal).ok());
                }
            }
        }
        is_late = runs_at(limit);
        if is_late {
            // `timeout` and the like give a step another group.
            let of_steps = register.running().into_iter().flat_map(|step| getpgid(Some(step)));
            terminate(of_steps.chain([group]).collect(), started + limit + KILL_WAIT);
        }
    }
    let exit = waiter.join().expect("waiting does not panic").expect("the script is a child");
    let state = match exit.success() {
        _ if is_late => State::Timeout,
        true => State::Completed,
        false => State::Failed,
    };
    Status::new(state, exit.code().unwrap_or(0) as u8, exit.signal().unwrap_or(0) as u8)
}

/// Gives all the processes of these groups until the deadline to end.
fn terminate(mut groups: BTreeSet<Pid>, deadline: Instant) {
    groups.retain(|&group| killpg(group, Signal::SIGTERM).is_ok());
    while !groups.is_empty() {
        thread::sleep(Duration::from_millis(20));
        let is_due = Instant::now() >= deadline;
        groups.retain(|&group| killpg(group, is_due.then_some(Signal::SIGKILL)).is_ok() && !is_due);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn outcome(script: &str, folder: &Path, limit_ms: u64) -> Status {
        let child = Command::new("sh").args(["-c", script]).current_dir(folder).process_group(0).spawn();
        supervise(child.unwrap(), Some(Duration::from_millis(limit_ms)), None, &Register(folder.into()))
    }

    #[test]
    fn a_script_is_stopped_at_its_limit() {
        let folder = tempfile::tempdir().unwrap();
        assert_eq!(outcome("sleep 100", folder.path(), 50), Status::new(State::Timeout, 0, 15));
        assert_eq!(outcome("exit 127", folder.path(), 100_000), Status::new(State::Failed, 127, 0));
    }

    #[test]
    fn a_scripts_program_has_time_to_save_though_the_script_dies_at_once() {
        let folder = tempfile::tempdir().unwrap();
        let script = "sh -c 'trap \"sleep 0.5; touch saved\" TERM; sleep 100'; :";
        assert_eq!(outcome(script, folder.path(), 2000), Status::new(State::Timeout, 0, 15));
        assert!(folder.path().join("saved").exists());
    }
}
