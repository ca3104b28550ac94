//! The calls that save a draft, and what becomes of a draft that they cannot save.
//!
//! Linux drops the error of a `close` at a program's exit, and shells ignore it too. So an error is never enough. After
//! an outage the mount keeps the draft, and saves it when the cluster is back. If the cluster refuses the draft for
//! good, the mount leaves it in the scratch folder, logs where, and exits with 1 in the end.

use super::due::Due;
use super::status::{Change, Status};
use super::{Caller, Changes, Locked, RETRY, State, only_reads};
use crate::Volume;
use crate::entries::Entry;
use crate::errors::Result;
use crate::process::Thread;
use fuser::{Errno, FileHandle, INodeNo};
use std::sync::atomic::Ordering;
use tablestack_protocol::Time;

/// So many refused drafts are left in the scratch folder. Later ones are only logged.
const MOST_LEFT: usize = 100;
const MOST_REFUSALS: usize = 4096;

impl Volume {
    /// Saves for a `close`. A task's outwaits an outage, so that the outage does not cost it an attempt.
    pub async fn close(&self, entry: &Entry, caller: Caller) -> Result<()> {
        let thread = caller.thread;
        loop {
            let turn = self.await_backlog(thread, Some(entry)).await;
            let Err(failure) = self.lock(entry).await?.close(caller, turn).await else { return Ok(()) };
            if !failure.is_outage() || !thread.is_of_a_task() || thread.is_dying() || thread.was_killed() {
                return Err(failure);
            }
            tokio::time::sleep(RETRY).await;
        }
    }

    /// Returns once the cluster has taken or refused all that a writer has changed, also through a map that it still has.
    pub async fn settle(&self, number: INodeNo, handle: FileHandle) {
        let Ok(entry) = self.entries.lock().get(number) else { return };
        if let Some(notifier) = self.notifier.get().filter(|_| self.openers.edits(handle)).cloned() {
            // Linux writes out dirty pages before it drops them. It refuses only if it has no pages of the file.
            let _ = tokio::task::spawn_blocking(move || notifier.inval_inode(number, 0, 0)).await;
        }
        loop {
            let turn = self.await_backlog(Thread::UNKNOWN, Some(&entry)).await;
            let Ok(mut file) = self.lock(&entry).await else { return };
            if file.try_settle(handle, turn).await {
                return;
            }
            drop(file);
            tokio::time::sleep(RETRY).await;
        }
    }

    /// In `program > new && mv new file`, the shell goes on though the save was refused. That must not cost it `file`.
    pub fn require_not_refused(&self, thread: Thread, entry: &Entry) -> Result<()> {
        let version = entry.version();
        if self.refusals.lock().iter().any(|it| it.0 == version && it.1 == thread.session()) {
            tracing::warn!("{} may replace no other file, since its save has failed", entry.last_path());
            return Err(Errno::EIO.into());
        }
        Ok(())
    }

    fn note_refusal(&self, thread: Thread, entry: &Entry) {
        let refusal = (entry.version(), thread.session());
        let mut refusals = self.refusals.lock();
        refusals.push_front(refusal);
        refusals.truncate(MOST_REFUSALS);
    }

    /// Gives up a handle. If its changes are unsaved, this lasts until the cluster has taken or refused them.
    pub async fn release(&self, entry: &Entry, handle: FileHandle) -> Result<()> {
        loop {
            let turn = self.await_backlog(Thread::UNKNOWN, Some(entry)).await;
            if self.lock(entry).await?.try_release(handle, turn).await {
                return Ok(());
            }
            tokio::time::sleep(RETRY).await;
        }
    }
}

impl Locked<'_> {
    /// Resizes and saves a file that the caller has not opened.
    pub async fn truncate(&mut self, thread: Thread, size: u64, time: Option<Time>) -> Result<()> {
        let caller = Caller { handle: self.open(thread, true, false)?, thread };
        let mut outcome = self.resize(caller, size);
        if outcome.is_ok() {
            self.state.time = time;
            outcome = self.save(None).await;
            // The caller hears of a failure, and has written no bytes that would be worth keeping.
            self.status.lock().has_failed |= outcome.is_err();
        }
        self.forget(caller.handle);
        outcome
    }

    /// Saves every writer's changes, for a rename, or an `fsync` of `handle`. Linux lets no `write` be half done meanwhile.
    pub async fn sync(&mut self, thread: Thread, handle: Option<FileHandle>) -> Result<()> {
        let own = handle.and_then(|handle| self.state.writers.get(&handle));
        if !self.state.has_save_to_come() && own.is_none_or(|writer| writer.changes == Changes::Saved) {
            return Ok(());
        }
        self.begin_save(thread);
        self.save(None).await
    }

    /// Saves the appends that are whole. If the cluster refuses them, their writers try again and are told.
    pub async fn save_appends(&mut self) -> Result<()> {
        if !self.entry.has_appends_to_save() {
            return Ok(());
        }
        let saved = self.save(self.state.unfinished_append().map(|append| append.start)).await;
        saved.or_else(|failure| if failure.is_outage() { Err(failure) } else { Ok(()) })
    }

    /// Saves for an unlock or after an outage, when no writer waits for the outcome.
    pub async fn save_unasked(&mut self) -> Result<()> {
        let saved =
            self.save(self.state.unfinished_append().filter(|it| it.is_running()).map(|it| it.start)).await;
        saved.inspect_err(|failure| self.status.lock().has_failed |= !failure.is_outage())
    }

    /// One copy of a writer's descriptor is being closed. Somebody else may be in the middle of an append, which
    /// is left out, so that no other machine's bytes land inside it. `turn` is the outcome of the wait for the backlog.
    async fn close(&mut self, caller: Caller, turn: Result<()>) -> Result<()> {
        if self.state.writers.get(&caller.handle).is_none_or(|writer| writer.changes == Changes::Saved) {
            return Ok(());
        }
        let left_out = self.state.unfinished_append().filter(|it| it.caller.closes_apart_from(caller));
        self.state.last_append = left_out;
        self.begin_save(caller.thread);
        let saved = match turn {
            Ok(()) => self.save(left_out.map(|append| append.start)).await,
            put_off => put_off,
        };
        match saved {
            Ok(()) if left_out.is_some_and(|append| append.caller.handle == caller.handle) => {}
            Ok(()) => self.set_changes(caller.handle, Changes::Saved),
            Err(failure) if failure.is_outage() => {
                self.state.due = self.state.due.map(Due::given_up);
                self.volume.backlog.add(self.entry.number, caller.thread);
                if self.state.copy.is_none() {
                    let (path, kept) = (self.entry.last_path(), self.keep_copy());
                    tracing::warn!("{path} will be saved when the cluster is back; until then {kept}");
                }
                return Err(failure);
            }
            Err(failure) => {
                let errno = failure.report();
                self.volume.note_refusal(caller.thread, self.entry);
                self.volume.accounts.note_refusal(caller.handle);
                self.status.lock().has_failed = true;
                self.set_changes(caller.handle, Changes::Refused(errno));
                return Err(errno.into());
            }
        }
        Ok(())
    }

    /// Mapped pages can be written after `close`, so this may have to save. Returns false if an outage prevents that.
    async fn try_settle(&mut self, handle: FileHandle, turn: Result<()>) -> bool {
        self.changes(handle) != Some(Changes::Unsaved)
            || !self
                .close(Caller { handle, thread: Thread::UNKNOWN }, turn)
                .await
                .is_err_and(|it| it.is_outage())
    }

    fn changes(&self, handle: FileHandle) -> Option<Changes> {
        self.state.writers.get(&handle).map(|writer| writer.changes)
    }

    async fn try_release(&mut self, handle: FileHandle, turn: Result<()>) -> bool {
        if !self.try_settle(handle, turn).await {
            return false;
        }
        let is_last =
            self.state.writers.iter().all(|(other, it)| *other == handle || it.changes == Changes::Saved);
        if let Some(Changes::Refused(errno)) = self.changes(handle).filter(|_| is_last) {
            self.report_loss(errno);
        }
        self.forget(handle);
        true
    }

    pub fn writers(&self) -> Vec<FileHandle> {
        self.state.writers.keys().copied().collect()
    }

    fn report_loss(&mut self, errno: Errno) {
        let has_room = self.volume.losses.fetch_add(1, Ordering::Relaxed) < MOST_LEFT;
        let kept =
            if has_room { self.keep_copy() } else { format!("only the first {MOST_LEFT} drafts are kept") };
        if let Some(mut copy) = self.state.copy.take() {
            copy.disable_cleanup(has_room);
        }
        let (path, why) = (self.entry.last_path(), std::io::Error::from_raw_os_error(errno.code()));
        tracing::error!("the last changes to {path} are lost: {why}; {kept}");
    }

    /// Gives the draft a name in the scratch folder, so that it outlives the mount. Returns words for the log.
    fn keep_copy(&mut self) -> String {
        match self.state.draft.keep(self.volume) {
            Ok((copy, start)) => {
                format!("its bytes from offset {start} on are in {}", self.state.copy.insert(copy).display())
            }
            Err(error) => format!("no copy could be kept ({error})"),
        }
    }

    pub fn forget(&mut self, handle: FileHandle) {
        self.state.readers = self.state.readers.saturating_sub(usize::from(only_reads(handle)));
        self.state.writers.remove(&handle);
        self.volume.accounts.forget(handle);
        let mut status = self.status.lock();
        if !self.state.writers.values().any(|it| it.has_emptied && it.changes != Changes::Saved) {
            // Whoever writes next has not asked to replace what other machines have saved.
            status.change = status.change.min(Some(Change::Edited));
        }
        if !self.state.is_open() {
            let base = self.state.draft.base.clone();
            *status = Status {
                signature: None,
                size: base.size(),
                change: None,
                has_failed: false,
                unsaved_attributes: Default::default(),
                ..*status
            };
            self.drop_fence();
            *self.state = State::new(base);
        }
    }
}
