//! The job service, on the map partition.
//!
//! The map partition holds no tasks. A job is opened here, and announced to its work partitions. Whoever runs tasks
//! there takes `PartOrder`s, and sends back how its part of the job stands, in `PartReport`s. The job ends when it
//! is sealed and the reports add up.
//!
//! From the bottom up: `messages`, `tables`, and the procedures for a job's `ending` and its `opening`.

mod ending;
mod messages;
mod opening;
mod tables;

pub use messages::{PartOrder, PartReport, Progressed, Tally};
pub use tables::Jobs;

use crate::engine::{Occasion, Service, Stored, Txn};
use crate::protocol::cluster::PartitionKind;
use crate::protocol::growing::{BeginJob, CloseJob};
use crate::protocol::jobs::{OpenJob, PinBlocks, RemoveJob, RetryJob, SealJob, StopJob};
use crate::protocol::procedure::ServiceId;
use crate::protocol::procedures::JOBS;

/// An unsafe recovery skips this many job numbers, in case the map partition has forgotten some.
const JOBS_SKIPPED: u32 = 1 << 16;

impl Service for Jobs {
    const ID: ServiceId = JOBS;
    const PROCEDURES: &[Stored<Jobs>] = &[
        Stored::call::<OpenJob>(),
        Stored::call::<PinBlocks>(),
        Stored::call::<SealJob>(),
        Stored::call::<BeginJob>(),
        Stored::call::<CloseJob>(),
        Stored::call::<StopJob>(),
        Stored::call::<RetryJob>(),
        Stored::call::<RemoveJob>(),
        Stored::message::<Progressed>(),
    ];
    type Context<'a> = &'a mut Txn;

    /// After any partition's unsafe recovery, the running jobs are cancelled. If they ran on, they would wait for
    /// messages that are gone, and count others twice.
    fn on(&mut self, txn: &mut Txn, occasion: Occasion) {
        match occasion {
            Occasion::Loss if txn.is_kind(txn.here(), PartitionKind::Map) => {
                // It may have forgotten earlier unsafe recoveries too, and the numbers that followed those.
                let all = txn.header().unsafe_recoveries;
                let skips = all.saturating_sub(std::mem::replace(&mut self.skips, all));
                self.newest.0 = self.newest.0.saturating_add(skips.saturating_mul(JOBS_SKIPPED));
                self.cancel_all_after_loss(txn);
            }
            Occasion::PeerLoss(_) => self.cancel_all_after_loss(txn),
            _ => {}
        }
    }
}
