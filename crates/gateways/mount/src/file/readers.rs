//! Keeping each reader to one version and its later appends.
//!
//! All handles of an entry share Linux's pages, so they change versions together. A handle that may have read bytes which
//! the new version lacks gets `ESTALE`. Linux asks for the attributes before each `read`, and names the handle, so the
//! mount also hears of the reads that cached pages serve.

use crate::Volume;
use crate::entries::Entry;
use crate::errors::Result;
use crate::process::Thread;
use fuser::{Errno, FileHandle};
use std::collections::HashMap;

#[derive(Default)]
pub struct Readers {
    by_handle: HashMap<FileHandle, Seen>,
    /// Linux has been given no byte beyond this offset.
    served: u64,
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
