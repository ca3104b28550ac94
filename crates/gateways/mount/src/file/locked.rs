//! A file under its write lock: opening it, setting its attributes, and recording its changes.

use super::occasion::Occasion;
use crate::errors::Result;
use crate::process::Thread;
use crate::state::entries::{Entry, Setting};
use crate::state::file::{Access, File, State, Writer};
use crate::state::lease::Fence;
use crate::state::pages::Pages;
use crate::state::readers::Readers;
use crate::state::refusals::{Author, Step};
use crate::state::status::{Change, Standing, Status};
use crate::volume::Volume;
use fuser::{Errno, FileHandle};
use parking_lot::Mutex;
use std::sync::atomic::Ordering;
use tablestack_protocol::unix::Attributes;
use tokio::sync::RwLockWriteGuard;

/// A file under its write lock.
pub struct Locked<'a> {
    pub(super) volume: &'a Volume,
    pub(super) entry: &'a Entry,
    pub(super) status: &'a Mutex<Status>,
    pub(super) readers: &'a Mutex<Readers>,
    pub(super) pages: &'a Mutex<Pages>,
    pub(super) state: RwLockWriteGuard<'a, State>,
}

impl Volume {
    pub async fn lock<'a>(&'a self, entry: &'a Entry) -> Result<Locked<'a>> {
        let File { status, readers, pages, state, .. } = entry.file()?;
        Ok(Locked { volume: self, entry, status, readers, pages, state: state.write().await })
    }
}

impl Locked<'_> {
    pub fn open(&mut self, thread: Thread, access: Access) -> Result<FileHandle> {
        let writes = access.writes;
        let has_lost_bytes = self.entry.is_removed() && !self.state.is_open() && !self.state.draft.is_local();
        self.volume.reopeners.note_open(thread, has_lost_bytes);
        if has_lost_bytes || self.standing().is_refused() {
            // That has happened since it was looked up. Linux looks again.
            return Err(Errno::ESTALE.into());
        }
        self.volume.require_no_writer_since_lock(thread, &self.state.draft.base)?;
        let handle =
            FileHandle(2 * self.volume.files_opened.fetch_add(1, Ordering::Relaxed) + u64::from(writes));
        if !writes {
            self.state.readers += 1;
            return Ok(handle);
        }
        self.volume.charge(thread, handle, self.entry.number)?;
        let writer =
            Writer { opener: Author::of(thread), access, is_appending: access.appends, has_changes: false };
        self.state.writers.insert(handle, writer);
        Ok(handle)
    }

    /// The cluster would refuse to save a job's temporary output, and a shell does not look at what `close` returns.
    pub async fn require_not_temporary(&mut self) -> Result<()> {
        // The file may have been moved or taken over since it was looked up, which ends the mark.
        if self.state.draft.base.is_temporary && !self.entry.is_removed() && self.newest().await?.is_temporary
        {
            return Err(Errno::EPERM.into());
        }
        Ok(())
    }

    /// A mode or an owner is saved at once. Times that are set in the middle of writing, as `tar` and `cp -a` do, are
    /// saved with the bytes.
    pub async fn set(&mut self, thread: Thread, setting: Setting) -> Result<()> {
        let sets_rights = Attributes { accessed_at: None, ..setting.attributes } != Attributes::default();
        if sets_rights && self.volume.drafts.written_by(thread.process()).contains(&self.entry.number) {
            // The new rights are meant for the new bytes.
            self.save(Occasion::Sync(thread, None), Ok(())).await?;
        }
        self.state.drops_privileges &= setting.attributes.mode.is_none();
        let (is_removed, now) = (self.entry.is_removed(), self.volume.date());
        if !self.entry.has_changes_to_save() && !is_removed {
            let node = self.volume.set(thread, self.entry, setting).await?;
            let mut status = self.status.lock();
            (status.time, status.changed_at) = (node.created_at, node.ctime());
            return Ok(());
        }
        let attributes = Attributes { accessed_at: None, ..setting.attributes };
        if is_removed {
            let mut saved = self.entry.saved_attributes.lock();
            *saved = attributes.over(*saved);
        } else if attributes != Attributes::default() {
            self.volume.set(thread, self.entry, Setting { attributes, time: None }).await?;
        }
        self.state.changes += 1;
        let mut status = self.status.lock();
        (status.accessed_at, status.changed_at) =
            (setting.attributes.accessed_at.or(status.accessed_at), now);
        if let Some(at) = setting.time {
            (status.time, status.has_chosen_time) = (at.unwrap_or(now), at.is_some());
        }
        Ok(())
    }

    /// Fetches all the bytes of an open file that is about to be deleted or replaced, so that its handles still work.
    pub async fn keep_for_handles(&mut self) -> Result<()> {
        if self.state.is_open() || self.state.is_awaited {
            self.state.draft.fetch_from(&self.volume.space, 0).await?;
        }
        Ok(())
    }

    /// Ties the draft to the locks under which this thread changes it. Fails if one of them has expired, or if the
    /// thread's script must stop.
    pub(super) fn require_leases(&mut self, thread: Thread) -> Result<()> {
        let file = self.entry.identity;
        self.volume.require_no_refusal(thread, Step::Write(file), Some(file))?;
        let current = Some((thread, self.volume.locks.grants()));
        if self.state.fenced_for != current {
            let fence = self.volume.fence(thread, Some(self.entry.identity));
            fence.step()?;
            self.add_fence(fence);
            if thread != Thread::UNKNOWN {
                let author = Author::of(thread);
                if author.is_lost() {
                    // The file may have taken in its rerun's version. If the attempt goes on after all, it lacks these bytes.
                    self.volume.accounts.note_loss(thread);
                    return Err(Errno::EIO.into());
                }
                self.volume.drafts.note_author(self.entry.number, author);
            }
            self.state.fenced_for = current;
        }
        self.state.fence.step().map(drop)
    }

    pub(super) fn add_fence(&mut self, fence: Fence) {
        let leases = &mut self.state.fence.0;
        leases.retain(|lease| lease.is_lost() || !lease.locks().is_empty());
        leases.extend(fence.0.into_iter().filter(|lease| lease.drafts.lock().insert(self.entry.number)));
    }

    pub(super) fn drop_fence(&mut self) {
        self.state.fenced_for = None;
        for lease in self.state.fence.0.drain(..) {
            lease.drafts.lock().remove(&self.entry.number);
        }
    }

    pub(super) fn note(&mut self, handle: FileHandle, change: Change) {
        self.state.writers.entry(handle).and_modify(|writer| writer.has_changes = true);
        if change == Change::Edited {
            self.state.long_write = None;
            self.pages.lock().note_edit();
        }
        self.volume.drafts.note_change(self.entry.number, &self.state.draft);
        let mut status = self.status.lock();
        match status.standing.change_mut() {
            Some(earlier) => *earlier = change.max(*earlier),
            None => status.standing = Standing::Changed(change),
        }
        let now = self.volume.client.stamp();
        (status.size, status.time, status.changed_at) = (self.state.draft.size, now.date(), now.date());
        status.has_chosen_time = false;
        (self.state.written_at, self.state.changes) = (now.time, self.state.changes + 1);
    }
}
