//! The lock service's tables.

use serde::{Deserialize, Serialize};
use tablestack_protocol::locks::{FileLock, LockKind, LockLeaseId};
use tablestack_protocol::{Inode, Name, Time};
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
    /// The files whose write locks have ended lately. An observer's mount learns from this that a writer has come between its reads.
    #[table(name = "past_locks", key(file))]
    #[since(13)]
    pub past: Tree<Inode, PastLock>,
    /// `past_locks` may lack the locks that ended up to this time.
    #[since(13)]
    pub forgotten_until: Time,
}

/// The older half goes when there are more.
const MOST_PAST_LOCKS: usize = 8192;

#[derive(Clone, Debug, Serialize, Deserialize, Row)]
pub struct PastLock {
    /// A lock that covers them all.
    pub cover: FileLock,
    /// When the last of them ended.
    pub ended_at: Time,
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

    /// Notes the end of the lease's write locks, but for those that it keeps.
    pub(crate) fn note_ends(&mut self, id: LockLeaseId, kept: &[FileLock], ended_at: Time) {
        let held = self.locks.iter_from(&(id, 0)).take_while(|((other, _), _)| *other == id);
        for &(_, lock) in held.filter(|(_, lock)| lock.exclusive && !kept.contains(lock)) {
            let cover = match self.past.get(&id.file).map_or(lock, |it| it.cover) {
                old if old.kind != lock.kind => FileLock::whole(LockKind::Map),
                old => FileLock {
                    first_byte: old.first_byte.min(lock.first_byte),
                    last_byte: old.last_byte.max(lock.last_byte),
                    ..lock
                },
            };
            self.past.insert(id.file, PastLock { cover, ended_at });
        }
        if self.past.len() > MOST_PAST_LOCKS {
            let mut by_age = Vec::from_iter(self.past.iter().map(|(file, it)| (it.ended_at, *file)));
            by_age.sort_unstable();
            for (ended_at, file) in &by_age[..MOST_PAST_LOCKS / 2] {
                self.past.remove(file);
                self.forgotten_until = *ended_at;
            }
        }
    }

    pub(crate) fn end(&mut self, id: LockLeaseId) {
        self.leases.remove(&id);
        self.locks.drain_from(&(id, 0), |(other, _)| *other == id, |_, _| {});
    }
}
