//! A job's register of steps: a folder that its runner and each `srun` share.
//!
//! A step that runs has a file there, which is named after its process and says what the step holds. So a step gives
//! back its CPUs by ending, in whatever way. The runner finds the steps there to signal them.

use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::unistd::Pid;
use rustix::process::{PidfdFlags, pidfd_open};
use serde::{Deserialize, Serialize};
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::parent_id;
use std::path::{Path, PathBuf};
use std::{env, iter};
use tablestack_client::settling::KEEPER_NAME;

/// Names the folder.
pub const REGISTER: &str = "TABLESTACK_SLURM_STEPS";
/// Tells a step's programs its number. Scripts unset the `SLURM_` variables, and a step would then wait for its parent.
pub const PARENT: &str = "TABLESTACK_SLURM_PARENT";
/// Its lock guards the steps' files, and its length is the count of steps that have started.
const COUNT: &str = "count";
/// Exists once a step could not start, and says why.
const UNSTARTED: &str = "unstarted";

/// What a job has, or what one of its steps holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Share {
    pub cpus: u32,
    pub memory_mb: u32,
    pub gpus: Vec<String>,
}

/// What a step waits for. One that may overlap others wants nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct Want {
    pub cpus: u32,
    pub memory_mb: u32,
    pub gpus: u32,
}

/// A process has several if a step has become another `srun` by `exec`.
#[derive(Serialize, Deserialize)]
struct Entry {
    /// The step that has started this one. Steps take turns only with their siblings, so none waits for its own parent.
    parent: Option<u32>,
    share: Share,
}

pub struct Turn {
    /// Steps count from 0.
    pub step: u32,
    pub gpus: Vec<String>,
}

pub struct Register(pub PathBuf);

impl Register {
    /// A task of `tablestack exec` has no runner, but it has its own `TMPDIR`.
    pub fn of_this_job() -> Register {
        Register(
            env::var_os(REGISTER)
                .or_else(register_of_ancestors)
                .map_or_else(|| env::temp_dir().join("slurm-steps"), PathBuf::from),
        )
    }

    /// Waits until the other steps leave enough of `all`, and enters this process.
    pub fn await_turn(
        &self,
        all: &Share,
        want: Want,
        parent: Option<u32>,
        say_that_it_waits: impl FnOnce(),
    ) -> io::Result<Turn> {
        fs::create_dir_all(&self.0)?;
        if let Ok(turn) = self.try_turn(all, want, parent)? {
            return Ok(turn);
        }
        say_that_it_waits();
        // Of the steps that want the same, only one looks again whenever a step ends.
        let Want { cpus, memory_mb, gpus } = want;
        let _first = self.lock(&format!("queue {cpus} {memory_mb} {gpus} {parent:?}"))?;
        loop {
            match self.try_turn(all, want, parent)? {
                Ok(turn) => return Ok(turn),
                Err(holders) => _ = has_any_ended(&holders, PollTimeout::NONE)?,
            }
        }
    }

    /// If the step does not fit, it returns the processes of those that are in its way.
    fn try_turn(
        &self,
        all: &Share,
        want: Want,
        parent: Option<u32>,
    ) -> io::Result<Result<Turn, Vec<OwnedFd>>> {
        let count = self.lock(COUNT)?;
        let (mut free, mut holders, mut own) = (all.clone(), Vec::new(), Vec::new());
        for (number, path) in self.entries()? {
            let Some(process) = open_if_running(number, &path)? else {
                fs::remove_file(path)?;
                continue;
            };
            let entries: Vec<Entry> = serde_json::from_slice(&fs::read(path)?)?;
            let sibling = entries.iter().find(|it| it.parent == parent && it.share.cpus > 0);
            if number == Pid::this() {
                own = entries;
            } else if let Some(Entry { share, .. }) = sibling {
                free.cpus = free.cpus.saturating_sub(share.cpus);
                free.memory_mb = free.memory_mb.saturating_sub(share.memory_mb);
                free.gpus.retain(|gpu| !share.gpus.contains(gpu));
                holders.push(process);
            }
        }
        if want.cpus > free.cpus || want.memory_mb > free.memory_mb || want.gpus as usize > free.gpus.len() {
            return Ok(Err(holders));
        }
        free.gpus.truncate(want.gpus as usize);
        let share = Share { cpus: want.cpus, memory_mb: want.memory_mb, gpus: free.gpus.clone() };
        own.push(Entry { parent, share });
        // The entry is renamed into place, so that no other step reads half of it.
        let (draft, step) = (self.0.join("draft"), count.metadata()?.len());
        fs::write(&draft, serde_json::to_vec(&own)?)?;
        fs::rename(draft, self.0.join(name_of(Pid::this())?))?;
        count.set_len(step + 1)?;
        Ok(Ok(Turn { step: step as u32, gpus: free.gpus }))
    }

    fn lock(&self, name: &str) -> io::Result<File> {
        let file = File::options().create(true).append(true).open(self.0.join(name))?;
        file.lock().map(|()| file)
    }

    fn entries(&self) -> io::Result<Vec<(Pid, PathBuf)>> {
        let step = |entry: fs::DirEntry| {
            let process = entry.file_name().to_str()?.split_once('-')?.0.parse().ok()?;
            Some((Pid::from_raw(process), entry.path()))
        };
        fs::read_dir(&self.0)?.filter_map(|entry| entry.map(step).transpose()).collect()
    }

    pub fn running(&self) -> Vec<Pid> {
        let runs = |(process, path): &(Pid, PathBuf)| matches!(open_if_running(*process, path), Ok(Some(_)));
        self.entries().into_iter().flatten().filter(runs).map(|(process, _)| process).collect()
    }

    /// Keeps the first reason. The file's existence is enough, so this works on a disk that has no room for the text.
    pub fn note_unstarted(&self, why: &str) {
        let _ = File::create_new(self.0.join(UNSTARTED)).and_then(|mut file| file.write_all(why.as_bytes()));
    }

    /// Why a step could not start, if one could not.
    pub fn unstarted(&self) -> Option<String> {
        fs::read(self.0.join(UNSTARTED)).ok().map(|why| String::from_utf8_lossy(&why).into())
    }
}

/// For an `srun` that has lost its variables, as under `env -i`. The script's own process began with them.
fn register_of_ancestors() -> Option<OsString> {
    let parent_of = |process: &u32| {
        let status = fs::read(format!("/proc/{process}/stat")).ok()?;
        String::from_utf8_lossy(&status).rsplit(')').next()?.split_whitespace().nth(1)?.parse().ok()
    };
    // A task of `tablestack exec` is no part of a job that may have started its worker.
    let within_task = |process: &u32| {
        fs::read(format!("/proc/{process}/comm"))
            .is_ok_and(|it| it.trim_ascii_end() != KEEPER_NAME.to_bytes())
    };
    iter::successors(Some(parent_id()), parent_of).take_while(within_task).find_map(|process| {
        let variables = fs::read(format!("/proc/{process}/environ")).ok()?;
        let mut all = variables.split(|&byte| byte == 0);
        all.find_map(|it| {
            Some(OsStr::from_bytes(it.strip_prefix(REGISTER.as_bytes())?.strip_prefix(b"=")?).into())
        })
    })
}

/// The process of an entry, unless it has ended. Its parent need not have waited for it.
fn open_if_running(process: Pid, entry: &Path) -> io::Result<Option<OwnedFd>> {
    let open = || {
        let number = rustix::process::Pid::from_raw(process.as_raw()).ok_or(Errno::ESRCH)?;
        let handle = pidfd_open(number, PidfdFlags::empty())?;
        let is_it = entry.ends_with(name_of(process)?);
        io::Result::Ok((is_it && !has_any_ended(&[&handle], PollTimeout::ZERO)?).then_some(handle))
    };
    match open().map_err(|error| (error.raw_os_error().map(Errno::from_raw), error)) {
        // `EINVAL` means that a thread has the number now.
        Err((Some(Errno::ESRCH | Errno::ENOENT | Errno::EINVAL), _)) => Ok(None),
        opened => opened.map_err(|(_, error)| error),
    }
}

fn has_any_ended(processes: &[impl AsFd], patience: PollTimeout) -> io::Result<bool> {
    let mut sources = Vec::from_iter(processes.iter().map(|it| PollFd::new(it.as_fd(), PollFlags::POLLIN)));
    match poll(&mut sources, patience) {
        Err(Errno::EINTR) => Ok(false),
        ended => Ok(ended? > 0),
    }
}

/// With the time of its start, since its number may be used again.
fn name_of(process: Pid) -> io::Result<String> {
    let status = String::from_utf8_lossy(&fs::read(format!("/proc/{process}/stat"))?).into_owned();
    let started =
        status.rsplit(')').next().and_then(|it| it.split_whitespace().nth(19)).ok_or(Errno::ESRCH)?;
    Ok(format!("{process}-{started}"))
}
