//! Taking back tasks of a growing job that have not begun.
//!
//! A withdrawn task is skipped wherever it would next start. One that has a lease may still be waiting its turn at its
//! worker, which alone can tell. So the worker is asked to give it back unless it has begun.

use super::guards::busy_if_early;
use crate::context::Context;
use crate::messages::notify;
use crate::tables::{PartMut, Scheduler};
use tablestack_engine::{OrBroken, Run, Txn};
use tablestack_protocol::growing::Withdraw;
use tablestack_protocol::ids::require_name;
use tablestack_protocol::tasks::TaskState;
use tablestack_protocol::{JobId, LeaseId, Refusal, SessionId, TaskNumber, WorkerId, ensure};

/// While a store has next to no room, a part keeps about so many tasks that have been mentioned and not added.
const MOST_AWAITED: u64 = 16_384;

impl Run<Scheduler> for Withdraw {
    fn run(self, scheduler: &mut Scheduler, Context { txn, .. }: Context) -> Result<(), Refusal> {
        self.ids.iter().try_for_each(require_name)?;
        let part = scheduler.growing_part(self.job).map_err(busy_if_early)?;
        part.owner.admit(txn.caller())?;
        // A full store takes this call, and an id that is not known here would get rows.
        if txn.header().held && txn.format().has::<15>() {
            let awaited = (part.growth.numbers.len() as u64).saturating_sub(part.progress.tasks);
            let has_room =
                awaited < MOST_AWAITED || self.ids.iter().all(|id| part.growth.numbers.contains(id));
            ensure(
                has_room,
                Refusal::Full("a store has no room to withdraw tasks that it has yet to get".into()),
            )?;
        }

        for id in &self.ids {
            let Some(mut part) = scheduler.part_if_open(self.job) else { break };
            // A task that can get no number will never run, and neither will one that has ended.
            let number = part.growth.number(id).filter(|&number| !part.tasks.edit(number).has_ended());
            if let Some(number) = number
                && let Some(worker) = part.withdraw(txn, number)
            {
                scheduler.recall_lease(txn, worker, self.job, number);
            }
        }
        Ok(())
    }
}

impl PartMut<'_> {
    /// Marks a task as withdrawn, even if it is still on its way to this partition. If it has a lease, this returns its
    /// worker.
    pub(super) fn withdraw(&mut self, txn: &mut Txn, number: TaskNumber) -> Option<WorkerId> {
        self.history_mut(number)?.withdrawn = true;
        let (task, _) = self.unfinished(number)?;
        if task.is_leased() {
            return Some(task.worker);
        }
        match (task.state == TaskState::Ready).then(|| self.dequeue(number)).flatten() {
            Some(()) => self.skip_withdrawn(txn, number),
            None => self.reconsider(txn, number),
        }
        None
    }
}

impl Scheduler {
    pub(super) fn find_lease(
        &self,
        worker: WorkerId,
        job: JobId,
        number: TaskNumber,
    ) -> Option<(SessionId, LeaseId)> {
        let sessions = self.sessions.iter_from(&SessionId { worker, stay: 0 });
        let held = sessions.take_while(|(id, _)| id.worker == worker).find_map(|(id, session)| {
            let lease = session.leases.iter().find(|lease| (lease.job, lease.task) == (job, number))?;
            Some((*id, lease.lease_id))
        });
        held.or_broken("a running task has a lease")
    }

    pub(super) fn recall_lease(&mut self, txn: &mut Txn, worker: WorkerId, job: JobId, number: TaskNumber) {
        let Some((id, lease_id)) = self.find_lease(worker, job, number) else { return };
        if let Some(session) =
            self.open_session_mut(id).filter(|session| !session.withdrawn.contains(&lease_id))
        {
            session.withdrawn.push(lease_id);
            notify(txn, id, session.next_lease_id);
        }
    }
}
