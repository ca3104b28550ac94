//! Names and numbers. Most of them say which partition to ask, so that nothing needs a lookup.

use serde::{Deserialize, Serialize};
use std::fmt;

/// A short string that is cheap to clone: a task's id, a job's name, one part of a path.
pub type Name = smol_str::SmolStr;

/// A task's position among the tasks that its job has on one partition.
pub type TaskNumber = u32;

/// A lease's number within its grant. Tickets count up from 0 and are never reused, so they fence.
pub type Ticket = u64;

macro_rules! numbers {
    ($($(#[$doc:meta])* $name:ident($inner:ty);)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    )*};
}

numbers! {
    /// One Raft group and its tables.
    PartitionId(u16);
    /// A store process, from 1. It is also the store's Raft id in every partition.
    NodeId(u32);
    /// A job. Numbers count up from 1 and are never reused, unlike names.
    JobId(u32);
    /// One life of a worker, from a random [key](crate::exchange::WorkerKey): a restarted worker is a new worker.
    WorkerId(u64);
    /// A file or directory. The top 16 bits are the partition that made it.
    Inode(u64);
}

impl PartitionId {
    /// The partition that holds the cluster's map and its jobs. No task passes through it.
    pub const MAP: PartitionId = PartitionId(0);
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
pub struct GrantId {
    pub worker: WorkerId,
    pub stay: u64,
}

/// The hash behind every placement by name. It is part of the format.
pub fn stable_hash(name: &str) -> u64 {
    xxhash_rust::xxh3::xxh3_64(name.as_bytes())
}
