//! Taking back tasks of a growing job that have not begun.
//!
//! A withdrawn task is skipped wherever it would next start. One that has a lease may still be waiting its turn at its
//! worker, which alone can tell. So the worker is asked to give it back unless it has begun.

use super::guards::busy_if_early;
use crate::context::Context;
use crate::messages::notify;
use crate::tables::{PartMut, QueueKey, Scheduler, Until};
use tablestack_engine::{OrBroken, Run, Txn};
use tablestack_protocol::growing::Withdraw;
use tablestack_protocol::ids::require_name;
use tablestack_protocol::{JobId, Name, Refusal, SessionId, TaskNumber, WorkerId};

impl Run<Scheduler> for Withdraw {
    fn run(self, scheduler: &mut Scheduler, Context { txn, .. }: Context) -> Result<(), Refusal> {
        self.ids.iter().try_for_each(require_name)?;
        scheduler.growing_part(self.job).map_err(busy_if_early)?.owner.admit(txn.caller())?;

        for id in &self.ids {
            let running = scheduler.part_if_open(self.job).and_then(|mut part| part.withdraw(txn, id));
            if let Some((worker, number)) = running {
                scheduler.recall_lease(txn, worker, self.job, number);
            }
        }
        Ok(())
    }
}

impl PartMut<'_> {
    /// Marks a task as withdrawn, even if it is still on its way to this partition. If it has a lease, this returns its
    /// worker and its number.
    fn withdraw(&mut self, txn: &mut Txn, id: &Name) -> Option<(WorkerId, TaskNumber)> {
        // A task that can get no number will never run, and neither will one that has ended.
        let number = self.growth.number(id).filter(|&number| !self.tasks.edit(number).has_ended())?;
        self.history_mut(number)?.withdrawn = true;
        let (task, _) = self.unfinished(number)?;
        let place = QueueKey::of(number, task);
        if task.is_leased() {
            return Some((task.worker, number));
        }
        let (job, outages, stranded) = (self.job, self.outages, self.stranded);
        let outages = outages.iter().map(|row| Until::Back(row.0));
        let waits = outages.chain(stranded.iter().map(|row| Until::Mended(row.0)));
        let has_rested = waits.map(|until| (until, job, number)).find_map(|key| self.deferred.remove(&key));
        match self.ready.remove(&place).or(has_rested) {
            Some(()) => self.skip_withdrawn(txn, number),
            None => self.reconsider(txn, number),
        }
        None
    }
}

impl Scheduler {
    fn recall_lease(&mut self, txn: &mut Txn, worker: WorkerId, job: JobId, number: TaskNumber) {
        let sessions = self.sessions.iter_from(&SessionId { worker, stay: 0 });
        let held = sessions.take_while(|(id, _)| id.worker == worker).find_map(|(id, session)| {
            let lease = session.leases.iter().find(|lease| (lease.job, lease.task) == (job, number))?;
            Some((*id, lease.lease_id))
        });
        let Some((id, lease_id)) = held.or_broken("a running task has a lease") else { return };
        if let Some(session) =
            self.open_session_mut(id).filter(|session| !session.withdrawn.contains(&lease_id))
        {
            session.withdrawn.push(lease_id);
            notify(txn, id, session.next_lease_id);
        }
    }
}
