//! The followers that do not fit in a task's row.
//!
//! Millions of tasks may come after one. Its row has the first [`IN_ROW`], and the others lie here in short runs. So no
//! page grows with the job, and the news of the task's end can go out in steps.

use tablestack_protocol::{TaskNumber, TaskRef};
use tablestack_tables::{Tables, Tree};

/// How many followers a task's row takes. A row from before format 15 may have more.
pub(crate) const IN_ROW: usize = 1024;
const IN_A_RUN: usize = 256;
/// So many runs are dropped in one step of a job's removal.
const RUNS_A_CHORE: usize = 64;

#[derive(Clone, Default, Tables)]
pub struct FurtherFollowers {
    /// The followers of a task beyond those in its row. `first` counts those that come before a run.
    #[table(name = "further_followers", key(number, first), value(followers))]
    runs: Tree<(TaskNumber, u32), Vec<TaskRef>>,
}

impl FurtherFollowers {
    pub(crate) fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    pub(crate) fn count(&self, number: TaskNumber) -> u32 {
        self.last_run(number).map_or(0, |(first, len)| first + len as u32)
    }

    fn last_run(&self, number: TaskNumber) -> Option<(u32, usize)> {
        if self.runs.is_empty() {
            return None;
        }
        let ((of, first), run) = self.runs.floor(&(number, u32::MAX))?;
        (*of == number).then_some((*first, run.len()))
    }

    pub(crate) fn push(&mut self, number: TaskNumber, later: TaskRef) {
        let first = match self.last_run(number) {
            Some((first, len)) if len < IN_A_RUN => first,
            _ => self.count(number),
        };
        self.runs.get_or_insert_with(&(number, first), Vec::new).push(later);
    }

    /// The task's followers, without the first `skipped`.
    pub(crate) fn of(&self, number: TaskNumber, skipped: u32) -> impl Iterator<Item = &TaskRef> {
        let within = skipped % IN_A_RUN as u32;
        let runs = self.runs.iter_from(&(number, skipped - within));
        runs.map_while(move |((of, _), run)| (*of == number).then_some(run)).flatten().skip(within as usize)
    }

    /// Returns how many runs it has dropped.
    pub(crate) fn drop_some(&mut self) -> usize {
        let mut runs = 0..RUNS_A_CHORE;
        self.runs.drain_from(&(0, 0), |_| runs.next().is_some(), |_, _| {});
        runs.start
    }
}
