//! What a [plan](super::plan) comes to, and making it so.

use super::{Key, Witness};
use crate::Kernel;
use hashbrown::HashTable;
use smallvec::SmallVec;
use std::mem;
use tablestack_protocol::Inode;
use tablestack_protocol::files::Node;

/// A plan that can be applied, as long as nothing else has happened since it was made.
#[derive(Default)]
pub(crate) struct Changes {
    pub(super) rows: Rows,
    pub(super) deleted: Vec<Node>,
    pub(super) inodes_made: u64,
    pub(super) directories_made: SmallVec<[Inode; 2]>,
    pub(super) loans_used: SmallVec<[Key; 2]>,
    pub(super) answers: Vec<Option<Node>>,
    pub(super) witness: Witness,
}

impl Changes {
    /// The names that it gives to files.
    pub fn files(&self) -> impl Iterator<Item = &Key> {
        let files =
            self.rows.list.iter().filter(|(_, node)| node.as_ref().is_some_and(|it| !it.is_directory()));
        files.map(|(key, _)| key)
    }
}

/// Changed rows, in the order of their first change. There are mostly a few, and then they need no index.
#[derive(Default)]
pub(super) struct Rows {
    list: SmallVec<[(Key, Option<Node>); 4]>,
    /// Part of each key's hash, so that growing reads no row, and its position.
    index: HashTable<(u32, u32)>,
}

impl Rows {
    const UNINDEXED: usize = 16;

    fn position(&self, key: &Key) -> Option<usize> {
        let unindexed = self.list.iter().take(Self::UNINDEXED).position(|(other, _)| other == key);
        if unindexed.is_some() || self.index.is_empty() {
            return unindexed;
        }
        let hash = key.hash() as u32;
        let is_it = |&(other, position): &(u32, u32)| other == hash && self.list[position as usize].0 == *key;
        self.index.find(widen(hash), is_it).map(|&(_, position)| position as usize)
    }

    pub fn get(&self, key: &Key) -> Option<&Option<Node>> {
        self.position(key).map(|position| &self.list[position].1)
    }

    pub fn insert(&mut self, key: Key, node: Option<Node>) {
        if let Some(position) = self.position(&key) {
            self.list[position].1 = node;
            return;
        }
        if self.list.len() >= Self::UNINDEXED {
            let hash = key.hash() as u32;
            self.index.insert_unique(widen(hash), (hash, self.list.len() as u32), |&(hash, _)| widen(hash));
        }
        self.list.push((key, node));
    }
}

/// The table uses both ends of a hash.
fn widen(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

pub(crate) struct Applied {
    /// One for each `Stat`, `Peek` and `Watch`.
    pub answers: Vec<Option<Node>>,
    /// Whether it changed a name whose home is elsewhere.
    pub remote: bool,
    /// The names that its reads relied on.
    pub witness: Witness,
}

impl Kernel {
    pub(crate) fn apply(&mut self, changes: Changes) -> Applied {
        let files = &mut self.files;
        let mut remote = false;
        files.inodes_made = changes.inodes_made;
        for directory in changes.directories_made {
            files.visits.insert(directory, 0);
        }
        for (key, node) in changes.rows.list {
            let at_home = files.home(&key) == self.partition;
            remote |= !at_home;
            let before = match node {
                _ if !at_home => files.held_mut(&key).and_then(|held| mem::replace(&mut held.node, node)),
                Some(node) => files.entries.insert(key.clone(), node),
                None => files.entries.remove(&key),
            };
            if before.is_some() {
                self.shortcuts.disturb(&key);
            }
        }
        for key in &changes.loans_used {
            if let Some(held) = files.held_mut(key) {
                held.used = self.ticks;
            }
        }
        changes.deleted.into_iter().for_each(|node| self.destroy(node));
        Applied { answers: changes.answers, remote, witness: changes.witness }
    }
}
