//! The walk from the root, which leaves each directory exactly one name.
//!
//! A move changes two rows, and an unsafe recovery may undo either. The directory then has both names, or none.
//!
//! The walk *claims* each directory that it finds, at the directory's maker. The maker accepts one claim, and the walk
//! goes on below. Every accepted name lies in a directory that was reached before, so the names form a tree.
//!
//! A directory should keep its newest name. But after two moves that name may lie inside the directory itself. So claims
//! by older names are set aside, and are tried once the newest names lead no further.

use super::{CYCLES, RepairMessage, WALK};
use crate::tables::{Files, Key, Walked, in_directory};
use smol_str::{ToSmolStr, format_smolstr};
use tablestack_engine::Txn;
use tablestack_engine::repair::step_of;
use tablestack_protocol::files::{Mark, Node};
use tablestack_protocol::repair::Phase;
use tablestack_protocol::teams::RESCUED;
use tablestack_protocol::{Inode, Time};

/// When a directory got this name. A directory that was never moved has had its name since the start of time.
fn named_at(node: &Node) -> Time {
    node.moved_at().unwrap_or_default()
}

pub(super) fn tell_maker(txn: &mut Txn, node: &Node) {
    if node.is_directory() {
        txn.send(node.inode.maker(), &RepairMessage::Named(node.inode, named_at(node)));
    }
}

impl Files {
    pub(super) fn is_reached(&self, directory: Inode) -> bool {
        self.walked.get(&directory).is_some_and(|walked| walked.is_reached)
    }

    pub(super) fn on_named(&mut self, directory: Inode, at: Time) {
        let walked = self.walked.get_or_insert_with(&directory, Walked::default);
        walked.last_moved_at = walked.last_moved_at.max(at);
    }

    /// The directory was made here, and now has its name. The walk goes on at each home of its names.
    pub(super) fn reach(&mut self, txn: &mut Txn, directory: Inode) {
        self.walked.get_or_insert_with(&directory, Walked::default).is_reached = true;
        // The maker may have lost the directory's making, or the name's home may have lost its deletion.
        if !self.knows(directory) {
            self.visits.insert(directory, 0);
        }
        let here = [txn.here()];
        for &home in self.spread_of(directory).map_or(&here[..], |spread| &spread.over) {
            txn.send(home, &RepairMessage::Visit(Key::first_in(directory)));
        }
    }

    pub(super) fn visit(&mut self, txn: &mut Txn, from: Key) {
        self.walked.get_or_insert_with(&from.directory, Walked::default).is_reached = true;
        let (names, next) = step_of(in_directory(self.names.entries(), &from));
        txn.spend(names.len());
        for (key, node) in names.into_iter().filter(|(_, node)| node.is_directory()) {
            txn.send(node.inode.maker(), &RepairMessage::Claim(node.inode, key, named_at(&node)));
        }
        next.into_iter().for_each(|from| txn.send(txn.here(), &RepairMessage::Visit(from)));
    }

    pub(super) fn on_claim(&mut self, txn: &mut Txn, directory: Inode, key: Key, at: Time) {
        let walked = self.walked.get(&directory).copied().unwrap_or_default();
        if walked.is_reached {
            txn.send(self.home(&key), &RepairMessage::DropName(key));
        } else if at < walked.last_moved_at && txn.repair.phase() == Some(WALK) {
            self.older_names.insert(key, directory);
        } else {
            self.reach(txn, directory);
        }
    }

    pub(super) fn settle_older_name(&mut self, txn: &mut Txn, directory: Inode, key: Key) {
        self.older_names.remove(&key);
        self.on_claim(txn, directory, key, Time::default());
    }

    pub(super) fn drop_name(&mut self, txn: &mut Txn, key: Key) {
        if let Some(node) = self.names.write(&key, None) {
            txn.findings().names_dropped += 1;
            let detail = format_smolstr!("{} in directory {}", key.name, key.directory);
            txn.log_event("name_dropped", node.inode.to_smolstr(), detail);
        }
    }

    /// The directory was made here, and its deletion has not been heard of. If the walk has not reached it, then:
    ///
    /// - it has no name, because the name was lost. It is rescued, unless it is empty.
    /// - it has been moved, and may be part of a cycle of moved directories. It is rescued a phase later, unless it has
    ///   turned out to lie in a rescued directory.
    /// - it lies where it was made, and shares the fate of its parent, which is deleted or rescued.
    ///
    /// Without a fresh loss, such a directory is one that a client deleted and an earlier release kept.
    pub(super) fn rescue_if_lost(&mut self, txn: &mut Txn, phase: Phase, directory: Inode) {
        let walked = self.walked.get(&directory);
        let is_lost =
            walked.is_none_or(|it| phase == CYCLES && !it.is_reached && it.last_moved_at > Time::default());
        let may_have_names = self.has_spread(directory)
            || in_directory(self.names.entries(), &Key::first_in(directory)).next().is_some();
        if is_lost && may_have_names && txn.repair.follows_loss() {
            let key = Key { directory: Inode::ROOT, name: format_smolstr!("{RESCUED}{directory}") };
            let (created_at, mark) = (txn.stamp().date(), Mark::Moved(txn.now()));
            let node = Node { inode: directory, content: None, created_at, mark };
            txn.send(self.home(&key), &RepairMessage::Rescued(key, node));
            self.reach(txn, directory);
        }
    }

    pub(super) fn on_rescued(&mut self, txn: &mut Txn, mut key: Key, node: Node) {
        if self.names.entries().contains(&key) {
            key.name = format_smolstr!("{}+", key.name);
            return txn.send(self.home(&key), &RepairMessage::Rescued(key, node));
        }
        txn.findings().directories_rescued += 1;
        txn.log_event("directory_rescued", node.inode.to_smolstr(), format_smolstr!("/{}", key.name));
        self.names.write(&key, Some(node));
    }
}
