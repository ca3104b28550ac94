//! Writing to a draft.

use super::locked::Locked;
use super::occasion::Occasion;
use crate::errors::{Failure, Result};
use crate::process::Thread;
use crate::state::cache::Version;
use crate::state::draft::Draft;
use crate::state::entries::Entry;
use crate::state::long_writes::{Caller, LongWrite};
use crate::state::status::{Change, Standing};
use crate::volume::Volume;
use fuser::Errno;
use std::time::Duration;

#[derive(Clone, Copy)]
pub enum Where {
    At(u64),
    /// The file is open with `O_APPEND`, and Linux gives this offset.
    End(u64),
    /// The page was written through a map, and Linux does not know whose.
    Mapped(u64),
}

/// What Linux says about a write.
#[derive(Clone, Copy)]
pub struct How {
    /// Whether the caller has no right to keep the file's set-user-ID and set-group-ID bits.
    pub drops_privileges: bool,
    /// Whether it must be saved before it returns, as with `O_SYNC` or `RWF_DSYNC`.
    pub is_synchronous: bool,
}

/// A file that was seen this recently is not looked at again before its first write.
const JUST_SEEN: Duration = Duration::from_millis(2);
/// A first write goes on without that look if the cluster takes longer than this.
const LOOK_PATIENCE: Duration = Duration::from_secs(1);

impl Volume {
    pub async fn write(
        &self,
        entry: &Entry,
        caller: Caller,
        at: Where,
        bytes: &[u8],
        How { drops_privileges, is_synchronous }: How,
    ) -> Result<()> {
        if drops_privileges && entry.has_privileges() {
            self.drop_privileges(caller.thread, entry).await?;
        }
        let mut file = self.lock(entry).await?;
        file.state.drops_privileges |= drops_privileges;
        let is_direct = file.state.writers.get(&caller.handle).is_some_and(|it| it.access.appends);
        let at = match at {
            Where::Mapped(offset) => return file.write_page(caller, offset, bytes).await,
            Where::At(offset) => file.write(caller, offset, false, is_direct, bytes).await?,
            Where::End(offset) => file.write(caller, offset, true, is_direct, bytes).await?,
        };
        // Linux follows any other synchronous write with an `fsync`. A long append is saved in one piece.
        let size = file.state.draft.size;
        let must_save = is_synchronous
            && is_direct
            && file.state.long_write.is_none_or(|it| it.goes_on_after(size) != Some(true));
        drop(file);
        if must_save {
            self.save(entry, Occasion::Sync(caller.thread, Some(caller.handle))).await?;
        }
        match at {
            // Linux keeps this write's pages locked until it is answered, so none can be dropped.
            _ if !is_direct => Ok(()),
            Where::At(offset) => self.drop_pages_from(entry, offset).await,
            _ => self.release_size(entry).await,
        }
    }
}

impl Locked<'_> {
    /// Returns what kind of write it has turned out to be.
    async fn write(
        &mut self,
        caller: Caller,
        offset: u64,
        has_o_append: bool,
        is_direct: bool,
        bytes: &[u8],
    ) -> Result<Where> {
        let (size, thread) = (self.state.draft.size, caller.thread);
        // An edited draft is saved as one version, so the kind of a write at its end makes no difference.
        let may_matter =
            if has_o_append { offset != size } else { self.standing().change() != Some(Change::Edited) };
        let appends = may_matter.then(|| thread.asks_to_append()).flatten().unwrap_or(has_o_append);
        self.state.writers.entry(caller.handle).and_modify(|it| it.is_appending = appends);
        if !appends {
            self.overwrite(caller, offset, bytes).await?;
            return Ok(Where::At(offset));
        }

        let start = self.write_to_draft(thread, None, bytes, |_| Ok(())).await?;
        self.state.long_write =
            LongWrite::after(self.state.long_write, caller, start, bytes.len(), is_direct);
        self.state.patches.spoil();
        if is_direct {
            self.note_growth(start);
            self.pages.lock().note_append(start);
            if has_o_append && offset > start {
                self.pages.lock().note_overcounted();
            }
            self.note(caller.handle, Change::Appended);
            return Ok(Where::End(start));
        }
        self.note(caller.handle, Change::Appended);
        self.readers.lock().note_served(self.state.draft.size);
        if offset != start {
            // Linux has an old size, and has put the bytes into the wrong pages. It keeps them locked until this write
            // is answered.
            let (notifier, number) = (self.volume.notifier.get().cloned(), self.entry.number);
            tokio::task::spawn_blocking(move || notifier.map(|it| it.inval_inode(number, 0, 0)));
        }
        Ok(Where::End(start))
    }

    async fn overwrite(&mut self, caller: Caller, offset: u64, bytes: &[u8]) -> Result<()> {
        let range = offset..offset + bytes.len() as u64;
        self.require_not_overtaken(caller, range.end)?;
        self.require_leases(caller.thread)?;
        if offset == 0 && self.is_filled_otherwise(caller.thread, bytes).await {
            return Err(self.refuse_write(caller));
        }
        self.note_overwritten(range.clone()).await;
        self.write_to_draft(caller.thread, Some(offset), bytes, |file| {
            file.require_not_overtaken(caller, range.end)
        })
        .await?;
        self.note_patch(range);
        self.note(caller.handle, Change::Edited);
        Ok(())
    }

    /// Whether these are the first bytes for an empty file, which another machine has filled with others. Their save would be
    /// refused, but a shell heeds only the error of a `write`.
    async fn is_filled_otherwise(&self, thread: Thread, bytes: &[u8]) -> bool {
        let (status, volume) = (*self.status.lock(), self.volume);
        let is_first = status.standing == Standing::Clean && status.size == 0 && !self.entry.is_removed();
        let seen_at = status.saved_at.map_or(status.newest_at, |it| it.max(status.newest_at));
        if !is_first
            || seen_at.elapsed() < JUST_SEEN
            || !volume.fence(thread, Some(self.entry.identity)).0.is_empty()
        {
            return false;
        }
        let differs = async {
            let node = volume.newest_version(self.entry).await?;
            let newest = Version::new(&volume.client, &self.entry.last_path(), &node);
            let theirs = Draft::new(newest.clone()).read(&volume.space, 0, bytes.len() as u64).await?;
            Ok::<_, Failure>(!theirs.is_empty() && !newest.is_half_way && theirs != bytes)
        };
        matches!(tokio::time::timeout(LOOK_PATIENCE, differs).await, Ok(Ok(true)))
    }

    /// Linux names any one of the writers, so the page counts as written by them all.
    async fn write_page(&mut self, caller: Caller, offset: u64, bytes: &[u8]) -> Result<()> {
        for opener in Vec::from_iter(self.state.writers.values().map(|it| it.opener.clone())) {
            let process = opener.process().map_or(Thread::UNKNOWN, |it| it.id);
            self.add_fence(self.volume.fence(process, None));
            self.volume.drafts.note_author(self.entry.number, opener);
        }
        let written = match self.without_padding(offset, bytes).await {
            Ok(bytes) => self.write_to_draft(caller.thread, Some(offset), &bytes, |_| Ok(())).await,
            Err(failure) => Err(failure),
        };
        self.state.patches.spoil();
        self.status.lock().has_mapped_change = true;
        self.note(caller.handle, Change::Edited);
        self.state.writers.values_mut().for_each(|writer| writer.has_changes = true);
        written.map_err(|failure| *self.state.lost_page.insert(failure.report()))?;
        Ok(())
    }

    /// These pages, with the draft's bytes in place of [Linux's padding](crate::state::pages).
    async fn without_padding(&self, offset: u64, bytes: &[u8]) -> Result<Vec<u8>> {
        let (mut pages, padding) =
            (bytes.to_vec(), self.pages.lock().padding_in(offset..offset + bytes.len() as u64));
        for part in padding {
            let appended =
                self.state.draft.read(&self.volume.space, part.start, part.end - part.start).await?;
            let pairs = pages[(part.start - offset) as usize..].iter_mut().zip(appended);
            pairs.filter(|(byte, _)| **byte == 0).for_each(|(byte, appended)| *byte = appended);
        }
        Ok(pages)
    }

    /// Without an offset, the bytes go to the end. Returns where they begin. If the draft's version has gone, and
    /// it has taken in a newer one, `check` says whether the write may go on.
    async fn write_to_draft(
        &mut self,
        thread: Thread,
        offset: Option<u64>,
        bytes: &[u8],
        check: impl Fn(&Self) -> Result<()>,
    ) -> Result<u64> {
        loop {
            self.require_leases(thread)?;
            let draft = &mut self.state.draft;
            let (start, version) = (offset.unwrap_or(draft.size), draft.base.source().id);
            match draft.write(&self.volume.space, start, bytes).await.map_err(Failure::from) {
                Err(failure) if self.recovers_from(&failure, version).await => check(self)?,
                written => return written.map(|()| start),
            }
        }
    }

    /// The file has grown from this size, and not through Linux's pages.
    pub(super) fn note_growth(&self, from: u64) {
        if self.state.may_be_mapped() {
            self.pages.lock().note_growth(from);
        }
    }

    /// Comes before a change in place that reaches up to `end`. See [`readers`](super::readers).
    pub(super) fn require_not_overtaken(&self, Caller { handle, thread }: Caller, end: u64) -> Result<()> {
        let is_overtaken = self.readers.lock().overtaken.contains(&handle);
        let is_in_bounds = self.readers.lock().confined.get(&handle).is_none_or(|limit| end <= *limit);
        if is_in_bounds && (!is_overtaken || self.volume.reads_under_lock(thread, self.entry, handle)) {
            return Ok(());
        }
        Err(self.refuse_write(Caller { handle, thread }))
    }

    fn refuse_write(&self, caller: Caller) -> Failure {
        tracing::warn!(
            "a write to {} fails, since another machine has changed the file; to share a log, open it with `>>`",
            self.entry.last_path()
        );
        self.volume.accounts.note_refusal(caller.handle);
        Errno::ESTALE.into()
    }
}
