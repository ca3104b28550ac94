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

mod directory_times;
mod invariants;
mod messages;
mod namespace;
mod procedures;
mod sharing;
mod tables;
mod transaction;

pub use messages::FileMessage;
pub use namespace::{Attempt, Inputs, Namespace, Unapplied};
pub use tables::*;

use tablestack_engine::{Occasion, Service, Stored, System, Txn};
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
    ];
    type Context<'a> = &'a mut Txn;

    fn on(&mut self, txn: &mut Txn, occasion: Occasion) {
        match occasion {
            Occasion::Loss => self.begin_recount(txn),
            Occasion::PeerLoss(partition) => {
                self.refuse_calls_with_blocks_on(txn, partition);
                self.answer_recount(txn, partition);
            }
            Occasion::Tick => {
                self.return_idle_loans(txn);
                self.return_idle_read_locks(txn);
                self.resume_purges(txn);
                if txn.is_time_for(REVIEW_STALLS_EVERY_TICKS) {
                    self.review_stalls(txn);
                    self.review_top(txn);
                }
            }
            Occasion::Resume => self.resume(txn),
            Occasion::Finish => self.settle_loans(txn),
            Occasion::Begin => self.note_losses(txn),
            Occasion::Upgraded { .. } | Occasion::Elected { .. } => {}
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

impl Files {
    /// Keeps a partition that seems down from stalling more than what needs it.
    fn review_stalls(&mut self, txn: &mut Txn) {
        let is_stalled = txn.other_work_partitions().any(|it| txn.is_stalled(it));
        if !is_stalled && self.held_up.is_empty() && self.held_up_askers.is_empty() {
            return;
        }
        self.review_recalls(txn);
        self.let_go_while_stalled(txn);
        self.tell_what_is_held_up(txn);
        self.expire_calls(txn);
    }

    /// Goes on with the transactions whose last missing row has arrived, oldest first.
    fn resume(&mut self, txn: &mut Txn) {
        let mut complete = self.take_prepared(txn);
        complete.extend(self.grant_lock_requests(txn.here()));
        complete.sort_unstable_by_key(|&(timestamp, _)| timestamp);
        for (timestamp, purpose) in complete {
            match purpose {
                Purpose::Call { id, ops } => self.resume_call(txn, timestamp, id, ops),
                Purpose::Start { job, task } => {
                    self.woken.push(Woken::Start { job, task, parked: Some(timestamp) })
                }
                Purpose::Commit { session, lease_id } => self.woken.push(Woken::Commit { session, lease_id }),
            }
        }
    }
}
