//! How a plan finds names: among its own changes first, and then in the rows at hand.
//!
//! A path is resolved a name at a time, from the nearest directory that has a [shortcut](crate::files::shortcuts).

use super::{Halt, Plan};
use crate::files::{Key, Need, Row, Witness};
use tablestack_protocol::files::{FileError, Mark, Node};
use tablestack_protocol::{Inode, Name, path};

/// A name's node, and for how long a [`Witness`] may rely on it. What this plan has made is not to be
/// relied on at all, since it may never be applied.
pub(super) struct Found {
    pub node: Node,
    pub fresh_until: u64,
}

impl<'a> Plan<'a> {
    pub(super) fn existing(&mut self, path: &'a str, need: Need) -> Result<(Key, Found), Halt> {
        let key = self.locate(path, Need::Read)?;
        let node = self.get(&key, need)?.ok_or_else(|| FileError::NotFound(path.into()))?;
        Ok((key, node))
    }

    /// The key of `path`. With [`Need::Create`], parents that are missing are made, and their watches end.
    pub(super) fn locate(&mut self, path: &'a str, parents: Need) -> Result<Key, Halt> {
        let (parent, name) = path::split(path).ok_or(FileError::Root)?;
        if self.last_directory.0 != parent || self.has_passed_watch && parents == Need::Create {
            let (inode, witness) = self.resolve(parent, path, parents)?;
            self.changes.witness.include(&witness);
            self.last_directory = (parent, inode);
        }
        Ok(Key { directory: self.last_directory.1, name: Name::new(name) })
    }

    /// The `directory` on the way to `path`, looked up from its nearest ancestor that has a shortcut.
    fn resolve(&mut self, directory: &str, path: &str, parents: Need) -> Result<(Inode, Witness), Halt> {
        let (mut inode, mut witness, mut end) = (Inode::ROOT, self.shortcuts.witness(), 0);
        let ancestors = path::ancestors(directory);
        for ancestor in ancestors.take_while(|ancestor| !ancestor.is_empty() && !self.avoids_shortcuts) {
            if let Some((known, relied_on)) = self.shortcuts.directory(ancestor, self.moment.ticks) {
                witness.include(relied_on);
                (inode, end) = (known, ancestor.len());
                break;
            }
        }
        if end == directory.len() {
            return Ok((inode, witness));
        }
        for part in directory[end..].split('/').skip(1) {
            end += 1 + part.len();
            let key = Key { directory: inode, name: Name::new(part) };
            let so_far = directory.get(..end).unwrap_or(directory);
            let found = self.get(&key, parents)?;
            witness.rely_on(&key, found.as_ref().map_or(0, |found| found.fresh_until));
            inode = match found {
                Some(Found { node, .. }) if node.watch().is_some() => {
                    // A shortcut would lead a later writer past the watch.
                    witness.rely_on(&key, 0);
                    self.pass_watch(key, node, parents)?
                }
                Some(Found { node, .. }) if node.is_directory() => node.inode,
                Some(_) => return Err(FileError::NotADirectory(so_far.into()).into()),
                None if parents == Need::Create => self.new_directory(key),
                None => return Err(FileError::NotFound(path.into()).into()),
            };
            self.shortcuts.remember(so_far, inode, &witness, self.moment.ticks);
        }
        Ok((inode, witness))
    }

    /// Goes through a watched directory. On the way to a new name, that ends the watch.
    fn pass_watch(&mut self, key: Key, node: Node, parents: Need) -> Result<Inode, Halt> {
        let inode = node.inode;
        if parents == Need::Create {
            self.get(&key, Need::Write)?;
            self.changes.rows.insert(key, Some(Node { mark: Mark::None, ..node }));
        } else {
            self.has_passed_watch = true;
        }
        Ok(inode)
    }

    pub(super) fn get(&mut self, key: &Key, need: Need) -> Result<Option<Found>, Halt> {
        self.get_at_hand(key, need).inspect_err(|_| {
            if self.missing.rows.last().is_none_or(|last| (&last.0, last.1) != (key, need)) {
                self.missing.rows.push((key.clone(), need));
            }
        })
    }

    pub(super) fn get_at_hand(&mut self, key: &Key, need: Need) -> Result<Option<Found>, Halt> {
        if let Some(changed) = self.changes.rows.get(key) {
            return Ok(changed.clone().map(|node| Found { node, fresh_until: 0 }));
        }
        let Row { node, fresh_until } =
            self.files.at_hand(self.moment.here, key, need).ok_or(Halt::Missing)?;
        if self.moment.ticks >= fresh_until {
            self.changes.loans_used.push(key.clone());
        }
        Ok(node.map(|node| Found { node: node.clone(), fresh_until }))
    }

    /// Changes a row that paths may lead through, so that they must be looked up afresh.
    pub(super) fn change_paths(&mut self, key: Key, node: Option<Node>) {
        self.changes.rows.insert(key, node);
        (self.last_directory, self.avoids_shortcuts) = (("", Inode::ROOT), true);
    }
}
