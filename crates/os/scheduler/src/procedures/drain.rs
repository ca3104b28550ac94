//! Asking a worker to leave. Only the worker knows where it will go next, so it does the leaving.

use crate::context::Context;
use crate::messages::notify;
use crate::tables::Scheduler;
use tablestack_engine::Run;
use tablestack_protocol::exchange::DrainWorker;
use tablestack_protocol::{Refusal, SessionId};

impl Run<Scheduler> for DrainWorker {
    fn run(self, scheduler: &mut Scheduler, Context { txn, .. }: Context) -> Result<(), Refusal> {
        // The caller repeats this until it has found the partition where the worker stays.
        let Some(row) = scheduler.worker_rows.get(&self.worker) else { return Ok(()) };
        let id = SessionId { worker: self.worker, stay: row.stay };
        if let Some(session) = scheduler.sessions.get_mut(&id).filter(|session| !session.dismissed) {
            session.dismissed = true;
            notify(txn, id, session.next_lease_id);
            txn.log_event("worker_drained", row.worker.name.clone(), "at an operator's request");
        }
        Ok(())
    }
}
