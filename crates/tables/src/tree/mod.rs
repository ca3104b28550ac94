//! Rows in key order: a B-tree of three levels.
//!
//! Leaves and branches are both shared with frozen images, so freezing copies one pointer for some
//! thousands of rows. Each is listed under its first key, and none is empty.

mod persist;

use crate::page::Page;
use serde::ser::SerializeSeq;
use serde::{Serialize, Serializer};
use triomphe::Arc;

const BRANCH_LEAVES: usize = 64;

#[derive(Clone, Debug)]
pub struct Tree<K, V> {
    branches: Vec<(K, Arc<Branch<K, V>>)>,
    len: usize,
}

#[derive(Clone, Debug)]
struct Branch<K, V> {
    leaves: Vec<(K, Leaf<K, V>)>,
}

type Leaf<K, V> = Page<(K, V)>;

/// Where a leaf is.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Place {
    branch: usize,
    leaf: usize,
}

impl<K, V> Default for Tree<K, V> {
    fn default() -> Self {
        Tree { branches: Vec::new(), len: 0 }
    }
}

impl<K, V> Tree<K, V> {
    /// An insertion moves half a leaf, so leaves are sized in bytes.
    const LEAF_ROWS: usize = match 4096 / size_of::<(K, V)>() {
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
        self.rows(Place::default()).first()
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &(K, V)> {
        self.leaves().flat_map(|leaf| leaf.iter())
    }

    fn leaves(&self) -> impl DoubleEndedIterator<Item = &Leaf<K, V>> {
        self.branches.iter().flat_map(|(_, branch)| &branch.leaves).map(|(_, leaf)| leaf)
    }

    fn leaf(&self, place: Place) -> Option<&(K, Leaf<K, V>)> {
        self.branches.get(place.branch)?.1.leaves.get(place.leaf)
    }

    /// None, beyond the last leaf.
    fn rows(&self, place: Place) -> &[(K, V)] {
        self.leaf(place).map_or(&[], |(_, leaf)| leaf)
    }

    fn after(&self, place: Place) -> Place {
        let next = Place { leaf: place.leaf + 1, ..place };
        if self.leaf(next).is_some() { next } else { Place { branch: place.branch + 1, leaf: 0 } }
    }
}

/// The last child that begins at or before `key`, or else the first.
fn child_for<K: Ord, C>(children: &[(K, C)], key: &K) -> usize {
    children.get(1..).map_or(0, |later| later.partition_point(|(first, _)| first <= key))
}

impl<K: Ord + Clone, V> Tree<K, V> {
    fn place_for(&self, key: &K) -> Place {
        let branch = child_for(&self.branches, key);
        Place { branch, leaf: self.branches.get(branch).map_or(0, |(_, it)| child_for(&it.leaves, key)) }
    }

    /// The leaf for `key`, and the position that it has or would have there.
    fn find(&self, key: &K) -> (Place, Result<usize, usize>) {
        let place = self.place_for(key);
        (place, self.rows(place).binary_search_by(|(other, _)| other.cmp(key)))
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        let (place, position) = self.find(key);
        Some(&self.rows(place)[position.ok()?].1)
    }

    pub fn contains(&self, key: &K) -> bool {
        self.find(key).1.is_ok()
    }

    /// The rows whose keys are at least `from`, in order.
    pub fn iter_from(&self, from: &K) -> impl Iterator<Item = &(K, V)> + use<'_, K, V> {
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

impl<K: Ord + Clone, V: Clone> Tree<K, V> {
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
        &mut Arc::make_mut(&mut self.branches[branch].1).leaves
    }

    fn edit(&mut self, place: Place) -> &mut Vec<(K, V)> {
        self.edit_branch(place.branch)[place.leaf].1.edit()
    }

    /// Returns where the row ended up.
    fn insert_at(&mut self, mut place: Place, mut position: usize, row: (K, V)) -> (Place, usize) {
        let full = self.rows(place).len() >= Self::LEAF_ROWS;
        self.len += 1;
        // Keys that arrive in order leave full leaves behind them.
        if self.len == 1
            || full && position == self.rows(place).len() && self.leaf(self.after(place)).is_none()
        {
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
    fn split(&mut self, mut place: Place, cut: usize) -> (Place, Place) {
        if self.branches[place.branch].1.leaves.len() >= BRANCH_LEAVES {
            let leaves = self.edit_branch(place.branch).split_off(BRANCH_LEAVES / 2);
            self.branches.insert(place.branch + 1, (leaves[0].0.clone(), Arc::new(Branch { leaves })));
            if let Some(leaf) = place.leaf.checked_sub(BRANCH_LEAVES / 2) {
                place = Place { branch: place.branch + 1, leaf };
            }
        }
        let rows = self.edit(place);
        let right = rows.split_off(cut);
        rows.shrink_to_fit();
        self.edit_branch(place.branch).insert(place.leaf + 1, (right[0].0.clone(), Page::new(right)));
        (place, self.after(place))
    }

    /// Adds a leaf at the end. The caller counts its rows.
    fn push_leaf(&mut self, first: K, leaf: Leaf<K, V>) -> Place {
        if self.branches.last().is_none_or(|(_, last)| last.leaves.len() >= BRANCH_LEAVES) {
            self.branches.push((first.clone(), Arc::new(Branch { leaves: Vec::new() })));
        }
        let branch = self.branches.len() - 1;
        let leaves = self.edit_branch(branch);
        leaves.push((first, leaf));
        Place { branch, leaf: leaves.len() - 1 }
    }

    /// Lists a leaf under its new first key.
    fn relist(&mut self, place: Place) {
        let first = self.rows(place)[0].0.clone();
        if place.leaf == 0 {
            self.branches[place.branch].0 = first.clone();
        }
        self.edit_branch(place.branch)[place.leaf].0 = first;
    }

    /// Tends a leaf that has lost rows from `position` on. If it and the next are both sparse, they merge.
    fn mend(&mut self, place: Place, position: usize) {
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

    fn take_leaf(&mut self, place: Place) -> Leaf<K, V> {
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
impl<K: Serialize, V: Serialize> Serialize for Tree<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut rows = serializer.serialize_seq(Some(self.len))?;
        self.iter().try_for_each(|row| rows.serialize_element(row))?;
        rows.end()
    }
}
