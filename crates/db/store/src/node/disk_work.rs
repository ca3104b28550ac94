//! What the replica threads hand to the store's writer.

use std::sync::Arc;
use std::sync::mpsc::Sender;
use tablestack_engine::Database;
use tablestack_replica::{Checkpoint, Write};
use tablestack_wire::PartitionId;
use tablestack_wire::content::Address;

/// What one poll of a replica thread has for the disk.
pub struct Handed {
    pub replica_thread: usize,
    pub work: Vec<DiskWork>,
    /// That thread's saver.
    pub saver: Sender<Save>,
}

pub enum DiskWork {
    Write(Write),
    Save(Save),
}

pub enum Save {
    Checkpoint(Checkpoint),
    ReleaseBlobLog { partition: PartitionId, below: Address, keep: Arc<Database> },
    SetAside(PartitionId),
    Discard(PartitionId),
}
