//! Finding and killing the processes that a program has left behind.

use nix::errno::Errno;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use std::collections::BTreeSet;
use std::fs;

const MOST_SWEEPS: usize = 8;

pub struct Process {
    pub id: Pid,
    pub parent: Pid,
    pub group: Pid,
    pub session: Pid,
    is_stopped: bool,
    is_exiting: bool,
    started_at: u64,
}

/// Kills the living processes that are `wanted`. Returns whether there were any.
pub fn kill_all(wanted: impl Fn(&Process) -> bool) -> bool {
    living().filter(wanted).filter(|process| kill(process.id, Signal::SIGKILL).is_ok()).count() > 0
}

/// Kills all that lies under a keeper or in its session, though a parent that waits for a disk never lets go of its children.
/// Returns whether each of them has been killed: none was out of our rights, and none was born unseen.
pub fn kill_under(keeper: Pid) -> bool {
    let mut killed = BTreeSet::new();
    for _ in 0..MOST_SWEEPS {
        let processes = Vec::from_iter(living());
        let mut tree = descendants(keeper, &processes);
        tree.extend(processes.iter().filter(|it| it.session == keeper && it.id != keeper).map(|it| it.id));
        let new = Vec::from_iter(tree.into_iter().filter(|&id| killed.insert(id)));
        if new.is_empty() {
            return true;
        }
        if new.into_iter().filter(|&id| kill(id, Signal::SIGKILL) == Err(Errno::EPERM)).count() > 0 {
            return false;
        }
    }
    false
}

pub fn living() -> impl Iterator<Item = Process> {
    let names = fs::read_dir("/proc").into_iter().flatten().flatten().map(|entry| entry.file_name());
    names.filter_map(|name| describe(name.to_str()?.parse().ok()?))
}

pub fn descendants(ancestor: Pid, processes: &[Process]) -> BTreeSet<Pid> {
    let (mut found, mut others) = (BTreeSet::new(), processes.iter().collect::<Vec<_>>());
    loop {
        let is_ours = |process: &mut &Process| process.parent == ancestor || found.contains(&process.parent);
        let children: Vec<_> = others.extract_if(.., is_ours).map(|process| process.id).collect();
        if children.is_empty() {
            return found;
        }
        found.extend(children);
    }
}

pub fn is_stopped_or_dead(id: Pid) -> bool {
    describe(id.as_raw()).is_none_or(|process| process.is_stopped || process.is_exiting)
}

/// In clock ticks since the machine started.
pub fn started_at(id: Pid) -> Option<u64> {
    Some(describe(id.as_raw())?.started_at)
}

fn describe(id: i32) -> Option<Process> {
    let status = fs::read(format!("/proc/{id}/stat")).ok()?;
    // The name, in brackets, may hold any bytes.
    let rest = str::from_utf8(status.rsplit(|&byte| byte == b')').next()?).ok()?;
    let fields: Vec<_> = rest.split_whitespace().collect();
    let (&[state, parent, group, session], threads) = (fields.first_chunk()?, *fields.get(17)?);
    let pid = |text: &str| text.parse().ok().map(Pid::from_raw);
    let is_dead = state == "Z" && threads == "1";
    (!is_dead).then_some(Process {
        id: Pid::from_raw(id),
        parent: pid(parent)?,
        group: pid(group)?,
        session: pid(session)?,
        is_stopped: matches!(state, "T" | "t"),
        is_exiting: fields[6].parse().is_ok_and(|flags: i32| flags & nix::libc::PF_EXITING != 0),
        started_at: fields.get(19)?.parse().ok()?,
    })
}
