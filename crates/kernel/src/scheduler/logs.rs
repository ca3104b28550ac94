//! The logs of programs. They have a table of their own, so that other tasks pay nothing for them.

use super::grants::Lease;
use crate::Kernel;
use crate::procedure::Query;
use tablestack_protocol::Refusal;
use tablestack_protocol::programs::{Log, ReadLog};

impl Kernel {
    /// A log is kept whatever becomes of its attempt, in place of that of the attempt before.
    pub(super) fn keep_log(&mut self, lease: &Lease, log: Log) {
        let dropped = match self.scheduler.part(lease.job).filter(|part| !part.removed) {
            Some(part) => part.logs.insert(lease.task, log),
            None => Some(log),
        };
        if let Some(log) = dropped {
            self.free_log(log);
        }
    }

    pub(crate) fn free_log(&mut self, log: Log) {
        self.free(log.stdout.start);
        self.free(log.stderr.start);
    }
}

impl Query for ReadLog {
    fn answer(&self, kernel: &Kernel) -> Result<Option<Log>, Refusal> {
        let part = kernel.scheduler.readable_part(self.job).ok_or(Refusal::NoSuchJob)?;
        Ok(part.logs.get(&self.task).cloned())
    }
}
