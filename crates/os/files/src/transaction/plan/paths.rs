//! How a plan finds names: among its own changes first, and then in the rows at hand. A task also has [trails](super::trails).
//!
//! A path is resolved a name at a time, from the nearest directory that is in the path cache.

use super::{Found, Halt, Listed, Plan};
use crate::tables::{AtHand, Key, Need};
use crate::transaction::parked::MAX_INTENTS;
use tablestack_protocol::files::{FileError, Node};
use tablestack_protocol::{Inode, Name, path};

impl<'p> Plan<'_, 'p> {
    /// With [`Need::Write`], a temporary output is refused.
    pub(super) fn existing(&mut self, path: &'p str, need: Need) -> Result<(Key, Found), Halt> {
        let (key, found) = self.existing_or_temporary(path, need)?;
        if need == Need::Write {
            found.node.require_not_temporary(path, None)?;
        }
        Ok((key, found))
    }

    /// For the steps that edit nothing, though they change a row.
    pub(super) fn existing_or_temporary(&mut self, path: &'p str, need: Need) -> Result<(Key, Found), Halt> {
        let key = self.locate(path, (Need::Read, need))?;
        let node = self.get_last(&key, need)?.ok_or_else(|| FileError::NotFound(path.into()))?;
        Ok((key, node))
    }

    /// The key of `path`. `needs` is what the step needs of the parents, and what it will need of the last name.
    /// With [`Need::Create`], parents that are missing are made, and their watches end.
    pub(super) fn locate(&mut self, path: &'p str, needs @ (parents, _): (Need, Need)) -> Result<Key, Halt> {
        let (parent, name) = path::split(path).ok_or(FileError::Root)?;
        if let Some(directory) = self.in_directory {
            // If the path still leads there, the write ends the watches on the way like any other.
            if parents == Need::Create && self.system.format().has::<13>() {
                match self.resolve(parent, path, (Need::Read, Need::Read)) {
                    Ok(found) if found == directory => _ = self.resolve(parent, path, needs)?,
                    Ok(_) | Err(Halt::Refused(_)) => {}
                    Err(Halt::Missing) => return Err(Halt::Missing),
                }
            }
            return Ok(Key { directory, name: Name::new(name) });
        }
        if self.last_directory.0 != parent || self.has_passed_watch && parents == Need::Create {
            self.last_directory = (parent, self.resolve(parent, path, needs)?);
        }
        Ok(Key { directory: self.last_directory.1, name: Name::new(name) })
    }

    /// Finds `directory`, which is on the way to `path`, and relies on the names that lead to it. It starts from the
    /// nearest ancestor in the path cache.
    fn resolve(
        &mut self,
        directory: &str,
        path: &str,
        needs @ (parents, _): (Need, Need),
    ) -> Result<Inode, Halt> {
        let (mut inode, mut read_set, mut end) = (Inode::ROOT, self.path_cache.read_set(), 0);
        let ancestors = path::ancestors(directory);
        for ancestor in ancestors.take_while(|ancestor| !ancestor.is_empty() && !self.avoids_path_cache) {
            if let Some((known, relied_on)) = self.path_cache.directory(ancestor, self.system.ticks()) {
                if ancestor.len() == directory.len() {
                    self.changes.read_set.include(relied_on);
                    return Ok(known);
                }
                read_set.include(relied_on);
                (inode, end) = (known, ancestor.len());
                break;
            }
        }
        for part in path::parts(&directory[end..]).skip(1) {
            end += 1 + part.len();
            // A trail comes before a loan, or a loan that arrived after the start would count as used only where the read set is lost.
            if let Some((next, step)) = self.follow_trail(inode, part).filter(|(_, step)| step.file.is_none())
            {
                read_set.rely_on_walk(next, step.serial);
                inode = next;
                continue;
            }
            let key = Key { directory: inode, name: Name::new(part) };
            let so_far = directory.get(..end).unwrap_or(directory);
            let found = self.get_at_hand(&key, parents);
            let found = found.inspect_err(|_| self.miss_way(key.clone(), path, end - part.len(), needs))?;
            read_set.rely_on(&key, found.as_ref().map_or(0, |found| found.fresh_until));
            inode = match found {
                Some(Found { node, .. }) if node.is_watched() => {
                    // This path must not be cached, or a later writer would get past the watch without ending it.
                    read_set.rely_on(&key, 0);
                    self.pass_watch(so_far, key, node, parents)?
                }
                Some(Found { node, .. }) if node.is_directory() => node.inode,
                Some(_) => return Err(FileError::NotADirectory(so_far.into()).into()),
                None if parents == Need::Create => self.new_directory(key),
                None => return Err(FileError::NotFound(path.into()).into()),
            };
            self.path_cache.remember(so_far, inode, &read_set, self.system.ticks());
        }
        self.changes.read_set.include(&read_set);
        Ok(inode)
    }

    /// Goes through a watched directory. On the way to a new name, that ends the watch, and a temporary folder is refused.
    fn pass_watch(&mut self, path: &str, key: Key, node: Node, parents: Need) -> Result<Inode, Halt> {
        let inode = node.inode;
        if parents == Need::Create {
            node.require_not_temporary(path, None)?;
        }
        self.has_passed_watch |= node.temporary_of().is_some();
        if node.names_watch().is_some() {
            self.listed.entry(inode).or_insert_with(|| Listed { key: key.clone(), is_changed: false });
        }
        if node.watch().is_none() {
            return Ok(inode);
        }
        if parents == Need::Create {
            self.get(&key, Need::Write)?;
            self.changes.rows.insert(key, Some(node.with_watch(None)));
        } else {
            self.has_passed_watch = true;
        }
        Ok(inode)
    }

    /// Gets the last name of a step's path.
    pub(super) fn get_last(&mut self, key: &Key, need: Need) -> Result<Option<Found>, Halt> {
        self.get(key, need).inspect_err(|_| {
            let changed = &mut self.missing.changed;
            if need != Need::Read && changed.len() < MAX_INTENTS && !changed.contains(key) {
                changed.push(key.clone());
            }
        })
    }

    pub(super) fn get(&mut self, key: &Key, need: Need) -> Result<Option<Found>, Halt> {
        self.get_at_hand(key, need).inspect_err(|_| self.missing.add_row(key, need))
    }

    pub(super) fn get_at_hand(&mut self, key: &Key, need: Need) -> Result<Option<Found>, Halt> {
        let prepared = || self.intents.iter().find(|intent| intent.key == *key)?.held();
        if let Some(changed) = self.changes.rows.get(key).or_else(prepared) {
            return Ok(changed.clone().map(|node| Found { node, fresh_until: 0 }));
        }
        let AtHand { node, fresh_until } =
            self.files.at_hand(self.system.here(), key, need).ok_or(Halt::Missing)?;
        if self.system.ticks() >= fresh_until {
            self.changes.loans_used.push(key.clone());
        }
        Ok(node.map(|node| Found { node: node.clone(), fresh_until }))
    }

    pub(super) fn remove(&mut self, key: Key, node: &Node) {
        match node.is_directory() {
            true => self.change_paths(key, None),
            false => self.changes.rows.insert(key, None),
        }
    }

    /// Changes a row that paths may lead through, so that they must be looked up afresh.
    pub(super) fn change_paths(&mut self, key: Key, node: Option<Node>) {
        self.changes.rows.insert(key, node);
        self.last_directory = ("", Inode::ROOT);
        self.avoids_path_cache = true;
    }
}
