//! Asking a worker to leave. Only the worker knows where it will go next, so it does the leaving.

use crate::Kernel;
use crate::events::EventKind;
use crate::procedure::Run;
use tablestack_protocol::exchange::DrainWorker;
use tablestack_protocol::{GrantId, Refusal};

impl Run for DrainWorker {
    fn run(self, kernel: &mut Kernel) -> Result<(), Refusal> {
        let scheduler = &mut kernel.scheduler;
        let Some(visitor) = scheduler.visitors.get(&self.worker) else { return Ok(()) };
        let (id, name) = (GrantId { worker: self.worker, stay: visitor.stay }, visitor.worker.name.clone());
        let Some(grant) = scheduler.grants.get_mut(&id).filter(|grant| !grant.dismissed) else {
            return Ok(());
        };
        grant.dismissed = true;
        scheduler.notices.push((id, grant.next_ticket));
        kernel.log_event(EventKind::WorkerDrained, name, "at an operator's request");
        Ok(())
    }
}
