//! The files and directories that Linux knows, by the numbers that it was given for them.
//!
//! The cluster goes by paths, so each entry knows its parent and its name. Another machine can give that path to
//! something else, so each entry also knows its [identity](Entry::identity), and every call checks that.
//!
//! A file keeps its number through all the versions that are saved from here. A version from elsewhere gets a new
//! number, so that Linux never mixes their pages. So one place can have several entries, while the older are open.
//! Programs never see these numbers: `stat` and listings give the identity as the inode number.

use super::directory::Directory;
use super::file::File;
use crate::errors::Result;
use fuser::{Errno, INodeNo};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;
use tablestack_protocol::files::{FileOp, Node};
use tablestack_protocol::limits::CALL_BYTES;
use tablestack_protocol::unix::{Attributes, Special};
use tablestack_protocol::{Inode, Name, Path, Time};

pub struct Entry {
    pub number: INodeNo,
    /// The cluster's inode for a directory, or for a file's first version.
    pub identity: Inode,
    /// `None` for the root, and once it has been removed from here.
    place: Mutex<Option<ChildName>>,
    pub kind: Kind,
    /// A link or a pipe is otherwise an empty file, which Linux never asks the mount to open.
    pub special: Option<Special>,
    /// As the cluster last gave them.
    pub saved_attributes: Mutex<Attributes>,
}

pub enum Kind {
    Directory(Directory),
    File(Box<File>),
}

/// A name in a directory, which may or may not be taken.
#[derive(Clone)]
pub struct ChildName {
    pub parent: Arc<Entry>,
    pub name: Name,
}

/// A change to an entry's attributes and time.
#[derive(Clone, Copy, Default)]
pub struct Setting {
    pub attributes: Attributes,
    /// The time of modification. `Some(None)` is the present.
    pub time: Option<Option<Time>>,
}

impl Setting {
    pub fn steps(self, path: &Path) -> impl Iterator<Item = FileOp> + use<> {
        let attributes = (self.attributes != Attributes::default()).then(|| self.attributes.into());
        let time = self.time.map(|at| FileOp::SetTime { path: path.clone(), at });
        time.into_iter()
            .chain(attributes.map(|attributes| FileOp::SetAttributes { path: path.clone(), attributes }))
    }
}

impl Entry {
    pub fn file(&self) -> Result<&File> {
        if let Kind::File(file) = &self.kind { Ok(file) } else { Err(Errno::EISDIR.into()) }
    }

    pub fn place(&self) -> Option<ChildName> {
        self.place.lock().clone()
    }

    pub fn is_removed(&self) -> bool {
        self.number != INodeNo::ROOT && self.place.lock().is_none()
    }

    /// The path by which the entry is known here, or as much of its end as is known. Another machine may have moved
    /// one of its directories since.
    pub fn last_path(&self) -> Path {
        let name = || Path::of_any_length(&format!("/{}", self.place()?.name)).ok();
        self.path().ok().or_else(name).unwrap_or_else(Path::root)
    }

    pub fn path(&self) -> Result<Path> {
        match self.place() {
            Some(place) => place.path(),
            None if self.number == INodeNo::ROOT => Ok(Path::root()),
            None => Err(Errno::ENOENT.into()),
        }
    }
}

impl ChildName {
    /// The step that fails a transaction unless the parent is still at its path. The root always is.
    pub fn guard(&self) -> Result<Option<FileOp>> {
        let (path, inode) = (self.parent.path()?, self.parent.identity);
        Ok((inode != Inode::ROOT).then_some(FileOp::Expect { path, inode }))
    }

    pub fn path(&self) -> Result<Path> {
        let (mut names, mut bytes, mut parent) = (vec![self.name.clone()], 0, self.parent.clone());
        // The bound ends the walk if what is known here of other machines' moves makes a loop.
        while parent.number != INodeNo::ROOT {
            // Only an empty directory is removed, so another machine has taken away what was known to be in it.
            let above = parent.place().ok_or(Errno::ESTALE)?;
            bytes += 1 + above.name.len();
            if bytes > CALL_BYTES {
                return Err(Errno::ENAMETOOLONG.into());
            }
            names.push(above.name);
            parent = above.parent;
        }
        let path: String = names.iter().rev().flat_map(|name| ["/", name]).collect();
        Path::of_any_length(&path).map_err(|_| Errno::ENAMETOOLONG.into())
    }

    /// The path, for a name that is to be made.
    pub fn new_path(&self) -> Result<Path> {
        self.path()?.as_str().parse().map_err(|_| Errno::ENAMETOOLONG.into())
    }

    pub fn key(&self) -> (INodeNo, Name) {
        (self.parent.number, self.name.clone())
    }
}

pub struct Entries {
    /// Each entry with its FUSE lookup count: how often Linux has been told of it, less what Linux has forgotten.
    by_number: HashMap<INodeNo, (Arc<Entry>, u64)>,
    /// In the order of their numbers, which is also that in which they are locked.
    by_place: HashMap<(INodeNo, Name), Vec<Arc<Entry>>>,
    last_number: u64,
}

impl Entries {
    pub fn new() -> Entries {
        let kind = Kind::Directory(Directory::new(Inode::ROOT, Time::default()));
        let root = Arc::new(Entry {
            number: INodeNo::ROOT,
            identity: Inode::ROOT,
            place: Mutex::new(None),
            kind,
            special: None,
            saved_attributes: Mutex::default(),
        });
        let by_number = HashMap::from([(INodeNo::ROOT, (root, 1))]);
        Entries { by_number, by_place: HashMap::new(), last_number: INodeNo::ROOT.0 }
    }

    pub fn get(&self, number: INodeNo) -> Result<Arc<Entry>> {
        Ok(self.by_number.get(&number).ok_or(Errno::ESTALE)?.0.clone())
    }

    pub fn at(&self, place: &ChildName) -> Vec<Arc<Entry>> {
        self.by_place.get(&place.key()).cloned().unwrap_or_default()
    }

    pub fn files(&self) -> Vec<Arc<Entry>> {
        self.by_number
            .values()
            .map(|(entry, _)| entry)
            .filter(|entry| entry.file().is_ok())
            .cloned()
            .collect()
    }

    /// Makes an entry that Linux is about to be told of. One that was at its place can still be used by
    /// whoever has it open.
    pub fn add(&mut self, place: &ChildName, node: &Node, kind: Kind) -> Arc<Entry> {
        self.last_number += 1;
        let number = INodeNo(self.last_number);
        let entry = Arc::new(Entry {
            number,
            identity: node.first_version(),
            place: Mutex::new(Some(place.clone())),
            kind,
            special: node.special().cloned(),
            saved_attributes: Mutex::new(node.attributes()),
        });
        self.by_place.entry(place.key()).or_default().push(entry.clone());
        self.tell(entry)
    }

    /// Adds one to an entry's lookup count, before Linux is told of it.
    pub fn tell(&mut self, entry: Arc<Entry>) -> Arc<Entry> {
        self.by_number.entry(entry.number).or_insert_with(|| (entry.clone(), 0)).1 += 1;
        entry
    }

    pub fn forget(&mut self, number: INodeNo, times: u64) {
        let Some((_, told)) = self.by_number.get_mut(&number) else { return };
        *told = told.saturating_sub(times);
        if *told == 0
            && let Some(place) = self.by_number.remove(&number).and_then(|(entry, _)| entry.place())
        {
            self.take(&place, |entry| entry.number == number);
        }
    }

    /// The file or directory with this identity has been deleted from here.
    pub fn remove(&mut self, place: &ChildName, identity: Inode) {
        for entry in self.take(place, |entry| entry.identity == identity) {
            *entry.place.lock() = None;
        }
    }

    pub fn rename(&mut self, from: &ChildName, to: &ChildName, identity: Inode) {
        for entry in self.take(from, |entry| entry.identity == identity) {
            *entry.place.lock() = Some(to.clone());
            let there = self.by_place.entry(to.key()).or_default();
            there.insert(there.partition_point(|other| other.number.0 < entry.number.0), entry);
        }
    }

    fn take(&mut self, place: &ChildName, is_wanted: impl Fn(&Entry) -> bool) -> Vec<Arc<Entry>> {
        let all = self.by_place.remove(&place.key()).unwrap_or_default();
        let (taken, left): (Vec<_>, Vec<_>) = all.into_iter().partition(|entry| is_wanted(entry));
        if !left.is_empty() {
            self.by_place.insert(place.key(), left);
        }
        taken
    }
}
