//! Making a draft its file's next version.
//!
//! Every save names the one version that it is to replace, and the store refuses it if another has come since. Appends and
//! changes under `fcntl` locks are then made again on the newest version. Any other draft fails with `ESTALE`.

use super::locked::Locked;
use super::turns::RACES_BEFORE_A_TURN;
use crate::errors::{Failure, Result};
use crate::moves::Reach;
use crate::process::Thread;
use crate::state::cache::Version;
use crate::state::draft::Draft;
use crate::state::entries::Setting;
use crate::state::file::{Abandoned, Attempt};
use crate::state::lease::Fence;
use crate::state::signatures;
use crate::state::status::Change;
use fuser::Errno;
use futures::TryStreamExt;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;
use tablestack_client::Error;
use tablestack_client::files::Staged;
use tablestack_protocol::files::{FileError, FileOp};
use tablestack_protocol::unix::Attributes;

/// A save that has lost a race waits up to this long, times the races lost, so that one of them wins.
const BACK_OFF: Duration = Duration::from_millis(4);
const MOST_BACK_OFFS: u32 = 64;

impl Locked<'_> {
    /// Saves the draft up to `end`. See [`signatures::HALF_WAY`].
    pub(super) async fn race_to_save(&mut self, change: Change, end: u64, is_half_way: bool) -> Result<()> {
        if change == Change::Appended && end <= self.state.draft.saved && self.state.in_doubt.is_empty() {
            return Ok(());
        }
        let (mut races, mut may_extend, mut turn) = (0, true, None);
        loop {
            let mut has_waited = false;
            if change == Change::Appended && turn.is_none() {
                match races < RACES_BEFORE_A_TURN {
                    true => has_waited = self.volume.give_way(self.entry).await,
                    false => turn = Some(self.volume.take_turn(self.entry).await),
                }
            }
            let state = &self.state;
            let looks = races > 0
                || has_waited
                || state.draft.saved != state.draft.base.size()
                || !state.in_doubt.is_empty();
            let is_all = |it: &Attempt| (it.changes, it.end, it.is_rebased) == (state.changes, end, false);
            let has_sent_all = !state.in_doubt.is_empty() && state.in_doubt.iter().all(is_all);
            let newest = if looks { self.newest_to_save().await? } else { state.draft.base.clone() };
            if has_sent_all && self.state.in_doubt.is_empty() {
                // That save has landed, whatever has become of its locks or its file since.
                return Ok(());
            }
            match self.try_to_save(change, end, newest, looks, may_extend, is_half_way).await {
                Err(failure) if matches!(failure.refusal(), Some(FileError::NotExtensible(_))) => {
                    may_extend = false
                }
                Err(failure) if failure.is(FileError::TooLate) => self.state.fence.renew().await?,
                // Another version has come, or a directory has moved. The next look tells which.
                Err(failure @ Failure::Cluster(_)) if failure.is_stale() => {
                    races += 1;
                    let share = self.volume.client.random() as f64 / u64::MAX as f64;
                    tokio::time::sleep((BACK_OFF * MOST_BACK_OFFS.min(races)).mul_f64(share)).await;
                }
                outcome => return outcome,
            }
        }
    }

    /// Whether anything is left to save. Fails with `ESTALE` if the draft must not follow `newest`.
    async fn has_work(&mut self, change: Change, end: u64, newest: &Arc<Version>) -> Result<bool> {
        let may_follow = match change {
            Change::Appended if end <= self.state.draft.saved => return Ok(false),
            _ if newest.id == self.state.draft.base.id => true,
            // That version may be its rerun's.
            _ if self.state.abandoned == Some(Abandoned::Lost) => false,
            Change::Appended => self.may_append_to(newest),
            Change::Edited if self.state.patches.fit(newest) => true,
            Change::Edited if self.state.placed_in.is_some() => false,
            Change::Edited if self.may_fill(newest) => {
                self.rest_on(newest.clone());
                true
            }
            Change::Edited if self.is_written_already(newest).await? => {
                self.rest_on(newest.clone());
                self.state.began_empty = true;
                return Ok(newest.size() < end);
            }
            Change::Edited => false,
        };
        if may_follow { Ok(true) } else { Err(Errno::ESTALE.into()) }
    }

    fn may_append_to(&self, newest: &Version) -> bool {
        let (state, run) = (&self.state, &newest.appends);
        // On a local disk a later truncation would have wiped these bytes. They must not end up in a rerun's output.
        let is_wiped = run.since != state.draft.base.appends.since
            && state.abandoned.is_some_and(|it| match it {
                Abandoned::Failed(since) => run.since > since && !run.follows_edit,
                // A logger goes on after its log has been rotated.
                Abandoned::Killed(written_at) => run.since > written_at,
                Abandoned::MayBeLost | Abandoned::Lost => true,
            });
        // An unanswered append may lie under another machine's bytes, and nothing must be appended twice.
        let has_missed = |it: &Attempt| {
            it.replaces.id == newest.id || signatures::has_missed(it.signature, &it.replaces.appends, run)
        };
        !is_wiped && state.in_doubt.iter().all(has_missed)
    }

    /// Whether the draft may replace a version that has no bytes to lose. A rival for a lock often opens the file with `>`,
    /// and that must not cost the holder its bytes. Anybody else must bring back nothing that the truncation has removed.
    fn may_fill(&self, newest: &Version) -> bool {
        let state = &self.state;
        let is_first_save =
            state.draft.base.size() == 0 && state.abandoned.is_none() && !self.status.lock().is_superseded;
        newest.size() == 0 && state.draft.is_local() && (is_first_save || self.has_write_lock())
    }

    /// Whether another machine has filled the empty file with the very same bytes, as tasks do that all leave one marker,
    /// or is half-way through them.
    async fn is_written_already(&self, newest: &Arc<Version>) -> Result<bool> {
        let (ours, theirs) = (&self.state.draft, Draft::new(newest.clone()));
        let is_on_the_way = newest.is_half_way
            && (ours.base.size().max(1)..ours.size).contains(&theirs.size)
            && self.state.abandoned.is_none()
            && !self.status.lock().is_superseded;
        if !(self.state.is_filling() && (ours.size == theirs.size || is_on_the_way)) {
            return Ok(false);
        }
        let [ours, theirs] = [ours, &theirs].map(|it| it.blocks(&self.volume.space, 0..newest.size()));
        let (mut ours, mut theirs) = (std::pin::pin!(ours), std::pin::pin!(theirs));
        while let Some(block) = ours.try_next().await? {
            if theirs.try_next().await? != Some(block) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// `has_looked` says that `newest` was just found in the file's directory, wherever that is now.
    async fn try_to_save(
        &mut self,
        change: Change,
        end: u64,
        newest: Arc<Version>,
        has_looked: bool,
        may_extend: bool,
        is_half_way: bool,
    ) -> Result<()> {
        if newest.id != self.state.draft.base.id {
            // The machine may have been frozen since the save began.
            self.note_if_lost();
        }
        if !self.has_work(change, end, &newest).await? {
            return Ok(());
        }
        let (volume, draft, path) = (self.volume, &self.state.draft, self.entry.last_path());
        self.state.fence.step()?;
        let appended = draft.saved..end;
        let rebased = match change {
            _ if newest.id == draft.base.id => None,
            Change::Appended => Some(draft.appended_to(&volume.space, newest.clone(), appended).await?),
            Change::Edited => {
                self.require_no_clash(&newest).await?;
                Some(draft.patched_onto(&volume.space, newest.clone(), &self.state.patches.ranges).await?)
            }
        };
        let (sent, size) = rebased.as_ref().map_or((draft, end), |rebased| (rebased, rebased.size));
        let tail = sent.tail(size).filter(|_| may_extend && sent.base.id == newest.id);
        let blocks = sent.blocks(&volume.space, tail.map_or(0, |tail| tail.start)..size);
        let staged = match tail {
            Some(tail) => volume.client.files().stage_tail(tail, blocks).await?,
            None => volume.client.files().stage(&path, size, blocks).await?,
        };

        let has_only_grown = newest.id == draft.base.id && draft.extends_base() && !self.state.has_truncation;
        let extends = change == Change::Appended || has_only_grown;
        let (is_rebased, changes) = (rebased.is_some(), self.state.changes);
        let signature =
            self.sign(&self.state.fence.clone()) | if is_half_way { signatures::HALF_WAY } else { 0 };
        let attempt = Attempt { signature, change, replaces: newest, end, is_rebased, extends, changes };
        self.link(staged, attempt, has_looked).await?;
        // Another machine may have set those bits since the write.
        if self.state.drops_privileges
            && self.entry.has_privileges()
            && let Err(failure) = volume.drop_privileges(Thread::UNKNOWN, self.entry).await
        {
            tracing::error!(
                "{path} was saved, but may have kept a set-user-ID or set-group-ID bit: {:?}",
                failure.report()
            );
        }
        Ok(())
    }

    /// A new signature, for a change that is made under these leases.
    pub(super) fn sign(&mut self, fence: &Fence) -> u64 {
        let volume = self.volume;
        let count = volume.saves.fetch_add(4, Ordering::Relaxed) % (1 << signatures::COUNTER_BITS);
        let is_locked = fence.0.iter().flat_map(|lease| lease.locks()).any(|lock| lock.exclusive);
        let signer = self.state.signer.get_or_insert_with(|| volume.signers.take(self.entry.identity));
        let name = volume.id.wrapping_add(signer.number);
        name << signatures::COUNTER_BITS | count | if is_locked { signatures::UNDER_LOCK } else { 0 }
    }

    async fn link(&mut self, staged: Staged, attempt: Attempt, by_directory: bool) -> Result<()> {
        let _paths = self.volume.paths.read().await;
        let (path, status, signature) = (self.entry.last_path(), *self.status.lock(), attempt.signature);
        let mut ops = Vec::from_iter(self.state.fence.step()?);
        ops.extend(
            self.entry.place().filter(|_| by_directory).map(|it| FileOp::InDirectory(it.parent.identity)),
        );
        ops.push(FileOp::ExpectVersion { path: path.clone(), version: attempt.replaces.id });
        let appends = Some(Box::new(match attempt.extends {
            true => signatures::extended(&attempt.replaces.appends, signature),
            false => signatures::begun(&attempt.replaces.appends, self.volume.now()),
        }));
        // Other machines see the change only now. With the time of its write, `make` would take what they have built from
        // the old version for up to date.
        let time = status.has_chosen_time.then_some(status.time);
        let attributes = Attributes { accessed_at: status.accessed_at, ..Attributes::default() };
        let setting = Setting { attributes, time: Some(time) };
        let is_tail = staged.is_tail;
        let ops = |content| {
            ops.push(match is_tail {
                true => FileOp::Extend { path: path.clone(), content },
                false => FileOp::Write { path: path.clone(), content, replace: true },
            });
            ops.push(FileOp::Sign { path: path.clone(), signature, appends });
            ops.extend(setting.steps(&path));
            ops.push(FileOp::Stat { path: path.clone() });
            ops
        };
        self.status.lock().signature = (!attempt.is_rebased).then_some(signature);
        let linked = staged.link(ops).await;
        if let Err(Error::OutcomeUnknown { .. }) = linked {
            self.state.in_doubt.push(attempt.clone());
        }
        let node = linked?.ok_or(Errno::EIO)?;
        let version = Version::new(&self.volume.client, &path, &node);
        self.took_effect(&attempt, version.clone());
        if !attempt.is_rebased {
            self.state.draft.note_same_as_base();
        } else if attempt.change == Change::Edited {
            self.state.placed_in = None;
            self.show(version, 0);
            // Those who have written under locks have asked for the merged version.
            for (handle, _) in self.state.writers.iter().filter(|(_, it)| it.has_changes) {
                self.readers.lock().forget(*handle);
            }
        }
        *self.entry.saved_attributes.lock() = node.attributes();
        let mut status = self.status.lock();
        (status.time, status.changed_at) = (node.created_at, node.ctime());
        Ok(())
    }

    /// Another machine may have moved the file, as in the rotation of a log.
    pub(super) async fn newest_to_save(&mut self) -> Result<Arc<Version>> {
        // A lock that could not find the file has shown old bytes, and what was written after that must not be merged.
        if self.status.lock().nameless_at.is_some() {
            return self.newest().await;
        }
        loop {
            match self.newest().await {
                Err(failure)
                    if failure.is_stale() && self.volume.follow_move(self.entry, Reach::Tree).await? => {}
                found => return found,
            }
        }
    }

    /// The file's newest version. If that is or follows a save which was in doubt, the draft goes on from that save.
    pub(super) async fn newest(&mut self) -> Result<Arc<Version>> {
        let node = {
            let _paths = self.volume.paths.read().await;
            self.volume.newest_version(self.entry).await?
        };
        let version = Version::new(&self.volume.client, &self.entry.last_path(), &node);
        let is_newest = |attempt: &Attempt| Some(attempt.signature) == node.signature();
        let has_landed = |it: &&Attempt| is_newest(it) || version.appends.signatures.contains(&it.signature);
        if let Some(attempt) = self.state.in_doubt.iter().find(has_landed).cloned() {
            let is_rebased = attempt.is_rebased || !is_newest(&attempt);
            self.took_effect(&Attempt { is_rebased, ..attempt }, version.clone());
        } else if version.id == self.state.draft.base.id {
            // Only with its present path can a version tell damage from having been replaced.
            self.state.draft.base = version.clone();
        }
        Ok(version)
    }

    /// The draft takes in a version with another machine's bytes only once all its changes are saved.
    fn took_effect(&mut self, attempt: &Attempt, version: Arc<Version>) {
        self.state.in_doubt.clear();
        self.state.draft.saved = attempt.end;
        if !attempt.is_rebased {
            self.rest_on(version);
        } else {
            self.state.placed_in = Some(version);
        }
    }
}
