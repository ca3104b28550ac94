//! The workers that a job's tasks name, and which tasks name each.
//!
//! An index by worker would change a scattered page for every task. So a task's first lease instead *chains*
//! its row to the last one that the same worker started, which changes only that row and the chain's end. A
//! chain is never unlinked. The few tasks whose later leases go to another worker are listed apart.

use super::{Part, Task};
use serde::{Deserialize, Serialize};
use tablestack_protocol::exchange::Worker;
use tablestack_protocol::{Name, TaskNumber, Time, WorkerId};
use tablestack_tables::Tree;

#[derive(Clone, Default, Serialize)]
pub struct Roster {
    workers: Tree<WorkerId, Worker>,
    names: WorkerNames,
    /// Apart from `workers`, so that the pages which every lease changes are few.
    chains: Tree<WorkerId, Chain>,
    /// Tasks that have changed workers, under their last.
    taken_over: Tree<(WorkerId, TaskNumber), ()>,
}

tablestack_tables::persist!(Roster { values: ; tables: workers, names, chains, taken_over });

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Chain {
    last: TaskNumber,
    length: u32,
}

/// Workers choose their own names, so several may have one.
pub(super) type WorkerNames = Tree<(Name, WorkerId), ()>;

pub(super) fn named<'a>(names: &'a WorkerNames, name: &'a str) -> impl Iterator<Item = WorkerId> {
    let rows = names.iter_from(&(name.into(), WorkerId(0)));
    rows.map_while(move |((other, id), ())| (other == name).then_some(*id))
}

impl Roster {
    pub fn get(&self, id: &WorkerId) -> Option<&Worker> {
        self.workers.get(id)
    }

    pub fn named<'a>(&'a self, name: &'a str) -> impl Iterator<Item = WorkerId> {
        named(&self.names, name)
    }

    /// Makes `id` the task's worker, as of `now`. Only a worker that is new here is described.
    pub(super) fn assign(
        &mut self,
        (number, task): (TaskNumber, &mut Task),
        id: WorkerId,
        now: Time,
        describe: impl FnOnce() -> Option<Worker>,
    ) {
        let chain = self.chains.get_or_insert_with(&id, || {
            if let Some(worker) = describe() {
                self.names.insert((worker.name.clone(), id), ());
                self.workers.insert(id, worker);
            }
            Chain::default()
        });
        if task.started_at == Time::default() {
            task.previous = chain.last;
            *chain = Chain { last: number, length: chain.length.saturating_add(1) };
        } else if task.worker != id {
            self.taken_over.remove(&(task.worker, number));
            self.taken_over.insert((id, number), ());
        }
        (task.worker, task.started_at) = (id, now);
    }
}

impl Part {
    /// Each task whose first or last lease was this worker's, once. No other row is read.
    pub fn given_to(&self, worker: WorkerId) -> impl Iterator<Item = (TaskNumber, &Task)> {
        let Roster { chains, taken_over, .. } = &self.workers;
        let row = |number| Some((number, self.tasks.get(number)?));
        let Chain { last, length } = chains.get(&worker).copied().unwrap_or_default();
        let started = std::iter::successors(row(last), move |(_, task)| row(task.previous));
        let taken = taken_over.iter_from(&(worker, 0));
        let taken = taken.map_while(move |&((id, number), ())| (id == worker).then_some(number));
        // One that has left and come back is in both.
        let started = started.take(length as usize).filter(move |row| !taken_over.contains(&(worker, row.0)));
        started.chain(taken.filter_map(row))
    }
}
