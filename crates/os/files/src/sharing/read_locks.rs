//! Directory read locks: one lock for all the files of a directory, instead of a loan for each.
//!
//! Most files never change once they are written. So a home that hands out a [copy](super::copies) of a name keeps no
//! row about that copy. It notes only that the reader holds a *read lock* on the directory, and changes none of the
//! directory's files until the reader has given the lock back. Names can still be added, and subdirectories are not
//! covered.
//!
//! A transaction that must change one of those files recalls the read locks, and waits for them as it would for a loan.
//! Such a directory evidently has files that change, so it is marked `broken`, and from then on its files are only
//! lent.

use crate::messages::FileMessage;
use crate::tables::{Files, IDLE_DIRECTORY_TICKS, Key, ReadLock, Readers, in_directory};
use tablestack_engine::Txn;
use tablestack_protocol::{Inode, PartitionId};

const REVIEW_EVERY_TICKS: u64 = 32;

impl Files {
    /// Notes that a copy has come from `home`, and returns the serial number of the read lock that covers it.
    pub(crate) fn use_read_lock(&mut self, directory: Inode, home: PartitionId, ticks: u64) -> Option<u64> {
        let read_lock = *self.names.read_locks().get(&(directory, home))?;
        if ticks >= read_lock.used + REVIEW_EVERY_TICKS {
            self.names.write_read_lock(directory, home, Some(ReadLock { used: ticks, ..read_lock }));
        }
        Some(read_lock.serial)
    }

    pub(crate) fn on_read_lock(&mut self, home: PartitionId, directory: Inode, ticks: u64) {
        self.read_locks_received += 1;
        let lock = ReadLock { serial: self.read_locks_received, used: ticks };
        self.names.write_read_lock(directory, home, Some(lock));
    }

    /// A return is late if the directory has been purged.
    pub(crate) fn on_read_lock_return(&mut self, reader: PartitionId, directory: Inode) {
        let Some(read_locked) = self.read_locked.get_mut(&directory) else { return };
        read_locked.readers.retain(|other| *other != reader);
        if read_locked.readers.is_empty() {
            let broken = read_locked.broken;
            if !broken {
                self.read_locked.remove(&directory);
            }
            self.wake_behind_read_lock(directory, broken);
        }
    }

    /// Wakes those that wait for a directory's read locks to end. If the locks were not recalled, only a lock request
    /// that was made in this entry can be waiting.
    fn wake_behind_read_lock(&mut self, directory: Inode, broken: bool) {
        self.touch_lock_requests_in(directory);
        if !broken {
            return;
        }
        let asked =
            in_directory(&self.lent, &Key::first_in(directory)).filter(|row| !row.1.requests.is_empty());
        self.touched.extend(asked.map(|(key, _)| key.clone()));
    }

    /// Gives `reader` a read lock on `directory`, unless the directory's locks were recalled. Returns whether it has
    /// one.
    pub(crate) fn read_lock(&mut self, txn: &mut Txn, directory: Inode, reader: PartitionId) -> bool {
        match self.read_locked.get(&directory) {
            Some(read_locked) if read_locked.broken => return false,
            Some(read_locked) if read_locked.readers.contains(&reader) => return true,
            _ => {}
        }
        self.read_locked.get_or_insert_with(&directory, Readers::default).readers.push(reader);
        txn.send(reader, &FileMessage::ReadLock(directory));
        true
    }

    pub(crate) fn recall_read_lock(&mut self, txn: &mut Txn, directory: Inode) {
        let Some(read_locked) =
            self.read_locked.get_mut(&directory).filter(|read_locked| !read_locked.broken)
        else {
            return;
        };
        read_locked.broken = true;
        for reader in read_locked.readers.clone() {
            txn.send(reader, &FileMessage::RecallReadLock(directory));
        }
    }

    /// Gives a read lock back to its home. If the lock is not held, its recall has crossed with its return.
    pub(crate) fn return_read_lock(&mut self, txn: &mut Txn, home: PartitionId, directory: Inode) {
        if self.names.write_read_lock(directory, home, None) {
            txn.send(home, &FileMessage::ReturnReadLock(directory));
        }
    }

    pub(crate) fn return_idle_read_locks(&mut self, txn: &mut Txn) {
        if !txn.is_time_for(REVIEW_EVERY_TICKS) {
            return;
        }
        let idle = self.names.read_locks().iter().filter(|((_, home), read_lock)| {
            txn.ticks() > read_lock.used + IDLE_DIRECTORY_TICKS && !txn.is_stalled(*home)
        });
        for (directory, home) in idle.map(|row| row.0).collect::<Vec<_>>() {
            self.return_read_lock(txn, home, directory);
        }
    }

    /// The directory has been purged. No path reaches its copies, so the readers may keep their read locks until those
    /// fall idle.
    pub(crate) fn forget_read_lock(&mut self, directory: Inode) {
        if let Some(read_locked) = self.read_locked.remove(&directory) {
            self.wake_behind_read_lock(directory, read_locked.broken);
        }
    }
}
