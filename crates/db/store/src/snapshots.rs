//! What a query may ask of the store that runs it: snapshots, the time, and the memory in use.

use crate::machine::resident_memory;
use crate::node::{Input, Node};
use crate::pressure::reserve;
use std::sync::Arc;
use tablestack_engine::Database;
use tablestack_wire::{Epoch, PartitionId, Refusal, Time};
use tokio::sync::oneshot;

/// The frozen snapshots of the partitions that this store leads.
pub struct Snapshots(pub(crate) Arc<Node>);

impl Snapshots {
    /// A partition's snapshot of an epoch that has been opened.
    pub async fn get(&self, partition: PartitionId, epoch: Epoch) -> Result<Arc<Database>, Refusal> {
        let (reply, snapshot) = oneshot::channel();
        self.0.inbox_of(partition).push(Input::SnapshotWanted(partition, epoch, reply));
        snapshot.await.unwrap_or(Err(Refusal::Busy))
    }

    /// The bytes that the store uses or keeps free for a checkpoint, and beyond which it refuses new work.
    pub fn memory(&self) -> (u64, u64) {
        (resident_memory().unwrap_or(0) + reserve(&self.0), self.0.settings.memory_limit)
    }

    /// The cluster's time.
    pub fn now(&self) -> Time {
        let times = self.0.replica_threads.iter().map(|replica_thread| {
            let report = replica_thread.report.lock();
            report.stamp.time.after(report.made_at.map(|at| at.elapsed()).unwrap_or_default())
        });
        times.max().unwrap_or_default()
    }

    /// Says that nobody will ask for a snapshot of this epoch again.
    pub fn release(&self, epoch: Epoch) {
        self.0.inboxes().for_each(|inbox| inbox.push(Input::SnapshotsReleased(epoch)));
    }
}
