//! The names that a partition can use, and the one path by which they change.
//!
//! A name is at hand in one of four ways: it is at home here, it is borrowed, it lies on a task's trail, or
//! there is a second-hand copy.
//! The [path cache](super::path_cache) must hear whenever such a name changes or leaves. So those tables are
//! private to this module, and each function that writes one tells the cache.

use super::key::{Key, TxnTimestamp};
use super::loans::{Held, Loan, LoanState, SecondHand};
use super::path_cache::PathCache;
use std::mem;
use tablestack_protocol::Inode;
use tablestack_protocol::files::Node;
use tablestack_tables::{Tables, Tree};

/// The counters of the walks by which the partition's tasks find paths.
#[derive(Clone, Default, Tables)]
#[variables(name = "walks")]
pub struct Names {
    /// The files and directories whose home the partition is, except those that are lent exclusively.
    #[table(name = "names", key(..))]
    entries: Tree<Key, Node>,
    /// The names that the partition has borrowed, or has asked for.
    #[table(key(..))]
    loans: Tree<Key, Loan>,
    /// The nodes for whose names the partition's walks no longer hold, up to the walk with this serial number.
    #[table(name = "revoked_names", key(inode), value(last_walk))]
    #[since(12)]
    revoked: Tree<Inode, u64>,
    /// The names of directories at the top that the partition has from their makers, while their home seems down.
    #[table(name = "second_hand_names", key(..))]
    second_hand: Tree<Key, SecondHand>,
    /// The serial number of the partition's latest walk.
    #[since(12)]
    last_walk: u64,
    /// The walks up to this one no longer hold.
    #[since(12)]
    last_expired: u64,
    /// Where the search for revocations that no longer matter goes on.
    #[since(12)]
    next_revocation: Inode,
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

    pub(crate) fn revoked(&self) -> &Tree<Inode, u64> {
        &self.revoked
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

    /// Returns the serial number of a new walk.
    pub(crate) fn count_walk(&mut self) -> u64 {
        self.last_walk = self.last_walk.saturating_add(1);
        self.last_walk
    }

    pub(crate) fn next_walk(&self) -> u64 {
        self.last_walk.saturating_add(1)
    }

    pub(crate) fn has_expired(&self, walk: u64) -> bool {
        walk <= self.last_expired
    }

    /// Whether this node still has the name under which a walk found it, and was noted as its reader.
    pub fn still_holds(&self, inode: Inode, walk: u64) -> bool {
        !self.has_expired(walk) && self.revoked.get(&inode).is_none_or(|&last| last < walk)
    }

    /// This covers the walks that are still under way, since their answers come on other streams than a revocation.
    pub(crate) fn revoke(&mut self, inode: Inode) {
        self.revoked.insert(inode, self.last_walk);
        self.cache.invalidate_walks_to(inode);
    }

    pub(crate) fn expire_walks(&mut self, last: u64) {
        self.last_expired = self.last_expired.max(last);
        self.last_walk = self.last_walk.max(last);
    }

    /// Looks at up to `most` revocations, and drops those whose walks have all expired.
    pub(crate) fn drop_old_revocations(&mut self, most: usize) {
        let mut rows = self.revoked.iter_from(&self.next_revocation);
        let reviewed = rows.by_ref().take((self.revoked.len() / 16).clamp(most / 32, most));
        let old = Vec::from_iter(reviewed.filter(|&&(_, last)| self.has_expired(last)).map(|row| row.0));
        self.next_revocation = rows.map(|row| row.0).next().unwrap_or_default();
        old.iter().for_each(|inode| _ = self.revoked.remove(inode));
    }

    pub(crate) fn cache(&self) -> &PathCache {
        &self.cache
    }

    /// Gives up all walks and second-hand copies, without telling anybody. `leap` skips the serial numbers that may be in use.
    pub(crate) fn drop_copies(&mut self, leap: impl FnOnce(u64) -> u64) {
        self.expire_walks(leap(self.last_walk));
        (self.revoked, self.second_hand) = Default::default();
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
