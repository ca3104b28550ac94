//! Forwarding a job's pins to the map partition, so that its submitter need not wait for that partition.

use super::guards::require_not_stopped;
use crate::context::Context;
use crate::tables::{Relay, Scheduler};
use tablestack_engine::{Run, Txn};
use tablestack_jobs::RelayedPins;
use tablestack_protocol::jobs::{CloseRelay, JobMisuse, JobRefusal, PinBlocks, RelayPins};
use tablestack_protocol::limits::PAGE_ROWS;
use tablestack_protocol::{JobId, Misuse, PartitionId, Refusal, ensure};

impl Run<Scheduler> for RelayPins {
    fn run(self, scheduler: &mut Scheduler, Context { txn, .. }: Context) -> Result<bool, Refusal> {
        let pins = PinBlocks { last: false, ..self.0 };
        let relay = scheduler.relay(txn, pins.job)?;
        ensure(pins.hashes.len() <= PAGE_ROWS, JobMisuse::TooManyBlocks)?;
        let end = pins.from.checked_add(pins.hashes.len() as u32).ok_or(JobMisuse::TooManyBlocks)?;
        let listed = pins.advice.spared.len().max(pins.advice.used.len());
        ensure(listed <= txn.map().partitions.len(), JobMisuse::TooManySpared)?;
        if relay.is_closed {
            return Ok(false);
        }
        ensure(!txn.streams.is_congested(PartitionId::MAP), Refusal::Busy)?;

        scheduler.relays.insert(pins.job, Relay { forwarded_below: relay.forwarded_below.max(end), ..relay });
        txn.send(PartitionId::MAP, &RelayedPins(pins));
        Ok(true)
    }
}

impl Run<Scheduler> for CloseRelay {
    fn run(self, scheduler: &mut Scheduler, Context { txn, .. }: Context) -> Result<u32, Refusal> {
        // Its caller has seen the raise on the map partition, and this one has yet to log it.
        ensure(txn.format().has::<14>(), Refusal::Busy)?;
        let relay = scheduler.relay(txn, self.job)?;
        scheduler.relays.insert(self.job, Relay { is_closed: true, ..relay });
        Ok(relay.forwarded_below)
    }
}

impl Scheduler {
    /// The relay of a job that runs, for a caller who may add to that job.
    fn relay(&self, txn: &Txn, job: JobId) -> Result<Relay, Refusal> {
        ensure(txn.format().has::<14>(), Misuse::NoSuchProcedure)?;
        let part = self.readable_part(job).ok_or(JobRefusal::NoSuchJob)?;
        ensure(!part.growth.is_in_use(), JobMisuse::Grows)?;
        require_not_stopped(&part)?;
        part.owner.admit(txn.caller())?;
        Ok(self.relays.get(&job).copied().unwrap_or_default())
    }
}
