//! Keeping each handle to one version and its later appends.
//!
//! All handles of an entry change versions together. A handle that may have read bytes which the new version lacks gets
//! `ESTALE` for its next read. A handle that was not meant to append gets `ESTALE` for its next write, which might
//! overwrite bytes that it has never seen.

use crate::Volume;
use crate::entries::Entry;
use crate::errors::Result;
use crate::process::Thread;
use fuser::{Errno, FileHandle};
use std::collections::{HashMap, HashSet};

#[derive(Default)]
pub struct Readers {
    by_handle: HashMap<FileHandle, Seen>,
    /// Linux has been given no byte beyond this offset.
    served: u64,
    /// The writers that were open when the entry took in another machine's bytes.
    pub(super) overtaken: HashSet<FileHandle>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Seen {
    /// The file's size at the handle's last read.
    UpTo(u64),
    OtherVersion,
}

impl Readers {
    pub(super) fn note_served(&mut self, end: u64) {
        self.served = self.served.max(end);
    }

    /// The bytes from this offset on are being replaced.
    pub(super) fn replace_from(&mut self, offset: u64) {
        for seen in self.by_handle.values_mut() {
            if matches!(*seen, Seen::UpTo(size) if size.min(self.served) > offset) {
                *seen = Seen::OtherVersion;
            }
        }
    }

    /// The handle is closed, or its process has asked for the newest version by taking a lock.
    pub fn forget(&mut self, handle: FileHandle) {
        self.by_handle.remove(&handle);
        self.overtaken.remove(&handle);
    }

    /// The entry cannot show what this handle has appended.
    pub(super) fn cut_off(&mut self, handle: FileHandle) {
        self.by_handle.insert(handle, Seen::OtherVersion);
    }
}

impl Volume {
    /// Comes before each read.
    pub fn admit_read(&self, thread: Thread, entry: &Entry, handle: FileHandle) -> Result<()> {
        let file = entry.file()?;
        if !self.openers.reads(handle) {
            return Ok(());
        }
        let is_behind = file.readers.lock().by_handle.get(&handle) == Some(&Seen::OtherVersion);
        if is_behind && self.reads_under_lock(thread, entry, handle) {
            file.readers.lock().forget(handle);
        }
        let (status, mut readers) = (*file.status.lock(), file.readers.lock());
        let seen = readers.by_handle.entry(handle).or_insert(Seen::UpTo(0));
        // A lock has promised the newest bytes, and could not find the file.
        let is_out_of_reach = status.nameless_at.is_some() && !entry.is_removed();
        if *seen == Seen::OtherVersion || is_out_of_reach {
            return Err(Errno::ESTALE.into());
        }
        *seen = Seen::UpTo(status.size);
        Ok(())
    }
}
