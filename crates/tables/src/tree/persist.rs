//! A tree in checkpoints and in patches. Both hold only leaves: how those are gathered into branches is
//! each copy's own affair. Where rows are cut into leaves follows from the history of changes alone.

use super::{BRANCH_LEAVES, Leaf, Place, Tree};
use crate::persist::{LoadError, Persist, Sink, Source, load_value, save_value};
use crate::{Patch, PatchWriter};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// What a patch says of one stretch of a tree.
#[derive(Serialize, Deserialize)]
enum Stretch<K> {
    /// So many leaves that have not changed. The first key and the length of the last are a check on that.
    Kept { first: K, leaves: usize, last: (K, usize) },
    /// One leaf, which is in the patch.
    New { first: K, rows: usize },
}

impl<K, V> Persist for Tree<K, V>
where
    K: Ord + Clone + Serialize + DeserializeOwned,
    V: Clone + Serialize + DeserializeOwned,
{
    fn save(&self, sink: &mut dyn Sink) {
        save_value(&self.leaves().count(), sink);
        self.leaves().for_each(|leaf| leaf.save(sink));
    }

    fn load(source: &mut dyn Source) -> Result<Self, LoadError> {
        let mut tree = Tree::default();
        for _ in 0..load_value::<usize>(source)? {
            let leaf = Leaf::<K, V>::load(source)?;
            let (first, _) =
                leaf.first().ok_or_else(|| LoadError::Damaged("a tree has an empty leaf".into()))?;
            tree.len += leaf.len();
            tree.push_leaf(first.clone(), leaf);
        }
        Ok(tree)
    }

    fn diff(&self, earlier: &Self, patch: &mut PatchWriter) {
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
            // Leaves that were neighbours then and are now have had nothing between them meanwhile.
            while let Some(next) = leaves.next_if(|(_, next)| is_at(next, earlier.after(place))) {
                (last, place, count) = (next, earlier.after(place), count + 1);
            }
            stretches.push(Stretch::Kept { first, leaves: count, last: (&last.0, last.1.count()) });
        }
        patch.put_value(&(self.len, stretches));
        changed.into_iter().for_each(|leaf| patch.put_page(leaf));
    }

    fn patched(&self, patch: &mut Patch) -> Result<Self, LoadError> {
        let (len, stretches): (usize, Vec<Stretch<K>>) = patch.take_value()?;
        let mut tree = Tree { branches: Vec::new(), len };
        for stretch in stretches {
            match stretch {
                Stretch::New { first, rows } => _ = tree.push_leaf(first, patch.take_page(rows)?),
                Stretch::Kept { first, last, leaves } => tree.share(self, &first, &last, leaves)?,
            }
        }
        Ok(tree)
    }
}

impl<K: Ord + Clone, V: Clone> Tree<K, V> {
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
            place = Place { branch: place.branch + 1, leaf: 0 };
        }
        reached
            .filter(|(key, leaf)| (key, leaf.count()) == (&last.0, last.1))
            .map(drop)
            .ok_or(LoadError::Misfit)
    }
}
