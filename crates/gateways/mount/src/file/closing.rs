//! The calls that save a draft, and the one function that settles its [`Standing`].
//!
//! Linux drops the error of a `close` at a program's exit, and shells ignore it too. So an error is never enough. After
//! an outage the mount keeps the draft, and saves it when the cluster is back. If the cluster refuses the draft, the
//! mount leaves it in the scratch folder, logs where, [stops the script](crate::script), and exits with 1 in the end.

use super::backlog::RETRY;
use super::locked::Locked;
use super::occasion::Occasion;
use crate::errors::Result;
use crate::process::{Process, Thread};
use crate::state::draft::Draft;
use crate::state::entries::Entry;
use crate::state::file::{Abandoned, State, only_reads};
use crate::state::long_writes::Caller;
use crate::state::status::{Change, Standing};
use crate::volume::Volume;
use fuser::{Errno, FileHandle, INodeNo};
use std::sync::atomic::Ordering;

impl Volume {
    /// Saves a file, after the saves that must come before it.
    pub async fn save(&self, entry: &Entry, occasion: Occasion) -> Result<()> {
        let turn = self.await_backlog(occasion.thread(), Some(entry)).await;
        self.lock(entry).await?.save(occasion, turn).await
    }

    /// Saves for a `close`. A task's outwaits an outage, so that the outage does not cost it an attempt.
    pub async fn close(&self, entry: &Entry, caller: Caller) -> Result<()> {
        let thread = caller.thread;
        loop {
            let Err(failure) = self.save(entry, Occasion::Close(caller)).await else { return Ok(()) };
            if !failure.is_outage() || !thread.is_of_a_task() || thread.is_dying() || thread.was_killed() {
                return Err(failure);
            }
            tokio::time::sleep(RETRY).await;
        }
    }

    /// Returns once the cluster has taken or refused all that a writer has changed, also through a map that it still has.
    pub async fn settle(&self, number: INodeNo, handle: FileHandle) {
        let Ok(entry) = self.entries.lock().get(number) else { return };
        if self.openers.edits(handle) {
            // Linux refuses only if it has no pages of the file.
            let _ = self.drop_pages(&entry).await;
        }
        drop(self.settled(&entry, handle).await);
    }

    /// Gives up a handle. If its changes are unsaved, this lasts until the cluster has taken or refused them.
    pub async fn release(&self, entry: &Entry, handle: FileHandle) -> Result<()> {
        let mut file = self.settled(entry, handle).await?;
        let is_last = file.state.writers.iter().all(|(other, it)| it.has_changes == (*other == handle));
        if let Standing::Refused { errno, .. } = file.standing()
            && file.has_changes(handle)
            && is_last
        {
            self.report_loss(
                entry,
                &format!("{}{}", std::io::Error::from_raw_os_error(errno.code()), file.doubt()),
            );
        }
        file.forget(handle);
        Ok(())
    }

    /// Mapped pages can be written after `close`, so this may have to save.
    async fn settled<'a>(&'a self, entry: &'a Entry, handle: FileHandle) -> Result<Locked<'a>> {
        let occasion = Occasion::Close(Caller { handle, thread: Thread::UNKNOWN });
        while !only_reads(handle) && self.save(entry, occasion).await.is_err_and(|it| it.is_outage()) {
            tokio::time::sleep(RETRY).await;
        }
        self.lock(entry).await
    }

    pub fn report_loss(&self, entry: &Entry, why: &str) {
        self.losses.fetch_add(1, Ordering::Relaxed);
        let (path, kept) = (entry.last_path(), self.drafts.keep(entry.number, &self.space.scratch));
        self.drafts.abandon(entry.number);
        tracing::error!("the last changes to {path} are lost: {why}; {kept}");
    }
}

impl Locked<'_> {
    /// Saves the draft, and records what became of it. `turn` is the outcome of the wait for the backlog.
    pub(super) async fn save(&mut self, occasion: Occasion, turn: Result<()>) -> Result<()> {
        let (standing, thread) = (self.standing(), occasion.thread());
        let is_wanted = match occasion {
            Occasion::Close(caller) => self.has_changes(caller.handle),
            Occasion::Sync(_, Some(handle)) if self.has_changes(handle) => true,
            Occasion::Sync(..) | Occasion::Order(_) | Occasion::Date => self.entry.has_changes_to_save(),
            Occasion::Look(_) => self.entry.has_appends_to_save(),
        };
        let Some(change) = standing.change().filter(|_| is_wanted && !self.entry.is_removed()) else {
            return Ok(());
        };
        // Somebody may be in the middle of an append. That is left out, so that no other machine's bytes land inside it.
        let left_out = self.state.long_write.filter(|it| {
            let is_anothers = match occasion {
                Occasion::Close(caller) => it.caller.closes_apart_from(caller),
                Occasion::Sync(..) => false,
                Occasion::Date => true,
                Occasion::Order(thread) | Occasion::Look(thread) => it.caller.thread != thread,
            };
            change == Change::Appended && is_anothers && it.is_running()
        });
        let began = self.volume.now();
        self.note_if_lost();
        if matches!(occasion, Occasion::Close(_)) {
            self.note_if_killed(thread);
        }
        if matches!(occasion, Occasion::Close(_) | Occasion::Sync(..)) {
            self.add_fence(self.volume.fence(thread, Some(self.entry.identity)));
        }
        let end = left_out.map_or(self.state.draft.size, |append| append.start);
        let is_half_way =
            matches!(occasion, Occasion::Date) && change == Change::Edited && self.state.is_filling();
        let saved = match self.require_savable(thread).and(turn) {
            Ok(()) => self.race_to_save(change, end, is_half_way).await,
            barred => barred,
        };
        match &saved {
            Ok(()) => self.state.began_empty = is_half_way,
            // The other machine may be further on with the same bytes. The writer's own save decides.
            Err(failure) if is_half_way && failure.is_stale() => return saved,
            Err(_) => {}
        }
        // Only the writer's own failure makes it start again.
        let failed = (!matches!(occasion, Occasion::Look(_))).then_some(Abandoned::Failed(began));
        self.state.abandoned = self.state.abandoned.or(failed).filter(|_| saved.is_err());
        match (saved, left_out) {
            (Ok(()), None) => self.note_all_saved(),
            (Ok(()), Some(append)) => {
                self.status.lock().standing = Standing::Changed(change);
                self.volume.backlog.remove(self.entry.number);
                for (handle, writer) in &mut self.state.writers {
                    writer.has_changes = *handle == append.caller.handle;
                }
            }
            (Err(failure), _) if failure.is_outage() => {
                self.state.long_write = left_out;
                self.put_off(change, thread);
                return Err(failure);
            }
            (Err(failure), _) => {
                return Err(self.refuse(change, failure.or_stale().report(), occasion).into());
            }
        }
        Ok(())
    }

    pub(super) fn note_if_killed(&mut self, writer: Thread) {
        if writer.was_killed() || writer.is_dying() {
            // A keeper that has gone cannot tell whether its lease had ended.
            let authors = self.volume.drafts.history(self.entry.number).unwrap_or_default().authors;
            let reason = match authors.iter().any(|it| it.keeper.is_some_and(Process::is_gone)) {
                true => Abandoned::MayBeLost,
                false => Abandoned::Killed(self.state.written_at),
            };
            self.state.abandoned = self.state.abandoned.max(Some(reason));
        }
    }

    pub(super) fn note_if_lost(&mut self) {
        let authors = self.volume.drafts.history(self.entry.number).unwrap_or_default().authors;
        let lost = authors.iter().filter(|it| it.is_lost()).count();
        if lost > 0 {
            let reason = if lost == authors.len() { Abandoned::Lost } else { Abandoned::MayBeLost };
            self.state.abandoned = Some(reason);
        }
    }

    fn require_savable(&self, thread: Thread) -> Result<()> {
        let history = self.volume.drafts.history(self.entry.number).unwrap_or_default();
        let was_misled =
            history.authors.iter().any(|it| self.volume.refusals.has_misled(it, history.wrote_at));
        match (self.standing(), self.state.lost_page) {
            (_, Some(errno)) => Err(errno.into()),
            (Standing::Refused { errno, is_final, .. }, _) if is_final || thread == Thread::UNKNOWN => {
                Err(errno.into())
            }
            _ if was_misled => Err(Errno::EIO.into()),
            _ => Ok(()),
        }
    }

    fn put_off(&mut self, change: Change, thread: Thread) {
        let (volume, number) = (self.volume, self.entry.number);
        let before = std::mem::replace(&mut self.status.lock().standing, Standing::PutOff(change));
        volume.drafts.note_put_off(number);
        volume.add_to_backlog(number, thread);
        if !matches!(before, Standing::PutOff(_)) {
            let (path, kept) = (self.entry.last_path(), volume.drafts.keep(number, &volume.space.scratch));
            tracing::warn!("{path} will be saved when the cluster is back; until then {kept}");
        }
    }

    fn refuse(&mut self, change: Change, errno: Errno, occasion: Occasion) -> Errno {
        let (volume, number, before) = (self.volume, self.entry.number, self.standing());
        let is_final =
            !self.state.fence.0.is_empty() || matches!(before, Standing::Refused { is_final: true, .. });
        self.status.lock().standing = Standing::Refused { change, errno, is_final };
        for (handle, writer) in self.state.writers.iter().filter(|(_, writer)| writer.has_changes) {
            volume.accounts.note_refusal(*handle);
            // A writer in a session of its own, as under `setsid` or `sudo`, does not show whose script it is.
            if !volume.drafts.sessions(number).contains(&writer.opener.session) {
                volume.drafts.note_author(number, writer.opener.clone());
            }
        }
        // Whoever waits for the backlog must find the refusal.
        volume.note_refusal(self.entry, occasion);
        volume.backlog.remove(number);
        if !before.is_refused() {
            let (path, kept) = (self.entry.last_path(), volume.drafts.keep(number, &volume.space.scratch));
            let why = match errno {
                Errno::ESTALE if self.state.abandoned == Some(Abandoned::Lost) => {
                    "its task has lost its lease, and another machine has changed it".into()
                }
                Errno::ESTALE => "another machine has changed its name or its bytes".into(),
                _ => std::io::Error::from_raw_os_error(errno.code()).to_string(),
            };
            tracing::warn!("{path} was not saved: {why}{}; {kept}", self.doubt());
        }
        errno
    }

    /// Whoever adds the kept bytes by hand might add them twice.
    fn doubt(&self) -> &'static str {
        if self.state.in_doubt.is_empty() {
            ""
        } else {
            "; but an unanswered save may have taken effect, so check the file"
        }
    }

    pub(super) fn note_all_saved(&mut self) {
        let (volume, number) = (self.volume, self.entry.number);
        self.drop_fence();
        for author in volume.drafts.history(number).unwrap_or_default().authors {
            volume.refusals.make_good(self.entry.identity, &author);
        }
        if volume.drafts.remove(number) {
            tracing::warn!("{} has now been saved", self.entry.last_path());
        }
        let writers = Vec::from_iter(
            self.state.writers.iter().filter(|(_, it)| it.has_changes).map(|(handle, _)| *handle),
        );
        let (is_locked, state) = (self.has_write_lock(), &mut *self.state);
        state.writers.values_mut().for_each(|writer| writer.has_changes = false);
        (state.abandoned, state.long_write, state.patches, state.has_truncation) = Default::default();
        (state.in_doubt, state.signer, state.drops_privileges) = Default::default();
        // A lock's holder saves the whole file again if a rival has emptied it. One who fills it compares it with a rival's.
        if !((is_locked || state.began_empty) && state.draft.is_local()) || state.placed_in.is_some() {
            state.draft = Draft::new(state.draft.base.clone());
        }
        self.status.lock().clean();
        volume.backlog.remove(number);
        if let Some(version) = self.state.placed_in.take() {
            self.show_placed(version, &writers);
        }
    }

    pub(super) fn standing(&self) -> Standing {
        self.status.lock().standing
    }

    fn has_changes(&self, handle: FileHandle) -> bool {
        self.state.writers.get(&handle).is_some_and(|writer| writer.has_changes)
    }

    pub fn writers(&self) -> Vec<FileHandle> {
        self.state.writers.keys().copied().collect()
    }

    pub fn forget(&mut self, handle: FileHandle) {
        self.state.readers = self.state.readers.saturating_sub(usize::from(only_reads(handle)));
        self.state.writers.remove(&handle);
        self.state.began_empty &= !self.state.writers.is_empty();
        self.readers.lock().forget(handle);
        self.readers.lock().confined.remove(&handle);
        self.volume.accounts.forget(handle);
        let mut status = self.status.lock();
        if let Standing::Refused { is_final, .. } = &mut status.standing {
            // Whoever writes next must not bring back what was reported as lost.
            *is_final |= self.state.writers.values().all(|it| !it.has_changes);
        }
        if !self.state.is_open() {
            if self.state.is_awaited && self.entry.is_removed() {
                self.volume.drafts.remove(self.entry.number);
                return;
            }
            let base = self.state.draft.base.clone();
            (status.signature, status.size) = (None, base.size());
            status.clean();
            drop(status);
            self.drop_fence();
            self.volume.drafts.remove(self.entry.number);
            *self.readers.lock() = Default::default();
            self.pages.lock().note_closed();
            *self.state = State { is_awaited: self.state.is_awaited, ..State::new(base) };
        }
    }
}
