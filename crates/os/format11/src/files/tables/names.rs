//! The names that a partition can use, and the one path by which they change.
//!
//! A name is at hand in one of four ways: it is at home here, it is borrowed, a task has a copy under a read lock, or
//! there is a second-hand copy.
//! The path cache must hear whenever such a name changes or leaves. So those four tables are
//! private to this module, and each function that writes one tells the cache.

use super::key::{Key, TxnTimestamp};
use super::loans::{Held, Loan, LoanState, ReadLock, SecondHand};
use super::path_cache::PathCache;
use crate::protocol::files::Node;
use crate::protocol::{Inode, PartitionId};
use std::mem;
use tablestack_tables::{FrozenTables, Tree};

#[derive(Clone, Default, FrozenTables)]
pub struct Names {
    /// The files and directories whose home the partition is, except those that are lent exclusively.
    #[table]
    entries: Tree<Key, Node>,
    /// The names that the partition has borrowed, or has asked for.
    #[table]
    loans: Tree<Key, Loan>,
    /// The read locks that the partition holds on directories elsewhere.
    #[table]
    #[dropped]
    read_locks: Tree<(Inode, PartitionId), ReadLock>,
    /// The names of directories at the top that the partition has from their makers, while their home seems down.
    #[table]
    second_hand: Tree<Key, SecondHand>,
    #[scratch]
    cache: PathCache,
}

impl Names {
    pub fn entries(&self) -> &Tree<Key, Node> {
        &self.entries
    }

    pub fn loans(&self) -> &Tree<Key, Loan> {
        &self.loans
    }

    pub fn read_locks(&self) -> &Tree<(Inode, PartitionId), ReadLock> {
        &self.read_locks
    }

    pub fn second_hand(&self) -> &Tree<Key, SecondHand> {
        &self.second_hand
    }

    /// Sets or removes a second-hand copy, and returns the one before.
    pub(crate) fn write_second_hand(&mut self, key: &Key, copy: Option<SecondHand>) -> Option<SecondHand> {
        let before = match copy {
            Some(copy) => self.second_hand.insert(key.clone(), copy),
            None => self.second_hand.remove(key),
        };
        before.inspect(|_| self.cache.invalidate(key))
    }

    /// Sets or removes a name that is at home here, and returns its node before.
    pub fn write(&mut self, key: &Key, node: Option<Node>) -> Option<Node> {
        let before = match node {
            Some(node) => self.entries.insert(key.clone(), node),
            None => self.entries.remove(key),
        };
        before.inspect(|_| self.cache.invalidate(key))
    }

    /// Removes up to `count` of a directory's names that are at home here, and returns their nodes.
    pub(crate) fn remove_some(&mut self, directory: Inode, count: usize) -> Vec<Node> {
        let (mut seen, mut nodes) = (0, Vec::new());
        let is_wanted = |key: &Key| {
            seen += 1;
            key.directory == directory && seen <= count
        };
        self.entries.drain_from(&Key::first_in(directory), is_wanted, |key, node| {
            self.cache.invalidate(&key);
            nodes.push(node);
        });
        nodes
    }

    /// Sets or removes a name that is borrowed. Returns `None` if it is not held.
    pub(crate) fn write_borrowed(&mut self, key: &Key, node: Option<Node>) -> Option<()> {
        if mem::replace(&mut self.held(key)?.node, node).is_some() {
            self.cache.invalidate(key);
        }
        Some(())
    }

    /// Sets or removes the row of a loan, and returns the row before.
    pub(crate) fn write_loan(&mut self, key: &Key, loan: Option<Loan>) -> Option<Loan> {
        let before = match loan {
            Some(loan) => self.loans.insert(key.clone(), loan),
            None => self.loans.remove(key),
        };
        // A loan is used in place of a second-hand copy, and its uses must be noted.
        if before.as_ref().and_then(Loan::held).is_some_and(|held| held.node.is_some())
            || self.second_hand.contains(key)
        {
            self.cache.invalidate(key);
        }
        before
    }

    /// Counts a loan as used at this tick, if it is held.
    pub(crate) fn use_loan(&mut self, key: &Key, tick: u64) {
        if let Some(held) = self.held(key) {
            held.used = tick;
            held.is_reused = true;
        }
    }

    /// Notes that the lender wants a loan back. Returns whether it is held.
    pub(crate) fn recall_loan(&mut self, key: &Key, timestamp: TxnTimestamp) -> bool {
        let Some(held) = self.held(key) else { return false };
        held.recalled = Some(held.recalled.map_or(timestamp, |earlier| earlier.min(timestamp)));
        true
    }

    /// Sets or removes a read lock, and returns whether there was one before.
    pub(crate) fn write_read_lock(
        &mut self,
        directory: Inode,
        home: PartitionId,
        lock: Option<ReadLock>,
    ) -> bool {
        let before = match lock {
            Some(lock) => self.read_locks.insert((directory, home), lock),
            None => self.read_locks.remove(&(directory, home)),
        };
        if before.is_some_and(|before| lock.is_none_or(|lock| lock.serial != before.serial)) {
            self.cache.invalidate(&Key::first_in(directory));
        }
        before.is_some()
    }

    pub(crate) fn cache(&self) -> &PathCache {
        &self.cache
    }

    /// Names have ceased to be at hand, though no row has changed.
    pub(crate) fn empty_cache(&mut self) {
        self.cache = self.cache.clone();
    }

    /// A plan fills the cache while it reads the tables. It takes the cache out for so long, and writes no name.
    pub(crate) fn swap_cache(&mut self, cache: PathCache) -> PathCache {
        mem::replace(&mut self.cache, cache)
    }

    fn held(&mut self, key: &Key) -> Option<&mut Held> {
        match &mut self.loans.get_mut(key)?.state {
            LoanState::Held(held) => Some(held),
            LoanState::Asked(_) => None,
        }
    }
}
