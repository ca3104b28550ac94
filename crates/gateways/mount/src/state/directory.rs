//! What is known of a directory's [times](crate::directory_times).

use parking_lot::Mutex;
use std::time::Instant;
use tablestack_protocol::files::DirectoryTimes;
use tablestack_protocol::{Inode, Time};

pub struct Directory {
    pub inode: Inode,
    pub created_at: Time,
    pub seen: Mutex<Seen>,
}

#[derive(Clone, Copy, Default)]
pub struct Seen {
    pub times: Option<DirectoryTimes>,
    /// The last listing failed, and the next is due then. Meanwhile the names may be changing unseen.
    pub blind_until: Option<Instant>,
}

impl Directory {
    pub fn new(inode: Inode, created_at: Time) -> Directory {
        Directory { inode, created_at, seen: Mutex::default() }
    }

    /// The times of modification and of change.
    pub fn times(&self) -> (Time, Time) {
        let times = self.seen.lock().times;
        times.map_or((self.created_at, self.created_at), |times| (times.modified_at, times.changed_at))
    }
}
