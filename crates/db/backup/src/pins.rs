//! Keeping the partitions from freeing the bytes that a backup has yet to copy.

use crate::context::Cluster;
use crate::error::{Error, Result};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tablestack_wire::PartitionId;
use tablestack_wire::backup::{Bounds, PinBytes, Pinned, UnpinBytes};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

const RENEW_EVERY: Duration = Duration::from_secs(5);
/// A pin that cannot be ended this soon is left to run out.
const UNPIN_WITHIN: Duration = Duration::from_secs(3);

/// The pins are renewed for as long as this lives.
pub struct Pins<'a> {
    cluster: &'a Cluster,
    backup: u64,
    held: Arc<Mutex<BTreeMap<PartitionId, Option<Bounds>>>>,
    _renewals: JoinSet<()>,
}

impl Pins<'_> {
    pub fn new(cluster: &Cluster) -> Pins<'_> {
        // SQL shows a number of 63 bits as it is.
        let (map, backup) = (cluster.driver.map(), cluster.driver.random() >> 1);
        let held = Arc::new(Mutex::new(BTreeMap::from_iter(map.partitions.keys().map(|&id| (id, None)))));
        let mut renewals = JoinSet::new();
        for &partition in map.partitions.keys() {
            let (driver, held) = (cluster.driver.clone(), held.clone());
            let renew = async move {
                loop {
                    sleep(RENEW_EVERY).await;
                    let Some(bounds) = held.lock().get(&partition).copied() else { return };
                    // A lapse matters only if bytes turn out to be missing, and is looked for then.
                    let _ = driver.call(partition, PinBytes { backup, bounds }).await;
                }
            };
            renewals.spawn_on(renew, &cluster.runtime);
        }
        Pins { cluster, backup, held, _renewals: renewals }
    }

    /// Pins all bytes of all partitions. A snapshot's epoch must be opened after this.
    pub fn take(&self) -> Result<BTreeMap<PartitionId, Pinned>> {
        let partitions = Vec::from_iter(self.held.lock().keys().copied());
        let pinned = self.cluster.wait(try_join_all(partitions.iter().map(|&id| self.pin(id))))?;
        Ok(partitions.into_iter().zip(pinned).collect())
    }

    async fn pin(&self, partition: PartitionId) -> Result<Pinned> {
        let bounds = self.held.lock().get(&partition).copied().flatten();
        let pinned = self.cluster.driver.call(partition, PinBytes { backup: self.backup, bounds }).await;
        Ok(pinned.map_err(tablestack_driver::Error::harmless)?)
    }

    /// From the next renewal on, the partition may free what was written after its snapshot.
    pub fn narrow(&self, partition: PartitionId, bounds: Bounds) {
        self.held.lock().insert(partition, Some(bounds));
    }

    /// Fails unless the pin has held ever since it was `taken`.
    pub async fn confirm(&self, partition: PartitionId, taken: Pinned) -> Result<()> {
        if self.pin(partition).await?.since == taken.since {
            Ok(())
        } else {
            Err(Error::PinLapsed(partition))
        }
    }

    pub fn end(&self, partitions: &[PartitionId]) {
        self.held.lock().retain(|partition, _| !partitions.contains(partition));
        let unpin = |&partition| self.cluster.driver.call(partition, UnpinBytes { backup: self.backup });
        let _ =
            self.cluster.wait(async { timeout(UNPIN_WITHIN, join_all(partitions.iter().map(unpin))).await });
    }
}

impl Drop for Pins<'_> {
    fn drop(&mut self) {
        let held = Vec::from_iter(self.held.lock().keys().copied());
        self.end(&held);
    }
}
