//! Freeing what a deleted directory held.
//!
//! Deleting a directory removes one row, after which no path reaches the rest. The rows below it are freed a few at a
//! time, on whichever partitions have them.

use crate::messages::{FileMessage, Gone};
use crate::tables::{Files, Key, in_directory};
use std::sync::Arc;
use tablestack_engine::Txn;
use tablestack_engine::streams::chores::ROWS_A_CHORE;
use tablestack_protocol::Inode;
use tablestack_protocol::files::{Node, Spread};

/// Frees a node that no longer has a name.
pub(crate) fn destroy(txn: &mut Txn, node: Node) {
    if node.is_traced() && txn.format().has::<14>() {
        txn.send(node.inode.maker(), &Gone(node.inode));
    }
    match node.content {
        Some(content) => txn.free([content]),
        None => txn.send(node.inode.maker(), &FileMessage::Purge(node.inode)),
    }
}

impl Files {
    /// Removes the rows about a directory as a whole, and returns its spread.
    pub(crate) fn forget_directory(&mut self, directory: Inode) -> Option<Arc<Spread>> {
        self.visits.remove(&directory);
        self.directory_times.remove(&directory);
        self.roll_calls.remove(&directory);
        self.drop_spread(directory)
    }

    pub(crate) fn begin_purge(&mut self, txn: &mut Txn, directory: Inode) {
        let here = txn.here();
        if let Some(spread) = self.forget_directory(directory) {
            for &partition in spread.over.iter().filter(|&&other| directory.maker() == here && other != here)
            {
                txn.send(partition, &FileMessage::Purge(directory));
            }
            // The directory's names now have their home at its maker. If that is this partition, no loan will come to
            // wake the transactions that wait for them.
            self.touch_lock_requests_in(directory);
        }
        txn.put_off(&FileMessage::ContinuePurge(directory));
    }

    pub(crate) fn continue_purge(&mut self, txn: &mut Txn, directory: Inode) {
        let first = Key::first_in(directory);
        let nodes = self.names.remove_some(directory, ROWS_A_CHORE);
        txn.spend(nodes.len());
        nodes.into_iter().for_each(|node| destroy(txn, node));
        // A writer may have been parked in this entry, for the readers of a name that has now gone.
        self.touch_lock_requests_in(directory);

        if in_directory(self.names.entries(), &first).next().is_some() {
            return txn.put_off(&FileMessage::ContinuePurge(directory));
        }
        let lent_names: Vec<_> = in_directory(&self.lent, &first).map(|(key, _)| key.clone()).collect();
        for key in &lent_names {
            if let Some(lent) = self.lent.get_mut(key) {
                lent.purged = true;
            }
        }
    }
}
