//! Finding a part's tasks by id and by worker, and a task's reads in all its sections.

use super::part::Part;
use super::roster::{Chain, Roster};
use super::task::{Pending, Task};
use std::iter;
use tablestack_protocol::ids::stable_hash;
use tablestack_protocol::tasks::{TaskReport, TaskState};
use tablestack_protocol::{Name, TaskNumber, Time, WorkerId};

/// The index of ids is sorted in runs of 2^12 task numbers. One hash order for all of them would have
/// every submission dirty every page of it.
const RUN_BITS: u32 = 12;

/// A key of the index: the run, then 32 bits of the id's hash, then the task's number within the run.
fn id_key(hash: u32, number: TaskNumber) -> u64 {
    let run = number >> RUN_BITS;
    let rest = number & ((1 << RUN_BITS) - 1);
    (u64::from(run) << 32 | u64::from(hash)) << RUN_BITS | u64::from(rest)
}

/// The first number of a key's run.
fn run_start(key: u64) -> TaskNumber {
    ((key >> (32 + RUN_BITS)) as TaskNumber) << RUN_BITS
}

impl Part {
    pub(crate) fn index(&mut self, id: &str, number: TaskNumber) {
        self.ids.insert(id_key(stable_hash(id) as u32, number), ());
    }

    pub fn find(&self, id: &str) -> Option<(TaskNumber, &Task)> {
        let hash = stable_hash(id) as u32;
        let run_from = |start| Some(run_start(self.ids.iter_from(&id_key(0, start)).next()?.0));
        let runs = iter::successors(run_from(0), |start| run_from(start + (1 << RUN_BITS)));
        let candidates = runs.flat_map(|start| {
            let first = id_key(hash, start);
            let keys = self.ids.iter_from(&first).map(move |(key, ())| key - first);
            keys.take_while(|&rest| rest < 1 << RUN_BITS).map(move |rest| start + rest as u32)
        });
        candidates
            .filter_map(|number| Some((number, self.tasks.get(number)?)))
            .find(|(_, task)| task.id == id)
    }

    /// The number of a growing job's task, which it has from its first mention.
    pub fn number_of(&self, id: &Name) -> Option<TaskNumber> {
        self.growth.numbers.get(id).copied()
    }

    /// Each task whose first or last lease was this worker's, once. No other row is read.
    pub fn given_to(&self, worker: WorkerId) -> impl Iterator<Item = (TaskNumber, &Task)> {
        let Roster { chains, taken_over, .. } = &self.workers;
        let row = |number| Some((number, self.tasks.get(number)?));
        let Chain { last, length } = chains.get(&worker).copied().unwrap_or_default();
        let started = iter::successors(row(last), move |(_, task)| row(task.previous));
        let taken = taken_over.iter_from(&(worker, 0));
        let taken = taken.map_while(move |&((id, number), ())| (id == worker).then_some(number));
        // A task that left this worker and came back is both in the chain and in `taken_over`.
        let started = started.take(length as usize).filter(move |row| !taken_over.contains(&(worker, row.0)));
        started.chain(taken.filter_map(row))
    }

    /// The paths that a task reads.
    pub fn reads<'a>(&'a self, number: TaskNumber, pending: &'a Pending) -> impl Iterator<Item = &'a str> {
        let sections = pending.spec.section.into_iter().flat_map(move |_| self.sections.of(number));
        pending.spec.reads.iter().chain(sections.flat_map(|section| section.reads.iter()))
    }

    pub fn report(&self, number: TaskNumber, task: &Task) -> TaskReport {
        let set = |time: Time| (time != Time::default()).then_some(time);
        TaskReport {
            number,
            id: task.id.clone(),
            state: self.state_of(task),
            slots: task.slots,
            attempts: task.attempts,
            worker: set(task.leased_at).map(|_| task.worker),
            ready_at: set(task.ready_at)
                .filter(|_| !matches!(task.state, TaskState::Waiting | TaskState::Skipped)),
            leased_at: set(task.leased_at),
            started_at: task.started_at(),
            ended_at: task.ended_at(),
            finished_at: set(task.finished_at),
            result: task.result(),
            error: task.history().and_then(|history| history.error.clone()),
        }
    }
}
