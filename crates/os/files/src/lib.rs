//! The file service: one namespace over all partitions.
//!
//! A name is a row keyed by (directory, name), so moving a directory changes two rows. The row's *home* is the
//! partition that made the directory, unless that has spread. A transaction runs on one partition, and the rows that it
//! needs come to it.
//!
//! From the bottom up:
//!
//! - `tables` has the rows, and in [`Names`] the one path by which a name changes.
//! - `messages` and `sharing` move rows between partitions.
//! - `transaction` plans, parks and applies.
//! - `procedures` and `directory_times` are the service as clients call it, and [`Namespace`] as other services do.
//! - `repair` makes the names one tree again after an unsafe recovery.

mod commits;
mod directory_times;
mod invariants;
mod messages;
mod namespace;
mod procedures;
mod repair;
mod sharing;
mod tables;
mod temporaries;
mod transaction;

pub use commits::{Loss, Reuse, Touch, Touched, Unapplied};
pub use messages::{FileMessage, Gone, Walk};
pub use namespace::{Attempt, Committed, Inputs, Namespace, Starter};
pub use repair::RepairMessage;
pub use tables::*;
pub use temporaries::Removal;

use tablestack_engine::{Handle, Occasion, Sender, Service, Stored, System, Txn};
use tablestack_protocol::Format;
use tablestack_protocol::files::{DateDirectory, GetDirectoryTimes, List, Transact};
use tablestack_protocol::procedure::ServiceId;
use tablestack_protocol::procedures::FILES;

const REVIEW_STALLS_EVERY_TICKS: u64 = 10;

impl Service for Files {
    const ID: ServiceId = FILES;
    const PROCEDURES: &[Stored<Files>] = &[
        Stored::call::<Transact>(),
        Stored::read::<List>(),
        Stored::call::<DateDirectory>(),
        Stored::read::<GetDirectoryTimes>(),
        Stored::message::<FileMessage>(),
        Stored::message::<RepairMessage>(),
    ];
    type Context<'a> = &'a mut Txn;

    fn on(&mut self, txn: &mut Txn, occasion: Occasion) {
        match occasion {
            Occasion::Repair(phase) => self.on_phase(txn, phase),
            Occasion::FinishInRepair => self.drop_scratch(),
            Occasion::Tick => {
                self.return_idle_loans(txn);
                self.review_readers(txn);
                if txn.is_time_for(REVIEW_STALLS_EVERY_TICKS) {
                    self.review_stalls(txn);
                    self.review_top(txn);
                }
            }
            Occasion::Resume => self.resume(txn),
            Occasion::Finish => self.settle_loans(txn),
            Occasion::Upgraded { .. } => self.ask_again(),
            Occasion::Raised { to: Format(15) } => self.move_old_spreads(),
            Occasion::Begin | Occasion::Raised { .. } | Occasion::Elected { .. } => {}
        }
    }

    fn awaits_tick(&self) -> bool {
        self.has_many_loans()
    }

    fn check(&self, system: &System) -> Result<(), String> {
        self.check_loans(system.here())?;
        self.check_parked()
    }

    fn census(&self) -> Vec<(&'static str, usize)> {
        self.count_rows()
    }
}

impl Handle<Files> for FileMessage {
    fn handle(self, files: &mut Files, txn: &mut Txn, from: Sender) {
        match txn.repair.is_under_way() {
            true => files.salvage(txn, from.partition, self),
            false => files.on_message(txn, from.partition, self),
        }
    }
}

impl Files {
    /// Keeps a partition that seems down from stalling more than what needs it.
    fn review_stalls(&mut self, txn: &mut Txn) {
        let is_stalled = txn.other_work_partitions().any(|it| txn.is_stalled(it));
        let may_wait_for_walk = || {
            self.parked
                .iter()
                .map_while(|(it, parked)| it.is_old(txn).then_some(parked))
                .any(|it| it.looking > 0)
        };
        if !is_stalled && !may_wait_for_walk() && self.held_up.is_empty() && self.held_up_askers.is_empty() {
            return;
        }
        self.review_recalls(txn);
        self.let_go_while_stalled(txn, is_stalled);
        self.tell_what_is_held_up(txn);
        self.expire_calls(txn);
    }

    /// Goes on with the transactions whose last missing row has arrived, oldest first.
    fn resume(&mut self, txn: &mut Txn) {
        let mut complete = self.take_answered(txn);
        complete.extend(self.grant_lock_requests(txn.here()));
        complete.sort_unstable_by_key(|&(timestamp, _)| timestamp);
        for (timestamp, purpose) in complete {
            match purpose {
                Purpose::Call { id, ops } => self.resume_call(txn, timestamp, id, ops),
                Purpose::Start { job, task } => self.wake_start(timestamp, job, task),
                Purpose::Commit { session, lease_id } => self.woken.push(Woken::Commit { session, lease_id }),
                Purpose::Removal { job, output } => {
                    self.woken.push(Woken::Removal { job, output, parked: timestamp })
                }
            }
        }
    }
}
