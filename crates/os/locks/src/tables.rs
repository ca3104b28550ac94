//! The lock service's tables.

use serde::{Deserialize, Serialize};
use tablestack_protocol::locks::{FileLock, LockLeaseId};
use tablestack_protocol::{Name, Time};
use tablestack_tables::{Row, Tables, Tree};

/// The lock service's state.
#[derive(Clone, Default, Tables)]
#[variables(name = "locking")]
pub struct Locks {
    /// The leases of the mounts that hold locks on files which the partition made.
    #[table(name = "lock_leases", key(..))]
    pub leases: Tree<LockLeaseId, LockLease>,
    /// The locks under those leases.
    #[table(name = "file_locks", key(.., position))]
    pub locks: Tree<(LockLeaseId, u32), FileLock>,
    /// No lease begins before this time, since one that an unsafe recovery has ended or forgotten may last so long.
    pub closed_until: Time,
}

#[derive(Clone, Debug, Serialize, Deserialize, Row)]
pub struct LockLease {
    /// The credential that began the lease. No other can change it.
    pub credential: Name,
    /// The holder's machine.
    pub host: Name,
    /// The end of the path by which the holder knew the file.
    pub path: Name,
    /// The serial number of the holder's latest call.
    pub serial: u64,
    /// When the lease began.
    pub began_at: Time,
    /// The holder's changes to files are refused from this time on, unless it renews the lease.
    pub expires_at: Time,
    /// The lease also lasts until this tick, so that an outage of the stores does not end it.
    pub(crate) last_tick: u64,
}

impl Locks {
    /// The locks that other leases have on this lease's file.
    pub(crate) fn rivals(&self, id: LockLeaseId) -> impl Iterator<Item = &FileLock> {
        let rows = self.locks.iter_from(&(LockLeaseId { lease: 0, ..id }, 0));
        let on_file = rows.take_while(move |((other, _), _)| other.file == id.file);
        on_file.filter(move |((other, _), _)| *other != id).map(|(_, lock)| lock)
    }

    pub(crate) fn count_under(&self, id: LockLeaseId) -> usize {
        self.locks.iter_from(&(id, 0)).take_while(|((other, _), _)| *other == id).count()
    }

    pub(crate) fn end(&mut self, id: LockLeaseId) {
        self.leases.remove(&id);
        self.locks.drain_from(&(id, 0), |(other, _)| *other == id, |_, _| {});
    }
}
