//! Watches whether this store gets the CPU that it asks for.
//!
//! A store that shares its cores with a greedy neighbour answers pings about as fast as one that is only busy. The
//! kernel knows the difference: a busy store's threads wait for each other, and a starved store's threads wait while
//! other programs use the cores. This module only measures. Each leader compares [the measures](Cpu) with a follower's.

use crate::node::{Input, Node};
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, thread};
use tablestack_replica::Cpu;

const INTERVAL: Duration = Duration::from_millis(400);
/// How the names begin of the threads that every commit passes. Other threads may wait without harm, and those of
/// queries are meant to.
const VITAL_THREADS: [&str; 3] = ["sockets", "replicas-", "writer-"];
/// A thread is busy if it runs, or waits for a core, for this share of the time.
const BUSY_SHARE: f64 = 0.5;
/// Threads that wait less than this for each turn on a core are not starved, however short their turns are. Waits as short
/// come of the work that the store causes itself, such as a network tunnel's.
const HARMLESS_WAIT: Duration = Duration::from_micros(500);
/// A hypervisor that withholds less than this share of the cores only makes the machine a slower one. What it withholds
/// grows with the store's own packets and writes, and comes in bursts. So the share is a mean of about so many intervals.
const HARMLESS_STEAL: f64 = 0.6;
const STEALS_AVERAGED: f64 = 12.0;
/// The unit of the times in `/proc/stat`.
const JIFFY: Duration = Duration::from_millis(10);
/// The columns of a core's line there.
const IDLE: usize = 4;
const AWAITING_IO: usize = 5;
const STOLEN: usize = 8;
/// So many intervals are remembered. On a machine where all are crowded, one lucky interval must not attract a
/// leadership.
const MEMORY: usize = 3;

/// How long a thread has run, and how long it has waited for a core.
#[derive(Clone, Copy, Default)]
struct ThreadTimes {
    ran: Duration,
    waited: Duration,
    turns: u64,
    is_vital: bool,
}

/// The kernel's counts at one moment. They are zero on a system that does not tell.
struct Reading {
    at: Instant,
    threads: BTreeMap<OsString, ThreadTimes>,
    unused: Unused,
}

/// For how long no program has used this process's cores.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Unused {
    idle: Duration,
    stolen: Duration,
}

impl Unused {
    fn since(self, before: Unused) -> Unused {
        Unused {
            idle: self.idle.saturating_sub(before.idle),
            stolen: self.stolen.saturating_sub(before.stolen),
        }
    }
}

/// What one interval showed.
#[derive(Clone, Copy, Default)]
struct Interval {
    is_busy: bool,
    crowding: u16,
    /// Whether the store was crowded, and asked for enough for that to matter.
    went_short: bool,
}

/// Judges one interval after another.
#[derive(Default)]
struct Judge {
    /// The latest interval comes first.
    intervals: [Interval; MEMORY],
    is_starved: bool,
    /// The share of the cores that the hypervisor has lately withheld.
    steal: f64,
}

pub async fn watch(node: Arc<Node>) {
    // The threads that have just been started have yet to name themselves.
    tokio::time::sleep(INTERVAL).await;
    let (mut judge, mut before, mut told) =
        (Judge::default(), Reading::after(&BTreeMap::new()), Cpu::default());
    loop {
        tokio::time::sleep(INTERVAL).await;
        let now = Reading::after(&before.threads);
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let (threads, unused) = (now.threads_since(&before), now.unused.since(before.unused));
        let interval = judge.measure(&threads, unused, now.at - before.at, cores);
        let cpu = judge.judge(interval);
        if cpu != told {
            node.inboxes().for_each(|inbox| inbox.push(Input::Cpu(cpu)));
        }
        (before, told) = (now, cpu);
    }
}

impl Reading {
    /// Most threads are not vital, and only their names are ever read.
    fn after(before: &BTreeMap<OsString, ThreadTimes>) -> Reading {
        let read = |thread: fs::DirEntry| {
            let file = |name| fs::read_to_string(thread.path().join(name)).unwrap_or_default();
            let is_vital = |name: String| VITAL_THREADS.iter().any(|start| name.starts_with(start));
            let id = thread.file_name();
            if !before.get(&id).map_or_else(|| is_vital(file("comm")), |known| known.is_vital) {
                return (id, ThreadTimes::default());
            }
            let line = file("schedstat");
            let mut fields = line.split(' ').map(|count| count.trim().parse().unwrap_or(0));
            let [ran, waited, turns] = [(); 3].map(|()| fields.next().unwrap_or(0));
            let [ran, waited] = [ran, waited].map(Duration::from_nanos);
            (id, ThreadTimes { ran, waited, turns, is_vital: true })
        };
        let mut threads: BTreeMap<_, _> =
            fs::read_dir("/proc/self/task").into_iter().flatten().flatten().map(read).collect();
        // All other threads count as one, which has no id.
        let ran = process_time()
            .unwrap_or_default()
            .saturating_sub(threads.values().map(|thread| thread.ran).sum());
        threads.insert(OsString::new(), ThreadTimes { ran, ..ThreadTimes::default() });
        Reading { at: Instant::now(), threads, unused: unused_time().unwrap_or_default() }
    }

    fn threads_since(&self, before: &Reading) -> Vec<ThreadTimes> {
        let since = |(id, now): (&OsString, &ThreadTimes)| {
            let was = before.threads.get(id).copied().unwrap_or_default();
            ThreadTimes {
                ran: now.ran.saturating_sub(was.ran),
                waited: now.waited.saturating_sub(was.waited),
                turns: now.turns.saturating_sub(was.turns),
                ..*now
            }
        };
        self.threads.iter().map(since).collect()
    }
}

/// How long all threads have run, by the fields `utime` and `stime`.
fn process_time() -> Option<Duration> {
    let stat = fs::read_to_string("/proc/self/stat").ok()?;
    let times = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
    Some(JIFFY.mul_f64(times.map(|jiffies| jiffies.parse::<f64>().ok()).sum::<Option<f64>>()?))
}

/// The sum over the cores that this process may use.
fn unused_time() -> Option<Unused> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let allowed = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"))?;
    unused_time_of(allowed.trim(), &fs::read_to_string("/proc/stat").ok()?)
}

/// `allowed` is a list such as `0-3,8`.
fn unused_time_of(allowed: &str, stat: &str) -> Option<Unused> {
    let range = |text: &str| {
        let (first, last) = text.split_once('-').unwrap_or((text, text));
        Some(first.parse::<u64>().ok()?..=last.parse().ok()?)
    };
    let allowed: Vec<_> = allowed.split(',').map(range).collect::<Option<_>>()?;
    let sum_of = |columns: &[usize]| {
        let jiffies = |line: &str| {
            let fields =
                Vec::from_iter(line.strip_prefix("cpu")?.split(' ').map(|it| it.parse::<u64>().ok()));
            let (core, counts) = (fields[0]?, columns.iter().filter_map(|&column| *fields.get(column)?));
            allowed.iter().any(|range| range.contains(&core)).then(|| counts.sum::<u64>())
        };
        JIFFY.mul_f64(stat.lines().filter_map(jiffies).sum::<u64>() as f64)
    };
    Some(Unused { idle: sum_of(&[IDLE, AWAITING_IO]), stolen: sum_of(&[STOLEN]) })
}

impl Interval {
    fn of(threads: &[ThreadTimes], idle: Duration, elapsed: Duration, cores: usize) -> Interval {
        let vital = || threads.iter().filter(|thread| thread.is_vital);
        let ran: Duration = vital().map(|thread| thread.ran).sum();
        let waited: Duration = vital().map(|thread| thread.waited).sum();
        let turns: u64 = vital().map(|thread| thread.turns).sum();
        // The threads wait for each other too, above all when they wake together. So other programs are blamed only
        // for the share of the cores that they have used.
        let not_theirs = idle + threads.iter().map(|thread| thread.ran).sum::<Duration>();
        let theirs = (1.0 - not_theirs.div_duration_f64(elapsed) / cores as f64).max(0.0);
        let crowding = (100.0 * theirs * waited.div_duration_f64(ran.max(Duration::from_millis(1)))) as u16;
        Interval {
            is_busy: vital().any(|thread| thread.ran + thread.waited >= elapsed.mul_f64(BUSY_SHARE)),
            // Coarse steps spare a store at rest the news.
            crowding: crowding - crowding % (Cpu::HARMLESS / 4),
            went_short: crowding > Cpu::HARMLESS && waited > elapsed.max(HARMLESS_WAIT.mul_f64(turns as f64)),
        }
    }
}

impl Judge {
    /// Stolen time always crowds a store, or one just below the harmless share would seem far better than one just above.
    fn measure(
        &mut self,
        threads: &[ThreadTimes],
        unused: Unused,
        elapsed: Duration,
        cores: usize,
    ) -> Interval {
        self.steal += (unused.stolen.div_duration_f64(elapsed * cores as u32) - self.steal) / STEALS_AVERAGED;
        let harmless = unused.idle + if self.steal < HARMLESS_STEAL { unused.stolen } else { Duration::ZERO };
        let went_short = Interval::of(threads, harmless, elapsed, cores).went_short;
        Interval { went_short, ..Interval::of(threads, unused.idle, elapsed, cores) }
    }

    /// A store is starved once it has gone short twice in a row. It asks for less after it has given up its
    /// leaderships, so it stays starved for as long as its cores are crowded.
    fn judge(&mut self, latest: Interval) -> Cpu {
        self.intervals.rotate_right(1);
        self.intervals[0] = latest;
        let before = self.intervals[1];
        let crowding = self.intervals.iter().map(|it| it.crowding).max().unwrap_or(0);
        self.is_starved =
            (latest.went_short && before.went_short) || (self.is_starved && crowding > Cpu::HARMLESS);
        Cpu {
            is_busy: self.intervals.iter().any(|it| it.is_busy),
            crowding,
            starvation: if self.is_starved { latest.crowding.min(before.crowding) } else { 0 },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Eight threads that together have run and waited for so many milliseconds.
    fn threads((ran, waited): (u64, u64), is_vital: bool) -> [ThreadTimes; 8] {
        let [ran, waited] = [ran, waited].map(|millis| Duration::from_millis(millis) / 8);
        [ThreadTimes { ran, waited, turns: 100, is_vital }; 8]
    }

    /// The verdicts on a store of two cores that are never idle, for so many milliseconds run and waited in each second.
    fn verdicts<const N: usize>(seconds: [(u64, u64); N]) -> [Cpu; N] {
        let mut judge = Judge::default();
        seconds.map(|times| judge.judge(Interval::of(&threads(times, true), Duration::ZERO, SECOND, 2)))
    }

    #[test]
    fn a_store_whose_threads_wait_for_each_other_is_only_busy() {
        assert_eq!(verdicts([(1_900, 6_000); 3]), [Cpu { is_busy: true, ..Cpu::default() }; 3]);
    }

    #[test]
    fn a_store_whose_cores_are_often_idle_is_not_crowded() {
        let stat = "cpu  9 9 9 900 9\ncpu0 1 1 1 40 10 1\ncpu1 1 1 1 700 0 1\ncpu2 1 1 1 50 0 1\nctxt 5";
        let idle = unused_time_of("0,2-3", stat).unwrap().idle;
        assert_eq!(idle, SECOND);
        assert_eq!(Interval::of(&threads((1_000, 4_000), true), idle, SECOND, 2).crowding, 0);
    }

    /// The verdict on a busy store of two cores, after so many intervals that lost so many percent to the hypervisor.
    fn after_steals(steals: &[(usize, u64)]) -> Cpu {
        let mut judge = Judge::default();
        let verdicts = steals.iter().flat_map(|&(count, percent)| vec![2 * percent; count]).map(|stolen| {
            let unused = unused_time_of("0-1", &format!("cpu0 1 1 1 0 0 1 1 {stolen} 0 0")).unwrap();
            let interval = judge.measure(&threads((2_000 - 10 * stolen, 4_000), true), unused, SECOND, 2);
            judge.judge(interval)
        });
        verdicts.last().unwrap()
    }

    #[test]
    fn a_hypervisor_starves_a_store_only_if_it_keeps_withholding_most_of_its_cores() {
        assert_eq!(after_steals(&[(100, 50)]).starvation, 0);
        assert_eq!(after_steals(&[(100, 45), (5, 70)]).starvation, 0);
        assert_eq!(after_steals(&[(30, 70)]).starvation, 450);
    }

    #[test]
    fn a_store_just_below_the_harmless_steal_is_no_refuge_for_one_just_above() {
        let (below, above) = (after_steals(&[(100, 57)]), after_steals(&[(100, 63)]));
        assert!(above.starvation > 0 && above.starvation < 2 * below.crowding, "{above:?}, {below:?}");
        assert!(after_steals(&[(100, 63), (100, 57)]).starvation > 0, "it would get its leaderships back");
    }

    #[test]
    fn queries_that_wait_for_a_core_do_not_count() {
        let threads = [threads((100, 0), true), threads((100, 7_000), false)].concat();
        let interval = Interval::of(&threads, Duration::ZERO, SECOND, 2);
        assert_eq!((interval.is_busy, interval.crowding), (false, 0));
    }

    #[test]
    fn many_short_waits_are_no_starvation() {
        let went_short = |turns| {
            let threads = threads((600, 4_000), true).map(|thread| ThreadTimes { turns, ..thread });
            Interval::of(&threads, Duration::ZERO, SECOND, 2).went_short
        };
        assert!(went_short(100) && !went_short(2_000));
    }

    #[test]
    fn a_store_that_asks_for_little_is_only_crowded() {
        assert_eq!(verdicts([(50, 500); 3]), [Cpu { crowding: 975, ..Cpu::default() }; 3]);
    }

    #[test]
    fn a_starved_store_stays_so_until_its_neighbour_has_gone() {
        let [short, idle, free] = [(600, 4_000), (50, 500), (50, 5)];
        let verdicts = verdicts([short, short, idle, idle, free, free, free, idle, idle]);
        assert_eq!(verdicts.map(|cpu| cpu.starvation), [0, 450, 450, 975, 0, 0, 0, 0, 0]);
    }
}
