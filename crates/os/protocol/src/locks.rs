//! The lock service: the `flock` and `fcntl` locks that mounts hold on files.
//!
//! A file is named by its [first version](crate::files::Node::first_version), and the partition that made that inode
//! keeps the file's locks.

use crate::{Inode, Name, Time};
use serde::{Deserialize, Serialize};
use tablestack_schema::Row;
use tablestack_wire::refusals;

/// A mount that takes its turn to change a file locks the file's inode with this bit, which no real inode has.
pub const OF_A_TURN: u64 = 1 << 47;

/// One mount's lease on its locks on one file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Row)]
pub struct LockLeaseId {
    /// The inode of the file's first version.
    pub file: Inode,
    /// A random number that the mount drew when it began to lock the file.
    pub lease: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockKind {
    Flock,
    Fcntl,
    /// Processes of one machine share the file as memory. No other machine may hold any lock on the file.
    Map,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Row)]
pub struct FileLock {
    /// `Flock` and `Fcntl` locks ignore each other, as on Linux. A `Map` conflicts with every lock.
    pub kind: LockKind,
    /// Whether it is a write lock.
    pub exclusive: bool,
    /// The first byte that it covers.
    pub first_byte: u64,
    /// The last byte that it covers.
    pub last_byte: u64,
    /// The process that took it, on the holder's machine.
    pub pid: u32,
}

impl FileLock {
    /// The last byte of a lock that reaches to the end of any file.
    pub const END: u64 = i64::MAX as u64;

    /// A write lock on a whole file.
    pub fn whole(kind: LockKind) -> FileLock {
        FileLock { kind, exclusive: true, first_byte: 0, last_byte: FileLock::END, pid: 0 }
    }

    pub fn overlaps(&self, other: &FileLock) -> bool {
        self.kind == other.kind && self.first_byte <= other.last_byte && other.first_byte <= self.last_byte
    }

    /// Whether two owners cannot hold these locks at once.
    pub fn conflicts_with(&self, other: &FileLock) -> bool {
        [self.kind, other.kind].contains(&LockKind::Map)
            || self.overlaps(other) && (self.exclusive || other.exclusive)
    }
}

/// Replaces all the locks under a lease, and renews the lease. With no locks, it ends the lease.
///
/// The answer is a time before which no conflicting lock will be granted, unless the holder unlocks. The holder fences
/// its changes with that time: see [`FileOp::Before`](crate::files::FileOp::Before).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetLocks {
    pub id: LockLeaseId,
    /// Rises with each call for the lease, so that a delayed call cannot undo a later one.
    pub serial: u64,
    /// Whether the call may begin the lease. Otherwise a missing lease has expired.
    pub begins: bool,
    pub locks: Vec<FileLock>,
    /// The holder's machine, and the path by which it knows the file. Both are only shown.
    pub host: Name,
    pub path: Name,
}

/// Finds a lock under another lease that conflicts with `lock`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindConflict {
    pub id: LockLeaseId,
    pub lock: FileLock,
    /// Whether to wait until there is none.
    pub waits: bool,
}

/// Whether a write lock that conflicts with `lock` may have been held after this time. It needs format 13.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HasHadWriter {
    pub file: Inode,
    pub lock: FileLock,
    pub since: Time,
}

refusals! {
    pub enum LockRefusal as Declined {
        #[error("another machine holds a conflicting lock")]
        Conflict,
        #[error("the lease on the file's locks has expired; close the file, and lock it again")]
        LeaseLost,
        #[error("a later call for this lease has arrived first")]
        Overtaken,
        #[error("the lease belongs to another credential")]
        NotYours,
        #[error("the partition holds too many locks; see the table `locks` for their holders")]
        TooMany,
    }
}
