//! Which files are still being written by what a program has left running. Those processes are about to be killed,
//! so such a file may lack its end.

use crate::remains::{Process, living};
use nix::sys::signal::{Signal, kill, killpg};
use nix::unistd::Pid;
use std::collections::BTreeSet;
use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

/// A process may fork before it has stopped. One that does so for ever is not chased further than this.
const ROUNDS: usize = 8;
/// The link to an open file has this bit if the file is open for writing.
const WRITABLE: u32 = 0o200;

/// Files, by device and inode.
#[derive(Default)]
pub struct Unfinished(BTreeSet<(u64, u64)>);

impl Unfinished {
    /// Stops all the keeper's descendants, so that none hands a file on while it looks.
    pub fn left_by(program: Pid) -> Unfinished {
        let _ = killpg(program, Signal::SIGSTOP);
        let mut stopped = BTreeSet::new();
        for _ in 0..ROUNDS {
            let new: Vec<_> = descendants().into_iter().filter(|&process| stopped.insert(process)).collect();
            if new.is_empty() {
                break;
            }
            new.into_iter().for_each(|process| _ = kill(process, Signal::SIGSTOP));
        }
        Unfinished::of(stopped)
    }

    fn of(processes: BTreeSet<Pid>) -> Unfinished {
        Unfinished(processes.into_iter().flat_map(written_by).map(|file| (file.dev(), file.ino())).collect())
    }

    pub fn contains(&self, file: &Metadata) -> bool {
        self.0.contains(&(file.dev(), file.ino()))
    }
}

/// Whether one of these files is being written, or is missing and so may be yet to be opened. It stops nobody.
pub fn may_be_written(files: &[PathBuf]) -> bool {
    let Ok(found) = files.iter().map(fs::metadata).collect::<Result<Vec<_>, _>>() else { return true };
    let unfinished = Unfinished::of(descendants());
    found.iter().any(|file| unfinished.contains(file))
}

fn descendants() -> BTreeSet<Pid> {
    let (keeper, mut found, mut others) = (Pid::this(), BTreeSet::new(), living().collect::<Vec<_>>());
    loop {
        let is_ours = |process: &mut Process| process.parent == keeper || found.contains(&process.parent);
        let children: Vec<_> = others.extract_if(.., is_ours).map(|process| process.id).collect();
        if children.is_empty() {
            return found;
        }
        found.extend(children);
    }
}

fn written_by(process: Pid) -> impl Iterator<Item = Metadata> {
    let links = fs::read_dir(format!("/proc/{process}/fd")).into_iter().flatten().flatten();
    let writable = links.filter(|link| link.metadata().is_ok_and(|found| found.mode() & WRITABLE != 0));
    writable.filter_map(|link| fs::metadata(link.path()).ok())
}
