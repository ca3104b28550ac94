//! How partitions share names.
//!
//! A row is at any moment either readable on several partitions or writable on one, like a cache line. A partition
//! borrows the rows that its transactions miss, and their homes lend them. When two transactions want
//! one row the older gets it, and the younger has nothing to undo.
//!
//! A loan is too costly for a name that one task uses once. To read the file, that task gets a copy instead,
//! and a read lock on the whole directory keeps the copy valid. To change the name, its commit has an
//! intent at the home. If either fails, the task borrows. Names that many tasks are about to read are lent
//! ahead. A busy directory spreads, and a deleted one is purged, unless it was [moved] and
//! may have another name. A partition that is down may hold names up, but not those at the [top] of all paths.

mod ahead;
mod borrow;
mod copies;
mod forgotten_spreads;
mod held_up;
mod intents;
mod lend;
mod moved;
mod purge;
mod read_locks;
mod recount;
mod spread;
mod top;

pub(crate) use ahead::likely_readers;
pub(crate) use intents::release;
pub(crate) use purge::destroy;

use crate::engine::{Handle, Sender, Txn};
use crate::files::messages::FileMessage;
use crate::files::tables::{Files, take_distinct};
use crate::protocol::Inode;

impl Handle<Files> for FileMessage {
    fn handle(self, files: &mut Files, txn: &mut Txn, Sender { partition: from, at }: Sender) {
        if let Some((directory, moved_at)) = self.moved_directory() {
            files.note_move(txn, directory, moved_at);
        }
        match self {
            FileMessage::Borrow(key, demand) => files.on_borrow(txn, from, key, demand),
            FileMessage::Lend { key, exclusive, node } => files.on_lend(txn, from, key, exclusive, node),
            FileMessage::Recall(key, timestamp) => files.on_recall(key, timestamp),
            FileMessage::Return(key, node) => files.on_return(txn, from, key, node),
            FileMessage::Offer(key, readers) => files.offer(txn, key, &readers),

            FileMessage::LookUp(key, asker) => files.on_look_up(txn, from, key, asker),
            FileMessage::Found { asker, directory, file } => {
                files.on_found(txn, from, asker, directory, file)
            }
            FileMessage::ReadLock(directory) => files.on_read_lock(from, directory, txn.ticks()),
            FileMessage::RecallReadLock(directory) => files.return_read_lock(txn, from, directory),
            FileMessage::ReturnReadLock(directory) => files.on_read_lock_return(from, directory),

            FileMessage::Prepare(key, need, asker) => files.on_prepare(txn, from, key, need, asker),
            FileMessage::Prepared { asker, key, node } => files.on_prepared(txn, from, asker, key, node),
            FileMessage::Denied(asker) => files.on_denied(asker),
            FileMessage::KeepAsLoan(key) => files.on_keep_as_loan(from, key),

            FileMessage::RollCall(directory) => txn.send(from, &FileMessage::Present(directory)),
            FileMessage::Present(directory) => files.on_present(txn, from, directory),
            FileMessage::Spread(directory, spread) => files.on_spread(txn, directory, spread),
            FileMessage::Purge(directory) | FileMessage::ContinuePurge(directory)
                if files.holds_back_purge(txn, directory, at) => {}
            FileMessage::Purge(directory) => files.begin_purge(txn, directory),
            FileMessage::ContinuePurge(directory) => files.continue_purge(txn, directory),
            FileMessage::Moved(directory, at) => files.on_moved(txn, from, directory, at),
            FileMessage::ForgetMove(directory) => _ = files.moved.remove(&directory),
            FileMessage::Recounted => files.on_recounted(txn, from),
            FileMessage::RecountedAfter { losses_heard, wants_answer } => {
                files.on_recounted_after(txn, from, losses_heard, wants_answer)
            }
            FileMessage::HandOver(key, node) => files.on_hand_over(key, node),

            FileMessage::HeldUp { key, name_exists } => files.on_held_up(from, key, name_exists),
            FileMessage::NoLongerHeldUp(key) => files.on_no_longer_held_up(key),
            FileMessage::AskForRecall(key, timestamp) => txn.send(from, &FileMessage::Recall(key, timestamp)),

            FileMessage::AskAround(key) => files.on_ask_around(txn, from, key),
            FileMessage::SecondHand { key, node, losses_heard } => {
                files.on_second_hand(txn, from, key, node, losses_heard)
            }
            FileMessage::RecallSecondHand(key) => files.return_second_hand(txn, from, key),
            FileMessage::ReturnSecondHand(key) => files.on_second_hand_return(from, key),
        }
    }
}

impl Files {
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
