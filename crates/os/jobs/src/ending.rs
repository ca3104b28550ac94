//! How a job ends: by its partitions' reports, by request, or by a partition's unsafe recovery.
//!
//! A retry begins a new *round*, and only reports of the current round count.

use crate::messages::{PartOrder, PartReport, Progressed, Tally};
use crate::tables::{JobRow, Jobs};
use tablestack_engine::{Handle, OrBroken, Run, Sender, Txn};
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::jobs::{JobRefusal, JobState, RemoveJob, RetryJob, StopJob};
use tablestack_protocol::limits::abridge;
use tablestack_protocol::{JobId, PartitionId, Refusal, ensure};

impl Run<Jobs> for StopJob {
    fn run(self, jobs: &mut Jobs, txn: &mut Txn) -> Result<(), Refusal> {
        let state = if self.flaw.is_some() { JobState::Invalid } else { JobState::Cancelled };
        let row = jobs.row(self.job)?;
        if row.job.state == state {
            return Ok(());
        }
        ensure(row.job.state == JobState::Running, JobRefusal::Is(row.job.state))?;
        row.job.owner.admit(txn.caller())?;

        row.job.flaw = self.flaw.map(|flaw| abridge(&flaw).into());
        row.end(txn, state);
        row.may_reopen = state == JobState::Cancelled && txn.format().has::<14>();
        if row.may_reopen {
            txn.log_command("job_steered", row.job.name.clone(), "cancelled");
            row.tell_parts(txn, PartOrder::Cancel(self.job));
        } else {
            row.tell_parts(txn, PartOrder::Stop(self.job, state));
        }
        Ok(())
    }
}

impl Run<Jobs> for RetryJob {
    fn run(self, jobs: &mut Jobs, txn: &mut Txn) -> Result<u32, Refusal> {
        let is_whole = self.job > jobs.newest_at_loss;
        let row = jobs.row(self.job)?;
        row.job.owner.admit(txn.caller())?;
        let reopens = row.may_reopen;
        ensure(row.job.state == JobState::Failed || reopens, JobRefusal::Is(row.job.state))?;
        ensure(is_whole, JobRefusal::MayLackTasks)?;
        // A part is opened again only once its last lease has ended.
        ensure(!reopens || row.job.settled, Refusal::Busy)?;

        row.job.state = JobState::Running;
        row.job.settled = false;
        row.job.finished_at = None;
        row.job.sealed.take_if(|_| row.job.grows);
        row.round += 1;
        row.may_reopen = false;
        row.steer(txn, |steering| steering.paused = false);
        row.follow_team(txn);
        txn.log_command("job_steered", row.job.name.clone(), "retried");
        let round = row.round;
        row.tell_parts(txn, PartOrder::Retry { job: self.job, round });
        // Its program may be gone, and then nobody would close it.
        if reopens && row.job.grows {
            row.tell_parts(txn, PartOrder::Close(self.job));
        }
        if row.job.awaits_file() {
            jobs.hear_submitter(txn, self.job);
        }
        Ok(round)
    }
}

impl Run<Jobs> for RemoveJob {
    fn run(self, jobs: &mut Jobs, txn: &mut Txn) -> Result<(), Refusal> {
        let job = &jobs.row(self.job)?.job;
        job.owner.admit(txn.caller())?;
        ensure(job.state != JobState::Running, JobRefusal::Is(job.state))?;

        let name = job.name.clone();
        txn.log_command("job_steered", name.clone(), "removed");
        // A task may have referred to a partition that is not the job's, which then has a part too.
        for partition in txn.map().of_kind(PartitionKind::Work).collect::<Vec<_>>() {
            txn.send(partition, &PartOrder::Remove(self.job));
        }
        jobs.rows.remove(&self.job);
        jobs.by_name.remove(&name);
        jobs.submitters.remove(&self.job);
        jobs.pins.drain_from(&(self.job, 0), |&(of, _)| of == self.job, |_, _| {});
        jobs.reports.drain_from(&(self.job, PartitionId::default()), |&(of, _)| of == self.job, |_, _| {});
        Ok(())
    }
}

impl Handle<Jobs> for Progressed {
    fn handle(self, jobs: &mut Jobs, txn: &mut Txn, from: Sender) {
        let Progressed(job, report) = self;
        if txn.has_lost_entries() && !jobs.rows.contains(&job) {
            // Its opening may have been lost, and then nobody could ever stop it.
            txn.send(from.partition, &PartOrder::Stop(job, JobState::Cancelled));
            txn.send(from.partition, &PartOrder::Remove(job));
        }
        // The report may be late, or come from a partition that a task has only referred to.
        let Some(row) = jobs.rows.get_mut(&job).filter(|row| row.job.partitions.contains(&from.partition))
        else {
            return;
        };
        if report.round > row.round {
            // A retry has been lost here.
            row.round = report.round;
            row.job.state = JobState::Running;
            row.job.settled = false;
            row.cancel_after_loss(txn);
            row.tell_parts(txn, PartOrder::Retry { job, round: row.round });
        }
        // A partition halts a running job's part on its own only after an unsafe recovery.
        let predates_retry = report.round < row.round && txn.format().has::<14>();
        if report.halted && !predates_retry && row.job.state == JobState::Running {
            row.cancel_after_loss(txn);
        }
        row.allow_sweep(txn, from.partition, &report);
        let done = report.progress.done;
        let has_lost_results =
            jobs.reports.insert((job, from.partition), report).is_some_and(|it| it.progress.done > done);
        if has_lost_results
            && row.job.state == JobState::Done
            && txn.has_lost_entries()
            && txn.format().has::<13>()
        {
            row.end(txn, JobState::Cancelled);
            row.cancel_after_loss(txn);
        }
        jobs.review(txn, job);
    }
}

impl Jobs {
    /// Ends a job if its reports add up, and settles one that was stopped once all its parts have halted.
    pub(crate) fn review(&mut self, txn: &mut Txn, id: JobId) {
        let Some(mut row) = self.rows.get(&id).cloned().or_broken("a job that is reviewed has a row") else {
            return;
        };
        let (mut done, mut ended, mut halted) = (0, 0, 0);
        for report in self.reports_of(id).filter(|report| report.round == row.round) {
            done += report.progress.done;
            ended += report.progress.ended();
            halted += usize::from(report.halted);
        }
        let is_over =
            if row.job.grows { self.has_stopped_growing(&row) } else { row.job.sealed == Some(ended) };
        // Only the temporary outputs that wait for a reader which has failed outlast the job's end.
        let (temporaries, held) = (self.reports_of(id))
            .fold((0, 0), |(all, held), report| (all + report.temporaries, held + report.temporaries_held));
        let is_swept = temporaries <= if done == ended { 0 } else { held };
        if is_over && is_swept && row.job.state == JobState::Running {
            row.end(txn, if done == ended { JobState::Done } else { JobState::Failed });
            row.job.sealed = Some(ended);
        } else if halted < row.job.partitions.len() {
            return;
        }
        row.job.settled = true;
        self.rows.insert(id, row);
    }

    /// Whether a growing job has no task left, and can get no more.
    fn has_stopped_growing(&self, JobRow { job, round, .. }: &JobRow) -> bool {
        let idle = |&partition: &PartitionId| {
            let report = self.reports.get(&(job.id, partition)).filter(|report| report.round == *round)?;
            (report.progress.ended() == report.progress.tasks).then_some((partition, &report.tally))
        };
        let tallies: Option<Vec<_>> = job.partitions.iter().map(idle).collect();
        tallies.is_some_and(|tallies| Tally::balances(&tallies))
    }

    pub(crate) fn cancel_all_after_loss(&mut self, txn: &mut Txn) {
        self.newest_at_loss = self.newest;
        if txn.format().has::<13>() {
            // A partition that has forgotten such a job must still report that it has none of its results.
            for (id, row) in self.rows.iter().filter(|(_, row)| row.job.state == JobState::Done) {
                row.tell_parts(txn, PartOrder::Open(*id, row.job.owner));
            }
        }
        let unsettled = self.rows.iter().filter(|(_, row)| !row.job.settled);
        for (id, mut row) in unsettled.cloned().collect::<Vec<_>>() {
            row.cancel_after_loss(txn);
            self.rows.insert(id, row);
        }
    }
}

impl JobRow {
    /// Tells a part whose temporary outputs wait for it that the job's file is wholly submitted.
    pub(crate) fn allow_sweep(&self, txn: &mut Txn, partition: PartitionId, report: &PartReport) {
        if report.awaits_submission && !self.job.grows && self.job.sealed.is_some() {
            txn.send(partition, &PartOrder::Submitted(self.job.id, self.job.partitions.clone()));
        }
    }

    fn cancel_after_loss(&mut self, txn: &mut Txn) {
        self.may_reopen = false;
        if self.job.state == JobState::Running {
            self.end(txn, JobState::Cancelled);
        }
        // The job is announced again, since a partition that has forgotten it must still report that it has halted.
        self.tell_parts(txn, PartOrder::Open(self.job.id, self.job.owner));
        self.tell_parts(txn, PartOrder::Stop(self.job.id, self.job.state));
        // Nor would its report count, if it has forgotten a retry.
        if self.round > 0 {
            self.tell_parts(txn, PartOrder::Retry { job: self.job.id, round: self.round });
        }
    }

    fn end(&mut self, txn: &mut Txn, state: JobState) {
        self.job.state = state;
        self.job.submitter_lost = false;
        self.job.finished_at = Some(txn.now());
        txn.log_event("job_ended", self.job.name.clone(), state.to_string());
    }
}
