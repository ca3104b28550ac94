//! One file, shared by all who have it open here, and how its changes are saved.
//!
//! Another machine may have saved a version since this draft began. What then happens depends on the
//! [`Change`], so that nobody's saved bytes are undone by a writer who did not mean to.

use crate::Volume;
use crate::cache::Version;
use crate::draft::Draft;
use crate::entries::Entry;
use crate::errors::{Failure, Result};
use fuser::Errno;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tablestack_client::Error;
use tablestack_protocol::files::{FileOp, Node};
use tablestack_protocol::{Inode, Time};
use tokio::sync::{RwLock, RwLockWriteGuard};

/// An append that has lost a race waits up to this long, times the races lost, so that one of them wins.
const BACK_OFF: Duration = Duration::from_millis(4);
const MOST_BACK_OFFS: u32 = 64;

pub struct File {
    /// Can be read while a save takes its time.
    pub status: Mutex<Status>,
    state: RwLock<State>,
}

#[derive(Clone, Copy)]
pub struct Status {
    pub version: Inode,
    pub size: u64,
    pub time: Time,
    /// `None` if all is saved.
    pub change: Option<Change>,
    /// Whether a save was refused because another machine had saved first. This file then no longer stands for its
    /// name, and is not saved again unless it is emptied. Linux may report its last `close` much later.
    pub overtaken: bool,
    /// When it was last saved from here. What the cluster said before that is out of date.
    pub saved_at: Option<Instant>,
}

/// How a draft differs from its version. Two changes together count as whichever comes later in this list.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Change {
    /// By writers that only append. Their bytes go after those of the newest version.
    Appended,
    /// In place. The draft can be saved only over the version that it began from.
    Edited,
    /// Nothing is left of the old version, so the last to save wins.
    Rewritten,
}

pub struct State {
    draft: Draft,
    handles: usize,
    /// The time that the next version is to have, if it was set after the last write.
    time: Option<Time>,
}

impl File {
    pub fn new(version: Arc<Version>, time: Time, saved_at: Option<Instant>) -> File {
        let status = Status {
            version: version.inode,
            size: version.size(),
            time,
            change: None,
            overtaken: false,
            saved_at,
        };
        let state = State { draft: Draft::new(version), handles: 0, time: None };
        File { status: Mutex::new(status), state: RwLock::new(state) }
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
        Ok(entry.file()?.state.read().await.draft.read(self, offset, len.into()).await?)
    }

    pub async fn lock<'a>(&'a self, entry: &'a Entry) -> Result<Locked<'a>> {
        let File { status, state } = entry.file()?;
        Ok(Locked { volume: self, entry, status, state: state.write().await })
    }
}

impl Locked<'_> {
    pub fn open(&mut self, truncate: bool) -> Result<()> {
        if self.entry.is_removed() && self.state.handles == 0 {
            // It has gone since it was looked up. Linux looks again.
            return Err(Errno::ESTALE.into());
        }
        if truncate {
            self.resize(0)?;
        }
        self.state.handles += 1;
        Ok(())
    }

    /// Gives up a handle, and saves if it was the last. Mapped pages can be written after `close`, so that save is
    /// needed.
    pub async fn release(&mut self) -> Result<()> {
        self.state.handles = self.state.handles.saturating_sub(1);
        if self.state.handles == 0 { self.save_or_discard().await } else { Ok(()) }
    }

    /// Writes at `offset`, or appends if that is `None`.
    pub async fn write(&mut self, offset: Option<u64>, bytes: &[u8]) -> Result<()> {
        let size = self.state.draft.size;
        self.state.draft.write(self.volume, offset.unwrap_or(size), bytes).await?;
        self.note(if offset.is_some() { Change::Edited } else { Change::Appended });
        Ok(())
    }

    pub fn resize(&mut self, size: u64) -> Result<()> {
        self.state.draft.resize(self.volume, size)?;
        self.status.lock().overtaken &= size > 0;
        self.note(if size == 0 { Change::Rewritten } else { Change::Edited });
        Ok(())
    }

    /// Sets the file's time to `at`, or to the present if that is `None`.
    pub async fn set_time(&mut self, at: Option<Time>) -> Result<()> {
        let time = if self.status.lock().change.is_some() || self.entry.is_removed() {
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
        if self.state.handles > 0 {
            self.state.draft.fetch_from(self.volume, 0).await?;
        }
        Ok(())
    }

    /// Changes that cannot be saved are kept only for a `close` that is yet to come.
    pub async fn save_or_discard(&mut self) -> Result<()> {
        let saved = self.save().await;
        if saved.is_err() && self.state.handles == 0 {
            self.start_from(self.state.draft.base.clone());
        }
        saved
    }

    pub async fn save(&mut self) -> Result<()> {
        let Status { change, overtaken, .. } = *self.status.lock();
        let Some(change) = change.filter(|_| !self.entry.is_removed()) else { return Ok(()) };
        if overtaken {
            return Err(Errno::ESTALE.into());
        }
        let mut races = 0;
        loop {
            let failure = match self.replace(change).await {
                Ok(()) => return Ok(()),
                Err(failure) => failure,
            };
            if failure.was_replaced() && change == Change::Appended {
                races += 1;
                self.rebase(races).await.map_err(|failure| self.explain(failure))?;
                continue;
            }
            if let Failure::Cluster(Error::OutcomeUnknown { .. }) = failure {
                // The newest version may be this very one, and nothing must be appended twice.
                self.status.lock().change = Some(change.max(Change::Edited));
            }
            return Err(self.explain(failure));
        }
    }

    /// Sends the whole draft, and then puts it in the place of what has its name.
    async fn replace(&mut self, change: Change) -> Result<()> {
        let (volume, State { draft, time, .. }) = (self.volume, &*self.state);
        let staged =
            volume.client.files().stage(&self.entry.path()?, draft.size, draft.blocks(volume)).await?;
        let _paths = volume.paths.read().await;
        let path = self.entry.path()?;
        let ops = |content| {
            let guard = match change {
                Change::Rewritten => FileOp::Stat { path: path.clone() },
                _ => FileOp::Expect { path: path.clone(), inode: draft.base.inode },
            };
            let mut ops = vec![guard, FileOp::Write { path: path.clone(), content, replace: true }];
            ops.extend(time.map(|at| FileOp::SetTime { path: path.clone(), at: Some(at) }));
            ops.push(FileOp::Stat { path: path.clone() });
            ops
        };
        let node: Node = staged.link(ops).await?.ok_or(Errno::EIO)?;
        self.start_from(Version::new(&volume.client, &path, &node));
        self.status.lock().time = node.created_at;
        Ok(())
    }

    async fn rebase(&mut self, races: u32) -> Result<()> {
        let Volume { client, paths, .. } = self.volume;
        let longest = BACK_OFF * races.min(MOST_BACK_OFFS);
        tokio::time::sleep(longest.mul_f64(client.random() as f64 / u64::MAX as f64)).await;
        let newest = {
            let _paths = paths.read().await;
            let path = self.entry.path()?;
            Version::new(client, &path, &client.files().stat(&path).await?)
        };
        self.state.draft = self.state.draft.rebased(self.volume, newest).await?;
        self.status.lock().size = self.state.draft.size;
        Ok(())
    }

    fn explain(&self, failure: Failure) -> Failure {
        let Some(why) = failure.refusal().filter(|_| failure.is_stale()) else { return failure };
        tracing::warn!(
            "a file was not saved, since another machine has changed its name or its bytes: {why}"
        );
        self.status.lock().overtaken = true;
        Errno::ESTALE.into()
    }

    fn start_from(&mut self, version: Arc<Version>) {
        let mut status = self.status.lock();
        let (size, saved_at) = (version.size(), Some(Instant::now()));
        *status =
            Status { version: version.inode, size, change: None, overtaken: false, saved_at, ..*status };
        (self.state.draft, self.state.time) = (Draft::new(version), None);
    }

    fn note(&mut self, change: Change) {
        let mut status = self.status.lock();
        status.change = status.change.max(Some(change));
        (status.size, status.time) = (self.state.draft.size, self.volume.client.stamp().time);
        self.state.time = None;
    }
}
