//! What each handle of a file may have seen.

use fuser::FileHandle;
use std::collections::{HashMap, HashSet};

#[derive(Default)]
pub struct Readers {
    pub by_handle: HashMap<FileHandle, Seen>,
    /// Linux has been given no byte beyond this offset.
    pub served: u64,
    /// The writers that were open when the entry took in another machine's bytes.
    pub overtaken: HashSet<FileHandle>,
    /// The editors whose file has taken in appends under a lock, and where those begin. That lock has not shown them.
    pub confined: HashMap<FileHandle, u64>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Seen {
    /// The file's size at the handle's last read.
    UpTo(u64),
    OtherVersion,
}

impl Readers {
    pub fn note_served(&mut self, end: u64) {
        self.served = self.served.max(end);
    }

    /// The bytes from this offset on are being replaced.
    pub fn replace_from(&mut self, offset: u64) {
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

    /// The entry cannot show what this handle has written.
    pub fn cut_off(&mut self, handle: FileHandle) {
        self.by_handle.insert(handle, Seen::OtherVersion);
    }
}
