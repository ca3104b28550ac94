//! A job is open to new tasks until its file is sealed or, if it grows, until it is closed.

use crate::messages::{PartOrder, RelayedPins};
use crate::tables::{JobRow, Jobs};
use tablestack_engine::{Handle, Query, Run, Sender, System, Txn};
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::growing::{BeginJob, CloseJob, ValueAccess};
use tablestack_protocol::ids::require_name;
use tablestack_protocol::jobs::{
    Advice, BlockHash, ComparePins, Job, JobMisuse, JobRefusal, JobState, OpenJob, OpenOrResumeJob, Owner,
    PinBlocks, Progress, SealJob,
};
use tablestack_protocol::limits::{MAX_HOMES, PAGE_ROWS};
use tablestack_protocol::{JobId, Misuse, Name, PartitionId, Refusal, ensure};

impl Run<Jobs> for OpenJob {
    fn run(self, jobs: &mut Jobs, txn: &mut Txn) -> Result<Job, Refusal> {
        txn.require_kind(PartitionKind::Map)?;
        require_name(&self.name)?;
        ensure(self.block_lines > 0, JobMisuse::EmptyBlocks)?;
        if let Some(row) = jobs.named(&self.name) {
            ensure(!row.job.grows, JobRefusal::Exists(self.name))?;
            return Ok(match txn.caller().filter(|_| txn.format().has::<15>()) {
                Some(caller) => crate::shown_to(caller, jobs.report(row), txn.map()),
                None => jobs.report(row),
            });
        }

        let partitions = txn.map().fit_for_new_work(PartitionKind::Work);
        let row = jobs.add(txn, self.name, self.user, self.reuses, partitions, Some(self.block_lines))?;
        row.tell_parts(txn, PartOrder::Open(row.job.id, row.job.owner));
        jobs.hear_submitter(txn, row.job.id);
        Ok(row.job)
    }
}

impl Run<Jobs> for OpenOrResumeJob {
    fn run(self, jobs: &mut Jobs, txn: &mut Txn) -> Result<(Job, bool), Refusal> {
        ensure(txn.format().has::<14>(), Misuse::NoSuchProcedure)?;
        let is_new = !jobs.by_name.contains(&self.0.name);
        Ok((self.0.run(jobs, txn)?, is_new))
    }
}

impl Handle<Jobs> for RelayedPins {
    fn handle(self, jobs: &mut Jobs, txn: &mut Txn, _: Sender) {
        // Tasks have been placed by them, and a job that was cancelled meanwhile may be retried.
        let may_be_stopped = txn.format().has::<15>();
        // The job may have been removed.
        let _ = jobs.pin(txn, self.0, may_be_stopped);
    }
}

impl Run<Jobs> for PinBlocks {
    fn run(self, jobs: &mut Jobs, txn: &mut Txn) -> Result<Vec<Advice>, Refusal> {
        jobs.pin(txn, self, false)
    }
}

impl Query<Jobs> for ComparePins {
    fn answer(&self, jobs: &Jobs, _: &System) -> Result<Vec<Advice>, Refusal> {
        ensure(jobs.rows.get(&self.0.job).ok_or(JobRefusal::NoSuchJob)?.file_ended, JobMisuse::SealedEarly)?;
        jobs.compare(&self.0).map(|()| jobs.advice(&self.0))
    }
}

fn blocks(call: &PinBlocks) -> impl Iterator<Item = ((JobId, u32), BlockHash)> {
    (call.from..).map(|block| (call.job, block)).zip(call.hashes.iter().copied())
}

impl Jobs {
    /// Refuses blocks that are not those of the job's file, as far as that has been pinned.
    fn compare(&self, call: &PinBlocks) -> Result<(), Refusal> {
        let row = self.rows.get(&call.job).ok_or(JobRefusal::NoSuchJob)?;
        ensure(!row.job.grows, JobMisuse::Grows)?;
        ensure(call.hashes.len() <= PAGE_ROWS, JobMisuse::TooManyBlocks)?;
        let listed = call.advice.spared.len().max(call.advice.used.len());
        ensure(listed <= row.job.partitions.len(), JobMisuse::TooManySpared)?;
        // Otherwise this call has overtaken the one for the blocks before it.
        ensure(call.from <= row.blocks_pinned, Refusal::Busy)?;
        let end = call.from + call.hashes.len() as u32;
        let differs =
            blocks(call).any(|(key, hash)| self.pins.get(&key).is_some_and(|(pinned, _)| *pinned != hash));
        let is_longer = row.file_ended && end > row.blocks_pinned;
        let is_shorter = call.last && end < row.blocks_pinned;
        ensure(!(differs || is_longer || is_shorter), JobRefusal::DifferentFile(row.job.name.clone()))
    }

    fn advice(&self, call: &PinBlocks) -> Vec<Advice> {
        blocks(call).filter_map(|(key, _)| Some(self.pins.get(&key)?.1.clone())).collect()
    }

    fn pin(&mut self, txn: &Txn, call: PinBlocks, may_be_stopped: bool) -> Result<Vec<Advice>, Refusal> {
        self.compare(&call)?;
        let Jobs { rows, pins, .. } = self;
        let row = rows.get_mut(&call.job).ok_or(JobRefusal::NoSuchJob)?;
        let end = call.from + call.hashes.len() as u32;
        ensure(
            may_be_stopped || end <= row.blocks_pinned || row.job.state == JobState::Running,
            JobRefusal::Is(row.job.state),
        )?;
        // Anybody may compare a file with the one that has been pinned whole.
        if !row.file_ended {
            row.job.owner.admit(txn.caller())?;
        }

        for (key, hash) in blocks(&call).skip((row.blocks_pinned - call.from) as usize) {
            pins.insert(key, (hash, call.advice.clone()));
        }
        // A resumed submission has a worse estimate than the first, until it has read as far.
        if end >= row.blocks_pinned && !row.file_ended {
            row.job.estimate = call.estimate.or(row.job.estimate);
        }
        row.blocks_pinned = row.blocks_pinned.max(end);
        row.file_ended |= call.last;
        Ok(self.advice(&call))
    }
}

impl Run<Jobs> for SealJob {
    fn run(self, jobs: &mut Jobs, txn: &mut Txn) -> Result<(), Refusal> {
        let row = jobs.row(self.job)?;
        if let Some(tasks) = row.job.sealed {
            return ensure(tasks == self.tasks, JobRefusal::DifferentFile(row.job.name.clone()));
        }
        ensure(row.job.state == JobState::Running, JobRefusal::Is(row.job.state))?;
        ensure(row.file_ended, JobMisuse::SealedEarly)?;
        row.job.owner.admit(txn.caller())?;

        row.job.sealed = Some(self.tasks);
        row.job.submitter_lost = false;
        let row = row.clone();
        for &partition in &row.job.partitions {
            jobs.reports
                .get(&(self.job, partition))
                .inspect(|report| row.allow_sweep(txn, partition, report));
        }
        jobs.submitters.remove(&self.job);
        jobs.review(txn, self.job);
        Ok(())
    }
}

impl Run<Jobs> for BeginJob {
    fn run(self, jobs: &mut Jobs, txn: &mut Txn) -> Result<Job, Refusal> {
        txn.require_kind(PartitionKind::Map)?;
        require_name(&self.name)?;
        ensure(!jobs.by_name.contains(&self.name), JobRefusal::Exists(self.name.clone()))?;
        let mut homes = txn.map().fit_for_new_work(PartitionKind::Work);
        ensure(!homes.is_empty(), JobMisuse::NoWorkPartition)?;

        let first = jobs.newest.0 as usize * MAX_HOMES % homes.len();
        homes.rotate_left(first);
        homes.truncate(MAX_HOMES);
        let row = jobs.add(txn, self.name, self.user, self.reuses, homes.clone(), None)?;
        row.tell_parts(
            txn,
            PartOrder::Begin(row.job.id, ValueAccess { homes, key: self.key }, row.job.owner, self.reuses),
        );
        Ok(row.job)
    }
}

impl Run<Jobs> for CloseJob {
    fn run(self, jobs: &mut Jobs, txn: &mut Txn) -> Result<(), Refusal> {
        let row = jobs.row(self.job)?;
        ensure(row.job.grows, JobMisuse::FromFile)?;
        // A program that has only read a colleague's finished job closes it too, which changes nothing.
        if row.job.state == JobState::Running {
            row.job.owner.admit(txn.caller())?;
        }
        row.tell_parts(txn, PartOrder::Close(self.job));
        Ok(())
    }
}

impl Jobs {
    /// Adds a job, and returns a copy of its row. Without `block_lines`, it is a growing job.
    fn add(
        &mut self,
        txn: &mut Txn,
        name: Name,
        submitted_by: Option<Name>,
        reuses: bool,
        partitions: Vec<PartitionId>,
        block_lines: Option<u32>,
    ) -> Result<JobRow, Refusal> {
        let id = JobId(self.newest.0.checked_add(1).ok_or(JobMisuse::NumbersExhausted)?);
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
            submitted_at: txn.now(),
            finished_at: None,
            owner: Owner(txn.caller()),
            submitted_by,
            submitter_lost: false,
            partitions_used: 0,
            reuses,
            steering: Default::default(),
            progress: Progress::default(),
        };
        let mut row = JobRow { job, blocks_pinned: 0, file_ended: false, round: 0, may_reopen: false };
        row.follow_team(txn);
        self.newest = id;
        self.by_name.insert(name, id);
        self.rows.insert(id, row.clone());
        Ok(row)
    }
}
