//! Which directories have been moved, so that an unsafe recovery may have left them two names.
//!
//! A directory's maker decides whether it is purged, and may itself be what has lost the move. So a moved
//! directory's node is marked, each partition that the node comes to remembers that and tells the maker, and it tells
//! again after an unsafe recovery of either. Whoever has the new name thus knows of the move.

use crate::engine::Txn;
use crate::files::messages::FileMessage;
use crate::files::tables::{Files, Moved};
use crate::protocol::{Inode, PartitionId, Time};

impl Files {
    /// This partition has moved a directory, or has been sent the node of one that was moved `at` that time.
    pub(crate) fn note_move(&mut self, txn: &mut Txn, directory: Inode, at: Time) {
        if self.moved.get(&directory).is_some_and(|known| known.at <= at) {
            return;
        }
        self.moved.get_or_insert_with(&directory, Moved::default).at = at;
        if directory.maker() != txn.here() {
            txn.send(directory.maker(), &FileMessage::Moved(directory, at));
        }
    }

    pub(super) fn on_moved(&mut self, txn: &mut Txn, from: PartitionId, directory: Inode, at: Time) {
        // The purge can overtake this news. But a directory that was made in the lost time is unknown too.
        let is_known = self.visits.contains(&directory) || self.spreads.contains(&directory);
        if !is_known && !self.is_in_doubt_since(txn, at) && !txn.content.is_miscounted_since(at) {
            return txn.send(from, &FileMessage::ForgetMove(directory));
        }
        self.note_move(txn, directory, at);
        if let Some(moved) = self.moved.get_mut(&directory).filter(|moved| !moved.known_by.contains(&from)) {
            moved.known_by.push(from);
        }
    }

    /// An unsafe recovery may have lost what this partition has told a maker.
    pub(super) fn repeat_moves(&self, txn: &mut Txn, maker: PartitionId) {
        let made_there = self.moved.iter_from(&Inode::new(maker, 0));
        for (directory, moved) in made_there.take_while(|(directory, _)| directory.maker() == maker) {
            txn.send(maker, &FileMessage::Moved(*directory, moved.at));
        }
    }

    /// The directory is being purged.
    pub(super) fn forget_move(&mut self, txn: &mut Txn, directory: Inode) {
        for other in self.moved.remove(&directory).into_iter().flat_map(|moved| moved.known_by) {
            txn.send(other, &FileMessage::ForgetMove(directory));
        }
    }
}
