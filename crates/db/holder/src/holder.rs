//! A holder's state, and its guarded way to the disk.

use crate::chores::Chores;
use crate::crowds::Crowds;
use crate::disk::{Disk, Pending};
use crate::held::Held;
use crate::outgoing::Outgoing;
use crate::ranges::range_of;
use crate::tenure::Tenure;
use bytes::Bytes;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tablestack_driver::Driver;
use tablestack_wire::content::has_checksum;
use tablestack_wire::holders::{Identity, Owners};
use tablestack_wire::limits::{BLOCK_ALIGNMENT, BLOCK_BYTES};
use tablestack_wire::volumes::{Span, VolumeId};
use tablestack_wire::{HolderId, Name, PartitionId, Refusal};
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

/// A disk hangs once a read or a change has taken this long.
const HUNG_AFTER: Duration = Duration::from_secs(15);
/// A holder with less room than this says that it has none, so that writers do not come for a few bytes.
const LEAST_ROOM: u64 = 2 * BLOCK_BYTES as u64;
/// So does one that could not save a copy, for this long or until it has more room. The owner then chooses another.
const FULL_FOR: Duration = Duration::from_secs(60);

#[derive(Clone, Debug)]
pub struct Settings {
    pub identity: Identity,
    /// See [`Heartbeat::seat`](tablestack_wire::holders::Heartbeat::seat).
    pub seat: u64,
    /// Drawn at random, to tell this start from all others.
    pub incarnation: u64,
    pub name: Name,
    /// `host:port`
    pub address: Name,
    pub zone: Name,
    /// Its machine's own name.
    pub machine: Name,
    /// See [`Holder::host_id`](tablestack_wire::holders::Holder::host_id).
    pub host_id: u64,
    /// The holder leaves so many bytes of its disk free.
    pub reserve: u64,
    /// The pause between two passes of the scrub.
    pub scrub_rest: Duration,
    /// After so long a silence, other holders copy its volumes.
    pub dead_after: Duration,
}

pub struct Holder {
    pub(crate) id: HolderId,
    pub(crate) settings: Settings,
    pub(crate) disk: Arc<dyn Disk>,
    /// Every volume that has a file here, or is to get one.
    pub(crate) volumes: Mutex<BTreeMap<VolumeId, Arc<Held>>>,
    owners: Mutex<BTreeMap<PartitionId, Arc<Owner>>>,
    pub(crate) chores: Chores,
    pub(crate) crowds: Crowds,
    pub(crate) outgoing: Outgoing,
    /// It is there while the holder [runs](Holder::run).
    pub(crate) driver: Mutex<Option<Driver>>,
    /// The files that were there at the start, with their sizes, until the scrub takes the list.
    pub(crate) inherited: Mutex<Vec<(VolumeId, u64)>>,
    /// See [`unchecked_bytes`](Holder::unchecked_bytes).
    pub(crate) unchecked: AtomicU64,
    /// What it has copied from its peers.
    pub(crate) fetched_bytes: AtomicU64,
    reserve: AtomicU64,
    /// The room that blocks on their way to the disk will take.
    promised: AtomicU64,
    /// When it last had no room to mend a copy, and the free bytes that the disk showed then.
    refused: Mutex<Option<(Instant, u64)>>,
    /// When each read or change that is under way began, with a number that tells equal times apart.
    operations: Mutex<BTreeSet<(Instant, u64)>>,
    operations_begun: AtomicU64,
    /// Something has happened that the next heartbeat should tell at once.
    pub(crate) urgent: Notify,
    pub(crate) failure: Mutex<Option<io::Error>>,
    pub(crate) has_failed: watch::Sender<bool>,
    pub(crate) map_version: watch::Sender<u64>,
    pub(crate) tenure: watch::Sender<Tenure>,
    /// Whether the last heartbeat found the cluster closed for a restore.
    pub(crate) is_restoring: AtomicBool,
}

#[derive(Default)]
pub(crate) struct Owner {
    /// It is held from a question to the owner until its answer has been carried out.
    pub turn: tokio::sync::Mutex<()>,
    /// The owner may have something to say.
    pub news: Notify,
    /// A writer has made a file under the owner's name.
    pub new_file: Notify,
}

/// Calls a function when it is dropped.
pub(crate) struct Finally<F: FnMut()>(pub F);

impl<F: FnMut()> Drop for Finally<F> {
    fn drop(&mut self) {
        self.0()
    }
}

impl Holder {
    /// Lists the disk's files, and reads none of them.
    pub async fn open(disk: Arc<dyn Disk>, settings: Settings) -> io::Result<Arc<Holder>> {
        let files = disk.list().await?;
        Ok(Arc::new(Holder {
            id: settings.identity.holder(),
            volumes: Mutex::new(files.iter().map(|&(volume, _)| (volume, Held::sealed().into())).collect()),
            owners: Mutex::default(),
            chores: Chores::default(),
            crowds: Crowds::default(),
            outgoing: Outgoing::default(),
            driver: Mutex::default(),
            // The extra byte stands for the first reviews, which may name volumes of which there is no file.
            unchecked: (1 + files.iter().map(|(_, bytes)| bytes).sum::<u64>()).into(),
            inherited: files.into(),
            reserve: settings.reserve.into(),
            fetched_bytes: 0.into(),
            promised: 0.into(),
            refused: Mutex::default(),
            operations: Mutex::default(),
            operations_begun: 0.into(),
            urgent: Notify::new(),
            failure: Mutex::default(),
            has_failed: watch::Sender::new(false),
            map_version: watch::Sender::new(0),
            tenure: watch::Sender::new(Tenure::new(settings.incarnation)),
            is_restoring: false.into(),
            disk,
            settings,
        }))
    }

    /// What the holder has yet to read back since it started. It is above 0 until the holder has also told every owner
    /// what it lacks.
    pub fn unchecked_bytes(&self) -> u64 {
        self.unchecked.load(Relaxed)
    }

    /// Replaces [`Settings::reserve`]. A store needs more room as its checkpoints grow.
    pub fn set_reserve(&self, bytes: u64) {
        self.reserve.store(bytes, Relaxed);
    }

    /// The version of the cluster's map, as the heartbeats learn it. The map lists the revoked credentials.
    pub fn map_versions(&self) -> watch::Receiver<u64> {
        self.map_version.subscribe()
    }

    pub(crate) fn reserve(&self) -> u64 {
        self.reserve.load(Relaxed)
    }

    pub(crate) fn note_checked(&self, bytes: u64) {
        if bytes > 0 && self.unchecked.fetch_sub(bytes, Relaxed) == bytes {
            self.urgent.notify_one();
        }
    }

    pub(crate) fn held(&self, volume: VolumeId) -> Option<Arc<Held>> {
        self.volumes.lock().get(&volume).cloned()
    }

    pub(crate) fn held_or(&self, volume: VolumeId, new: impl FnOnce() -> Held) -> Arc<Held> {
        self.volumes.lock().entry(volume).or_insert_with(|| new().into()).clone()
    }

    pub(crate) fn note_news(&self, news: Owners) {
        self.owners
            .lock()
            .iter()
            .filter(|&(&id, _)| news.contains(id))
            .for_each(|(_, it)| it.news.notify_one());
    }

    pub(crate) fn owner(&self, owner: PartitionId) -> Arc<Owner> {
        self.owners.lock().entry(owner).or_default().clone()
    }

    pub fn disk_hangs(&self) -> bool {
        self.operations.lock().first().is_some_and(|(began, _)| began.elapsed() >= HUNG_AFTER)
    }

    async fn timed<T>(&self, operation: Pending<'_, T>) -> io::Result<T> {
        let entry = (Instant::now(), self.operations_begun.fetch_add(1, Relaxed));
        self.operations.lock().insert(entry);
        let _ended = Finally(|| _ = self.operations.lock().remove(&entry));
        operation.await
    }

    /// Reads a page that no cache has, and so returns only if the disk answers.
    pub(crate) async fn probe(&self) -> Result<(), Refusal> {
        let next = |after| self.volumes.lock().range((after, Unbounded)).next().map(|(&volume, _)| volume);
        let mut after = Unbounded;
        while let Some(volume) = next(after) {
            if let Some(part) = self.occupied(volume).await?.first() {
                let read = || self.disk.read(volume, part.start..part.start + 1);
                return self.look(volume, read).await.map(drop).ok_or(Refusal::Busy);
            }
            after = Excluded(volume);
        }
        Ok(())
    }

    /// How much more the holder would take, if its disk has so many bytes free.
    pub(crate) fn room_within(&self, free: u64) -> u64 {
        let is_full =
            |(at, then): (Instant, u64)| at.elapsed() < FULL_FOR && free < then.saturating_add(LEAST_ROOM);
        let room = free.saturating_sub(self.reserve());
        if room < LEAST_ROOM || self.refused.lock().is_some_and(is_full) { 0 } else { room }
    }

    pub(crate) async fn note_refusal(&self) {
        if let Ok(room) = self.disk.room().await {
            *self.refused.lock() = Some((Instant::now(), room.free));
            self.urgent.notify_one();
        }
    }

    /// A block's bytes, or `None` if the disk has others.
    pub(crate) async fn read_block(&self, volume: VolumeId, span: Span) -> Result<Option<Bytes>, Refusal> {
        // An error that says nothing of the bytes must not pass for a denial. They would be taken for lost.
        let bytes =
            self.look(volume, || self.disk.read(volume, range_of(span))).await.ok_or(Refusal::Mending)?;
        Ok(has_checksum(&bytes, span.checksum).then_some(bytes))
    }

    /// Reads from the disk, and judges a failure.
    pub(crate) async fn look<'a, T>(&self, volume: VolumeId, read: impl Fn() -> Pending<'a, T>) -> Option<T> {
        let is_shortage =
            |it: &io::Error| matches!(it.kind(), ErrorKind::ResourceBusy | ErrorKind::OutOfMemory);
        let outcome = match self.timed(read()).await {
            Err(error) if !is_shortage(&error) => self.timed(read()).await,
            outcome => outcome,
        };
        let error = match outcome {
            Ok(found) => return Some(found),
            Err(error) => error,
        };
        tracing::warn!("cannot read volume {volume}: {error}");
        if !is_shortage(&error) {
            self.fail(io::Error::new(error.kind(), format!("cannot read volume {volume}: {error}")));
        }
        None
    }

    fn fail(&self, error: io::Error) {
        self.failure.lock().get_or_insert(error);
        self.has_failed.send_replace(true);
    }

    /// Writes and syncs blocks, if that leaves the reserve free. The caller has the volume's turn.
    pub(crate) async fn save(&self, volume: VolumeId, blocks: Vec<(u32, Bytes)>) -> Result<(), Refusal> {
        let pages = |(_, bytes): &(u32, Bytes)| (bytes.len() as u64).next_multiple_of(BLOCK_ALIGNMENT.into());
        self.save_taking(blocks.iter().map(pages).sum(), volume, blocks).await
    }

    /// The same for blocks that take only so many `bytes` of new room.
    pub(crate) async fn save_taking(
        &self,
        bytes: u64,
        volume: VolumeId,
        blocks: Vec<(u32, Bytes)>,
    ) -> Result<(), Refusal> {
        let promised = self.promised.fetch_add(bytes, Relaxed) + bytes;
        let _withdrawn = Finally(|| _ = self.promised.fetch_sub(bytes, Relaxed));
        if bytes > 0
            && self.disk.room().await.is_ok_and(|room| room.free < self.reserve().saturating_add(promised))
        {
            return Err(self.full());
        }
        self.change(self.disk.save(volume, blocks)).await
    }

    /// Carries out a change to the disk, and judges its failure.
    pub(crate) async fn change(&self, change: Pending<'_, ()>) -> Result<(), Refusal> {
        match self.timed(change).await {
            // After a failed sync, a later one may seem to succeed.
            Ok(()) if *self.has_failed.borrow() => Err(Refusal::Busy),
            Ok(()) => Ok(()),
            Err(error) if error.kind() == ErrorKind::StorageFull => Err(self.full()),
            Err(error) if error.kind() == ErrorKind::ResourceBusy => {
                tracing::warn!("cannot change a volume: {error}");
                Err(Refusal::Busy)
            }
            Err(error) => {
                self.fail(error);
                Err(Refusal::Busy)
            }
        }
    }

    fn full(&self) -> Refusal {
        self.urgent.notify_one();
        let name = &self.settings.name;
        Refusal::Full(format!("{name} has too little free disk for more files; delete some, or add a holder"))
    }
}
