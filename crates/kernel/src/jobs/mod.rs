//! Jobs, on the map partition.
//!
//! Tasks never come here. A job is [opened](opening) and announced to its work partitions. Each of those
//! reports how its part stands, and the job [ends](ending) when it is sealed and the reports add up.

mod ending;
mod opening;

use crate::Kernel;
use crate::procedure::Query;
use crate::record::Record;
use crate::scheduler::Tally;
use serde::{Deserialize, Serialize};
use tablestack_protocol::jobs::{BlockHash, GetJob, Job, ListJobs, Progress, Spared};
use tablestack_protocol::{JobId, Name, PartitionId, Refusal};
use tablestack_tables::Tree;

const JOBS_A_PAGE: usize = 256;

#[derive(Clone, Default, Serialize)]
pub struct Jobs {
    pub rows: Tree<JobId, JobRow>,
    pub by_name: Tree<Name, JobId>,
    pins: Tree<(JobId, u32), (BlockHash, Spared)>,
    reports: Tree<(JobId, PartitionId), PartReport>,
    newest: JobId,
}

tablestack_tables::persist!(Jobs { values: newest; tables: rows, by_name, pins, reports });

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobRow {
    /// Its `progress` is left empty: [`Jobs::report`] adds that up.
    pub job: Job,
    blocks_pinned: u32,
    file_ended: bool,
    round: u32,
}

/// How one partition's part of a job stands.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartReport {
    pub round: u32,
    /// The job has been stopped there, and its last lease has ended.
    pub halted: bool,
    pub progress: Progress,
    pub tally: Tally,
}

impl Jobs {
    /// The job with its progress.
    pub fn report(&self, row: &JobRow) -> Job {
        let mut job = row.job.clone();
        for report in self.reports_of(job.id) {
            let before = (job.progress.failed, job.progress.skipped);
            job.progress.add(&report.progress);
            if report.round != row.round {
                (job.progress.failed, job.progress.skipped) = before;
            }
        }
        job
    }

    /// Skips the numbers of any jobs that the map partition has forgotten.
    pub(crate) fn leap(&mut self) {
        self.newest.0 = self.newest.0.saturating_add(1 << 16);
    }

    fn reports_of(&self, job: JobId) -> impl Iterator<Item = &PartReport> {
        let rows = self.reports.iter_from(&(job, PartitionId::default()));
        rows.map_while(move |((of, _), report)| (*of == job).then_some(report))
    }

    fn row(&mut self, job: JobId) -> Result<&mut JobRow, Refusal> {
        self.rows.get_mut(&job).ok_or(Refusal::NoSuchJob)
    }
}

impl Query for GetJob {
    fn answer(&self, Kernel { jobs, .. }: &Kernel) -> Result<Job, Refusal> {
        let row = jobs.by_name.get(&self.name).and_then(|id| jobs.rows.get(id)).ok_or(Refusal::NoSuchJob)?;
        if self.settled && !row.job.settled { Err(Refusal::NotYet) } else { Ok(jobs.report(row)) }
    }
}

impl Query for ListJobs {
    fn answer(&self, Kernel { jobs, .. }: &Kernel) -> Result<Vec<Job>, Refusal> {
        let rows =
            jobs.rows.iter_from(&self.after.unwrap_or_default()).filter(|(id, _)| Some(*id) != self.after);
        Ok(rows.take(JOBS_A_PAGE).map(|(_, row)| jobs.report(row)).collect())
    }
}

impl Kernel {
    fn tell_parts(&mut self, job: JobId, record: Record) {
        let partitions = self.jobs.rows.get(&job).map(|row| row.job.partitions.clone());
        partitions.into_iter().flatten().for_each(|partition| self.post(partition, record.clone()));
    }
}
