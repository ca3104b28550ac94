//! One program, from its start until none of its processes is left.
//!
//! The keeper is a *subreaper*: a process whose parent has died becomes its child, whatever group or
//! session it has moved to. So to kill its children until it has none is to end the whole tree.

use super::alarms::{Alarms, SNOOZE};
use super::capture::Capture;
use super::folder::is_full;
use super::writers::{Effort, Outputs, Unfinished};
use super::{Line, cannot};
use crate::remains::kill_all;
use nix::errno::Errno;
use nix::fcntl::{FcntlArg, OFlag, fcntl};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;
use rustix::process::{WaitOptions, wait};
use std::fs::File;
use std::io::{self, Read};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{self, Stdio};
use std::time::{Duration, Instant};
use tablestack_protocol::programs::Command;
use tablestack_worker::sandbox::{Ended, Exit, SandboxError};

/// What a pipe holds, unless the program enlarges it.
const PIPE_BYTES: usize = 64 << 10;
/// How many reads of [`PIPE_BYTES`] empty a pipe of the largest size.
const LAST_READS: usize = 16;
/// How long the outputs may still be written after their program has exited.
const LAST_WRITES: Duration = Duration::from_secs(10);
/// How long what it has left may still compute.
const LAST_WORK: Duration = Duration::from_secs(20);
/// How long that must then neither write nor compute, before it counts as idle.
const QUIET: Duration = Duration::from_secs(10);

pub struct Watch {
    /// Becomes readable when a child has ended.
    deaths: UnixStream,
    /// Is readable while the program's lease may have ended.
    timer: OwnedFd,
    alarms: Alarms,
    buffer: Vec<u8>,
    /// What was still being written when the last program exited.
    pub unfinished: Unfinished,
}

struct Stream {
    /// `None` once all its writers have closed it.
    pipe: Option<File>,
    capture: Capture,
}

impl Watch {
    pub fn new(timer: OwnedFd) -> io::Result<Watch> {
        let (deaths, handler) = UnixStream::pair()?;
        signal_hook::low_level::pipe::register(signal_hook::consts::SIGCHLD, handler)?;
        Ok(Watch {
            deaths,
            timer,
            alarms: Alarms::new()?,
            buffer: vec![0; PIPE_BYTES],
            unfinished: Unfinished::default(),
        })
    }

    pub fn run(
        &mut self,
        command: Command,
        input: Stdio,
        outputs: &[String],
        folder: &Path,
        line: &Line,
    ) -> Result<Ended, SandboxError> {
        if self.has_expired() {
            return Err(SandboxError::Interrupted);
        }
        self.alarms.snooze();
        let mut child = start(&command, input, folder)?;
        let program = Pid::from_raw(child.id() as i32);
        let mut streams = [child.stdout.take().map(OwnedFd::from), child.stderr.take().map(OwnedFd::from)]
            .map(|pipe| Stream { pipe: pipe.map(File::from), capture: Capture::default() });
        let deadline = command.timeout.and_then(|timeout| Instant::now().checked_add(timeout));
        let mut exit = self.follow(program, deadline, &mut streams, line);
        self.unfinished = Unfinished::default();
        if matches!(exit, Ok(Exit::Code(0))) && !outputs.is_empty() && has_children() {
            let mut outputs = Outputs::new(outputs.iter().map(|name| folder.join(name)));
            match self.await_writers(program, &mut outputs, deadline, &mut streams, line) {
                Ok(effort) => self.unfinished = outputs.unfinished(program, QUIET, effort),
                Err(sandbox_error) => exit = Err(sandbox_error),
            }
        }
        end_tree(program);
        self.alarms.switch_off();
        // The warden may have killed a part of the tree, and what is left tells nothing.
        let exit = if self.has_expired() { Err(SandboxError::Interrupted) } else { exit }?;
        let [stdout, stderr] = streams.map(|stream| stream.finish(&mut self.buffer).finish());
        Ok(Ended {
            exit,
            stdout,
            stderr,
            lacked_room: exit != Exit::Code(0) && (is_full(folder) || !folder.exists()),
        })
    }

    fn has_expired(&self) -> bool {
        poll(&mut [PollFd::new(self.timer.as_fd(), PollFlags::POLLIN)], PollTimeout::ZERO) == Ok(1)
    }

    /// A shell does not wait for the `tee` or `gzip` in a `>(…)`, which mostly needs only a moment more.
    /// It returns when nothing is left, or that has come to rest, or it writes or works for too long.
    fn await_writers(
        &mut self,
        program: Pid,
        outputs: &mut Outputs,
        deadline: Option<Instant>,
        streams: &mut [Stream; 2],
        line: &Line,
    ) -> Result<Effort, SandboxError> {
        let (began, mut effort) = (Instant::now(), Effort::new());
        while has_children() && deadline.is_none_or(|deadline| Instant::now() < deadline) {
            let changed_at = outputs.last_change().unwrap_or(began);
            let worked_at = effort.last_work().unwrap_or(began);
            let goes_on_too_long = changed_at > began + LAST_WRITES || worked_at > began + LAST_WORK;
            if goes_on_too_long || changed_at.max(worked_at).elapsed() >= QUIET {
                break;
            }
            let pause = began.elapsed().min(LAST_WRITES / 20);
            self.follow(program, Some(Instant::now() + pause), streams, line)?;
        }
        Ok(effort)
    }

    /// Reads what it prints until it exits, or must be killed.
    fn follow(
        &mut self,
        program: Pid,
        deadline: Option<Instant>,
        streams: &mut [Stream; 2],
        line: &Line,
    ) -> Result<Exit, SandboxError> {
        loop {
            let [hung_up, expired, died, printed @ ..] =
                self.wait(line, streams, deadline).map_err(cannot("wait"))?;
            self.alarms.snooze();
            for (stream, _) in streams.iter_mut().zip(printed).filter(|(_, printed)| *printed) {
                stream.read(&mut self.buffer);
            }
            if died {
                let _ = self.deaths.read(&mut self.buffer);
                if let Some(exit) = reap(program) {
                    return Ok(exit);
                }
            }
            if hung_up || expired {
                return Err(SandboxError::Interrupted);
            }
            if deadline.is_some_and(|deadline| Instant::now() >= deadline) {
                return Ok(Exit::TimedOut);
            }
        }
    }

    /// Which of the line, the timer, `deaths` and the two streams can be read. None may be, after [`SNOOZE`].
    fn wait(&self, line: &Line, streams: &[Stream; 2], until: Option<Instant>) -> nix::Result<[bool; 5]> {
        let pipe = |index: usize| streams[index].pipe.as_ref().map(AsFd::as_fd);
        let sources =
            [Some(line.0.as_fd()), Some(self.timer.as_fd()), Some(self.deaths.as_fd()), pipe(0), pipe(1)];
        let mut open: Vec<_> =
            sources.iter().flatten().map(|&fd| PollFd::new(fd, PollFlags::POLLIN)).collect();
        let left = until.map_or(Duration::MAX, |until| until.saturating_duration_since(Instant::now()));
        let patience = PollTimeout::try_from(left.min(SNOOZE) + Duration::from_millis(1));
        let patience = patience.unwrap_or(PollTimeout::MAX);
        while let Err(error) = poll(&mut open, patience) {
            if error != Errno::EINTR {
                return Err(error);
            }
        }
        let mut ready = open.iter().map(|source| source.any().unwrap_or(true));
        Ok(sources.map(|source| source.and_then(|_| ready.next()).unwrap_or(false)))
    }
}

impl Stream {
    fn read(&mut self, buffer: &mut [u8]) {
        match self.pipe.as_mut().map(|pipe| pipe.read(buffer)) {
            Some(Ok(len @ 1..)) => self.capture.add(&buffer[..len]),
            _ => self.pipe = None,
        }
    }

    /// Reads what is left. It does not wait, since the pipe may have been handed to a stranger.
    fn finish(mut self, buffer: &mut [u8]) -> Capture {
        self.pipe.take_if(|pipe| fcntl(pipe, FcntlArg::F_SETFL(OFlag::O_NONBLOCK)).is_err());
        (0..LAST_READS).for_each(|_| self.read(buffer));
        self.capture
    }
}

fn start(
    Command { argv, env, .. }: &Command,
    input: Stdio,
    folder: &Path,
) -> Result<process::Child, SandboxError> {
    let (name, arguments) =
        argv.split_first().ok_or_else(|| SandboxError::Failed("it names no program".into()))?;
    let mut command = process::Command::new(name);
    command.args(arguments).current_dir(folder).env("PWD", folder).env_remove(crate::pool::SMALL_PAGES);
    // The program gets its own process group, so that its `kill 0` spares the keeper.
    command.envs(env.iter().cloned()).process_group(0);
    command.stdin(input).stdout(Stdio::piped()).stderr(Stdio::piped());
    command.spawn().map_err(|error| match error.kind() {
        io::ErrorKind::NotFound => {
            cannot(format_args!("run {name}"))("the worker has no such program, or not its interpreter")
        }
        _ => cannot(format_args!("run {name}"))(error),
    })
}

/// Reaps the children that have ended, and tells how `program` has, if it is among them.
fn reap(program: Pid) -> Option<Exit> {
    let ended = std::iter::from_fn(|| wait(WaitOptions::NOHANG).ok()?);
    let (_, status) = ended.filter(|(child, _)| child.as_raw_pid() == program.as_raw()).last()?;
    let signal = status.terminating_signal().map(|signal| Exit::Signal(signal as u8));
    signal.or(status.exit_status().map(|code| Exit::Code(code as u8)))
}

fn has_children() -> bool {
    wait(WaitOptions::NOHANG).is_ok()
}

fn end_tree(program: Pid) {
    let (keeper, mut group) = (Pid::this(), Some(program));
    while let Ok(ended) = wait(WaitOptions::NOHANG) {
        if ended.is_none() {
            // Most of a tree is in the program's group, which dies at once however fast it forks.
            group.take().map(|group| killpg(group, Signal::SIGKILL));
            kill_all(|process| process.parent == keeper);
            let _ = wait(WaitOptions::empty());
        }
    }
}
