//! The most tasks a second that a job's workers could run, going by its lines.
//!
//! Tasks that write much, and programs, keep a worker busy for far longer than a partition. On all the partitions such a job
//! would have a worker or two at each. They would run dry at different times, and then move away from their files.

use crate::Client;
use std::collections::BTreeSet;
use std::time::Duration;
use tablestack_jobfile::plan::Burden;
use tablestack_protocol::PartitionId;
use tokio::time::{Instant, timeout};

/// About twice what a worker on four cores does.
const BYTES_A_SECOND: f64 = 500e6;
const PROGRAMS_A_SECOND: f64 = 2_500.0;
/// Lighter tasks are no reason to count the workers.
const LEAST_SECONDS_A_TASK: f64 = 1e-4;
/// The submission waits so long for a count, and then goes on without.
const PATIENCE: Duration = Duration::from_millis(250);
const RECOUNT_AFTER: Duration = Duration::from_secs(5);

pub(super) struct Ceiling {
    partitions: Vec<PartitionId>,
    pub burden: Burden,
    /// The latest count of the workers, which is 0 if it has failed.
    counted: Option<(usize, Instant)>,
}

impl Ceiling {
    pub fn new(partitions: Vec<PartitionId>) -> Ceiling {
        Ceiling { partitions, burden: Burden::default(), counted: None }
    }

    /// The burden is that of so many `tasks`.
    pub async fn rate(&mut self, client: &Client, tasks: u64) -> Option<u64> {
        let Burden { written_bytes, programs } = self.burden;
        let seconds = written_bytes as f64 / BYTES_A_SECOND + programs as f64 / PROGRAMS_A_SECOND;
        let seconds_a_task = Some(seconds / tasks as f64).filter(|&it| it >= LEAST_SECONDS_A_TASK)?;
        if self.counted.is_none_or(|(_, at)| at.elapsed() >= RECOUNT_AFTER) {
            let sightings = timeout(PATIENCE, client.jobs().sightings(&self.partitions)).await;
            let active = sightings.into_iter().flatten().flatten().filter(|it| it.is_active);
            self.counted =
                Some((BTreeSet::from_iter(active.map(|it| it.session.worker)).len(), Instant::now()));
        }
        let (workers, _) = self.counted.filter(|&(workers, _)| workers > 0)?;
        Some((workers as f64 / seconds_a_task) as u64)
    }
}
