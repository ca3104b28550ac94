//! Adding to a growing job from outside its tasks.

use super::adoption::adopt_additions;
use super::guards::{busy_if_early, require_not_stopped};
use crate::context::Context;
use crate::tables::{Part, Scheduler};
use tablestack_engine::{Run, System};
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::growing::{Grow, NamedTask};
use tablestack_protocol::jobs::JobRefusal;
use tablestack_protocol::{Refusal, ensure};

impl Run<Scheduler> for Grow {
    fn run(self, scheduler: &mut Scheduler, Context { txn, .. }: Context) -> Result<(), Refusal> {
        txn.require_kind(PartitionKind::Work)?;
        let part = scheduler.growing_part(self.job).map_err(busy_if_early)?;
        // Additions from another partition can overtake the announcement, which alone names the owner.
        ensure(self.job <= scheduler.newest_job || txn.caller().is_none(), Refusal::Busy)?;
        part.owner.admit(txn.caller())?;
        require_room_to_grow(txn, &part)?;
        self.additions.tasks.iter().try_for_each(NamedTask::check)?;
        let mut part = scheduler.edit_part(self.job).ok_or(JobRefusal::NoSuchJob)?;
        let additions = txn.adopt(|adoption| adopt_additions(adoption, self.additions))?;

        part.send_additions(txn, additions, false);
        Ok(())
    }
}

fn require_room_to_grow(system: &System, part: &Part) -> Result<(), Refusal> {
    let homes = &part.growth.homes;
    require_not_stopped(part)?;
    ensure(!part.growth.tally.closed, JobRefusal::Closed)?;
    if let Some(home) = homes.iter().find(|&&home| system.streams.is_full(home)) {
        let advice = "remove jobs or files that are no longer needed";
        return Err(Refusal::Full(format!("a store of partition {home} has run out of room; {advice}")));
    }
    ensure(!homes.iter().any(|&home| system.streams.is_congested(home)), Refusal::Busy)
}
