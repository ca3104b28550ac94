//! Which files are still being written by what a program has left running. Those processes are about to be killed,
//! so such a file may lack its end.
//!
//! A process that opens a file anew for each line mostly does not have it open. It shows only in that the file changes.
//! One that first computes what it will write shows only in that it uses a processor.

use super::sleepers::Sleepers;
use crate::remains::{self, living};
use nix::sys::signal::{Signal, kill, killpg};
use nix::unistd::Pid;
use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{self, Metadata};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// A process may fork before it has stopped. One that does so for ever is not chased further than this.
const ROUNDS: usize = 8;
/// The link to an open file has this bit if the file is open for writing.
const WRITABLE: u32 = 0o200;
/// Processes are at work if they use so many hundredths of a second of processor time in one `SPAN`.
const WORK_TICKS: u64 = 10;
const SPAN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Unfinished {
    /// By device and inode.
    files: BTreeSet<(u64, u64)>,
    /// Whether what was left was at work, and so might yet have written to any file.
    is_at_work: bool,
    sleepers: Sleepers,
}

impl Unfinished {
    /// What a process that was left was doing to this output, if that may lack its end.
    pub fn doubt_about(&self, name: &str, output: &Metadata) -> Option<&'static str> {
        if self.files.contains(&(output.dev(), output.ino())) {
            return Some("was still writing");
        }
        if self.is_at_work {
            return Some("was still at work, and might yet have written");
        }
        self.sleepers.may_write(Path::new(name)).then_some("had not ended, and might yet have written")
    }
}

/// The processor time of what a program has left.
pub struct Effort {
    ticks: u64,
    read_at: Instant,
    /// The end of the last span in which it was at work.
    worked_at: Option<Instant>,
}

impl Effort {
    pub fn new() -> Effort {
        let processes: Vec<_> = living().collect();
        let tree = remains::descendants(Pid::this(), &processes);
        let ticks = processes.iter().filter(|it| tree.contains(&it.id)).map(|it| it.ticks).sum();
        Effort { ticks, read_at: Instant::now(), worked_at: None }
    }

    /// When it was last seen at work. The sum falls when an orphan that has worked ends, and that counts too.
    pub fn last_work(&mut self) -> Option<Instant> {
        if self.read_at.elapsed() >= SPAN {
            let now = Effort::new();
            let has_worked = now.ticks.abs_diff(self.ticks) >= WORK_TICKS;
            *self = Effort { worked_at: has_worked.then_some(now.read_at).or(self.worked_at), ..now };
        }
        self.worked_at
    }

    fn is_at_work(&self) -> bool {
        self.worked_at == Some(self.read_at)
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
    pub fn unfinished(mut self, program: Pid, quiet: Duration, effort: Effort) -> Unfinished {
        let left = stop_all(program);
        let mut files: BTreeSet<_> = left
            .iter()
            .flat_map(|&process| written_by(process).chain(mapped_by(process)))
            .map(|file| (file.dev(), file.ino()))
            .collect();
        if !left.is_empty() {
            self.last_change();
            let lively =
                self.0.iter().filter(|output| output.changed_at.is_some_and(|at| at.elapsed() < quiet));
            files.extend(lively.filter_map(|output| Some(output.version?.0)));
        }
        let sleepers = if left.is_empty() { Sleepers::default() } else { Sleepers::find() };
        Unfinished { files, is_at_work: effort.is_at_work() && !left.is_empty(), sleepers }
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

/// The files that it can write through its memory. It need not have kept them open.
fn mapped_by(process: Pid) -> Vec<Metadata> {
    let maps = fs::read(format!("/proc/{process}/maps")).unwrap_or_default();
    let writable = |line: &[u8]| {
        let [_, b'w', _, b's'] = line.split(|&byte| byte == b' ').nth(1)? else { return None };
        fs::metadata(OsStr::from_bytes(&line[line.iter().position(|&byte| byte == b'/')?..])).ok()
    };
    maps.split(|&byte| byte == b'\n').filter_map(writable).collect()
}
