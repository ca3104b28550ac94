//! One [portion](Portion) of a tree.

use super::{BRANCH_LEAVES, LeafPosition, Tree, Window};
use crate::Portion;

impl<K: Ord + Clone, V, const PINNED: usize> Tree<K, V, PINNED> {
    /// About how many leaves have the rows between two keys. This unpacks none.
    pub fn leaves_between(&self, from: &K, to: &K) -> usize {
        let position = |LeafPosition { branch, leaf }| branch * BRANCH_LEAVES + leaf;
        1 + position(self.place_for(to)).saturating_sub(position(self.place_for(from)))
    }

    pub fn window(&self, portion: Portion) -> Window<'_, K, V, PINNED> {
        let leaves = portion.of(self.branches.iter().map(|(_, branch)| branch.count()).sum());
        let first_key = |mut leaf| {
            for (first, branch) in &self.branches {
                match leaf {
                    0 => return Some(first),
                    _ if leaf < branch.count() => return Some(&branch[leaf].0),
                    _ => leaf -= branch.count(),
                }
            }
            None
        };
        let start = first_key(leaves.start).filter(|_| !leaves.is_empty());
        Window { tree: self, start, end: first_key(leaves.end) }
    }
}

impl<'a, K: Ord + Clone, V, const PINNED: usize> Window<'a, K, V, PINNED> {
    pub fn iter(&self) -> impl Iterator<Item = &'a (K, V)> + use<'a, K, V, PINNED> {
        self.rows_from(self.start)
    }

    /// Its rows whose keys are at least `from`, in order.
    pub fn iter_from(&self, from: &K) -> impl Iterator<Item = &'a (K, V)> + use<'a, K, V, PINNED> {
        self.rows_from(self.start.map(|start| start.max(from)))
    }

    fn rows_from(&self, from: Option<&K>) -> impl Iterator<Item = &'a (K, V)> + use<'a, K, V, PINNED> {
        let end = self.end;
        let is_before_end = move |key: &K| end.is_none_or(|end| key < end);
        let rows = from.filter(|from| is_before_end(from)).map(|from| self.tree.iter_from(from));
        rows.into_iter().flatten().take_while(move |(key, _)| is_before_end(key))
    }
}
