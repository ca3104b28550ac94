//! Reading blocks for a backup, and sending them to a holder for a restore.

use crate::backoff::Backoff;
use crate::directory::Route;
use crate::driver::Driver;
use crate::error::{Error, Result};
use crate::hedge::Unanswered;
use crate::sources::{Sources, cause_of};
use bytes::Bytes;
use tablestack_wire::backup::LocatePlace;
use tablestack_wire::frames::{Ask, BlockAt};
use tablestack_wire::volumes::{Located, Place, Secret, Site, VolumeId};
use tablestack_wire::{Refusal, ensure};
use tokio::time::{Instant, sleep};

impl Driver {
    /// Reads a block from where it was `located`, or from wherever its volume has moved. It is refused with
    /// [`NoBytes`](Refusal::NoBytes) if the block has been freed or lost.
    pub async fn read_place(&self, place: Place, located: &Located) -> Result<Bytes> {
        let (partition, started, mut backoff) = (place.volume.owner, Instant::now(), Backoff::default());
        let mut sources = Sources::located(self, place, located, false);
        loop {
            let misses = match sources.ask().await {
                Ok(bytes) => return Ok(bytes),
                Err(misses) => misses,
            };
            let located = self.read(partition, LocatePlace(place)).await?;
            let asked = std::mem::replace(&mut sources, Sources::located(self, place, &located, false));
            // A holder that has denied the block may have got it since, and have taken another's place.
            let has_moved = asked.addresses() != sources.addresses();
            let may_be_there = located.lost.is_empty() && !sources.are_denied(&misses);
            ensure(may_be_there || has_moved && !located.sites.is_empty(), Refusal::NoBytes)?;
            if started.elapsed() >= self.timeout() {
                return Err(Error::OutOfReach { partition, cause: cause_of(misses) });
            }
            sleep(backoff.next(self.random())).await;
        }
    }

    /// Returns once the holder has synced the blocks, which must be in order of offset. The restore's plan names this
    /// holder, so no other will do.
    pub async fn restore_blocks(&self, site: &Site, volume: VolumeId, blocks: &[BlockAt]) -> Result<()> {
        let (route, len) = (Route::to_holder(site), blocks.iter().map(|block| block.bytes.len()).sum());
        let (started, mut backoff) = (Instant::now(), Backoff::default());
        loop {
            let ask =
                Ask::Put { holder: site.holder, volume, secret: Secret::RESTORING, blocks: blocks.into() };
            let cause =
                match self.ask_while_moving(&route, &self.link(&route), ask, len, self.timeout()).await {
                    Ok(Ok(_)) => return Ok(()),
                    Ok(Err(refusal @ Refusal::Busy)) => format!("{}: {refusal}", site.address),
                    Ok(Err(refusal)) => return Err(refusal.into()),
                    Err(Unanswered::Broken(cause) | Unanswered::Silent(cause)) => cause,
                };
            if started.elapsed() >= self.timeout() {
                return Err(Error::OutOfReach { partition: volume.owner, cause });
            }
            sleep(backoff.next(self.random())).await;
        }
    }
}
