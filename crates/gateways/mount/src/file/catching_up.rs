//! Bringing an open file up to its newest version.
//!
//! An entry normally keeps its version, so that no reader gets a mixture. It changes in place in two cases. A program
//! that takes a lock expects the newest bytes through the descriptor that it has. And a version that only appends has
//! all the bytes of the old one, so readers can go on in it, as `tail -f` does.

use super::appends::YIELD;
use super::status::{Standing, Status};
use super::{File, Locked, Occasion};
use crate::Volume;
use crate::cache::Version;
use crate::draft::Draft;
use crate::entries::Entry;
use crate::errors::{Failure, Result};
use crate::moves::Reach;
use crate::process::Thread;
use fuser::Errno;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tablestack_protocol::files::VersionId;
use tokio::runtime::Handle;

const LOOK_EVERY: Duration = Duration::from_millis(500);

impl Volume {
    /// Shows the newest version to a thread that is taking a lock.
    pub async fn catch_up(&self, thread: Thread, entry: &Entry) -> Result<()> {
        let Ok(File { status, dropping_pages, .. }) = entry.file() else { return Ok(()) };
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
            // A truncation that stayed unsaved would later undo what others have written under their locks.
            Ok(node) if VersionId::of(&node) == shown && !entry.has_rewrite_to_save() => {}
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
        let _dropping = dropping_pages.lock().await;
        if std::mem::take(&mut status.lock().has_stale_pages) {
            self.drop_pages(entry).await?;
            // Linux does not ask for the size before an append, and takes a smaller one only from an answer to `stat`.
            let file = self.file_id(entry);
            tokio::task::spawn_blocking(move || thread.refresh(file)).await.map_err(|_| Errno::EIO)?;
        }
        Ok(())
    }

    /// Comes before Linux is told the size. Shows other machines' appends, and looks for more in the background, unless it
    /// has done so lately.
    pub fn watch_for_appends(self: &Arc<Self>, entry: &Arc<Entry>, runtime: &Handle) {
        let Ok(file @ File { status, readers, state, .. }) = entry.file() else { return };
        if let Ok(state) = state.try_write() {
            Locked { volume: self, entry, status, readers, state }.follow_later(file);
        }
        let mut status = status.lock();
        if status.standing != Standing::Clean || status.looked_at.elapsed() < LOOK_EVERY {
            return;
        }
        status.looked_at = Instant::now();
        let (volume, entry) = (self.clone(), entry.clone());
        runtime.spawn(async move {
            let node = volume.newest_version(&entry).await?;
            *entry.file()?.later.lock() = Some(Version::new(&volume.client, &entry.last_path(), &node));
            Ok::<_, Failure>(())
        });
    }

    /// Has Linux write back and forget its pages of a file. That makes requests, so the caller must not lock the file.
    pub async fn drop_pages(&self, entry: &Entry) -> Result<()> {
        let (Some(notifier), number) = (self.notifier.get().cloned(), entry.number) else { return Ok(()) };
        match tokio::task::spawn_blocking(move || notifier.inval_inode(number, 0, 0)).await {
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
        if self.entry.has_rewrite_to_save() && self.state.draft.size == 0 {
            let newest = self.newest().await?;
            if newest.id != self.state.draft.base.id && newest.was_written_after(self.state.written_at) {
                // The file was only emptied here, and another machine has filled it since.
                self.show(newest, 0);
                self.note_all_saved();
            }
        }
        self.save(Occasion::Order(thread), Ok(())).await?;
        if self.entry.has_changes_to_save() {
            if self.state.last_append.is_some_and(|it| it.has_visible_end()) {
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

    pub(super) fn follow_later(&mut self, file: &File) {
        let later = file.later.lock().take();
        later.into_iter().for_each(|later| self.follow(later));
    }

    /// Shows the readers a later version, if it only appends to theirs. This machine's own appends may have moved in it.
    fn follow(&mut self, later: Arc<Version>) {
        let (draft, writers) = (&self.state.draft, &self.state.writers);
        let is_first = draft.size == 0 && writers.is_empty() && later.stamped_at > draft.base.stamped_at;
        let has_own_appends = later.stamped_at >= self.state.saved_until;
        if (is_first || later.extends(&draft.base) && has_own_appends)
            && later.size() > draft.size
            && self.standing() == Standing::Clean
            && !self.entry.is_removed()
            && writers.values().all(|it| it.only_appends && !it.has_emptied)
        {
            self.show(later, draft.base.size());
        }
    }

    /// Replaces the draft, all of whose changes are saved, by a version with other machines' bytes from `kept` on.
    pub(super) fn show(&mut self, version: Arc<Version>, kept: u64) {
        self.state.writers.values_mut().for_each(|writer| writer.has_emptied = false);
        self.readers.lock().replace_from(kept);
        self.state.draft = Draft::new(version.clone());
        self.rest_on(version.clone());
        let mut status = self.status.lock();
        (status.size, status.time, status.changed_at) = (version.size(), version.time, version.changed_at);
        (status.signature, status.has_stale_pages) = (None, true);
    }

    /// Makes `version` the one that the draft's next save replaces.
    pub(super) fn rest_on(&mut self, version: Arc<Version>) {
        let mut status = self.status.lock();
        (status.version, status.saved_at) = (version.id, Some(Instant::now()));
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
            self.follow(newest);
        }
        self.state.draft.base.id != failed_on
    }
}
