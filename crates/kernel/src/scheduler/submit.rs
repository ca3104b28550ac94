//! Saving a chunk of a job.

use super::Scheduler;
use super::task::Task;
use crate::Kernel;
use crate::procedure::{Run, require, require_name};
use crate::record::Record;
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::limits::MAX_TASK_NUMBER;
use tablestack_protocol::tasks::{Backlog, NewTask, Submit};
use tablestack_protocol::{JobId, Path, Refusal, TaskNumber, TaskRef};

/// A backlog counts no more jobs than this, so that a crowd of them does not slow each call.
const JOBS_COUNTED: usize = 64;

impl Run for Submit {
    fn run(self, kernel: &mut Kernel) -> Result<Backlog, Refusal> {
        kernel.require_work_partition()?;
        for task in &self.tasks {
            require_name(&task.id)?;
            require(
                task.number < MAX_TASK_NUMBER && task.slots > 0,
                "a task's number or slots are out of range",
            )?;
            task.spec.reads.iter().try_for_each(Path::check).map_err(Refusal::malformed)?;
            task.spec.receivers.iter().try_for_each(|&receiver| kernel.require_task_ref(receiver))?;
        }
        for &(earlier, later) in &self.edges {
            require(earlier < MAX_TASK_NUMBER, "a task's number is out of range")?;
            kernel.require_task_ref(later)?;
        }
        let (jobs, unfinished) = kernel.scheduler.load();
        let part = kernel.scheduler.part(self.job).filter(|part| !part.removed).ok_or(Refusal::NoSuchJob)?;
        require(!part.growth.is_in_use(), "a growing job takes no file")?;
        let backlog = Backlog {
            ready: part.ready.len() as u32,
            running: part.leases,
            ended: part.progress.ended(),
            jobs,
            unfinished,
        };
        if part.chunks.contains(&self.chunk) {
            return Ok(backlog);
        }
        if let Some(state) = part.stopped {
            return Err(Refusal::JobIs(state));
        }

        part.chunks.insert(self.chunk, ());
        self.edges.into_iter().for_each(|(earlier, later)| kernel.add_follower(self.job, earlier, later));
        self.tasks.into_iter().for_each(|task| kernel.define(self.job, task));
        Ok(backlog)
    }
}

impl Scheduler {
    /// The active jobs, and their tasks that have not ended.
    fn load(&self) -> (u32, u64) {
        let parts = self.active.iter().take(JOBS_COUNTED).filter_map(|job| self.parts.get(job));
        let unfinished = parts.map(|part| part.progress.tasks.saturating_sub(part.progress.ended()));
        unfinished.fold((0, 0), |(jobs, tasks), more| (jobs + 1, tasks + more))
    }
}

impl Kernel {
    pub(super) fn require_task_ref(&self, task: TaskRef) -> Result<(), Refusal> {
        let exists = task.partition == self.partition || self.is_kind(task.partition, PartitionKind::Work);
        require(exists && task.number < MAX_TASK_NUMBER, "a reference to a task is out of range")
    }

    pub(super) fn define(&mut self, job: JobId, new: NewTask) {
        let now = self.now();
        let Some(part) = self.scheduler.part(job) else { return };
        if part.tasks.get(new.number).is_some_and(Task::is_defined) {
            return;
        }
        part.index(&new.id, new.number);
        part.progress.tasks += 1;
        let task = part.tasks.edit(new.number);
        (task.id, task.slots, task.ready_at) = (new.id, new.slots, now);
        if let Some(pending) = task.pending_mut() {
            pending.spec = new.spec;
        }
        self.reconsider(job, new.number);
    }

    /// `earlier` may have ended already, or not have been defined yet.
    pub(super) fn add_follower(&mut self, job: JobId, earlier: TaskNumber, later: TaskRef) {
        let Some(part) = self.scheduler.part(job) else { return };
        let task = part.tasks.edit(earlier);
        let Some(pending) = task.pending_mut() else {
            return self.post(later.partition, Record::Satisfied { job, task: later.number });
        };
        pending.followers.push(later);
        // Its round may be over: a retry revives tasks only by and by.
        if let Some(round) = task.given_up_in() {
            let doomed = Record::Doomed { job, task: later.number, round, cause: task.culprit() };
            self.post(later.partition, doomed);
        }
    }
}
