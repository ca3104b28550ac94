//! Watches whether this store gets the CPU that it asks for.
//!
//! A store that shares its cores with a greedy neighbour answers pings about as fast as one that is only busy. The
//! kernel knows the difference: a busy store's threads wait for each other, and so use its cores in full. A starved
//! store's threads wait while it uses far less, and others use the rest.

use crate::node::{Input, Node};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, thread};
use tablestack_replica::Cpu;

const INTERVAL: Duration = Duration::from_millis(400);
/// A store that uses this share of its cores is busy, and not starved.
const BUSY_SHARE: f64 = 0.7;
/// Threads that wake together wait for each other too. But then the cores are idle for more than this share.
const IDLE_SHARE: f64 = 0.15;
/// The unit of the times in `/proc/stat`.
const JIFFY: Duration = Duration::from_millis(10);
/// A store has enough again after this many intervals. On a machine where all are crowded, one lucky interval must not
/// attract a leadership.
const MEMORY: u32 = 3;

/// How long all threads of this process have run, how long they have waited for a core, and how long its cores
/// have been idle.
#[derive(Clone, Copy, Default)]
struct Times {
    ran: Duration,
    waited: Duration,
    idle: Duration,
}

/// Judges one interval after another.
#[derive(Default)]
struct Judge {
    verdict: Cpu,
    /// Whether the store went short in the interval before.
    went_short: bool,
    /// For how many more intervals it counts as crowded.
    crowded_for: u32,
}

pub async fn watch(node: Arc<Node>) {
    let (mut judge, mut before) = (Judge::default(), (Instant::now(), Times::now()));
    loop {
        tokio::time::sleep(INTERVAL).await;
        let (now, was) = ((Instant::now(), Times::now()), judge.verdict);
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let cpu = judge.judge(now.1.since(before.1), now.0 - before.0, cores);
        if cpu != was {
            node.inboxes().for_each(|inbox| inbox.push(Input::Cpu(cpu)));
        }
        before = now;
    }
}

impl Times {
    /// They are zero on a system that does not tell.
    fn now() -> Times {
        let mut times = Times { idle: idle_time().unwrap_or_default(), ..Times::default() };
        for thread in fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
            let line = fs::read_to_string(thread.path().join("schedstat")).unwrap_or_default();
            let mut fields = line.split(' ').map(|nanos| Duration::from_nanos(nanos.parse().unwrap_or(0)));
            times.ran += fields.next().unwrap_or_default();
            times.waited += fields.next().unwrap_or_default();
        }
        times
    }

    /// A thread that ends takes its times along, so they may seem to go back.
    fn since(self, before: Times) -> Times {
        Times {
            ran: self.ran.saturating_sub(before.ran),
            waited: self.waited.saturating_sub(before.waited),
            idle: self.idle.saturating_sub(before.idle),
        }
    }
}

/// The sum over the cores that this process may use.
fn idle_time() -> Option<Duration> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let allowed = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"))?;
    idle_time_of(allowed.trim(), &fs::read_to_string("/proc/stat").ok()?)
}

/// `allowed` is a list such as `0-3,8`.
fn idle_time_of(allowed: &str, stat: &str) -> Option<Duration> {
    let range = |text: &str| {
        let (first, last) = text.split_once('-').unwrap_or((text, text));
        Some(first.parse::<u64>().ok()?..=last.parse().ok()?)
    };
    let allowed: Vec<_> = allowed.split(',').map(range).collect::<Option<_>>()?;
    let idle_jiffies = |line: &str| {
        let mut fields = line.strip_prefix("cpu")?.split(' ').map(|field| field.parse::<u64>().ok());
        let (core, idle, awaiting_io) = (fields.next()??, fields.nth(3)??, fields.next()??);
        allowed.iter().any(|range| range.contains(&core)).then_some(idle + awaiting_io)
    };
    Some(JIFFY.mul_f64(stat.lines().filter_map(idle_jiffies).sum::<u64>() as f64))
}

impl Judge {
    /// A store is starved once it has gone short twice in a row. It asks for less after it has given up its
    /// leaderships, so it stays starved for as long as its cores are crowded.
    fn judge(&mut self, Times { ran, waited, idle }: Times, elapsed: Duration, cores: usize) -> Cpu {
        let share = |time: Duration| time.div_duration_f64(elapsed) / cores as f64;
        let is_crowded = waited > 2 * ran && share(ran) < BUSY_SHARE && share(idle) < IDLE_SHARE;
        let goes_short = is_crowded && waited > elapsed;
        self.crowded_for = if is_crowded { MEMORY } else { self.crowded_for.saturating_sub(1) };
        self.verdict = match self.crowded_for {
            0 => Cpu::Enough,
            _ if self.verdict == Cpu::Starved || (goes_short && self.went_short) => Cpu::Starved,
            _ => Cpu::Crowded,
        };
        self.went_short = goes_short;
        self.verdict
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use Cpu::{Crowded, Enough, Starved};

    /// The verdicts on a store of two cores that are never idle, for so many milliseconds run and waited in each second.
    fn verdicts<const N: usize>(seconds: [(u64, u64); N]) -> [Cpu; N] {
        let mut judge = Judge::default();
        seconds.map(|(ran, waited)| {
            let times = Times {
                ran: Duration::from_millis(ran),
                waited: Duration::from_millis(waited),
                idle: Duration::ZERO,
            };
            judge.judge(times, Duration::from_secs(1), 2)
        })
    }

    #[test]
    fn a_store_whose_threads_wait_for_each_other_is_not_starved() {
        assert_eq!(verdicts([(1_900, 9_000); 3]), [Enough; 3]);
    }

    #[test]
    fn a_store_whose_cores_are_often_idle_is_not_crowded() {
        let stat = "cpu  9 9 9 900 9\ncpu0 1 1 1 40 10 1\ncpu1 1 1 1 700 0 1\ncpu2 1 1 1 50 0 1\nctxt 5";
        let idle = idle_time_of("0,2-3", stat).unwrap();
        assert_eq!(idle, Duration::from_secs(1));
        let times = Times { ran: idle, waited: 4 * idle, idle };
        assert_eq!(Judge::default().judge(times, Duration::from_secs(1), 2), Enough);
    }

    #[test]
    fn a_store_that_asks_for_little_is_only_crowded() {
        assert_eq!(verdicts([(50, 500); 3]), [Crowded; 3]);
    }

    #[test]
    fn a_starved_store_stays_so_until_its_neighbour_has_gone() {
        let [short, idle, free] = [(600, 4_000), (50, 500), (50, 5)];
        let verdicts = verdicts([short, short, idle, free, free, free]);
        assert_eq!(verdicts, [Crowded, Starved, Starved, Starved, Starved, Enough]);
    }
}
