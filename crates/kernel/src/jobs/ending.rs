//! How a job ends: by its partitions' reports, by request, or because a partition was [forced](crate::loss).
//!
//! A retry begins a new *round*, and only reports of the current round count.

use super::{JobRow, Jobs, PartReport};
use crate::Kernel;
use crate::events::EventKind;
use crate::procedure::{Run, abridge};
use crate::record::Record;
use crate::scheduler::Tally;
use tablestack_protocol::jobs::{JobState, RemoveJob, RetryJob, StopJob};
use tablestack_protocol::{JobId, PartitionId, Refusal};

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
    fn run(self, kernel: &mut Kernel) -> Result<u32, Refusal> {
        let row = kernel.jobs.row(self.job)?;
        if row.job.state != JobState::Failed {
            return Err(Refusal::JobIs(row.job.state));
        }
        (row.job.state, row.job.settled, row.job.finished_at) = (JobState::Running, false, None);
        row.job.sealed.take_if(|_| row.job.grows);
        row.round += 1;
        let round = row.round;
        kernel.tell_parts(self.job, Record::JobRetried { job: self.job, round });
        Ok(round)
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

impl Kernel {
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

    pub(super) fn review_job(&mut self, id: JobId) {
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
}

impl Jobs {
    /// Whether a growing job has no task left, and can get no more.
    fn has_stopped_growing(&self, JobRow { job, round, .. }: &JobRow) -> bool {
        let idle = |&partition: &PartitionId| {
            let report = self.reports.get(&(job.id, partition)).filter(|report| report.round == *round)?;
            (report.progress.ended() == report.progress.tasks).then_some((partition, &report.tally))
        };
        let tallies: Option<Vec<_>> = job.partitions.iter().map(idle).collect();
        tallies.is_some_and(|tallies| Tally::balances(tallies.into_iter()))
    }
}
