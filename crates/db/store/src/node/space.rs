//! The disk for replicas that are being copied here.

use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};
use tablestack_wire::PartitionId;

/// A replica that did not fit is not tried again for this long.
const DECLINED_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Space {
    /// How many bytes each transfer has yet to write.
    promised: Mutex<BTreeMap<PartitionId, u64>>,
    declined_at: Mutex<BTreeMap<PartitionId, Instant>>,
}

impl Space {
    /// Promises a transfer `bytes` of what is `free`, in place of any earlier promise, if the others leave that much.
    pub fn promise(&self, partition: PartitionId, bytes: u64, free: u64) -> bool {
        let mut promised = self.promised.lock();
        promised.remove(&partition);
        let fits = promised.values().sum::<u64>() + bytes <= free;
        promised.extend(fits.then_some((partition, bytes)));
        fits
    }

    pub fn withdraw_promise(&self, partition: PartitionId) {
        self.promised.lock().remove(&partition);
    }

    pub fn decline(&self, partition: PartitionId) {
        self.declined_at.lock().insert(partition, Instant::now());
    }

    pub fn declined(&self) -> BTreeSet<PartitionId> {
        let mut declined_at = self.declined_at.lock();
        declined_at.retain(|_, at| at.elapsed() < DECLINED_FOR);
        declined_at.keys().copied().collect()
    }
}
