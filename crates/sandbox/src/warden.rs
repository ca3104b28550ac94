//! The *warden* ends the programs whose keepers cannot, while their worker is paused or dead as well.
//!
//! A program can hold its keeper stopped, by sending it SIGSTOP in a loop, or kill it. The warden is one more process
//! of the worker's, which keeps the worker's rights and is no program's parent. The two share an `epoll` set of the
//! keepers' [timers](crate::timer), so the warden is told nothing, and sleeps until a lease may have ended.

use crate::keeper::close_inherited_files;
use crate::remains::{self, descendants, living};
use crate::timer::Timer;
use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags};
use nix::sys::prctl;
use nix::sys::signal::{Signal, kill, killpg};
use nix::unistd::Pid;
use std::collections::BTreeSet;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;
use std::{fs, io, thread};

/// The pause between two looks. It is well short of the time from a timer's deadline to its lease's end.
const PAUSE: Duration = Duration::from_millis(50);

/// The worker's side.
pub struct Warden {
    /// Each timer is tagged with its keeper's process id.
    timers: Arc<Epoll>,
    /// With a socket on which nothing is said, and which closes when the worker dies.
    process: Mutex<Option<(Child, UnixStream)>>,
}

/// A keeper is watched until this is dropped, which must come before its id is free for a stranger.
pub struct Ward {
    timers: Arc<Epoll>,
    timer: Arc<Timer>,
}

impl Warden {
    pub fn new() -> io::Result<Warden> {
        Ok(Warden {
            timers: Arc::new(Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?),
            process: Mutex::default(),
        })
    }

    /// Starts the warden's process with `command`, or wakes it if somebody has stopped it.
    pub fn rouse(&self, command: impl FnOnce() -> Command) -> io::Result<()> {
        let mut process = self.process.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((child, _)) = process.as_mut()
            && matches!(child.try_wait(), Ok(None))
        {
            return Ok(kill(Pid::from_raw(child.id() as i32), Signal::SIGCONT)?);
        }
        let ((ours, theirs), timers) = (UnixStream::pair()?, self.timers.0.try_clone()?);
        let child = command().stdin(timers).stdout(OwnedFd::from(theirs)).stderr(Stdio::null()).spawn()?;
        *process = Some((child, ours));
        Ok(())
    }

    pub fn watch(&self, keeper: &Child, timer: Arc<Timer>) -> io::Result<Ward> {
        self.timers.add(&*timer, EpollEvent::new(EpollFlags::EPOLLIN, keeper.id().into()))?;
        Ok(Ward { timers: self.timers.clone(), timer })
    }
}

impl Drop for Ward {
    fn drop(&mut self) {
        let _ = self.timers.delete(&*self.timer);
    }
}

/// The warden's main function. It returns when the worker and all its keepers have gone.
pub fn ward() -> io::Result<()> {
    nix::unistd::setsid()?;
    prctl::set_name(c"task-warden")?;
    close_inherited_files()?;
    let (timers, worker) = (Epoll(io::stdin().as_fd().try_clone_to_owned()?), io::stdout());
    loop {
        await_any([timers.0.as_fd(), worker.as_fd()], PollTimeout::NONE)?;
        let worker_has_gone = await_any([worker.as_fd()], PollTimeout::ZERO)?;
        let mut helpless = overdue(&timers)?;
        helpless.retain(|&keeper| remains::is_stopped_or_dead(keeper));
        if !helpless.is_empty() {
            end_programs(&timers, &helpless)?;
        }
        if worker_has_gone {
            // They have their folders to remove.
            helpless.into_iter().for_each(|keeper| _ = kill(keeper, Signal::SIGCONT));
            // A timer leaves the set when its keeper, the last to hold it, has gone.
            if !fs::read_to_string("/proc/self/fdinfo/0")?.contains("tfd:") {
                return Ok(());
            }
        }
        thread::sleep(PAUSE);
    }
}

fn end_programs(timers: &Epoll, keepers: &BTreeSet<Pid>) -> io::Result<()> {
    let processes: Vec<_> = living().collect();
    // A keeper may have gone on to another program while the processes were listed.
    for &keeper in overdue(timers)?.intersection(keepers) {
        let tree = descendants(keeper, &processes);
        let doomed =
            processes.iter().filter(|process| tree.contains(&process.id) || process.session == keeper);
        for process in doomed.filter(|process| process.id != keeper) {
            // A group dies at once, however fast it forks.
            let _ = match process.group == keeper {
                true => kill(process.id, Signal::SIGKILL),
                false => killpg(process.group, Signal::SIGKILL),
            };
        }
    }
    Ok(())
}

/// The keepers whose deadlines have passed. Most are merely idle.
fn overdue(timers: &Epoll) -> io::Result<BTreeSet<Pid>> {
    let mut events = vec![EpollEvent::empty(); 256];
    loop {
        let count = timers.wait(&mut events, PollTimeout::ZERO)?;
        if count < events.len() {
            return Ok(events[..count].iter().map(|event| Pid::from_raw(event.data() as i32)).collect());
        }
        events.resize(2 * count, EpollEvent::empty());
    }
}

/// Whether one of these can be read, or has been hung up on.
fn await_any<const N: usize>(files: [BorrowedFd; N], patience: PollTimeout) -> nix::Result<bool> {
    match poll(&mut files.map(|file| PollFd::new(file, PollFlags::POLLIN)), patience) {
        Err(Errno::EINTR) => Ok(false),
        ready => Ok(ready? > 0),
    }
}
