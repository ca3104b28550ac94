//! How partitions share names.
//!
//! A row is at any moment either readable on several partitions or writable on one, like a cache line. A partition
//! [borrows](borrow) the rows that its transactions miss, and their homes [lend](lend) them. When two transactions want
//! one row the older gets it, and the younger has nothing to undo.
//!
//! A loan is too costly for a name that one task uses once. That task sends a [walk](walks) along its path instead, and
//! the homes note its partition among the [readers] of each name. To change a name, its commit has an
//! [intent](intents) at the home. If either fails, the task borrows. Names that many tasks are about to read are lent
//! [ahead](ahead). A busy directory [spreads](spread), and a deleted one is [purged](purge).
//! A partition that is down may [hold names up](held_up), but not those at the [top] of all paths.

mod ahead;
mod borrow;
mod held_up;
mod intents;
mod lend;
mod purge;
mod readers;
mod spread;
mod top;
mod walks;

pub(crate) use ahead::likely_readers;
pub(crate) use intents::release;
pub(crate) use purge::destroy;
pub(crate) use walks::Way;

use crate::messages::FileMessage;
use crate::tables::{Files, take_distinct};
use tablestack_engine::Txn;
use tablestack_protocol::{Inode, PartitionId};

impl Files {
    pub(crate) fn on_message(&mut self, txn: &mut Txn, from: PartitionId, message: FileMessage) {
        match message {
            FileMessage::Borrow(key, demand) => self.on_borrow(txn, from, key, demand),
            FileMessage::Lend { key, exclusive, node } => self.on_lend(txn, from, key, exclusive, node),
            FileMessage::Recall(key, timestamp) => self.on_recall(key, timestamp),
            FileMessage::Return(key, node) => self.on_return(txn, from, key, node),
            FileMessage::Offer(key, readers) => self.offer(txn, key, &readers),

            FileMessage::Walk(walk) => self.on_walk(txn, walk),
            FileMessage::Walked { timestamp, trail, is_whole } => {
                self.on_walked(txn, timestamp, trail, is_whole)
            }
            FileMessage::Revoke(inode) => self.names.revoke(inode),
            FileMessage::Expire { last_walk, is_overdue } => self.on_expire(txn, from, last_walk, is_overdue),
            FileMessage::Expired { last_walk } => self.on_expired(txn, from, last_walk),

            FileMessage::Prepare(key, need, asker) => self.on_prepare(txn, from, key, need, asker),
            FileMessage::Prepared { asker, key, node } => self.on_prepared(txn, from, asker, key, node),
            FileMessage::Denied(asker) => self.on_denied(asker),
            FileMessage::KeepAsLoan(key) => self.on_keep_as_loan(from, key),

            FileMessage::RollCall(directory) => txn.send(from, &FileMessage::Present(directory)),
            FileMessage::Present(directory) => self.on_present(txn, from, directory),
            FileMessage::Spread(directory, spread) => self.on_spread(directory, spread),
            FileMessage::Purge(directory) => self.begin_purge(txn, directory),
            FileMessage::ContinuePurge(directory) => self.continue_purge(txn, directory),
            FileMessage::Unused => {}

            FileMessage::HeldUp { key, name_exists } => self.on_held_up(from, key, name_exists),
            FileMessage::NoLongerHeldUp(key) => self.on_no_longer_held_up(key),
            FileMessage::AskForRecall(key, timestamp) => txn.send(from, &FileMessage::Recall(key, timestamp)),

            FileMessage::AskAround(key) => self.on_ask_around(txn, from, key),
            FileMessage::SecondHand { key, node } => self.on_second_hand(txn, from, key, node),
            FileMessage::RecallSecondHand(key) => self.return_second_hand(txn, from, key),
            FileMessage::ReturnSecondHand(key) => self.on_second_hand_return(from, key),
        }
    }

    /// Asks for, lends, recalls and returns what this entry's changes call for. It comes last, so that
    /// a row which has just arrived is used before it can leave again.
    pub(crate) fn settle_loans(&mut self, txn: &mut Txn) {
        self.unsettled.append(&mut self.touched);
        for key in take_distinct(&mut self.unsettled) {
            let (home, demand) = (self.home(&key), self.demand(&key));
            let is_at_home = home == txn.here();
            self.settle_lending(txn, &key, demand.filter(|_| is_at_home));
            let on_lender = self.demand_on_lender(&key, demand).filter(|_| !is_at_home);
            self.settle_borrowing(txn, &key, home, on_lender);
            if key.directory == Inode::ROOT {
                self.settle_top(txn, key);
            }
        }
    }
}
