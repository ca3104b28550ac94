//! When the next block may go.
//!
//! Tasks that are saved long before they can run only cost the stores memory and checkpoints. So a
//! submitter that is going to wait for its job anyway stays just ahead of the workers. It holds back
//! only while plenty of tasks are ready and others are seen to be ending, so it can starve no slot, and
//! cannot end up waiting for tasks that it has not sent.
//!
//! That also leaves it time to see which partitions are slow, and to give those less.

use std::num::NonZeroU32;
use std::time::Duration;
use tablestack_jobfile::BLOCK_LINES;
use tablestack_protocol::jobs::Spared;
use tablestack_protocol::tasks::Backlog;
use tokio::time::Instant;

/// A paced file is cut into this many blocks a second, to keep its bursts small.
const PACED_BLOCKS: u32 = 64;
/// A paced submission that was held up makes up for no more than this.
const CATCH_UP: Duration = Duration::from_millis(500);
/// A backlog is ample if its ready tasks number at least the job's share of this, and a quarter of those running.
const AMPLE_TASKS: u32 = 1024;
/// Jobs on one partition divide [`AMPLE_TASKS`] and the rate of looks among them, into at most this many shares.
const MOST_SHARES: u32 = 12;
/// The pause between two looks at the backlogs is this, times the mean number of shares on a partition.
const LOOK_EVERY: Duration = Duration::from_millis(15);
/// A backlog is not being worked off if no task has ended for this long. Its size does not tell: it grows by
/// itself, as the tasks that end release others.
const STALLED_AFTER: Duration = Duration::from_millis(300);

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
    /// How many tasks had ended at the last look, and when that last changed.
    ended: (u64, Instant),
}

impl Pacer {
    pub fn new(pace: Pace, saved_before: u64) -> Pacer {
        Pacer { pace, saved_before, next_turn: None, ended: (0, Instant::now()) }
    }

    /// When the rate lets a block of so many tasks go, unless that is now.
    pub fn turn(&mut self, tasks: u32) -> Option<Instant> {
        let repeats = self.saved_before.min(tasks.into());
        self.saved_before -= repeats;
        let duration = Duration::from_secs(u64::from(tasks) - repeats) / self.pace.rate?.get();
        let now = Instant::now();
        let turn = self.next_turn.unwrap_or(now).max(now.checked_sub(CATCH_UP).unwrap_or(now));
        self.next_turn = Some(turn + duration);
        (turn > now).then_some(turn)
    }

    /// When to look again, if the submitter should hold back. Workers move to where the backlog is, so
    /// it is enough that most partitions have one.
    pub fn hold(&mut self, backlogs: impl Iterator<Item = Backlog>) -> Option<Instant> {
        let (now, mut partitions, mut ample, mut all_shares, mut ended) = (Instant::now(), 0, 0, 0, 0);
        for backlog in backlogs {
            let shares = backlog.jobs.clamp(1, MOST_SHARES);
            partitions += 1;
            ample += u32::from(backlog.ready >= (AMPLE_TASKS / shares).max(backlog.running / 4));
            all_shares += shares;
            ended += backlog.ended;
        }
        if ended != self.ended.0 {
            self.ended = (ended, now);
        }
        let is_worked_off = now < self.ended.1 + STALLED_AFTER;
        (self.pace.follow_workers && 2 * ample > partitions && is_worked_off)
            .then(|| now + LOOK_EVERY * all_shares / partitions)
    }
}

/// The partitions that have more to do than most: by a quarter, and by what one block may bring them.
pub(super) fn behind(backlogs: impl Iterator<Item = Backlog>, block_lines: u32) -> Spared {
    let unfinished: Vec<_> = backlogs.map(|backlog| backlog.unfinished).collect();
    let mut sorted = unfinished.clone();
    sorted.sort_unstable();
    let usual = sorted.get(sorted.len().saturating_sub(1) / 2).copied().unwrap_or(0);
    let limit = usual + usual / 4 + u64::from(block_lines);
    (0..=u16::MAX).zip(unfinished).filter(|&(_, tasks)| tasks > limit).map(|(position, _)| position).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::sleep_until;

    fn backlogs(ready: [u32; 3], ended: u64) -> impl Iterator<Item = Backlog> {
        ready.into_iter().map(move |ready| Backlog {
            ready,
            running: 64,
            ended,
            jobs: 1,
            unfinished: ready.into(),
        })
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
        assert_eq!(pacer.hold(backlogs([9000, 0, 0], 0)), None);
        for ended in 0..100 {
            sleep_until(pacer.hold(backlogs([9000 + ended, 9000, 0], ended.into())).unwrap()).await;
        }
        let stalled_at = Instant::now();
        while let Some(next_look) = pacer.hold(backlogs([8000, 9000, 0], 100)) {
            sleep_until(next_look).await;
        }
        assert!(stalled_at.elapsed() <= STALLED_AFTER + LOOK_EVERY);
        assert_eq!(pacer.hold(backlogs([9000; 3], 100)), None);
        assert!(pacer.hold(backlogs([9000; 3], 101)).is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn the_looks_are_shared_by_the_jobs_of_all_partitions() {
        let pause = |jobs: [u32; 3]| {
            let backlogs = jobs.map(|jobs| Backlog { ready: 9000, jobs, ..Backlog::default() });
            let mut pacer = Pacer::new(Pace { follow_workers: true, ..Pace::default() }, 0);
            pacer.hold(backlogs.into_iter()).unwrap() - Instant::now()
        };
        assert_eq!([[0; 3], [6; 3], [60; 3]].map(pause), [1, 6, MOST_SHARES].map(|jobs| LOOK_EVERY * jobs));
        assert_eq!([[10, 10, 1], [1, 10, 10]].map(pause), [LOOK_EVERY * 7; 2]);
    }
}
