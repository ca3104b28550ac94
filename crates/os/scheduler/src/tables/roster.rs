//! The workers that have run a job's tasks, and an index of the tasks by worker.
//!
//! An ordinary index would change a scattered page for every task. So a task's first lease instead *chains* its row to
//! the last task that the same worker started, which changes only that row and the chain's end. A chain is never
//! unlinked. The few tasks whose later leases go to another worker are listed apart.

use super::task::Task;
use serde::{Deserialize, Serialize};
use tablestack_protocol::exchange::Worker;
use tablestack_protocol::{Name, TaskNumber, Time, WorkerId};
use tablestack_tables::{Row, Tables, Tree};

#[derive(Clone, Default, Tables)]
pub struct Roster {
    /// The workers that have run a job's tasks.
    #[table(name = "part_workers", key(worker))]
    workers: Tree<WorkerId, Worker, 34>,
    /// An index of `part_workers` by name.
    #[table(name = "part_worker_names", key(name, worker))]
    names: WorkerNames,
    /// The end of each worker's chain of tasks, which goes back by `tasks.previous`.
    #[table(name = "worker_chains", key(worker))]
    pub(crate) chains: Tree<WorkerId, Chain>,
    /// The tasks that have changed workers, listed under their latest worker.
    #[table(name = "tasks_taken_over", key(worker, number))]
    pub(crate) taken_over: Tree<(WorkerId, TaskNumber), ()>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize, Row)]
pub(crate) struct Chain {
    /// The latest task whose first lease was the worker's.
    pub(crate) last: TaskNumber,
    /// How many tasks are in the chain.
    pub(crate) length: u32,
}

/// An index of workers by name. Workers choose their own names, so several may have the same.
pub(crate) type WorkerNames = Tree<(Name, WorkerId), ()>;

pub(crate) fn named<'a>(names: &'a WorkerNames, name: &'a str) -> impl Iterator<Item = WorkerId> {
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

    /// Makes `id` the task's worker, as of `now`. `describe` is called only for a worker that is new here.
    pub(crate) fn assign(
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
        if task.leased_at == Time::default() {
            task.previous = chain.last;
            *chain = Chain { last: number, length: chain.length.saturating_add(1) };
        } else if task.worker != id {
            self.taken_over.remove(&(task.worker, number));
            self.taken_over.insert((id, number), ());
        }
        task.worker = id;
        task.leased_at = now;
        task.forget_work();
    }
}
