//! A cgroup for one program, in which the kernel keeps the program to its memory.

use std::path::{Path, PathBuf};
use std::{fs, io, process};

const PREFIX: &str = "task-";

pub struct Cage(PathBuf);

impl Cage {
    /// Makes the cgroup, and moves the keeper in, so that the program is born there.
    pub fn enter(parent: &Path) -> io::Result<Cage> {
        let cage = Cage(parent.join(format!("{PREFIX}{}", process::id())));
        fs::create_dir_all(parent.join("keepers"))?;
        let _ = fs::remove_dir(&cage.0);
        fs::create_dir(&cage.0)?;
        cage.set("cgroup.procs", process::id().into()).map(|()| cage)
    }

    /// Moves the keeper out, and only then sets the limit, since the kernel may kill all of the cgroup's processes together.
    pub fn lock(&self, limit: u64, kills_all: bool) -> io::Result<()> {
        self.set("../keepers/cgroup.procs", process::id().into())?;
        // A kernel that does not count swap has no such file.
        let _ = self.set("memory.swap.max", 0);
        self.set("memory.oom.group", kills_all.into())?;
        self.set("memory.max", limit)
    }

    /// Whether the kernel has killed a process for this cgroup's limit, and not for the machine's.
    pub fn has_killed(&self) -> bool {
        let events = fs::read_to_string(self.0.join("memory.events")).unwrap_or_default();
        let has = |event: &str| {
            events.lines().filter_map(|line| line.strip_prefix(event)).any(|count| count != "0")
        };
        has("oom ") && has("oom_kill ")
    }

    fn set(&self, file: &str, value: u64) -> io::Result<()> {
        fs::write(self.0.join(file), value.to_string())
    }
}

impl Drop for Cage {
    fn drop(&mut self) {
        let _ = fs::remove_dir(&self.0);
    }
}

/// Removes the cgroups of keepers that were killed.
pub fn clear_orphans(parent: &Path) {
    for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
        let name = entry.file_name();
        let keeper = name.to_str().and_then(|name| name.strip_prefix(PREFIX));
        if keeper.is_some_and(|id| !Path::new("/proc").join(id).exists()) {
            let _ = fs::remove_dir(entry.path());
        }
    }
}
