//! The namespace, and how partitions share it.
//!
//! A name is a row keyed by (directory, name), so moving a directory changes two rows. The row's
//! *home* is the partition that made the directory, unless that has [spread](spread).
//!
//! A transaction runs on one partition, at one instant: it is [planned](plan) against the rows at hand,
//! and applied if they were enough. Otherwise it is [parked](parked) with a claim on each row that it
//! missed. Its partition [borrows](borrow) those, their homes [lend](lend) them, and it is planned again.
//!
//! A row is at any moment either readable on several partitions or writable on one, like a cache line,
//! which makes transactions serializable. They resolve every path from the root, so a move has its
//! destination's ancestors at hand, and two moves can never make a loop. When two transactions want
//! one row the older gets it, and the younger has nothing to undo.
//!
//! A loan is too dear for a file that one task reads once. That task gets a [copy](copies) instead, and
//! a [seal](seals) on the whole directory keeps it true. Names that many tasks are about to read are lent [ahead](ahead).

mod ahead;
mod borrow;
mod changes;
mod copies;
mod lend;
mod parked;
mod plan;
mod purge;
mod recent;
mod recount;
mod seals;
mod shortcuts;
mod spread;
mod transact;

pub use borrow::{Held, Loan, LoanState};
pub use copies::{Asker, FileCopy, Input};
pub use lend::Lent;
pub use parked::{Claim, Parked, Purpose};
pub(crate) use plan::{Plan, Stop};
pub use seals::{Seal, Sealed};
pub(crate) use shortcuts::{Shortcuts, Witness};

use recent::Recent;
use serde::{Deserialize, Serialize};
use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::sync::Arc;
use tablestack_protocol::files::{Node, Spread};
use tablestack_protocol::planted::Bug;
use tablestack_protocol::{Inode, Name, PartitionId, Time};
use tablestack_tables::Tree;
use xxhash_rust::xxh3::xxh3_64_with_seed;

#[derive(Clone, Default, Serialize)]
pub struct Files {
    /// The names whose home this is, except those that are lent exclusively.
    pub entries: Tree<Key, Node>,
    /// The names whose home this is, and that others hold or have asked for.
    pub lent: Tree<Key, Lent>,
    /// The names that this partition holds or has asked for.
    pub loans: Tree<Key, Loan>,
    /// The directories of whose files others have copies, or had.
    pub sealed: Tree<Inode, Sealed>,
    /// The seals that this partition holds, by directory and home.
    pub seals: Tree<(Inode, PartitionId), Seal>,
    pub parked: Tree<Age, Parked>,
    pub claims: Tree<(Key, Age), Claim>,
    pub spreads: Tree<Inode, Arc<Spread>>,
    /// Each directory that was made here, until it spreads or is purged, with how many new names other
    /// partitions have borrowed in it.
    pub visits: Tree<Inode, u32>,
    /// The partitions whose answer to a [recount](recount) is awaited.
    recounting: BTreeSet<PartitionId>,
    inodes_made: u64,
    transactions_parked: u64,
    seals_received: u64,
    /// The names that were looked up, and the directories that were lent ahead, with their readers.
    looked_up: Recent,
    lent_ahead: Recent,
    /// Where the search for idle loans goes on.
    next_to_review: Key,
    /// The keys whose loans changed in this entry, which may have brought their rows to hand.
    #[serde(skip)]
    touched: Vec<Key>,
    /// The other keys that it must settle.
    #[serde(skip)]
    unsettled: Vec<Key>,
}

tablestack_tables::persist!(Files {
    values: recounting, inodes_made, transactions_parked, seals_received, looked_up, lent_ahead, next_to_review;
    tables: entries, lent, loans, sealed, seals, parked, claims, spreads, visits;
    scratch: touched, unsettled
});

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Key {
    pub directory: Inode,
    pub name: Name,
}

/// By directory, then bytewise. Most names are short, and for those a loop beats a call of `memcmp`.
impl Ord for Key {
    #[inline]
    fn cmp(&self, other: &Key) -> Ordering {
        self.directory.cmp(&other.directory).then_with(|| {
            let (ours, theirs) = (self.name.as_bytes(), other.name.as_bytes());
            if self.name.is_heap_allocated() { ours.cmp(theirs) } else { ours.iter().cmp(theirs) }
        })
    }
}

impl PartialOrd for Key {
    #[inline]
    fn partial_cmp(&self, other: &Key) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Key {
    /// Sorts before every name in the directory.
    pub fn first_in(directory: Inode) -> Key {
        Key { directory, name: Name::default() }
    }

    fn hash(&self) -> u64 {
        xxh3_64_with_seed(self.name.as_bytes(), self.directory.0)
    }
}

/// What a transaction needs of a row, from least to most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Need {
    Read,
    /// To read it if the name exists, and otherwise to write it. Its home knows which.
    Create,
    Write,
}

impl Need {
    fn is_exclusive(self, exists: bool) -> bool {
        self == Need::Write || (self == Need::Create && !exists)
    }
}

/// Identifies a parked transaction, and ranks it: the least is the oldest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Age {
    pub at: Time,
    partition: PartitionId,
    serial: u64,
}

/// All of one partition's claims on a row: the oldest age, and the greatest need.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Demand {
    age: Age,
    need: Need,
}

/// A row that is at hand.
struct Row<'a> {
    node: Option<&'a Node>,
    /// From this tick on, a use of it must be noted in its loan.
    fresh_until: u64,
}

impl Files {
    pub fn home(&self, key: &Key) -> PartitionId {
        match self.spreads.get(&key.directory) {
            Some(spread) => spread.home(key.directory, &key.name),
            None => key.directory.maker(),
        }
    }

    /// The row, if partition `here` may use it as `need` says.
    fn at_hand(&self, here: PartitionId, key: &Key, need: Need) -> Option<Row<'_>> {
        let (row, writable) = if self.home(key) == here {
            let lent = self.lent.get(key).filter(|lent| !lent.holders.is_empty());
            if lent.is_some_and(|lent| lent.exclusive) {
                return None;
            }
            let node = self.entries.get(key);
            let is_shared = lent.is_some() && !Bug::WriteSharedName.is_planted()
                || need == Need::Write && self.is_sealed(key.directory, node);
            (Row { node, fresh_until: u64::MAX }, !is_shared)
        } else {
            let held = self.loans.get(key)?.held()?;
            (Row { node: held.node.as_ref(), fresh_until: held.fresh_until() }, held.exclusive)
        };
        (writable || !need.is_exclusive(row.node.is_some())).then_some(row)
    }

    pub(crate) fn new_inode(&mut self, here: PartitionId) -> Inode {
        self.inodes_made += 1;
        Inode::new(here, self.inodes_made)
    }
}

/// The rows of `table` that belong to one directory, from `from` on.
pub fn in_directory<'a, V: Clone>(
    table: &'a Tree<Key, V>,
    from: &Key,
) -> impl Iterator<Item = &'a (Key, V)> + use<'a, V> {
    let directory = from.directory;
    table.iter_from(from).take_while(move |(key, _)| key.directory == directory)
}

impl crate::Kernel {
    /// Asks for, lends, recalls and returns what this entry's changes call for. It comes last, so that
    /// a row which has just arrived is used before it can leave again.
    pub(crate) fn settle_loans(&mut self) {
        self.files.unsettled.append(&mut self.files.touched);
        for key in take_distinct(&mut self.files.unsettled) {
            let (home, demand) = (self.files.home(&key), self.files.demand(&key));
            self.settle_lending(&key, demand.filter(|_| home == self.partition));
            self.settle_borrowing(&key, home, demand.filter(|_| home != self.partition));
        }
    }
}

fn take_distinct(keys: &mut Vec<Key>) -> Vec<Key> {
    keys.sort_unstable();
    keys.dedup();
    std::mem::take(keys)
}
