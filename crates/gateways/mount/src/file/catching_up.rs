//! Bringing an open file up to its newest version.
//!
//! An entry normally keeps its version, so that no reader gets a mixture. It changes in place in two cases. A program
//! that takes a lock expects the newest bytes through the descriptor that it has. And a version that only appends has
//! all the bytes of the old one, so readers can go on in it, as `tail -f` does.

use super::status::Change;
use super::{File, Locked};
use crate::Volume;
use crate::cache::Version;
use crate::draft::Draft;
use crate::entries::Entry;
use crate::errors::{Failure, Result};
use fuser::Errno;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tablestack_protocol::files::VersionId;
use tablestack_protocol::locks::{FileLock, LockKind};
use tokio::runtime::Handle;

const LOOK_EVERY: Duration = Duration::from_millis(500);

impl Volume {
    pub async fn catch_up(&self, entry: &Entry) -> Result<()> {
        let Ok(File { status, dropping_pages, .. }) = entry.file() else { return Ok(()) };
        entry.require_not_failed()?;
        let newest = {
            let _paths = self.paths.read().await;
            self.newest_version(entry).await
        };
        match newest {
            Ok(node) if VersionId::of(&node) == status.lock().version => {}
            Ok(_) => {
                // Pages that were changed through a map belong to the old version, and must reach the draft first.
                self.drop_pages(entry).await?;
                self.lock(entry).await?.catch_up().await?;
            }
            // As on a local disk, a file without a name can be locked. Programs look at its count of links.
            Err(failure) if failure.is_stale() => status.lock().nameless_at = Some(Instant::now()),
            Err(failure) => return Err(failure),
        }
        let _dropping = dropping_pages.lock().await;
        if std::mem::take(&mut status.lock().has_stale_pages) {
            // Linux does not ask for the size before an append. To store nothing at the end tells it that the file has
            // grown. If that fails, so does the next step.
            let size = status.lock().size;
            let _ = self.notifier.get().map(|notifier| notifier.store(entry.number, size, &[]));
            self.drop_pages(entry).await?;
        }
        Ok(())
    }

    /// Looks in the background for other machines' appends, unless it has done so lately.
    pub fn watch_for_appends(self: &Arc<Self>, entry: Arc<Entry>, runtime: &Handle) {
        let Ok(mut status) = entry.file().map(|file| file.status.lock()) else { return };
        if status.change.is_some() || status.looked_at.elapsed() < LOOK_EVERY {
            return;
        }
        status.looked_at = Instant::now();
        let (volume, entry) = (self.clone(), entry.clone());
        runtime.spawn(async move {
            let node = volume.newest_version(&entry).await?;
            volume.lock(&entry).await?.follow(Version::new(&volume.client, &entry.last_path(), &node));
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
    /// Unsaved changes are saved first, which fails if they would undo another machine's.
    async fn catch_up(&mut self) -> Result<()> {
        let change = self.status.lock().change;
        if change.is_some_and(|change| change != Change::Rewritten) {
            self.save_unasked().await?;
            if self.entry.has_changes_to_save() {
                // Another process is in the middle of an append.
                self.save(None).await?;
            }
        }
        let newest = self.newest().await?;
        if change == Some(Change::Rewritten) {
            self.rest_on(newest);
            (self.state.due, self.state.written_at) = (None, self.volume.now());
        } else if newest.id != self.state.draft.base.id {
            self.show(newest);
        }
        Ok(())
    }

    /// Shows the readers a later version, if it only appends to theirs.
    fn follow(&mut self, later: Arc<Version>) {
        let base = &self.state.draft.base;
        let extends = later.appends.since == base.appends.since
            && !later.appends.signatures.is_empty()
            && later.size() > base.size();
        let is_untouched = self.status.lock().change.is_none() && self.state.draft.size == base.size();
        if extends && is_untouched && self.state.writers.is_empty() {
            self.show(later);
        }
    }

    /// Replaces the draft, all of whose changes are saved, by a version with other machines' bytes.
    pub(super) fn show(&mut self, version: Arc<Version>) {
        self.state.writers.values_mut().for_each(|writer| writer.has_emptied = false);
        self.state.end_has_moved |= version.size() != self.state.draft.size;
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
        if self.holds_part(|_| true) && !self.status.lock().has_failed {
            let _ = self.catch_up().await;
        } else if let Ok(newest) = self.newest().await {
            self.follow(newest);
        }
        self.state.draft.base.id != failed_on
    }

    /// Notes a change in place. While all such changes lie in parts that this mount has locked, they can be made again
    /// on another machine's version.
    pub(super) fn note_patch(&mut self, bytes: Range<u64>) {
        const MOST_PATCHES: usize = 1 << 16;
        let is_locked = self
            .holds_part(|it| it.exclusive && it.first_byte <= bytes.start && bytes.end <= it.last_byte + 1);
        let has_room = self.state.patches.len() < MOST_PATCHES;
        match self.state.patches.last_mut() {
            _ if !is_locked => self.state.has_unlocked_change = true,
            Some(last) if last.end == bytes.start => last.end = bytes.end,
            _ if has_room => self.state.patches.push(bytes),
            _ => self.state.has_unlocked_change = true,
        }
    }

    /// Whether the cluster has granted such a lock on less than the whole file.
    fn holds_part(&self, is_it: impl Fn(&FileLock) -> bool) -> bool {
        self.holds(|it| {
            it.kind == LockKind::Fcntl && (it.first_byte, it.last_byte) != (0, FileLock::END) && is_it(it)
        })
    }

    /// Whether the cluster has granted this mount such a lock on the file.
    pub(super) fn holds(&self, is_it: impl Fn(&FileLock) -> bool) -> bool {
        self.volume.locks.lease(self.entry.identity).is_some_and(|lease| lease.locks().iter().any(is_it))
    }
}
