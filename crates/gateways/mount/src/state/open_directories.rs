//! The directories that are open, any of which Linux may have locked.

use super::entries::Entry;
use crate::process::Thread;
use fuser::FileHandle;
use parking_lot::Mutex;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use tablestack_protocol::Inode;

#[derive(Default)]
pub struct Directories {
    /// Each open directory, with the process that opened it. Once that has ended, its heirs take its place.
    pub open: Mutex<HashMap<FileHandle, Open>>,
    /// Those that Linux has locked. Each has a task that waits for the end of that.
    pub locked: Mutex<HashMap<Inode, Arc<tokio::sync::Mutex<Holders>>>>,
}

pub type Open = (Vec<Thread>, Arc<Entry>);

#[derive(Default)]
pub struct Holders {
    /// Those that act under the cluster's lock.
    pub admitted: HashSet<FileHandle>,
    /// Those that have waited in vain. They have missed a read, so they must not go on to write.
    pub refused: HashSet<FileHandle>,
}

impl Directories {
    pub fn open(&self, handle: FileHandle, thread: Thread, entry: Arc<Entry>) {
        let opener = thread.process();
        self.open.lock().insert(handle, (vec![opener], entry));
    }

    pub fn close(&self, handle: FileHandle) {
        self.open.lock().remove(&handle);
    }

    pub fn is_any_open(&self) -> bool {
        !self.open.lock().is_empty()
    }

    /// How often these processes have opened a directory.
    pub fn count(&self, directory: Inode, processes: &[Thread]) -> usize {
        let is_wanted = |(users, entry): &&Open| {
            entry.identity == directory && users.iter().any(|it| processes.contains(it))
        };
        self.open.lock().values().filter(is_wanted).count()
    }
}
