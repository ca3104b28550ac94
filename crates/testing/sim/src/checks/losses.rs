//! A task may fail for the workers that died under it only if the faults really did harm that many.
//!
//! This looks at the sessions, since a task is also lost with a worker that never heard of it.

use crate::sim::os;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tablestack_engine::Database;
use tablestack_protocol::{JobId, Name, SessionId};

/// A dead worker holds its leases many times as long.
const SAMPLE_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Losses {
    /// The worker process that a fault harms, or `None` for all of them, and until when.
    harms: Vec<(Option<Name>, Duration)>,
    /// The sessions that were open while their process was harmed.
    harmed: BTreeSet<SessionId>,
    /// The harmed sessions that have held each task.
    holders: BTreeMap<(JobId, Name), BTreeSet<SessionId>>,
    next_sample: Duration,
}

impl Losses {
    pub fn harm(&mut self, process: Option<Name>, until: Duration) {
        self.harms.push((process, until + SAMPLE_EVERY));
    }

    pub fn watch<'a>(&mut self, databases: impl Iterator<Item = &'a Database>, now: Duration) {
        if now < self.next_sample {
            return;
        }
        self.next_sample = now + SAMPLE_EVERY;
        for scheduler in databases.map(|database| &os(database).scheduler) {
            for &(id, ref session) in scheduler.sessions.iter() {
                let host = scheduler.worker_rows.get(&id.worker).map(|worker_row| &worker_row.worker.node);
                if self.harms.iter().any(|(process, _)| process.is_none() || process.as_ref() == host) {
                    self.harmed.insert(id);
                }
                for lease in session.leases.iter().filter(|_| self.harmed.contains(&id)) {
                    if let Some(task) =
                        scheduler.parts.get(&lease.job).and_then(|part| part.tasks.get(lease.task))
                    {
                        self.holders.entry((lease.job, task.id.clone())).or_default().insert(id);
                    }
                }
            }
        }
        self.harms.retain(|&(_, until)| now < until);
    }

    /// How many workers were harmed under a task since this was last asked.
    pub fn take(&mut self, job: JobId, task: &Name) -> usize {
        self.holders.remove(&(job, task.clone())).map_or(0, |sessions| sessions.len())
    }
}
