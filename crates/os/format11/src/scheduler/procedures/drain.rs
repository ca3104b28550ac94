//! Asking a worker to leave. Only the worker knows where it will go next, so it does the leaving.

use crate::engine::Run;
use crate::protocol::exchange::DrainWorker;
use crate::protocol::{Refusal, SessionId};
use crate::scheduler::context::Context;
use crate::scheduler::tables::Scheduler;

impl Run<Scheduler> for DrainWorker {
    fn run(self, scheduler: &mut Scheduler, Context { txn, .. }: Context) -> Result<(), Refusal> {
        // The caller repeats this until it has found the partition where the worker stays.
        let Some(row) = scheduler.worker_rows.get(&self.worker) else { return Ok(()) };
        let id = SessionId { worker: self.worker, stay: row.stay };
        if let Some(session) = scheduler.sessions.get_mut(&id).filter(|session| !session.dismissed) {
            session.dismissed = true;
            txn.log_event("worker_drained", row.worker.name.clone(), "at an operator's request");
        }
        Ok(())
    }
}
