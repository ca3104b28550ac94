//! One file, shared by all who have it open here.

use super::cache::Version;
use super::draft::Draft;
use super::lease::Fence;
use super::long_writes::LongWrite;
use super::pages::Pages;
use super::patches::Patches;
use super::readers::Readers;
use super::refusals::Author;
use super::signatures::Signer;
use super::status::{Change, Standing, Status};
use crate::process::Thread;
use fuser::{Errno, FileHandle};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;
use tablestack_protocol::Time;
use tokio::sync::RwLock;

/// A handle's number tells this, so that a reader's `close` need not wait for the file's lock.
pub fn only_reads(handle: FileHandle) -> bool {
    handle.0.is_multiple_of(2)
}

pub struct File {
    pub status: Mutex<Status>,
    pub readers: Mutex<Readers>,
    pub pages: Mutex<Pages>,
    pub state: RwLock<State>,
    /// Held while stale pages go, so that a second lock's taker waits for that too.
    pub dropping_pages: tokio::sync::Mutex<()>,
    /// Held while a [hold](super::pages::Hold) is being ended.
    pub releasing_size: tokio::sync::Mutex<()>,
    /// Held while Linux is being given a smaller size.
    pub correcting_size: tokio::sync::Mutex<()>,
    /// Held while appends are being saved for the file's readers, though none has asked.
    pub placing: tokio::sync::Mutex<()>,
}

pub struct State {
    pub draft: Draft,
    pub readers: usize,
    pub writers: HashMap<FileHandle, Writer>,
    pub long_write: Option<LongWrite>,
    pub patches: Patches,
    /// Whether the draft has been resized since its last save.
    pub has_truncation: bool,
    /// Whether the draft began from an empty version, and has since had only [half-way](super::signatures::HALF_WAY) saves.
    pub began_empty: bool,
    /// The leases under which the unsaved changes were made.
    pub fence: Fence,
    /// The thread whose leases were last added, and the count of [grants](super::locks::Locks::grants) then.
    pub fenced_for: Option<(Thread, u64)>,
    /// How often the draft or its times have been changed.
    pub changes: u64,
    /// When the draft was last changed.
    pub written_at: Time,
    /// The latest version that has this draft's saved changes together with another machine's.
    pub placed_in: Option<Arc<Version>>,
    pub abandoned: Option<Abandoned>,
    /// Whether an unsaved change comes from a user who may not keep the set-user-ID and set-group-ID bits.
    pub drops_privileges: bool,
    /// Why the draft lacks a page that was written through a map. Linux says so once, perhaps to nobody.
    pub lost_page: Option<Errno>,
    /// The saves that got no answer, since the last that did.
    pub in_doubt: Vec<Attempt>,
    pub signer: Option<Signer>,
    /// Whether [an `open`](reopening) may come that must find the bytes, even once the name has gone.
    pub is_awaited: bool,
}

/// Why the writer's work may be done again elsewhere. Of two reasons, the later in this list counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Abandoned {
    /// It has been told that the save which began then has failed.
    Failed(Time),
    /// It has been killed, and had last written then.
    Killed(Time),
    /// Some of its writers belong to attempts that have lost their leases, or may have.
    MayBeLost,
    /// All its writers belong to attempts that have lost their leases.
    Lost,
}

/// How a file is opened.
#[derive(Clone, Copy)]
pub struct Access {
    pub reads: bool,
    pub writes: bool,
    /// With `O_APPEND`. The handle's reads and writes then bypass Linux's pages.
    pub appends: bool,
}

pub struct Writer {
    pub opener: Arc<Author>,
    pub access: Access,
    /// Whether its last write was an append or, before the first, whether it was opened for those.
    pub is_appending: bool,
    /// Whether some of the unsaved changes are this writer's.
    pub has_changes: bool,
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
            releasing_size: Default::default(),
            correcting_size: Default::default(),
            placing: Default::default(),
        }
    }
}

impl State {
    pub fn new(version: Arc<Version>) -> State {
        State {
            draft: Draft::new(version),
            readers: 0,
            writers: HashMap::new(),
            long_write: None,
            patches: Patches::default(),
            has_truncation: false,
            began_empty: false,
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

    /// Whether the draft fills an empty file, and no program has had any of its bytes saved.
    pub fn is_filling(&self) -> bool {
        self.began_empty || self.draft.base.size() == 0
    }

    pub fn is_open(&self) -> bool {
        self.readers > 0 || !self.writers.is_empty()
    }

    /// Whether a handle is open through which the file could have a shared, writable map.
    pub fn may_be_mapped(&self) -> bool {
        self.writers.values().any(|it| it.access.reads)
    }
}

/// One try at a save.
#[derive(Clone)]
pub struct Attempt {
    pub signature: u64,
    pub change: Change,
    pub replaces: Arc<Version>,
    /// How far into the draft it goes.
    pub end: u64,
    /// Whether it has another machine's bytes besides the draft's changes.
    pub is_rebased: bool,
    /// Whether it keeps all the bytes that it replaces, and so goes on with their run of appends.
    pub extends: bool,
    /// The draft's count of changes then.
    pub changes: u64,
}
