//! One file, shared by all who have it open here.
//!
//! They share one draft, but each writer answers for its own changes: its `close` saves them, or fails. Changes
//! that the cluster has refused for good are never saved on their own account.

mod appends;
mod backlog;
mod catching_up;
mod closing;
mod due;
mod patches;
mod readers;
mod reopening;
mod saving;
mod status;
mod turns;
mod unsaved;

pub use appends::{Signers, UNDER_LOCK};
pub use backlog::{Backlog, RETRY, keep_retrying};
pub use closing::Occasion;
pub use due::STALL;
pub use reopening::Reopeners;
pub use unsaved::Drafts;

use crate::Volume;
use crate::cache::Version;
use crate::draft::Draft;
use crate::entries::{Entry, Setting};
use crate::errors::{Failure, Result};
use crate::lease::Fence;
use crate::process::Thread;
use crate::script::Author;
use appends::{Append, Signer};
use due::Due;
use fuser::{Errno, FileHandle};
use parking_lot::Mutex;
use patches::Patches;
use readers::Readers;
use saving::Attempt;
use status::{Change, Standing, Status};
use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;
use tablestack_protocol::Time;
use tablestack_protocol::unix::Attributes;
use tokio::sync::{RwLock, RwLockWriteGuard};

/// A handle's number tells this, so that a reader's `close` need not wait for the file's lock.
pub fn only_reads(handle: FileHandle) -> bool {
    handle.0.is_multiple_of(2)
}

pub struct File {
    pub status: Mutex<Status>,
    pub readers: Mutex<Readers>,
    /// A newer version, in which the readers will go on if it only appends to theirs.
    later: Mutex<Option<Arc<Version>>>,
    state: RwLock<State>,
    /// Held while stale pages go, so that a second lock's taker waits for that too.
    dropping_pages: tokio::sync::Mutex<()>,
}

struct State {
    draft: Draft,
    readers: usize,
    writers: HashMap<FileHandle, Writer>,
    last_append: Option<Append>,
    patches: Patches,
    /// Whether the draft has been resized since its last save.
    has_truncation: bool,
    /// The leases under which the unsaved changes were made.
    fence: Fence,
    /// The thread whose leases were last added, and the count of [grants](crate::locks::Locks::grants) then.
    fenced_for: Option<(Thread, u64)>,
    /// How often the draft or its times have been changed.
    changes: u64,
    /// When the draft was last changed.
    written_at: Time,
    /// When the latest version with this draft's changes was saved.
    saved_until: Time,
    due: Option<Due>,
    /// Why the draft lacks a page that was written through a map. Linux says so once, perhaps to nobody.
    lost_page: Option<Errno>,
    /// The saves that got no answer, since the last that did.
    in_doubt: Vec<Attempt>,
    signer: Option<Signer>,
    /// Whether [an `open`](reopening) may come that must find the bytes, even once the name has gone.
    is_awaited: bool,
}

struct Writer {
    opener: Arc<Author>,
    has_emptied: bool,
    /// Any other writer's edits may depend on where the file ended when it last looked.
    only_appends: bool,
    /// Whether some of the unsaved changes are this writer's.
    has_changes: bool,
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
            standing: Standing::Clean,
            accessed_at: None,
            has_mapped_change: false,
            saved_at,
        };
        File {
            status: Mutex::new(status),
            state: RwLock::new(State::new(version)),
            readers: Mutex::default(),
            later: Mutex::default(),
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
            last_append: None,
            patches: Patches::default(),
            has_truncation: false,
            fence: Fence::default(),
            fenced_for: None,
            changes: 0,
            written_at: Time::default(),
            saved_until: Time::default(),
            due: None,
            signer: None,
            is_awaited: false,
            lost_page: None,
            in_doubt: Vec::new(),
        }
    }

    fn is_open(&self) -> bool {
        self.readers > 0 || !self.writers.is_empty()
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
    readers: &'a Mutex<Readers>,
    state: RwLockWriteGuard<'a, State>,
}

impl Volume {
    pub async fn read(&self, entry: &Entry, offset: u64, len: u32) -> Result<Vec<u8>> {
        loop {
            let state = entry.file()?.state.read().await;
            let version = state.draft.base.id;
            let bytes = state.draft.read(self, offset, len.into()).await.map_err(Failure::from);
            if let Ok(bytes @ [_, ..]) = bytes.as_deref() {
                entry.file()?.readers.lock().note_served(offset + bytes.len() as u64);
            }
            drop(state);
            match bytes {
                Err(failure) if self.lock(entry).await?.recovers_from(&failure, version).await => {}
                bytes => return bytes,
            }
        }
    }

    pub async fn lock<'a>(&'a self, entry: &'a Entry) -> Result<Locked<'a>> {
        let File { status, readers, state, .. } = entry.file()?;
        Ok(Locked { volume: self, entry, status, readers, state: state.write().await })
    }
}

impl Locked<'_> {
    pub fn open(
        &mut self,
        thread: Thread,
        writes: bool,
        empties: bool,
        only_appends: bool,
    ) -> Result<FileHandle> {
        let has_lost_bytes = self.entry.is_removed() && !self.state.is_open() && !self.state.draft.is_local();
        self.volume.reopeners.note_open(thread, has_lost_bytes);
        if has_lost_bytes || self.standing().is_refused() {
            // That has happened since it was looked up. Linux looks again.
            return Err(Errno::ESTALE.into());
        }
        if empties && self.state.draft.size > 0 && thread.is_dying() {
            // The program was killed while it waited for the name, and its successor may have written the file since.
            return Err(Errno::EINTR.into());
        }
        self.volume.require_no_writer_since_lock(thread, &self.state.draft.base)?;
        let handle =
            FileHandle(2 * self.volume.files_opened.fetch_add(1, Ordering::Relaxed) + u64::from(writes));
        if !writes {
            self.state.readers += 1;
            return Ok(handle);
        }
        self.volume.charge(thread, handle, self.entry.number)?;
        self.state.writers.insert(
            handle,
            Writer { opener: Author::of(thread), has_emptied: false, only_appends, has_changes: false },
        );
        if empties && let Err(failure) = self.resize(Caller { handle, thread }, 0) {
            self.state.writers.remove(&handle);
            self.volume.accounts.forget(handle);
            return Err(failure);
        }
        Ok(handle)
    }

    pub async fn write(&mut self, caller: Caller, mut at: Where, bytes: &[u8]) -> Result<()> {
        match at {
            Where::End(offset) if offset == self.state.draft.size => {}
            Where::End(offset) if caller.thread.opts_out_of_appending() => at = Where::At(offset),
            // Linux names any one of the writers, so the page counts as written by them all.
            Where::Mapped(_) => {
                for opener in Vec::from_iter(self.state.writers.values().map(|it| it.opener.clone())) {
                    let process = opener.process().map_or(Thread::UNKNOWN, |it| it.id);
                    self.add_fence(self.volume.fence(process, None));
                    self.volume.drafts.note_author(self.entry.number, opener);
                }
            }
            // Linux has an old size, and has put the bytes into the wrong pages. A `read` drops those, and this does so
            // for maps. Linux keeps them locked until this write is answered.
            Where::End(_) => {
                let (notifier, number) = (self.volume.notifier.get().cloned(), self.entry.number);
                tokio::task::spawn_blocking(move || notifier.map(|it| it.inval_inode(number, 0, 0)));
            }
            Where::At(_) => {}
        }
        if let Where::At(start) = at {
            self.require_leases(caller.thread)?;
            self.note_overwritten(start..start + bytes.len() as u64).await;
        }
        let written = self.write_to_draft(caller.thread, at, bytes).await;
        match at {
            Where::At(_) => {
                let start = written?;
                let is_in_own_range = self.note_patch(start..start + bytes.len() as u64);
                self.note_edit(caller.handle, is_in_own_range || start < self.state.draft.saved);
            }
            Where::End(_) => {
                self.state.note_append(caller, written?);
                self.state.patches.spoil();
                self.note(caller.handle, Change::Appended);
            }
            Where::Mapped(_) => {
                self.state.patches.spoil();
                self.status.lock().has_mapped_change = true;
                self.note_edit(caller.handle, true);
                self.state.writers.values_mut().for_each(|writer| writer.has_changes = true);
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
        self.state.has_truncation = true;
        self.state.patches.spoil();
        self.note_edit(handle, false);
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
        let (is_removed, now) = (self.entry.is_removed(), self.volume.date());
        if !self.entry.has_changes_to_save() && !is_removed {
            let node = self.volume.set(thread, self.entry, setting).await?;
            let mut status = self.status.lock();
            (status.time, status.changed_at) = (node.created_at, node.changed_at());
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
            status.time = at.unwrap_or(now);
        }
        Ok(())
    }

    /// Fetches all the bytes of an open file that is about to be deleted or replaced, so that its handles still work.
    pub async fn keep_for_handles(&mut self) -> Result<()> {
        if self.state.is_open() || self.state.is_awaited {
            self.state.draft.fetch_from(self.volume, 0).await?;
        }
        Ok(())
    }

    /// Ties the draft to the locks under which this thread changes it. Fails if one of them has expired, or if the
    /// thread's script must stop.
    fn require_leases(&mut self, thread: Thread) -> Result<()> {
        self.volume.require_no_refusal(thread, Some(self.entry.identity))?;
        let current = Some((thread, self.volume.locks.grants()));
        if self.state.fenced_for != current {
            let fence = self.volume.fence(thread, Some(self.entry.identity));
            fence.step()?;
            self.add_fence(fence);
            if thread != Thread::UNKNOWN {
                self.volume.drafts.note_author(self.entry.number, Author::of(thread));
            }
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

    /// A writer that changes what it has saved, or a range that it has locked, is editing the file, even if it once
    /// emptied it. Other machines may be editing other parts, and it must not undo those.
    fn note_edit(&mut self, handle: FileHandle, is_in_place: bool) {
        let is_editing = is_in_place && self.standing().change() != Some(Change::Rewritten);
        let has_emptied = self.state.writers.get_mut(&handle).is_some_and(|writer| {
            writer.has_emptied &= !is_editing;
            writer.has_emptied
        });
        self.state.last_append = None;
        self.note(handle, if has_emptied { Change::Rewritten } else { Change::Edited });
    }

    fn note(&mut self, handle: FileHandle, change: Change) {
        self.state.writers.entry(handle).and_modify(|writer| writer.has_changes = true);
        self.volume.drafts.note_change(self.entry.number, &self.state.draft);
        let mut status = self.status.lock();
        match status.standing.change_mut() {
            Some(earlier) => *earlier = change.max(*earlier),
            None => status.standing = Standing::Changed(change),
        }
        let now = self.volume.client.stamp();
        (status.size, status.time, status.changed_at) = (self.state.draft.size, now.date(), now.date());
        (self.state.written_at, self.state.changes) = (now.time, self.state.changes + 1);
    }
}
