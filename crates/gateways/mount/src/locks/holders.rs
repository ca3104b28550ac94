//! Who acts under a lock.
//!
//! A `flock` belongs to its open file, so whoever has a descriptor of that file holds it, whichever process took it. FUSE
//! does not say who that is. `/proc` shows each process's files, by device and inode.

use crate::process::{FileId, Thread};
use crate::state::entries::Entry;
use crate::state::lease::Fence;
use crate::state::locks::Lock;
use crate::volume::Volume;
use fuser::FileHandle;
use std::cell::LazyCell;
use std::collections::HashSet;
use tablestack_protocol::Inode;
use tablestack_protocol::locks::{FileLock, LockKind};

impl Volume {
    pub fn file_id(&self, entry: &Entry) -> FileId {
        FileId { device: self.device.get().copied(), inodes: [entry.number.0, entry.identity.0] }
    }

    /// The leases under which a thread acts, and that of the `file` which it changes. A program often locks one file
    /// to protect others, so a lock fences all that its holder does.
    pub fn fence(&self, thread: Thread, file: Option<Inode>) -> Fence {
        let mut files = HashSet::<Inode>::from_iter(self.locks_of(thread).into_iter().map(|(file, _)| file));
        files.extend(file.filter(|file| self.locks.find(*file, |_| true).is_some()));
        Fence(files.into_iter().filter_map(|file| self.locks.lease(file)).collect())
    }

    /// Whether the thread has a lock that promises it the newest bytes through this handle.
    pub fn reads_under_lock(&self, thread: Thread, entry: &Entry, handle: FileHandle) -> bool {
        self.locks_of(thread).iter().any(|(file, _)| *file == entry.identity || self.openers.edits(handle))
    }

    /// Whether a user of this file has locked only a range, so that other machines may be changing other parts.
    pub fn is_shared_by_ranges(&self, entry: &Entry) -> bool {
        self.locks.all().iter().any(|(file, Lock { range, holder, .. })| {
            (range.first_byte, range.last_byte) != (0, FileLock::END)
                && (*file == entry.identity
                    || self.edited_by(*holder).iter().any(|it| it.number == entry.number))
        })
    }

    /// The locks that the thread's process or one of its ancestors holds. A lock counts if that is unclear.
    pub(super) fn locks_of(&self, thread: Thread) -> Vec<(Inode, Lock)> {
        let lineage = LazyCell::new(|| Vec::from_iter(thread.lineage().chain([thread])));
        let tables = LazyCell::new(|| {
            Vec::from_iter(thread.script().into_iter().map(|it| Vec::from_iter(it.id.descriptors())))
        });
        let has_inherited = |file: Inode, lock: &Lock| {
            let id = FileId { device: self.device.get().copied(), inodes: [lock.entry.0, file.0] };
            // A rival has the file open too, but through a handle of its own.
            let mut own = self.openers.handles(file, &lineage);
            own.retain(|handle| *handle != lock.handle);
            let explained = own.len() + self.directories.count(file, &lineage);
            tables.iter().any(|table| table.iter().filter(|it| it.is_of(id)).count() > explained)
        };
        let mut locks = self.locks.all();
        locks.retain(|(file, lock)| {
            // Of the locks of `fcntl`, only those of an open file outlast their process.
            let is_of_open_file = || lock.range.kind == LockKind::Flock || lock.holder.is_gone();
            lineage.contains(&lock.holder) || is_of_open_file() && has_inherited(*file, lock)
        });
        locks
    }
}
