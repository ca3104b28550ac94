//! Making sure that a checkpoint and its extents fit on the disk, before any of them is written.
//!
//! A learner leaves the whole reserve alone, and its move is given up if it does not fit. A voter may use most of the
//! reserve, since its partition may need it for a majority, and needs that even to delete. If that is not enough, and the
//! partition does need it, it takes the checkpoint alone. It then votes, and the [refill](crate::damage) fetches its
//! extents as deletions make room.

use super::stream::Failure;
use crate::disk::{Partition, Span};
use crate::machine::free_disk;
use crate::node::Node;
use crate::pressure::{spare_disk, untouchable_disk};
use std::time::{Duration, Instant};
use std::{mem, thread};
use tablestack_engine::Database;
use tablestack_replica::Mark;
use tablestack_wire::PartitionId;
use tablestack_wire::cluster::{ReplicaRole, ReplicaStatus};

/// The other voters are given this long to show that they are a majority.
const GRACE: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Pages of up to the memory limit divided by this may wait in memory for room on the disk.
const IN_MEMORY_DIVISOR: u64 = 8;

/// The disk that one transfer has been promised, until this is dropped.
pub struct Room<'a> {
    node: &'a Node,
    partition: PartitionId,
    /// The checkpoint's last entry.
    index: u64,
    page_bytes: u64,
    unwritten_page_bytes: u64,
    /// About how much of the blob log is yet to come.
    blob_log_bytes: u64,
    /// Only the pages fit, and the partition cannot do without this replica.
    is_for_pages_only: bool,
}

impl<'a> Room<'a> {
    pub fn new(node: &'a Node, &Mark { partition, index, .. }: &Mark, page_bytes: u64) -> Room<'a> {
        let (unwritten_page_bytes, blob_log_bytes) = (page_bytes, 0);
        Room {
            node,
            partition,
            index,
            page_bytes,
            unwritten_page_bytes,
            blob_log_bytes,
            is_for_pages_only: false,
        }
    }

    /// Returns whether the pages can go to the disk as they come. If not, they are few enough to wait in memory, and
    /// their rows may then show what can be released.
    pub fn make_for_pages(&mut self) -> Result<bool, Failure> {
        if !self.fits() && self.page_bytes <= self.node.settings.memory_limit / IN_MEMORY_DIVISOR {
            return Ok(false);
        }
        self.take(0)?;
        self.is_for_pages_only = false;
        Ok(true)
    }

    pub fn pages_are_written(&mut self) {
        self.unwritten_page_bytes = 0;
    }

    pub fn make_for_blobs(
        &mut self,
        files: &Partition,
        mark: &Mark,
        database: &Database,
    ) -> Result<(), Failure> {
        let live: u64 = database.content.extents().map(|extent| u64::from(extent.len)).sum();
        self.blob_log_bytes = live;
        if !self.fits() {
            self.release_dead(files, mark, database)?;
        }
        self.blob_log_bytes = live.saturating_sub(files.blob_log.disk_bytes()?);
        self.take(0).map(drop)
    }

    /// Comes before so many bytes are written to the blob log. Others may have used the room up meanwhile. Returns false if
    /// the replica is to go on without them.
    pub fn take(&mut self, bytes: u64) -> Result<bool, Failure> {
        if self.is_for_pages_only {
            return Ok(false);
        }
        self.blob_log_bytes = self.blob_log_bytes.max(bytes);
        if self.fits() {
            self.blob_log_bytes -= bytes;
            return Ok(true);
        }
        let no_room = Failure::NoRoom(self.unwritten_page_bytes + mem::take(&mut self.blob_log_bytes));
        if self.is_learner() {
            self.node.space.decline(self.partition);
            return Err(no_room);
        }
        if !self.is_needed() || !self.fits() {
            return Err(no_room);
        }
        tracing::warn!(partition = %self.partition, "catching up without the bytes of files, to make a majority: {no_room}");
        self.is_for_pages_only = true;
        Ok(false)
    }

    /// The checkpoint is fresh, and a follower hears only later how far is committed. So one look is not enough.
    fn is_needed(&self) -> bool {
        let began = Instant::now();
        while began.elapsed() < GRACE {
            if !self.lacks_majority() {
                return false;
            }
            thread::sleep(LOOK_EVERY);
        }
        self.lacks_majority()
    }

    /// Whether the voters that have come as far as the checkpoint are no majority.
    fn lacks_majority(&self) -> bool {
        let (node, map) = (self.node, self.node.maps.kept());
        let is_level = |it: &ReplicaStatus| {
            it.partition == self.partition && it.role != ReplicaRole::Recovering && it.committed >= self.index
        };
        let partition = &map.partitions[&self.partition];
        let status = |voter| node.runtime.block_on(node.peers.status(voter));
        let others = partition.replicas.iter().copied().filter(|&voter| voter != node.settings.node);
        let level: Vec<_> = others
            .filter(|&voter| status(voter).is_some_and(|it| it.replicas.iter().any(is_level)))
            .collect();
        !partition.has_majority(|voter| level.contains(&voter))
    }

    /// Frees what has been deleted while this replica was away. Its old tables are on their way out, and nobody reads
    /// those bytes by them. The blobs after its own checkpoint stay, since a start checks those against the log.
    fn release_dead(&self, files: &Partition, mark: &Mark, database: &Database) -> Result<(), Failure> {
        let unsafe_recoveries = self.node.maps.kept().partitions[&self.partition].unsafe_recoveries;
        let own = files.checkpoints.lock().mark().map(|own| own.blob_log);
        if let Some(own) = own.filter(|_| database.header().unsafe_recoveries == unsafe_recoveries) {
            files.blob_log.release(own.min(mark.blob_log), database.content.extents().map(Span::from))?;
        }
        Ok(())
    }

    fn fits(&self) -> bool {
        let reserve = self.node.settings.disk_reserve;
        // The pages of a new replica are also added to what the store keeps free for checkpoints.
        let (free, left) = match self.is_learner() {
            true => (spare_disk(self.node), reserve.saturating_add(self.page_bytes)),
            false => (free_disk(&self.node.settings.data), untouchable_disk(&self.node.settings)),
        };
        let free = free.map_or(u64::MAX, |free| free.saturating_sub(left));
        self.node.space.promise(self.partition, self.unwritten_page_bytes + self.blob_log_bytes, free)
    }

    fn is_learner(&self) -> bool {
        !self.node.maps.kept().is_voter(self.node.settings.node, self.partition)
    }
}

impl Drop for Room<'_> {
    fn drop(&mut self) {
        self.node.space.withdraw_promise(self.partition);
    }
}
