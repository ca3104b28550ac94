//! While nothing fails, and the workers have room for all the ready tasks at once, none of those waits long.
//!
//! The check of [idleness](super::idleness) passes a worker that starts a task now and then. This one does not.

use crate::promise::PROGRESS;
use crate::sim::{Sim, os};
use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;
use tablestack_protocol::tasks::Obstacle;
use tablestack_protocol::{JobId, PartitionId, TaskNumber, Time};
use tablestack_sim_core::record::ensure;

/// Time enough for a lone worker to visit every partition.
const TOO_LONG: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub struct Plenty {
    /// Since when each task has waited for slots, although there were enough at every look. The time is its last lease's.
    waiting: BTreeMap<(PartitionId, JobId, TaskNumber, Time), Duration>,
}

impl Plenty {
    pub fn check(&mut self, sim: &Sim) {
        let (world, now, before) = (sim.world(), sim.now(), mem::take(&mut self.waiting));
        let (mut workers, mut taken) = (BTreeMap::new(), 0);
        for database in world.work_databases() {
            let scheduler = &os(database).scheduler;
            workers.extend(scheduler.worker_rows.iter().map(|(id, row)| (*id, u64::from(row.worker.slots))));
            for (&job, part) in &scheduler.parts {
                taken += part.busy_slots + part.reserved_slots;
                for (number, task) in part.tasks.iter_from(0) {
                    let key = (database.here(), job, number, task.leased_at);
                    match scheduler.obstacle(job, number) {
                        Some(Obstacle::Slots) => {
                            _ = self.waiting.insert(key, *before.get(&key).unwrap_or(&now))
                        }
                        // Slots may be kept for such a task.
                        Some(Obstacle::Workers | Obstacle::AnotherWorker) => return self.waiting.clear(),
                        _ => {}
                    }
                }
            }
        }
        if taken + self.waiting.len() as u64 > workers.into_values().sum() {
            self.waiting.clear();
        }
        let late = self.waiting.iter().find(|&(_, &since)| now - since > TOO_LONG);
        ensure!(PROGRESS, late.is_none(), "a task waits although there are slots for all: {late:?}");
    }
}
