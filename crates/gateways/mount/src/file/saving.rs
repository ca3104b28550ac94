//! Making a draft its file's next version.
//!
//! Another machine may have saved a version since the draft began. What then happens depends on the [`Change`], so
//! that nobody's saved bytes are undone by a writer who did not mean to.
//!
//! [`Due`] says which save comes first. The store enforces the order: every save names the one version that it is to
//! replace, or else its file and a deadline.

use super::due::{Due, STALL};
use super::status::Change;
use super::turns::RACES_BEFORE_A_TURN;
use super::{Locked, appends};
use crate::cache::{BLOCK, Version};
use crate::entries::Setting;
use crate::errors::{Failure, Result};
use crate::moves::Reach;
use crate::process::Thread;
use fuser::Errno;
use futures::StreamExt;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;
use tablestack_client::Error;
use tablestack_client::files::Staged;
use tablestack_protocol::Time;
use tablestack_protocol::files::{FileError, FileOp};
use tablestack_protocol::unix::Attributes;

/// A save that has lost a race waits up to this long, times the races lost, so that one of them wins.
const BACK_OFF: Duration = Duration::from_millis(4);
const MOST_BACK_OFFS: u32 = 64;

/// One try at a save.
#[derive(Clone)]
pub struct Attempt {
    signature: u64,
    change: Change,
    replaces: Arc<Version>,
    /// How far into the draft it goes.
    end: u64,
    /// Whether it has another machine's bytes besides the draft's changes.
    is_rebased: bool,
    /// Whether it keeps all the bytes that it replaces, and so goes on with their run of appends.
    extends: bool,
    /// The draft's count of changes then.
    changes: u64,
}

impl Locked<'_> {
    pub(super) fn due(&self, thread: Thread) -> Due {
        let (state, now, is_exiting) = (&self.state, self.volume.now(), thread.is_exiting());
        let only_appends = self.standing().change() == Some(Change::Appended);
        let due = state.due.unwrap_or_else(|| {
            // An append undoes nothing, so it may lie idle for any time.
            let since = if only_appends { now } else { state.written_at };
            let late_from = since.after(STALL);
            Due {
                since,
                late_from,
                waiter: (!is_exiting && now < late_from).then_some(thread),
                was_killed: false,
            }
        });
        if is_exiting && thread.was_killed() {
            // A task's rerun may have written the file, even before this attempt woke up for its last write.
            let since = if only_appends { due.since.min(state.written_at) } else { Time::default() };
            return Due { since, was_killed: true, ..due.given_up() };
        }
        due
    }

    /// Saves the draft up to `end`.
    pub(super) async fn race_to_save(&mut self, mut change: Change, end: u64, due: &mut Due) -> Result<()> {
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
            due.note_progress(self.volume.now());
            let is_whole = self.state.draft.is_local() && !self.state.patches.fit(&newest);
            if change == Change::Edited && is_whole && self.was_emptied_by_rival(&newest) {
                change = Change::Rewritten;
            }
            if !self.has_work(change, end, &newest, *due)? {
                return Ok(());
            }
            match self.try_to_save(change, end, newest, due, looks, may_extend).await {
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

    /// Whether a rival for this mount's lock has opened the file with `>`. That must not cost the holder its bytes.
    fn was_emptied_by_rival(&self, newest: &Version) -> bool {
        newest.id != self.state.draft.base.id
            && newest.size() == 0
            && self.locks().iter().any(|it| it.exclusive)
    }

    /// Whether anything is left to save. Fails with `ESTALE` if the draft must not follow `newest`.
    fn has_work(&mut self, change: Change, end: u64, newest: &Arc<Version>, due: Due) -> Result<bool> {
        let (state, now) = (&self.state, self.volume.now());
        let is_overtaken =
            newest.appends.since != state.draft.base.appends.since && due.is_overtaken_by(newest, now);
        let has_missed =
            |it: &Attempt| appends::has_missed(it.signature, &it.replaces.appends, &newest.appends);
        let may_follow = match change {
            Change::Appended if end <= state.draft.saved => return Ok(false),
            _ if newest.id == state.draft.base.id => true,
            // An unanswered append may lie under another machine's bytes, and nothing must be appended twice.
            Change::Appended => {
                // On a local disk, a later rewrite would have wiped the append, and a later edit would have kept it.
                let is_wiped = is_overtaken && (due.was_killed || !newest.appends.follows_edit);
                (due.is_awaited() || !due.is_late(now) || !is_wiped)
                    && state.in_doubt.iter().all(|it| it.replaces.id == newest.id || has_missed(it))
            }
            Change::Edited => state.patches.fit(newest),
            Change::Rewritten if !is_overtaken && !due.precedes_append_in(newest, now) => true,
            // Both machines have only emptied the file, as users of a lock file do.
            Change::Rewritten if end == 0 && newest.size() == 0 => {
                self.show(newest.clone(), 0);
                return Ok(false);
            }
            Change::Rewritten if self.was_emptied_by_rival(newest) => true,
            // A later rewrite came while the caller waited. All is as if this save had arrived just before that one.
            Change::Rewritten if due.is_awaited() && is_overtaken && !newest.appends.follows_edit => {
                tracing::warn!(
                    "{} was written again before its save arrived; the later version stays",
                    self.entry.last_path()
                );
                self.state.in_doubt.clear();
                self.state.draft.saved = end;
                return Ok(false);
            }
            Change::Rewritten => false,
        };
        if may_follow { Ok(true) } else { Err(Errno::ESTALE.into()) }
    }

    /// `has_looked` says that `newest` was just found in the file's directory, wherever that is now.
    async fn try_to_save(
        &mut self,
        change: Change,
        end: u64,
        newest: Arc<Version>,
        due: &mut Due,
        has_looked: bool,
        may_extend: bool,
    ) -> Result<()> {
        let (volume, draft, path) = (self.volume, &self.state.draft, self.entry.last_path());
        self.state.fence.step()?;
        let appended = draft.saved..end;
        let rebased = match change {
            _ if newest.id == draft.base.id => None,
            Change::Appended => Some(draft.appended_to(volume, newest.clone(), appended).await?),
            Change::Edited => {
                self.require_no_clash(&newest).await?;
                Some(draft.patched_onto(volume, newest.clone(), &self.state.patches.ranges).await?)
            }
            Change::Rewritten => None,
        };
        let (sent, size) = rebased.as_ref().map_or((draft, end), |rebased| (rebased, rebased.size));
        let tail = sent.tail(size).filter(|_| may_extend && sent.base.id == newest.id);
        let blocks = sent.blocks(volume, tail.map_or(0, |tail| tail.start)..size);
        let blocks = blocks.inspect(|_| due.note_progress(volume.now()));
        let staged = match tail {
            Some(tail) => volume.client.files().stage_tail(tail, blocks).await?,
            None => volume.client.files().stage(&path, size, blocks).await?,
        };
        due.note_progress(volume.now());

        let has_only_grown = newest.id == draft.base.id && draft.extends_base() && !self.state.has_truncation;
        let extends = change == Change::Appended || has_only_grown;
        // To name one version would have a rewrite lose to a busy writer for ever, and send all its bytes each time.
        let over_any = !due.is_overtaken_by(&newest, volume.now())
            && change == Change::Rewritten
            && tail.is_none()
            && !extends
            && (has_looked || size > BLOCK)
            && !due.is_late(volume.now());
        let count = volume.saves.fetch_add(2, Ordering::Relaxed) % (1 << appends::COUNTER_BITS);
        let is_locked = self.state.fence.0.iter().flat_map(|lease| lease.locks()).any(|lock| lock.exclusive);
        let signer = self.state.signer.get_or_insert_with(|| volume.signers.take(self.entry.identity));
        let name = volume.id.wrapping_add(signer.number);
        let signature =
            name << appends::COUNTER_BITS | count | if is_locked { appends::UNDER_LOCK } else { 0 };
        let (is_rebased, changes) = (rebased.is_some(), self.state.changes);
        let attempt = Attempt { signature, change, replaces: newest, end, is_rebased, extends, changes };
        self.link(staged, attempt, over_any.then_some(*due), has_looked).await
    }

    async fn link(
        &mut self,
        staged: Staged,
        attempt: Attempt,
        over_any: Option<Due>,
        by_directory: bool,
    ) -> Result<()> {
        let _paths = self.volume.paths.read().await;
        let (path, status, signature) = (self.entry.last_path(), *self.status.lock(), attempt.signature);
        let mut ops = Vec::from_iter(self.state.fence.step()?);
        ops.extend(
            self.entry.place().filter(|_| by_directory).map(|it| FileOp::InDirectory(it.parent.identity)),
        );
        ops.push(match over_any {
            Some(due) => FileOp::ExpectFile {
                path: path.clone(),
                first: self.entry.identity,
                until: due.late_from,
                unedited_since: Some(due.since.after(STALL)),
            },
            None => FileOp::ExpectVersion { path: path.clone(), version: attempt.replaces.id },
        });
        let (before, written_at) = (&attempt.replaces.appends, self.state.written_at);
        let appends = Some(Box::new(match attempt.change {
            _ if attempt.extends => appends::extended(before, signature),
            change => appends::begun(before, written_at, change == Change::Edited),
        }));
        // The time is that of the last write, which may be another machine's.
        let time = if attempt.is_rebased { status.time.max(attempt.replaces.time) } else { status.time };
        let attributes = Attributes { accessed_at: status.accessed_at, ..Attributes::default() };
        let setting = Setting { attributes, time: Some(Some(time)) };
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
            self.show(version, 0);
            // Those who have written under locks have asked for the merged version.
            for (handle, _) in self.state.writers.iter().filter(|(_, it)| it.has_changes) {
                self.readers.lock().forget(*handle);
            }
        } else {
            *self.entry.file()?.later.lock() = Some(version);
        }
        *self.entry.saved_attributes.lock() = node.attributes();
        let mut status = self.status.lock();
        (status.time, status.changed_at) = (node.created_at, node.changed_at());
        Ok(())
    }

    /// Another machine may have moved the file, as in the rotation of a log.
    async fn newest_to_save(&mut self) -> Result<Arc<Version>> {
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

    /// A version with another machine's bytes in it does not become the draft's, or a reader would get parts of both.
    fn took_effect(&mut self, attempt: &Attempt, version: Arc<Version>) {
        self.state.in_doubt.clear();
        (self.state.draft.saved, self.state.saved_until) = (attempt.end, version.stamped_at);
        if !attempt.is_rebased {
            self.rest_on(version);
        }
    }
}
