//! Rows in key order: a B-tree of two levels.

use crate::page::Page;
use crate::persist::{LoadError, Persist, Sink, Source, load_value, save_value};
use serde::de::DeserializeOwned;
use serde::ser::SerializeSeq;
use serde::{Serialize, Serializer};

#[derive(Clone, Debug)]
pub struct Tree<K, V> {
    /// `bounds[i]` is above every key of `leaves[i]`, and at most any key of `leaves[i + 1]`.
    bounds: Vec<K>,
    /// Only a sole leaf may be empty.
    leaves: Vec<Page<(K, V)>>,
    len: usize,
}

impl<K, V> Default for Tree<K, V> {
    fn default() -> Self {
        Tree { bounds: Vec::new(), leaves: vec![Page::new(Vec::new())], len: 0 }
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
        self.leaves[0].first()
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &(K, V)> {
        self.leaves.iter().flat_map(|leaf| leaf.iter())
    }
}

impl<K: Ord + Clone, V: Clone> Tree<K, V> {
    /// The leaf for `key`, and the position that it has or would have there.
    fn find(&self, key: &K) -> (usize, Result<usize, usize>) {
        let leaf = self.bounds.partition_point(|bound| bound <= key);
        (leaf, self.leaves[leaf].binary_search_by(|(other, _)| other.cmp(key)))
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        let (leaf, position) = self.find(key);
        Some(&self.leaves[leaf][position.ok()?].1)
    }

    pub fn contains(&self, key: &K) -> bool {
        self.find(key).1.is_ok()
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let (leaf, position) = self.find(key);
        position.ok().map(|position| &mut self.leaves[leaf].edit()[position].1)
    }

    /// The rows whose keys are at least `from`, in order.
    pub fn iter_from(&self, from: &K) -> impl Iterator<Item = &(K, V)> + use<'_, K, V> {
        let (leaf, Ok(position) | Err(position)) = self.find(from);
        self.leaves[leaf][position..]
            .iter()
            .chain(self.leaves[leaf + 1..].iter().flat_map(|leaf| leaf.iter()))
    }

    /// The row with the greatest key that is at most `key`.
    pub fn floor(&self, key: &K) -> Option<&(K, V)> {
        match self.find(key) {
            (leaf, Ok(position)) => Some(&self.leaves[leaf][position]),
            (leaf, Err(0)) => self.leaves[leaf.checked_sub(1)?].last(),
            (leaf, Err(position)) => Some(&self.leaves[leaf][position - 1]),
        }
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        match self.find(&key) {
            (leaf, Ok(position)) => Some(std::mem::replace(&mut self.leaves[leaf].edit()[position].1, value)),
            (leaf, Err(position)) => {
                self.insert_at(leaf, position, (key, value));
                None
            }
        }
    }

    pub fn get_or_insert_with(&mut self, key: &K, value: impl FnOnce() -> V) -> &mut V {
        let (leaf, position) = match self.find(key) {
            (leaf, Ok(position)) => (leaf, position),
            (leaf, Err(position)) => self.insert_at(leaf, position, (key.clone(), value())),
        };
        &mut self.leaves[leaf].edit()[position].1
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let (leaf, position) = self.find(key);
        let position = position.ok()?;
        let (_, value) = self.leaves[leaf].edit().remove(position);
        self.len -= 1;
        self.mend(leaf);
        Some(value)
    }

    /// Removes the rows from `from` on for as long as `wanted` holds, and hands each to `take`.
    pub fn drain_from(&mut self, from: &K, mut wanted: impl FnMut(&K) -> bool, mut take: impl FnMut(K, V)) {
        loop {
            let (mut leaf, Ok(mut start) | Err(mut start)) = self.find(from);
            if start == self.leaves[leaf].len() && leaf + 1 < self.leaves.len() {
                (leaf, start) = (leaf + 1, 0);
            }
            let count = self.leaves[leaf][start..].iter().take_while(|(key, _)| wanted(key)).count();
            if count == 0 {
                return;
            }
            let rows = self.leaves[leaf].edit();
            let stopped = start + count < rows.len();
            rows.drain(start..start + count).for_each(|(key, value)| take(key, value));
            self.len -= count;
            self.mend(leaf);
            if stopped {
                return;
            }
        }
    }

    /// Returns where the row ended up.
    fn insert_at(&mut self, mut leaf: usize, mut position: usize, row: (K, V)) -> (usize, usize) {
        if self.leaves[leaf].len() >= Self::LEAF_ROWS {
            // Keys that arrive in order leave full leaves behind them.
            let appending = leaf + 1 == self.leaves.len() && position == self.leaves[leaf].len();
            let cut = if appending { position } else { self.leaves[leaf].len() / 2 };
            let rows = self.leaves[leaf].edit();
            let right = rows.split_off(cut);
            rows.shrink_to_fit();
            self.bounds.insert(leaf, right.first().unwrap_or(&row).0.clone());
            self.leaves.insert(leaf + 1, Page::new(right));
            if appending || position > cut {
                (leaf, position) = (leaf + 1, position - cut);
            }
        }
        let rows = self.leaves[leaf].edit();
        if rows.len() == rows.capacity() {
            // Doubling would leave a third of a large table's memory unused.
            rows.reserve_exact(rows.len().clamp(1, Self::LEAF_ROWS / 4));
        }
        rows.insert(position, row);
        self.len += 1;
        (leaf, position)
    }

    /// Merges a leaf that has lost rows with a neighbour, if it is empty or both are sparse.
    fn mend(&mut self, leaf: usize) {
        let rows = self.leaves[leaf].len();
        if rows > Self::LEAF_ROWS / 4 || self.leaves.len() == 1 {
            return;
        }
        let left = leaf.saturating_sub(1);
        if rows == 0 {
            self.leaves.remove(leaf);
            self.bounds.remove(left);
        } else if self.leaves[left].len() + self.leaves[left + 1].len() <= Self::LEAF_ROWS / 2 {
            let mut right = self.leaves.remove(left + 1);
            self.leaves[left].edit().append(right.edit());
            self.bounds.remove(left);
        }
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

impl<K: Clone + Serialize + DeserializeOwned, V: Serialize + DeserializeOwned> Persist for Tree<K, V> {
    fn save(&self, sink: &mut dyn Sink) {
        save_value(&(self.leaves.len() - 1), sink);
        self.leaves.iter().for_each(|leaf| leaf.save(sink));
    }

    fn load(source: &mut dyn Source) -> Result<Self, LoadError> {
        let further: usize = load_value(source)?;
        let leaves = (0..=further).map(|_| Page::load(source)).collect::<Result<Vec<Page<(K, V)>>, _>>()?;
        let bounds = leaves[1..].iter().map(|leaf| Some(leaf.first()?.0.clone())).collect::<Option<_>>();
        let bounds = bounds.ok_or_else(|| LoadError::Damaged("a tree has an empty leaf".into()))?;
        Ok(Tree { bounds, len: leaves.iter().map(|leaf| leaf.len()).sum(), leaves })
    }
}
