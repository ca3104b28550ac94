//! Making a draft its file's next version.
//!
//! Another machine may have saved a version since the draft began. What then happens depends on the [`Change`], so
//! that nobody's saved bytes are undone by a writer who did not mean to.
//!
//! Every save names the one version that it is to replace, or else its file and a deadline. So it touches no other
//! file that has taken the path, and one that has timed out cannot land on top of a later one.

use super::status::{Change, Status};
use super::{Changes, Locked};
use crate::cache::{BLOCK, Version, VersionId};
use crate::draft::Draft;
use crate::errors::{Failure, Result};
use fuser::Errno;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tablestack_client::Error;
use tablestack_client::files::Staged;
use tablestack_protocol::files::FileOp;

/// A save that has lost a race waits up to this long, times the races lost, so that one of them wins.
const BACK_OFF: Duration = Duration::from_millis(4);
const MOST_BACK_OFFS: u32 = 64;
/// After this long the cluster may have been restored, and have given a version's inode to other bytes. Its stores
/// take longer than that to start and to elect leaders.
const INODE_IS_TRUSTED_FOR: Duration = Duration::from_millis(300);

/// One try at a save.
#[derive(Clone, Copy)]
pub struct Attempt {
    signature: u64,
    replaces: VersionId,
    /// How far into the draft it goes.
    end: u64,
    /// Whether it has another machine's bytes before the draft's appends.
    is_rebased: bool,
}

impl Locked<'_> {
    /// Saves the draft, less any appends from `left_out` on.
    pub(super) async fn save(&mut self, left_out: Option<u64>) -> Result<()> {
        let change = self.status.lock().change;
        let Some(change) = change.filter(|_| !self.entry.is_removed()) else { return Ok(()) };
        if let Some(errno) = self.state.lost_page {
            return Err(errno.into());
        }
        let end = left_out.filter(|_| change == Change::Appended).unwrap_or(self.state.draft.size);
        for races in 0.. {
            match self.try_to_save(change, end, races > 0).await {
                Ok(()) => break,
                Err(failure) if failure.was_replaced() => {
                    let longest = BACK_OFF * MOST_BACK_OFFS.min(races + 1);
                    tokio::time::sleep(longest.mul_f64(self.volume.client.random() as f64 / u64::MAX as f64))
                        .await;
                }
                Err(failure) if failure.is_stale() => {
                    let path = self.entry.path()?;
                    tracing::warn!(
                        "{path} was not saved, since another machine has changed its name or its bytes"
                    );
                    return Err(Errno::ESTALE.into());
                }
                Err(failure) => return Err(failure),
            }
        }
        if end == self.state.draft.size {
            self.note_all_saved();
        }
        Ok(())
    }

    /// Whether this failure came of the draft's own save having replaced its version unnoticed, which is now put right.
    pub(super) async fn recovers_from(&mut self, failure: &Failure) -> bool {
        let before = self.state.draft.base.id;
        failure.was_replaced()
            && !self.state.in_doubt.is_empty()
            && self.newest().await.is_ok()
            && self.state.draft.base.id != before
    }

    async fn try_to_save(&mut self, change: Change, end: u64, has_lost_race: bool) -> Result<()> {
        let (volume, base) = (self.volume, self.state.draft.base.clone());
        let may_be_undone =
            change != Change::Rewritten && self.state.known_at.elapsed() > INODE_IS_TRUSTED_FOR;
        let may_be_behind = may_be_undone
            || has_lost_race
            || self.state.draft.saved != base.size()
            || !self.state.in_doubt.is_empty();
        let newest = if may_be_behind { self.newest().await? } else { base };
        let (draft, in_doubt) = (&self.state.draft, &self.state.in_doubt);
        let rebased = match change {
            Change::Appended if end <= draft.saved => return Ok(()),
            // Those bytes may lie under another machine's, and nothing must be appended twice.
            Change::Appended if in_doubt.iter().any(|attempt| attempt.replaces != newest.id) => {
                return Err(Errno::ESTALE.into());
            }
            _ if newest.id == draft.base.id => None,
            Change::Appended => Some(draft.rebased(volume, newest.clone(), end).await?),
            Change::Edited => return Err(Errno::ESTALE.into()),
            Change::Rewritten => None,
        };
        let (sent, size) = rebased.as_ref().map_or((draft, end), |rebased| (rebased, rebased.size));
        let staged =
            volume.client.files().stage(&self.entry.path()?, size, sent.blocks(volume, size)).await?;
        let (signature, is_rebased) = (volume.client.random(), rebased.is_some());
        // To name one version would have a rewrite lose to a busy writer for ever, and send all its bytes each time.
        let over_any = change == Change::Rewritten && (has_lost_race || size > BLOCK);
        self.link(staged, Attempt { signature, replaces: newest.id, end, is_rebased }, over_any).await
    }

    async fn link(&mut self, staged: Staged, attempt: Attempt, over_any: bool) -> Result<()> {
        let _paths = self.volume.paths.read().await;
        let (path, time) = (self.entry.path()?, self.state.time);
        let (client, first) = (&self.volume.client, self.entry.identity);
        let guard = match over_any {
            true => FileOp::ExpectFile {
                path: path.clone(),
                first,
                until: client.stamp().time.after(client.timeout()),
            },
            false => FileOp::Expect { path: path.clone(), inode: attempt.replaces.inode },
        };
        let ops = |content| {
            let mut ops = vec![
                guard,
                FileOp::Write { path: path.clone(), content, replace: true },
                FileOp::Sign { path: path.clone(), signature: attempt.signature },
            ];
            ops.extend(time.map(|at| FileOp::SetTime { path: path.clone(), at: Some(at) }));
            ops.push(FileOp::Stat { path: path.clone() });
            ops
        };
        self.status.lock().signature = (!attempt.is_rebased).then_some(attempt.signature);
        let linked = staged.link(ops).await;
        if let Err(Error::OutcomeUnknown { .. }) = linked {
            self.state.in_doubt.push(attempt);
        }
        let node = linked?.ok_or(Errno::EIO)?;
        self.took_effect(attempt, Version::new(&self.volume.client, &path, &node));
        self.status.lock().time = node.created_at;
        Ok(())
    }

    /// The file's newest version. If that is a save which was in doubt, the draft goes on from it.
    async fn newest(&mut self) -> Result<Arc<Version>> {
        let (path, node) = {
            let _paths = self.volume.paths.read().await;
            self.volume.newest(self.entry).await?
        };
        let version = Version::new(&self.volume.client, &path, &node);
        if let Some(&attempt) = self.state.in_doubt.iter().find(|it| Some(it.signature) == node.signature()) {
            self.took_effect(attempt, version.clone());
        } else if version.id == self.state.draft.base.id {
            // Only with its present path can a version tell damage from having been replaced.
            self.state.draft.base = version.clone();
        }
        Ok(version)
    }

    /// A version with another machine's bytes in it does not become the draft's, or a reader would get parts of both.
    fn took_effect(&mut self, attempt: Attempt, version: Arc<Version>) {
        self.state.in_doubt.clear();
        (self.state.draft.saved, self.state.known_at) = (attempt.end, Instant::now());
        if !attempt.is_rebased {
            let mut status = self.status.lock();
            (status.version, status.saved_at) = (version.id, Some(Instant::now()));
            self.state.draft.base = version;
        }
    }

    fn note_all_saved(&mut self) {
        let state = &mut *self.state;
        state.writers.values_mut().for_each(|writer| writer.changes = Changes::Saved);
        (state.time, state.unfinished) = (None, None);
        // A writer that has emptied the file will save it again even if another machine has replaced this version.
        let needs_own_bytes = state.writers.values().any(|writer| writer.has_emptied);
        if state.draft.size == state.draft.base.size() && !needs_own_bytes {
            state.draft = Draft::new(state.draft.base.clone());
        }
        let mut status = self.status.lock();
        *status = Status { change: None, has_failed: false, ..*status };
    }
}
