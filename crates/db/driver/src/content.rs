//! Moving content to and from the blob logs.
//!
//! Small content rides in the [`Blob`] of the call that links it. Large content is sent ahead by
//! [`Uploads`], and read back by [`Blocks`]. Both work a block at a time, so memory does not depend on size.

use crate::calls::Envelope;
use crate::driver::Driver;
use crate::error::{Error, Result};
use crate::lock::lock;
use crate::task::Owned;
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use futures::{Stream, StreamExt, TryStreamExt};
use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tablestack_wire::cluster::PartitionKind;
use tablestack_wire::content::{
    BeginUpload, Extent, LocateBlocks, NewContent, PutBlock, Striped, TouchUploads,
};
use tablestack_wire::limits::{BLOCK_BYTES, CALL_BYTES, MAX_STRIPES, PAGE_ROWS, TICK, UPLOAD_TICKS};
use tablestack_wire::procedure::Call;
use tablestack_wire::{Misuse, PartitionId, Refusal, UploadId, content, ensure};
use tokio::time::Instant;

/// Each stripe costs every reader a lookup, so an upload gets one more only for this many more blocks.
const BLOCKS_A_STRIPE: u64 = 4;
/// An upload is touched this many times in the period after which it would be abandoned.
const TOUCHES: u32 = 6;
/// Uploads hold much of a disk from this share on.
const MUCH: f64 = 0.25;
/// How long uploads that hold much [wait for room](Uploads::waiting_for_room).
const ROOM_PATIENCE: Duration = Duration::from_secs(45);
/// How many blocks are located in one read.
const LOCATE_BLOCKS: u32 = 1024;

/// The bytes that go with one call.
#[derive(Debug, Default)]
pub struct Blob(Vec<u8>);

impl Blob {
    /// Adds `len` bytes, which `fill` writes in place.
    pub fn add_with(&mut self, len: usize, fill: impl FnOnce(&mut [u8])) -> NewContent {
        if len == 0 {
            return NewContent::Empty;
        }
        let offset = self.0.len();
        self.0.resize(offset + len, 0);
        fill(&mut self.0[offset..]);
        let checksum = content::checksum(&self.0[offset..]);
        NewContent::InBlob { offset: offset as u32, len: len as u32, checksum }
    }

    pub fn add(&mut self, bytes: &[u8]) -> NewContent {
        self.add_with(bytes.len(), |room| room.copy_from_slice(bytes))
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn into_bytes(self) -> Bytes {
        self.0.into()
    }
}

/// Uploads that one work partition will link. They are kept from being abandoned until this is dropped.
pub struct Uploads {
    driver: Driver,
    partition: PartitionId,
    begun: Arc<Mutex<Vec<UploadId>>>,
    saved_bytes: AtomicU64,
    /// If they wait for full stores: until how many bytes are saved they do so without end.
    patient_bytes: Option<u64>,
    _toucher: Owned,
}

impl Uploads {
    pub fn new(driver: &Driver, partition: PartitionId) -> Uploads {
        let begun = Arc::<Mutex<Vec<UploadId>>>::default();
        let toucher = Owned::spawn(keep_touching(driver.clone(), partition, begun.clone()));
        Uploads {
            driver: driver.clone(),
            partition,
            begun,
            saved_bytes: 0.into(),
            patient_bytes: None,
            _toucher: toucher,
        }
    }

    /// Has the first `bytes` wait for room, however long that takes. Uploads that hold more may themselves be what fills
    /// the stores, and must in the end give up for there to be room. The less of a disk they hold, the later that is.
    pub fn waiting_for_room(self, bytes: u64) -> Uploads {
        Uploads { patient_bytes: Some(bytes), ..self }
    }

    /// The call belongs to an upload that will put `share` bytes on that partition.
    async fn call<C: Call + Clone>(
        &self,
        partition: PartitionId,
        share: u64,
        call: C,
        blob: Bytes,
    ) -> Result<C::Output> {
        let began = Instant::now();
        loop {
            let outcome = self.driver.call_with(partition, call.clone(), blob.clone()).await;
            let is_full = matches!(outcome, Err(Error::Refused(Refusal::Full(_))));
            if !is_full || !Box::pin(self.may_wait(partition, share, began)).await {
                return outcome;
            }
        }
    }

    async fn may_wait(&self, partition: PartitionId, share: u64, since: Instant) -> bool {
        let (Some(patient_bytes), saved) = (self.patient_bytes, self.saved_bytes.load(Relaxed)) else {
            return false;
        };
        if saved < patient_bytes {
            return true;
        }
        let Some(disk) = self.smallest_disk(partition).await else { return true };
        // Five minutes for a tenth of the disk, and eight hours for a hundredth.
        let times = (MUCH * disk as f64 / saved as f64).max(1.0);
        share <= disk && since.elapsed().div_duration_f64(ROOM_PATIENCE) < times * times
    }

    /// Among the partition's replicas that answer.
    async fn smallest_disk(&self, partition: PartitionId) -> Option<u64> {
        let map = self.driver.map();
        let stores = map.partitions.get(&partition)?.replicas.iter().filter_map(|node| map.stores.get(node));
        let statuses = join_all(stores.map(|store| self.driver.status(&store.address))).await;
        statuses.into_iter().filter_map(|status| status.ok()?.disk_bytes).min()
    }

    /// Saves `blocks`, all but the last of which have [`BLOCK_BYTES`], with up to `window` in flight.
    /// `expected_size` only decides over how many partitions they are striped, and whether they could ever fit.
    pub async fn write(
        &self,
        blocks: impl Stream<Item = Result<Bytes>>,
        expected_size: Option<u64>,
        window: usize,
    ) -> Result<NewContent> {
        let stripes = &self.choose_stripes(expected_size).await?;
        let begin = BeginUpload { stripes: stripes.clone(), size: 0 };
        let upload = self.call(self.partition, 0, begin, Bytes::new()).await.map_err(Error::harmless)?;
        lock(&self.begun).push(upload);
        let share = expected_size.unwrap_or(0) / stripes.len() as u64;
        let unsafe_recoveries = &Mutex::new(BTreeMap::new());
        let put = |(block, bytes): (usize, Result<Bytes>)| async move {
            let bytes = bytes?;
            let (size, checksum) = (bytes.len() as u64, content::checksum(&bytes));
            let call = PutBlock { upload, block: block as u64, checksum };
            let (stripe, throttle) = (stripes[block % stripes.len()], self.driver.throttle());
            let _counted = throttle.unsaved.count(stripe, bytes.len());
            let now = self.call(stripe, share, call, bytes).await?;
            // The partition that will link the upload hears of a loss too, but perhaps only after the link.
            ensure(*lock(unsafe_recoveries).entry(stripe).or_insert(now) == now, Refusal::UploadExpired)?;
            throttle.saved(size as usize);
            self.saved_bytes.fetch_add(size, Relaxed);
            Ok::<_, Error>(size)
        };
        let saved = blocks.enumerate().map(put).buffer_unordered(window);
        let size =
            saved.try_fold(0, |sum, size| async move { Ok(sum + size) }).await.map_err(Error::harmless)?;
        Ok(NewContent::Uploaded { upload, size })
    }

    async fn choose_stripes(&self, expected_size: Option<u64>) -> Result<Vec<PartitionId>> {
        let mut bulk = self.driver.recent_map().await.fit_for_new_work(PartitionKind::Bulk);
        if bulk.is_empty() {
            return Err(Error::refused(Misuse::NoBulkPartition));
        }
        let first = self.driver.random() as usize % bulk.len();
        bulk.rotate_left(first);
        self.driver.throttle().unsaved.sort_least_first(&mut bulk);
        let worthwhile = expected_size.unwrap_or(u64::MAX).div_ceil(BLOCKS_A_STRIPE * BLOCK_BYTES as u64);
        bulk.truncate(worthwhile.clamp(1, MAX_STRIPES as u64) as usize);
        Ok(bulk)
    }
}

async fn keep_touching(driver: Driver, partition: PartitionId, begun: Arc<Mutex<Vec<UploadId>>>) {
    loop {
        tokio::time::sleep(TICK * UPLOAD_TICKS as u32 / TOUCHES).await;
        let uploads = lock(&begun).clone();
        for uploads in uploads.chunks(PAGE_ROWS) {
            // If it is too late, the call that links the upload will be told.
            let envelope = Envelope { can_wait: true, ..Envelope::default() };
            let _ = driver.send(partition, TouchUploads { uploads: uploads.to_vec() }, envelope).await;
        }
    }
}

/// Reads the blocks of large content, in any order and several at a time.
pub struct Blocks {
    driver: Driver,
    striped: Arc<Striped>,
    /// For each stripe, the page of its blocks that was located last.
    located: Vec<tokio::sync::Mutex<Vec<(u64, Extent)>>>,
}

impl Blocks {
    pub fn new(driver: &Driver, striped: Arc<Striped>) -> Blocks {
        let located = striped.stripes.iter().map(|_| Default::default()).collect();
        Blocks { driver: driver.clone(), striped, located }
    }

    /// Refused with [`NoBytes`](Refusal::NoBytes) if the block has been freed.
    pub async fn read(&self, block: u64) -> Result<Bytes> {
        let stripe = block.checked_rem(self.located.len() as u64).ok_or(Refusal::NoBytes)? as usize;
        let extent = self.locate(stripe, block).await?;
        let due = self.striped.size.saturating_sub(block * BLOCK_BYTES as u64).min(BLOCK_BYTES as u64);
        if u64::from(extent.len) != due {
            return Err(Refusal::NoBytes.into());
        }
        Ok(self.driver.fetch(self.striped.stripes[stripe], &[extent]).await?.swap_remove(0))
    }

    async fn locate(&self, stripe: usize, block: u64) -> Result<Extent> {
        let find =
            |page: &[(u64, Extent)]| Some(page[page.binary_search_by_key(&block, |row| row.0).ok()?].1);
        let mut page = self.located[stripe].lock().await;
        if find(&page).is_none() {
            let Striped { upload, linked_at, .. } = *self.striped;
            let locate = LocateBlocks { upload, linked_at, from: block, limit: LOCATE_BLOCKS };
            *page = self.driver.read(self.striped.stripes[stripe], locate).await?;
        }
        Ok(find(&page).ok_or(Refusal::NoBytes)?)
    }
}

impl Driver {
    /// The bytes of extents on any partitions, in the order given, in as few round trips as may be.
    pub async fn fetch_scattered(&self, wanted: &[(PartitionId, Extent)]) -> Result<Vec<Bytes>> {
        let mut positions = BTreeMap::<PartitionId, Vec<usize>>::new();
        for (position, (partition, _)) in wanted.iter().enumerate() {
            positions.entry(*partition).or_default().push(position);
        }
        let from_partition = |(&partition, positions): (&PartitionId, &Vec<usize>)| {
            self.fetch_in_batches(partition, positions.iter().map(|&position| wanted[position].1).collect())
        };
        let fetched = try_join_all(positions.iter().map(from_partition)).await?;
        let mut ordered = vec![Bytes::new(); wanted.len()];
        for (&position, bytes) in positions.values().flatten().zip(fetched.into_iter().flatten()) {
            ordered[position] = bytes;
        }
        Ok(ordered)
    }

    async fn fetch_in_batches(&self, partition: PartitionId, extents: Vec<Extent>) -> Result<Vec<Bytes>> {
        let mut fetched = Vec::with_capacity(extents.len());
        while fetched.len() < extents.len() {
            let rest = &extents[fetched.len()..];
            let count = batch_len(rest.iter().map(|extent| extent.len as usize));
            fetched.extend(self.fetch(partition, &rest[..count]).await?);
        }
        Ok(fetched)
    }
}

/// How many items of these sizes go in one call: as many as fit, and at least one if there is any.
pub fn batch_len(sizes: impl Iterator<Item = usize>) -> usize {
    let mut total = 0;
    let fits = |&(position, size): &(usize, usize)| {
        total += size;
        position == 0 || total <= CALL_BYTES
    };
    sizes.take(PAGE_ROWS).enumerate().take_while(fits).count()
}
