//! Walks over a tree that bring nothing into memory. They yield copies of rows, and leave evicted pages evicted.

use super::{Leaves, Tree, child_for};
use crate::PageId;

impl<K: Ord + Clone, V: Clone, const PINNED: usize> Tree<K, V, PINNED> {
    /// All rows from the [floor](Self::floor) of `key` on. Without a floor, that is all rows.
    pub fn copies_from_floor(&self, key: K) -> impl Iterator<Item = (K, V)> {
        let branches = self.branches[child_for(&self.branches, &key)..].iter();
        branches.flat_map(move |(_, branch)| copies_from_floor(branch, key.clone()))
    }

    /// The rows of each branch. A saved branch also has an id, which changes whenever its rows do. So a caller can
    /// remember what it has made of the rows, and leave them unread the next time.
    pub fn copies_by_branch(&self) -> impl Iterator<Item = (Option<PageId>, impl Iterator<Item = (K, V)>)> {
        self.branches.iter().map(|listed| {
            let rows =
                [listed].into_iter().flat_map(|(first, branch)| copies_from_floor(branch, first.clone()));
            (listed.1.id(), rows)
        })
    }
}

fn copies_from_floor<K: Ord + Clone, V: Clone>(
    branch: &Leaves<K, V>,
    key: K,
) -> impl Iterator<Item = (K, V)> {
    let leaves = branch.look();
    (child_for(&leaves, &key)..leaves.len())
        .flat_map(move |leaf| leaves[leaf].1.look(|rows| rows[child_for(rows, &key)..].to_vec()))
}
