//! What file operations mean, in the plainest terms: a map from whole paths. It shares no code with the kernel, and is
//! the model against which histories must be linearizable (Herlihy and Wing, 1990).

use porcupine_rs::Model;
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Item {
    Directory,
    /// Every write has a tag of its own, which its bytes show. A copy has its source's.
    File(u32),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Tree(pub BTreeMap<String, Item>);

#[derive(Clone, Debug)]
pub enum Change {
    Write { path: String, tag: u32, replace: bool },
    MakeDirectory { path: String, existing_ok: bool },
    Rename { from: String, to: String, replace: bool },
    Delete { path: String, recursive: bool },
    Copy { from: String, to: String, replace: bool },
}

#[derive(Clone, Debug)]
pub enum Seen {
    /// One transaction. If its answer never came, it is given all the time in the world to take effect.
    Changed {
        changes: Vec<Change>,
        succeeded: Option<bool>,
    },
    Found {
        path: String,
        item: Option<Item>,
    },
    /// A task that is done, with the tag of the file that it found at each path.
    Ran {
        reads: Vec<(String, u32)>,
        changes: Vec<Change>,
    },
    Whole(Tree),
}

impl Model for Tree {
    type State = Tree;
    type Op = Seen;
    type Metadata = ();

    fn init() -> Tree {
        Tree::default()
    }

    fn step(tree: &Tree, seen: &Seen) -> (bool, Tree) {
        match seen {
            Seen::Changed { changes, succeeded } => {
                let mut changed = tree.clone();
                let succeeds = changes.iter().all(|change| changed.apply(change).is_some());
                (succeeded.is_none_or(|it| it == succeeds), if succeeds { changed } else { tree.clone() })
            }
            Seen::Found { path, item } => (tree.0.get(path) == item.as_ref(), tree.clone()),
            Seen::Ran { reads, changes } => {
                let has_read = reads.iter().all(|(path, tag)| tree.0.get(path) == Some(&Item::File(*tag)));
                let mut changed = tree.clone();
                (has_read && changes.iter().all(|change| changed.apply(change).is_some()), changed)
            }
            Seen::Whole(whole) => (whole == tree, tree.clone()),
        }
    }
}

impl Tree {
    pub fn apply(&mut self, change: &Change) -> Option<()> {
        match change {
            Change::Write { path, tag, replace } => self.put(path, Item::File(*tag), *replace),
            Change::MakeDirectory { path, existing_ok: true }
                if self.0.get(path) == Some(&Item::Directory) =>
            {
                Some(())
            }
            Change::MakeDirectory { path, .. } => self.put(path, Item::Directory, false),
            Change::Rename { from, to, replace } if from == to => {
                (*replace && self.0.contains_key(from)).then_some(())
            }
            Change::Rename { from, to, .. } if is_within(to, from) => None,
            Change::Rename { from, to, replace } => {
                let item = *self.0.get(from)?;
                self.put(to, item, *replace && item != Item::Directory)?;
                let moved = self.take(from);
                self.0.extend(
                    moved.into_iter().map(|(path, item)| (format!("{to}{}", &path[from.len()..]), item)),
                );
                Some(())
            }
            Change::Copy { from, to, replace } => {
                let item = *self.0.get(from).filter(|item| **item != Item::Directory)?;
                self.put(to, item, *replace)
            }
            Change::Delete { path, recursive } => {
                (*self.0.get(path)? != Item::Directory || *recursive).then(|| drop(self.take(path)))
            }
        }
    }

    fn put(&mut self, path: &str, item: Item, replace: bool) -> Option<()> {
        for (end, _) in path.match_indices('/').skip(1) {
            (*self.0.entry(path[..end].into()).or_insert(Item::Directory) == Item::Directory).then_some(())?;
        }
        self.0.insert(path.into(), item).is_none_or(|old| replace && old != Item::Directory).then_some(())
    }

    fn take(&mut self, root: &str) -> Vec<(String, Item)> {
        self.0.extract_if(.., |path, _| path == root || is_within(path, root)).collect()
    }
}

fn is_within(path: &str, directory: &str) -> bool {
    path.strip_prefix(directory).is_some_and(|rest| rest.starts_with('/'))
}
