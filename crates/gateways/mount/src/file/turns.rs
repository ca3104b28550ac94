//! Turns to append.
//!
//! An append names the version that it follows, so a slow one would lose every race to quick ones. After some lost races it
//! therefore takes a lock in the cluster, and every append waits while another has that lock. The lock only makes the race
//! fair. No byte depends on it, so whoever cannot reach it goes on without.

use crate::state::entries::Entry;
use crate::state::lease::Lease;
use crate::volume::Volume;
use std::sync::Arc;
use std::time::Duration;
use tablestack_protocol::Inode;
use tablestack_protocol::locks::{FileLock, FindConflict, LockKind, LockLeaseId, LockRefusal, OF_A_TURN};

/// An append takes a turn once it has lost so many races.
pub const RACES_BEFORE_A_TURN: u32 = 2;
/// An append goes on without a turn if the lock's partition does not answer for this long.
const PATIENCE: Duration = Duration::from_secs(2);

/// It ends when dropped.
pub struct Turn(Arc<Lease>);

impl Drop for Turn {
    fn drop(&mut self) {
        let lease = self.0.clone();
        // A lease that cannot be ended expires.
        tokio::spawn(async move { lease.set(Some(Vec::new())).await });
    }
}

fn locked_inode(entry: &Entry) -> Inode {
    Inode(entry.identity.0 | OF_A_TURN)
}

impl Volume {
    /// Waits until nobody has a turn at the file. Returns whether somebody had.
    pub(super) async fn give_way(&self, entry: &Entry) -> bool {
        let (id, lock) =
            (LockLeaseId { file: locked_inode(entry), lease: 0 }, FileLock::whole(LockKind::Flock));
        let ask = |waits| self.client.wait_for(id.file.maker(), FindConflict { id, lock, waits });
        let is_taken = matches!(tokio::time::timeout(PATIENCE, ask(false)).await, Ok(Ok(Some(_))));
        is_taken && ask(true).await.is_ok()
    }

    pub(super) async fn take_turn(&self, entry: &Entry) -> Turn {
        let turn = Turn(Lease::new(&self.client, locked_inode(entry), &entry.last_path()));
        let take =
            || tokio::time::timeout(PATIENCE, turn.0.set(Some(vec![FileLock::whole(LockKind::Flock)])));
        while matches!(take().await, Ok(Err(failure)) if failure.is(LockRefusal::Conflict)) {
            self.give_way(entry).await;
        }
        turn
    }
}
