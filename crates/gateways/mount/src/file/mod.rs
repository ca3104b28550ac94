//! One file, shared by all who have it open here.
//!
//! They share one draft, but each writer answers for its own changes: its `close` saves them, or fails. Changes
//! that the cluster has refused for good are never saved on their own account.

mod appends;
mod backlog;
mod catching_up;
mod closing;
mod due;
mod saving;
mod status;

pub use appends::UNDER_LOCK;
pub use backlog::{Backlog, RETRY, keep_retrying};
pub use due::STALL;

use crate::Volume;
use crate::cache::Version;
use crate::draft::Draft;
use crate::entries::{Entry, Setting};
use crate::errors::{Failure, Result};
use crate::lease::Fence;
use crate::process::Thread;
use appends::Append;
use due::Due;
use fuser::{Errno, FileHandle};
use parking_lot::Mutex;
use saving::Attempt;
use status::{Change, Status};
use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;
use tablestack_protocol::Time;
use tablestack_protocol::unix::Attributes;
use tempfile::TempPath;
use tokio::sync::{RwLock, RwLockWriteGuard};

/// A handle's number tells this, so that a reader's `close` need not wait for the file's lock.
pub fn only_reads(handle: FileHandle) -> bool {
    handle.0.is_multiple_of(2)
}

pub struct File {
    pub status: Mutex<Status>,
    state: RwLock<State>,
    /// Held while stale pages go, so that a second lock's taker waits for that too.
    dropping_pages: tokio::sync::Mutex<()>,
}

struct State {
    draft: Draft,
    readers: usize,
    writers: HashMap<FileHandle, Writer>,
    /// The time that the next version is to have, if it was set after the last write.
    time: Option<Time>,
    last_append: Option<Append>,
    /// Whether Linux may have another size for the file, since the draft has caught up with another machine.
    end_has_moved: bool,
    /// The unsaved changes in place to parts of the file that this mount had locked.
    patches: Vec<Range<u64>>,
    /// Whether the draft has any other unsaved change.
    has_unlocked_change: bool,
    /// The leases under which the unsaved changes were made.
    fence: Fence,
    /// The thread whose leases were last added, and the count of [grants](crate::locks::Locks::grants) then.
    fenced_for: Option<(Thread, u64)>,
    /// When the draft was last changed.
    written_at: Time,
    due: Option<Due>,
    /// The draft's name in the scratch folder, while it waits for the cluster.
    copy: Option<TempPath>,
    /// Why the draft lacks a page that was written through a map. Linux says so once, perhaps to nobody.
    lost_page: Option<Errno>,
    /// The saves that got no answer, since the last that did.
    in_doubt: Vec<Attempt>,
}

#[derive(Default)]
struct Writer {
    opener: Thread,
    has_emptied: bool,
    changes: Changes,
}

/// What has become of a writer's changes.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Changes {
    #[default]
    Saved,
    Unsaved,
    /// The cluster has refused them, and a `close` has said why. A copy of the descriptor may try again.
    Refused(Errno),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Caller {
    pub handle: FileHandle,
    pub thread: Thread,
}

#[derive(Clone, Copy)]
pub enum Where {
    At(u64),
    /// The file is open with `O_APPEND`, and Linux gives this offset.
    End(u64),
    /// The page was written through a map, and Linux does not know whose.
    Mapped(u64),
}

impl File {
    pub fn new(version: Arc<Version>, asked_at: Instant, saved_at: Option<Instant>) -> File {
        let status = Status {
            version: version.id,
            signature: None,
            size: version.size(),
            time: version.time,
            changed_at: version.changed_at,
            nameless_at: None,
            has_stale_pages: false,
            looked_at: Instant::now(),
            newest_at: asked_at,
            change: None,
            unsaved_attributes: Attributes::default(),
            has_failed: false,
            saved_at,
        };
        File {
            status: Mutex::new(status),
            state: RwLock::new(State::new(version)),
            dropping_pages: Default::default(),
        }
    }
}

impl State {
    fn new(version: Arc<Version>) -> State {
        State {
            draft: Draft::new(version),
            readers: 0,
            writers: HashMap::new(),
            time: None,
            last_append: None,
            end_has_moved: false,
            patches: Vec::new(),
            has_unlocked_change: false,
            fence: Fence::default(),
            fenced_for: None,
            written_at: Time::default(),
            due: None,
            copy: None,
            lost_page: None,
            in_doubt: Vec::new(),
        }
    }

    fn is_open(&self) -> bool {
        self.readers > 0 || !self.writers.is_empty()
    }

    fn has_save_to_come(&self) -> bool {
        self.writers.values().any(|writer| writer.changes == Changes::Unsaved)
    }
}

impl Caller {
    /// Whether `other` need not save what this caller has written, since this one has a `close` of its own to come.
    fn closes_apart_from(self, other: Caller) -> bool {
        let is_other_process = || !self.thread.has_ended() && self.thread.process() != other.thread.process();
        self.handle != other.handle || other.thread != Thread::UNKNOWN && is_other_process()
    }
}

/// A file under its write lock.
pub struct Locked<'a> {
    volume: &'a Volume,
    entry: &'a Entry,
    status: &'a Mutex<Status>,
    state: RwLockWriteGuard<'a, State>,
}

impl Volume {
    pub async fn read(&self, entry: &Entry, offset: u64, len: u32) -> Result<Vec<u8>> {
        loop {
            let state = entry.file()?.state.read().await;
            let version = state.draft.base.id;
            let bytes = state.draft.read(self, offset, len.into()).await.map_err(Failure::from);
            drop(state);
            match bytes {
                Err(failure) if self.lock(entry).await?.recovers_from(&failure, version).await => {}
                bytes => return bytes,
            }
        }
    }

    pub async fn lock<'a>(&'a self, entry: &'a Entry) -> Result<Locked<'a>> {
        let File { status, state, .. } = entry.file()?;
        Ok(Locked { volume: self, entry, status, state: state.write().await })
    }
}

impl Locked<'_> {
    pub fn open(&mut self, thread: Thread, writes: bool, empties: bool) -> Result<FileHandle> {
        let has_lost_bytes = self.entry.is_removed() && !self.state.is_open() && self.state.draft.size > 0;
        if has_lost_bytes || self.status.lock().has_failed {
            // That has happened since it was looked up. Linux looks again.
            return Err(Errno::ESTALE.into());
        }
        if empties && self.state.draft.size > 0 && thread.is_dying() {
            // The program was killed while it waited for the name, and its successor may have written the file since.
            return Err(Errno::EINTR.into());
        }
        self.volume.require_no_writer_since_lock(thread, self.entry, &self.state.draft.base)?;
        let handle =
            FileHandle(2 * self.volume.files_opened.fetch_add(1, Ordering::Relaxed) + u64::from(writes));
        if !writes {
            self.state.readers += 1;
            return Ok(handle);
        }
        self.volume.charge(thread, handle, self.entry.number)?;
        self.state.writers.insert(handle, Writer { opener: thread, ..Writer::default() });
        if empties && let Err(failure) = self.resize(Caller { handle, thread }, 0) {
            self.state.writers.remove(&handle);
            self.volume.accounts.forget(handle);
            return Err(failure);
        }
        Ok(handle)
    }

    pub async fn write(&mut self, caller: Caller, mut at: Where, bytes: &[u8]) -> Result<()> {
        match at {
            Where::End(offset) if offset == self.state.draft.size => self.state.end_has_moved = false,
            // Only the offset tells that the call had `RWF_NOAPPEND`.
            Where::End(offset) if !self.state.end_has_moved => at = Where::At(offset),
            // Linux names any one of the writers, so the page counts as written under the locks of them all.
            Where::Mapped(_) => {
                let openers = HashSet::<Thread>::from_iter(self.state.writers.values().map(|it| it.opener));
                for opener in openers {
                    self.add_fence(self.volume.locks.fence(opener, None));
                }
            }
            // Linux has put the bytes into the wrong pages. It keeps those locked until this write is answered.
            Where::End(_) => {
                let (notifier, number) = (self.volume.notifier.get().cloned(), self.entry.number);
                tokio::task::spawn_blocking(move || notifier.map(|it| it.inval_inode(number, 0, 0)));
            }
            Where::At(_) => {}
        }
        let written = self.write_to_draft(caller.thread, at, bytes).await;
        match at {
            Where::At(_) => {
                let start = written?;
                self.note_patch(start..start + bytes.len() as u64);
                self.note_edit(caller.handle, start < self.state.draft.saved);
            }
            Where::End(_) => {
                self.state.note_append(caller, written?);
                self.state.has_unlocked_change = true;
                self.note(caller.handle, Change::Appended);
            }
            Where::Mapped(_) => {
                self.state.has_unlocked_change = true;
                self.note_edit(caller.handle, true);
                self.state.writers.values_mut().for_each(|writer| writer.changes = Changes::Unsaved);
                written.map_err(|failure| *self.state.lost_page.insert(failure.report()))?;
            }
        }
        Ok(())
    }

    /// Returns where the bytes begin.
    async fn write_to_draft(&mut self, thread: Thread, at: Where, bytes: &[u8]) -> Result<u64> {
        loop {
            self.require_leases(thread)?;
            let draft = &mut self.state.draft;
            let start = if let Where::At(start) | Where::Mapped(start) = at { start } else { draft.size };
            let version = draft.base.id;
            match draft.write(self.volume, start, bytes).await.map_err(Failure::from) {
                Err(failure) if self.recovers_from(&failure, version).await => {}
                written => return written.map(|()| start),
            }
        }
    }

    pub fn resize(&mut self, Caller { handle, thread }: Caller, size: u64) -> Result<()> {
        self.require_leases(thread)?;
        self.state.draft.resize(self.volume, size)?;
        if size == 0 {
            (self.state.lost_page, self.state.due) = (None, None);
            self.state.writers.entry(handle).and_modify(|writer| writer.has_emptied = true);
        }
        self.state.has_unlocked_change = true;
        self.note_edit(handle, false);
        Ok(())
    }

    /// What is set in the middle of writing a file, as `tar` and `cp -a` do, is saved with its bytes.
    pub async fn set(&mut self, thread: Thread, mut setting: Setting) -> Result<()> {
        let (is_removed, now) = (self.entry.is_removed(), self.volume.date());
        if !self.state.has_save_to_come() && !is_removed {
            let node = self.volume.set(thread, self.entry, setting).await?;
            let mut status = self.status.lock();
            (status.time, status.changed_at) = (node.created_at, node.changed_at());
            return Ok(());
        }
        let time = setting.time.take();
        // Anybody but a writer has no `close` to come, which would tell of a failure.
        let is_put_off = is_removed || self.state.writers.values().any(|writer| writer.opener == thread);
        if !is_put_off && (Attributes { accessed_at: None, ..setting.attributes }) != Attributes::default() {
            self.volume.set(thread, self.entry, setting).await?;
        }
        let mut status = self.status.lock();
        (status.unsaved_attributes, status.changed_at) =
            (setting.attributes.over(status.unsaved_attributes), now);
        if let Some(at) = time {
            (self.state.time, status.time) = (at, at.unwrap_or(now));
        }
        Ok(())
    }

    /// Fetches all the bytes of an open file that is about to be deleted or replaced, so that its handles still work.
    pub async fn keep_for_handles(&mut self) -> Result<()> {
        if self.state.is_open() {
            self.state.draft.fetch_from(self.volume, 0).await?;
        }
        Ok(())
    }

    /// Ties the draft to the locks under which this thread changes it. Fails if one of them has expired.
    fn require_leases(&mut self, thread: Thread) -> Result<()> {
        let current = Some((thread, self.volume.locks.grants()));
        if self.state.fenced_for != current {
            let fence = self.volume.locks.fence(thread, Some(self.entry.identity));
            fence.step()?;
            self.add_fence(fence);
            self.state.fenced_for = current;
        }
        self.state.fence.step().map(drop)
    }

    fn add_fence(&mut self, fence: Fence) {
        let leases = &mut self.state.fence.0;
        leases.retain(|lease| lease.is_lost() || !lease.locks().is_empty());
        leases.extend(fence.0.into_iter().filter(|lease| lease.drafts.lock().insert(self.entry.number)));
    }

    fn drop_fence(&mut self) {
        self.state.fenced_for = None;
        for lease in self.state.fence.0.drain(..) {
            lease.drafts.lock().remove(&self.entry.number);
        }
    }

    /// A writer that goes back to change what it has saved is editing the file, even if it once emptied it. Other
    /// machines may be editing other parts, and it must not undo those.
    fn note_edit(&mut self, handle: FileHandle, changes_saved_bytes: bool) {
        let is_editing = changes_saved_bytes && self.status.lock().change != Some(Change::Rewritten);
        let has_emptied = self.state.writers.get_mut(&handle).is_some_and(|writer| {
            writer.has_emptied &= !is_editing;
            writer.has_emptied
        });
        self.state.last_append = None;
        self.note(handle, if has_emptied { Change::Rewritten } else { Change::Edited });
    }

    fn note(&mut self, handle: FileHandle, change: Change) {
        self.set_changes(handle, Changes::Unsaved);
        let mut status = self.status.lock();
        status.change = status.change.max(Some(change));
        let now = self.volume.client.stamp();
        (status.size, status.time, status.changed_at) = (self.state.draft.size, now.date(), now.date());
        (self.state.time, self.state.written_at) = (None, now.time);
    }

    fn set_changes(&mut self, handle: FileHandle, changes: Changes) {
        self.state.writers.entry(handle).and_modify(|writer| writer.changes = changes);
    }
}
