//! Changes in place that were made under locks, and so can be made again on another machine's version.

use super::locked::Locked;
use crate::errors::Result;
use crate::state::cache::Version;
use crate::state::draft::Draft;
use crate::state::patches::Cover;
use fuser::Errno;
use std::ops::Range;
use std::sync::Arc;
use tablestack_protocol::locks::{FileLock, LockKind};

const MOST_PATCHES: usize = 1 << 16;
const MOST_OVERWRITTEN_BYTES: usize = 1 << 20;

impl Locked<'_> {
    /// Comes before a change in place.
    pub(super) async fn note_overwritten(&mut self, bytes: Range<u64>) {
        let patches = &self.state.patches;
        let is_own = |it: &Range<u64>| it.start <= bytes.start && bytes.end <= it.end;
        if patches.weakest == Cover::Nothing
            || self.cover(&bytes) != Cover::OtherRange
            || patches.ranges.iter().any(is_own)
        {
            return;
        }
        let old = self.state.draft.read(&self.volume.space, bytes.start, bytes.end - bytes.start).await;
        let patches = &mut self.state.patches;
        patches.overwritten_bytes += (bytes.end - bytes.start) as usize;
        match old {
            Ok(old) if patches.overwritten_bytes <= MOST_OVERWRITTEN_BYTES => {
                patches.overwritten.push((bytes, old))
            }
            _ => patches.spoil(),
        }
    }

    /// Fails if another machine has changed bytes that were patched without a lock of their own.
    pub(super) async fn require_no_clash(&self, newest: &Arc<Version>) -> Result<()> {
        let theirs = Draft::new(newest.clone());
        for (bytes, old) in &self.state.patches.overwritten {
            if theirs.read(&self.volume.space, bytes.start, bytes.end - bytes.start).await? != *old {
                return Err(Errno::ESTALE.into());
            }
        }
        Ok(())
    }

    fn cover(&self, bytes: &Range<u64>) -> Cover {
        let is_range = |it: &FileLock| it.kind == LockKind::Fcntl && it.exclusive;
        let mut own = self.locks();
        own.retain(is_range);
        own.sort_by_key(|it| it.first_byte);
        let reach =
            |end: u64, it: &FileLock| if it.first_byte <= end { end.max(it.last_byte + 1) } else { end };
        if own.iter().fold(bytes.start, reach) >= bytes.end {
            Cover::OwnRange
        } else if self.state.fence.0.iter().any(|lease| lease.locks().iter().any(is_range)) {
            Cover::OtherRange
        } else {
            Cover::Nothing
        }
    }

    pub(super) fn note_patch(&mut self, bytes: Range<u64>) {
        let cover = self.cover(&bytes);
        let patches = &mut self.state.patches;
        patches.weakest = patches.weakest.max(cover);
        let has_room = patches.ranges.len() < MOST_PATCHES && patches.weakest != Cover::Nothing;
        match patches.ranges.last_mut() {
            Some(last) if last.end == bytes.start => last.end = bytes.end,
            _ if has_room => patches.ranges.push(bytes),
            _ => patches.spoil(),
        }
    }

    pub(super) fn has_write_lock(&self) -> bool {
        self.locks().iter().any(|it| it.exclusive)
    }

    /// The locks on the file that the cluster has granted to this mount.
    pub(super) fn locks(&self) -> Vec<FileLock> {
        self.volume.locks.lease(self.entry.identity).map(|lease| lease.locks()).unwrap_or_default()
    }
}
