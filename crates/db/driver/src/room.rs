//! A writer's reservation of room on the holders.

use crate::driver::Driver;
use crate::error::{Error, Result};
use crate::shelf::TOUCH_EVERY;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tablestack_wire::content::ReserveRoom;
use tablestack_wire::{PartitionId, Refusal};
use tokio::sync::oneshot;
use tokio::time::timeout;

/// Uploads reserve no room up to this size, or up to this share of the holders' capacity. It takes very many of them to
/// fill the disks, and they would be too many for the map partition.
const SMALL_BYTES: u64 = 16 << 20;
const SMALL_SHARE: u64 = 1024;
/// No upload depends on the map partition. If that is silent for so long, the upload goes ahead without a reservation.
const PATIENCE: Duration = Duration::from_secs(2);

/// It is renewed until it is dropped.
pub(crate) struct Reservation {
    /// It is used up when the writer's count of saved bytes has reached this.
    pub end: u64,
    _is_wanted: oneshot::Sender<()>,
}

impl Driver {
    /// Reserves room for the next `bytes` that `saved` will count, if that is called for and can be had.
    pub(crate) async fn reserve(&self, bytes: u64, saved: &Arc<AtomicU64>) -> Result<Option<Reservation>> {
        let small = SMALL_BYTES.max(self.directory().sites.capacity_bytes / SMALL_SHARE);
        if bytes <= small || self.directory().is_down(PartitionId::MAP) {
            return Ok(None);
        }
        let (id, end) = (self.random(), saved.load(Relaxed).saturating_add(bytes));
        let driver = self.without_shelves().with_timeout(PATIENCE);
        match driver.call(PartitionId::MAP, ReserveRoom { id, bytes, left: bytes }).await {
            Ok(capacity_bytes) => self.directory().sites.capacity_bytes = capacity_bytes,
            Err(error @ Error::Refused(Refusal::Full(_) | Refusal::TooLarge(_))) => return Err(error),
            Err(_) => return Ok(None),
        }
        let ((_is_wanted, mut dropped), saved) = (oneshot::channel(), saved.clone());
        // The task outlives the reservation by one call, which gives the room back.
        tokio::spawn(async move {
            let mut left = bytes;
            while left > 0 {
                let is_dropped = timeout(TOUCH_EVERY, &mut dropped).await.is_ok();
                left = if is_dropped { 0 } else { end.saturating_sub(saved.load(Relaxed)) };
                let _ = driver.call(PartitionId::MAP, ReserveRoom { id, bytes, left }).await;
            }
        });
        Ok(Some(Reservation { end, _is_wanted }))
    }
}
