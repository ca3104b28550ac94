//! The file service's tables, and the questions that every part of it asks of them.

mod key;
mod loans;
mod names;
mod path_cache;
mod recent;
mod spreads;
mod trails;
mod waiting;

pub(crate) use key::take_distinct;
pub use key::{Demand, Key, Need, TxnTimestamp, in_directory};
pub(crate) use loans::Walked;
pub use loans::{Held, HeldUp, Lent, Loan, LoanState, SecondHand};
pub use names::Names;
pub(crate) use path_cache::{PathCache, ReadSet};
pub(crate) use trails::{Generation, TRAIL_NAMES};
pub use trails::{Readers, Step, Trail};
pub use waiting::{Asker, Intent, IntentState, LockRequest, Parked, Purpose, Temporary, Woken};
pub(crate) use waiting::{LINGER_TICKS, LongWalker, ParkedCalls};

use recent::Recent;
use std::sync::Arc;
use tablestack_protocol::files::{DirectoryTimes, Node, Spread};
use tablestack_protocol::planted::Bug;
use tablestack_protocol::{Inode, PartitionId};
use tablestack_tables::{Tables, Tree};

/// The file service's counters.
#[derive(Clone, Default, Tables)]
#[variables(name = "namespace")]
pub struct Files {
    #[tables]
    pub names: Names,
    /// The names whose home the partition is, and that others hold or have asked for.
    #[table(name = "lent_names", key(..))]
    pub lent: Tree<Key, Lent>,
    /// The directories' names whose only copy is lent, as they were before. A repair puts back those that nobody returns.
    #[table(name = "lent_directories", key(..))]
    #[since(15)]
    pub(crate) lent_directories: Tree<Key, Node>,
    #[tables]
    #[since(12)]
    pub readers: Readers,
    /// The transactions that wait for names.
    #[table(name = "parked_transactions", key(..))]
    pub parked: Tree<TxnTimestamp, Parked>,
    /// The names that each parked transaction has missed. A request keeps its name from younger transactions.
    #[table(key(.., ..))]
    pub lock_requests: Tree<(Key, TxnTimestamp), LockRequest>,
    /// What `spread_directories` has from format 15 on.
    #[table(name = "old_spread_directories", key(directory))]
    old_spreads: Tree<Inode, Arc<Spread>>,
    /// The directories whose new names have their homes by hash.
    // A row has up to 256 KiB of hashes, so a leaf takes only four.
    #[table(name = "spread_directories", key(directory))]
    #[since(15)]
    spreads: Tree<Inode, Arc<Spread>, 4>,
    /// Each directory that the partition made, until it spreads or is purged, with how many new names other partitions
    /// have borrowed in it.
    #[table(name = "directory_visits", key(directory), value(visits))]
    pub visits: Tree<Inode, u32>,
    /// The directories that are about to spread, with the partitions that have yet to answer their roll call.
    #[table(name = "roll_calls", key(directory), value(awaited))]
    pub roll_calls: Tree<Inode, Vec<PartitionId>>,
    /// The names of which another partition, mostly their home, has said that they wait for a partition that seems down.
    #[table(name = "held_up_names", key(..))]
    pub held_up: Tree<Key, HeldUp>,
    /// The partitions that have been told so of a name whose home the partition is, and whether that name exists.
    #[table(key(.., asker), value(name_exists))]
    pub held_up_askers: Tree<(Key, PartitionId), bool>,
    /// The partitions to which the partition has given second-hand copies, and whether it has recalled those.
    #[table(name = "passed_on_names", key(.., reader), value(recalled))]
    pub passed_on: Tree<(Key, PartitionId), bool>,
    /// The times of the directories that the partition made, if a mount has been asked for them.
    #[table(key(directory))]
    #[since(12)]
    pub directory_times: Tree<Inode, DirectoryTimes>,
    /// During a repair: the partition's directories that have a name anywhere, and others' that the walk has reached.
    #[since(12)]
    #[table(name = "walked_directories", key(directory))]
    pub(crate) walked: Tree<Inode, Walked>,
    /// During a repair: the names that the walk has set aside, because their directories have newer ones.
    #[since(12)]
    #[table(key(..), value(inode))]
    pub(crate) older_names: Tree<Key, Inode>,
    #[column(flatten)]
    pub(crate) parked_calls: ParkedCalls,
    /// The serial number of the partition's latest inode.
    pub(crate) inodes_made: u64,
    /// How often a transaction has had to wait for names.
    pub(crate) transactions_parked: u64,
    /// Until this tick, a very large transaction keeps the partition's walks from expiring.
    #[since(12)]
    pub(crate) walks_kept_until: u64,
    /// The very large starts and commits that have got further lately. Each keeps its walks from expiring, however old they are.
    #[since(15)]
    #[table(key(purpose_hash))]
    pub(crate) long_walkers: Tree<u32, LongWalker>,
    /// Hashes of the names and paths that tasks have missed lately.
    pub(crate) missed: Recent,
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
        match self.spread_of(key.directory) {
            Some(spread) => spread.home(key.directory, &key.name),
            None => key.directory.maker(),
        }
    }

    /// Whether a directory exists, if it was made here or has spread.
    pub(crate) fn knows(&self, directory: Inode) -> bool {
        directory == Inode::ROOT || self.has_spread(directory) || self.visits.contains(&directory)
    }

    /// The nodes of other homes' names, of which this partition has the only copy.
    pub fn foreign_nodes(&self) -> impl Iterator<Item = (&Key, &Node)> {
        let loans = self.names.loans().iter();
        let borrowed = loans.filter_map(|(key, loan)| Some((key, loan.held()?.only_copy()?)));
        borrowed.chain(self.prepared_nodes())
    }

    /// One of those.
    pub fn foreign_node(&self, key: &Key) -> Option<&Node> {
        let borrowed = self.names.loans().get(key).and_then(|loan| loan.held()?.only_copy());
        borrowed.or_else(|| Some(self.prepared_nodes().find(|row| row.0 == key)?.1))
    }

    fn prepared_nodes(&self) -> impl Iterator<Item = (&Key, &Node)> {
        let intents = self.parked.iter().flat_map(|(_, parked)| &parked.intents);
        intents.filter_map(|intent| Some((&intent.key, intent.held()?.as_ref()?)))
    }

    /// The row, if partition `here` may use it as `need` says.
    pub(crate) fn at_hand(&self, here: PartitionId, key: &Key, need: Need) -> Option<AtHand<'_>> {
        let (row, writable) = if self.home(key) == here {
            let lent = self.lent.get(key).filter(|lent| !lent.holders.is_empty());
            if lent.is_some_and(|lent| lent.exclusive) {
                return None;
            }
            let node = self.names.entries().get(key);
            let is_shared = lent.is_some() && !Bug::WriteSharedName.is_planted()
                || need == Need::Write && self.other_readers(node, here).next().is_some();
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

    /// The partitions other than `writer` whose trails may rely on the name of `node`, which is at home here.
    pub(crate) fn other_readers(
        &self,
        node: Option<&Node>,
        writer: PartitionId,
    ) -> impl Iterator<Item = PartitionId> {
        let inode = node.map(|node| node.inode).filter(|_| !Bug::WriteWalkedName.is_planted());
        inode.into_iter().flat_map(|inode| self.readers.of(inode)).filter(move |&reader| reader != writer)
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
