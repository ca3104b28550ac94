//! The processes under a keeper.
//!
//! The keeper is a *subreaper*: a process whose parent has died becomes its child, whatever group or session it has
//! moved to. So the whole tree has ended exactly when the keeper has no child.

use crate::remains::{descendants, kill_under, living};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;
use rustix::process::{WaitId, WaitIdOptions, WaitOptions, WaitStatus, wait, waitid};
use std::collections::BTreeSet;
use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Child, ExitStatus};
use tablestack_worker::sandbox::Exit;
use wait4::{ResUse, Wait4};

/// How many leftover processes an error names.
const NAMED: usize = 4;
/// A larger tree is assumed to handle SIGTERM.
const MOST_INSPECTED: usize = 64;
/// A program ends its helpers with these, or by closing their pipes.
const DISMISSALS: [Signal; 4] = [Signal::SIGTERM, Signal::SIGINT, Signal::SIGHUP, Signal::SIGPIPE];

/// How the processes ended that no parent waited for, so that only the keeper knows.
#[derive(Default)]
pub struct Orphans {
    pub failure: Option<Exit>,
    /// Those that the program has killed, once it has ended. Any later SIGKILL is a stranger's, such as the kernel's.
    killed: Option<BTreeSet<u32>>,
}

impl Orphans {
    /// Reaps the children that have ended. If the program is among them, this returns its exit, and the most bytes that it
    /// or a child that it waited for has had.
    pub fn reap(&mut self, program: &mut Child) -> Option<(Exit, u64)> {
        let id = rustix::process::Pid::from_child(program);
        let only_look = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        if let Ok(Some(_)) = waitid(WaitId::Pid(id), only_look) {
            let ResUse { status, rusage } = program.wait4().ok()?;
            return Some((exit_of(status.into_raw())?, rusage.maxrss));
        }
        while let Ok(Some((child, status))) = wait(WaitOptions::NOHANG) {
            // The program may have ended since the look above.
            if child == id {
                return Some((exit_of(status.as_raw())?, 0));
            }
            self.note(child, status);
        }
        None
    }

    /// Reaps the children that have ended, and returns whether none is left.
    pub fn have_ended(&mut self) -> bool {
        loop {
            match wait(WaitOptions::NOHANG) {
                Ok(Some((child, status))) => self.note(child, status),
                left => return left.is_err(),
            }
        }
    }

    /// Comes when the program has ended.
    pub fn note_the_killed(&mut self) {
        let is_killed = |&id: &u32| has_signal(id, &["ShdPnd:"], Signal::SIGKILL);
        self.killed = Some(processes().into_iter().filter(is_killed).collect());
    }

    fn note(&mut self, child: rustix::process::Pid, status: WaitStatus) {
        let exit = exit_of(status.as_raw());
        let is_dismissal = |signal: u8| match signal == Signal::SIGKILL as u8 {
            true => self.killed.as_ref().is_none_or(|all| all.contains(&(child.as_raw_pid() as u32))),
            false => DISMISSALS.iter().any(|&it| it as u8 == signal),
        };
        match exit {
            Some(Exit::Code(0)) | None => {}
            Some(Exit::Signal(signal)) if is_dismissal(signal) => {}
            // A shell passes on the signal that ended its command as a code.
            Some(Exit::Code(code @ 129..)) if is_dismissal(code - 128) => {}
            Some(_) => self.failure = self.failure.or(exit),
        }
    }
}

fn exit_of(wait_status: i32) -> Option<Exit> {
    let status = ExitStatus::from_raw(wait_status);
    let signal = status.signal().map(|signal| Exit::Signal(signal as u8));
    signal.or(status.code().map(|code| Exit::Code(code as u8)))
}

pub fn kill(program: Pid) {
    let (keeper, mut group) = (Pid::this(), Some(program));
    while !Orphans::default().have_ended() {
        // Most of a tree is in the program's group, which dies at once however fast it forks.
        group.take().map(|group| killpg(group, Signal::SIGKILL));
        kill_under(keeper);
        let _ = wait(WaitOptions::empty());
    }
}

/// Names the processes for an error. Their arguments are left out, since those may hold secrets.
pub fn names() -> String {
    let tree = descendants(Pid::this(), &living().collect::<Vec<_>>());
    let name = |id| {
        let name = fs::read(format!("/proc/{id}/comm")).ok()?;
        Some(format!("{} (pid {id})", name.trim_ascii_end().escape_ascii()))
    };
    let names: Vec<_> = tree.iter().filter_map(name).take(NAMED).collect();
    match tree.len().saturating_sub(NAMED) {
        _ if names.is_empty() => "short-lived processes".into(),
        0 => names.join(", "),
        more => format!("{} and {more} more", names.join(", ")),
    }
}

/// The ids of all the processes. Each thread has its own list of children.
pub fn processes() -> BTreeSet<u32> {
    let Ok(own) = fs::read_to_string("/proc/thread-self/children") else {
        return descendants(Pid::this(), &living().collect::<Vec<_>>())
            .iter()
            .map(|id| id.as_raw() as u32)
            .collect();
    };
    let mut unseen = Vec::from_iter(own.split_whitespace().flat_map(str::parse));
    let mut found = BTreeSet::from_iter(unseen.iter().copied());
    while let Some(id) = unseen.pop() {
        let children = threads(id).flat_map(|thread| children_of(&thread));
        unseen.extend(children.filter(|&child| found.insert(child)));
    }
    found
}

/// A process's children that still use its address space, as after `vfork` or `posix_spawn`. The thread that made such a
/// child sleeps in the kernel's function for forks until the child runs its own program.
pub fn borrowers(id: u32) -> impl Iterator<Item = u32> {
    let is_lending = |thread: &PathBuf| {
        let function = fs::read_to_string(thread.join("wchan")).unwrap_or_default();
        ["kernel_clone", "do_fork", "wait_for_vfork_done"].iter().any(|name| function.contains(name))
    };
    threads(id).filter(is_lending).filter_map(|thread| children_of(&thread).pop())
}

pub fn threads(id: u32) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(format!("/proc/{id}/task")).into_iter().flatten().flatten().map(|thread| thread.path())
}

/// Oldest first.
fn children_of(thread: &Path) -> Vec<u32> {
    let list = fs::read_to_string(thread.join("children")).unwrap_or_default();
    list.split_whitespace().flat_map(str::parse).collect()
}

/// Whether any process has a handler for SIGTERM, or takes it as it chooses.
pub fn handles_sigterm() -> bool {
    let children = |id: u32| Vec::from_iter(threads(id).flat_map(|thread| children_of(&thread)));
    // While a thread waits for a signal, its mask does not show it.
    let awaits_signal =
        |id| fs::read_to_string(format!("/proc/{id}/wchan")).is_ok_and(|it| it.contains("sigtimedwait"));
    let mut unseen = children_of(Path::new("/proc/thread-self"));
    for _ in 0..MOST_INSPECTED {
        let Some(id) = unseen.pop() else { return false };
        if has_signal(id, &["SigCgt:", "SigBlk:"], Signal::SIGTERM) || awaits_signal(id) {
            break;
        }
        unseen.extend(children(id));
    }
    true
}

/// Whether the signal is in one of these sets of a process's status.
fn has_signal(id: u32, sets: &[&str], signal: Signal) -> bool {
    let status = fs::read(format!("/proc/{id}/status")).unwrap_or_default();
    String::from_utf8_lossy(&status).lines().any(|line| {
        let mask = sets.iter().find_map(|set| u128::from_str_radix(line.strip_prefix(set)?.trim(), 16).ok());
        mask.is_some_and(|mask| mask >> (signal as u32 - 1) & 1 == 1)
    })
}
