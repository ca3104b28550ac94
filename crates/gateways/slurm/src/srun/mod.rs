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
use nix::sys::signal::{SigSet, Signal, kill, killpg};
use nix::unistd::Pid;
use options::Options;
use rustix::process::{WaitId, WaitIdOptions, waitid};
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

/// This process becomes a lone rank, unless that has to be watched.
fn start(arguments: Vec<OsString>, register: &Register) -> Result<Ranks> {
    let options: Options = parse("srun", arguments)?;
    if let Some(folder) = &options.chdir {
        env::set_current_dir(folder).with_context(|| format!("cannot enter {}", folder.display()))?;
    }
    let step = Step::begin(&options, register)?;
    let cannot_run = || format!("cannot run {}", options.command[0].display());
    if step.shape.ranks == 1 && !options.label && options.time == 0 {
        let (input, [output, error]) =
            (step.input(0)?.map_or(Stdio::inherit(), Stdio::from), step.outputs(0)?);
        return Err(step.command(0).stdin(input).stdout(output).stderr(error).exec())
            .with_context(cannot_run);
    }
    // Ranks may share a file, so all are emptied before any rank writes.
    let outputs = (0..step.shape.ranks).map(|rank| step.outputs(rank)).collect::<Result<Vec<_>>>()?;
    let watcher = Watcher::start().context("cannot start /bin/sh to watch the step")?;
    let mut copies = Vec::<Child>::new();
    for (rank, files) in (0..).zip(&outputs) {
        let output = |stream: usize| match options.unbuffered && !options.label {
            true => files[stream].try_clone().map(Stdio::from),
            false => Ok(Stdio::piped()),
        };
        let input = step.input(rank)?.map_or(Stdio::piped(), Stdio::from);
        // In a group of its own, a copy gets each signal once, from this process.
        let copy =
            step.command(rank).process_group(0).stdin(input).stdout(output(0)?).stderr(output(1)?).spawn();
        let mut copy = copy.with_context(cannot_run)?;
        watcher.watch(&copy).inspect_err(|_| _ = copy.kill()).context("the step's watcher has gone")?;
        copies.push(copy);
    }
    let leaders = Vec::from_iter(copies.iter().map(|copy| Pid::from_raw(copy.id() as i32)));
    forward_signals(leaders.clone())?;
    let streams = Streams::connect(&mut copies, outputs, options.label)?;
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
