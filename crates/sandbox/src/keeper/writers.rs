//! Which files are still being written by what a program has left running. Those processes are about to be killed,
//! so such a file may lack its end.

use crate::remains::{Process, living};
use nix::sys::signal::{Signal, kill, killpg};
use nix::unistd::Pid;
use std::collections::BTreeSet;
use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;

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
        let files = stop_descendants().into_iter().flat_map(written_by);
        Unfinished(files.map(|file| (file.dev(), file.ino())).collect())
    }

    pub fn contains(&self, file: &Metadata) -> bool {
        self.0.contains(&(file.dev(), file.ino()))
    }
}

fn stop_descendants() -> BTreeSet<Pid> {
    let (keeper, mut stopped) = (Pid::this(), BTreeSet::new());
    for _ in 0..ROUNDS {
        let (before, mut others) = (stopped.len(), living().collect::<Vec<_>>());
        loop {
            let is_ours =
                |process: &mut Process| process.parent == keeper || stopped.contains(&process.parent);
            let children: Vec<_> = others.extract_if(.., is_ours).map(|process| process.id).collect();
            if children.is_empty() {
                break;
            }
            children.iter().for_each(|&child| _ = kill(child, Signal::SIGSTOP));
            stopped.extend(children);
        }
        if stopped.len() == before {
            break;
        }
    }
    stopped
}

fn written_by(process: Pid) -> impl Iterator<Item = Metadata> {
    let links = fs::read_dir(format!("/proc/{process}/fd")).into_iter().flatten().flatten();
    let writable = links.filter(|link| link.metadata().is_ok_and(|found| found.mode() & WRITABLE != 0));
    writable.filter_map(|link| fs::metadata(link.path()).ok())
}
