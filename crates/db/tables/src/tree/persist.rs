//! A tree in checkpoints and in deltas. A delta holds only leaves, and each copy groups those into branches in its own way.
//! How rows are cut into leaves follows from the history of changes alone, so all copies agree on that.

use super::{BRANCH_LEAVES, Leaf, LeafPosition, Tree, child_for};
use crate::branch::{Branch, Child};
use crate::checkpoint::{LoadError, Sink, Source};
use crate::persist::Persist;
use crate::pieces::load_with_format;
use crate::{Delta, DeltaWriter, Sampler, Sweep, save_value};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::any::type_name;
use tablestack_wire::{Format, Since};

/// A tree's first page in a checkpoint.
#[derive(Serialize, Deserialize)]
#[serde(bound(serialize = "K: Serialize", deserialize = "K: Deserialize<'de>"))]
struct Root<K> {
    leaves: usize,
    leaf_rows: usize,
    #[serde(with = "Since::<12>")]
    rows: usize,
    /// The first key of each branch, and how many leaves it has.
    #[serde(with = "Since::<12>")]
    branches: Vec<(K, usize)>,
}

impl<K, V> Child for (K, Leaf<K, V>)
where
    K: Clone + Serialize + DeserializeOwned,
    V: Serialize + DeserializeOwned,
{
    type Row = (K, V);
    type Label = (K, usize);

    fn label(&self) -> (K, usize) {
        (self.0.clone(), self.1.count())
    }

    fn labelled<E>(
        (first, rows): (K, usize),
        page: impl FnOnce(usize) -> Result<Leaf<K, V>, E>,
    ) -> Result<Self, E> {
        Ok((first, page(rows)?))
    }

    fn page(&self) -> Option<&Leaf<K, V>> {
        Some(&self.1)
    }

    fn replace(&mut self, page: Leaf<K, V>) {
        self.1 = page;
    }
}

/// Leaves that are neighbours in both snapshots of a diff, and have not changed.
struct Unchanged<'a, K> {
    first: &'a K,
    leaves: usize,
    /// Where the last leaf is in the later snapshot.
    last: LeafPosition,
    /// Where the leaf after it is in the earlier snapshot.
    next: LeafPosition,
}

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
        let branches = Vec::from_iter(self.branches.iter().map(|(first, branch)| (first, branch.count())));
        let leaves = branches.iter().map(|(_, leaves)| leaves).sum();
        save_value(&Root { leaves, leaf_rows: Self::LEAF_ROWS, rows: self.len, branches }, sink);
        self.branches.iter().for_each(|(_, branch)| branch.save(sink));
    }

    fn load(&mut self, source: &mut dyn Source) -> Result<(), LoadError> {
        *self = Tree::default();
        let (Root { leaves, leaf_rows, rows, branches }, format) = load_with_format::<Root<K>>(source)?;
        // This is for the test that loads each format's data. In a cluster, the audit would find and mend the effect.
        // All replicas hand over the same leaves at the same entry, so from there on they may cut them in a new way.
        if cfg!(debug_assertions) && leaf_rows != Self::LEAF_ROWS && format != Format::HANDOVER {
            return Err(LoadError::Unpinned { tree: type_name::<Self>(), leaf_rows });
        }
        if format.has::<12>() {
            let load = |(first, leaves)| Branch::load(source, leaves).map(|branch| (first, branch));
            (self.branches, self.len) = (branches.into_iter().map(load).collect::<Result<_, _>>()?, rows);
            return Ok(());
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
        let mut run: Option<Unchanged<K>> = None;
        let close = |Unchanged { first, leaves, last, .. }| {
            let (key, leaf) = &self.branches[last.branch].1[last.leaf];
            Stretch::Kept { first, leaves, last: (key, leaf.count()) }
        };
        let mut place = LeafPosition::default();
        while self.has_leaf(place) {
            let Some((first, before, leaves)) = self.unchanged_at(place, earlier) else {
                let (first, leaf) = &self.branches[place.branch].1[place.leaf];
                stretches.extend(run.take().map(close));
                stretches.push(Stretch::New { first, rows: leaf.count() });
                changed.push(leaf);
                place = self.after(place);
                continue;
            };
            // Two unchanged leaves that are neighbours in both snapshots have had no leaf between them in the meantime.
            stretches.extend(run.take_if(|run| run.next != before).map(close));
            let (first, so_far) = run.map_or((first, 0), |run| (run.first, run.leaves));
            let [last, was] = [place, before].map(|it| LeafPosition { leaf: it.leaf + leaves - 1, ..it });
            run = Some(Unchanged { first, leaves: so_far + leaves, last, next: earlier.after(was) });
            place = self.after(last);
        }
        stretches.extend(run.map(close));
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
            branch.sample(sampler);
        }
    }

    fn pack(&mut self, sweep: &mut Sweep) {
        self.branches.iter_mut().for_each(|(_, branch)| branch.sweep(sweep));
    }
}

impl<K: Ord + Clone, V: Clone, const PINNED: usize> Tree<K, V, PINNED> {
    /// If `earlier` has the leaf at `place` too, returns the leaf's key, its place there, and 1. If `earlier` has the whole
    /// branch that begins with the leaf, the number is that of the branch's leaves, and the branch stays closed.
    fn unchanged_at(&self, place: LeafPosition, earlier: &Self) -> Option<(&K, LeafPosition, usize)> {
        let (first, branch) = &self.branches[place.branch];
        if place.leaf == 0 {
            let before = LeafPosition { branch: child_for(&earlier.branches, first), leaf: 0 };
            if earlier.branches.get(before.branch)?.1.is(branch) {
                return Some((first, before, branch.count()));
            }
        }
        let (first, leaf) = &branch[place.leaf];
        let before = earlier.place_for(first);
        earlier.leaf(before)?.1.is(leaf).then_some((first, before, 1))
    }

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
            let end = branch.count().min(place.leaf + count);
            let is_whole = place.leaf == 0 && end == branch.count();
            if is_whole && (end >= BRANCH_LEAVES / 4 || self.branches.is_empty()) {
                self.branches.push(listed.clone());
            } else {
                let leaves = branch[place.leaf..end].iter();
                leaves.for_each(|(key, leaf)| _ = self.push_leaf(key.clone(), leaf.clone()));
            }
            (reached, count) = (Some(LeafPosition { leaf: end - 1, ..place }), count - (end - place.leaf));
            place = LeafPosition { branch: place.branch + 1, leaf: 0 };
        }
        reached
            .and_then(|place| other.leaf(place))
            .filter(|(key, leaf)| (key, leaf.count()) == (&last.0, last.1))
            .map(drop)
            .ok_or(LoadError::Misfit)
    }
}
