//! What processes have used, as Linux counts it. A figure that cannot be read is `None`, never 0.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// The unit of CPU time in `/proc`, which is the same on all the architectures that matter.
const MICROS_A_TICK: u64 = 10_000;

#[derive(Clone, Copy, Debug, Default)]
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
            cpu_micros: total(|pid| Some(times(Path::new(&format!("/proc/{pid}")))?.own)),
            peak_memory_bytes: total(|pid| Some(field(pid, "status", "VmHWM:")? << 10)),
            disk_bytes_written: total(|pid| field(pid, "io", "write_bytes:")),
        }
    }

    /// Counts the CPU of their children too: a store's SQL sessions are processes of their own.
    pub fn of_stores(pids: &[u32]) -> Usage {
        let processes = fs::read_dir("/proc").into_iter().flatten().flatten();
        let of_children = processes.filter_map(|process| {
            let (pid, times) = (process.file_name().to_str()?.parse().ok()?, times(&process.path())?);
            let living = pids.contains(&times.parent).then_some(times.own);
            living.or(pids.contains(&pid).then_some(times.of_dead_children))
        });
        let (own, of_children) = (Usage::of(pids), of_children.sum::<u64>());
        Usage { cpu_micros: own.cpu_micros.map(|own| own + of_children), ..own }
    }

    /// The peak is still that since the processes started.
    pub fn since(self, earlier: Usage) -> Usage {
        let growth = |now: Option<u64>, before: Option<u64>| now?.checked_sub(before?);
        Usage {
            cpu_micros: growth(self.cpu_micros, earlier.cpu_micros),
            disk_bytes_written: growth(self.disk_bytes_written, earlier.disk_bytes_written),
            ..self
        }
    }
}

/// In microseconds of CPU.
struct Times {
    parent: u32,
    own: u64,
    of_dead_children: u64,
}

fn times(process: &Path) -> Option<Times> {
    let stat = fs::read_to_string(process.join("stat")).ok()?;
    // Fields are counted from the end of the name, which may hold spaces.
    let fields: Vec<_> = stat.rsplit_once(')')?.1.split_whitespace().collect();
    let number = |position: usize| fields.get(position)?.parse::<u64>().ok();
    let user_and_system = |first| Some((number(first)? + number(first + 1)?) * MICROS_A_TICK);
    Some(Times {
        parent: number(1)? as u32,
        own: user_and_system(11)?,
        of_dead_children: user_and_system(13)?,
    })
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
