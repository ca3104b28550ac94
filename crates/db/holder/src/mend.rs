//! Making a copy whole. The same steps serve a new holding, an old disk and a rotten block.
//!
//! The holder checks the bytes that it has, fetches the others from its peers, syncs, and reports. Blocks are freed
//! meanwhile, on this disk and on the peers'. So the holder reads the owner's list again before it calls a block missing.

use crate::chores::{Chore, Filling};
use crate::held::Held;
use crate::holder::Holder;
use crate::peers::{Miss, Peers};
use crate::ranges::{is_absent, unoccupied_bytes};
use crate::review::Standing;
use bytes::Bytes;
use futures::future::join_all;
use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::Duration;
use tablestack_driver::{Driver, Result};
use tablestack_wire::cluster::Health;
use tablestack_wire::holders::{Finding, Listing};
use tablestack_wire::planted::Bug;
use tablestack_wire::volumes::{Site, Span, VolumeId};
use tablestack_wire::{Refusal, ensure};
use tokio::time::Instant;

/// The volumes that are mended at once.
const MENDERS: usize = 4;
/// The blocks of one volume that are fetched at once, and share a sync.
const FETCHED_TOGETHER: usize = 8;
/// A holder that has saved nothing of a volume for this long has the owner look for another.
const STUCK_AFTER: Duration = Duration::from_secs(10);

impl Holder {
    pub(crate) async fn keep_mending(&self, driver: &Driver) {
        let mender = async || {
            loop {
                let (volume, mut chore) = self.chores.begin().await;
                let outcome = self.mend(driver, volume, &mut chore).await;
                let outcome =
                    outcome.inspect_err(|error| tracing::debug!("cannot mend volume {volume}: {error}"));
                self.chores.end(volume, (!outcome.unwrap_or(false)).then_some(chore));
            }
        };
        join_all((0..MENDERS).map(|_| mender())).await;
    }

    /// Returns whether there is nothing left to do.
    async fn mend(&self, driver: &Driver, volume: VolumeId, chore: &mut Chore) -> Result<bool> {
        match self.look_up(driver, volume).await? {
            Standing::Elsewhere => Ok(true),
            Standing::Open { blocks, .. } => {
                let (known, others): (Vec<_>, _) = chore.suspects.iter().partition(|it| blocks.contains(it));
                self.confess(driver, volume, &self.failing(volume, &known).await?).await?;
                // They wait for the closed volume's list.
                chore.suspects = others;
                Ok(chore.suspects.is_empty())
            }
            Standing::Closed { listing, .. } if listing.is_whole => {
                let suspects =
                    Vec::from_iter(chore.suspects.iter().copied().filter(|&it| lists(&listing, it)));
                let damaged = self.failing(volume, &suspects).await?;
                self.confess(driver, volume, &damaged).await.map(|()| true)
            }
            Standing::Closed { held, listing, peers } if listing.is_spare() => {
                self.give_up(driver, volume, &held, &listing, &peers).await
            }
            Standing::Closed { listing, .. } if listing.is_leaving => Ok(true),
            Standing::Closed { held, listing, peers } => {
                let outcome = self.fill(driver, volume, &held, &listing, &peers, chore).await;
                if let Some(filling) = chore.filling.as_mut().filter(|_| !matches!(outcome, Ok(true))) {
                    self.report_if_stuck(driver, volume, filling).await?;
                }
                outcome
            }
        }
    }

    /// The cause does not matter. The holder goes on trying, and the copy that is whole first stays.
    async fn report_if_stuck(&self, driver: &Driver, volume: VolumeId, filling: &mut Filling) -> Result<()> {
        let lacks_only_lost = filling.reported_lost > 0 && filling.reported_lost == filling.missing.len();
        if filling.moved_at.elapsed() >= STUCK_AFTER && !lacks_only_lost && driver.map().format().has::<15>()
        {
            self.report(driver, volume.owner, vec![(volume, Finding::Stuck { number: filling.number })])
                .await?;
            filling.moved_at = Instant::now();
        }
        Ok(())
    }

    /// Has a spare copy deleted, if the peers show every block. One that denies a block has its own copy looked into.
    async fn give_up(
        &self,
        driver: &Driver,
        volume: VolumeId,
        held: &Held,
        listing: &Listing,
        peers: &Peers,
    ) -> Result<bool> {
        held.seal(Refusal::UploadExpired);
        let occupied = self.occupied(volume).await?;
        let here = Vec::from_iter(listing.blocks.iter().copied().filter(|&span| !is_absent(span, &occupied)));
        for spans in here.chunks(FETCHED_TOGETHER) {
            if join_all(spans.iter().map(|&span| peers.fetch(driver, span))).await.iter().any(Result::is_err)
            {
                return Ok(false);
            }
        }
        self.count(&here);
        held.state.lock().shown_at = Some(listing.revision);
        Ok(matches!(self.look_up(driver, volume).await?, Standing::Elsewhere))
    }

    /// Commands take this for progress, so it comes only once the blocks have been of use.
    fn count(&self, spans: &[Span]) {
        self.fetched_bytes.fetch_add(spans.iter().map(|span| u64::from(span.len)).sum(), Ordering::Relaxed);
    }

    /// A copy that nobody can fetch must not take the place of one that can be.
    async fn is_within_reach(&self, driver: &Driver, volume: VolumeId) -> bool {
        let (address, machine) = (self.settings.address.clone(), self.settings.machine.clone());
        let site = Site { holder: self.id, address, machine, health: Health::Up };
        let is_reached = self.id.store().is_some() || driver.is_reached_by(volume.owner, &site).await;
        if !is_reached {
            tracing::warn!(
                "the copy of volume {volume} does not count until the stores reach {}",
                site.address
            );
        }
        is_reached
    }

    /// Those of some blocks that this disk does not have intact.
    pub(crate) async fn failing(&self, volume: VolumeId, spans: &[Span]) -> Result<Vec<Span>, Refusal> {
        let (occupied, mut failing) = (self.occupied(volume).await?, Vec::new());
        for &span in spans {
            if is_absent(span, &occupied) || self.read_block(volume, span).await?.is_none() {
                failing.push(span);
            }
        }
        Ok(failing)
    }

    /// Tells the owner that a copy is not whole, unless all the blocks that have failed have been freed.
    pub(crate) async fn confess(&self, driver: &Driver, volume: VolumeId, failed: &[Span]) -> Result<()> {
        if !failed.is_empty()
            && let standing = self.look_up(driver, volume).await?
            && let Standing::Open { number, .. } | Standing::Closed { listing: Listing { number, .. }, .. } =
                standing
            && failed.iter().any(|&span| standing.lists(span))
        {
            tracing::error!(
                "blocks of volume {volume} are damaged here; fetching them from its other holders"
            );
            self.report(driver, volume.owner, vec![(volume, Finding::Lacking { number })]).await?;
        }
        Ok(())
    }

    async fn fill(
        &self,
        driver: &Driver,
        volume: VolumeId,
        held: &Held,
        listing: &Listing,
        peers: &Peers,
        chore: &mut Chore,
    ) -> Result<bool> {
        let number = listing.number;
        // A new number may follow a deletion here, or an unsafe recovery that has brought freed blocks back.
        let filling = match &mut chore.filling {
            Some(filling) if filling.number == number => filling,
            stale => {
                let blocks = if Bug::VouchUnchecked.is_planted() { &[][..] } else { &listing.blocks };
                let missing = self.failing(volume, blocks).await?;
                stale.insert(Filling { number, missing, reported_lost: 0, moved_at: Instant::now() })
            }
        };
        chore.suspects.retain(|span| lists(listing, *span) && !filling.missing.contains(span));
        filling.missing.extend(self.failing(volume, &chore.suspects).await?);
        chore.suspects.clear();
        filling.missing.retain(|&span| lists(listing, span));

        let (wanted, mut denied) = (filling.missing.clone(), BTreeSet::new());
        for spans in wanted.chunks(FETCHED_TOGETHER) {
            let fetches = spans.iter().map(|&span| peers.fetch(driver, span));
            let mut blocks = Vec::new();
            for (&span, fetched) in spans.iter().zip(join_all(fetches).await) {
                match fetched {
                    Ok(bytes) => blocks.push((span, bytes)),
                    Err(Miss::Denied) => drop(denied.insert(span)),
                    Err(Miss::Unanswered) => {}
                }
            }
            if !blocks.is_empty() {
                let saved = Vec::from_iter(blocks.iter().map(|&(span, _)| span));
                self.restore(volume, held, blocks).await?;
                self.count(&saved);
                filling.missing.retain(|span| !saved.contains(span));
                filling.moved_at = Instant::now();
            }
        }
        if !wanted.is_empty() {
            // This also frees any block that was fetched after it had died.
            match self.look_up(driver, volume).await? {
                Standing::Closed { listing: now, .. }
                    if now.number == number
                        && (&now.peers, &now.stripe) == (&listing.peers, &listing.stripe) =>
                {
                    filling.missing.retain(|&span| lists(&now, span));
                }
                _ => return Ok(false),
            }
        }

        let lost = filling.missing.len();
        if !filling.missing.iter().all(|span| denied.contains(span))
            || lost > 0 && lost == filling.reported_lost
            || !self.is_within_reach(driver, volume).await
        {
            return Ok(false);
        }
        // What an earlier run wrote can be read back although it was never synced.
        self.restore(volume, held, Vec::new()).await?;
        let finding = match lost {
            0 => Finding::Whole { number },
            _ => {
                tracing::error!("{lost} blocks of volume {volume} are damaged, and no holder has them");
                Finding::Lost { number, offsets: filling.missing.iter().map(|span| span.offset).collect() }
            }
        };
        self.report(driver, volume.owner, vec![(volume, finding)]).await?;
        filling.reported_lost = lost;
        held.state.lock().lost.clone_from(&filling.missing);
        // A lost block may yet turn up, on a disk that was only unplugged.
        Ok(lost == 0)
    }

    async fn restore(
        &self,
        volume: VolumeId,
        held: &Held,
        blocks: Vec<(Span, Bytes)>,
    ) -> Result<(), Refusal> {
        let _turn = held.turn.lock().await;
        ensure(!held.state.lock().is_deleted, Refusal::NoBytes)?;
        let occupied = self.occupied(volume).await?;
        let new_bytes = blocks.iter().map(|&(span, _)| unoccupied_bytes(span, &occupied)).sum();
        let blocks = blocks.into_iter().map(|(span, bytes)| (span.offset, bytes)).collect();
        let saved = self.save_taking(new_bytes, volume, blocks).await;
        if matches!(saved, Err(Refusal::Full(_))) {
            self.note_refusal().await;
        }
        saved
    }
}

fn lists(listing: &Listing, span: Span) -> bool {
    let found = listing.blocks.binary_search_by_key(&span.offset, |block| block.offset);
    found.is_ok_and(|position| listing.blocks[position] == span)
}
