//! Saving large content ahead of the call that links it.
//!
//! The blocks go straight to [holders](crate::put). A short list of them can ride in the linking call, which then is the
//! only call that the content costs. Otherwise the content gets an *upload*, a row to which the owner adds blocks in
//! batches. Either way memory does not depend on the content's size.

use crate::calls::Envelope;
use crate::driver::Driver;
use crate::error::{Error, Result};
use crate::lock::lock;
use crate::put::Saved;
use crate::room::Reservation;
use crate::shelf::{TOUCH_EVERY, Volume};
use crate::task::Owned;
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, future};
use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;
use tablestack_wire::content::{BeginUpload, NewContent, TouchUploads};
use tablestack_wire::frames::Wait;
use tablestack_wire::limits::{BLOCK_BYTES, MAX_LISTED_BLOCKS, PAGE_ROWS};
use tablestack_wire::volumes::{NoteBlocks, VolumeId};
use tablestack_wire::{PartitionId, Refusal, UploadId};
use tokio::time::{Instant, sleep, timeout_at};

/// A volume that must move does not wait long for its writer. So saved blocks are noted after this long at most.
pub const NOTE_WITHIN: Duration = Duration::from_secs(20);
/// Uploads hold much of the holders' room from this share on.
const MUCH: f64 = 0.25;
/// How long uploads that hold much [wait for room](Uploads::waiting_for_room).
const ROOM_PATIENCE: Duration = Duration::from_secs(45);

static WRITERS: AtomicU64 = AtomicU64::new(0);

/// Content that one work partition will link. It is kept from being abandoned until this is dropped.
pub struct Uploads {
    driver: Driver,
    partition: PartitionId,
    /// Tells them from others at the [dock](crate::batches).
    writer: u64,
    /// Whether the caller links its content within [`NOTE_WITHIN`] or so.
    is_prompt: bool,
    listed: Mutex<Listed>,
    begun: Arc<Mutex<Vec<UploadId>>>,
    saved_bytes: Arc<AtomicU64>,
    reservation: Mutex<Option<Reservation>>,
    /// What [`expecting`](Self::expecting) has said, until room is reserved for that.
    expected_bytes: AtomicU64,
    /// If they wait for full holders: until how many bytes are saved they do so without end.
    patient_bytes: Option<u64>,
    toucher: OnceLock<Owned>,
}

/// Keeps open the volumes of the blocks that a linking call lists.
#[derive(Default)]
pub struct Listed(BTreeMap<VolumeId, Arc<Volume>>);

impl Uploads {
    /// For content that is linked as soon as it is saved.
    pub fn new(driver: &Driver, partition: PartitionId) -> Uploads {
        let (listed, begun, saved_bytes, reservation, expected_bytes, toucher) = Default::default();
        let (driver, patient_bytes) = (driver.clone(), None);
        Uploads {
            driver,
            partition,
            writer: WRITERS.fetch_add(1, Relaxed),
            is_prompt: true,
            listed,
            begun,
            saved_bytes,
            reservation,
            expected_bytes,
            patient_bytes,
            toucher,
        }
    }

    /// Lets any time pass before the link. Each content then costs two more calls.
    pub fn linked_later(self) -> Uploads {
        Uploads { is_prompt: false, ..self }
    }

    /// Reserves room for all the content at once, so that the uploads never wait for more while they hold some.
    pub fn expecting(self, bytes: u64) -> Uploads {
        Uploads { expected_bytes: bytes.into(), ..self }
    }

    /// Has the first `bytes`, and all that are reserved, wait for room however long that takes. Uploads that hold more and
    /// ask for yet more may have no end, and must in the end give up for there to be room. The less of the room they hold, the later that is.
    pub fn waiting_for_room(self, bytes: u64) -> Uploads {
        Uploads { patient_bytes: Some(bytes), ..self }
    }

    /// Saves `blocks`, all but the last of which have [`BLOCK_BYTES`], with up to `window` in flight.
    /// If `expected_size` is large, room is reserved first.
    pub async fn write(
        &self,
        blocks: impl Stream<Item = Result<Bytes>>,
        expected_size: Option<u64>,
        window: usize,
    ) -> Result<NewContent> {
        let (expected_size, mut upload) = (expected_size.unwrap_or(0), None);
        if self.reserved_bytes() < expected_size {
            let bytes = self.expected_bytes.swap(0, Relaxed).max(expected_size);
            if let Some(reservation) = self.reserve(bytes).await? {
                *lock(&self.reservation) = Some(reservation);
            }
        }
        let is_long = expected_size > (MAX_LISTED_BLOCKS * BLOCK_BYTES) as u64;
        if is_long {
            upload = Some(self.begin(expected_size.saturating_sub(self.reserved_bytes())).await?);
        }
        // Long content would push all else out, and then its own beginning.
        let stash = &self.driver.stash().filter(|_| !is_long);
        let save = |(number, bytes): (usize, Result<Bytes>)| async move {
            let bytes = bytes?;
            let saved = self.save(&bytes).await?;
            if let Some(stash) = stash {
                stash.keep(saved.placed.place, bytes);
            }
            Ok::<_, Error>((number as u64, saved))
        };
        let blocks = blocks.try_filter(|bytes| future::ready(!bytes.is_empty()));
        let mut saved = pin!(blocks.enumerate().map(save).buffer_unordered(window));
        let (mut size, mut unnoted, mut due_at) = (0, Vec::new(), Instant::now());
        loop {
            let next = match unnoted.is_empty() {
                true => Ok(saved.try_next().await),
                false => timeout_at(due_at, saved.try_next()).await,
            };
            if let Ok(next) = next {
                let Some((number, block)) = next? else { break };
                size += u64::from(block.placed.place.span.len);
                if unnoted.is_empty() {
                    due_at = Instant::now() + NOTE_WITHIN;
                }
                unnoted.push((number, block));
            }
            if unnoted.len() > MAX_LISTED_BLOCKS || Instant::now() >= due_at {
                self.note(&mut upload, &mut unnoted).await?;
            }
        }
        if size == 0 {
            return Ok(NewContent::Empty);
        }
        if upload.is_some() || !self.is_prompt {
            return Ok(NewContent::Uploaded { upload: self.note(&mut upload, &mut unnoted).await?, size });
        }
        unnoted.sort_unstable_by_key(|block| block.0);
        let mut listed = lock(&self.listed);
        let list = |(_, Saved { placed, volume }): (u64, Saved)| {
            listed.0.insert(volume.id, volume);
            placed
        };
        Ok(NewContent::Placed(unnoted.into_iter().map(list).collect()))
    }

    /// Hands over the care of the content that has been written so far, for a caller that links it in several calls.
    pub fn take_listed(&self) -> Listed {
        std::mem::take(&mut lock(&self.listed))
    }

    /// Even a writer that does not wait for room allows for the deletions that are under way.
    async fn reserve(&self, bytes: u64) -> Result<Option<Reservation>> {
        let began = Instant::now();
        loop {
            match self.with_room(|| self.driver.reserve(bytes, &self.saved_bytes)).await {
                Err(Error::Refused(Refusal::Full(_))) if began.elapsed() < self.driver.timeout() / 2 => {}
                outcome => return outcome,
            }
        }
    }

    /// What is left of the reservation.
    fn reserved_bytes(&self) -> u64 {
        lock(&self.reservation).as_ref().map_or(0, |it| it.end.saturating_sub(self.saved_bytes.load(Relaxed)))
    }

    async fn save(&self, bytes: &Bytes) -> Result<Saved> {
        let saved =
            self.with_room(|| self.driver.save_block(self.partition, self.writer, bytes.clone())).await?;
        self.saved_bytes.fetch_add(bytes.len() as u64, Relaxed);
        Ok(saved)
    }

    async fn begin(&self, size: u64) -> Result<UploadId> {
        let begin = || self.driver.call(self.partition, BeginUpload { size });
        let upload = self.with_room(begin).await?;
        lock(&self.begun).push(upload);
        let touch = || Owned::spawn(keep_touching(self.driver.clone(), self.partition, self.begun.clone()));
        self.toucher.get_or_init(touch);
        Ok(upload)
    }

    /// Adds blocks to the upload, which it begins if need be. Their volumes may then close.
    async fn note(&self, upload: &mut Option<UploadId>, blocks: &mut Vec<(u64, Saved)>) -> Result<UploadId> {
        let upload = match *upload {
            Some(upload) => upload,
            None => *upload.insert(self.begin(0).await?),
        };
        if !blocks.is_empty() {
            let call =
                NoteBlocks { upload, blocks: blocks.iter().map(|(at, it)| (*at, it.placed)).collect() };
            self.with_room(|| self.driver.call(self.partition, call.clone())).await?;
            blocks.clear();
        }
        Ok(upload)
    }

    /// Repeats a step for as long as these uploads wait for room. No step has an effect that anybody can see.
    async fn with_room<T, F: Future<Output = Result<T>>>(&self, step: impl Fn() -> F) -> Result<T> {
        let began = Instant::now();
        loop {
            match step().await {
                Err(Error::Refused(Refusal::Full(_))) if self.may_wait(began) => {}
                outcome => return outcome.map_err(Error::harmless),
            }
        }
    }

    fn may_wait(&self, since: Instant) -> bool {
        let (Some(patient_bytes), saved) = (self.patient_bytes, self.saved_bytes.load(Relaxed)) else {
            return false;
        };
        // Five minutes for a tenth of the room, and eight hours for a hundredth.
        let times = (MUCH * self.driver.directory().sites.capacity_bytes as f64 / saved as f64).max(1.0);
        saved < patient_bytes
            || self.reserved_bytes() > 0
            || since.elapsed().div_duration_f64(ROOM_PATIENCE) < times * times
    }
}

async fn keep_touching(driver: Driver, partition: PartitionId, begun: Arc<Mutex<Vec<UploadId>>>) {
    loop {
        sleep(TOUCH_EVERY).await;
        let uploads = lock(&begun).clone();
        for uploads in uploads.chunks(PAGE_ROWS) {
            // If it is too late, the call that links the upload will be told.
            let envelope = Envelope { can_wait: Wait::ForTick, ..Envelope::default() };
            let _ = driver.send(partition, TouchUploads { uploads: uploads.to_vec() }, envelope).await;
        }
    }
}
