//! `flock` on directories.
//!
//! Linux grants such a lock by itself, and never tells the mount. But `/proc` shows it. So the holder's first lookup, or its
//! first read of a file that it has open for editing, takes the lock in the cluster, and waits for it there.

use crate::errors::{Failure, Result};
use crate::process::Thread;
use crate::state::entries::Entry;
use crate::state::locks::Lock;
use crate::volume::Volume;
use fuser::{Errno, FileHandle, LockOwner};
use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tablestack_protocol::Time;
use tablestack_protocol::locks::{FileLock, LockKind};

const LOOK_EVERY: Duration = Duration::from_millis(20);

/// A lock that Linux has granted.
struct Held {
    handle: FileHandle,
    holder: Thread,
    entry: Arc<Entry>,
    exclusive: bool,
}

impl Volume {
    /// The directories that these processes have locked.
    fn held_directories(&self, is_wanted: impl Fn(Thread, &Entry) -> bool) -> Vec<Held> {
        let (open, mut held, mut gone) = (self.directories.open.lock().clone(), Vec::new(), HashMap::new());
        for (handle, (mut users, entry)) in open {
            let id = self.file_id(&entry);
            let locks_of = |users: &[Thread]| {
                Vec::from_iter(users.iter().filter(|it| is_wanted(**it, &entry)).filter_map(|&holder| {
                    Some(Held { handle, holder, entry: entry.clone(), exclusive: holder.flock_on(id)? })
                }))
            };
            // The locks come first, so that a holder which ends in between is seen to have ended.
            let mut locks = locks_of(&users);
            let mut has_ended = |it: &Thread| match is_wanted(*it, &entry) {
                true => it.is_gone(),
                false => *gone.entry(*it).or_insert_with(|| it.is_gone()),
            };
            if locks.is_empty()
                && users.iter().any(&mut has_ended)
                && self.directories.open.lock().contains_key(&handle)
            {
                users = Thread::all().filter(|it| it.has_open(id)).collect();
                let mut open = self.directories.open.lock();
                let Some((known, _)) = open.get_mut(&handle) else { continue };
                known.clone_from(&users);
                drop(open);
                locks = locks_of(&users);
            }
            held.append(&mut locks);
        }
        held
    }

    /// Returns once the cluster has granted the locks on directories under which this thread acts.
    pub async fn await_directory_locks(self: &Arc<Self>, thread: Thread) -> Result<()> {
        if !self.directories.is_any_open() {
            return Ok(());
        }
        let lineage = Vec::from_iter(thread.lineage());
        let mut held = self.held_directories(|opener, _| lineage.contains(&opener));
        // Children inherit the descriptor, and the eldest is the holder. All machines go by one order of directories.
        held.sort_by_key(|it| {
            (it.entry.identity, lineage.iter().rev().position(|process| *process == it.holder), it.handle.0)
        });
        held.dedup_by_key(|it| it.entry.identity);
        for Held { handle: opened, holder, entry, exclusive } in held {
            let range = FileLock { exclusive, pid: holder.0, ..FileLock::whole(LockKind::Flock) };
            // Linux has settled the conflicts on this machine, so the mount is the only owner.
            let (owner, handle) = (LockOwner(0), FileHandle(0));
            let lock = Lock {
                range,
                owner,
                handle,
                entry: entry.number,
                holder,
                thread,
                taken_at: Time::default(),
                is_leaving: false,
            };
            self.lock_directory(opened, &entry, lock).await?;
        }
        Ok(())
    }

    async fn lock_directory(
        self: &Arc<Self>,
        opened: FileHandle,
        entry: &Arc<Entry>,
        lock: Lock,
    ) -> Result<()> {
        let watch = || {
            tokio::spawn(self.clone().release_with_linux(entry.clone()));
            Arc::default()
        };
        let turn = self.directories.locked.lock().entry(entry.identity).or_insert_with(watch).clone();
        let began = Instant::now();
        loop {
            let mut holders = turn.lock().await;
            if holders.refused.contains(&opened) {
                return Err(Errno::ENOLCK.into());
            }
            if self.locks.find(entry.identity, |it| it.range == lock.range).is_some() {
                return Ok(());
            }
            let held = self.held_directories(|_, it| it.identity == entry.identity);
            holders.admitted.retain(|handle| held.iter().any(|it| it.handle == *handle));
            if holders.admitted.is_empty() {
                // Linux hands the lock on with no gap. Other machines get their chance here, or a busy one would keep it
                // for ever. A failure concerns the last holder, whose lost draft is logged.
                let _ = self.drop_locks(entry, |_| true).await;
            }
            match self.take_lock(entry, lock, None).await {
                Err(Failure::Plain(errno)) if errno == Errno::EAGAIN && !lock.thread.is_dying() => {}
                outcome => return outcome.map(|()| holders.admitted.extend([opened])),
            }
            if began.elapsed() > self.client.timeout() {
                let path = entry.last_path();
                tracing::warn!(
                    "another machine has locked the directory {path}; to wait longer, lock a file"
                );
                holders.refused.insert(opened);
            }
        }
    }

    async fn release_with_linux(self: Arc<Self>, entry: Arc<Entry>) {
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let Some(turn) = self.directories.locked.lock().get(&entry.identity).cloned() else { return };
            let mut holders = turn.lock().await;
            let held = self.held_directories(|_, it| it.identity == entry.identity);
            holders.refused.retain(|handle| held.iter().any(|it| it.handle == *handle));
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
