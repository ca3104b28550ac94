//! The locks that this mount's processes hold or wait for.
//!
//! Linux would keep them itself, but by FUSE's node number, and a file gets a new number whenever another machine saves
//! it. So they are kept here, by the file's identity.

use super::lease::Lease;
use crate::process::Thread;
use fuser::{FileHandle, INodeNo, LockOwner, RequestId};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use tablestack_protocol::locks::{FileLock, LockKind};
use tablestack_protocol::{Inode, Time};
use tokio::sync::{Notify, OwnedMutexGuard};

#[derive(Clone, Copy)]
pub struct Lock {
    pub range: FileLock,
    pub owner: LockOwner,
    pub handle: FileHandle,
    /// The handle's entry.
    pub entry: INodeNo,
    /// This process and its descendants act under the lock. So do those who inherit it.
    pub holder: Thread,
    /// The thread that asked for it.
    pub thread: Thread,
    pub taken_at: Time,
    /// Its file has been closed, and the lock will go once its holder's changes are saved.
    pub is_leaving: bool,
}

impl Lock {
    /// The process that asked for the lock. The holder of a `flock` may be one of its ancestors.
    pub fn taker(&self) -> Thread {
        Thread(self.range.pid)
    }

    /// What is left of `held` once this lock's owner has given up this lock's bytes.
    pub fn cut_from(&self, held: &[Lock]) -> Vec<Lock> {
        let (mut left, FileLock { first_byte, last_byte, .. }) = (Vec::new(), self.range);
        for &old in held {
            if old.owner != self.owner || !old.range.overlaps(&self.range) {
                left.push(old);
                continue;
            }
            if old.range.first_byte < first_byte {
                left.push(Lock { range: FileLock { last_byte: first_byte - 1, ..old.range }, ..old });
            }
            if old.range.last_byte > last_byte {
                left.push(Lock { range: FileLock { first_byte: last_byte + 1, ..old.range }, ..old });
            }
        }
        left
    }
}

/// The locks on one file.
#[derive(Default)]
pub struct Record {
    pub held: Vec<Lock>,
    pub lease: Option<Arc<Lease>>,
    /// The entry whose pages the holders share as memory, if they do.
    pub mapped: Option<INodeNo>,
    /// The files that holders were shown under that map, each with its entry, or `None` if they have used several.
    pub shown: HashMap<Inode, Option<INodeNo>>,
    mutex: Arc<tokio::sync::Mutex<()>>,
}

/// A request that may block.
#[derive(Default)]
struct Waiter {
    interruption: Arc<Notify>,
    waits_for: Option<(Inode, Lock)>,
}

#[derive(Default)]
pub struct Locks {
    files: Mutex<HashMap<Inode, Record>>,
    waiters: Mutex<HashMap<RequestId, Waiter>>,
    pub changed: Notify,
    grants: AtomicU64,
}

/// The sole right to change one file's locks, which may take calls to the cluster.
pub struct Changing<'a> {
    locks: &'a Locks,
    file: Inode,
    _guard: OwnedMutexGuard<()>,
}

impl Locks {
    pub async fn change(&self, file: Inode) -> Changing<'_> {
        let mutex = self.files.lock().entry(file).or_default().mutex.clone();
        Changing { locks: self, file, _guard: mutex.lock_owned().await }
    }

    pub fn find(&self, file: Inode, is_it: impl Fn(&Lock) -> bool) -> Option<Lock> {
        self.files.lock().get(&file)?.held.iter().copied().find(is_it)
    }

    pub fn obstacle(&self, file: Inode, wanted: &Lock) -> Option<Lock> {
        self.find(file, |held| held.owner != wanted.owner && held.range.conflicts_with(&wanted.range))
    }

    pub fn lease(&self, file: Inode) -> Option<Arc<Lease>> {
        self.files.lock().get(&file)?.lease.clone()
    }

    pub fn leases(&self) -> Vec<Arc<Lease>> {
        self.files.lock().values().filter_map(|record| record.lease.clone()).collect()
    }

    pub fn holders(&self, file: Inode) -> HashSet<Thread> {
        let files = self.files.lock();
        files.get(&file).into_iter().flat_map(|it| &it.held).flat_map(|it| [it.holder, it.taker()]).collect()
    }

    pub fn sharers_of_maps(&self) -> HashSet<Thread> {
        let files = self.files.lock();
        files.values().filter(|it| it.mapped.is_some()).flat_map(|it| &it.held).map(|it| it.holder).collect()
    }

    /// Whether a lock that was taken through this handle has expired.
    pub fn has_lost(&self, file: Inode, handle: FileHandle) -> bool {
        self.lease(file).is_some_and(|it| it.is_lost()) && self.find(file, |it| it.handle == handle).is_some()
    }

    /// Rises whenever the answer of [`fence`](crate::volume::Volume::fence) may have grown.
    pub fn grants(&self) -> u64 {
        self.grants.load(Ordering::SeqCst)
    }

    /// The locks whose files are still open.
    pub fn all(&self) -> Vec<(Inode, Lock)> {
        let files = self.files.lock();
        let held = files.iter().flat_map(|(file, record)| record.held.iter().map(|lock| (*file, *lock)));
        held.filter(|(_, lock)| !lock.is_leaving).collect()
    }

    pub fn note_release(&self, file: Inode, handle: FileHandle) {
        for lock in self.files.lock().get_mut(&file).into_iter().flat_map(|record| &mut record.held) {
            lock.is_leaving |= lock.handle == handle;
        }
    }

    /// From now on the request can be interrupted.
    pub fn admit(&self, request: RequestId) {
        self.waiters.lock().insert(request, Waiter::default());
    }

    pub fn dismiss(&self, request: RequestId) {
        self.waiters.lock().remove(&request);
    }

    /// A signal has come for the thread that made this request.
    pub fn interrupt(&self, request: RequestId) {
        self.waiters.lock().get(&request).inspect(|waiter| waiter.interruption.notify_one());
    }

    /// Notes what a request waits for, and returns what will interrupt it. Returns `None` if the owners that wait for
    /// each other would form a circle. Linux looks for that among `fcntl` locks only.
    pub fn begin_wait(&self, request: RequestId, file: Inode, wanted: Lock) -> Option<Arc<Notify>> {
        let mut waiters = self.waiters.lock();
        let holder = |(file, lock): (Inode, Lock)| {
            self.obstacle(file, &lock).filter(|it| it.range.kind == LockKind::Fcntl).map(|it| it.owner)
        };
        let next = |owner: &LockOwner| {
            holder(waiters.values().filter_map(|it| it.waits_for).find(|(_, lock)| lock.owner == *owner)?)
        };
        let mut chain = std::iter::successors(holder((file, wanted)), next).take(waiters.len() + 1);
        if chain.any(|owner| owner == wanted.owner) {
            return None;
        }
        let waiter = waiters.entry(request).or_default();
        waiter.waits_for = Some((file, wanted));
        Some(waiter.interruption.clone())
    }
}

impl Changing<'_> {
    pub fn record(&self) -> MappedMutexGuard<'_, Record> {
        MutexGuard::map(self.locks.files.lock(), |files| files.entry(self.file).or_default())
    }

    pub fn hold(&self, held: Vec<Lock>, mapped: Option<INodeNo>) {
        let mut record = self.record();
        (record.mapped, record.held) = (mapped.filter(|_| !held.is_empty()), held);
        if record.mapped.is_none() {
            record.shown.clear();
        }
        self.locks.grants.fetch_add(1, Ordering::SeqCst);
        self.locks.changed.notify_waiters();
    }
}

impl Drop for Changing<'_> {
    fn drop(&mut self) {
        // The record and this guard have a reference each. Any other is that of a request that waits.
        let is_idle =
            |it: &Record| it.held.is_empty() && it.lease.is_none() && Arc::strong_count(&it.mutex) <= 2;
        let mut files = self.locks.files.lock();
        if files.get(&self.file).is_some_and(is_idle) {
            files.remove(&self.file);
        }
    }
}
