//! Attempts that have no effect, and what each costs its task.
//!
//! One that *fails* uses a retry. One whose worker is *lost* counts towards making the task a suspect, and in
//! the end fails it. Any other is *repeated*, at no cost.

use super::{Lease, Until};
use crate::Kernel;
use crate::events::EventKind;
use crate::procedure::abridge;
use smol_str::format_smolstr;
use tablestack_protocol::ids::stable_hash;
use tablestack_protocol::limits::{MAX_LOSSES, OUTAGES_IN_A_LOSS};
use tablestack_protocol::tasks::TaskState;
use tablestack_protocol::{GrantId, JobId, Name, TaskNumber, Ticket};

/// Suspects wait up to this many ticks before they run again, so that they seldom meet.
const SUSPECT_DELAY_TICKS: u64 = 20;

impl Kernel {
    pub(super) fn abandon(&mut self, grant: GrantId, ticket: Ticket, why: &'static str) {
        if let Some(lease) = self.end_lease(grant, ticket) {
            self.repeat_attempt(&lease, why);
        }
    }

    /// Runs a task again without using a retry, and tells the operator why.
    pub(super) fn repeat_attempt(&mut self, lease: &Lease, why: &'static str) {
        let part = self.scheduler.parts.get(&lease.job).filter(|part| part.is_open());
        if let Some(task) = part.and_then(|part| part.tasks.get(lease.task)) {
            self.log_event(EventKind::AttemptRepeated, task.id.clone(), Name::new_static(why));
        }
        self.run_again(lease.job, lease.task);
    }

    /// The lease's worker has died, and in an `outage` the partition's leader too.
    pub(super) fn lose(&mut self, grant: GrantId, ticket: Ticket, outage: bool) {
        let Some(lease @ Lease { job, task, .. }) = self.end_lease(grant, ticket) else { return };
        let Some(history) = self.scheduler.part(job).and_then(|part| part.tasks.edit(task).history_mut())
        else {
            return;
        };
        if outage {
            history.outages = (history.outages + 1) % OUTAGES_IN_A_LOSS;
            if history.outages > 0 {
                return self.repeat_attempt(&lease, "its worker and its partition's leader were lost");
            }
        }
        history.losses = history.losses.saturating_add(1);
        if history.losses >= MAX_LOSSES {
            let error = format_smolstr!("{MAX_LOSSES} workers died while they ran it");
            self.give_up(job, task, TaskState::Failed, error);
        } else {
            self.run_again(job, task);
        }
    }

    pub(super) fn fail_attempt(&mut self, job: JobId, number: TaskNumber, error: &str) {
        let error = Name::new(abridge(error));
        let Some(task) = self.scheduler.part(job).map(|part| part.tasks.edit(number)) else { return };
        let (id, retries) = (task.id.clone(), task.pending().map_or(0, |pending| pending.spec.retries));
        let Some(history) = task.history_mut() else { return };
        history.failures = history.failures.saturating_add(1);
        history.error = Some(error.clone());
        if history.failures > retries {
            self.give_up(job, number, TaskState::Failed, error.clone());
        } else {
            self.run_again(job, number);
        }
        self.log_event(EventKind::AttemptFailed, id, error);
    }

    fn run_again(&mut self, job: JobId, number: TaskNumber) {
        let Some(part) = self.scheduler.part(job) else { return };
        let (is_open, task) = (part.is_open(), part.tasks.edit(number));
        if !is_open {
            task.state = TaskState::Cancelled;
        } else if task.is_suspect() {
            task.state = TaskState::Ready;
            let delay = stable_hash(&format!("{}/{}", task.id, task.attempts)) % SUSPECT_DELAY_TICKS;
            self.scheduler.deferred.insert((Until::Tick(self.ticks + 1 + delay), job, number), ());
        } else {
            part.enqueue(number);
        }
    }
}
