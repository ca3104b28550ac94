//! A job is open to new tasks until its file is sealed or, if it grows, until it is closed.

use super::{JobRow, Jobs};
use crate::Kernel;
use crate::procedure::{Query, Run, require, require_name};
use crate::record::Record;
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::growing::{BeginJob, CloseJob};
use tablestack_protocol::jobs::{GetJob, Job, JobState, OpenJob, PinBlocks, Progress, SealJob, Spared};
use tablestack_protocol::limits::{MAX_HOMES, PAGE_ROWS};
use tablestack_protocol::{JobId, Name, PartitionId, Refusal};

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
}
