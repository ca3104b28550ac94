//! Finding and killing the processes that a program has left behind.

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use std::fs;

pub struct Process {
    pub id: Pid,
    pub parent: Pid,
    pub session: Pid,
}

/// Kills the living processes that are `wanted`. Returns whether there were any.
pub fn kill_all(wanted: impl Fn(&Process) -> bool) -> bool {
    living().filter(wanted).filter(|process| kill(process.id, Signal::SIGKILL).is_ok()).count() > 0
}

pub fn living() -> impl Iterator<Item = Process> {
    let names = fs::read_dir("/proc").into_iter().flatten().flatten().map(|entry| entry.file_name());
    names.filter_map(|name| describe(name.to_str()?.parse().ok()?))
}

fn describe(id: i32) -> Option<Process> {
    let status = fs::read(format!("/proc/{id}/stat")).ok()?;
    // The name, in brackets, may hold any bytes.
    let rest = str::from_utf8(status.rsplit(|&byte| byte == b')').next()?).ok()?;
    let fields: Vec<_> = rest.split_whitespace().collect();
    let (&[state, parent, _, session], threads) = (fields.first_chunk()?, *fields.get(17)?);
    let pid = |text: &str| text.parse().ok().map(Pid::from_raw);
    let is_dead = state == "Z" && threads == "1";
    (!is_dead).then_some(Process { id: Pid::from_raw(id), parent: pid(parent)?, session: pid(session)? })
}
