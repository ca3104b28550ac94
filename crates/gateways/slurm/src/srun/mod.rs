//! `srun`, inside a job. A job has one machine, so its steps are local processes.

mod options;
mod step;
mod streams;
mod watcher;

pub use options::tasks_on_one_node;

use crate::cluster::parse;
use crate::runner::KILL_WAIT;
use crate::steps::Register;
use anyhow::{Context, Result};
use clap::error::ErrorKind;
use nix::sys::signal::{Signal, kill, killpg};
use nix::unistd::Pid;
use options::Options;
use rustix::process::{WaitId, WaitIdOptions, waitid};
use signal_hook::iterator::Signals;
use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::{Child, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{env, thread};
use step::Step;
use streams::Streams;
use watcher::Watcher;

pub fn run(arguments: Vec<OsString>) -> Result<u8> {
    if env::var_os(streams::RELAY).is_some() {
        return Ok(streams::relay_lines().map(|()| 0)?);
    }
    let register = Register::of_this_job();
    // A script's bare `wait` drops this process's status, so the runner is told.
    let ranks = start(arguments, &register).inspect_err(|error| {
        if error.downcast_ref().is_none_or(|it: &clap::Error| it.kind() != ErrorKind::DisplayHelp) {
            let why = format!("{error:#}");
            register.note_unstarted(why.lines().next().unwrap_or_default().trim_start_matches("error: "));
        }
    })?;
    ranks.finish()
}

/// The processes of a step.
struct Ranks {
    leaders: Vec<Pid>,
    watcher: Watcher,
    streams: Streams,
    options: Options,
}

fn start(arguments: Vec<OsString>, register: &Register) -> Result<Ranks> {
    let options: Options = parse("srun", arguments)?;
    if let Some(folder) = &options.chdir {
        env::set_current_dir(folder).with_context(|| format!("cannot enter {}", folder.display()))?;
    }
    let step = Step::begin(&options, register)?;
    let cannot_run = || format!("cannot run {}", options.command[0].display());
    // Ranks may share a file, so all are emptied before any rank writes.
    let outputs = (0..step.shape.ranks).map(|rank| step.outputs(rank)).collect::<Result<Vec<_>>>()?;
    let watcher = Watcher::start().context("cannot start /bin/sh to watch the step")?;
    let mut copies = Vec::<Child>::new();
    let signals = catch_signals()?;
    for rank in 0..step.shape.ranks {
        // A lone rank leaves what it does not read to the script's next step.
        let shared = if step.shape.ranks == 1 { Stdio::inherit() } else { Stdio::piped() };
        let input = step.input(rank)?.map_or(shared, Stdio::from);
        // A program that opens `/dev/stdout` would empty a file.
        let [output, error] = [Stdio::piped(), Stdio::piped()];
        // In a group of its own, a copy gets each signal once, from this process.
        let copy = step.command(rank).process_group(0).stdin(input).stdout(output).stderr(error).spawn();
        let mut copy = copy.with_context(cannot_run)?;
        watcher.watch(&copy).inspect_err(|_| _ = copy.kill()).context("the step's watcher has gone")?;
        copies.push(copy);
    }
    let leaders = Vec::from_iter(copies.iter().map(|copy| Pid::from_raw(copy.id() as i32)));
    forward(signals, leaders.clone())?;
    let streams = Streams::connect(&mut copies, outputs, &options)?;
    Ok(Ranks { leaders, watcher, streams, options })
}

impl Ranks {
    /// Returns the highest exit code.
    fn finish(self) -> Result<u8> {
        let (tell, codes) = mpsc::channel();
        for &leader in &self.leaders {
            let tell = tell.clone();
            thread::Builder::new().spawn(move || tell.send(await_code(leader)))?;
        }
        drop(tell);
        let signal_all = |signal| self.leaders.iter().for_each(|&it| _ = killpg(it, signal));
        let limit = Duration::from_secs(60 * u64::from(self.options.time));
        let mut deadline = (!limit.is_zero()).then(|| Instant::now() + limit);
        let (mut worst, mut is_late) = (0, false);
        loop {
            let patience = deadline.map_or(Duration::MAX, |it| it.saturating_duration_since(Instant::now()));
            match codes.recv_timeout(patience) {
                Ok(code) => {
                    if code != 0 && !is_late && self.options.kills_on_bad_exit() {
                        signal_all(Signal::SIGKILL);
                    }
                    worst = worst.max(code);
                }
                Err(RecvTimeoutError::Timeout) if is_late => {
                    signal_all(Signal::SIGKILL);
                    deadline = None;
                }
                Err(RecvTimeoutError::Timeout) => {
                    eprintln!("srun: error: *** STEP CANCELLED DUE TO TIME LIMIT ***");
                    signal_all(Signal::SIGTERM);
                    (worst, is_late, deadline) = (worst.max(1), true, Some(Instant::now() + KILL_WAIT));
                }
                Err(RecvTimeoutError::Disconnected) => break,
            }
        }
        self.watcher.release();
        self.streams.finish()?;
        Ok(worst as u8)
    }
}

/// The copy is not reaped, so no stranger can get its number, and with that its signals.
fn await_code(copy: Pid) -> i32 {
    let copy = rustix::process::Pid::from_raw(copy.as_raw()).expect("a child has a number");
    let exit = waitid(WaitId::Pid(copy), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT).ok().flatten();
    exit.and_then(|it| it.exit_status().or(it.terminating_signal().map(|signal| 128 + signal))).unwrap_or(1)
}

/// A shell has its background commands ignore SIGINT and SIGQUIT. A rank would inherit that, but inherits no handler.
fn catch_signals() -> Result<Signals> {
    use Signal::*;
    // These cannot be caught, or concern this process alone.
    let own = [SIGKILL, SIGSTOP, SIGCHLD, SIGPIPE, SIGILL, SIGFPE, SIGSEGV, SIGBUS];
    Ok(Signals::new(Signal::iterator().filter(|it| !own.contains(it)).map(|signal| signal as i32))?)
}

fn forward(mut signals: Signals, copies: Vec<Pid>) -> Result<()> {
    thread::Builder::new().spawn(move || {
        for signal in signals.forever().flat_map(Signal::try_from) {
            for &copy in &copies {
                // The end of a step is for all its processes, and a warning only for those that expect it.
                let _ = if signal == Signal::SIGTERM { killpg(copy, signal) } else { kill(copy, signal) };
            }
        }
    })?;
    Ok(())
}
