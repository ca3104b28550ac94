//! A tree in checkpoints and in deltas. Both hold only leaves, and each copy groups those into branches in its own way.
//! How rows are cut into leaves follows from the history of changes alone, so all copies agree on that.

use super::{BRANCH_LEAVES, Leaf, LeafPosition, Tree};
use crate::checkpoint::{LoadError, Sink, Source};
use crate::persist::Persist;
use crate::pieces::load_with_format;
use crate::{Delta, DeltaWriter, Sampler, Sweep, save_value};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::any::type_name;
use tablestack_wire::Format;

/// What a delta says of one stretch of a tree.
#[derive(Serialize, Deserialize)]
enum Stretch<K> {
    /// So many leaves that have not changed. The first key and the length of the last are a check on that.
    Kept { first: K, leaves: usize, last: (K, usize) },
    /// One leaf, which is in the delta.
    New { first: K, rows: usize },
}

impl<K, V, const PINNED: usize> Persist for Tree<K, V, PINNED>
where
    K: Ord + Clone + Serialize + DeserializeOwned,
    V: Clone + Serialize + DeserializeOwned,
{
    fn save(&self, sink: &mut dyn Sink) {
        save_value(&(self.leaves().count(), Self::LEAF_ROWS), sink);
        self.leaves().for_each(|leaf| leaf.save(sink));
    }

    fn load(&mut self, source: &mut dyn Source) -> Result<(), LoadError> {
        *self = Tree::default();
        let ((leaves, leaf_rows), format) = load_with_format::<(usize, usize)>(source)?;
        // This is for the test that loads each format's data. In a cluster, the audit would find and mend the effect.
        // All replicas hand over the same leaves at the same entry, so from there on they may cut them in a new way.
        if cfg!(debug_assertions) && leaf_rows != Self::LEAF_ROWS && format != Format::HANDOVER {
            return Err(LoadError::Unpinned { tree: type_name::<Self>(), leaf_rows });
        }
        for _ in 0..leaves {
            let mut first = None;
            let leaf = Leaf::<K, V>::load(source, |rows| first = rows.first().map(|(key, _)| key.clone()))?;
            let first = first.ok_or_else(|| LoadError::Damaged("a tree has an empty leaf".into()))?;
            self.len += leaf.count();
            self.push_leaf(first, leaf);
        }
        Ok(())
    }

    fn diff(&self, earlier: &Self, delta: &mut DeltaWriter) {
        let (mut stretches, mut changed) = (Vec::new(), Vec::new());
        let mut leaves = self.branches.iter().flat_map(|(_, branch)| &branch.leaves).peekable();
        let is_at = |leaf: &Leaf<K, V>, place| earlier.leaf(place).is_some_and(|(_, before)| leaf.is(before));
        while let Some(mut last @ (first, leaf)) = leaves.next() {
            let (mut place, mut count) = (earlier.place_for(first), 1);
            if !is_at(leaf, place) {
                stretches.push(Stretch::New { first, rows: leaf.count() });
                changed.push(leaf);
                continue;
            }
            // Two unchanged leaves that are neighbours in both snapshots have had no leaf between them in the meantime.
            while let Some(next) = leaves.next_if(|(_, next)| is_at(next, earlier.after(place))) {
                (last, place, count) = (next, earlier.after(place), count + 1);
            }
            stretches.push(Stretch::Kept { first, leaves: count, last: (&last.0, last.1.count()) });
        }
        delta.put_value(&(self.len, stretches));
        changed.into_iter().for_each(|leaf| delta.put_page(leaf));
    }

    fn with_delta(&self, delta: &mut Delta) -> Result<Self, LoadError> {
        let (len, stretches): (usize, Vec<Stretch<K>>) = delta.take_value()?;
        let mut tree = Tree { len, ..Tree::default() };
        for stretch in stretches {
            match stretch {
                Stretch::New { first, rows } => _ = tree.push_leaf(first, delta.take_page(rows)?),
                Stretch::Kept { first, last, leaves } => tree.share(self, &first, &last, leaves)?,
            }
        }
        Ok(tree)
    }

    fn sample(&self, sampler: &mut Sampler) {
        for (_, branch) in &self.branches {
            if !sampler.has_room() {
                return;
            }
            sampler.take_pages(branch.leaves.iter().map(|(_, leaf)| Some(leaf)));
        }
    }

    fn pack(&mut self, sweep: &mut Sweep) {
        for branch in 0..self.branches.len() {
            let count = self.branches[branch].1.leaves.len();
            for leaf in sweep.skip(count)..count {
                if !sweep.has_room() {
                    return;
                }
                if let Some(packed) = sweep.visit(Some(&self.branches[branch].1.leaves[leaf].1)) {
                    self.edit_branch(branch)[leaf].1 = packed;
                }
            }
        }
    }
}

impl<K: Ord + Clone, V: Clone, const PINNED: usize> Tree<K, V, PINNED> {
    /// Appends `count` leaves of `other`: whole branches where it can, since that touches none of their leaves.
    fn share(
        &mut self,
        other: &Self,
        first: &K,
        last: &(K, usize),
        mut count: usize,
    ) -> Result<(), LoadError> {
        let mut place = other.place_for(first);
        if other.leaf(place).is_none_or(|(key, _)| key != first) {
            return Err(LoadError::Misfit);
        }
        let mut reached = None;
        while count > 0 {
            let listed @ (_, branch) = other.branches.get(place.branch).ok_or(LoadError::Misfit)?;
            let leaves = &branch.leaves[place.leaf..branch.leaves.len().min(place.leaf + count)];
            if leaves.len() == branch.leaves.len() && leaves.len() >= BRANCH_LEAVES / 4 {
                self.branches.push(listed.clone());
            } else {
                leaves.iter().for_each(|(key, leaf)| _ = self.push_leaf(key.clone(), leaf.clone()));
            }
            (reached, count) = (leaves.last(), count - leaves.len());
            place = LeafPosition { branch: place.branch + 1, leaf: 0 };
        }
        reached
            .filter(|(key, leaf)| (key, leaf.count()) == (&last.0, last.1))
            .map(drop)
            .ok_or(LoadError::Misfit)
    }
}
