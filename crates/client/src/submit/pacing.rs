//! When the next block may go.
//!
//! Tasks that are saved long before they can run only cost the stores memory and checkpoints. So a submitter that is
//! going to wait for its job anyway stays just ahead of the workers. It holds back while most partitions are *fed*:
//!
//! - A partition with plenty of ready tasks is fed.
//! - Each ready task may have a whole graph behind it. And if the stores are the limit, hardly a task is ready: the
//!   queue is of leased tasks, whose reports wait. So once the unfinished tasks exceed some seconds' worth of ends, which
//!   is the *allowance*, a few ready tasks are enough. So are many short tasks that run, if the partition answers late.
//!
//! That last rule holds for every submitter, also one that does not wait for workers. Saving its tasks would otherwise
//! take the stores' time from those that run.
//!
//! The allowance alone holds nothing back, since long tasks, deep graphs and shuffled lines all need more. And the
//! submitter holds back only while tasks are seen to be ending, so it cannot wait for tasks that it has not sent.
//! Ready tasks that end only in a trickle may be waiting for memory or a GPU, beside slots that later lines could use.
//! So a trickle holds back only a job that is very far ahead.
//!
//! A job's first tasks cannot end while the stores only save its later ones. So beyond the allowance, late partitions get no
//! more until they have saved what they have been sent. That needs no task to end.
//!
//! That also leaves it time to see which partitions are slow, and to give those less.

use super::lane::Sighting;
use std::num::NonZeroU32;
use std::time::Duration;
use tablestack_jobfile::BLOCK_LINES;
use tablestack_protocol::jobs::Positions;
use tokio::time::Instant;

/// A paced file is cut into this many blocks a second, to keep its bursts small.
const PACED_BLOCKS: u32 = 64;
/// A paced submission that was held up makes up for no more than this.
const CATCH_UP: Duration = Duration::from_millis(500);
/// A backlog is ample if its ready tasks number at least the job's share of this, and a quarter of those running.
const AMPLE_TASKS: u32 = 1024;
/// The allowance is the job's share of so many tasks, or else the tasks that end in so much time.
const LEAST_ALLOWANCE: u64 = 64_000;
const ALLOWED_TIME: Duration = Duration::from_secs(2);
/// Beyond the allowance, the job's share of so many ready tasks feeds a partition.
const FEW_READY: u32 = 32;
/// So does its share of so many running tasks, if the partition answers late and the tasks are short.
const MANY_RUNNING: u32 = 256;
/// An answer is late if it takes this much longer than the quickest. So a distant cluster is not taken for a busy one.
const LATE: Duration = Duration::from_millis(40);
/// Tasks are short if they are leased for less than this on average. Longer ones are no burden to the stores.
const SHORT_TASK: Duration = Duration::from_secs(5);
/// The rate of ends is measured this often, and each measure has half the weight.
const MEASURE_EVERY: Duration = Duration::from_millis(250);
/// Jobs on one partition divide these counts of tasks and the rate of looks among them, into at most this many shares.
const MOST_SHARES: u32 = 12;
/// The pause between two looks at the backlogs is this, times the mean number of shares on a partition.
const LOOK_EVERY: Duration = Duration::from_millis(15);
/// A backlog is not being worked off if no task has ended for this long. Its size does not tell: it grows by
/// itself, as the tasks that end release others.
const STALLED_AFTER: Duration = Duration::from_millis(300);
/// Ends are a trickle if fewer than the job's share of so many come within [`STALLED_AFTER`].
const BRISK_ENDS: u64 = 300;
/// With so many unfinished tasks even a trickle holds a job back, or a slow job could fill the stores' memory.
const TRICKLE_ALLOWANCE: u64 = 500_000;
/// A job's rate is trusted once the stores have kept up with it, and no other job has competed, for this long.
const STEADY_AFTER: Duration = Duration::from_secs(2);

/// The default is as fast as the stores will take it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pace {
    /// The most tasks a second.
    pub rate: Option<NonZeroU32>,
    /// Whether to hold back while the workers have plenty to do.
    pub follow_workers: bool,
    /// The lines in a block of a new job, if the choice is not left to the rate.
    pub block_lines: Option<NonZeroU32>,
}

impl Pace {
    pub(super) fn most_a_second(&self) -> Option<u64> {
        self.rate.map(|rate| rate.get().into())
    }

    pub(super) fn block_lines(&self) -> u32 {
        let by_rate = self.rate.map_or(BLOCK_LINES, |rate| (rate.get() / PACED_BLOCKS).clamp(1, BLOCK_LINES));
        self.block_lines.map_or(by_rate, NonZeroU32::get)
    }
}

pub(super) struct Pacer {
    pace: Pace,
    /// Tasks that an earlier submission has saved. There is no point in pacing their repeats.
    saved_before: u64,
    next_turn: Option<Instant>,
    /// The tasks that have had their turn, with the repeats.
    sent: u64,
    ends: Ends,
    quickest_answer: Duration,
    began_at: Instant,
    /// When the submitter last held back, when most partitions last answered late, and when one last had another job.
    held_at: Option<Instant>,
    late_at: Option<Instant>,
    rivalled_at: Option<Instant>,
}

/// How the job's tasks are ending.
struct Ends {
    count: u64,
    changed_at: Instant,
    /// The count when it had last risen by a whole step, and that time.
    stepped: (u64, Instant),
    per_second: f64,
    /// The count when the rate was last measured, and that time.
    measured: (u64, Instant),
}

impl Ends {
    fn note(&mut self, count: u64, step: u64, now: Instant) {
        if count >= self.stepped.0 + step {
            self.stepped = (count, now);
        }
        if count != self.count {
            (self.count, self.changed_at) = (count, now);
        }
        let (before, since) = self.measured;
        if now - since >= MEASURE_EVERY {
            let latest = count.saturating_sub(before) as f64 / (now - since).as_secs_f64();
            (self.per_second, self.measured) = ((self.per_second + latest) / 2.0, (count, now));
        }
    }

    fn expected_in(&self, time: Duration) -> u64 {
        (self.per_second * time.as_secs_f64()) as u64
    }
}

impl Pacer {
    pub fn new(pace: Pace, saved_before: u64) -> Pacer {
        let now = Instant::now();
        let ends = Ends { count: 0, changed_at: now, stepped: (0, now), per_second: 0.0, measured: (0, now) };
        Pacer {
            pace,
            saved_before,
            next_turn: None,
            sent: 0,
            ends,
            quickest_answer: Duration::MAX,
            began_at: now,
            held_at: None,
            late_at: None,
            rivalled_at: None,
        }
    }

    /// When the rate lets a block of so many tasks go, unless that is now.
    pub fn turn(&mut self, tasks: u32) -> Option<Instant> {
        self.sent += u64::from(tasks);
        let repeats = self.saved_before.min(tasks.into());
        self.saved_before -= repeats;
        let duration = Duration::from_secs(u64::from(tasks) - repeats) / self.pace.rate?.get();
        let now = Instant::now();
        let turn = self.next_turn.unwrap_or(now).max(now.checked_sub(CATCH_UP).unwrap_or(now));
        self.next_turn = Some(turn + duration);
        (turn > now).then_some(turn)
    }

    /// When to look again, if the submitter should hold back. Workers move to where the backlog is, so
    /// it is enough that most of the partitions that the job uses are fed. `ended` counts its tasks on the others too.
    pub fn hold(&mut self, sightings: impl Iterator<Item = Sighting>, ended: u64) -> Option<Instant> {
        let (now, all) = (Instant::now(), Vec::from_iter(sightings));
        self.quickest_answer = all.iter().filter_map(|it| it.took).fold(self.quickest_answer, Duration::min);

        let shares = |it: &Sighting| it.backlog.jobs.clamp(1, MOST_SHARES);
        let mean_shares = f64::from(all.iter().map(shares).sum::<u32>()) / all.len().max(1) as f64;
        self.ends.note(ended, (BRISK_ENDS as f64 / mean_shares) as u64, now);
        let allowance =
            ((LEAST_ALLOWANCE as f64 / mean_shares) as u64).max(self.ends.expected_in(ALLOWED_TIME));
        // A backlog's own count of unfinished tasks has those of other jobs, which may not be running at all.
        let unfinished = self.sent.saturating_sub(ended);
        let is_far_ahead = unfinished > allowance;
        // By Little's law, a lease lasts as long as it takes for as many tasks to end as are running.
        let running: u64 = all.iter().map(|it| u64::from(it.backlog.running)).sum();
        let are_short = running < self.ends.expected_in(SHORT_TASK);

        let is_late = |it: &&Sighting| it.took.is_some_and(|took| took - self.quickest_answer > LATE);
        if 2 * all.iter().filter(is_late).count() > all.len() {
            self.late_at = Some(now);
        }
        if all.iter().any(|it| it.backlog.jobs > 1 && it.backlog.ready > 0) {
            self.rivalled_at = Some(now);
        }
        let is_swamped =
            |it: &Sighting| is_late(&it) && are_short && it.backlog.running >= MANY_RUNNING / shares(it);
        let is_fed = |it: &Sighting| {
            let (backlog, shares) = (it.backlog, shares(it));
            backlog.ready >= (AMPLE_TASKS / shares).max(backlog.running / 4)
                || (is_far_ahead && (backlog.ready >= FEW_READY / shares || is_swamped(it)))
        };
        let are_most =
            |holds: &dyn Fn(&Sighting) -> bool| 2 * all.iter().filter(|it| holds(it)).count() > all.len();
        let must_yield = is_far_ahead && are_most(&is_swamped);
        let advanced_at =
            if unfinished > TRICKLE_ALLOWANCE { self.ends.changed_at } else { self.ends.stepped.1 };
        let is_worked_off = now < advanced_at + STALLED_AFTER;
        let floods = is_far_ahead && are_most(&|it| is_late(&it) && it.is_saving);
        let holds = floods || is_worked_off && (must_yield || self.pace.follow_workers && are_most(&is_fed));
        holds.then(|| *self.held_at.insert(now) + LOOK_EVERY.mul_f64(mean_shares))
    }

    /// How many tasks a second the job will reach, if its pace or its workers limit that, and it has them to itself.
    pub fn expected_rate(&self) -> Option<u64> {
        let is_recent = |at: Option<Instant>| at.is_some_and(|at| at.elapsed() < STEADY_AFTER);
        let is_steady = is_recent(self.held_at) && !is_recent(self.late_at.or(Some(self.began_at)));
        let measured = is_steady.then_some(self.ends.per_second as u64);
        measured.or(self.pace.most_a_second()).filter(|_| !self.has_rival())
    }

    pub fn has_rival(&self) -> bool {
        self.rivalled_at.is_some_and(|at| at.elapsed() < STEADY_AFTER)
    }
}

/// The partitions that have more to do than most: by a quarter, and by what one block may bring them.
pub(super) fn behind(sightings: impl Iterator<Item = Sighting>, block_lines: u32) -> Positions {
    let unfinished: Vec<_> = sightings.map(|it| it.backlog.unfinished).collect();
    let mut sorted = unfinished.clone();
    sorted.sort_unstable();
    let usual = sorted.get(sorted.len().saturating_sub(1) / 2).copied().unwrap_or(0);
    let limit = usual + usual / 4 + u64::from(block_lines);
    (0..=u16::MAX).zip(unfinished).filter(|&(_, tasks)| tasks > limit).map(|(position, _)| position).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use tablestack_protocol::tasks::Backlog;
    use tokio::time::{sleep, sleep_until};

    impl Pacer {
        fn look(&mut self, sightings: impl Iterator<Item = Sighting>) -> Option<Instant> {
            let all = Vec::from_iter(sightings);
            self.hold(all.iter().copied(), all.iter().map(|it| it.backlog.ended).sum())
        }
    }

    fn sighted(backlog: Backlog) -> Sighting {
        Sighting { backlog, ..Sighting::default() }
    }

    fn backlogs(ready: [u32; 3], ended: u64) -> impl Iterator<Item = Sighting> {
        let backlog = move |ready| Backlog { ready, running: 100, ended, jobs: 1, unfinished: ready.into() };
        ready.into_iter().map(backlog).map(sighted)
    }

    /// One partition in a steady state. Its quickest answer took `distance_ms`, and the others `delay_ms` more.
    #[derive(Clone, Copy)]
    struct Steady {
        unfinished: u32,
        ends_a_second: u32,
        ready: u32,
        running: u32,
        jobs: u32,
        distance_ms: u64,
        delay_ms: u64,
    }

    /// The stores are the limit.
    const SWAMPED: Steady = Steady {
        unfinished: 400_000,
        ends_a_second: 100_000,
        ready: 0,
        running: 50_000,
        jobs: 1,
        distance_ms: 2,
        delay_ms: 100,
    };

    async fn holds(steady: Steady) -> bool {
        run(steady).await.0
    }

    async fn run(steady: Steady) -> (bool, Option<u64>) {
        run_at(Pace { follow_workers: true, ..Pace::default() }, steady).await
    }

    /// Whether the pacer holds back in the end, and the rate that it expects.
    async fn run_at(pace: Pace, steady: Steady) -> (bool, Option<u64>) {
        let Steady { unfinished, ends_a_second, ready, running, jobs, distance_ms, delay_ms } = steady;
        let (mut pacer, mut holds) = (Pacer::new(pace, 0), false);
        pacer.turn(unfinished);
        for tenth in 0..30 {
            let ended = u64::from(tenth * ends_a_second / 10);
            let took = Some(Duration::from_millis(distance_ms + delay_ms * u64::from(tenth > 0)));
            let backlog = Backlog { ready, running, ended, jobs, unfinished: 10_000_000 };
            holds = pacer.look([Sighting { backlog, took, is_saving: false }].into_iter()).is_some();
            pacer.turn(ends_a_second / 10);
            sleep(Duration::from_millis(100)).await;
        }
        (holds, pacer.expected_rate())
    }

    #[tokio::test(start_paused = true)]
    async fn a_rate_is_expected_only_of_a_job_that_its_own_workers_hold_back() {
        let full_workers = Steady { ready: 50, delay_ms: 0, ..SWAMPED };
        assert!(run(full_workers).await.1.unwrap().abs_diff(100_000) < 1000);
        for steady in [SWAMPED, Steady { jobs: 2, ..full_workers }, Steady { ready: 0, ..full_workers }] {
            assert_eq!(run(steady).await.1, None);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn beyond_its_allowance_it_yields_to_busy_stores_or_full_workers() {
        assert!(holds(SWAMPED).await);
        assert!(holds(Steady { ready: 50, delay_ms: 0, ..SWAMPED }).await);
        assert!(!holds(Steady { unfinished: 150_000, ..SWAMPED }).await);
        let one_of_many = Steady { unfinished: 30_000, ends_a_second: 5_000, running: 2_000, ..SWAMPED };
        assert!(!holds(one_of_many).await && holds(Steady { jobs: 10, ..one_of_many }).await);
    }

    #[tokio::test(start_paused = true)]
    async fn one_that_does_not_wait_for_workers_yields_only_to_busy_stores() {
        assert!(run_at(Pace::default(), SWAMPED).await.0);
        assert!(!run_at(Pace::default(), Steady { ready: 50_000, delay_ms: 0, ..SWAMPED }).await.0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_trickle_of_ends_holds_back_only_a_job_that_is_very_far_ahead() {
        let trickle = Steady { unfinished: 100_000, ends_a_second: 40, ready: 6_000, running: 4, ..SWAMPED };
        assert!(!holds(trickle).await);
        assert!(holds(Steady { unfinished: 600_000, ..trickle }).await);
    }

    #[tokio::test(start_paused = true)]
    async fn the_allowance_keeps_no_work_from_idle_workers() {
        let deep_graph = Steady { delay_ms: 5, ..SWAMPED };
        let distant_cluster = Steady { distance_ms: 150, ..deep_graph };
        let long_tasks = Steady { ends_a_second: 100, ..SWAMPED };
        let shuffled_lines = Steady { running: 100, ..SWAMPED };
        let none_can_start = Steady { ready: 50, ends_a_second: 0, ..SWAMPED };
        for steady in [deep_graph, distant_cluster, long_tasks, shuffled_lines, none_can_start] {
            assert!(!holds(steady).await);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn before_any_task_ends_it_waits_only_for_late_answers_to_its_own_chunks() {
        let holds = async |sent, took_ms, is_saving| {
            let sighting =
                |ms| Sighting { took: Some(Duration::from_millis(ms)), is_saving, ..Sighting::default() };
            let mut pacer = Pacer::new(Pace::default(), 0);
            pacer.look([sighting(2)].into_iter());
            pacer.turn(sent);
            sleep(STALLED_AFTER).await;
            pacer.look([sighting(took_ms)].into_iter()).is_some()
        };
        assert!(holds(100_000, 100, true).await);
        assert!(!holds(100_000, 100, false).await && !holds(100_000, 10, true).await);
        assert!(!holds(50_000, 100, true).await);
    }

    #[test]
    fn only_a_partition_that_is_well_behind_most_is_spared() {
        assert!(behind(backlogs([8000, 9000, 12_000], 0), 1000).is_empty());
        assert_eq!(behind(backlogs([0, 13_000, 9000], 0), 1000), [1]);
    }

    #[tokio::test(start_paused = true)]
    async fn only_new_tasks_are_paced() {
        let (mut pacer, start) =
            (Pacer::new(Pace { rate: NonZeroU32::new(100), ..Pace::default() }, 150), Instant::now());
        let turns =
            [100, 100, 100, 100].map(|tasks| pacer.turn(tasks).map(|turn| (turn - start).as_millis()));
        assert_eq!(turns, [None, None, Some(500), Some(1500)]);
    }

    #[tokio::test(start_paused = true)]
    async fn it_holds_back_only_while_an_ample_backlog_is_worked_off() {
        let mut pacer = Pacer::new(Pace { follow_workers: true, ..Pace::default() }, 0);
        assert_eq!(pacer.look(backlogs([9000, 0, 0], 0)), None);
        for ended in 0..100 {
            sleep_until(pacer.look(backlogs([9000 + ended, 9000, 0], 100 * u64::from(ended))).unwrap()).await;
        }
        let stalled_at = Instant::now();
        while let Some(next_look) = pacer.look(backlogs([8000, 9000, 0], 10_200)) {
            sleep_until(next_look).await;
        }
        assert!(stalled_at.elapsed() <= STALLED_AFTER + LOOK_EVERY);
        assert_eq!(pacer.look(backlogs([9000; 3], 10_200)), None);
        assert!(pacer.look(backlogs([9000; 3], 10_500)).is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn the_looks_are_shared_by_the_jobs_of_all_partitions() {
        let pause = |jobs: [u32; 3]| {
            let backlogs = jobs.map(|jobs| Backlog { ready: 9000, jobs, ..Backlog::default() });
            let mut pacer = Pacer::new(Pace { follow_workers: true, ..Pace::default() }, 0);
            pacer.look(backlogs.into_iter().map(sighted)).unwrap() - Instant::now()
        };
        assert_eq!([[0; 3], [6; 3], [60; 3]].map(pause), [1, 6, MOST_SHARES].map(|jobs| LOOK_EVERY * jobs));
        assert_eq!([[10, 10, 1], [1, 10, 10]].map(pause), [LOOK_EVERY * 7; 2]);
    }
}
