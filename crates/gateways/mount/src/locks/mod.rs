//! `flock` and `fcntl` locks, which hold across machines.
//!
//! The [`table`] settles conflicts among this mount's processes, and the cluster's lock service those among mounts.
//! Locks also order the data, as in release consistency (Gharachorloo and others, 1990): whoever takes a lock sees the
//! file's newest version, and a holder's changes are saved before another machine gets the lock.
//!
//! Memory cannot be shared between machines. So once a holder has a shared, writable map of the file, as SQLite has in
//! WAL mode, the mount holds one [`LockKind::Map`] in the cluster, which keeps all other machines' locks out.

mod directories;
mod holders;
mod observers;
mod showing;

use crate::errors::Result;
use crate::file::{Occasion, RETRY};
use crate::process::Thread;
use crate::state::entries::Entry;
use crate::state::lease::Lease;
use crate::state::locks::{Changing, Lock};
use crate::volume::Volume;
use fuser::{Errno, INodeNo, RequestId};
use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;
use tablestack_protocol::limits::MAX_LOCKS_ON_FILE;
use tablestack_protocol::locks::{FileLock, FindConflict, LockKind, LockLeaseId, LockRefusal};

/// Linux tells a mount that a `flock` has gone only after `close` has returned. So a request that must not block still
/// waits this long for another machine's lock, which may be on its way out.
const LINGER: Duration = Duration::from_millis(250);

enum Obstacle {
    Here(Lock),
    Elsewhere,
}

impl Entry {
    /// `/proc` shows whichever of the entry's two numbers Linux has heard last.
    fn is_mapped_by(&self, process: Thread) -> bool {
        process.may_share_map([self.number.0, self.identity.0])
    }
}

impl Volume {
    /// A lock that keeps `wanted` from being granted.
    pub async fn find_conflict(&self, entry: &Entry, wanted: Lock) -> Result<Option<FileLock>> {
        if let Some(obstacle) = self.locks.obstacle(entry.identity, &wanted).filter(|it| !it.is_leaving) {
            return Ok(Some(obstacle.range));
        }
        // Another machine's process number means nothing here, and a program might send it a signal.
        Ok(self.ask_for_conflict(entry, wanted, false).await?.map(|lock| FileLock { pid: 0, ..lock }))
    }

    /// Takes or changes a lock. A request that may block is named.
    pub async fn take_lock(
        self: &Arc<Self>,
        entry: &Arc<Entry>,
        mut wanted: Lock,
        blocks: Option<RequestId>,
    ) -> Result<()> {
        let (file, is_flock) = (entry.identity, wanted.range.kind == LockKind::Flock);
        if is_flock {
            // A `flock` belongs to the open file. In `exec 9>lock; flock 9`, its real holder is the shell.
            let id = self.file_id(entry);
            let sharers = wanted.holder.lineage().skip(1).take_while(|parent| parent.has_open(id));
            wanted.holder = sharers.last().unwrap_or(wanted.holder);
        }
        let mut may_linger = is_flock;
        loop {
            let changed = self.locks.changed.notified();
            let Some(obstacle) = self.try_lock(entry, wanted).await? else { return Ok(()) };
            if is_flock {
                // As on a local disk, the old lock goes first. Or two that both turn exclusive would wait for ever.
                self.unlock(entry, wanted).await?;
            }
            let freed = async {
                match obstacle {
                    Obstacle::Here(_) => std::future::pending().await,
                    Obstacle::Elsewhere => self.ask_for_conflict(entry, wanted, true).await,
                }
            };
            match (&obstacle, blocks) {
                (_, Some(request)) => {
                    let interruption = self.locks.begin_wait(request, file, wanted).ok_or(Errno::EDEADLK)?;
                    tokio::select! {
                        biased;
                        () = interruption.notified() => return Err(Errno::EINTR.into()),
                        () = changed => {}
                        freed = freed => drop(freed?),
                    }
                }
                (Obstacle::Here(lock), None) if lock.is_leaving => changed.await,
                (Obstacle::Elsewhere, None) if std::mem::take(&mut may_linger) => {
                    tokio::time::timeout(LINGER, freed).await.map_err(|_| Errno::EAGAIN)??;
                }
                (_, None) => return Err(Errno::EAGAIN.into()),
            }
        }
    }

    /// Gives up whatever this lock's owner holds of this lock's bytes.
    pub async fn unlock(self: &Arc<Self>, entry: &Arc<Entry>, lock: Lock) -> Result<()> {
        let is_touched = |held: &Lock| held.owner == lock.owner && held.range.overlaps(&lock.range);
        match self.locks.find(entry.identity, is_touched) {
            Some(_) => self.keep_only(entry, |held| lock.cut_from(held)).await,
            None => Ok(()),
        }
    }

    pub async fn drop_locks(
        self: &Arc<Self>,
        entry: &Arc<Entry>,
        goes: impl Fn(&Lock) -> bool,
    ) -> Result<()> {
        match self.locks.find(entry.identity, &goes) {
            Some(_) => {
                self.keep_only(entry, |held| held.iter().copied().filter(|it| !goes(it)).collect()).await
            }
            None => Ok(()),
        }
    }

    /// The other locks go at once on this machine, whatever fails. After an outage they stay in the cluster until their
    /// holder's changes have been saved.
    async fn keep_only(
        self: &Arc<Self>,
        entry: &Arc<Entry>,
        kept: impl Fn(&[Lock]) -> Vec<Lock>,
    ) -> Result<()> {
        let outcome = self.try_to_keep_only(entry, kept).await;
        if outcome.as_ref().is_err_and(|failure| failure.is_outage()) {
            let (volume, entry) = (self.clone(), entry.clone());
            tokio::spawn(async move {
                while volume.try_to_keep_only(&entry, <[Lock]>::to_vec).await.is_err_and(|it| it.is_outage())
                {
                    tokio::time::sleep(RETRY).await;
                }
            });
        }
        outcome
    }

    async fn try_to_keep_only(&self, entry: &Entry, kept: impl Fn(&[Lock]) -> Vec<Lock>) -> Result<()> {
        let changing = self.locks.change(entry.identity).await;
        let held = kept(&changing.record().held);
        let mapped = changing.record().mapped;
        let outcome = self.publish(&changing, entry, &held, mapped).await;
        changing.hold(held, mapped);
        outcome
    }

    async fn try_lock(&self, entry: &Entry, wanted: Lock) -> Result<Option<Obstacle>> {
        let changing = self.locks.change(entry.identity).await;
        if let Some(obstacle) = self.locks.obstacle(entry.identity, &wanted) {
            return Ok(Some(Obstacle::Here(obstacle)));
        }
        let before = changing.record().held.clone();
        let was_mapped = changing.record().mapped;
        // SQLite locks its `-shm` file before it maps it. Two machines that both got so far would block each other.
        let maps = || {
            self.openers.is_edited(entry)
                && (entry.last_path().as_str().ends_with("-shm") || entry.is_mapped_by(wanted.holder))
        };
        let mapped = was_mapped.or_else(|| maps().then_some(entry.number));
        // Another entry of the same file has other pages, so it cannot share the memory either.
        if mapped.is_some_and(|number| number != entry.number) || wanted.range.exclusive && !self.may_write {
            return Err(Errno::ENOLCK.into());
        }
        // An observer waits for writers, but has no right to hold them back. See `observers`.
        if !self.may_write && self.ask_for_conflict(entry, wanted, false).await?.is_some() {
            return Ok(Some(Obstacle::Elsewhere));
        }
        let wanted = Lock { taken_at: self.now(), ..wanted };
        let held = [wanted.cut_from(&before), vec![wanted]].concat();
        if held.len() > MAX_LOCKS_ON_FILE {
            return Err(Errno::ENOLCK.into());
        }
        match self.publish(&changing, entry, &held, mapped).await {
            Err(failure) if failure.is(LockRefusal::Conflict) => return Ok(Some(Obstacle::Elsewhere)),
            published => published?,
        }
        if let Err(failure) = self.show_newest(&changing, entry, wanted, mapped.is_some()).await {
            // If this fails too, the locks go with the next change, or expire with the lease.
            let _ = self.publish(&changing, entry, &before, was_mapped).await;
            changing.record().lease.take_if(|_| before.is_empty());
            return Err(failure);
        }
        changing.hold(held, mapped);
        Ok(None)
    }

    /// Makes the cluster's rows match `held`. Before a write lock goes, it saves what the holders have changed.
    async fn publish(
        &self,
        changing: &Changing<'_>,
        entry: &Entry,
        held: &[Lock],
        mapped: Option<INodeNo>,
    ) -> Result<()> {
        if !self.may_write {
            return Ok(());
        }
        let lease = changing.record().lease.clone();
        let lease = lease.unwrap_or_else(|| Lease::new(&self.client, entry.identity, &entry.last_path()));
        let old = lease.locks();
        let new = match (held.first(), mapped) {
            (Some(_), Some(_)) if old.iter().any(|lock| lock.kind == LockKind::Map) => old.clone(),
            (Some(lock), Some(_)) => vec![FileLock { pid: lock.range.pid, ..FileLock::whole(LockKind::Map) }],
            _ => held.iter().map(|lock| lock.range).collect(),
        };
        let lets_go = old.iter().any(|lock| lock.exclusive && !new.contains(lock)) || new.is_empty();
        let mut outcome = if lets_go { self.save_under(&lease, entry).await } else { Ok(()) };
        let is_outage = |outcome: &Result<()>| outcome.as_ref().is_err_and(|failure| failure.is_outage());
        if !is_outage(&outcome) && (new != old || lease.is_lost()) {
            outcome = lease.set(Some(new)).await.and(outcome);
        }
        let is_over = held.is_empty() && !is_outage(&outcome) || lease.locks().is_empty() && !lease.is_lost();
        changing.record().lease = (!is_over).then_some(lease);
        outcome
    }

    /// Tries to save every draft that a holder has changed.
    async fn save_under(&self, lease: &Lease, locked: &Entry) -> Result<()> {
        if self.openers.is_edited(locked) {
            self.drop_pages(locked).await?;
        }
        let mut numbers = self.drafts_under(lease, locked).await?;
        numbers.remove(&locked.number);
        // The locked file often tells of the others, so it comes last.
        self.save_drafts(numbers.into_iter().chain([locked.number]).collect()).await
    }

    /// The files that were changed under a lease, or by the holders of its write locks before they took those.
    async fn drafts_under(&self, lease: &Lease, locked: &Entry) -> Result<HashSet<INodeNo>> {
        let mut numbers = self.collect_mapped_pages(locked).await?;
        numbers.extend(lease.drafts.lock().iter());
        if lease.locks().iter().any(|lock| lock.exclusive) {
            numbers.extend(
                self.locks.holders(locked.identity).into_iter().flat_map(|it| self.drafts.written_by(it)),
            );
        }
        Ok(numbers)
    }

    /// Comes before these entries lose their name. Another machine can then lock a new file of that name, so for the
    /// holder's other files this is as good as an unlock.
    pub async fn save_under_locks_on(&self, entries: &[Arc<Entry>]) -> Result<()> {
        for locked in
            entries.iter().filter(|it| self.locks.find(it.identity, |it| it.range.exclusive).is_some())
        {
            let Some(lease) = self.locks.lease(locked.identity) else { continue };
            let mut numbers = self.drafts_under(&lease, locked).await?;
            numbers.retain(|number| entries.iter().all(|it| it.number != *number));
            match self.save_drafts(Vec::from_iter(numbers)).await {
                Err(failure) if failure.is_outage() => return Err(failure),
                // A refused draft's writer is told when it closes.
                _ => {}
            }
        }
        Ok(())
    }

    /// Brings what the holders have written through maps of other files into the drafts, and returns those files.
    pub async fn collect_mapped_pages(&self, locked: &Entry) -> Result<HashSet<INodeNo>> {
        let mut numbers = HashSet::new();
        for holder in self.locks.holders(locked.identity) {
            for other in self.edited_by(holder) {
                if other.number != locked.number && other.is_mapped_by(holder) {
                    // To drop a file's pages, Linux first writes those that were changed.
                    self.drop_pages(&other).await?;
                    numbers.insert(other.number);
                }
            }
        }
        Ok(numbers)
    }

    /// An outage comes first among the failures.
    async fn save_drafts(&self, numbers: Vec<INodeNo>) -> Result<()> {
        let mut outcome = Ok(());
        for number in numbers {
            let Ok(entry) = self.entries.lock().get(number) else { continue };
            if entry.has_changes_to_save() {
                match self.save(&entry, Occasion::Order(Thread::UNKNOWN)).await {
                    Err(failure) if failure.is_outage() => return Err(failure),
                    saved => outcome = outcome.and(saved),
                }
            }
            // A neighbour's save may have been the one that was refused.
            outcome = outcome.and(entry.require_not_failed());
        }
        outcome
    }

    async fn ask_for_conflict(&self, entry: &Entry, wanted: Lock, waits: bool) -> Result<Option<FileLock>> {
        let file = entry.identity;
        let id = self.locks.lease(file).map_or(LockLeaseId { file, lease: 0 }, |lease| lease.id);
        Ok(self.client.wait_for(file.maker(), FindConflict { id, lock: wanted.range, waits }).await?)
    }
}
