//! Holding one task. A held task waits as if it lacked a prerequisite.

use super::guards::{busy_if_early, require_not_stopped};
use crate::context::Context;
use crate::tables::Scheduler;
use tablestack_engine::Run;
use tablestack_protocol::steering::{HoldTask, SteeringRefusal};
use tablestack_protocol::tasks::{TaskMisuse, TaskState};
use tablestack_protocol::{Refusal, ensure};

impl Run<Scheduler> for HoldTask {
    fn run(self, scheduler: &mut Scheduler, Context { txn, .. }: Context) -> Result<(), Refusal> {
        ensure(txn.format().has::<14>(), SteeringRefusal::NeedsUpgrade)?;
        let part = scheduler.growing_part(self.job).map_err(busy_if_early)?;
        part.owner.admit(txn.caller())?;
        require_not_stopped(&part)?;
        let found = part.number_of(&self.id).and_then(|number| Some((number, part.tasks.get(number)?.state)));
        let (number, state) = found.ok_or(TaskMisuse::Reference)?;

        let Some(mut part) = scheduler.part_if_open(self.job) else { return Ok(()) };
        let Some(history) = part.tasks.edit(number).history_mut() else { return Ok(()) };
        history.held = self.held;
        // One that is parked for its inputs stays there, and is held when its turn comes.
        if self.held && state == TaskState::Ready && part.dequeue(number).is_some() {
            part.tasks.edit(number).state = TaskState::Waiting;
        }
        part.reconsider(txn, number);
        // One that waits at its worker is held when that has given it back. One that may run only once could be spent by that.
        let leased = part.tasks.get(number).filter(|task| task.is_leased() && !task.terms().runs_once);
        if let Some(worker) = leased.map(|task| task.worker).filter(|_| self.held && txn.format().has::<15>())
        {
            scheduler.recall_lease(txn, worker, self.job, number);
        }
        Ok(())
    }
}
