//! Finding and removing what a program has left behind: processes, and its folder.

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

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

/// Removes a folder, with whatever in it the program has made read-only.
pub fn remove_folder(folder: &Path) {
    if fs::remove_dir(folder).or_else(|_| fs::remove_dir_all(folder)).is_ok() {
        return;
    }
    let mut folders = vec![folder.to_owned()];
    while let Some(folder) = folders.pop() {
        if folder.symlink_metadata().is_ok_and(|found| found.is_dir()) {
            let _ = fs::set_permissions(&folder, Permissions::from_mode(0o700));
            folders.extend(fs::read_dir(&folder).into_iter().flatten().flatten().map(|entry| entry.path()));
        }
    }
    let _ = fs::remove_dir_all(folder);
}
