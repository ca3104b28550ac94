//! Names and numbers. Most of them say which partition to ask, so that nothing needs a lookup.

use crate::protocol::{Name, PartitionId, Refusal, ensure, limits};
use serde::{Deserialize, Serialize};
use tablestack_wire::{numbers, refusals};

pub use tablestack_wire::ids::stable_hash;

/// A task's position among the tasks that its job has on one partition.
pub type TaskNumber = u32;

/// A lease's number within its session. Lease ids count up from 0 and are never reused, so they serve as fencing
/// tokens.
pub type LeaseId = u64;

numbers! {
    /// A job. Numbers count up from 1 and are never reused, unlike names.
    JobId(u32);
    /// One incarnation of a worker, from a random key: a restarted worker is a new
    /// worker.
    WorkerId(u64);
    /// A file or directory. The top 16 bits are the partition that made it.
    Inode(u64);
}

impl Inode {
    /// The directory `/`, on the first work partition.
    pub const ROOT: Inode = Inode::new(PartitionId(1), 0);

    pub const fn new(maker: PartitionId, serial: u64) -> Inode {
        Inode((maker.0 as u64) << 48 | serial)
    }

    pub const fn maker(self) -> PartitionId {
        PartitionId((self.0 >> 48) as u16)
    }
}

/// Where a task's row is, within its job.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TaskRef {
    pub partition: PartitionId,
    pub number: TaskNumber,
}

/// One stay of a worker at a partition. A worker numbers its stays from 1, across all partitions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionId {
    /// The worker.
    pub worker: WorkerId,
    /// The number of the worker's stay.
    pub stay: u64,
}

refusals! {
    pub enum NameMisuse as Malformed {
        #[error("a name has 1 to 200 bytes, and no NUL")]
        BadName,
    }
}

/// Guards the name of a job, a task, a mailbox or a worker.
pub fn require_name(name: &Name) -> Result<(), Refusal> {
    ensure((1..=limits::MAX_ID_BYTES).contains(&name.len()) && !name.contains('\0'), NameMisuse::BadName)
}
