//! Cancelling one task: it is [withdrawn](super::withdraw), and its attempt is stopped even if that has begun.

use crate::context::Context;
use crate::tables::{Lease, Scheduler};
use tablestack_engine::Run;
use tablestack_protocol::jobs::JobRefusal;
use tablestack_protocol::tasks::{CancelTask, TaskMisuse, TaskState};
use tablestack_protocol::{Refusal, ensure};

impl Run<Scheduler> for CancelTask {
    fn run(self, scheduler: &mut Scheduler, mut cx: Context) -> Result<TaskState, Refusal> {
        let CancelTask { job, task: number } = self;
        let part = scheduler.readable_part(job).ok_or(JobRefusal::NoSuchJob)?;
        // Tasks can arrive before their job's announcement, which names the owner.
        ensure(job <= scheduler.newest_job, Refusal::Busy)?;
        part.owner.admit(cx.txn.caller())?;
        let task = part.tasks.get(number).filter(|task| task.is_defined()).ok_or(TaskMisuse::Reference)?;
        let state = part.state_of(task);
        if state.is_final() || !part.is_open() {
            return Ok(state);
        }
        ensure(!part.will_revive(task), Refusal::Busy)?;

        let worker = scheduler.edit_part(job).and_then(|mut part| {
            part.history_mut(number)?.cancelled = true;
            part.withdraw(cx.txn, number)
        });
        if let Some((session, _)) = worker.and_then(|worker| scheduler.find_lease(worker, job, number)) {
            scheduler
                .cancel_leases(&mut cx, session, |lease: &Lease| (lease.job, lease.task) == (job, number));
        }
        let part = scheduler.readable_part(job);
        Ok(part.and_then(|part| Some(part.state_of(part.tasks.get(number)?))).unwrap_or(state))
    }
}
