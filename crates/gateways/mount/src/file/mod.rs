//! One file, shared by all who have it open here.
//!
//! They share one draft, but each writer answers for its own changes: its `close` saves them, or fails. Changes
//! that the cluster has refused for good are never saved on their own account.

mod backlog;
mod catching_up;
mod closing;
mod long_writes;
mod pages;
mod patches;
mod readers;
mod reading;
mod reopening;
mod saving;
mod status;
mod truncating;
mod turns;
mod unsaved;
mod writing;

pub use backlog::{Backlog, RETRY, keep_retrying};
pub use catching_up::keep_following;
pub use closing::Occasion;
pub use long_writes::Caller;
pub use reopening::Reopeners;
pub use unsaved::Drafts;
pub use writing::Where;

use crate::Volume;
use crate::cache::Version;
use crate::draft::Draft;
use crate::entries::{Entry, Setting};
use crate::errors::Result;
use crate::lease::Fence;
use crate::process::Thread;
use crate::script::Author;
use crate::signatures::Signer;
use fuser::{Errno, FileHandle};
use long_writes::LongWrite;
use pages::Pages;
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
    pages: Mutex<Pages>,
    state: RwLock<State>,
    /// Held while stale pages go, so that a second lock's taker waits for that too.
    dropping_pages: tokio::sync::Mutex<()>,
}

struct State {
    draft: Draft,
    readers: usize,
    writers: HashMap<FileHandle, Writer>,
    long_write: Option<LongWrite>,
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
    /// The latest version in which this draft's appends have gone after another machine's bytes.
    placed_in: Option<Arc<Version>>,
    abandoned: Option<Abandoned>,
    /// Whether an unsaved change comes from a user who may not keep the set-user-ID and set-group-ID bits.
    drops_privileges: bool,
    /// Why the draft lacks a page that was written through a map. Linux says so once, perhaps to nobody.
    lost_page: Option<Errno>,
    /// The saves that got no answer, since the last that did.
    in_doubt: Vec<Attempt>,
    signer: Option<Signer>,
    /// Whether [an `open`](reopening) may come that must find the bytes, even once the name has gone.
    is_awaited: bool,
}

/// The writer has been killed, or has been told that its save has failed. So its work may be done again elsewhere.
#[derive(Clone, Copy)]
struct Abandoned {
    since: Time,
    was_killed: bool,
}

/// How a file is opened.
#[derive(Clone, Copy)]
pub struct Access {
    pub reads: bool,
    pub writes: bool,
    /// With `O_APPEND`. The handle's reads and writes then bypass Linux's pages.
    pub appends: bool,
}

struct Writer {
    opener: Arc<Author>,
    access: Access,
    /// Whether its last write was an append or, before the first, whether it was opened for those.
    is_appending: bool,
    /// Whether some of the unsaved changes are this writer's.
    has_changes: bool,
}

impl File {
    pub fn new(version: Arc<Version>, asked_at: Instant, saved_at: Option<Instant>) -> File {
        let status = Status {
            version: version.id,
            run: version.appends.since,
            signature: None,
            has_chosen_time: false,
            is_superseded: false,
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
            pages: Mutex::default(),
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
            long_write: None,
            patches: Patches::default(),
            has_truncation: false,
            fence: Fence::default(),
            fenced_for: None,
            changes: 0,
            written_at: Time::default(),
            placed_in: None,
            abandoned: None,
            drops_privileges: false,
            signer: None,
            is_awaited: false,
            lost_page: None,
            in_doubt: Vec::new(),
        }
    }

    fn is_open(&self) -> bool {
        self.readers > 0 || !self.writers.is_empty()
    }

    /// Whether a handle is open through which the file could have a shared, writable map.
    fn may_be_mapped(&self) -> bool {
        self.writers.values().any(|it| it.access.reads)
    }
}

/// A file under its write lock.
pub struct Locked<'a> {
    volume: &'a Volume,
    entry: &'a Entry,
    status: &'a Mutex<Status>,
    readers: &'a Mutex<Readers>,
    pages: &'a Mutex<Pages>,
    state: RwLockWriteGuard<'a, State>,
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

    fn note(&mut self, handle: FileHandle, change: Change) {
        self.state.writers.entry(handle).and_modify(|writer| writer.has_changes = true);
        self.state.long_write.take_if(|_| change == Change::Edited);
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
