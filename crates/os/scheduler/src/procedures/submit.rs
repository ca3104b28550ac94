//! Saving a chunk of a job.

use super::guards::{require_not_stopped, require_task_ref};
use crate::context::Context;
use crate::tables::{Part, Scheduler, Task};
use tablestack_engine::{OrBroken, Run, System};
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::ids::require_name;
use tablestack_protocol::jobs::{JobMisuse, JobRefusal};
use tablestack_protocol::limits::MAX_TASK_NUMBER;
use tablestack_protocol::tasks::{Backlog, NewTask, Section, Submit, TaskMisuse};
use tablestack_protocol::{JobId, Path, Refusal, ensure};
use tablestack_tables::Shared;

/// A backlog counts no more jobs than this, so that a crowd of them does not slow each call.
const JOBS_COUNTED: usize = 64;
/// Nor does it count more of the ready tasks that wait for room in an outbox. So many hold any submitter back.
const SENDERS_COUNTED: usize = 16 << 10;

impl Run<Scheduler> for Submit {
    fn run(self, scheduler: &mut Scheduler, mut cx: Context) -> Result<Backlog, Refusal> {
        cx.txn.require_kind(PartitionKind::Work)?;
        self.tasks.iter().try_for_each(|task| check_task(cx.txn, task))?;
        for &(earlier, later) in &self.edges {
            ensure(earlier < MAX_TASK_NUMBER, TaskMisuse::Number)?;
            require_task_ref(cx.txn, later)?;
        }
        let (jobs, unfinished) = scheduler.backlog(self.job);
        let counted = if cx.txn.format().has::<15>() { SENDERS_COUNTED } else { 0 };
        let held_senders = scheduler.held_senders(cx.txn, self.job).take(counted).count();
        let mut part = scheduler.part_unless_removed(self.job).ok_or(JobRefusal::NoSuchJob)?;
        ensure(!part.growth.is_in_use(), JobMisuse::Grows)?;
        let ready = (part.queued() + held_senders) as u32;
        let backlog = Backlog { ready, running: part.leases, ended: part.progress.ended(), jobs, unfinished };
        let is_saved = part.chunks.contains(&self.chunk);
        if is_saved || cx.txn.format().has::<13>() {
            // Another cut of the file would lose tasks, or count edges twice. A task in sections may span chunks.
            let mut whole = self.tasks.iter().filter(|task| task.spec.section.is_none());
            let fits =
                whole.all(|task| part.tasks.get(task.number).is_some_and(Task::is_defined) == is_saved);
            ensure(fits, JobRefusal::CutDifferently)?;
        }
        if is_saved {
            return Ok(backlog);
        }
        require_not_stopped(&part)?;
        part.owner.admit(cx.txn.caller())?;

        part.chunks.insert(self.chunk, ());
        part.reuses |= self.reuses;
        scheduler.save_chunk(&mut cx, self);
        Ok(backlog)
    }
}

fn check_task(system: &System, NewTask { number, id, slots, spec }: &NewTask) -> Result<(), Refusal> {
    require_name(id)?;
    ensure(*number < MAX_TASK_NUMBER, TaskMisuse::Number)?;
    ensure(*slots > 0, TaskMisuse::NoSlots)?;
    spec.needs.check()?;
    if let Some(Section { index, count }) = spec.section {
        ensure(index < count, TaskMisuse::SectionNumber)?;
        ensure(!spec.needs_sections(), TaskMisuse::SectionTooLarge)?;
    }
    ensure(spec.reads.iter().all(|path| Path::check(path).is_ok()), TaskMisuse::BadRead)?;
    spec.receivers.iter().try_for_each(|&receiver| require_task_ref(system, receiver))
}

impl Scheduler {
    fn save_chunk(&mut self, cx: &mut Context, Submit { job, tasks, edges, .. }: Submit) -> Option<()> {
        const HAS_PART: &str = "a chunk that is saved has a part";
        // Edges may name rows all over the part.
        for (earlier, later) in edges {
            self.pack_if_swollen(cx);
            self.edit_part(job).or_broken(HAS_PART)?.add_follower(cx.txn, earlier, later);
        }
        let mut part = self.edit_part(job).or_broken(HAS_PART)?;
        tasks.into_iter().for_each(|task| part.define(cx.txn, task));
        Some(())
    }

    /// Counts the active jobs, and their tasks that have not ended. The job that `asks` always counts, even if it is no
    /// longer active because all its tasks are running.
    fn backlog(&self, asks: JobId) -> (u32, u64) {
        let others = self.queues.jobs().take(JOBS_COUNTED).filter(|&job| job != asks);
        let is_active = |part: &&Shared<Part>| part.unreported || part.queued() > 0;
        let parts =
            others.filter_map(|job| self.parts.get(&job)).filter(is_active).chain(self.parts.get(&asks));
        let unfinished = parts.map(|part| part.progress.tasks.saturating_sub(part.progress.ended()));
        unfinished.fold((0, 0), |(jobs, tasks), more| (jobs + 1, tasks + more))
    }
}
