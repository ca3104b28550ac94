//! Telling a job that reuses which of the earlier jobs' outputs are its inputs.

use crate::context::Context;
use crate::tables::Scheduler;
use tablestack_engine::Run;
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::jobs::JobRefusal;
use tablestack_protocol::remnants::{GivePaths, GivenRefusal};
use tablestack_protocol::{Refusal, ensure};

impl Run<Scheduler> for GivePaths {
    fn run(self, scheduler: &mut Scheduler, Context { txn, .. }: Context) -> Result<(), Refusal> {
        txn.require_kind(PartitionKind::Work)?;
        ensure(txn.format().has::<14>(), GivenRefusal::NotUpgraded)?;
        let mut part = scheduler.part_unless_removed(self.job).ok_or(JobRefusal::NoSuchJob)?;
        part.owner.admit(txn.caller())?;
        part.given = self.paths;
        Ok(())
    }
}
