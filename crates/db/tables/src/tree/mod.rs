//! Rows in key order: a copy-on-write B+ tree of three levels.
//!
//! Leaves and branches are both shared with frozen snapshots, so freezing copies one pointer for some
//! thousands of rows. Each is listed under its first key, and none is empty.

mod copies;
mod finger;
mod persist;
mod search;
mod window;

use crate::branch::{BRANCH_PAGES as BRANCH_LEAVES, Branch};
use crate::page::Page;
use finger::{Finger, LeafPosition};
use search::search;
use serde::ser::SerializeSeq;
use serde::{Serialize, Serializer};
use std::cmp::Ordering;
use tablestack_wire::Format;

/// The number of rows in a full leaf is part of the format, since replicas must cut their leaves alike. It follows from
/// the size of a row, unless it is `PINNED`. So a tree whose rows get a new column is pinned to the number that it had.
#[derive(Clone, Debug)]
pub struct Tree<K, V, const PINNED: usize = 0> {
    branches: Vec<(K, Leaves<K, V>)>,
    len: usize,
    finger: Finger,
}

/// A leaf takes no [heavy](Tree::insert_heavy) row once it has so many.
const HEAVY_LEAF_ROWS: usize = 4;

type Leaves<K, V> = Branch<(K, Leaf<K, V>)>;
type Leaf<K, V> = Page<(K, V)>;

/// The rows of some neighbouring leaves. Nothing is unpacked to find that a key lies outside them.
pub struct Window<'a, K, V, const PINNED: usize = 0> {
    tree: &'a Tree<K, V, PINNED>,
    /// The first key, unless it has no rows.
    start: Option<&'a K>,
    /// The first key of the next window, if there is one.
    end: Option<&'a K>,
}

impl<K, V, const PINNED: usize> Default for Tree<K, V, PINNED> {
    fn default() -> Self {
        Tree { branches: Vec::new(), len: 0, finger: Finger::default() }
    }
}

impl<K, V, const PINNED: usize> Tree<K, V, PINNED> {
    /// An insertion moves half a leaf, so leaves are sized in bytes.
    const LEAF_ROWS: usize = match 4096 / size_of::<(K, V)>() {
        _ if PINNED > 0 => PINNED,
        ..16 => 16,
        rows => rows,
    };

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn first(&self) -> Option<&(K, V)> {
        self.rows(LeafPosition::default()).first()
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &(K, V)> {
        self.leaves().flat_map(|leaf| leaf.iter())
    }

    fn leaves(&self) -> impl DoubleEndedIterator<Item = &Leaf<K, V>> {
        self.branches.iter().flat_map(|(_, branch)| branch.iter()).map(|(_, leaf)| leaf)
    }

    fn leaf(&self, place: LeafPosition) -> Option<&(K, Leaf<K, V>)> {
        self.branches.get(place.branch)?.1.get(place.leaf)
    }

    /// Whether there is such a leaf. This opens no branch.
    fn has_leaf(&self, place: LeafPosition) -> bool {
        self.branches.get(place.branch).is_some_and(|(_, branch)| place.leaf < branch.count())
    }

    /// The rows of a leaf. Beyond the last leaf there are none.
    fn rows(&self, place: LeafPosition) -> &[(K, V)] {
        self.leaf(place).map_or(&[], |(_, leaf)| leaf)
    }

    fn after(&self, place: LeafPosition) -> LeafPosition {
        let next = LeafPosition { leaf: place.leaf + 1, ..place };
        if self.has_leaf(next) { next } else { LeafPosition { branch: place.branch + 1, leaf: 0 } }
    }
}

/// The last child that begins at or before `key`, or else the first.
fn child_for<K: Ord, C>(children: &[(K, C)], key: &K) -> usize {
    search(children, key).unwrap_or_else(|next| next.saturating_sub(1))
}

impl<K: Ord + Clone, V, const PINNED: usize> Tree<K, V, PINNED> {
    fn place_for(&self, key: &K) -> LeafPosition {
        let branch = child_for(&self.branches, key);
        LeafPosition { branch, leaf: self.branches.get(branch).map_or(0, |(_, it)| child_for(it, key)) }
    }

    /// The leaf for `key`, and the position that it has or would have there.
    fn find(&self, key: &K) -> (LeafPosition, Result<usize, usize>) {
        let (last_place, last_position) = self.finger.get();
        let branch = self.branches.get(last_place.branch).map_or(&[][..], |(_, branch)| branch.if_open());
        let near = branch.get(last_place.leaf).map_or(&[][..], |(_, leaf)| leaf.if_unpacked());
        let is_near = match near.get(last_position).map(|(other, _)| key.cmp(other)) {
            Some(Ordering::Equal) => return (last_place, Ok(last_position)),
            Some(Ordering::Less) => near[0].0 <= *key,
            Some(Ordering::Greater) if *key <= near[near.len() - 1].0 => true,
            // Keys that arrive in order belong at the end of the last leaf.
            Some(Ordering::Greater) => {
                let next = branch.get(last_place.leaf + 1).map(|(first, _)| first);
                let next = next.or_else(|| self.branches.get(last_place.branch + 1).map(|(first, _)| first));
                if next.is_none_or(|next| key < next) {
                    self.finger.set(last_place, near.len() - 1);
                    return (last_place, Err(near.len()));
                }
                false
            }
            None => false,
        };
        let place = if is_near { last_place } else { self.place_for(key) };
        let rows = if is_near { near } else { self.rows(place) };
        let found = search(rows, key);
        self.finger.set(place, found.unwrap_or_else(|next| next.saturating_sub(1)));
        (place, found)
    }

    #[inline]
    pub fn get(&self, key: &K) -> Option<&V> {
        if self.is_empty() {
            return None;
        }
        let (place, position) = self.find(key);
        Some(&self.rows(place)[position.ok()?].1)
    }

    /// The row, unless its page is packed or evicted. It is for [warming](crate::warm).
    pub fn peek(&self, key: &K) -> Option<&V> {
        let leaves = self.branches.get(child_for(&self.branches, key))?.1.peek();
        let rows = leaves.get(child_for(leaves, key))?.1.peek();
        Some(&rows[search(rows, key).ok()?].1)
    }

    pub fn contains(&self, key: &K) -> bool {
        self.find(key).1.is_ok()
    }

    /// The rows whose keys are at least `from`, in order.
    pub fn iter_from(&self, from: &K) -> impl Iterator<Item = &(K, V)> + use<'_, K, V, PINNED> {
        let (mut place, Ok(position) | Err(position)) = self.find(from);
        let mut rows = self.rows(place)[position..].iter();
        std::iter::from_fn(move || {
            if rows.len() == 0 {
                place = self.after(place);
                rows = self.rows(place).iter();
            }
            rows.next()
        })
    }

    /// The row with the greatest key that is at most `key`.
    pub fn floor(&self, key: &K) -> Option<&(K, V)> {
        let (place, position) = self.find(key);
        self.rows(place).get(position.map_or_else(|next| next.checked_sub(1), Some)?)
    }
}

impl<K: Ord + Clone, V: Clone, const PINNED: usize> Tree<K, V, PINNED> {
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let (place, position) = self.find(key);
        position.ok().map(|position| &mut self.edit(place)[position].1)
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        match self.find(&key) {
            (place, Ok(position)) => Some(std::mem::replace(&mut self.edit(place)[position].1, value)),
            (place, Err(position)) => {
                self.insert_at(place, position, (key, value));
                None
            }
        }
    }

    /// Inserts a row that has kilobytes on the heap, into a leaf of few rows. Otherwise each such row would have a megabyte
    /// of its neighbours unpacked, copied and saved again. Before format 15 leaves are cut as for any row.
    pub fn insert_heavy(&mut self, key: K, value: V) {
        while let (place, Err(_)) = self.find(&key)
            && let rows @ HEAVY_LEAF_ROWS.. = self.rows(place).len()
            && Format::in_force().has::<15>()
        {
            self.split(place, rows / 2);
        }
        self.insert(key, value);
    }

    pub fn get_or_insert_with(&mut self, key: &K, value: impl FnOnce() -> V) -> &mut V {
        let (place, position) = match self.find(key) {
            (place, Ok(position)) => (place, position),
            (place, Err(position)) => self.insert_at(place, position, (key.clone(), value())),
        };
        &mut self.edit(place)[position].1
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let (place, position) = self.find(key);
        let position = position.ok()?;
        let (_, value) = self.edit(place).remove(position);
        self.len -= 1;
        self.mend(place, position);
        Some(value)
    }

    /// Removes the rows from `from` on for as long as `wanted` holds, and hands each to `take`.
    pub fn drain_from(&mut self, from: &K, mut wanted: impl FnMut(&K) -> bool, mut take: impl FnMut(K, V)) {
        loop {
            let (mut place, Ok(mut start) | Err(mut start)) = self.find(from);
            if start == self.rows(place).len() {
                (place, start) = (self.after(place), 0);
            }
            let count = self.rows(place)[start..].iter().take_while(|(key, _)| wanted(key)).count();
            if count == 0 {
                return;
            }
            let rows = self.edit(place);
            let stopped = start + count < rows.len();
            rows.drain(start..start + count).for_each(|(key, value)| take(key, value));
            self.len -= count;
            self.mend(place, start);
            if stopped {
                return;
            }
        }
    }

    fn edit_branch(&mut self, branch: usize) -> &mut Vec<(K, Leaf<K, V>)> {
        self.branches[branch].1.edit()
    }

    fn edit(&mut self, place: LeafPosition) -> &mut Vec<(K, V)> {
        self.edit_branch(place.branch)[place.leaf].1.edit()
    }

    /// Returns where the row ended up.
    fn insert_at(
        &mut self,
        mut place: LeafPosition,
        mut position: usize,
        row: (K, V),
    ) -> (LeafPosition, usize) {
        let full = self.rows(place).len() >= Self::LEAF_ROWS;
        self.len += 1;
        // A key beyond a full last leaf starts a new leaf, so keys that arrive in order leave full leaves behind them.
        if self.len == 1 || full && position == self.rows(place).len() && !self.has_leaf(self.after(place)) {
            return (self.push_leaf(row.0.clone(), Page::new(vec![row])), 0);
        }
        if full {
            let cut = Self::LEAF_ROWS / 2;
            let (left, right) = self.split(place, cut);
            (place, position) = if position > cut { (right, position - cut) } else { (left, position) };
        }
        let rows = self.edit(place);
        if rows.len() == rows.capacity() {
            // Doubling would leave a third of a large table's memory unused.
            rows.reserve_exact(rows.len().clamp(1, Self::LEAF_ROWS / 4));
        }
        rows.insert(position, row);
        if position == 0 {
            self.relist(place);
        }
        (place, position)
    }

    /// Cuts a leaf in two, and its branch too if that is full. Returns where the halves are.
    fn split(&mut self, mut place: LeafPosition, cut: usize) -> (LeafPosition, LeafPosition) {
        if self.branches[place.branch].1.count() >= BRANCH_LEAVES {
            let leaves = self.edit_branch(place.branch).split_off(BRANCH_LEAVES / 2);
            self.branches.insert(place.branch + 1, (leaves[0].0.clone(), Branch::new(leaves)));
            if let Some(leaf) = place.leaf.checked_sub(BRANCH_LEAVES / 2) {
                place = LeafPosition { branch: place.branch + 1, leaf };
            }
        }
        let rows = self.edit(place);
        let right = rows.split_off(cut);
        rows.shrink_to_fit();
        self.edit_branch(place.branch).insert(place.leaf + 1, (right[0].0.clone(), Page::new(right)));
        (place, self.after(place))
    }

    /// Adds a leaf at the end. The caller counts its rows.
    fn push_leaf(&mut self, first: K, leaf: Leaf<K, V>) -> LeafPosition {
        if self.branches.last().is_none_or(|(_, last)| last.count() >= BRANCH_LEAVES) {
            self.branches.push((first.clone(), Branch::new(Vec::new())));
        }
        let branch = self.branches.len() - 1;
        let leaves = self.edit_branch(branch);
        leaves.push((first, leaf));
        LeafPosition { branch, leaf: leaves.len() - 1 }
    }

    /// Lists a leaf under its new first key.
    fn relist(&mut self, place: LeafPosition) {
        let first = self.rows(place)[0].0.clone();
        if place.leaf == 0 {
            self.branches[place.branch].0 = first.clone();
        }
        self.edit_branch(place.branch)[place.leaf].0 = first;
    }

    /// Repairs a leaf that has lost rows from `position` on. If it and the next are both sparse, they merge.
    fn mend(&mut self, place: LeafPosition, position: usize) {
        let rows = self.rows(place).len();
        if rows == 0 {
            return drop(self.take_leaf(place));
        }
        if position == 0 {
            self.relist(place);
        }
        if rows > Self::LEAF_ROWS / 4 {
            return;
        }
        let next = self.after(place);
        if self.leaf(next).is_some_and(|(_, next)| rows + next.count() <= Self::LEAF_ROWS / 2) {
            let mut next = self.take_leaf(next);
            self.edit(place).append(next.edit());
        }
    }

    fn take_leaf(&mut self, place: LeafPosition) -> Leaf<K, V> {
        let leaves = self.edit_branch(place.branch);
        let (_, leaf) = leaves.remove(place.leaf);
        match leaves.first().map(|(first, _)| first.clone()) {
            Some(first) => self.branches[place.branch].0 = first,
            None => drop(self.branches.remove(place.branch)),
        }
        leaf
    }
}

/// Rows only: two trees with the same rows may have cut them into leaves differently.
impl<K: Clone + Serialize, V: Serialize, const PINNED: usize> Serialize for Tree<K, V, PINNED> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut rows = serializer.serialize_seq(Some(self.len))?;
        for (_, branch) in &self.branches {
            for (_, leaf) in branch.look().iter() {
                leaf.look(|leaf| leaf.iter().try_for_each(|row| rows.serialize_element(row)))?;
            }
        }
        rows.end()
    }
}
