//! Which files are still being written by what a program has left running. Those processes are about to be killed,
//! so such a file may lack its end.
//!
//! A process that opens a file anew for each line mostly does not have it open. It shows only in that the file changes.

use crate::remains::{self, living};
use nix::sys::signal::{Signal, kill, killpg};
use nix::unistd::Pid;
use std::collections::BTreeSet;
use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// A process may fork before it has stopped. One that does so for ever is not chased further than this.
const ROUNDS: usize = 8;
/// The link to an open file has this bit if the file is open for writing.
const WRITABLE: u32 = 0o200;

/// Files, by device and inode.
#[derive(Default)]
pub struct Unfinished(BTreeSet<(u64, u64)>);

impl Unfinished {
    pub fn contains(&self, file: &Metadata) -> bool {
        self.0.contains(&(file.dev(), file.ino()))
    }
}

/// A program's outputs, while what it has left runs on.
pub struct Outputs(Vec<Output>);

struct Output {
    path: PathBuf,
    /// `None` while it is missing.
    version: Option<Version>,
    changed_at: Option<Instant>,
}

/// A file's device and inode, its size, and when it was last written to.
type Version = ((u64, u64), u64, (i64, i64));

fn version(path: &Path) -> Option<Version> {
    let file = fs::metadata(path).ok()?;
    Some(((file.dev(), file.ino()), file.size(), (file.mtime(), file.mtime_nsec())))
}

impl Outputs {
    pub fn new(paths: impl Iterator<Item = PathBuf>) -> Outputs {
        Outputs(paths.map(|path| Output { version: version(&path), path, changed_at: None }).collect())
    }

    /// Looks at them, and returns when one was last seen to have changed.
    pub fn last_change(&mut self) -> Option<Instant> {
        for output in &mut self.0 {
            let found = version(&output.path);
            if found != output.version {
                (output.version, output.changed_at) = (found, Some(Instant::now()));
            }
        }
        self.0.iter().filter_map(|output| output.changed_at).max()
    }

    /// Those that have changed in the last `quiet` are unfinished, if a process is left that may have changed them.
    pub fn unfinished(mut self, program: Pid, quiet: Duration) -> Unfinished {
        let left = stop_all(program);
        let mut files: BTreeSet<_> = left
            .iter()
            .flat_map(|&process| written_by(process))
            .map(|file| (file.dev(), file.ino()))
            .collect();
        if !left.is_empty() {
            self.last_change();
            let lively =
                self.0.iter().filter(|output| output.changed_at.is_some_and(|at| at.elapsed() < quiet));
            files.extend(lively.filter_map(|output| Some(output.version?.0)));
        }
        Unfinished(files)
    }
}

/// Stops all the keeper's descendants, so that none hands a file on while it looks.
fn stop_all(program: Pid) -> BTreeSet<Pid> {
    let _ = killpg(program, Signal::SIGSTOP);
    let mut stopped = BTreeSet::new();
    for _ in 0..ROUNDS {
        let new: Vec<_> = descendants().into_iter().filter(|&process| stopped.insert(process)).collect();
        if new.is_empty() {
            break;
        }
        new.into_iter().for_each(|process| _ = kill(process, Signal::SIGSTOP));
    }
    stopped
}

fn descendants() -> BTreeSet<Pid> {
    remains::descendants(Pid::this(), &living().collect::<Vec<_>>())
}

fn written_by(process: Pid) -> impl Iterator<Item = Metadata> {
    let links = fs::read_dir(format!("/proc/{process}/fd")).into_iter().flatten().flatten();
    let writable = links.filter(|link| link.metadata().is_ok_and(|found| found.mode() & WRITABLE != 0));
    writable.filter_map(|link| fs::metadata(link.path()).ok())
}
