//! What a lock shows to the process that takes it.
//!
//! Two processes that opened a file before and after another machine's save have two [entries](crate::state::entries), each with
//! its own draft and pages. So that one process is up to date says nothing of its neighbour, and every lock brings its
//! own taker's files up to date.

use crate::errors::{Result, unless_stale};
use crate::file::Occasion;
use crate::process::Thread;
use crate::state::entries::Entry;
use crate::state::locks::{Changing, Lock};
use crate::state::openers::{Opener, each_once};
use crate::volume::Volume;
use fuser::{Errno, FileHandle};
use futures::future::join_all;
use std::collections::HashSet;
use std::sync::Arc;
use std::time::Instant;

impl Volume {
    /// The files that this process has opened for reading and writing, or may have inherited so.
    pub(super) fn edited_by(&self, process: Thread) -> Vec<Arc<Entry>> {
        let lineage = Vec::from_iter(process.lineage().chain([process]));
        let mut edited = self.openers.entries(|it| it.edits && lineage.contains(&it.process));
        // A daemon has its descriptors from a parent that has ended.
        let copied = |it: &&Opener| it.edits && it.was_closed && !lineage.contains(&it.process);
        let copies = Vec::from_iter(
            self.openers.by_handle.lock().values().filter(copied).map(|it| (it.process, it.entry.clone())),
        );
        for (opener, entry) in copies {
            if opener.is_gone() && (process.has_open(self.file_id(&entry)) || entry.is_mapped_by(process)) {
                edited.push(entry);
            }
        }
        each_once(edited)
    }

    /// Whether the thread's process or one of its ancestors has opened this entry.
    pub fn is_open_in_lineage(&self, thread: Thread, entry: &Entry) -> bool {
        let lineage = Vec::from_iter(thread.lineage());
        let is_it = |it: &Opener| it.entry.number == entry.number && lineage.contains(&it.process);
        !self.openers.entries(is_it).is_empty()
    }

    /// Notes who has opened a file. A lock that another of its threads has taken since the lookup has missed the file,
    /// so this makes up for that.
    pub async fn note_open(
        &self,
        handle: FileHandle,
        thread: Thread,
        entry: &Arc<Entry>,
        reads: bool,
        edits: bool,
    ) -> Result<()> {
        let process = thread.process();
        self.openers
            .by_handle
            .lock()
            .insert(handle, Opener { process, entry: entry.clone(), reads, edits, was_closed: false });
        let newest_at = entry.file()?.status.lock().newest_at;
        let was_missed = self.openers.shown_at.lock().peek(&process).is_some_and(|at| *at > newest_at);
        if was_missed && (edits || self.locks.lease(entry.identity).is_some()) {
            self.catch_up_all(thread, None, std::slice::from_ref(entry)).await?;
            entry.file()?.readers.lock().forget(handle);
        }
        Ok(())
    }

    /// Brings the locked file and the taker's [companions](Volume::companions) up to date.
    pub(super) async fn show_newest(
        &self,
        changing: &Changing<'_>,
        locked: &Entry,
        lock: Lock,
        is_mapped: bool,
    ) -> Result<()> {
        self.catch_up_for(changing, locked, lock, is_mapped).await?;
        let own = self
            .openers
            .entries(|it| it.process == lock.taker() && (it.edits || it.entry.identity == locked.identity));
        for entry in own.iter().map(|it| &**it).chain([locked]) {
            let Ok(file) = entry.file() else { continue };
            for handle in
                self.openers.handles(entry.identity, &[lock.taker()]).into_iter().chain([lock.handle])
            {
                file.readers.lock().forget(handle);
            }
        }
        Ok(())
    }

    async fn catch_up_for(
        &self,
        changing: &Changing<'_>,
        locked: &Entry,
        lock: Lock,
        is_mapped: bool,
    ) -> Result<()> {
        let (taker, thread) = (lock.taker(), lock.thread);
        let was_mapped = changing.record().mapped.is_some();
        if !was_mapped || self.locks.find(locked.identity, |lock| lock.taker() == taker).is_none() {
            self.openers.shown_at.lock().put(taker, Instant::now());
        }
        let mut companions = self.companions(locked, taker);
        if !is_mapped {
            return self.catch_up_all(thread, Some(locked), &companions).await;
        }
        // The map keeps other machines out. So a file that was shown under it can have changed only through another entry.
        companions.retain(|it| changing.record().shown.get(&it.identity) != Some(&Some(it.number)));
        if companions.is_empty() && was_mapped {
            return Ok(());
        }
        self.require_one_database(changing, locked, taker)?;
        // An unlock under a map saves nothing, since the lock stays on this machine.
        let is_twin =
            |it: &Entry| companions.iter().any(|own| own.identity == it.identity && own.number != it.number);
        for twin in self.openers.entries(|it| is_twin(&it.entry)) {
            if twin.has_changes_to_save() {
                self.save(&twin, Occasion::Order(thread)).await?;
            }
        }
        self.catch_up_all(thread, (!was_mapped).then_some(locked), &companions).await?;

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
                || self.locks.find(it.identity, |lock| lock.taker() == taker).is_some()
        });
        companions.extend(self.edited_by(taker));
        companions.retain(|it| it.number != locked.number);
        each_once(companions)
    }

    async fn catch_up_all(
        &self,
        thread: Thread,
        locked: Option<&Entry>,
        companions: &[Arc<Entry>],
    ) -> Result<()> {
        let (own, others) = tokio::join!(
            join_all(locked.map(|it| self.catch_up(thread, it))),
            join_all(companions.iter().map(|it| self.catch_up(thread, it)))
        );
        others
            .into_iter()
            .map(unless_stale)
            .chain(own)
            .chain(companions.iter().map(|it| it.require_not_failed()))
            .collect()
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
