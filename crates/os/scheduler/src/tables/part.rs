//! A job's part on one partition.

use super::attempts::AttemptRow;
use super::bag::Bag;
use super::descent::Descent;
use super::followers::FurtherFollowers;
use super::growth::Growth;
use super::kinds::Kinds;
use super::levels::Levels;
use super::queue::{QueueKey, SizeKey};
use super::roster::Roster;
use super::sections::Sections;
use super::task::{History, Pending, Task};
use super::task_rows::TaskRows;
use super::temporaries::Temporaries;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tablestack_engine::{OrBroken, System};
use tablestack_protocol::command_line::command_line;
use tablestack_protocol::jobs::{JobState, Owner, Progress};
use tablestack_protocol::logs::AttemptLog;
use tablestack_protocol::programs::Log;
use tablestack_protocol::seals::Seal;
use tablestack_protocol::steering::Steering;
use tablestack_protocol::tasks::{TaskRefs, TaskState};
use tablestack_protocol::{PartitionId, Path, TaskNumber};
use tablestack_tables::{Fold, Row, Tables, Tree};

/// Only a part with at most this many tasks is folded. In a larger one, the rows outweigh the tables that hold them.
const MAX_FOLDED_TASKS: TaskNumber = 64;
/// Slots do not bound a job's stuck commits, so this does.
const MAX_STUCK_COMMITS: u32 = 4096;
/// Nor do they bound its tasks that wait for inputs that do not come.
const MAX_PARKED_STARTS: u32 = 64 << 10;
/// If none of a job's parked tasks has got an input for so many ticks, they all seem stuck.
const FETCH_TICKS: u64 = 30;

/// Each job's part on the partition: its progress, and the slots that it holds.
#[derive(Clone, Default, Tables)]
#[variables(name = "parts")]
pub struct Part {
    #[tables]
    pub tasks: TaskRows,
    /// The full bags of tasks' unconsumed messages. The bag that is being filled is in its task's row.
    #[table(name = "mailbags", key(number, first_message))]
    pub(crate) bags: Tree<(TaskNumber, u32), Bag>,
    /// How many messages have arrived, and have not been consumed.
    pub unconsumed: u64,
    #[tables]
    pub sections: Sections,
    /// The log of each task's last attempt whose program has ended.
    #[table(name = "task_logs", key(number))]
    pub logs: Tree<TaskNumber, Log>,
    /// The logs of other attempts: those that are earlier, still run, or were cut short.
    #[table(name = "attempt_logs", key(number, attempt))]
    #[since(12)]
    pub(crate) other_logs: Tree<(TaskNumber, u32), OtherLog>,
    /// The command line of each program that is done. Other tasks pay nothing for it.
    #[table(name = "task_commands", key(number), value(command))]
    pub(crate) commands: Tree<TaskNumber, String>,
    /// Each attempt of a program or a function that has ended, and each other attempt that did not succeed.
    #[table(name = "task_attempts", key(number, attempt))]
    #[since(12)]
    pub attempts: Tree<(TaskNumber, u32), AttemptRow>,
    /// The masked seal of each program that is done. A task that comes after some has the sum of theirs.
    #[table(name = "task_seals", key(number), value(seal))]
    #[since(12)]
    pub(crate) seals: Tree<TaskNumber, Seal>,
    #[tables]
    pub workers: Roster,
    /// An index of the tasks by id. An entry packs the hash of the id with the task's number.
    #[table(name = "task_ids", key(entry))]
    pub(crate) ids: Tree<u64, ()>,
    /// The ready tasks that are queued for slots.
    #[table(name = "ready_tasks", key(..))]
    pub(super) ready: Tree<QueueKey, ()>,
    /// An index by size of those that need memory.
    #[table(name = "ready_sizes", key(slots, class, priority, number))]
    #[since(12)]
    pub(super) ready_sizes: Tree<SizeKey, ()>,
    /// The chunks of the job's file that have been saved.
    #[table(name = "saved_chunks", key(chunk))]
    pub(crate) chunks: Tree<u32, ()>,
    #[tables]
    pub(crate) growth: Growth,
    #[column(flatten)]
    pub progress: Progress,
    /// The slots that its running tasks hold.
    pub busy_slots: u64,
    /// The slots that its reserved tasks will hold.
    pub reserved_slots: u64,
    /// How many of its tasks are running or reserved.
    pub leases: u32,
    /// How many of those are reserved.
    pub reservations: u32,
    /// How many of them are stuck commits, which wait for names and have given up their slots.
    pub(crate) stuck_commits: u32,
    /// How many of its tasks are parked for their inputs, not counting those that seem stuck.
    pub(crate) fetching: u32,
    /// The same, counting those too.
    pub(crate) parked_starts: u32,
    /// The tick at which one of its tasks was last parked for its inputs, or got some.
    pub(crate) fetched_at: u64,
    /// The credential that opened the job, once the job has been announced.
    pub(crate) owner: Owner,
    /// How the job ended, if it was stopped.
    pub stopped: Option<JobState>,
    /// Whether the job has been removed, and its rows are being freed.
    pub removed: bool,
    /// How many retries of the job the partition has heard of.
    pub(crate) round: u32,
    /// The serial number of its latest lease, so that jobs take turns.
    pub(crate) last_lease: u64,
    /// Whether one of its tasks was done at its first attempt.
    pub(crate) has_passed_at_once: bool,
    /// Whether it has changed since its last report to partition 0.
    pub(crate) unreported: bool,
    /// Whether the job reuses outputs.
    #[since(12)]
    pub(crate) reuses: bool,
    #[tables]
    #[since(12)]
    pub(crate) temporaries: Temporaries,
    /// How many tasks of each priority are queued.
    #[since(12)]
    pub(crate) levels: Levels,
    /// The sizes of the inputs of all its leases so far.
    #[since(12)]
    pub(crate) read_bytes: u64,
    /// When the latest descent through its wide tasks began, and the number below which they lie.
    #[since(12)]
    pub(crate) descent: Descent,
    /// The partitions to whose mailboxes its tasks' messages are on their way, and the batch before which those lie.
    #[since(13)]
    pub(crate) mail_marks: BTreeMap<PartitionId, u64>,
    /// The paths at and below which earlier jobs' outputs are inputs of this job.
    #[since(14)]
    pub(crate) given: Vec<Path>,
    /// The tasks that came after each program or function that is done, for the critical path.
    #[table(name = "task_followers", key(number), value(followers))]
    #[since(14)]
    pub(crate) followers: Tree<TaskNumber, TaskRefs>,
    /// The job's team, whether it is paused, and the priority that it was given while it ran.
    #[since(14)]
    pub steering: Steering,
    /// The slots that count as the job's beyond those that it holds, because it has had more than its share.
    #[since(14)]
    pub(crate) handicap: u64,
    /// Whether it has been cancelled in a way that a retry can undo.
    #[since(14)]
    pub(crate) may_reopen: bool,
    /// While a retry puts the cancelled tasks back in line, the number of the next. None starts meanwhile.
    #[since(14)]
    pub(crate) reopening: Option<TaskNumber>,
    /// How many of its tasks failed before its latest retry.
    #[since(15)]
    pub(crate) failed_before: u64,
    /// The sizes of the inputs of its attempts that have ended.
    #[since(15)]
    pub(crate) given_bytes: u64,
    /// The slot time that its ended attempts have reported, less that for which their leases had slots. A worker may start a
    /// reserved task before its lease gets any.
    #[since(15)]
    pub(crate) unleased_micros: i64,
    #[tables]
    #[since(15)]
    pub(crate) further_followers: FurtherFollowers,
    #[tables]
    #[since(15)]
    pub(crate) kinds: Kinds,
}

#[derive(Clone, Debug, Serialize, Deserialize, Row)]
pub(crate) struct OtherLog {
    /// What the attempt has printed, or where that is.
    pub log: AttemptLog,
}

impl Fold for Part {
    type Summary = Progress;

    fn summary(&self) -> &Progress {
        &self.progress
    }
}

impl Part {
    pub fn running(&self) -> u32 {
        self.leases - self.reservations
    }

    pub(crate) fn count_lease(&mut self, slots: u32, is_reserved: bool) {
        self.leases += 1;
        self.reservations += u32::from(is_reserved);
        *self.slots_mut(is_reserved) += u64::from(slots);
    }

    /// Counts the bytes that an attempt was given.
    pub(crate) fn count_given(&mut self, system: &System, bytes: u64) {
        if system.format().has::<15>() {
            self.given_bytes = self.given_bytes.saturating_add(bytes);
        }
    }

    pub(crate) fn uncount_lease(&mut self, slots: u32, is_reserved: bool) {
        self.leases -= 1;
        self.reservations -= u32::from(is_reserved);
        *self.slots_mut(is_reserved) -= u64::from(slots);
    }

    /// Whether it starts no task until some of its commits have ended, or some of its tasks have their inputs.
    pub(crate) fn has_too_many_stuck(&self) -> bool {
        self.stuck_commits >= MAX_STUCK_COMMITS || self.parked_starts >= MAX_PARKED_STARTS
    }

    /// How many of its tasks are fetching their inputs. Those that seem stuck must not hold up the others.
    pub(crate) fn fetching(&self, ticks: u64) -> u32 {
        if ticks < self.fetched_at + FETCH_TICKS { self.fetching } else { 0 }
    }

    /// Notes that a task has been parked for its inputs (1), or has been woken (-1).
    pub(crate) fn count_fetch(&mut self, system: &System, change: i32) {
        let ticks = system.ticks();
        self.parked_starts = self.parked_starts.saturating_add_signed(change);
        let before = if change > 0 { self.fetching(ticks) } else { self.fetching };
        self.fetching = before.saturating_add_signed(change);
        self.fetched_at = ticks;
    }

    fn slots_mut(&mut self, is_reserved: bool) -> &mut u64 {
        if is_reserved { &mut self.reserved_slots } else { &mut self.busy_slots }
    }

    /// A task's command line, if it is a program.
    pub fn command(&self, number: TaskNumber, task: &Task) -> Option<String> {
        match task.pending() {
            Some(pending) => command_line(&pending.spec.work),
            None => self.commands.get(&number).cloned(),
        }
    }

    /// Whether none of its tasks may start for now.
    pub(crate) fn is_blocked(&self) -> bool {
        self.growth.held_back || self.has_too_many_stuck() || self.is_paused()
    }

    /// Whether its owner has paused it, or a retry is putting its tasks back in line.
    pub(crate) fn is_paused(&self) -> bool {
        self.steering.paused || self.reopening.is_some()
    }

    /// Whether it is open or may be again, and so must take note of what other tasks have done.
    pub(crate) fn may_go_on(&self) -> bool {
        self.is_open() || self.may_reopen && !self.removed
    }

    pub(crate) fn is_open(&self) -> bool {
        self.stopped.is_none() && !self.removed
    }

    /// Whether a task failed or was skipped before the latest retry, which has yet to revive it.
    pub(crate) fn will_revive(&self, task: &Task) -> bool {
        task.given_up_in().is_some_and(|round| round < self.round)
    }

    pub(crate) fn is_halted(&self) -> bool {
        self.stopped.is_some() && self.leases == 0
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.tasks.end() == 0
            && self.chunks.is_empty()
            && self.given.is_empty()
            && self.growth.values.is_empty()
            && self.temporaries.is_idle()
    }

    /// Whether the part is small, and will hardly change again. Code that adds up leases, queues or messages relies on
    /// a folded part having none.
    pub(crate) fn is_worth_folding(&self) -> bool {
        let has_ended = self.progress.ended() == self.progress.tasks && !self.growth.is_open_to_programs();
        let is_idle = self.leases == 0 && self.ready.is_empty() && self.unconsumed == 0;
        let is_small = self.progress.tasks > 0 && self.tasks.end() <= MAX_FOLDED_TASKS;
        (has_ended || self.stopped.is_some()) && is_idle && is_small
    }

    /// A retry resets the counts at once and revives the rows gradually, so this looks ahead to agree with the counts.
    pub fn state_of(&self, task: &Task) -> TaskState {
        match if self.will_revive(task) { TaskState::Waiting } else { task.state } {
            TaskState::Waiting | TaskState::Ready if self.stopped.is_some() => TaskState::Cancelled,
            TaskState::Skipped if task.is_cancelled() => TaskState::Cancelled,
            state => state,
        }
    }

    /// The row of a task that is queued, parked or leased.
    #[track_caller]
    pub(crate) fn unfinished(&self, number: TaskNumber) -> Option<(&Task, &Pending)> {
        let row = self.tasks.get(number).and_then(|task| Some((task, task.pending()?)));
        row.or_broken("a task that is queued, parked or leased is not done")
    }

    /// The history of a task that is queued, parked or leased, or was until this step.
    #[track_caller]
    pub(crate) fn history_mut(&mut self, number: TaskNumber) -> Option<&mut History> {
        self.tasks.edit(number).history_mut().or_broken("a task that is queued, parked or leased is not done")
    }
}
