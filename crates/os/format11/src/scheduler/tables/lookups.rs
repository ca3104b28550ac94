//! Finding a part's tasks by id and by worker, and a task's reads in all its sections.

use super::part::Part;
use super::roster::{Chain, Roster};
use super::task::{Pending, Task};
use crate::files::Input;
use crate::protocol::ids::stable_hash;
use crate::protocol::{TaskNumber, WorkerId};
use std::iter;

/// The index of ids is sorted in runs of 2^12 task numbers. One hash order for all of them would have
/// every submission dirty every page of it.
const RUN_BITS: u32 = 12;

/// A key of the index: the run, then 32 bits of the id's hash, then the task's number within the run.
fn id_key(hash: u32, number: TaskNumber) -> u64 {
    let run = number >> RUN_BITS;
    let rest = number & ((1 << RUN_BITS) - 1);
    (u64::from(run) << 32 | u64::from(hash)) << RUN_BITS | u64::from(rest)
}

impl Part {
    pub(crate) fn index(&mut self, id: &str, number: TaskNumber) {
        self.ids.insert(id_key(stable_hash(id) as u32, number), ());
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

    /// A task's reads, each with what it knows of that file.
    pub fn reads<'a>(
        &'a self,
        number: TaskNumber,
        pending: &'a Pending,
    ) -> impl Iterator<Item = (&'a str, &'a Input)> {
        let sections = pending.spec.section.into_iter().flat_map(move |_| self.sections.of(number));
        let paths = pending.spec.reads.iter().chain(sections.flat_map(|section| section.reads.iter()));
        paths.zip(pending.inputs.iter().chain(iter::repeat(&Input::Unknown)))
    }
}
