//! The files and directories that Linux knows, by the numbers that it was given for them.
//!
//! The cluster goes by paths, so each entry knows its parent and its name. A directory is no more than
//! that. A file keeps its number through all the versions that are saved from here. One that was
//! replaced from elsewhere gets a new number, as if by a rename, so that Linux never mixes their pages.

use crate::errors::Result;
use crate::file::File;
use fuser::{Errno, INodeNo};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;
use tablestack_protocol::limits::MAX_PATH_BYTES;
use tablestack_protocol::{Name, Path, Time};

pub struct Entry {
    pub number: INodeNo,
    /// `None` for the root, and once it has been removed from here.
    place: Mutex<Option<ChildName>>,
    pub kind: Kind,
}

pub enum Kind {
    Directory { time: Mutex<Time> },
    File(File),
}

/// A name in a directory, which may or may not be taken.
#[derive(Clone)]
pub struct ChildName {
    pub parent: Arc<Entry>,
    pub name: Name,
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

    pub fn path(&self) -> Result<Path> {
        match self.place() {
            Some(place) => place.path(),
            None if self.number == INodeNo::ROOT => Ok(Path::root()),
            None => Err(Errno::ENOENT.into()),
        }
    }
}

impl ChildName {
    pub fn path(&self) -> Result<Path> {
        let (mut path, mut parent) = (format!("/{}", self.name), self.parent.clone());
        while parent.number != INodeNo::ROOT && path.len() <= MAX_PATH_BYTES {
            let above = parent.place().ok_or(Errno::ENOENT)?;
            (path, parent) = (format!("/{}{path}", above.name), above.parent);
        }
        path.parse().map_err(|_| Errno::ENAMETOOLONG.into())
    }

    fn key(&self) -> (INodeNo, Name) {
        (self.parent.number, self.name.clone())
    }
}

pub struct Entries {
    /// Each entry with its FUSE lookup count: how often Linux has been told of it, less what Linux has forgotten.
    by_number: HashMap<INodeNo, (Arc<Entry>, u64)>,
    by_place: HashMap<(INodeNo, Name), Arc<Entry>>,
    last_number: u64,
}

impl Entries {
    pub fn new() -> Entries {
        let kind = Kind::Directory { time: Mutex::default() };
        let root = Arc::new(Entry { number: INodeNo::ROOT, place: Mutex::new(None), kind });
        let by_number = HashMap::from([(INodeNo::ROOT, (root, 1))]);
        Entries { by_number, by_place: HashMap::new(), last_number: INodeNo::ROOT.0 }
    }

    pub fn get(&self, number: INodeNo) -> Result<Arc<Entry>> {
        Ok(self.by_number.get(&number).ok_or(Errno::ESTALE)?.0.clone())
    }

    pub fn at(&self, place: &ChildName) -> Option<Arc<Entry>> {
        self.by_place.get(&place.key()).cloned()
    }

    /// Makes an entry that Linux is about to be told of. One that was at its place can still be used by
    /// whoever has it open.
    pub fn add(&mut self, place: &ChildName, kind: Kind) -> Arc<Entry> {
        self.last_number += 1;
        let number = INodeNo(self.last_number);
        let entry = Arc::new(Entry { number, place: Mutex::new(Some(place.clone())), kind });
        self.by_place.insert(place.key(), entry.clone());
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
            && self.at(&place).is_some_and(|entry| entry.number == number)
        {
            self.by_place.remove(&place.key());
        }
    }

    pub fn remove(&mut self, place: &ChildName) {
        if let Some(entry) = self.by_place.remove(&place.key()) {
            *entry.place.lock() = None;
        }
    }

    pub fn rename(&mut self, from: &ChildName, to: &ChildName) {
        self.remove(to);
        if let Some(entry) = self.by_place.remove(&from.key()) {
            *entry.place.lock() = Some(to.clone());
            self.by_place.insert(to.key(), entry);
        }
    }
}
