//! The worker's own cgroup. Only a cgroup that has been delegated to the worker is ever changed.

use std::path::{Path, PathBuf};
use std::{fs, io, process};

const MOUNT: &str = "/sys/fs/cgroup";
/// systemd sets these on the cgroup of a unit that has `Delegate=yes`.
const DELEGATION_MARKS: [&str; 2] = ["user.delegate", "trusted.delegate"];

/// This process's cgroup for a controller of version 1. The empty name stands for version 2.
fn own(controller: &str) -> Option<PathBuf> {
    let memberships = fs::read_to_string("/proc/self/cgroup").ok()?;
    let mut places = memberships.lines().filter_map(|line| line.split_once(':')?.1.split_once(":/"));
    let (_, path) = places.find(|&(name, _)| name == controller)?;
    Some(Path::new(MOUNT).join(controller).join(path))
}

/// The lowest limit of the cgroups that this process is within, in bytes.
pub(crate) fn own_memory_limit() -> Option<u64> {
    let lowest = |(controller, file): (&str, &str)| {
        let limit = |cgroup: &Path| fs::read_to_string(cgroup.join(file)).ok()?.trim().parse::<u64>().ok();
        own(controller)?.ancestors().filter(|cgroup| cgroup.starts_with(MOUNT)).filter_map(limit).min()
    };
    [("", "memory.max"), ("memory", "memory.limit_in_bytes")].into_iter().filter_map(lowest).min()
}

/// Prepares the cgroup in which keepers make those of their programs: the one that is `given`, or else the worker's own if
/// systemd has delegated that.
pub(crate) fn prepare(given: Option<&Path>) -> io::Result<Option<PathBuf>> {
    if let Some(given) = given {
        let given = given.canonicalize()?;
        return take_over(&given).map(|()| Some(given));
    }
    let is_marked = |cgroup: &PathBuf| {
        DELEGATION_MARKS.iter().any(|&mark| rustix::fs::getxattr(cgroup, mark, &mut [0u8; 8][..]).is_ok())
    };
    let warn = |error: &io::Error| tracing::warn!(%error, "cannot use the delegated cgroup; a watchdog limits memory");
    Ok(own("").filter(is_marked).filter(|cgroup| take_over(cgroup).inspect_err(warn).is_ok()))
}

/// A cgroup can pass a controller on only while it has no process, so the worker first moves into a child.
fn take_over(cgroup: &Path) -> io::Result<()> {
    if !fs::read_to_string(cgroup.join("cgroup.controllers"))?.split_whitespace().any(|name| name == "memory")
    {
        return Err(io::Error::other("it lacks the memory controller"));
    }
    if own("").is_some_and(|own| own == cgroup) {
        fs::create_dir_all(cgroup.join("worker"))?;
        fs::write(cgroup.join("worker/cgroup.procs"), process::id().to_string())?;
    }
    fs::write(cgroup.join("cgroup.subtree_control"), "+memory")
}
