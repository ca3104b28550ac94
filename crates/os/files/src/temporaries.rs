//! Deleting the outputs that tasks have declared temporary. The scheduler decides when.

use crate::namespace::Namespace;
use crate::tables::{Purpose, Temporary, TxnTimestamp};
use crate::transaction::Stop;
use tablestack_engine::Txn;
use tablestack_protocol::JobId;
use tablestack_protocol::files::FileOp;

pub enum Removal {
    /// The output has been deleted, or is no longer in its directory as its task left it.
    Ended,
    /// The deletion waits for names, and will be [woken](crate::Woken::Removal).
    Parked,
    /// The output's path no longer names it. Nothing has been deleted, since tasks may read it under another path.
    Moved(Temporary),
}

impl Namespace<'_> {
    /// Deletes a temporary output by its path. One that is known to have moved is sought in its directory instead.
    pub fn remove_temporary(
        &mut self,
        txn: &mut Txn,
        job: JobId,
        output: Temporary,
        parked: Option<TxnTimestamp>,
    ) -> Removal {
        let within = output.has_moved.then_some(FileOp::InDirectory(output.directory));
        let expect = (!output.is_marked)
            .then(|| FileOp::ExpectVersion { path: output.path.clone(), version: output.version });
        let delete = FileOp::Delete { path: output.path.clone(), recursive: true };
        let checks_owner = txn.format().has::<13>();
        let planned = self.0.plan(txn, parked, None, None, |plan| {
            within.iter().chain(&expect).for_each(|step| plan.add(step));
            if checks_owner {
                plan.expect_temporary(&output, job);
            }
            plan.add(&delete);
        });
        let removal = match planned {
            Ok(changes) => {
                self.0.apply(txn, changes);
                Removal::Ended
            }
            Err(Stop::Refused(_)) if output.has_moved => Removal::Ended,
            Err(Stop::Refused(_)) => Removal::Moved(Temporary { has_moved: true, ..output }),
            Err(Stop::Missing(missing)) => {
                self.0.park(txn, parked, Purpose::Removal { job, output }, missing.borrowing_all());
                return Removal::Parked;
            }
        };
        self.0.unpark(txn, parked);
        removal
    }

    /// Gives up all the deletions that wait, and returns them.
    pub fn unpark_removals(&mut self, txn: &mut Txn) -> Vec<(JobId, Temporary)> {
        let removals = self.0.parked.iter().filter_map(|(timestamp, parked)| match &parked.purpose {
            Purpose::Removal { job, output } => Some((*timestamp, (*job, output.clone()))),
            _ => None,
        });
        let (timestamps, removals): (Vec<_>, Vec<_>) = removals.unzip();
        timestamps.into_iter().for_each(|timestamp| self.0.unpark(txn, Some(timestamp)));
        removals
    }
}
