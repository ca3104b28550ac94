//! `flock` and `fcntl` locks, among the processes of this mount.
//!
//! Linux would keep them itself, but by inode number, and a file gets a new number whenever another machine saves it.
//! So they are kept here, by the file's identity.

use fuser::{Errno, FileHandle, LockOwner, ReplyEmpty, RequestId};
use std::collections::HashMap;
use tablestack_protocol::Inode;

/// Locks of different families never meet.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Family {
    Flock,
    Fcntl,
}

/// With the values of `F_RDLCK`, `F_WRLCK` and `F_UNLCK`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mode {
    Shared = 0,
    Exclusive = 1,
    Unlocked = 2,
}

impl Mode {
    pub fn of(code: i32) -> Option<Mode> {
        [Mode::Shared, Mode::Exclusive, Mode::Unlocked].into_iter().find(|&mode| mode as i32 == code)
    }
}

#[derive(Clone, Copy)]
pub struct Lock {
    pub file: Inode,
    pub family: Family,
    pub mode: Mode,
    /// The first byte and the last.
    pub bytes: (u64, u64),
    pub owner: LockOwner,
    pub handle: FileHandle,
    pub pid: u32,
}

impl Lock {
    fn overlaps(&self, other: &Lock) -> bool {
        self.family == other.family && self.bytes.0 <= other.bytes.1 && other.bytes.0 <= self.bytes.1
    }

    fn excludes(&self, other: &Lock) -> bool {
        let modes = [self.mode, other.mode];
        self.owner != other.owner
            && self.overlaps(other)
            && modes.contains(&Mode::Exclusive)
            && !modes.contains(&Mode::Unlocked)
    }
}

#[derive(Default)]
pub struct Locks {
    held: HashMap<Inode, Vec<Lock>>,
    /// Oldest first. Each is a thread that is blocked.
    waiting: Vec<(RequestId, Lock, ReplyEmpty)>,
}

impl Locks {
    pub fn obstacle(&self, wanted: &Lock) -> Option<&Lock> {
        self.held.get(&wanted.file)?.iter().find(|held| held.excludes(wanted))
    }

    /// Takes, changes or gives up a lock. A request that may wait is named, and answered when its turn has come.
    pub fn set(&mut self, wanted: Lock, may_wait: Option<RequestId>, reply: ReplyEmpty) {
        if wanted.family == Family::Flock {
            // As on a local disk, the old lock goes first. Or two that both turn exclusive would wait for ever.
            self.grant(Lock { mode: Mode::Unlocked, ..wanted });
        }
        match (self.obstacle(&wanted), may_wait) {
            (None, _) => {
                self.grant(wanted);
                reply.ok()
            }
            (Some(_), None) => reply.error(Errno::EAGAIN),
            (Some(_), Some(_)) if self.would_deadlock(&wanted) => reply.error(Errno::EDEADLK),
            (Some(_), Some(request)) => self.waiting.push((request, wanted, reply)),
        }
        self.wake();
    }

    /// A process that closes any descriptor of a file loses its `fcntl` locks on that.
    pub fn close(&mut self, file: Inode, owner: LockOwner) {
        self.give_up(file, |lock| lock.family == Family::Fcntl && lock.owner == owner);
    }

    pub fn release(&mut self, file: Inode, handle: FileHandle) {
        self.give_up(file, |lock| lock.handle == handle);
    }

    /// A signal has come for the thread that made this request.
    pub fn interrupt(&mut self, request: RequestId) {
        if let Some(position) = self.waiting.iter().position(|(waiting, ..)| *waiting == request) {
            self.waiting.remove(position).2.error(Errno::EINTR);
        }
    }

    fn give_up(&mut self, file: Inode, goes: impl Fn(&Lock) -> bool) {
        if let Some(mut locks) = self.held.remove(&file) {
            locks.retain(|lock| !goes(lock));
            self.held.extend((!locks.is_empty()).then_some((file, locks)));
            self.wake();
        }
    }

    /// The new lock takes the place of whatever its owner had of those bytes.
    fn grant(&mut self, new: Lock) {
        let mut locks = Vec::from_iter((new.mode != Mode::Unlocked).then_some(new));
        for old in self.held.remove(&new.file).unwrap_or_default() {
            if old.owner != new.owner || !old.overlaps(&new) {
                locks.push(old);
                continue;
            }
            locks.extend(
                (old.bytes.0 < new.bytes.0).then(|| Lock { bytes: (old.bytes.0, new.bytes.0 - 1), ..old }),
            );
            locks.extend(
                (old.bytes.1 > new.bytes.1).then(|| Lock { bytes: (new.bytes.1 + 1, old.bytes.1), ..old }),
            );
        }
        self.held.extend((!locks.is_empty()).then_some((new.file, locks)));
    }

    fn wake(&mut self) {
        while let Some(position) = self.waiting.iter().position(|(_, lock, _)| self.obstacle(lock).is_none())
        {
            let (_, lock, reply) = self.waiting.remove(position);
            self.grant(lock);
            reply.ok();
        }
    }

    /// Whether the owners that wait for each other would form a circle. Linux looks for that among `fcntl` locks only.
    fn would_deadlock(&self, wanted: &Lock) -> bool {
        let holder =
            |lock: &Lock| self.obstacle(lock).filter(|it| it.family == Family::Fcntl).map(|it| it.owner);
        let next =
            |owner: &LockOwner| holder(&self.waiting.iter().find(|(_, lock, _)| lock.owner == *owner)?.1);
        std::iter::successors(holder(wanted), next)
            .take(self.waiting.len() + 1)
            .any(|owner| owner == wanted.owner)
    }
}
