//! Keeping each handle to one version and its later appends.
//!
//! All handles of an entry change versions together. A handle that may have read bytes which the new version lacks gets
//! `ESTALE` for its next read. A handle that was not meant to append gets `ESTALE` for its next write, which might
//! overwrite bytes that it has never seen.

use crate::errors::Result;
use crate::process::Thread;
use crate::state::entries::Entry;
use crate::state::readers::Seen;
use crate::volume::Volume;
use fuser::{Errno, FileHandle};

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
