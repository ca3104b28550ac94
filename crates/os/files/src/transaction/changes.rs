//! The changes that a plan has worked out, and applying them.

use crate::commits::Touch;
use crate::sharing::destroy;
use crate::tables::{Files, Key, ReadSet, Temporary, TxnTimestamp};
use hashbrown::HashTable;
use smallvec::SmallVec;
use tablestack_engine::{Extension, OrBroken, Txn};
use tablestack_protocol::Inode;
use tablestack_protocol::content::Content;
use tablestack_protocol::files::Node;

/// A file takes 2, with its bytes, and a directory takes this.
const EFFORT_TO_FREE_A_NAME: usize = 4;

/// A plan that can be applied, as long as nothing else has happened since it was made.
#[derive(Default)]
pub(crate) struct Changes {
    pub(super) rows: Rows,
    /// The parked transaction whose intents hold some of those rows.
    pub(super) prepared_for: Option<TxnTimestamp>,
    pub(super) deleted: Vec<Node>,
    pub(super) extensions: Vec<Extension>,
    /// Each gains a reference.
    pub(super) shared: Vec<Content>,
    pub(super) inodes_made: u64,
    pub(super) directories_made: SmallVec<[Inode; 2]>,
    pub(super) loans_used: SmallVec<[Key; 2]>,
    pub(super) answers: Vec<Option<Node>>,
    pub(super) read_set: ReadSet,
    pub temporaries: Vec<Temporary>,
    pub touches: Option<Vec<Touch>>,
}

impl Changes {
    /// The keys of the files that these changes write or move.
    pub fn files(&self) -> impl Iterator<Item = &Key> {
        let files =
            self.rows.list.iter().filter(|(_, node)| node.as_ref().is_some_and(|it| !it.is_directory()));
        files.map(|(key, _)| key)
    }

    /// The keys of the directories that these changes make or move, below the top.
    pub fn directories(&self) -> impl Iterator<Item = &Key> {
        let directories =
            self.rows.list.iter().filter(|(_, node)| node.as_ref().is_some_and(Node::is_directory));
        directories.map(|(key, _)| key).filter(|key| key.directory != Inode::ROOT)
    }

    /// The keys of the names that these changes delete or move away.
    pub fn removed(&self) -> impl Iterator<Item = &Key> {
        self.rows.list.iter().filter(|(_, node)| node.is_none()).map(|(key, _)| key)
    }
}

/// Changed rows, in the order of their first change. There are mostly a few, and then they need no index.
#[derive(Default)]
pub(super) struct Rows {
    list: SmallVec<[(Key, Option<Node>); 4]>,
    /// 32 bits of each key's hash, and the row's position in `list`. The hash is kept so that resizing reads no row.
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

    /// The names that the changes leave in being.
    pub fn nodes(&self) -> impl Iterator<Item = (&Key, &Node)> {
        self.list.iter().filter_map(|(key, node)| Some((key, node.as_ref()?)))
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

/// Repeats a hash in both halves of a `u64`, since `HashTable` uses both the low and the high bits.
fn widen(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

pub(crate) struct Applied {
    /// The node that each `Stat`, `Peek` and `Watch` found.
    pub answers: Vec<Option<Node>>,
    /// Whether the transaction changed a name whose home is elsewhere.
    pub remote: bool,
    /// The names that its reads relied on.
    pub read_set: ReadSet,
}

impl Files {
    pub(crate) fn apply(&mut self, txn: &mut Txn, changes: Changes) -> Applied {
        let mut remote = false;
        txn.pay_for_rows(EFFORT_TO_FREE_A_NAME * (changes.inodes_made - self.inodes_made) as usize);
        self.inodes_made = changes.inodes_made;
        for directory in changes.directories_made {
            self.visits.insert(directory, 0);
        }
        for (key, node) in changes.rows.list {
            if let Some(intended) = changes.prepared_for.and_then(|it| self.intended_node(it, &key)) {
                *intended = node;
                remote = true;
            } else if self.home(&key) == txn.here() {
                self.names.write(&key, node);
            } else {
                self.names.write_borrowed(&key, node).or_broken("a plan changes only names that are at hand");
                remote = true;
            }
        }
        for key in &changes.loans_used {
            self.names.use_loan(key, txn.ticks());
        }
        changes.extensions.into_iter().for_each(|extension| txn.extend(extension));
        changes.shared.iter().for_each(|content| txn.share(content));
        changes.deleted.into_iter().for_each(|node| destroy(txn, node));
        Applied { answers: changes.answers, remote, read_set: changes.read_set }
    }
}
