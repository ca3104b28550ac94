//! Jobs, on the map partition.
//!
//! Tasks never come here. Each work partition reports how its part of a job stands, and the job ends
//! when it is sealed and the reports add up. A retry begins a new *round*, and only reports of the
//! current round count.

use crate::Kernel;
use crate::events::EventKind;
use crate::mail::require_name;
use crate::procedure::{Query, Run, abridge, require};
use crate::record::Record;
use crate::scheduler::Tally;
use serde::{Deserialize, Serialize};
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::growing::{BeginJob, CloseJob};
use tablestack_protocol::jobs::{
    BlockHash, GetJob, Job, JobState, ListJobs, OpenJob, PinBlocks, Progress, RemoveJob, RetryJob, SealJob,
    Spared, StopJob,
};
use tablestack_protocol::limits::{MAX_HOMES, PAGE_ROWS};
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

    /// Whether a growing job has no task left, and can get no more.
    fn has_stopped_growing(&self, JobRow { job, round, .. }: &JobRow) -> bool {
        let idle = |&partition: &PartitionId| {
            let report = self.reports.get(&(job.id, partition)).filter(|report| report.round == *round)?;
            (report.progress.ended() == report.progress.tasks).then_some((partition, &report.tally))
        };
        let tallies: Option<Vec<_>> = job.partitions.iter().map(idle).collect();
        tallies.is_some_and(|tallies| Tally::balances(tallies.into_iter()))
    }

    fn row(&mut self, job: JobId) -> Result<&mut JobRow, Refusal> {
        self.rows.get_mut(&job).ok_or(Refusal::NoSuchJob)
    }
}

impl Run for OpenJob {
    fn run(self, kernel: &mut Kernel) -> Result<Job, Refusal> {
        kernel.require_map_partition()?;
        require_name(&self.name)?;
        require(self.block_lines > 0, "a block has at least one line")?;
        if let Ok(job) = (GetJob { name: self.name.clone(), settled: false }).answer(kernel) {
            return if job.grows { Err(Refusal::JobExists(job.name)) } else { Ok(job) };
        }
        let partitions = kernel.map.fit_for_new_work(PartitionKind::Work);
        let job = kernel.make_job(self.name, partitions, Some(self.block_lines))?;
        kernel.tell_parts(job.id, Record::JobOpened(job.id));
        Ok(job)
    }
}

impl Run for BeginJob {
    fn run(self, kernel: &mut Kernel) -> Result<Job, Refusal> {
        kernel.require_map_partition()?;
        require_name(&self.name)?;
        if kernel.jobs.by_name.contains(&self.name) {
            return Err(Refusal::JobExists(self.name));
        }
        let mut homes = kernel.map.fit_for_new_work(PartitionKind::Work);
        let first = (kernel.jobs.newest.0 as usize * MAX_HOMES).checked_rem(homes.len());
        homes.rotate_left(first.ok_or(Refusal::malformed("this cluster has no work partition"))?);
        homes.truncate(MAX_HOMES);
        let job = kernel.make_job(self.name, homes.clone(), None)?;
        kernel.tell_parts(job.id, Record::JobBegun(job.id, homes));
        Ok(job)
    }
}

impl Run for CloseJob {
    fn run(self, kernel: &mut Kernel) -> Result<(), Refusal> {
        require(kernel.jobs.row(self.job)?.job.grows, "only a growing job can be closed")?;
        kernel.tell_parts(self.job, Record::JobClosed(self.job));
        Ok(())
    }
}

impl Run for PinBlocks {
    fn run(self, kernel: &mut Kernel) -> Result<Vec<Spared>, Refusal> {
        let Jobs { rows, pins, .. } = &mut kernel.jobs;
        let row = rows.get_mut(&self.job).ok_or(Refusal::NoSuchJob)?;
        require(!row.job.grows, "a growing job takes no file")?;
        let fits = self.hashes.len() <= PAGE_ROWS && self.spared.len() <= row.job.partitions.len();
        require(fits, "too many blocks are pinned at once, or too many partitions spared")?;
        if self.from > row.blocks_pinned {
            // It has overtaken the call before it.
            return Err(Refusal::Busy);
        }
        let end = self.from + self.hashes.len() as u32;
        let blocks = || (self.from..).map(|block| (self.job, block)).zip(self.hashes.iter().copied());
        let differs = blocks().any(|(key, hash)| pins.get(&key).is_some_and(|(pinned, _)| *pinned != hash));
        if differs || (row.file_ended && end > row.blocks_pinned) || (self.last && end < row.blocks_pinned) {
            return Err(Refusal::DifferentFile(row.job.name.clone()));
        }
        if end > row.blocks_pinned && row.job.state != JobState::Running {
            return Err(Refusal::JobIs(row.job.state));
        }
        let new = blocks().skip((row.blocks_pinned - self.from) as usize);
        new.for_each(|(key, hash)| _ = pins.insert(key, (hash, self.spared.clone())));
        // A resumed submission knows less than the first, until it has read as far.
        if end >= row.blocks_pinned && !row.file_ended {
            row.job.estimate = self.estimate.or(row.job.estimate);
        }
        row.blocks_pinned = row.blocks_pinned.max(end);
        row.file_ended |= self.last;
        Ok(blocks().filter_map(|(key, _)| Some(pins.get(&key)?.1.clone())).collect())
    }
}

impl Run for SealJob {
    fn run(self, kernel: &mut Kernel) -> Result<(), Refusal> {
        let row = kernel.jobs.row(self.job)?;
        match row.job.sealed {
            Some(tasks) if tasks == self.tasks => return Ok(()),
            Some(_) => return Err(Refusal::DifferentFile(row.job.name.clone())),
            None if row.job.state != JobState::Running => return Err(Refusal::JobIs(row.job.state)),
            None => require(row.file_ended, "a job is sealed after its last block is pinned")?,
        }
        row.job.sealed = Some(self.tasks);
        kernel.review_job(self.job);
        Ok(())
    }
}

impl Run for StopJob {
    fn run(self, kernel: &mut Kernel) -> Result<(), Refusal> {
        let state = if self.flaw.is_some() { JobState::Invalid } else { JobState::Cancelled };
        let job = &mut kernel.jobs.row(self.job)?.job;
        if job.state != JobState::Running {
            return if job.state == state { Ok(()) } else { Err(Refusal::JobIs(job.state)) };
        }
        job.flaw = self.flaw.map(|flaw| abridge(&flaw).into());
        kernel.end_job(self.job, state);
        kernel.tell_parts(self.job, Record::JobStopped(self.job, state));
        Ok(())
    }
}

impl Run for RetryJob {
    fn run(self, kernel: &mut Kernel) -> Result<(), Refusal> {
        let row = kernel.jobs.row(self.job)?;
        if row.job.state != JobState::Failed {
            return Err(Refusal::JobIs(row.job.state));
        }
        (row.job.state, row.job.settled, row.job.finished_at) = (JobState::Running, false, None);
        row.job.sealed.take_if(|_| row.job.grows);
        row.round += 1;
        let round = row.round;
        kernel.tell_parts(self.job, Record::JobRetried { job: self.job, round });
        Ok(())
    }
}

impl Run for RemoveJob {
    fn run(self, kernel: &mut Kernel) -> Result<(), Refusal> {
        let job = &kernel.jobs.row(self.job)?.job;
        if job.state == JobState::Running {
            return Err(Refusal::JobIs(job.state));
        }
        let name = job.name.clone();
        kernel.tell_parts(self.job, Record::JobRemoved(self.job));
        let jobs = &mut kernel.jobs;
        jobs.rows.remove(&self.job);
        jobs.by_name.remove(&name);
        jobs.pins.drain_from(&(self.job, 0), |&(of, _)| of == self.job, |_, _| {});
        jobs.reports.drain_from(&(self.job, PartitionId::default()), |&(of, _)| of == self.job, |_, _| {});
        Ok(())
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
    /// A job without blocks is one that grows.
    fn make_job(
        &mut self,
        name: Name,
        partitions: Vec<PartitionId>,
        block_lines: Option<u32>,
    ) -> Result<Job, Refusal> {
        let id =
            JobId(self.jobs.newest.0.checked_add(1).ok_or(Refusal::malformed("job numbers have run out"))?);
        let job = Job {
            id,
            name: name.clone(),
            state: JobState::Running,
            flaw: None,
            partitions,
            grows: block_lines.is_none(),
            block_lines: block_lines.unwrap_or(0),
            sealed: None,
            estimate: None,
            settled: false,
            submitted_at: self.now(),
            finished_at: None,
            progress: Progress::default(),
        };
        self.jobs.newest = id;
        self.jobs.by_name.insert(name, id);
        self.jobs.rows.insert(id, JobRow { job: job.clone(), blocks_pinned: 0, file_ended: false, round: 0 });
        Ok(job)
    }

    pub(crate) fn hear_progress(&mut self, from: PartitionId, job: JobId, report: PartReport) {
        if self.jobs.rows.contains(&job) {
            // Only a partition that was forced halts a part without being told to.
            if report.halted && self.jobs.row(job).is_ok_and(|row| row.job.state == JobState::Running) {
                self.cancel_after_loss(job);
            }
            self.jobs.reports.insert((job, from), report);
            self.review_job(job);
        }
    }

    pub(crate) fn cancel_running_jobs(&mut self) {
        let unsettled = self.jobs.rows.iter().filter(|(_, row)| !row.job.settled).map(|(id, _)| *id);
        unsettled.collect::<Vec<_>>().into_iter().for_each(|job| self.cancel_after_loss(job));
    }

    fn cancel_after_loss(&mut self, job: JobId) {
        let Ok(mut state) = self.jobs.row(job).map(|row| row.job.state) else { return };
        if state == JobState::Running {
            state = JobState::Cancelled;
            self.end_job(job, state);
        }
        // A partition that has forgotten the job must still say that it has halted.
        self.tell_parts(job, Record::JobOpened(job));
        self.tell_parts(job, Record::JobStopped(job, state));
    }

    fn review_job(&mut self, id: JobId) {
        let Some(row) = self.jobs.rows.get(&id) else { return };
        let (mut done, mut ended, mut halted) = (0, 0, 0);
        for report in self.jobs.reports_of(id).filter(|report| report.round == row.round) {
            done += report.progress.done;
            ended += report.progress.ended();
            halted += usize::from(report.halted);
        }
        let is_over =
            if row.job.grows { self.jobs.has_stopped_growing(row) } else { row.job.sealed == Some(ended) };
        let finished = row.job.state == JobState::Running && is_over;
        let settled = finished || halted == row.job.partitions.len();
        if finished {
            self.end_job(id, if done == ended { JobState::Done } else { JobState::Failed });
        }
        if settled && let Ok(row) = self.jobs.row(id) {
            row.job.settled = true;
            row.job.sealed = row.job.sealed.or(finished.then_some(ended));
        }
    }

    fn end_job(&mut self, id: JobId, state: JobState) {
        let now = self.now();
        let Ok(JobRow { job, .. }) = self.jobs.row(id) else { return };
        (job.state, job.finished_at) = (state, Some(now));
        let name = job.name.clone();
        self.log_event(EventKind::JobEnded, name, state.to_string());
    }

    fn tell_parts(&mut self, job: JobId, record: Record) {
        let partitions = self.jobs.rows.get(&job).map(|row| row.job.partitions.clone());
        partitions.into_iter().flatten().for_each(|partition| self.post(partition, record.clone()));
    }
}
