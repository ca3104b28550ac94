//! Truncations.
//!
//! A file is emptied in the cluster before the call returns, so the store orders that among other machines' changes.
//! Whoever then writes to the file is an editor like any other. Linux sends the `O_TRUNC` of an `open` as a truncation, and
//! lets no `write` be half done meanwhile.

use super::locked::Locked;
use super::occasion::Occasion;
use crate::errors::Result;
use crate::process::Thread;
use crate::state::cache::Version;
use crate::state::draft::Draft;
use crate::state::file::Access;
use crate::state::long_writes::Caller;
use crate::state::status::{Change, Standing};
use fuser::{Errno, FileHandle};
use tablestack_protocol::Time;
use tablestack_protocol::content::NewContent;
use tablestack_protocol::files::{FileOp, Node};

impl Locked<'_> {
    /// Only a change to another size than 0 through an open `handle` waits for that handle's next save. If any other
    /// fails, the draft is as it was.
    pub async fn truncate(&mut self, thread: Thread, handle: Option<FileHandle>, size: u64) -> Result<()> {
        let access = Access { reads: false, writes: true, appends: false };
        let caller = Caller { handle: handle.map_or_else(|| self.open(thread, access), Ok)?, thread };
        let outcome = match (size, handle) {
            _ if self.entry.is_removed() => self.resize(caller, size),
            (0, _) => self.empty(thread, handle.is_some()).await,
            (_, Some(_)) => self.resize(caller, size),
            (_, None) => self.save_resized(caller, size).await,
        };
        if handle.is_none() {
            self.forget(caller.handle);
        }
        outcome
    }

    /// For an `open` with `O_TRUNC` that was to make the file, and has found it made. Linux does not keep writers out of that.
    pub async fn empty_found(&mut self, thread: Thread) -> Result<()> {
        if self.state.long_write.is_some() {
            // Linux looks again, and then sends a truncation.
            return Err(Errno::ESTALE.into());
        }
        self.truncate(thread, None, 0).await
    }

    fn resize(&mut self, caller: Caller, size: u64) -> Result<()> {
        self.require_not_overtaken(caller, u64::MAX)?;
        self.require_leases(caller.thread)?;
        self.state.draft.resize(&self.volume.space, size)?;
        self.pages.lock().note_resized(size);
        (self.state.has_truncation, self.state.began_empty) = (true, false);
        self.state.patches.spoil();
        self.note(caller.handle, Change::Edited);
        Ok(())
    }

    async fn save_resized(&mut self, caller: Caller, size: u64) -> Result<()> {
        self.save(Occasion::Sync(caller.thread, None), Ok(())).await?;
        let (status, trial) = (*self.status.lock(), Draft::new(self.state.draft.base.clone()));
        let draft = std::mem::replace(&mut self.state.draft, trial);
        let mut outcome = self.resize(caller, size);
        if outcome.is_ok() {
            outcome = self.race_to_save(Change::Edited, size, false).await;
        }
        if outcome.is_err() {
            self.volume.drafts.remove(self.entry.number);
            (self.state.draft, *self.status.lock()) = (draft, status);
        }
        self.note_all_saved();
        outcome.map_err(|failure| failure.or_stale())
    }

    /// Empties the file, whichever version is the newest. As on a local disk, this machine's unsaved changes go too.
    async fn empty(&mut self, thread: Thread, follows_moves: bool) -> Result<()> {
        self.entry.require_not_failed()?;
        if thread.is_dying() {
            // The program was killed while it waited, and its successor may have written the file since.
            return Err(Errno::EINTR.into());
        }
        let (before, mut has_looked) = (self.status.lock().signature, false);
        let node = loop {
            let outcome = self.try_to_empty(thread, has_looked).await;
            self.status.lock().signature = before;
            match outcome {
                Err(failure) if failure.is_stale() && follows_moves => {
                    self.newest_to_save().await.map(drop)?
                }
                // It was empty when its name was looked up. Users of a lock file delete it all the time.
                Err(failure) if failure.is_stale() && self.status.lock().size == 0 => return Ok(()),
                outcome => break outcome.map_err(|failure| failure.or_stale())?,
            }
            has_looked = true;
        };
        let version = Version::new(&self.volume.client, &self.entry.last_path(), &node);
        self.start_from(version);
        *self.entry.saved_attributes.lock() = node.attributes();
        self.pages.lock().note_resized(0);
        self.readers.lock().overtaken.clear();
        self.readers.lock().confined.clear();
        (self.state.lost_page, self.state.placed_in) = (None, None);
        self.note_all_saved();
        let others =
            self.entry.place().map(|place| self.volume.entries.lock().at(&place)).unwrap_or_default();
        for other in others.iter().filter(|it| it.identity == self.entry.identity) {
            let mut status = other.file()?.status.lock();
            status.is_superseded = status.standing != Standing::Clean;
        }
        Ok(())
    }

    async fn try_to_empty(&mut self, thread: Thread, by_directory: bool) -> Result<Node> {
        let (volume, first) = (self.volume, self.entry.identity);
        let signature = self.sign(&volume.fence(thread, Some(first)));
        self.status.lock().signature = Some(signature);
        let _paths = volume.paths.read().await;
        let (path, place) = (self.entry.last_path(), self.entry.place().filter(|_| by_directory));
        let mut ops = Vec::from_iter(place.map(|it| FileOp::InDirectory(it.parent.identity)));
        ops.extend([
            FileOp::ExpectFile { path: path.clone(), first, until: Time(u64::MAX), unedited_since: None },
            FileOp::Write { path: path.clone(), content: NewContent::Empty, replace: true },
            FileOp::Sign { path: path.clone(), signature, appends: None },
            FileOp::Stat { path: path.clone() },
        ]);
        Ok(volume
            .fenced(thread, ops, |ops| volume.client.files().transact(&path, ops))
            .await?
            .ok_or(Errno::EIO)?)
    }
}
