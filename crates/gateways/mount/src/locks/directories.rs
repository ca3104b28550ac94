//! `flock` on directories.
//!
//! Linux grants such a lock by itself, and never tells the mount. But `/proc` shows it, and its holder can reach no file
//! without looking up a name. So the holder's first lookup takes the lock in the cluster, and waits for it there.

use super::Lock;
use crate::Volume;
use crate::entries::Entry;
use crate::errors::{Failure, Result};
use crate::process::Thread;
use fuser::{Errno, FileHandle, LockOwner};
use parking_lot::Mutex;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tablestack_protocol::locks::{FileLock, LockKind};
use tablestack_protocol::{Inode, Time};

const LOOK_EVERY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Directories {
    /// Each open directory, with the process that opened it.
    open: Mutex<HashMap<FileHandle, (Thread, Arc<Entry>)>>,
    /// Those that Linux has locked. Each has a task that waits for the end of that.
    locked: Mutex<HashMap<Inode, Arc<tokio::sync::Mutex<Holders>>>>,
}

#[derive(Default)]
struct Holders {
    /// Those that act under the cluster's lock.
    admitted: HashSet<Thread>,
    /// Those that have waited in vain. They have missed a read, so they must not go on to write.
    refused: HashSet<Thread>,
}

impl Directories {
    pub fn open(&self, handle: FileHandle, thread: Thread, entry: Arc<Entry>) {
        let opener = thread.process();
        self.open.lock().insert(handle, (opener, entry));
    }

    pub fn close(&self, handle: FileHandle) {
        self.open.lock().remove(&handle);
    }

    /// The directories that these openers have locked, each with its holder and whether the lock is exclusive.
    fn held(&self, is_wanted: impl Fn(Thread, &Entry) -> bool) -> Vec<(Thread, Arc<Entry>, bool)> {
        let open = Vec::from_iter(self.open.lock().values().filter(|it| is_wanted(it.0, &it.1)).cloned());
        let held = open.into_iter().filter_map(|(opener, entry)| {
            let exclusive =
                opener.flock_on(entry.last_path().as_str(), [entry.number.0, entry.identity.0])?;
            Some((opener, entry, exclusive))
        });
        held.collect()
    }
}

impl Volume {
    /// Returns once the cluster has granted the locks on directories under which this thread acts.
    pub async fn await_directory_locks(self: &Arc<Self>, thread: Thread) -> Result<()> {
        if self.directories.open.lock().is_empty() {
            return Ok(());
        }
        let lineage = Vec::from_iter(thread.lineage());
        let mut held = self.directories.held(|opener, _| lineage.contains(&opener));
        // Children inherit the descriptor, and the eldest is the holder. All machines go by one order of directories.
        held.sort_by_key(|(holder, entry, _)| {
            (entry.identity, lineage.iter().rev().position(|it| it == holder))
        });
        held.dedup_by_key(|(_, entry, _)| entry.identity);
        for (holder, entry, exclusive) in held {
            let range = FileLock { exclusive, pid: holder.0, ..FileLock::whole(LockKind::Flock) };
            // Linux has settled the conflicts on this machine, so the mount is the only owner.
            let (owner, handle) = (LockOwner(0), FileHandle(0));
            let lock = Lock { range, owner, handle, holder, taken_at: Time::default(), is_leaving: false };
            self.lock_directory(thread, &entry, lock).await?;
        }
        Ok(())
    }

    async fn lock_directory(self: &Arc<Self>, thread: Thread, entry: &Arc<Entry>, lock: Lock) -> Result<()> {
        let watch = || {
            tokio::spawn(self.clone().release_with_linux(entry.clone()));
            Arc::default()
        };
        let turn = self.directories.locked.lock().entry(entry.identity).or_insert_with(watch).clone();
        let began = Instant::now();
        loop {
            let mut holders = turn.lock().await;
            if holders.refused.contains(&lock.holder) {
                return Err(Errno::ENOLCK.into());
            }
            if self.locks.find(entry.identity, |it| it.range == lock.range).is_some() {
                return Ok(());
            }
            let held = self.directories.held(|_, it| it.identity == entry.identity);
            holders.admitted.retain(|holder| held.iter().any(|it| it.0 == *holder));
            if holders.admitted.is_empty() {
                // Linux hands the lock on with no gap. Other machines get their chance here, or a busy one would keep it
                // for ever. A failure concerns the last holder, whose lost draft is logged.
                let _ = self.drop_locks(entry, |_| true).await;
            }
            match self.take_lock(entry, lock, None).await {
                Err(Failure::Plain(errno)) if errno == Errno::EAGAIN && !thread.is_dying() => {}
                outcome => return outcome.map(|()| holders.admitted.extend([lock.holder])),
            }
            if began.elapsed() > self.client.timeout() {
                let path = entry.last_path();
                tracing::warn!(
                    "another machine has locked the directory {path}; to wait longer, lock a file"
                );
                holders.refused.insert(lock.holder);
            }
        }
    }

    async fn release_with_linux(self: Arc<Self>, entry: Arc<Entry>) {
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let Some(turn) = self.directories.locked.lock().get(&entry.identity).cloned() else { return };
            let mut holders = turn.lock().await;
            let held = self.directories.held(|_, it| it.identity == entry.identity);
            holders.refused.retain(|holder| held.iter().any(|it| it.0 == *holder));
            if held.is_empty() {
                // Nobody is left to hear of a failure. A lost draft is logged.
                let _ = self.drop_locks(&entry, |_| true).await;
                let mut locked = self.directories.locked.lock();
                // The table and this task have a reference each. Any other is that of a new holder.
                if Arc::strong_count(&turn) == 2 {
                    locked.remove(&entry.identity);
                    return;
                }
            }
        }
    }
}
