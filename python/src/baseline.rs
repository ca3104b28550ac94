//! How the system had an interpreter set up before its first task. It is compared after every task, so it is in Rust.

use nix::errno::Errno;
use nix::sched::{CpuSet, sched_getaffinity};
use nix::sys::resource::{Resource, UsageWho, getrlimit, getrusage};
use nix::sys::signal::SigSet;
use nix::sys::stat::{Mode, fstat, lstat, umask};
use nix::sys::wait::{Id, WaitPidFlag, waitid};
use nix::unistd::{Pid, getsid};
use pyo3::prelude::*;
use std::fs::{self, File};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::{env, io};

const LIMITS: [Resource; 16] = {
    use Resource::*;
    [
        RLIMIT_AS,
        RLIMIT_CORE,
        RLIMIT_CPU,
        RLIMIT_DATA,
        RLIMIT_FSIZE,
        RLIMIT_LOCKS,
        RLIMIT_MEMLOCK,
        RLIMIT_MSGQUEUE,
        RLIMIT_NICE,
        RLIMIT_NOFILE,
        RLIMIT_NPROC,
        RLIMIT_RSS,
        RLIMIT_RTPRIO,
        RLIMIT_RTTIME,
        RLIMIT_SIGPENDING,
        RLIMIT_STACK,
    ]
};

/// A file's mode, device and inode.
type Identity = (u32, u64, u64);

#[derive(PartialEq)]
struct Settings {
    blocked: nix::Result<SigSet>,
    niceness: Option<i32>,
    cores: nix::Result<CpuSet>,
    limits: [nix::Result<(u64, u64)>; LIMITS.len()],
    folders: [Option<Identity>; 2],
}

#[pyclass(frozen, module = "tablestack._native")]
pub struct Baseline {
    folder: PathBuf,
    temporary: PathBuf,
    umask: Mode,
    settings: Settings,
    standard: [Option<Identity>; 3],
    /// `/proc/self/fd`, and what it showed.
    listing: File,
    descriptors: Option<(u64, i64)>,
    /// The keeper leads the session, and adopts its orphans.
    keeper: Pid,
    keepers_children: Option<File>,
    reaped: Option<String>,
}

impl Settings {
    fn now(folders: [&Path; 2]) -> Settings {
        Settings {
            blocked: SigSet::thread_get_mask(),
            niceness: rustix::process::getpriority_process(None).ok(),
            cores: sched_getaffinity(Pid::from_raw(0)),
            limits: LIMITS.map(getrlimit),
            folders: folders.map(|folder| lstat(folder).ok().map(|it| (it.st_mode, it.st_dev, it.st_ino))),
        }
    }
}

fn identity(descriptor: BorrowedFd<'_>) -> Option<Identity> {
    fstat(descriptor).ok().map(|it| (it.st_mode, it.st_dev, it.st_ino))
}

fn standard() -> [Option<Identity>; 3] {
    [io::stdin().as_fd(), io::stdout().as_fd(), io::stderr().as_fd()].map(identity)
}

/// From Linux 6.2 on, that folder's size is the number of open descriptors.
fn count(listing: &File) -> Option<(u64, i64)> {
    fstat(listing).ok().map(|it| (it.st_ino, it.st_size)).filter(|&(_, size)| size > 0)
}

/// The page faults of all the children that a process has reaped. Every process has some.
fn faults_of_reaped(process: Pid) -> Option<String> {
    let status = fs::read(format!("/proc/{process}/stat")).ok()?;
    Some(String::from_utf8_lossy(&status).rsplit_once(')')?.1.split_whitespace().nth(8)?.into())
}

#[pymethods]
impl Baseline {
    #[new]
    fn new(temporary: PathBuf) -> io::Result<Baseline> {
        let (folder, keeper, mask) = (env::current_dir()?, getsid(None)?, umask(Mode::empty()));
        umask(mask);
        let keepers_children = File::open(format!("/proc/{keeper}/task/{keeper}/children")).ok();
        let listing = File::open("/proc/self/fd")?;
        Ok(Baseline {
            settings: Settings::now([&folder, &temporary]),
            folder,
            temporary,
            umask: mask,
            standard: standard(),
            reaped: faults_of_reaped(keeper),
            descriptors: count(&listing),
            listing,
            keeper,
            keepers_children,
        })
    }

    /// If this is false, the descriptors must be looked at one by one.
    fn has_same_descriptors(&self) -> bool {
        self.descriptors.is_some() && count(&self.listing) == self.descriptors && standard() == self.standard
    }

    /// Whether a task has closed descriptor 1 or 2, or given it to a file. It may keep that for a later task.
    fn is_log_displaced(&self) -> bool {
        [io::stdout().as_fd(), io::stderr().as_fd()].map(identity) != self.standard[1..]
    }

    /// Whether a process that was started here may still run, or has ended as an orphan. Only the keeper knows if that
    /// one crashed.
    fn needs_the_keeper(&self) -> bool {
        let flags = WaitPidFlag::WEXITED | WaitPidFlag::WNOHANG | WaitPidFlag::WNOWAIT;
        if waitid(Id::All, flags) != Err(Errno::ECHILD) {
            return true;
        }
        let mut listed = [0; 64];
        let Some(Ok(len)) = self.keepers_children.as_ref().map(|file| file.read_at(&mut listed, 0)) else {
            return true;
        };
        let has_had_children =
            || !getrusage(UsageWho::RUSAGE_CHILDREN).is_ok_and(|it| it.minor_page_faults() == 0);
        listed[..len].trim_ascii().contains(&b' ')
            || has_had_children() && faults_of_reaped(self.keeper).is_none_or(|now| Some(now) != self.reaped)
    }

    fn has_lost_folder(&self) -> bool {
        !self.folder.exists()
    }

    /// Empties the task's folder, and returns whether the next task would find all as the first did.
    ///
    /// A module may remember that it has made a file in `TMPDIR`. So that is never undone.
    fn restore(&self) -> bool {
        umask(self.umask);
        Settings::now([&self.folder, &self.temporary]) == self.settings
            && fs::read_dir(&self.temporary).is_ok_and(|mut entries| entries.next().is_none())
            && env::set_current_dir(&self.folder).is_ok()
            && tablestack_sandbox::empty_folder(&self.folder)
    }
}
