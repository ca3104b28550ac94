//! The namespace as a plain tree, whose leaves are the numbers of files.

use std::collections::BTreeMap;
use std::iter;
use tablestack_protocol::files::FileError;
use tablestack_protocol::{Name, Path, path};

/// Directories refer to each other by position, so that no depth can overflow the stack. The root is
/// first. A deleted directory is merely no longer referred to.
pub(super) struct Tree(Vec<BTreeMap<Name, Entry>>);

#[derive(Clone, Copy)]
enum Entry {
    File(u32),
    Directory(u32),
    /// The name was deleted or moved away, and has not been used again.
    Removed,
}

/// A file's name in its directory, wherever that directory moves.
pub(super) struct Place {
    directory: usize,
    name: Name,
    pub file: usize,
}

impl Default for Tree {
    fn default() -> Tree {
        Tree(vec![BTreeMap::new()])
    }
}

impl Tree {
    pub fn read(&mut self, path: &str) -> Result<usize, FileError> {
        let (directory, name) = self.locate(path, false)?;
        match directory.get(name) {
            Some(&Entry::File(file)) => Ok(file as usize),
            Some(Entry::Directory(_)) => Err(FileError::IsADirectory(path.into())),
            None | Some(Entry::Removed) => Err(FileError::NotFound(path.into())),
        }
    }

    pub fn write(&mut self, path: &Path, file: usize) -> Result<(), FileError> {
        self.insert(path, Entry::File(file as u32))
    }

    pub fn rename(&mut self, from: &Path, to: &Path) -> Result<(), FileError> {
        let entry = self.remove(from)?;
        if from.contains(to) {
            return Err(FileError::IntoItself { from: from.to_string(), to: to.to_string() });
        }
        self.insert(to, entry)
    }

    pub fn delete(&mut self, path: &Path) -> Result<(), FileError> {
        self.remove(path).map(drop)
    }

    /// Removes these files from the directories in which they were written, if they are still there.
    pub fn remove_temporaries(&mut self, temporaries: Vec<Place>) {
        for Place { directory, name, file } in temporaries {
            let entry = self.0[directory].get_mut(&name);
            if let Some(entry) =
                entry.filter(|entry| matches!(entry, Entry::File(it) if *it as usize == file))
            {
                *entry = Entry::Removed;
            }
        }
    }

    pub fn place_of(&mut self, path: &Path) -> Result<Place, FileError> {
        let file = self.read(path.as_str())?;
        let (directory, name) = self.find_directory(path.as_str(), false)?;
        Ok(Place { directory, name: name.into(), file })
    }

    pub fn files(&self) -> impl Iterator<Item = (String, usize)> {
        self.walk().filter_map(|(path, entry)| match entry {
            Entry::File(file) => Some((path, file as usize)),
            _ => None,
        })
    }

    /// Each directory from which names were removed, with those names in order.
    pub fn removed(&self) -> impl Iterator<Item = (String, Vec<Name>)> {
        let root = ("/".into(), Entry::Directory(0));
        iter::once(root).chain(self.walk()).filter_map(|(path, entry)| {
            let Entry::Directory(directory) = entry else { return None };
            let removed = self.0[directory as usize].iter().filter(|(_, it)| matches!(it, Entry::Removed));
            let names: Vec<_> = removed.map(|(name, _)| name.clone()).collect();
            (!names.is_empty()).then_some((path, names))
        })
    }

    fn walk(&self) -> impl Iterator<Item = (String, Entry)> {
        let mut stack = vec![(String::new(), self.0[0].iter())];
        iter::from_fn(move || {
            loop {
                let (directory, entries) = stack.last_mut()?;
                let Some((name, &entry)) = entries.next() else {
                    stack.pop();
                    continue;
                };
                let path = [directory, "/", name].concat();
                if let Entry::Directory(inner) = entry {
                    stack.push((path.clone(), self.0[inner as usize].iter()));
                }
                return Some((path, entry));
            }
        })
    }

    fn insert(&mut self, path: &Path, entry: Entry) -> Result<(), FileError> {
        let (directory, name) = self.locate(path.as_str(), true)?;
        match directory.insert(name.into(), entry) {
            None | Some(Entry::Removed) => Ok(()),
            Some(_) => Err(FileError::Exists(path.to_string())),
        }
    }

    fn remove(&mut self, path: &Path) -> Result<Entry, FileError> {
        let (directory, name) = self.locate(path.as_str(), false)?;
        match directory.insert(name.into(), Entry::Removed) {
            None | Some(Entry::Removed) => Err(FileError::NotFound(path.to_string())),
            Some(entry) => Ok(entry),
        }
    }

    /// The directory that holds a path's last part, and that part.
    fn locate<'p>(
        &mut self,
        path: &'p str,
        make_parents: bool,
    ) -> Result<(&mut BTreeMap<Name, Entry>, &'p str), FileError> {
        let (directory, name) = self.find_directory(path, make_parents)?;
        Ok((&mut self.0[directory], name))
    }

    fn find_directory<'p>(
        &mut self,
        path: &'p str,
        make_parents: bool,
    ) -> Result<(usize, &'p str), FileError> {
        let (parent, name) = path::split(path).ok_or(FileError::Root)?;
        let mut directory = 0;
        for part in parent.split('/').skip(1) {
            directory = match self.0[directory].get(part) {
                Some(&Entry::Directory(inner)) => inner as usize,
                Some(Entry::File(_)) => return Err(FileError::NotADirectory(path.into())),
                None | Some(Entry::Removed) if make_parents => {
                    let made = self.0.len();
                    self.0.push(BTreeMap::new());
                    self.0[directory].insert(part.into(), Entry::Directory(made as u32));
                    made
                }
                None | Some(Entry::Removed) => return Err(FileError::NotFound(path.into())),
            };
        }
        Ok((directory, name))
    }
}
