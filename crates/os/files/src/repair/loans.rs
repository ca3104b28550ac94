//! Ending all sharing as a repair begins, and taking it up again afterwards.
//!
//! Every partition forgets what it has lent, and gives back what it has borrowed. A file's name whose only copy was
//! lost is gone. A directory's is back as it was when it was lent. So is any name whose last change was lost.

use crate::messages::FileMessage;
use crate::tables::{Files, Key, Loan};
use tablestack_engine::Txn;
use tablestack_protocol::PartitionId;
use tablestack_protocol::files::Node;
use tablestack_protocol::planted::Bug;

impl Files {
    pub(super) fn end_sharing(&mut self, txn: &mut Txn) {
        self.refuse_all_calls(txn);
        self.inodes_made = txn.repair.leap(self.inodes_made);
        if !Bug::SkipRecount.is_planted() {
            self.lent = Default::default();
        }
        (self.readers, self.roll_calls, self.passed_on) = Default::default();
        (self.held_up, self.held_up_askers) = Default::default();
        (self.walked, self.older_names) = Default::default();
        self.names.drop_copies(|last_walk| txn.repair.leap(last_walk));
    }

    /// Takes a message from before the repair, or a loan that comes back. Only names and deletions still matter.
    pub(crate) fn salvage(&mut self, txn: &mut Txn, from: PartitionId, message: FileMessage) {
        if let FileMessage::Return(key, _) = &message {
            self.lent_directories.remove(key);
        }
        match message {
            FileMessage::Return(key, Some(node)) => self.take_back(txn, from, key, node),
            // The repair frees the directory's rows, but must not take it for one that has lost its name.
            FileMessage::Purge(directory) => self.begin_purge(txn, directory),
            other => {
                if let Some((key, node)) = other.into_moving_node() {
                    txn.send(from, &FileMessage::Return(key, Some(node)));
                }
            }
        }
    }

    /// The home would take the return of a shared loan for the deletion of a directory that it still believes lent.
    pub(super) fn end_loan_in_repair(&mut self, txn: &mut Txn, key: &Key) {
        let is_shared = self.names.loans().get(key).and_then(Loan::held).is_some_and(|held| !held.exclusive);
        match is_shared && txn.format().has::<15>() {
            true => _ = self.names.write_loan(key, None),
            false => self.end_loan(txn, key),
        }
    }

    /// All loans have come back by now, so the borrower or this partition has lost the row.
    pub(super) fn put_back_directory(&mut self, key: Key, node: Node) {
        self.lent_directories.remove(&key);
        if !self.names.entries().contains(&key) {
            self.names.write(&key, Some(node));
        }
    }

    /// If the name is here too, one of the two partitions has gone back in time. The other has the later copy.
    fn take_back(&mut self, txn: &Txn, borrower: PartitionId, key: Key, node: Node) {
        if !txn.repair.is_ahead_of(borrower) || !self.names.entries().contains(&key) {
            self.names.write(&key, Some(node));
        }
    }

    /// Only a replica that has run the entry itself has these lists, so they must not outlast the entry.
    pub(crate) fn drop_scratch(&mut self) {
        (self.touched, self.unsettled, self.woken, self.answered) = Default::default();
    }

    /// Tasks may still wait for their inputs, if no job was cancelled. Their requests were dropped, so they ask again.
    pub(super) fn resume_sharing(&mut self) {
        self.walked = Default::default();
        self.ask_again();
    }

    /// Looks again at all that waits, after a repair or an upgrade has dropped some of what it waited for.
    pub(crate) fn ask_again(&mut self) {
        self.touched = self.lock_requests.iter().map(|((key, _), _)| key.clone()).collect();
        let asked_for = self.lent.iter().filter(|(_, lent)| !lent.requests.is_empty());
        self.touched.extend(asked_for.map(|(key, _)| key.clone()));
        self.give_up_walks();
    }
}
