//! What a lock shows to the process that takes it.
//!
//! Two processes that opened a file before and after another machine's save have two [entries](crate::entries), each with
//! its own draft and pages. So that one process is up to date says nothing of its neighbour, and every lock brings its
//! own taker's files up to date.

use super::table::Changing;
use crate::Volume;
use crate::entries::Entry;
use crate::errors::{Result, unless_stale};
use crate::process::Thread;
use fuser::{Errno, FileHandle};
use futures::future::join_all;
use parking_lot::Mutex;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

/// Who has opened each handle.
#[derive(Default)]
pub struct Openers(Mutex<HashMap<FileHandle, Opener>>);

pub struct Opener {
    pub process: Thread,
    pub entry: Arc<Entry>,
    /// Whether the handle both reads and writes, as it must for a shared, writable map.
    pub edits: bool,
}

impl Openers {
    pub fn add(&self, handle: FileHandle, opener: Opener) {
        self.0.lock().insert(handle, opener);
    }

    pub fn remove(&self, handle: FileHandle) {
        self.0.lock().remove(&handle);
    }

    pub fn edits(&self, handle: FileHandle) -> bool {
        self.0.lock().get(&handle).is_some_and(|it| it.edits)
    }

    pub(super) fn is_edited(&self, entry: &Entry) -> bool {
        self.0.lock().values().any(|it| it.edits && it.entry.number == entry.number)
    }

    /// The files that this process has opened for reading and writing, or may have inherited so.
    pub(super) fn edited_by(&self, process: Thread) -> Vec<Arc<Entry>> {
        let lineage = Vec::from_iter(process.lineage().chain([process]));
        self.entries(|it| it.edits && lineage.contains(&it.process))
    }

    fn entries(&self, is_wanted: impl Fn(&Opener) -> bool) -> Vec<Arc<Entry>> {
        each_once(self.0.lock().values().filter(|it| is_wanted(it)).map(|it| it.entry.clone()).collect())
    }
}

fn each_once(mut entries: Vec<Arc<Entry>>) -> Vec<Arc<Entry>> {
    entries.sort_by_key(|entry| entry.number.0);
    entries.dedup_by_key(|entry| entry.number);
    entries
}

impl Volume {
    /// Brings the locked file and the taker's [companions](Volume::companions) up to date.
    pub(super) async fn show_newest(
        &self,
        changing: &Changing<'_>,
        locked: &Entry,
        taker: Thread,
        is_mapped: bool,
    ) -> Result<()> {
        let mut companions = self.companions(locked, taker);
        if !is_mapped {
            return self.catch_up_all(Some(locked), &companions).await;
        }
        // The map keeps other machines out. So a file that was shown under it can have changed only through another entry.
        companions.retain(|it| changing.record().shown.get(&it.identity) != Some(&Some(it.number)));
        let is_first = changing.record().mapped.is_none();
        if companions.is_empty() && !is_first {
            return Ok(());
        }
        self.require_one_database(changing, locked, taker)?;
        // An unlock under a map saves nothing, since the lock stays on this machine.
        let is_twin =
            |it: &Entry| companions.iter().any(|own| own.identity == it.identity && own.number != it.number);
        for twin in self.openers.entries(|it| is_twin(&it.entry)) {
            if twin.has_changes_to_save() {
                self.lock(&twin).await?.save_unasked().await?;
            }
        }
        self.catch_up_all(is_first.then_some(locked), &companions).await?;

        let open: HashSet<_> = self.openers.entries(|_| true).iter().map(|it| it.identity).collect();
        let shown = &mut changing.record().shown;
        shown.retain(|file, _| open.contains(file));
        for it in companions {
            shown.entry(it.identity).and_modify(|only| *only = None).or_insert(Some(it.number));
        }
        Ok(())
    }

    /// Whether a process that shares a locked map has this entry open.
    pub fn is_open_under_a_map(&self, entry: &Entry) -> bool {
        let sharers = self.locks.sharers_of_maps();
        !self
            .openers
            .entries(|it| it.entry.number == entry.number && sharers.contains(&it.process))
            .is_empty()
    }

    /// The other entries that a lock may protect, as SQLite's do its log: those that the taker has open for reading and
    /// writing, and those through which it reads a file that it locks.
    fn companions(&self, locked: &Entry, taker: Thread) -> Vec<Arc<Entry>> {
        let mut companions = self.openers.entries(|it| it.process == taker && !it.edits);
        companions.retain(|it| {
            it.identity == locked.identity
                || self.locks.find(it.identity, |lock| lock.holder == taker).is_some()
        });
        companions.extend(self.openers.edited_by(taker));
        companions.retain(|it| it.number != locked.number);
        each_once(companions)
    }

    async fn catch_up_all(&self, locked: Option<&Entry>, companions: &[Arc<Entry>]) -> Result<()> {
        let saved = companions.iter().filter(|it| !it.has_changes_to_save());
        let (own, others) = tokio::join!(
            join_all(locked.map(|it| self.catch_up(it))),
            join_all(saved.map(|it| self.catch_up(it)))
        );
        others.into_iter().map(unless_stale).chain(own).collect()
    }

    /// SQLite's processes tell each other of a checkpoint through the map alone, with no lock that would bring a second
    /// entry up to date. So those who share a `-shm` file must also share the entries of its database and its log.
    fn require_one_database(&self, changing: &Changing<'_>, locked: &Entry, taker: Thread) -> Result<()> {
        let path = locked.last_path();
        let Some(database) = path.as_str().strip_suffix("-shm") else { return Ok(()) };
        let sharers: HashSet<_> =
            changing.record().held.iter().map(|lock| lock.holder).chain([taker]).collect();
        let open = self.openers.entries(|it| sharers.contains(&it.process));
        let is_open_twice = |path: &str| open.iter().filter(|it| it.last_path().as_str() == path).count() > 1;
        if is_open_twice(database) || is_open_twice(&format!("{database}-wal")) {
            return Err(Errno::ENOLCK.into());
        }
        Ok(())
    }
}
