//! The verdicts on workers that seem to be broken.

use crate::engine::OrBroken;
use crate::protocol::exchange::SetAside;
use crate::protocol::{Time, WorkerId};
use serde::{Deserialize, Serialize};
use tablestack_tables::{FrozenTables, Tree};

/// The pause before a trial doubles from the first of these to the second.
const TRIAL_PAUSE_TICKS: (u64, u64) = (10, 160);

/// The verdicts on workers. Only workers that are set aside, or were lately, have rows.
#[derive(Clone, Default, FrozenTables)]
pub struct Health {
    /// The verdicts on the workers that are set aside, or were lately.
    #[table]
    pub(crate) rows: Tree<WorkerId, Standing>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub(crate) verdict: Verdict,
    /// The tick from which the worker may have a trial task on the partition.
    next_trial: u64,
    /// The length of the pause that ends then, in ticks.
    pause: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Verdict {
    /// When the verdict was reached.
    pub(crate) at: Time,
    /// The worker's name, and why it is set aside. It is null if the worker is back.
    pub(crate) set_aside: Option<SetAside>,
    /// Whether the worker itself said that it is broken.
    pub(crate) is_admitted: bool,
}

impl Health {
    pub fn set_aside(&self, worker: WorkerId) -> Option<&SetAside> {
        self.rows.get(&worker)?.verdict.set_aside.as_ref()
    }

    pub(crate) fn is_set_aside(&self, worker: WorkerId) -> bool {
        !self.rows.is_empty() && self.set_aside(worker).is_some()
    }

    pub(crate) fn note(&mut self, worker: WorkerId, verdict: Verdict, ticks: u64) {
        if self.rows.get(&worker).is_none_or(|row| row.verdict.at < verdict.at) {
            let pause = TRIAL_PAUSE_TICKS.0;
            self.rows.insert(worker, Standing { verdict, next_trial: ticks + pause, pause });
        }
    }

    /// Whether the worker is set aside, and it is too early for its next trial task.
    pub(crate) fn awaits_trial(&self, worker: WorkerId, ticks: u64) -> bool {
        self.is_set_aside(worker) && self.rows.get(&worker).is_some_and(|row| ticks < row.next_trial)
    }

    /// Notes that a worker that is set aside has been given a trial task, and doubles the pause before the next. The
    /// pause is the shortest if the worker still runs an earlier task.
    pub(crate) fn begin_trial(&mut self, worker: WorkerId, runs_earlier: bool, ticks: u64) {
        let (shortest, longest) = TRIAL_PAUSE_TICKS;
        if let Some(row) = self.rows.get_mut(&worker).or_broken("a worker on trial has a verdict") {
            row.pause = if runs_earlier { shortest } else { longest.min(2 * row.pause) };
            row.next_trial = ticks + row.pause;
        }
    }
}
