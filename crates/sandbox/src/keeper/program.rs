//! One program, from its start until none of its processes is left.

use super::alarms::{Alarms, SNOOZE};
use super::cage::{self, Cage};
use super::folder::{Folders, is_full};
use super::gauge::{self, Gauge};
use super::gpus::Marks;
use super::handlers::Handlers;
use super::teller::Teller;
use super::{Line, cannot, environment, tree};
use nix::errno::Errno;
use nix::fcntl::{FcntlArg, OFlag, fcntl};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::prctl;
use nix::unistd::Pid;
use std::io::{self, PipeReader, PipeWriter, Read};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{self, Stdio};
use std::time::{Duration, Instant};
use tablestack_protocol::capture::Capture;
use tablestack_protocol::programs::{Command, Leftovers, ONCE_VARIABLE, WRAPPER_VARIABLE};
use tablestack_worker::sandbox::{Ended, Exit, LEFTOVER_WAIT, SandboxError, Unfinished, signal_wait};

/// What a pipe holds, unless the program enlarges it.
const PIPE_BYTES: usize = 64 << 10;
/// How many reads of [`PIPE_BYTES`] empty a pipe of the largest size.
const LAST_READS: usize = 16;
/// A program that has printed no more than this is most likely printing a few lines, each with a write of its own.
const FEW_BYTES: u64 = 2 << 10;
/// Those lines gather for this long, and do not each wake the keeper. A program that then fills its pipe waits as long.
const GATHER_LINES: Duration = Duration::from_millis(5);
/// The milliseconds between two looks at whether the programs of a dead worker have left their GPUs.
const GPU_PAUSE_MS: u8 = 5;
/// How long [a wrapper](WRAPPER_VARIABLE) may outlive the process that was killed for its memory.
const LAST_WORDS: Duration = Duration::from_secs(5);

pub struct Watch {
    /// Becomes readable when a child has ended.
    deaths: UnixStream,
    /// Is readable while the program's lease may have ended.
    timer: OwnedFd,
    alarms: Alarms,
    cgroup: Option<PathBuf>,
    buffer: Vec<u8>,
}

/// A program that has been started.
struct Running {
    child: process::Child,
    program: Pid,
    gauge: Gauge,
    /// The bytes that it had when it was seen to have passed its memory.
    excess: Option<u64>,
    outlives_excess: bool,
    /// The most bytes that one of its processes had.
    largest: u64,
    streams: [Stream; 2],
    began: Instant,
    teller: Teller,
    handlers: Handlers,
}

struct Stream {
    /// `None` once it cannot be read.
    pipe: Option<PipeReader>,
    /// While the keeper has this, the program's exit does not close the pipe, and so wakes the keeper only once.
    _writer: PipeWriter,
    capture: Capture,
}

impl Watch {
    pub fn new(timer: OwnedFd, cgroup: Option<PathBuf>) -> io::Result<Watch> {
        cgroup.iter().for_each(|parent| cage::clear_orphans(parent));
        let (deaths, handler) = UnixStream::pair()?;
        signal_hook::low_level::pipe::register(signal_hook::consts::SIGCHLD, handler)?;
        Ok(Watch { deaths, timer, alarms: Alarms::new()?, cgroup, buffer: vec![0; PIPE_BYTES] })
    }

    pub fn run(
        &mut self,
        command: Command,
        input: Stdio,
        folders: &Folders,
        line: &Line,
    ) -> Result<Ended, SandboxError> {
        let unstarted = |error| match error {
            SandboxError::Blamed(_, why) => SandboxError::Unstarted(why),
            error => error,
        };
        let _marks = self.await_gpus(&command, line).map_err(unstarted)?;
        if self.has_expired() {
            return Err(SandboxError::Interrupted);
        }
        self.alarms.snooze();
        let limit = environment::memory_limit(&command);
        let outlives_excess = environment::has(&command, WRAPPER_VARIABLE);
        let cage = limit.and(self.cgroup.as_deref()).and_then(|parent| Cage::enter(parent).ok());
        let child = start(&command, input, folders).map_err(unstarted);
        let is_caged =
            cage.as_ref().zip(limit).is_some_and(|(cage, limit)| cage.lock(limit, !outlives_excess).is_ok());
        let handlers = Handlers::watch(environment::has(&command, ONCE_VARIABLE));
        let mut running =
            Running::new(child?, Gauge::start(limit.filter(|_| !is_caged)), handlers, outlives_excess);
        let end = self.await_end(&command, &mut running, line);
        tree::kill(running.program);
        // The warden may have killed a part of the tree, and what is left tells nothing.
        let end = if self.has_expired() { Err(SandboxError::Interrupted) } else { end };
        self.alarms.switch_off();
        running.teller.finish(line);
        let excess = running.excess.or(limit.filter(|_| cage.is_some_and(|cage| cage.has_killed())));
        let out_of_memory = |(limit, used): (u64, u64)| Exit::OutOfMemory {
            limit_mb: limit >> 20,
            used_mb: used.div_ceil(1 << 20),
        };
        let (exit, leftovers) = limit.zip(excess).map_or(end?, |sizes| (out_of_memory(sizes), None));
        let usage = running.gauge.finish(running.largest, excess);
        let doubt = signal_wait(running.began.elapsed(), running.handlers.were_seen);
        let [stdout, stderr] = running.streams.map(|stream| stream.finish(&mut self.buffer).finish());
        let folder = folders.working();
        let has_failed = exit != Exit::Code(0) || leftovers.is_some();
        let lacked_room = has_failed && (is_full(&folder) || !folder.exists());
        let without_handler = running.handlers.absence();
        Ok(Ended { exit, leftovers, stdout, stderr, lacked_room, without_handler, doubt, usage })
    }

    /// Marks the command's GPUs, and waits until no program of a dead worker has them.
    fn await_gpus(&self, command: &Command, line: &Line) -> Result<Option<Marks>, SandboxError> {
        let gpus = environment::gpus(command);
        if gpus.is_empty() {
            return Ok(None);
        }
        let failed = "mark its GPUs with locks on /proc";
        let marks = Marks::set(&gpus).map_err(cannot(failed))?;
        while marks.are_shared_with_an_orphan().map_err(cannot(failed))? {
            let mut ends = [line.0.as_fd(), self.timer.as_fd()].map(|fd| PollFd::new(fd, PollFlags::POLLIN));
            if poll(&mut ends, GPU_PAUSE_MS).is_ok_and(|ready| ready > 0) {
                return Err(SandboxError::Interrupted);
            }
        }
        Ok(Some(marks))
    }

    fn has_expired(&self) -> bool {
        poll(&mut [PollFd::new(self.timer.as_fd(), PollFlags::POLLIN)], PollTimeout::ZERO) == Ok(1)
    }

    /// Returns the program's exit, and why the processes that it left have not done their work, if so.
    fn await_end(
        &mut self,
        command: &Command,
        running: &mut Running,
        line: &Line,
    ) -> Result<(Exit, Option<Unfinished>), SandboxError> {
        let limit = command.timeout.and_then(|it| running.began.checked_add(it));
        let mut orphans = tree::Orphans::default();
        let reaped = self.follow(running, limit, line, |program| orphans.reap(program))?;
        let (exit, largest) = reaped.unwrap_or((Exit::TimedOut, 0));
        running.largest = largest;
        if exit != Exit::Code(0) || command.leftovers == Leftovers::Kill {
            return Ok((exit, None));
        }
        let limit = if command.timeout.is_some() { limit } else { Some(Instant::now() + LEFTOVER_WAIT) };
        if !orphans.have_ended() {
            orphans.note_the_killed();
            if self.follow(running, limit, line, |_| orphans.have_ended().then_some(()))?.is_none() {
                return Ok((exit, Some(Unfinished::Running(tree::names()))));
            }
        }
        Ok((exit, orphans.failure.map(Unfinished::Failed)))
    }

    /// Reads what the processes print, and calls `on_death` whenever a child has ended, until that returns something.
    /// Returns `None` at the deadline, or when the processes have passed their memory.
    fn follow<T>(
        &mut self,
        running: &mut Running,
        mut deadline: Option<Instant>,
        line: &Line,
        mut on_death: impl FnMut(&mut process::Child) -> Option<T>,
    ) -> Result<Option<T>, SandboxError> {
        let mut gathers_until = None;
        loop {
            gathers_until.take_if(|until| *until <= Instant::now());
            let streams = gathers_until.is_none().then_some(&running.streams);
            let until = deadline
                .into_iter()
                .chain(gathers_until)
                .chain(running.handlers.next_inspection)
                .chain([running.gauge.next_sample])
                .min();
            let [hung_up, expired, died, printed @ ..] =
                self.wait(line, streams, until).map_err(cannot("wait"))?;
            self.alarms.snooze();
            for (stream, _) in running.streams.iter_mut().zip(printed).filter(|(_, printed)| *printed) {
                stream.read(&mut self.buffer);
            }
            if printed.contains(&true) && running.streams.iter().all(|it| it.capture.size() <= FEW_BYTES) {
                gathers_until = Some(Instant::now() + GATHER_LINES);
            }
            if died {
                let _ = self.deaths.read(&mut self.buffer);
                if let Some(end) = on_death(&mut running.child) {
                    return Ok(Some(end));
                }
            }
            running.teller.tell(line, running.streams.each_ref().map(|stream| &stream.capture));
            if hung_up || expired {
                return Err(SandboxError::Interrupted);
            }
            if let Some(used) = running.gauge.sample_if_due() {
                running.excess.get_or_insert(used);
                if !running.outlives_excess {
                    return Ok(None);
                }
                gauge::kill_the_largest();
                deadline = deadline.into_iter().chain([Instant::now() + LAST_WORDS]).min();
            }
            if deadline.is_some_and(|deadline| Instant::now() >= deadline) {
                return Ok(None);
            }
            running.handlers.inspect_if_due();
        }
    }

    /// Which of the line, the timer, `deaths` and the two streams can be read. None may be, after [`SNOOZE`].
    fn wait(
        &self,
        line: &Line,
        streams: Option<&[Stream; 2]>,
        until: Option<Instant>,
    ) -> nix::Result<[bool; 5]> {
        let pipe = |index: usize| streams?[index].pipe.as_ref().map(AsFd::as_fd);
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

impl Running {
    fn new((child, streams): Started, gauge: Gauge, handlers: Handlers, outlives_excess: bool) -> Running {
        let began = Instant::now();
        Running {
            program: Pid::from_raw(child.id() as i32),
            streams,
            began,
            teller: Teller::new(),
            handlers,
            child,
            gauge,
            excess: None,
            outlives_excess,
            largest: 0,
        }
    }
}

impl Stream {
    /// Also returns the program's end.
    fn new() -> io::Result<(Stream, PipeWriter)> {
        let (reader, writer) = io::pipe()?;
        Ok((Stream { pipe: Some(reader), _writer: writer.try_clone()?, capture: Capture::default() }, writer))
    }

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

type Started = (process::Child, [Stream; 2]);

fn start(task: &Command, input: Stdio, folders: &Folders) -> Result<Started, SandboxError> {
    let (name, arguments) =
        task.argv.split_first().ok_or_else(|| SandboxError::Failed("it names no program".into()))?;
    let (mut command, folder) = (process::Command::new(name), folders.working());
    command.args(arguments).current_dir(&folder).env("PWD", &folder).env_remove(crate::pool::SMALL_PAGES);
    command.envs(environment::defaults(task, &folders.temporary())).envs(task.env.iter().cloned());
    // The program gets its own process group, so that its `kill 0` spares the keeper.
    command.process_group(0);
    let stream = || Stream::new().map_err(cannot("make pipes for its program"));
    let ((stdout, their_stdout), (stderr, their_stderr)) = (stream()?, stream()?);
    command.stdin(input).stdout(their_stdout).stderr(their_stderr);
    // The keeper's allocator has switched huge pages off, and the program would inherit that.
    let _ = prctl::set_thp_disable(false);
    let child = command.spawn();
    let _ = prctl::set_thp_disable(true);
    child.map(|child| (child, [stdout, stderr])).map_err(|error| match error.kind() {
        io::ErrorKind::NotFound => {
            cannot(format_args!("run {name}"))("the worker has no such program, or not its interpreter")
        }
        _ => cannot(format_args!("run {name}"))(error),
    })
}
