//! The handles of open files.

use super::entries::Entry;
use super::file::only_reads;
use crate::process::Thread;
use fuser::FileHandle;
use lru::LruCache;
use parking_lot::Mutex;
use std::collections::{HashMap, HashSet};
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Instant;
use tablestack_protocol::{Inode, Path};

pub const MOST_TAKERS: usize = 4096;

/// Who has opened each handle.
pub struct Openers {
    pub by_handle: Mutex<HashMap<FileHandle, Opener>>,
    /// When a lock last began to bring each process's files up to date.
    pub shown_at: Mutex<LruCache<Thread, Instant>>,
}

impl Default for Openers {
    fn default() -> Openers {
        let shown_at = Mutex::new(LruCache::new(NonZeroUsize::MIN.saturating_add(MOST_TAKERS)));
        Openers { by_handle: Mutex::default(), shown_at }
    }
}

pub struct Opener {
    pub process: Thread,
    pub entry: Arc<Entry>,
    pub reads: bool,
    /// Whether the handle both reads and writes, as it must for a shared, writable map.
    pub edits: bool,
    /// Whether a copy of the descriptor has been closed, so that the others may outlive the opener.
    pub was_closed: bool,
}

impl Openers {
    pub fn note_close(&self, handle: FileHandle) {
        self.by_handle.lock().entry(handle).and_modify(|it| it.was_closed = true);
    }

    pub fn remove(&self, handle: FileHandle) {
        self.by_handle.lock().remove(&handle);
    }

    pub fn edits(&self, handle: FileHandle) -> bool {
        self.by_handle.lock().get(&handle).is_some_and(|it| it.edits)
    }

    pub fn is_edited(&self, entry: &Entry) -> bool {
        self.by_handle.lock().values().any(|it| it.edits && it.entry.number == entry.number)
    }

    pub fn is_written(&self, entry: &Entry) -> bool {
        self.by_handle
            .lock()
            .iter()
            .any(|(handle, it)| !only_reads(*handle) && it.entry.number == entry.number)
    }

    pub fn reads(&self, handle: FileHandle) -> bool {
        self.by_handle.lock().get(&handle).is_some_and(|it| it.reads)
    }

    /// The handles of a file that these processes have opened.
    pub fn handles(&self, file: Inode, processes: &[Thread]) -> Vec<FileHandle> {
        let is_wanted = |it: &Opener| it.entry.identity == file && processes.contains(&it.process);
        self.by_handle.lock().iter().filter(|(_, it)| is_wanted(it)).map(|(handle, _)| *handle).collect()
    }

    /// The processes that have opened this entry.
    pub fn processes(&self, entry: &Entry) -> HashSet<Thread> {
        self.by_handle
            .lock()
            .values()
            .filter(|it| it.entry.number == entry.number)
            .map(|it| it.process)
            .collect()
    }

    pub fn being_read(&self) -> Vec<Arc<Entry>> {
        self.entries(|it| it.reads)
    }

    pub fn is_open(&self, entry: &Entry) -> bool {
        self.by_handle.lock().values().any(|it| it.entry.number == entry.number)
    }

    /// The open files in a directory, at any depth.
    pub fn within(&self, directory: &Path) -> Vec<Arc<Entry>> {
        self.entries(|it| it.entry.path().is_ok_and(|path| directory.contains(&path)))
    }

    pub fn entries(&self, is_wanted: impl Fn(&Opener) -> bool) -> Vec<Arc<Entry>> {
        each_once(
            self.by_handle.lock().values().filter(|it| is_wanted(it)).map(|it| it.entry.clone()).collect(),
        )
    }
}

pub fn each_once(mut entries: Vec<Arc<Entry>>) -> Vec<Arc<Entry>> {
    entries.sort_by_key(|entry| entry.number.0);
    entries.dedup_by_key(|entry| entry.number);
    entries
}
