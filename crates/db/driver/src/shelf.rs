//! The open volumes of one writer, which all its uploads share.
//!
//! A writer has a *shelf* for each partition that it writes for. Blocks of many files go into the same volume, each at
//! the next free offset, and no offset is ever given out twice.

use crate::batches::Dock;
use crate::error::{Error, Result};
use crate::lock::lock;
use crate::sites::Sites;
use crate::task::Owned;
use bytes::Bytes;
use futures::future::Shared;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tablestack_wire::limits::{BLOCK_BYTES, TICK, UPLOAD_TICKS, VOLUME_BYTES};
use tablestack_wire::volumes::{Secret, Site, Span, VolumeId};
use tablestack_wire::{HolderId, PartitionId};
use tokio::sync::Notify;
use tokio::time::Instant;

/// An owner closes a volume, or abandons an upload, that has not been touched for this long.
const UNTOUCHED: Duration = TICK.saturating_mul(UPLOAD_TICKS as u32);
pub(crate) const TOUCH_EVERY: Duration = UNTOUCHED.checked_div(6).unwrap();
/// A volume gets no block if its owner has confirmed no touch for this long, since it may be about to close.
const UNCONFIRMED: Duration = TOUCH_EVERY.saturating_mul(4);
/// Another volume is opened when each has this many bytes on their way, or less room than this.
const BACKLOG_BYTES: usize = 8 * BLOCK_BYTES;
/// The most volumes of one shelf that take blocks.
const MAX_IN_USE: usize = 4;

/// An open volume. It stays open while anybody but its shelf refers to it.
pub(crate) struct Volume {
    pub id: VolumeId,
    pub secret: Secret,
    /// See [`OpenedVolume`](tablestack_wire::volumes::OpenedVolume) for both.
    pub holders: Vec<Site>,
    pub width: u8,
    /// The holders without which the volume would be less safe, as far as the writer knows.
    pub needed: Vec<HolderId>,
    /// Those of them that the owner could not do without, though the writer took them for down.
    pub last_resorts: Vec<HolderId>,
    pub unanswered_bytes: AtomicUsize,
}

/// The place of one batch that is on its way.
pub(crate) struct Allotment {
    pub volume: Arc<Volume>,
    pub offset: u32,
    len: usize,
}

impl Drop for Allotment {
    fn drop(&mut self) {
        self.volume.unanswered_bytes.fetch_sub(self.len, Relaxed);
    }
}

/// A writer's shelves. Their background work ends when this is dropped.
#[derive(Default)]
pub(crate) struct Shelves(pub Mutex<BTreeMap<PartitionId, Arc<Shelf>>>);

pub(crate) struct Shelf {
    pub stock: Arc<Stock>,
    /// The latest call of `OpenVolume`. All who need a volume wait for the same one.
    pub opening: Mutex<Option<Opening>>,
    pub dock: Dock<Block, Result<Batch, Arc<Error>>>,
    pub _keeper: Owned,
}

pub(crate) struct Block {
    pub bytes: Bytes,
    pub checksum: u32,
}

/// Blocks that all the holders of a volume have synced.
#[derive(Clone)]
pub(crate) struct Batch {
    pub volume: Arc<Volume>,
    pub spans: Arc<[Span]>,
}

pub(crate) type Opening = Shared<Owned<Result<(), Arc<Error>>>>;

/// The part of a shelf that its background work shares.
pub(crate) struct Stock {
    pub partition: PartitionId,
    pub entries: Mutex<Vec<Entry>>,
    pub is_opening: Mutex<bool>,
    pub restocked: Notify,
}

pub(crate) struct Entry {
    pub volume: Arc<Volume>,
    /// When the owner was asked for it, and told which holders were down.
    pub asked_at: Instant,
    /// The first offset that has not been given out.
    pub end: u32,
    pub used_at: Instant,
    /// When the latest touch that the owner has confirmed was sent.
    pub confirmed_at: Instant,
    /// It gets no further block.
    pub is_retired: bool,
}

impl Entry {
    fn room(&self) -> usize {
        (VOLUME_BYTES - self.end) as usize
    }

    fn backlog(&self) -> usize {
        self.volume.unanswered_bytes.load(Relaxed)
    }

    pub fn is_in_use(&self) -> bool {
        !self.is_retired && self.confirmed_at.elapsed() < UNCONFIRMED
    }
}

impl Shelves {
    /// Gives no further block to the present volumes of a partition, some of which have turned out to be closed.
    pub fn retire_all(&self, partition: PartitionId) {
        if let Some(shelf) = lock(&self.0).get(&partition) {
            lock(&shelf.stock.entries).iter_mut().for_each(|entry| entry.is_retired = true);
        }
    }
}

impl Shelf {
    pub fn retire(&self, volume: VolumeId) {
        let mut entries = lock(&self.stock.entries);
        entries
            .iter_mut()
            .filter(|entry| entry.volume.id == volume)
            .for_each(|entry| entry.is_retired = true);
    }
}

impl Stock {
    /// A place for `len` bytes, padding included, in the volume with the least backlog, if any has room.
    /// Also says whether another should be opened.
    pub fn allot(&self, sites: &Sites, len: usize) -> (Option<Allotment>, bool) {
        let mut entries = lock(&self.entries);
        for entry in entries.iter_mut().filter(|entry| !entry.is_retired) {
            let Volume { holders, needed, .. } = &*entry.volume;
            let is_shunned = |holder| {
                sites.is_shunned(holder) && !needed.contains(&holder)
                    || sites.down_since(holder).is_some_and(|since| since > entry.asked_at)
            };
            entry.is_retired = entry.room() < len || holders.iter().any(|site| is_shunned(site.holder));
        }
        // Among equals the oldest comes first, so that volumes fill one after another.
        let best = entries.iter_mut().filter(|entry| entry.is_in_use()).min_by_key(|entry| entry.backlog());
        let allotment = best.map(|entry| {
            let offset = entry.end;
            (entry.end, entry.used_at) = (offset + len as u32, Instant::now());
            entry.volume.unanswered_bytes.fetch_add(len, Relaxed);
            Allotment { volume: entry.volume.clone(), offset, len }
        });
        let in_use = || entries.iter().filter(|entry| entry.is_in_use());
        let is_strained = |entry: &Entry| entry.backlog() > BACKLOG_BYTES || entry.room() < BACKLOG_BYTES;
        (allotment, in_use().count() < MAX_IN_USE && in_use().all(is_strained))
    }
}
