//! The job service's tables.

use crate::messages::{PartOrder, PartReport};
use crate::shares::Shares;
use serde::{Deserialize, Serialize};
use tablestack_engine::Txn;
use tablestack_protocol::jobs::{Advice, BlockHash, Job, JobRefusal};
use tablestack_protocol::{JobId, Name, PartitionId, Since};
use tablestack_tables::{Row, Tables, Tree};

/// The job service's counter.
#[derive(Clone, Default, Tables)]
#[variables(name = "job_numbers")]
pub struct Jobs {
    /// The jobs, on partition 0. Their progress is 0 here: it is the sum of their `part_reports`.
    #[table(name = "jobs", key(job))]
    pub rows: Tree<JobId, JobRow>,
    /// An index of the jobs by name.
    #[table(name = "job_names", key(name), value(job))]
    pub by_name: Tree<Name, JobId>,
    /// The hash of each block of a job's file, and the advice by which its tasks were placed.
    #[table(name = "pinned_blocks", key(job, block), value(hash, advice))]
    pub(crate) pins: Tree<(JobId, u32), (BlockHash, Advice)>,
    /// What each work partition last said of its part of each job.
    #[table(name = "part_reports", key(job, reporter))]
    pub(crate) reports: Tree<(JobId, PartitionId), PartReport, 18>,
    /// The latest job's number.
    pub(crate) newest: JobId,
    /// For how many unsafe recoveries that number has skipped ahead.
    pub(crate) skips: u32,
    /// What the latest job's number was at any partition's last unsafe recovery. No job up to that one can be retried.
    pub(crate) newest_at_loss: JobId,
    /// For each job whose file is being submitted, the tick at which its submitter was last heard.
    #[since(12)]
    #[table(name = "submitters", key(job), value(heard_at))]
    pub(crate) submitters: Tree<JobId, u64>,
    /// An index of the jobs whose submitters have died. One that is resumed or stopped stays for a second more.
    #[since(12)]
    #[table(name = "stalled_jobs", key(job))]
    pub(crate) stalled: Tree<JobId, ()>,
    #[tables]
    #[since(14)]
    pub(crate) shares: Shares,
}

#[derive(Clone, Debug, Serialize, Deserialize, Row)]
pub struct JobRow {
    /// Its `progress` is left empty: [`Jobs::report`] adds that up.
    #[column(flatten)]
    pub job: Job,
    /// How many blocks of its file have been pinned.
    pub(crate) blocks_pinned: u32,
    /// Whether the last block has been pinned.
    pub(crate) file_ended: bool,
    /// How often it has been retried.
    pub(crate) round: u32,
    /// Whether it has been cancelled in a way that a retry can undo.
    #[serde(with = "Since::<14>")]
    pub(crate) may_reopen: bool,
}

impl JobRow {
    pub(crate) fn tell_parts(&self, txn: &mut Txn, order: PartOrder) {
        self.job.partitions.iter().for_each(|&partition| txn.send(partition, &order));
    }
}

impl Jobs {
    /// The job with its progress.
    pub fn report(&self, row: &JobRow) -> Job {
        let mut job = row.job.clone();
        for report in self.reports_of(job.id) {
            let before = (job.progress.failed, job.progress.skipped, job.progress.cancelled);
            job.progress.add(&report.progress);
            job.partitions_used += u32::from(report.progress.tasks > 0);
            if report.round != row.round {
                (job.progress.failed, job.progress.skipped, job.progress.cancelled) = before;
            }
        }
        job
    }

    pub(crate) fn reports_of(&self, job: JobId) -> impl Iterator<Item = &PartReport> {
        let rows = self.reports.iter_from(&(job, PartitionId::default()));
        rows.map_while(move |((of, _), report)| (*of == job).then_some(report))
    }

    pub(crate) fn named(&self, name: &Name) -> Option<&JobRow> {
        self.rows.get(self.by_name.get(name)?)
    }

    pub(crate) fn row(&mut self, job: JobId) -> Result<&mut JobRow, JobRefusal> {
        self.rows.get_mut(&job).ok_or(JobRefusal::NoSuchJob)
    }
}
