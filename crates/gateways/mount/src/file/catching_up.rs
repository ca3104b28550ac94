//! Bringing an open file up to its newest version.
//!
//! An entry normally keeps its version, so that no reader gets a mixture. It changes in place in two cases. A program
//! that takes a lock expects the newest bytes through the descriptor that it has. And a version that only appends has
//! all the bytes of the old one, so readers can go on in it, as `tail -f` does.

use super::locked::Locked;
use super::occasion::Occasion;
use crate::errors::{Failure, Result};
use crate::moves::Reach;
use crate::process::Thread;
use crate::state::cache::Version;
use crate::state::draft::Draft;
use crate::state::entries::Entry;
use crate::state::file::{File, Writer};
use crate::state::status::{Change, Standing, Status};
use crate::volume::Volume;
use fuser::{Errno, FileHandle, INodeNo};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use tablestack_protocol::files::{Node, VersionId};
use tokio::runtime::Handle;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// How many open files the mount looks at each time, though nobody has asked.
const LOOKS_AT_ONCE: usize = 16;
/// The pause in which a neighbour's `write` can go on.
const YIELD: Duration = Duration::from_millis(1);

/// `sendfile`, `splice` and `copy_file_range` stop at the size that Linux remembers, and never ask the mount. So the mount
/// looks for appends to the files that are open for reading, in turns, and then saves this machine's own.
pub async fn keep_following(volume: Weak<Volume>) {
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let Some(volume) = volume.upgrade() else { return };
        let mut open = volume.openers.being_read();
        let may_follow =
            |it: Status| matches!(it.standing, Standing::Clean | Standing::Changed(Change::Appended));
        open.retain(|it| !it.is_removed() && it.status().is_some_and(may_follow));
        open.sort_by_cached_key(|it| it.file().ok().map(|file| file.status.lock().looked_at));
        for entry in open.iter().take(LOOKS_AT_ONCE) {
            match entry.has_appends_to_save() {
                true => volume.place_appends(entry.clone()),
                false => volume.watch_for_appends(entry, &Handle::current()),
            }
        }
    }
}

impl Volume {
    /// Shows the newest version to a thread that is taking a lock.
    pub async fn catch_up(&self, thread: Thread, entry: &Entry) -> Result<()> {
        let Ok(File { status, readers, dropping_pages, .. }) = entry.file() else { return Ok(()) };
        entry.require_not_failed()?;
        // Lock files are deleted all the time, and have no bytes that would be worth a long search.
        let Status { size, nameless_at, .. } = *status.lock();
        let reach = if size > 0 && nameless_at.is_none() { Reach::Tree } else { Reach::OwnDirectory };
        let newest = loop {
            let found = {
                let _paths = self.paths.read().await;
                self.newest_version(entry).await
            };
            if !found.as_ref().is_err_and(Failure::is_stale) || !self.follow_move(entry, reach).await? {
                break found;
            }
        };
        let shown = status.lock().version;
        match newest {
            Ok(node) if VersionId::of(&node) == shown => {}
            Ok(_) => {
                // Pages that were changed through a map belong to the old version, and must reach the draft first.
                self.drop_pages(entry).await?;
                self.await_backlog(thread, Some(entry)).await?;
                while !self.lock(entry).await?.catch_up(thread).await? {
                    if thread.is_dying() {
                        return Err(Errno::EINTR.into());
                    }
                    tokio::time::sleep(YIELD).await;
                }
            }
            // As on a local disk, a file without a name can be locked. Programs look at its count of links.
            Err(failure) if failure.is_stale() => status.lock().nameless_at = Some(Instant::now()),
            Err(failure) => return Err(failure),
        }
        if !readers.lock().confined.is_empty() {
            let lineage = Vec::from_iter(thread.lineage().chain([thread]));
            let own = self.openers.handles(entry.identity, &lineage);
            readers.lock().confined.retain(|handle, _| !own.contains(handle));
        }
        self.release_size(entry).await?;
        self.correct_size(thread, entry).await;
        let _dropping = dropping_pages.lock().await;
        if std::mem::take(&mut status.lock().has_stale_pages) {
            self.drop_pages(entry).await?;
            // Linux does not ask for the size before an append.
            let file = self.file_id(entry);
            tokio::task::spawn_blocking(move || thread.refresh(file)).await.map_err(|_| Errno::EIO)?;
        }
        Ok(())
    }

    /// Looks for other machines' appends in the background, unless it has done so lately.
    pub fn watch_for_appends(self: &Arc<Self>, entry: &Arc<Entry>, runtime: &Handle) {
        let Ok(File { status, .. }) = entry.file() else { return };
        let mut status = status.lock();
        if status.standing != Standing::Clean || status.looked_at.elapsed() < LOOK_EVERY {
            return;
        }
        status.looked_at = Instant::now();
        let (volume, entry) = (self.clone(), entry.clone());
        runtime.spawn(async move {
            let node = volume.newest_version(&entry).await?;
            if !entry.shows(&node) {
                volume.lock(&entry).await?.follow(Version::new(&volume.client, &entry.last_path(), &node));
            }
            Ok::<_, Failure>(())
        });
    }

    /// Saves a file's appends in the background, if another machine's have come first. The size that Linux has counted
    /// would end inside those.
    fn place_appends(self: &Arc<Self>, entry: Arc<Entry>) {
        let volume = self.clone();
        tokio::spawn(async move {
            let File { status, placing, .. } = entry.file()?;
            status.lock().looked_at = Instant::now();
            let Ok(_placing) = placing.try_lock() else { return Ok(()) };
            let node = volume.newest_version(&entry).await?;
            if entry.shows(&node) || status.lock().run != node.appends().since {
                return Ok(());
            }
            volume.save(&entry, Occasion::Look(Thread::UNKNOWN)).await
        });
    }

    /// Has an entry show this machine's appends, and those in `node`. Returns whether it then has all of that version.
    pub async fn catch_up_with(&self, thread: Thread, entry: &Entry, node: &Node) -> Result<bool> {
        let (wanted, occasion) =
            (Version::new(&self.client, &entry.last_path(), node), Occasion::Look(thread));
        let turn = self.await_backlog(occasion.thread(), Some(entry)).await;
        let mut file = self.lock(entry).await?;
        match file.save(occasion, turn).await {
            Err(failure) if failure.is_outage() => return Err(failure),
            // A refusal concerns the writers.
            Err(_) => return Ok(false),
            Ok(()) => file.follow(wanted.clone()),
        }
        Ok(file.state.draft.base.id == wanted.id || file.state.draft.base.extends(&wanted))
    }

    /// Comes before an `open` for reading returns. Linux may have ignored the size in the lookup's answer, and `sendfile`
    /// does not ask again.
    pub async fn announce_size(&self, entry: &Entry) -> Result<()> {
        let File { pages, state, .. } = entry.file()?;
        if !pages.lock().is_unannounced {
            return Ok(());
        }
        {
            let state = state.read().await;
            let mut pages = pages.lock();
            if pages.is_unannounced {
                pages.hold_at(state.draft.size, state.draft.size, true);
            }
        }
        self.end_hold(entry).await?.map_or(Ok(()), Err)
    }

    /// Ends a [hold](crate::state::pages::Hold). Linux then has no stale page, and knows of all saved bytes.
    pub async fn release_size(&self, entry: &Entry) -> Result<()> {
        self.end_hold(entry).await.map(drop)
    }

    /// Returns why the new size could not be announced, if so.
    async fn end_hold(&self, entry: &Entry) -> Result<Option<Failure>> {
        let Ok(File { pages, state, releasing_size, .. }) = entry.file() else { return Ok(None) };
        if pages.lock().hold.is_none() {
            return Ok(None);
        }
        let _releasing = releasing_size.lock().await;
        loop {
            let reading = state.read().await;
            let Some(hold) = pages.lock().hold else { return Ok(None) };
            let draft = &reading.draft;
            let (size, version, last) =
                (draft.size, draft.base.source().id, draft.base.size().saturating_sub(1));
            let byte = if hold.is_news { draft.read(&self.space, last, 1).await } else { Ok(Vec::new()) };
            drop(reading);
            let (byte, failure) = match byte.map_err(Failure::from) {
                Err(failure) if self.lock(entry).await?.recovers_from(&failure, version).await => continue,
                Err(failure) => (Vec::new(), Some(failure)),
                Ok(byte) => (byte, None),
            };
            self.drop_pages_from(entry, hold.stale_from).await?;
            if !byte.is_empty() {
                // A truncation that is under way must not be followed by the size from before it.
                drop(state.read().await);
            }
            // This comes first, or the answer to a lookup would take the announced size back.
            if !pages.lock().advance(hold, size) {
                continue;
            }
            if !byte.is_empty() {
                // Linux ignores the size in the answer to any request during which it has dropped pages. It takes one
                // unasked, but only together with some bytes. Those may have been changed meanwhile, so they go again.
                let (notifier, number) = (self.notifier.get().cloned(), entry.number);
                let _ = tokio::task::spawn_blocking(move || notifier.map(|it| it.store(number, last, &byte)))
                    .await;
                self.drop_pages_from(entry, last).await?;
            }
            pages.lock().release(hold, hold.is_news && failure.is_none());
            return Ok(failure);
        }
    }

    fn release_size_soon(&self, number: INodeNo) {
        let Some(volume) = self.itself.upgrade() else { return };
        tokio::spawn(async move {
            let entry = volume.entries.lock().get(number)?;
            volume.release_size(&entry).await
        });
    }

    /// Has Linux write back and forget its pages of a file. That makes requests, so the caller must not lock the file.
    pub async fn drop_pages(&self, entry: &Entry) -> Result<()> {
        self.drop_pages_from(entry, 0).await
    }

    pub(super) async fn drop_pages_from(&self, entry: &Entry, offset: u64) -> Result<()> {
        let (Some(notifier), number) = (self.notifier.get().cloned(), entry.number) else { return Ok(()) };
        match tokio::task::spawn_blocking(move || notifier.inval_inode(number, offset as i64, 0)).await {
            Ok(Ok(())) => Ok(()),
            // The folder has been unmounted, and has no pages left.
            Ok(Err(error)) if error.raw_os_error() == Some(Errno::ENODEV.code()) => Ok(()),
            _ => Err(Errno::EIO.into()),
        }
    }
}

impl Locked<'_> {
    /// Unsaved changes are saved first, which fails if they would undo another machine's. Returns false if another process
    /// is in the middle of an append.
    async fn catch_up(&mut self, thread: Thread) -> Result<bool> {
        self.save(Occasion::Order(thread), Ok(())).await?;
        if self.entry.has_changes_to_save() {
            if self.state.long_write.is_some_and(|it| it.has_visible_end()) {
                return Ok(false);
            }
            self.save(Occasion::Sync(thread, None), Ok(())).await?;
        }
        self.entry.require_not_failed()?;
        let (newest, base) = (self.newest().await?, &self.state.draft.base);
        if newest.id != base.id {
            let kept = if newest.extends(base) { base.size() } else { 0 };
            self.show(newest, kept);
        }
        Ok(true)
    }

    /// Shows the readers a later version, if it only appends to theirs.
    fn follow(&mut self, later: Arc<Version>) {
        let (base, writers) = (&self.state.draft.base, &self.state.writers);
        let is_first =
            base.size() == 0 && later.size() > 0 && writers.is_empty() && later.stamped_at > base.stamped_at;
        if (is_first || later.extends(base)) && self.may_change_version() {
            self.show_and_announce(later);
        }
    }

    /// This version has these handles' changes together with another machine's. The draft is clean.
    pub(super) fn show_placed(&mut self, version: Arc<Version>, writers: &[FileHandle]) {
        // A map's changed pages fit no version but their own and its extensions.
        let extends = version.extends(&self.state.draft.base);
        if (extends || !self.state.may_be_mapped()) && self.may_change_version() {
            return self.show_and_announce(version);
        }
        if extends && !self.entry.is_removed() {
            // Linux has counted these appends. If the file shrank again, readers of its pages would get zeros.
            for (handle, _) in self.state.writers.iter().filter(|(_, it)| !it.is_appending) {
                self.readers.lock().confined.entry(*handle).or_insert(self.state.draft.base.size());
            }
            return self.show_and_announce(version);
        }
        self.status.lock().size = self.state.draft.size;
        self.pages.lock().note_overcounted();
        writers.iter().for_each(|handle| self.readers.lock().cut_off(*handle));
    }

    /// An editor that holds a lock keeps its version, on which its save decides whether its changes can be merged.
    fn may_change_version(&self) -> bool {
        let locks = self.volume.locks.all();
        let is_locked = |writer: &Writer| {
            locks
                .iter()
                .any(|(file, lock)| *file == self.entry.identity || writer.opener.descends_from(lock.holder))
        };
        self.standing() == Standing::Clean
            && !self.entry.is_removed()
            && self.state.writers.values().all(|it| it.is_appending || !is_locked(it))
    }

    fn show_and_announce(&mut self, version: Arc<Version>) {
        let base = &self.state.draft.base;
        let kept = if version.extends(base) { base.size() } else { 0 };
        self.take_in(version, kept, true);
    }

    /// Replaces the draft, all of whose changes are saved, by a version with other machines' bytes from `kept` on.
    pub(super) fn show(&mut self, version: Arc<Version>, kept: u64) {
        self.take_in(version, kept, kept > 0);
    }

    fn take_in(&mut self, version: Arc<Version>, kept: u64, announces: bool) {
        let size = self.status.lock().size;
        let mut pages = self.pages.lock();
        pages.is_unannounced = true;
        if self.state.readers > 0 || self.state.may_be_mapped() {
            pages.hold_at(size, kept, announces);
            self.volume.release_size_soon(self.entry.number);
        }
        if version.size() < size {
            pages.note_shrunk();
            pages.note_overcounted();
        }
        drop(pages);
        self.note_growth(kept);
        let mut readers = self.readers.lock();
        readers.replace_from(kept);
        readers.overtaken.extend(self.state.writers.keys());
        drop(readers);
        self.start_from(version);
        self.status.lock().has_stale_pages = true;
    }

    /// Replaces the draft by a version.
    pub(super) fn start_from(&mut self, version: Arc<Version>) {
        (self.state.draft, self.state.began_empty) = (Draft::new(version.clone()), false);
        self.rest_on(version.clone());
        let mut status = self.status.lock();
        (status.size, status.time, status.changed_at) = (version.size(), version.time, version.changed_at);
        status.signature = None;
    }

    /// Makes `version` the one that the draft's next save replaces.
    pub(super) fn rest_on(&mut self, version: Arc<Version>) {
        let mut status = self.status.lock();
        (status.version, status.run, status.saved_at) =
            (version.id, version.appends.since, Some(Instant::now()));
        self.state.draft.rest_on(version);
    }

    /// Whether a read or write of these bytes failed because its version was replaced, and may now be tried again. The
    /// new version may be this draft's own save, an append, or that of a machine which has locked another part.
    pub(super) async fn recovers_from(&mut self, failure: &Failure, failed_on: VersionId) -> bool {
        if !failure.was_replaced() {
            return false;
        }
        if self.volume.is_shared_by_ranges(self.entry) && !self.standing().is_refused() {
            let _ = self.catch_up(Thread::UNKNOWN).await;
        } else if let Ok(newest) = self.newest().await {
            // Unsaved changes and an editor's lock keep the draft on its version.
            self.state.draft.base.read_from(&newest);
            self.follow(newest);
        }
        self.state.draft.base.source().id != failed_on
    }
}
