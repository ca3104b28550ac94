//! After an unsafe recovery, a partition may have forgotten that a directory of its own has spread.
//!
//! It would then make, lend or deny a name that has its home elsewhere. So it uses no name of a directory that is not
//! known to have spread, until each other work partition has repeated the spreads that it knows. Those then hold as they
//! were first made.

use crate::engine::Txn;
use crate::files::messages::FileMessage;
use crate::files::tables::{Files, Key, in_directory};
use crate::protocol::cluster::PartitionKind;
use crate::protocol::files::Node;
use crate::protocol::{Inode, PartitionId};
use std::mem;

impl Files {
    pub(super) fn ask_for_spreads(&mut self, txn: &mut Txn) {
        if !txn.is_kind(txn.here(), PartitionKind::Work) {
            return;
        }
        self.asked_for_spreads = txn.other_work_partitions().collect();
        self.roll_calls = Default::default();
        self.names.empty_cache();
        // Another that was recovered may have asked in the lost time, and takes the news of this recovery for the answer.
        self.asked_for_spreads.iter().for_each(|&other| self.repeat_spreads(txn, other));
    }

    pub(super) fn on_spreads_repeated(&mut self, txn: &mut Txn, by: PartitionId) {
        if !self.asked_for_spreads.remove(&by) || !self.asked_for_spreads.is_empty() {
            return;
        }
        for (directory, spread) in mem::take(&mut self.recalled_spreads).iter() {
            self.spread(txn, *directory, spread.staying.clone());
            self.hand_over_strays(txn, *directory);
        }
        self.touched.extend(self.lent.iter().map(|(key, _)| key.clone()));
        self.touched.extend(self.lock_requests.iter().map(|((key, _), _)| key.clone()));
    }

    /// Such names were deleted or moved before the directory spread, and have come back. Those who have asked for one hear
    /// of the spread, and ask again.
    fn hand_over_strays(&mut self, txn: &mut Txn, directory: Inode) {
        let first = Key::first_in(directory);
        let names = in_directory(self.names.entries(), &first).map(|(key, _)| key);
        let keys = names.chain(in_directory(&self.lent, &first).map(|(key, _)| key));
        for key in Vec::from_iter(keys.filter(|key| self.home(key) != txn.here()).cloned()) {
            self.lent.remove(&key);
            if let Some(node) = self.names.write(&key, None) {
                txn.send(self.home(&key), &FileMessage::HandOver(key, node));
            }
        }
    }

    /// A name that has been made here since is the later one.
    pub(super) fn on_hand_over(&mut self, key: Key, node: Node) {
        if !self.names.entries().contains(&key) && !self.is_contested(&key) {
            self.names.write(&key, Some(node));
        }
    }
}
