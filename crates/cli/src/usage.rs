//! What processes have used, as Linux counts it. A figure that cannot be read is `None`, never 0.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// The unit of CPU time in `/proc`, which is the same on all the architectures that matter.
const MICROS_A_TICK: u64 = 10_000;

#[derive(Clone, Copy, Debug)]
pub struct Usage {
    pub cpu_micros: Option<u64>,
    /// The sum of each process's own peak.
    pub peak_memory_bytes: Option<u64>,
    pub disk_bytes_written: Option<u64>,
}

impl Usage {
    pub fn of(pids: &[u32]) -> Usage {
        let total = |figure: fn(u32) -> Option<u64>| pids.iter().copied().map(figure).sum();
        Usage {
            cpu_micros: total(cpu_micros),
            peak_memory_bytes: total(|pid| Some(field(pid, "status", "VmHWM:")? << 10)),
            disk_bytes_written: total(|pid| field(pid, "io", "write_bytes:")),
        }
    }

    /// The peak stays that of the processes' whole lives.
    pub fn since(self, earlier: Usage) -> Usage {
        let growth = |now: Option<u64>, before: Option<u64>| now?.checked_sub(before?);
        Usage {
            cpu_micros: growth(self.cpu_micros, earlier.cpu_micros),
            disk_bytes_written: growth(self.disk_bytes_written, earlier.disk_bytes_written),
            ..self
        }
    }
}

fn cpu_micros(pid: u32) -> Option<u64> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // User and system time are the 12th and 13th fields after the name, which may hold spaces.
    let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    times.map(|ticks| Some(ticks.parse::<u64>().ok()? * MICROS_A_TICK)).sum()
}

fn field(pid: u32, file: &str, label: &str) -> Option<u64> {
    let text = fs::read_to_string(format!("/proc/{pid}/{file}")).ok()?;
    text.lines().find_map(|line| line.strip_prefix(label))?.split_whitespace().next()?.parse().ok()
}

pub fn resident_memory(pid: u32) -> Option<u64> {
    Some(field(pid, "status", "VmRSS:")? << 10)
}

/// The disk under a folder, holes aside. Files that vanish meanwhile count for nothing.
pub fn disk_used(path: &Path) -> u64 {
    let below = fs::read_dir(path).into_iter().flatten().flatten().map(|entry| disk_used(&entry.path()));
    path.metadata().map_or(0, |found| found.blocks() * 512) + below.sum::<u64>()
}
