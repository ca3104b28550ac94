//! The file service's tables, and the questions that every part of it asks of them.

mod key;
mod loans;
mod names;
mod path_cache;
mod recent;
mod waiting;

pub(crate) use key::take_distinct;
pub use key::{Demand, Key, Need, TxnTimestamp, in_directory};
pub(crate) use loans::IDLE_DIRECTORY_TICKS;
pub use loans::{Held, HeldUp, Lent, Loan, LoanState, Moved, ReadLock, Readers, SecondHand};
pub use names::Names;
pub(crate) use path_cache::{PathCache, ReadSet};
pub(crate) use waiting::ParkedCalls;
pub use waiting::{Asker, FileCopy, Input, Intent, IntentState, LockRequest, Parked, Purpose, Woken};

use crate::protocol::files::{Node, Spread};
use crate::protocol::{Inode, PartitionId, Time};
use recent::Recent;
use std::collections::BTreeSet;
use std::sync::Arc;
use tablestack_tables::{FrozenTables, Tree};

/// The file service's counters.
#[derive(Clone, Default, FrozenTables)]
pub struct Files {
    #[table]
    pub names: Names,
    /// The names whose home the partition is, and that others hold or have asked for.
    #[table]
    pub lent: Tree<Key, Lent>,
    /// The directories on which other partitions hold read locks, and those whose read locks were recalled.
    #[table]
    #[dropped]
    pub read_locked: Tree<Inode, Readers>,
    /// The transactions that wait for names.
    #[table]
    pub parked: Tree<TxnTimestamp, Parked>,
    /// The names that each parked transaction has missed. A request keeps its name from younger transactions.
    #[table]
    pub lock_requests: Tree<(Key, TxnTimestamp), LockRequest>,
    /// The directories whose new names have their homes by hash.
    #[table]
    pub spreads: Tree<Inode, Arc<Spread>>,
    /// Each directory that the partition made, until it spreads or is purged, with how many new names other partitions
    /// have borrowed in it.
    #[table]
    pub visits: Tree<Inode, u32>,
    /// The directories that are about to spread, with the partitions that have yet to answer their roll call.
    #[table]
    pub roll_calls: Tree<Inode, Vec<PartitionId>>,
    /// The names of which another partition, mostly their home, has said that they wait for a partition that seems down.
    #[table]
    pub held_up: Tree<Key, HeldUp>,
    /// The partitions that have been told so of a name whose home the partition is, and whether that name exists.
    #[table]
    pub held_up_askers: Tree<(Key, PartitionId), bool>,
    /// The partitions to which the partition has given second-hand copies, and whether it has recalled those.
    #[table]
    pub passed_on: Tree<(Key, PartitionId), bool>,
    /// The directories that have been moved, and that the partition has made, moved or had the name of since.
    #[table]
    #[dropped]
    pub moved: Tree<Inode, Moved>,
    /// The deleted directories whose purge waits until it is known what an unsafe recovery has lost.
    #[table]
    #[dropped]
    pub put_off_purges: Tree<Inode, Time>,
    /// When the latest loss that the partition has heard of was found, of those on which others had acted.
    #[dropped]
    pub(crate) loss_noted: Time,
    /// The serial number of its latest inode then. No directory up to that one is ever purged.
    #[dropped]
    pub(crate) spared_through: u64,
    /// How many unsafe recoveries had raised a doubt when the partition last looked.
    #[dropped]
    pub(crate) doubts_noted: u64,
    /// The serial number of its latest inode then. While there is a doubt, no directory up to that one is purged.
    #[dropped]
    pub(crate) put_off_through: u64,
    pub(crate) parked_calls: ParkedCalls,
    /// The partitions whose answer is awaited after an unsafe recovery.
    #[dropped]
    pub(crate) recounting: BTreeSet<PartitionId>,
    /// Those of them that may know of a spread which the partition has forgotten.
    #[dropped]
    pub(crate) asked_for_spreads: BTreeSet<PartitionId>,
    /// The forgotten spreads that it has been told of, until all have answered.
    #[table]
    #[dropped]
    pub(crate) recalled_spreads: Tree<Inode, Arc<Spread>>,
    /// The serial number of the partition's latest inode.
    pub(crate) inodes_made: u64,
    /// How often a transaction has had to wait for names.
    pub(crate) transactions_parked: u64,
    /// The serial number of the partition's latest read lock.
    #[dropped]
    pub(crate) read_locks_received: u64,
    /// Hashes of the names that were looked up lately.
    pub(crate) looked_up: Recent,
    /// Hashes of the directories that were lent ahead lately, with their readers.
    pub(crate) lent_ahead: Recent,
    /// Where the search for idle loans goes on.
    pub(crate) next_to_review: Key,
    /// The keys whose loans changed in this entry, which may have brought their rows to hand.
    #[scratch]
    pub(crate) touched: Vec<Key>,
    /// The other keys whose loans must be settled when this entry ends.
    #[scratch]
    pub(crate) unsettled: Vec<Key>,
    /// The commits whose intents have had answers in this entry.
    #[scratch]
    pub(crate) answered: Vec<TxnTimestamp>,
    #[scratch]
    pub(crate) woken: Vec<Woken>,
}

/// A row that is at hand.
pub(crate) struct AtHand<'a> {
    pub node: Option<&'a Node>,
    /// From this tick on, a use of it must be noted in its loan.
    pub fresh_until: u64,
}

impl Files {
    pub fn home(&self, key: &Key) -> PartitionId {
        match self.spreads.get(&key.directory) {
            Some(spread) => spread.home(key.directory, &key.name),
            None => key.directory.maker(),
        }
    }

    /// Whether a directory whose names seem to be at home here may have spread in the time that was lost.
    pub(crate) fn may_have_spread(&self, directory: Inode) -> bool {
        !self.asked_for_spreads.is_empty() && !self.spreads.contains(&directory)
    }

    /// The row, if partition `here` may use it as `need` says.
    pub(crate) fn at_hand(&self, here: PartitionId, key: &Key, need: Need) -> Option<AtHand<'_>> {
        let (row, writable) = if self.home(key) == here {
            let lent = self.lent.get(key).filter(|lent| !lent.holders.is_empty());
            if lent.is_some_and(|lent| lent.exclusive) || self.may_have_spread(key.directory) {
                return None;
            }
            let node = self.names.entries().get(key);
            let is_shared = lent.is_some() || need == Need::Write && self.is_read_locked(key.directory, node);
            (AtHand { node, fresh_until: u64::MAX }, !is_shared)
        } else if let Some(held) = self.names.loans().get(key).and_then(Loan::held) {
            let writable = held.exclusive && self.second_hand_readers(key).next().is_none();
            (AtHand { node: held.node.as_ref(), fresh_until: held.fresh_until() }, writable)
        } else {
            (AtHand { node: Some(&self.names.second_hand().get(key)?.node), fresh_until: u64::MAX }, false)
        };
        (writable || !need.is_exclusive(row.node.is_some())).then_some(row)
    }

    /// The partitions that have second-hand copies of a name from here, and whether each has been recalled.
    pub(crate) fn second_hand_readers<'a>(
        &'a self,
        key: &'a Key,
    ) -> impl Iterator<Item = (PartitionId, bool)> {
        let rows =
            (!self.passed_on.is_empty()).then(|| self.passed_on.iter_from(&(key.clone(), PartitionId(0))));
        rows.into_iter()
            .flatten()
            .map_while(move |((of, reader), recalled)| (of == key).then_some((*reader, *recalled)))
    }

    /// Whether others may have copies of `node`, whose name is at home here in `directory`.
    pub(crate) fn is_read_locked(&self, directory: Inode, node: Option<&Node>) -> bool {
        node.is_some_and(|node| !node.is_directory())
            && self.read_locked.get(&directory).is_some_and(|read_locked| !read_locked.readers.is_empty())
    }

    /// Whether the read lock under which a copy came is still held.
    pub(crate) fn is_good(&self, copy: &FileCopy, directory: Inode) -> bool {
        self.names.read_locks().get(&(directory, copy.home)).is_some_and(|lock| lock.serial == copy.read_lock)
    }

    /// The lock requests for a row, oldest first.
    pub(crate) fn lock_requests_on<'a>(
        &'a self,
        key: &'a Key,
    ) -> impl Iterator<Item = (TxnTimestamp, LockRequest)> {
        let requests = self.lock_requests.iter_from(&(key.clone(), TxnTimestamp::default()));
        requests.map_while(move |((wanted, timestamp), request)| {
            (wanted == key).then_some((*timestamp, *request))
        })
    }

    pub(crate) fn demand(&self, key: &Key) -> Option<Demand> {
        Demand::of(self.lock_requests_on(key))
    }

    /// Whether this transaction has a lock request on the row, and the row has yet to arrive.
    pub(crate) fn is_waiting_for(&self, key: &Key, timestamp: TxnTimestamp) -> bool {
        self.lock_requests.get(&(key.clone(), timestamp)).is_some_and(|request| request.waiting)
    }

    /// Has this entry look again at every name in a directory that has a lock request.
    pub(crate) fn touch_lock_requests_in(&mut self, directory: Inode) {
        let requests = self.lock_requests.iter_from(&(Key::first_in(directory), TxnTimestamp::default()));
        let keys = requests.map(|((key, _), _)| key).take_while(|key| key.directory == directory);
        self.touched.extend(keys.cloned());
    }
}
