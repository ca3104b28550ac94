//! A job's part on one partition, from its first mention to its removal.

use super::Scheduler;
use super::growth::Growth;
use super::mailbags::Bag;
use super::roster::Roster;
use super::task::Task;
use super::turns::Place;
use crate::Kernel;
use crate::jobs::PartReport;
use crate::procedure::Query;
use crate::record::Record;
use serde::Serialize;
use tablestack_protocol::jobs::{AwaitRound, JobState, Progress};
use tablestack_protocol::programs::Log;
use tablestack_protocol::tasks::TaskState;
use tablestack_protocol::{JobId, PartitionId, Refusal, TaskNumber};
use tablestack_tables::{Array, Tree};

const ROWS_A_STEP: usize = 4096;
const BAGS_A_STEP: usize = 256;
const REPORT_EVERY_TICKS: u64 = 2;

#[derive(Clone, Default, Serialize)]
pub struct Part {
    pub tasks: Array<Task>,
    /// Full bags of mail, by receiver and first message. [`Part::messages`] has all the mail.
    pub(super) bags: Tree<(TaskNumber, u32), Bag>,
    /// How many messages there are.
    pub unconsumed: u64,
    pub logs: Tree<TaskNumber, Log>,
    pub workers: Roster,
    /// Finds a task by its id: see [`Part::find`].
    pub(super) ids: Tree<u64, ()>,
    pub(crate) ready: Tree<Place, ()>,
    /// The chunks that have been saved.
    pub(super) chunks: Tree<u32, ()>,
    pub(super) growth: Growth,
    pub progress: Progress,
    pub busy_slots: u64,
    pub leases: u32,
    /// How the job ended, if it was stopped.
    pub stopped: Option<JobState>,
    /// The job has been removed, and its rows are being freed.
    pub removed: bool,
    pub(super) round: u32,
    /// The serial number of its latest lease, so that jobs take turns.
    pub(super) last_lease: u64,
    pub(super) unreported: bool,
}

tablestack_tables::persist!(Part {
    values: unconsumed, progress, busy_slots, leases, stopped, removed, round, last_lease, unreported;
    tables: tasks, bags, logs, workers, ids, ready, chunks, growth
});

impl Part {
    /// How many of its tasks are queued for slots.
    pub fn queued(&self) -> usize {
        self.ready.len()
    }

    /// The count of failures starts again with each retry, before their rows are revived.
    pub fn may_have_failures(&self) -> bool {
        self.progress.failed > 0 || self.round > 0
    }

    pub(super) fn is_open(&self) -> bool {
        self.stopped.is_none() && !self.removed
    }

    /// Whether a task failed or was skipped before the latest retry, which has yet to revive it.
    pub(super) fn will_revive(&self, task: &Task) -> bool {
        task.given_up_in().is_some_and(|round| round < self.round)
    }

    fn is_halted(&self) -> bool {
        self.stopped.is_some() && self.leases == 0
    }
}

impl Scheduler {
    /// A job's part for reading, unless the job has been removed.
    pub(super) fn readable_part(&self, job: JobId) -> Option<&Part> {
        self.parts.get(&job).filter(|part| !part.removed)
    }

    /// A job's part for changing, until its rows are freed. Its tasks can get here before its announcement does.
    pub(super) fn part(&mut self, job: JobId) -> Option<&mut Part> {
        let part = if job > self.newest_job {
            self.parts.entry(job).or_default()
        } else {
            self.parts.get_mut(&job)?
        };
        if !part.unreported {
            part.unreported = true;
            self.active.insert(job);
        }
        Some(part)
    }

    pub(crate) fn open_part(&mut self, job: JobId) {
        self.parts.entry(job).or_default();
        self.newest_job = self.newest_job.max(job);
    }
}

impl Query for AwaitRound {
    fn answer(&self, Kernel { scheduler, .. }: &Kernel) -> Result<(), Refusal> {
        let is_behind = match scheduler.parts.get(&self.job) {
            Some(part) => part.is_open() && part.round < self.round,
            None => self.job > scheduler.newest_job,
        };
        if is_behind { Err(Refusal::NotYet) } else { Ok(()) }
    }
}

impl Kernel {
    /// Nothing more starts. Waiting tasks are not rewritten: they read as cancelled.
    pub(crate) fn stop_part(&mut self, job: JobId, state: JobState) {
        let Some(part) = self.scheduler.part(job) else { return };
        part.stopped = Some(state);
        part.ready = Tree::default();
        self.cancel_leases(job);
    }

    pub(crate) fn stop_unfinished_parts(&mut self) {
        let parts = self.scheduler.parts.iter();
        let unfinished =
            parts.filter(|(_, part)| part.is_open() && part.progress.ended() < part.progress.tasks);
        for job in unfinished.map(|(&job, _)| job).collect::<Vec<_>>() {
            self.stop_part(job, JobState::Cancelled);
        }
    }

    pub(crate) fn begin_round(&mut self, job: JobId, round: u32) {
        if let Some(part) = self.scheduler.part(job).filter(|part| part.round < round) {
            part.round = round;
            (part.progress.failed, part.progress.skipped) = (0, 0);
            self.post(self.partition, Record::ContinueRetry { job, from: 0 });
        }
    }

    /// Revives the tasks that failed or were skipped in an earlier round.
    pub(crate) fn continue_retry(&mut self, job: JobId, from: TaskNumber) {
        let now = self.now();
        let Some(part) = self.scheduler.part(job).filter(|part| part.is_open()) else { return };
        let mut rows = part.tasks.iter_from(from);
        let stale: Vec<_> = rows
            .by_ref()
            .take(ROWS_A_STEP)
            .filter(|(_, task)| part.will_revive(task))
            .map(|row| row.0)
            .collect();
        let next = rows.map(|(number, _)| number).next();
        for &number in &stale {
            let task = part.tasks.edit(number);
            (task.state, task.ready_at, task.finished_at) = (TaskState::Waiting, now, Default::default());
            if let Some(history) = task.history_mut() {
                (history.failures, history.losses, history.outages, history.error) = (0, 0, 0, None);
            }
        }
        stale.into_iter().for_each(|number| self.reconsider(job, number));
        self.streams.spend(ROWS_A_STEP);
        if let Some(from) = next {
            self.post(self.partition, Record::ContinueRetry { job, from });
        }
    }

    /// Leases refer to task rows, so freeing begins when the last has ended.
    pub(crate) fn remove_part(&mut self, job: JobId) {
        let Some(part) = self.scheduler.part(job) else { return };
        part.removed = true;
        if part.leases == 0 {
            self.post(self.partition, Record::ContinueRemoval(job));
        }
    }

    pub(crate) fn continue_removal(&mut self, job: JobId) {
        let Some(part) = self.scheduler.parts.get_mut(&job) else { return };
        let (mut seen, mut contents) = (0, Vec::new());
        let in_this_step = |_: &_| {
            seen += 1;
            seen <= BAGS_A_STEP
        };
        part.bags.drain_from(&(0, 0), in_this_step, |_, bag| contents.extend(bag.contents()));
        let end = part.tasks.end().saturating_sub(ROWS_A_STEP as u32);
        let last = part.tasks.iter_from(end).filter_map(|(_, task)| task.pending());
        contents.extend(last.flat_map(|pending| pending.bag.contents()));
        part.logs.drain_from(&end, |_| true, |_, log| contents.extend([log.stdout.start, log.stderr.start]));
        part.tasks.drop_last(ROWS_A_STEP);
        part.growth.drop_values(ROWS_A_STEP, &mut contents);
        if part.bags.is_empty() && part.growth.values.is_empty() && part.tasks.end() == 0 {
            self.scheduler.activity.retired.add(&part.progress);
            self.scheduler.parts.remove(&job);
        } else {
            self.post(self.partition, Record::ContinueRemoval(job));
        }
        self.streams.spend(ROWS_A_STEP);
        contents.into_iter().for_each(|content| self.free(content));
    }

    /// Reports now and then, and at once when the job may have ended.
    pub(crate) fn report_progress(&mut self) {
        let is_due = self.is_time_for(REPORT_EVERY_TICKS);
        let is_heard = !self.streams.is_stalled(PartitionId::MAP, self.now());
        let Scheduler { active, parts, .. } = &mut self.scheduler;
        let mut reports = Vec::new();
        active.retain(|job| {
            let Some(part) = parts.get_mut(job).filter(|part| !part.removed) else { return false };
            let is_quiet = part.progress.ended() == part.progress.tasks || part.is_halted();
            if part.unreported && is_heard && (is_due || is_quiet) {
                part.unreported = false;
                let report = PartReport {
                    round: part.round,
                    halted: part.is_halted(),
                    progress: part.progress.clone(),
                    tally: part.growth.tally.clone(),
                };
                reports.push(Record::Progress(*job, Box::new(report)));
            }
            part.unreported || !part.ready.is_empty()
        });
        reports.into_iter().for_each(|report| self.post(PartitionId::MAP, report));
    }
}
