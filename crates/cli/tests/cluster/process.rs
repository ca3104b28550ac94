//! A process that a test watches. A busy machine uses a process id again within seconds, for a process or a thread.
//! So a process is known by its start time too.

use rustix::process::{Pid, Signal, kill_process};
use std::fs;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Process {
    id: i32,
    started: u64,
}

impl Process {
    /// The process that has this id now. A thread is none.
    pub fn with_id(id: i32) -> Option<Process> {
        let stat = read_stat(id)?;
        // Only a thread sends its parent no signal when it exits.
        (field(&stat, EXIT_SIGNAL) != "-1").then(|| Process::described_by(&stat))
    }

    /// `stat` is what `/proc/PID/stat` held while the process lived.
    pub fn described_by(stat: &str) -> Process {
        let id = stat.split(' ').next().unwrap().parse().unwrap();
        Process { id, started: field(stat, START_TIME).parse().unwrap() }
    }

    /// Its child of this name.
    pub fn child(&self, name: &str) -> Option<Process> {
        let ids =
            fs::read_dir("/proc").ok()?.flatten().filter_map(|it| it.file_name().to_str()?.parse().ok());
        let (name, parent) = (format!("({name})"), self.id.to_string());
        let stat =
            ids.filter_map(read_stat).find(|stat| stat.contains(&name) && field(stat, PARENT) == parent)?;
        Some(Process::described_by(&stat))
    }

    /// A zombie counts.
    pub fn exists(&self) -> bool {
        self.stat().is_some()
    }

    /// A zombie whose threads have all ended does not count.
    pub fn is_running(&self) -> bool {
        let is_dead =
            |stat: &str| matches!((field(stat, STATE), field(stat, THREADS)), ("Z" | "X", "0" | "1"));
        self.stat().is_some_and(|stat| !is_dead(&stat))
    }

    #[track_caller]
    pub fn signal(&self, signal: Signal) {
        assert!(self.try_signal(signal), "{self:?} has gone");
    }

    /// Returns whether the process was still there.
    pub fn try_signal(&self, signal: Signal) -> bool {
        self.exists() && kill_process(Pid::from_raw(self.id).unwrap(), signal).is_ok()
    }

    /// Whether no thread runs. On a busy machine, that is long after `SIGSTOP` was sent.
    pub fn has_stopped(&self) -> bool {
        let threads = fs::read_dir(format!("/proc/{}/task", self.id)).into_iter().flatten().flatten();
        let mut stats = threads.filter_map(|thread| fs::read_to_string(thread.path().join("stat")).ok());
        stats.all(|stat| matches!(field(&stat, STATE), "T" | "Z" | "X"))
    }

    fn stat(&self) -> Option<String> {
        read_stat(self.id).filter(|stat| Process::described_by(stat) == *self)
    }
}

/// The fields of `/proc/PID/stat`, as proc(5) numbers them.
const STATE: usize = 3;
const PARENT: usize = 4;
const THREADS: usize = 20;
const START_TIME: usize = 22;
const EXIT_SIGNAL: usize = 38;

fn read_stat(id: i32) -> Option<String> {
    fs::read_to_string(format!("/proc/{id}/stat")).ok()
}

/// The second field is the name, in brackets, which may hold spaces and brackets.
fn field(stat: &str, number: usize) -> &str {
    stat.rsplit(')').next().unwrap().split_whitespace().nth(number - STATE).unwrap()
}
