//! Measures a program's processor time and memory, and tells when it has passed its memory.
//!
//! The limit counts what the kernel could not take back: the anonymous, shared and swapped pages of all the program's
//! processes. A mapped file does not count, and a page that forks share counts once.

use super::tree;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::signal::{Signal, kill};
use nix::sys::time::TimeValLike;
use nix::unistd::Pid;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{fs, process, thread};
use tablestack_protocol::resources::Usage;

const SHORTEST_GAP: Duration = Duration::from_millis(10);
const SHORTEST_GAP_WITHOUT_LIMIT: Duration = Duration::from_millis(40);
const LONGEST_GAP: Duration = Duration::from_secs(1);
/// The next sample is due before a program that takes memory at this rate could reach its limit.
const BYTES_A_SECOND: f64 = 4e9;
/// A gap is at least this many times as long as its sample took, which bounds the keeper's share of a core.
const GAP_BY_COST: u32 = 20;
/// The kernel counts a process's pages on each processor, and adds those up only now and then.
const COUNTING_ERROR_BYTES: u64 = 2 << 20;
const ROUGH: (&str, [&str; 3]) = ("status", ["RssAnon:", "RssShmem:", "VmSwap:"]);
/// This walks a process's page tables, which takes milliseconds for each gigabyte.
const EXACT: (&str, [&str; 3]) = ("smaps_rollup", ["Pss_Anon:", "Pss_Shmem:", "SwapPss:"]);

pub struct Gauge {
    limit: Option<u64>,
    began: Instant,
    pub next_sample: Instant,
    peak: u64,
    before: Usage,
}

impl Gauge {
    pub fn start(limit: Option<u64>) -> Gauge {
        let began = Instant::now();
        Gauge { limit, began, next_sample: began + SHORTEST_GAP, peak: 0, before: usage_of_the_dead() }
    }

    /// Returns the bytes that the program has, if that is more than its limit.
    pub fn sample_if_due(&mut self) -> Option<u64> {
        let now = Some(Instant::now()).filter(|&now| now >= self.next_sample)?;
        let used = self.sample();
        self.peak = self.peak.max(used);
        let room = self.limit.unwrap_or(u64::MAX).saturating_sub(used);
        let gap = Duration::from_secs_f64(room as f64 / BYTES_A_SECOND).min((now - self.began) / 4);
        let shortest = if self.limit.is_some() { SHORTEST_GAP } else { SHORTEST_GAP_WITHOUT_LIMIT };
        self.next_sample = now + gap.clamp(shortest, LONGEST_GAP).max(now.elapsed() * GAP_BY_COST);
        self.limit.filter(|&limit| used > limit).map(|_| used)
    }

    fn sample(&self) -> u64 {
        let processes =
            Vec::from_iter(tree::processes().into_iter().filter_map(|id| Some((id, read(id, ROUGH)?))));
        let rough = processes.iter().map(|&(_, bytes)| bytes).sum();
        if processes.len() == 1 || rough <= self.peak {
            return rough;
        }
        let exact = || {
            let ids = processes.iter().map(|&(id, _)| id);
            let borrowers = Vec::from_iter(ids.clone().flat_map(tree::borrowers));
            let share = |id| Some((id, read(id, EXACT).or_else(|| read(id, ROUGH))?));
            let shares = Vec::from_iter(ids.filter(|id| !borrowers.contains(id)).filter_map(share));
            // A process that has exited meanwhile has left its share of pages to be counted again.
            shares.into_iter().filter_map(|(id, share)| Some(share.min(read(id, ROUGH)?))).sum::<u64>()
        };
        // The shares are not read at one instant, so only a sum that lasts is believed.
        match exact() {
            first if first > self.limit.unwrap_or(u64::MAX) => {
                thread::sleep(SHORTEST_GAP);
                first.min(exact())
            }
            first => first,
        }
    }

    /// All processes must have been reaped. `largest` is the most that one of them had, by the kernel's own count, and
    /// `excess` what they had if they passed their limit.
    pub fn finish(self, largest: u64, excess: Option<u64>) -> Usage {
        let after = usage_of_the_dead();
        let new_record = Some(after.peak_memory_bytes).filter(|&peak| peak > self.before.peak_memory_bytes);
        let counted = new_record.max(Some(largest)).filter(|&peak| exceeds_the_keepers(peak));
        Usage {
            cpu_micros: after.cpu_micros.saturating_sub(self.before.cpu_micros),
            peak_memory_bytes: self.peak.max(counted.max(excess).unwrap_or(0)),
        }
    }
}

/// Until its `exec` a program has the keeper's memory, and the kernel's count of its peak starts from that. So only a
/// higher count says anything about the program.
fn exceeds_the_keepers(peak: u64) -> bool {
    static KEEPERS_PEAK: AtomicU64 = AtomicU64::new(0);
    let exceeds = || peak > KEEPERS_PEAK.load(Relaxed) + COUNTING_ERROR_BYTES;
    if exceeds() {
        KEEPERS_PEAK.fetch_max(read(process::id(), ("status", ["VmHWM:"])).unwrap_or(0), Relaxed);
    }
    exceeds()
}

/// Of all the processes that this keeper has ever reaped.
fn usage_of_the_dead() -> Usage {
    let Ok(usage) = getrusage(UsageWho::RUSAGE_CHILDREN) else { return Usage::default() };
    let cpu_micros = (usage.user_time() + usage.system_time()).num_microseconds() as u64;
    Usage { cpu_micros, peak_memory_bytes: (usage.max_rss() as u64) << 10 }
}

fn read<const N: usize>(process: u32, source: (&str, [&str; N])) -> Option<u64> {
    // A main thread that has exited shows no memory, though other threads may go on.
    let of_threads = || tree::threads(process).find_map(|thread| read_in(&thread, source));
    read_in(Path::new(&format!("/proc/{process}")), source).or_else(of_threads)
}

pub fn kill_the_largest() {
    if let Some(largest) = tree::processes().into_iter().max_by_key(|&id| read(id, ROUGH)) {
        // It may have just ended.
        let _ = kill(Pid::from_raw(largest as i32), Signal::SIGKILL);
    }
}

fn read_in<const N: usize>(folder: &Path, (file, fields): (&str, [&str; N])) -> Option<u64> {
    let text = fs::read(folder.join(file)).ok()?;
    let text = String::from_utf8_lossy(&text);
    let bytes = |field: &str| {
        let value = text.lines().find_map(|line| line.strip_prefix(field))?;
        Some(value.trim_end_matches("kB").trim().parse::<u64>().ok()? << 10)
    };
    fields.into_iter().map(bytes).sum()
}
