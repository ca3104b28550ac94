//! The scrub reads every block now and then, so that rot is found while other copies are still good.
//!
//! Its first pass begins at once, since the disk may be an old one. The holder serves meanwhile: every read is checked
//! anyway, and reading terabytes first would take hours.

use crate::holder::Holder;
use crate::review::Standing;
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;
use tablestack_driver::{Driver, Result};
use tablestack_wire::volumes::VolumeId;
use tokio::time::{Instant, sleep, sleep_until};

/// In bytes a second.
const FIRST_RATE: f64 = (256 << 20) as f64;
const USUAL_RATE: f64 = (32 << 20) as f64;
/// The blocks that are read between two pauses.
const STRIDE: usize = 8;
/// The pause before the volumes of an owner that has not answered are tried again.
const RETRY: Duration = Duration::from_secs(1);

impl Holder {
    pub(crate) async fn keep_scrubbing(&self, driver: &Driver) {
        let mut left = mem::take(&mut *self.inherited.lock());
        // The newest are the likeliest to be torn, or to be missing from an old disk.
        left.sort_by_key(|(volume, _)| Reverse(volume.serial));
        loop {
            left = self.scrub_all(driver, left, FIRST_RATE).await;
            if left.is_empty() {
                break;
            }
            sleep(RETRY).await;
        }
        loop {
            sleep(self.settings.scrub_rest).await;
            let all = self.volumes.lock().keys().map(|&volume| (volume, 0)).collect();
            self.scrub_all(driver, all, USUAL_RATE).await;
        }
    }

    /// Each volume comes with its share of the unchecked bytes. Returns those that could not be checked.
    async fn scrub_all(
        &self,
        driver: &Driver,
        volumes: Vec<(VolumeId, u64)>,
        rate: f64,
    ) -> Vec<(VolumeId, u64)> {
        let (mut silent, mut left) = (BTreeSet::new(), Vec::new());
        for (volume, unchecked) in volumes {
            // A writer can invent a volume of a partition that does not exist.
            let is_ownerless = !driver.map().partitions.contains_key(&volume.owner) || volume.owner.0 == 0;
            if is_ownerless
                || !silent.contains(&volume.owner) && self.scrub(driver, volume, rate).await.is_ok()
            {
                self.note_checked(unchecked);
            } else {
                silent.insert(volume.owner);
                left.push((volume, unchecked));
            }
        }
        left
    }

    async fn scrub(&self, driver: &Driver, volume: VolumeId, rate: f64) -> Result<()> {
        let blocks = match self.look_up(driver, volume).await? {
            Standing::Closed { held, listing, .. } if !listing.is_whole => {
                // A copy that counts for nothing yet is checked as it is filled.
                let lost = BTreeSet::from_iter(held.state.lock().lost.iter().copied());
                listing.blocks.into_iter().filter(|span| !lost.is_empty() && !lost.contains(span)).collect()
            }
            Standing::Closed { listing, .. } => listing.blocks,
            Standing::Open { blocks, .. } => blocks,
            Standing::Elsewhere => Vec::new(),
        };
        for spans in blocks.chunks(STRIDE) {
            let (began, bytes) = (Instant::now(), spans.iter().map(|span| f64::from(span.len)).sum::<f64>());
            let failed = self.failing(volume, spans).await?;
            self.confess(driver, volume, &failed).await?;
            sleep_until(began + Duration::from_secs_f64(bytes / rate)).await;
        }
        Ok(())
    }
}
