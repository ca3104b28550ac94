//! Freeing what a deleted directory held.
//!
//! Deleting a directory removes one row, after which no path reaches the rest. The rows below it are freed a few at a
//! time, on whichever partitions have them.
//!
//! That fails after an unsafe recovery which has lost what others had acted on. A directory that was [moved](super::moved)
//! before it may have two names, and one that was deleted before it may have its name again. Such a directory is *spared*:
//! its rows stay, though perhaps no path reaches them. The news of a move may be late, or lost too. So a
//! maker also spares every directory that it had when it heard of the loss.

use crate::messages::FileMessage;
use crate::tables::{Files, Key, TxnTimestamp, in_directory};
use tablestack_engine::Txn;
use tablestack_protocol::files::Node;
use tablestack_protocol::{Inode, Time};

const NAMES_A_STEP: usize = 1024;

/// Frees a node that no longer has a name.
pub(crate) fn destroy(txn: &mut Txn, node: Node) {
    match node.content {
        Some(content) => txn.free([content]),
        None => txn.send(node.inode.maker(), &FileMessage::Purge(node.inode)),
    }
}

/// After an unsafe recovery, a path may still reach a deleted directory. Its loans then cannot be left to fall idle.
pub(super) fn may_have_two_names(txn: &Txn) -> bool {
    txn.content.is_miscounted()
}

/// Whether a directory was there when its maker's latest inode had that serial number.
fn is_made_by(directory: Inode, serial: u64) -> bool {
    directory <= Inode::new(directory.maker(), serial)
}

impl Files {
    /// Whether an unsafe recovery since that time has yet to show what it has lost, or the others have yet to repeat their
    /// moves. The first may last for ever, if another unsafe recovery has lost an answer.
    pub(super) fn is_in_doubt_since(&self, txn: &Txn, time: Time) -> bool {
        txn.content.is_in_doubt_since(time) || !self.asked_for_spreads.is_empty()
    }

    /// When a directory first lost a name, by a move or by the deletion whose purge was asked for at that time.
    fn first_unnamed(&self, directory: Inode, asked_at: Time) -> Time {
        self.moved.get(&directory).map_or(asked_at, |moved| moved.at.min(asked_at))
    }

    /// Notes which directories are older than the news of an unsafe recovery. That news comes ahead of any purge by a name
    /// that has come back.
    pub(crate) fn note_losses(&mut self, txn: &Txn) {
        let (loss, doubts) = (txn.content.miscounted_at(), txn.content.doubts_raised());
        if loss > self.loss_noted {
            (self.loss_noted, self.spared_through) = (loss, self.inodes_made);
        }
        if doubts > self.doubts_noted {
            (self.doubts_noted, self.put_off_through) = (doubts, self.inodes_made);
        }
    }

    fn must_wait(&self, txn: &Txn, directory: Inode, asked_at: Time) -> bool {
        self.is_in_doubt_since(txn, self.first_unnamed(directory, asked_at))
            || is_made_by(directory, self.put_off_through) && txn.content.is_in_doubt()
    }

    /// Spares the directory, or puts off a step of its purge. Returns whether it did either.
    pub(super) fn holds_back_purge(&mut self, txn: &Txn, directory: Inode, asked_at: Time) -> bool {
        if directory.maker() != txn.here() {
            return false;
        }
        self.note_losses(txn);
        let since = self.first_unnamed(directory, asked_at);
        if txn.content.is_miscounted_since(since) || is_made_by(directory, self.spared_through) {
            return true;
        }
        let is_in_doubt = self.must_wait(txn, directory, asked_at);
        if is_in_doubt {
            self.put_off_purges.get_or_insert_with(&directory, || asked_at);
        }
        is_in_doubt
    }

    pub(crate) fn resume_purges(&mut self, txn: &mut Txn) {
        let is_due = |&(directory, asked_at): &(Inode, Time)| !self.must_wait(txn, directory, asked_at);
        let due = Vec::from_iter(self.put_off_purges.iter().copied().filter(is_due).take(NAMES_A_STEP));
        for (directory, asked_at) in due {
            self.put_off_purges.remove(&directory);
            if !self.holds_back_purge(txn, directory, asked_at) {
                self.begin_purge(txn, directory);
            }
        }
    }

    pub(crate) fn begin_purge(&mut self, txn: &mut Txn, directory: Inode) {
        let here = txn.here();
        self.visits.remove(&directory);
        self.directory_times.remove(&directory);
        self.roll_calls.remove(&directory);
        self.forget_move(txn, directory);
        if let Some(spread) = self.spreads.remove(&directory) {
            for &partition in spread.over.iter().filter(|&&other| directory.maker() == here && other != here)
            {
                txn.send(partition, &FileMessage::Purge(directory));
            }
            // The directory's names now have their home at its maker. If that is this partition, no loan will come to
            // wake the transactions that wait for them.
            self.touch_lock_requests_in(directory);
        }
        txn.send(here, &FileMessage::ContinuePurge(directory));
    }

    /// A directory that was deleted in the time that a partition has lost may have its name again.
    pub(super) fn recall_purged(&mut self, txn: &mut Txn) {
        let purged = self.lent.iter().filter(|(_, lent)| lent.purged);
        for key in Vec::from_iter(purged.map(|(key, _)| key.clone())) {
            self.recall(txn, &key, TxnTimestamp::default());
        }
    }

    pub(crate) fn continue_purge(&mut self, txn: &mut Txn, directory: Inode) {
        let first = Key::first_in(directory);
        let nodes = self.names.remove_some(directory, NAMES_A_STEP);
        txn.spend(nodes.len());
        nodes.into_iter().for_each(|node| destroy(txn, node));

        if in_directory(self.names.entries(), &first).next().is_some() {
            return txn.send(txn.here(), &FileMessage::ContinuePurge(directory));
        }
        let lent_names: Vec<_> = in_directory(&self.lent, &first).map(|(key, _)| key.clone()).collect();
        for key in &lent_names {
            if let Some(lent) = self.lent.get_mut(key) {
                lent.purged = true;
            }
        }
        self.forget_read_lock(directory);
        if may_have_two_names(txn) {
            lent_names.iter().for_each(|key| self.recall(txn, key, TxnTimestamp::default()));
        }
    }
}
