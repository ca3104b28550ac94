//! One file, shared by all who have it open here.
//!
//! They share one draft, but each writer answers for its own changes: its `close` saves them, or fails. Changes
//! whose writer has been told of a failure, and has left, are never saved on their own account.

mod saving;
mod status;

use crate::Volume;
use crate::cache::Version;
use crate::draft::Draft;
use crate::entries::Entry;
use crate::errors::{Failure, Result};
use fuser::{Errno, FileHandle};
use parking_lot::Mutex;
use saving::Attempt;
use status::{Change, Status};
use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;
use tablestack_protocol::Time;
use tokio::sync::{RwLock, RwLockWriteGuard};

/// Linux may cut one `write` into several requests, at multiples of this.
const PAGE: u64 = 4096;

/// A handle's number tells this, so that a reader's `close` need not wait for the file's lock.
pub fn only_reads(handle: FileHandle) -> bool {
    handle.0.is_multiple_of(2)
}

pub struct File {
    pub status: Mutex<Status>,
    state: RwLock<State>,
}

struct State {
    draft: Draft,
    readers: usize,
    writers: HashMap<FileHandle, Writer>,
    /// The time that the next version is to have, if it was set after the last write.
    time: Option<Time>,
    /// Where an append began of which more may be on its way, and whose it is.
    unfinished: Option<(u64, Caller)>,
    /// Why the draft lacks a page that was written through a map. Linux says so once, perhaps to nobody.
    lost_page: Option<Errno>,
    /// The saves that got no answer, since the last that did.
    in_doubt: Vec<Attempt>,
    /// When the file was found or last saved.
    known_at: Instant,
}

#[derive(Default)]
struct Writer {
    has_emptied: bool,
    changes: Changes,
}

/// What has become of a writer's changes.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Changes {
    #[default]
    Saved,
    Unsaved,
    /// They are not saved, and a `close` has said so. A copy of the descriptor may try again.
    Refused,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Caller {
    pub handle: FileHandle,
    pub thread: u32,
}

#[derive(Clone, Copy)]
pub enum Where {
    At(u64),
    End,
    /// The page was written through a map, and Linux does not know whose.
    Mapped(u64),
}

impl File {
    pub fn new(version: Arc<Version>, time: Time, saved_at: Option<Instant>) -> File {
        let status = Status {
            version: version.id,
            signature: None,
            size: version.size(),
            time,
            change: None,
            has_failed: false,
            saved_at,
        };
        File { status: Mutex::new(status), state: RwLock::new(State::new(version)) }
    }
}

impl State {
    fn new(version: Arc<Version>) -> State {
        let (readers, writers, time, unfinished, lost_page, in_doubt) = Default::default();
        let (draft, known_at) = (Draft::new(version), Instant::now());
        State { draft, readers, writers, time, unfinished, lost_page, in_doubt, known_at }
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
        // A thread that Linux cannot name has the number 0.
        let threads = PathBuf::from(format!("/proc/{}/task", self.thread));
        let is_other_process = || !threads.join(other.thread.to_string()).exists() && threads.exists();
        self.handle != other.handle || other.thread != 0 && is_other_process()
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
        let state = &entry.file()?.state;
        let read = async || Ok(state.read().await.draft.read(self, offset, len.into()).await?);
        match read().await {
            Err(failure) if self.lock(entry).await?.recovers_from(&failure).await => read().await,
            bytes => bytes,
        }
    }

    pub async fn lock<'a>(&'a self, entry: &'a Entry) -> Result<Locked<'a>> {
        let File { status, state } = entry.file()?;
        Ok(Locked { volume: self, entry, status, state: state.write().await })
    }
}

impl Locked<'_> {
    pub fn open(&mut self, writes: bool, empties: bool) -> Result<FileHandle> {
        if self.entry.is_removed() && !self.state.is_open() || self.status.lock().has_failed {
            // That has happened since it was looked up. Linux looks again.
            return Err(Errno::ESTALE.into());
        }
        let handle =
            FileHandle(2 * self.volume.files_opened.fetch_add(1, Ordering::Relaxed) + u64::from(writes));
        if !writes {
            self.state.readers += 1;
            return Ok(handle);
        }
        self.state.writers.insert(handle, Writer::default());
        if empties && let Err(failure) = self.resize(handle, 0) {
            self.state.writers.remove(&handle);
            return Err(failure);
        }
        Ok(handle)
    }

    pub async fn write(&mut self, caller: Caller, at: Where, bytes: &[u8]) -> Result<()> {
        let start =
            if let Where::At(start) | Where::Mapped(start) = at { start } else { self.state.draft.size };
        let mut written = self.state.draft.write(self.volume, start, bytes).await.map_err(Failure::from);
        if let Err(failure) = &written
            && self.recovers_from(failure).await
        {
            written = self.state.draft.write(self.volume, start, bytes).await.map_err(Failure::from);
        }
        match at {
            Where::At(_) => written.map(|()| self.note_edit(caller.handle)),
            Where::End => written.map(|()| self.note_append(caller, start)),
            Where::Mapped(_) => {
                self.note_edit(caller.handle);
                self.state.writers.values_mut().for_each(|writer| writer.changes = Changes::Unsaved);
                written.map_err(|failure| (*self.state.lost_page.insert(failure.report())).into())
            }
        }
    }

    pub fn resize(&mut self, handle: FileHandle, size: u64) -> Result<()> {
        self.state.draft.resize(self.volume, size)?;
        if size == 0 {
            self.state.lost_page = None;
            self.state.writers.entry(handle).and_modify(|writer| writer.has_emptied = true);
        }
        self.note_edit(handle);
        Ok(())
    }

    /// Resizes and saves a file that the caller has not opened.
    pub async fn truncate(&mut self, size: u64, time: Option<Time>) -> Result<()> {
        let handle = self.open(true, false)?;
        let mut outcome = self.resize(handle, size);
        if outcome.is_ok() {
            self.state.time = time;
            outcome = self.close(Caller { handle, thread: 0 }).await;
        }
        self.release(handle).await;
        outcome
    }

    /// Sets the file's time to `at`, or to the present if that is `None`.
    pub async fn set_time(&mut self, at: Option<Time>) -> Result<()> {
        let time = if self.state.has_save_to_come() || self.entry.is_removed() {
            self.state.time = at;
            at.unwrap_or(self.volume.client.stamp().time)
        } else {
            self.volume.set_time(self.entry, at).await?
        };
        self.status.lock().time = time;
        Ok(())
    }

    /// Fetches all the bytes of an open file that is about to be deleted or replaced, so that its handles still work.
    pub async fn keep_for_handles(&mut self) -> Result<()> {
        if self.state.is_open() {
            self.state.draft.fetch_from(self.volume, 0).await?;
        }
        Ok(())
    }

    /// Saves every writer's changes, for a rename, or an `fsync` of `handle`. Linux lets no `write` be half done meanwhile.
    pub async fn sync(&mut self, handle: Option<FileHandle>) -> Result<()> {
        let is_due = |(&other, writer): (&FileHandle, &Writer)| match writer.changes {
            Changes::Saved => false,
            Changes::Unsaved => true,
            Changes::Refused => Some(other) == handle,
        };
        if self.state.writers.iter().any(is_due) { self.save(None).await } else { Ok(()) }
    }

    /// Saves the appends that are whole. If that fails, their writers try again and are told.
    pub async fn save_appends(&mut self) {
        if self.entry.has_appends_to_save() {
            let _ = self.save(self.state.unfinished.map(|(start, _)| start)).await;
        }
    }

    /// One copy of a writer's descriptor is being closed. Somebody else may be in the middle of an append, which
    /// is left out, so that no other machine's bytes land inside it.
    pub async fn close(&mut self, caller: Caller) -> Result<()> {
        if self.state.writers.get(&caller.handle).is_none_or(|writer| writer.changes == Changes::Saved) {
            return Ok(());
        }
        let left_out = self.state.unfinished.filter(|(_, appender)| appender.closes_apart_from(caller));
        self.state.unfinished = left_out;
        let saved = self.save(left_out.map(|(start, _)| start)).await;
        if saved.is_err() {
            self.status.lock().has_failed = true;
            self.set_changes(caller.handle, Changes::Refused);
        } else if left_out.is_none_or(|(_, appender)| appender.handle != caller.handle) {
            self.set_changes(caller.handle, Changes::Saved);
        }
        saved
    }

    /// Gives up a handle. Mapped pages can be written after `close`, so this may have to save, and nobody is
    /// there to hear if it cannot.
    pub async fn release(&mut self, handle: FileHandle) {
        self.state.readers = self.state.readers.saturating_sub(usize::from(only_reads(handle)));
        let is_unsaved = self.state.writers.get(&handle).is_some_and(|it| it.changes == Changes::Unsaved);
        let saved = if is_unsaved { self.close(Caller { handle, thread: 0 }).await } else { Ok(()) };
        self.state.writers.remove(&handle);
        if let Err(failure) = saved
            && !self.state.has_save_to_come()
        {
            let (path, why) =
                (self.entry.path().ok(), std::io::Error::from_raw_os_error(failure.report().code()));
            tracing::error!(
                "the last changes to {} are lost: {why}",
                path.as_ref().map_or("a file", |it| it.as_str())
            );
            self.volume.losses.fetch_add(1, Ordering::Relaxed);
        }
        let mut status = self.status.lock();
        if !self.state.writers.values().any(|it| it.has_emptied && it.changes != Changes::Saved) {
            // Whoever writes next has not asked to replace what other machines have saved.
            status.change = status.change.min(Some(Change::Edited));
        }
        if !self.state.is_open() {
            let base = self.state.draft.base.clone();
            *status =
                Status { signature: None, size: base.size(), change: None, has_failed: false, ..*status };
            *self.state = State::new(base);
        }
    }

    pub async fn release_all(&mut self) {
        for handle in self.state.writers.keys().copied().collect::<Vec<_>>() {
            self.release(handle).await;
        }
    }

    fn note_edit(&mut self, handle: FileHandle) {
        let has_emptied = self.state.writers.get(&handle).is_some_and(|writer| writer.has_emptied);
        self.state.unfinished = None;
        self.note(handle, if has_emptied { Change::Rewritten } else { Change::Edited });
    }

    /// Linux does one `write` at a time, so a request from somebody else shows that the one before is over.
    fn note_append(&mut self, caller: Caller, start: u64) {
        let begun =
            self.state.unfinished.filter(|(_, appender)| *appender == caller).unwrap_or((start, caller));
        self.state.unfinished = self.state.draft.size.is_multiple_of(PAGE).then_some(begun);
        self.note(caller.handle, Change::Appended);
    }

    fn note(&mut self, handle: FileHandle, change: Change) {
        self.set_changes(handle, Changes::Unsaved);
        let mut status = self.status.lock();
        status.change = status.change.max(Some(change));
        (status.size, status.time) = (self.state.draft.size, self.volume.client.stamp().time);
        self.state.time = None;
    }

    fn set_changes(&mut self, handle: FileHandle, changes: Changes) {
        self.state.writers.entry(handle).and_modify(|writer| writer.changes = changes);
    }
}
