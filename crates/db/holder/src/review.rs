//! Asking the owners what to keep. This is the only place where a holder deletes anything.
//!
//! The holder carries out one answer of an owner in full before it asks that owner again. Otherwise an old "delete"
//! could be carried out after the holder had been given the same volume anew, and had reported it whole.

use crate::held::Held;
use crate::holder::Holder;
use crate::peers::{Peers, spans_of};
use crate::ranges;
use futures::future::join_all;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;
use tablestack_driver::{Driver, Result};
use tablestack_wire::holders::{Finding, Listing, ReportHoldings, Review, Reviewed, Verdict};
use tablestack_wire::limits::{PAGE_ROWS, REVIEW_FILES};
use tablestack_wire::planted::Bug;
use tablestack_wire::volumes::{Span, VolumeId};
use tablestack_wire::{PartitionId, Refusal};
use tokio::time::{Instant, sleep, sleep_until};

/// The files that one review lists, unless the holder is in a hurry.
const PAGE_FILES: usize = 128;
/// Two reviews of one owner are this far apart, unless the holder is in a hurry.
const SHORTEST_REST: Duration = Duration::from_secs(1);
/// A holder asks an owner again after this long, while some file has no verdict that is carried out in full. Otherwise it
/// waits for news, and asks just one of the owners unprompted in that time.
const REST: Duration = Duration::from_secs(6);

/// How long a file outlasts a restore that has taken back its volume.
const UNKNOWN_KEPT: Duration = Duration::from_secs(24 * 3600);

/// How far the holder has come with one owner.
#[derive(Default)]
struct Progress {
    revision: u64,
    /// Where the next page begins.
    serial: u64,
    /// How often the pages must yet come to their end before the holder may rest.
    hurried_passes: u8,
    has_seen_all: bool,
}

/// An owner's fresh word on one volume, which the holder has carried out.
pub enum Standing {
    /// With the blocks that this run of the holder has synced, and the owner has not freed.
    Open { number: u64, blocks: Vec<Span> },
    /// The listing has the spans that this file should have, which for a piece are not the blocks' own.
    Closed { held: Arc<Held>, listing: Listing, peers: Box<Peers> },
    /// This holder is not meant to have it.
    Elsewhere,
}

impl Standing {
    /// Whether this block should be here.
    pub fn lists(&self, span: Span) -> bool {
        match self {
            Standing::Open { blocks, .. } | Standing::Closed { listing: Listing { blocks, .. }, .. } => {
                blocks.contains(&span)
            }
            Standing::Elsewhere => false,
        }
    }
}

impl Holder {
    /// Reviews all the owners, for ever.
    pub(crate) async fn keep_reviewing(&self, driver: &Driver) {
        let owners = owners(driver);
        self.delete_ownerless(&owners).await;
        let first_pass = async |owner| {
            let mut progress = Progress { hurried_passes: 1, ..Progress::default() };
            self.review_until(driver, owner, &mut progress, |progress| progress.has_seen_all).await;
            progress
        };
        let awaited = AtomicUsize::new(owners.len());
        let follow = async |owner| {
            let mut progress = first_pass(owner).await;
            if awaited.fetch_sub(1, Ordering::Relaxed) == 1 {
                self.note_checked(1);
            }
            self.review_until(driver, owner, &mut progress, |_| false).await;
        };
        join_all(owners.iter().map(|&owner| follow(owner))).await;
    }

    /// Frees what the holder has been relieved of, before it leaves the cluster.
    pub(crate) async fn review_once_more(&self, driver: &Driver) {
        let pass = async |owner| {
            let mut progress = Progress { hurried_passes: 1, has_seen_all: true, ..Progress::default() };
            self.review_until(driver, owner, &mut progress, |progress| progress.hurried_passes == 0).await;
        };
        join_all(owners(driver).into_iter().map(pass)).await;
    }

    async fn review_until(
        &self,
        driver: &Driver,
        owner: PartitionId,
        progress: &mut Progress,
        is_done: fn(&Progress) -> bool,
    ) {
        let (signals, idle) = (self.owner(owner), REST * owners(driver).len().max(1) as u32);
        while !is_done(progress) {
            let longest = match self.review_page(driver, owner, progress).await {
                Ok(reviewed) if reviewed.has_more || progress.hurried_passes > 0 => continue,
                Ok(_) if is_done(progress) => return,
                Ok(_) if self.awaits_verdict(owner) => REST,
                Ok(_) => idle,
                Err(error) => {
                    tracing::debug!("cannot review the volumes of partition {owner}: {error}");
                    sleep(SHORTEST_REST / 4).await;
                    continue;
                }
            };
            // The jitter keeps the holders, and one holder's owners, out of step.
            let due = Instant::now() + longest.mul_f64(0.5 + (driver.random() % 256) as f64 / 512.0);
            sleep(SHORTEST_REST).await;
            tokio::select! {
                biased;
                () = signals.news.notified() => {}
                () = sleep_until(due) => {}
                () = async { signals.new_file.notified().await; sleep(REST).await } => {}
            }
        }
    }

    fn awaits_verdict(&self, owner: PartitionId) -> bool {
        let volumes = self.volumes.lock();
        let files = volumes.range(VolumeId { owner, serial: 0, lock: 0 }..);
        files.take_while(|(volume, _)| volume.owner == owner).any(|(_, held)| held.state.lock().revision == 0)
    }

    async fn review_page(
        &self,
        driver: &Driver,
        owner: PartitionId,
        progress: &mut Progress,
    ) -> Result<Reviewed> {
        let most = if progress.hurried_passes > 0 { REVIEW_FILES } else { PAGE_FILES };
        let (serials, mut files) = self.page(owner, progress.serial, most);
        if !progress.has_seen_all {
            // A lookup may have come first, and does not do all that the first review does.
            files.iter_mut().for_each(|(_, revision)| *revision = 0);
        }
        let review =
            Review { holder: self.id, life: self.life(), changed_after: progress.revision, serials, files };
        let reviewed = self.review(driver, owner, review, !progress.has_seen_all).await?;
        for (volume, verdict) in &reviewed.verdicts {
            if matches!(verdict, Verdict::Closed(listing) if listing.is_spare() || !listing.is_whole && !listing.is_leaving)
            {
                self.chores.add(*volume, None);
            }
        }
        if reviewed.missed_changes {
            // What this pass has already covered must be covered again.
            progress.hurried_passes = if progress.serial == 0 { 1 } else { 2 };
        }
        (progress.revision, progress.serial) = (reviewed.revision, reviewed.covered_below);
        if progress.serial == u64::MAX {
            (progress.serial, progress.has_seen_all) = (0, true);
            progress.hurried_passes = progress.hurried_passes.saturating_sub(1);
        }
        Ok(reviewed)
    }

    /// A range of serial numbers that begins at `from`, with all the files in it.
    fn page(&self, owner: PartitionId, from: u64, most: usize) -> (Range<u64>, Vec<(VolumeId, u64)>) {
        let volumes = self.volumes.lock();
        let files = volumes.range(VolumeId { owner, serial: from, lock: 0 }..);
        let files = files.take_while(|(volume, _)| volume.owner == owner);
        let end = files.clone().nth(most).map_or(u64::MAX, |(next, _)| next.serial.max(from + 1));
        let files = files.take(most).filter(|(volume, _)| volume.serial < end);
        (from..end, files.map(|(&volume, held)| (volume, held.state.lock().revision)).collect())
    }

    /// Reviews one volume, out of turn.
    pub(crate) async fn look_up(&self, driver: &Driver, volume: VolumeId) -> Result<Standing> {
        let serials = volume.serial..volume.serial.saturating_add(1);
        let review = Review {
            holder: self.id,
            life: self.life(),
            changed_after: u64::MAX,
            serials,
            files: vec![(volume, 0)],
        };
        // If the entry is replaced meanwhile, the old one is marked as deleted.
        let held = self.held(volume);
        let Reviewed { verdicts, sites, .. } = self.review(driver, volume.owner, review, false).await?;
        Ok(match (verdicts.into_iter().find(|(named, _)| *named == volume), held) {
            (Some((_, Verdict::Closed(listing))), Some(held)) => {
                let peers = Box::new(Peers::new(volume, &listing, &sites));
                Standing::Closed { held, listing: Listing { blocks: spans_of(&listing), ..listing }, peers }
            }
            (Some((_, Verdict::Open { number, freed, .. })), held) => {
                // A block's piece has only the offset in common with it.
                let freed = BTreeSet::from_iter(freed.iter().map(|span| span.offset));
                let synced = held.and_then(|held| held.with_writes(|writes| writes.synced()).ok());
                let blocks =
                    synced.into_iter().flatten().filter(|span| !freed.contains(&span.offset)).collect();
                Standing::Open { number, blocks }
            }
            _ => Standing::Elsewhere,
        })
    }

    /// Asks, carries out the verdicts, and reports what that has found.
    async fn review(
        &self,
        driver: &Driver,
        owner: PartitionId,
        review: Review,
        is_first: bool,
    ) -> Result<Reviewed> {
        let signals = self.owner(owner);
        let turn = signals.turn.lock().await;
        let reviewed = driver.read(owner, review).await?;
        let mut findings = Vec::new();
        for (volume, verdict) in &reviewed.verdicts {
            match self.carry_out(*volume, verdict, is_first).await {
                Ok(finding) => findings.extend(finding.map(|finding| (*volume, finding))),
                // The volume is left without a revision, so the verdict comes again with its page.
                Err(refusal) => tracing::warn!("cannot free the dead parts of volume {volume}: {refusal}"),
            }
        }
        drop(turn);
        for findings in findings.chunks(PAGE_ROWS) {
            self.report(driver, owner, findings.into()).await?;
        }
        Ok(reviewed)
    }

    pub(crate) async fn report(
        &self,
        driver: &Driver,
        owner: PartitionId,
        findings: Vec<(VolumeId, Finding)>,
    ) -> Result<()> {
        let lacking = findings.iter().filter(|(_, finding)| matches!(finding, Finding::Lacking { .. }));
        let lacking = Vec::from_iter(lacking.map(|&(volume, _)| volume));
        driver
            .call(owner, ReportHoldings { identity: self.settings.identity, life: self.life(), findings })
            .await?;
        lacking.into_iter().for_each(|volume| self.chores.add(volume, None));
        Ok(())
    }

    /// `is_first` says that the holder is comparing its disk with the rows for the first time since it started.
    async fn carry_out(
        &self,
        volume: VolumeId,
        verdict: &Verdict,
        is_first: bool,
    ) -> Result<Option<Finding>, Refusal> {
        let held = self.held(volume);
        let carried_out = held.as_ref().map(|held| held.state.lock().revision);
        if let Some(held) = &held {
            let mut state = held.state.lock();
            state.revision = 0;
            if *verdict != Verdict::Unknown {
                (state.is_unvouched, state.unknown_since) = (false, None);
            }
        }
        match (verdict, held) {
            (Verdict::Closed(listing), held) if listing.is_spare() => {
                match held.filter(|held| held.state.lock().shown_at.take() == Some(listing.revision)) {
                    Some(held) => self.delete(volume, &held).await.map(|()| None),
                    None => Ok(None),
                }
            }
            (Verdict::Closed(listing), _) => {
                // An earlier run may have reported that the copy lacks only what is lost.
                let doubt =
                    (is_first && !listing.is_whole).then_some(Finding::Lacking { number: listing.number });
                Ok(self.sweep(volume, listing).await?.or(doubt))
            }
            (Verdict::Open { revision, number, freed }, held) => {
                if let Some(held) = &held {
                    self.free_blocks(volume, held, freed).await?;
                }
                // An earlier run may have saved blocks that this disk has lost, and an open volume has no list to check
                // them by. The report has the owner close it.
                if is_first {
                    return Ok(Some(Finding::Lacking { number: *number }));
                }
                held.inspect(|held| held.state.lock().revision = *revision);
                Ok(None)
            }
            (Verdict::Delete, Some(held)) => self.delete(volume, &held).await.map(|()| None),
            (Verdict::Offer, Some(_)) => {
                Ok((!self.occupied(volume).await?.is_empty()).then_some(Finding::Offer))
            }
            (Verdict::Unknown, Some(held)) => self.on_unknown(volume, &held).await.map(|()| None),
            (Verdict::Wanted { revision, blocks }, Some(held)) => {
                if carried_out != Some(*revision) && self.failing(volume, blocks).await?.len() < blocks.len()
                {
                    return Ok(Some(Finding::Found));
                }
                held.state.lock().revision = *revision;
                Ok(None)
            }
            (Verdict::Delete | Verdict::Offer | Verdict::Unknown | Verdict::Wanted { .. }, None) => Ok(None),
        }
    }

    /// A writer learns a volume's name only once the owner has issued it. So a new file with an unknown name is invented.
    /// Any other is from a time that a restore has taken back, and the operator may yet think better of that.
    async fn on_unknown(&self, volume: VolumeId, held: &Held) -> Result<(), Refusal> {
        let is_due = {
            let mut state = held.state.lock();
            let warn = || {
                tracing::warn!(
                    "partition {} has never issued volume {volume}; keeping its file for a day",
                    volume.owner
                );
                Instant::now()
            };
            state.is_unvouched || state.unknown_since.get_or_insert_with(warn).elapsed() >= UNKNOWN_KEPT
        };
        if is_due && !self.is_restoring.load(Ordering::Relaxed) {
            self.delete(volume, held).await
        } else {
            Ok(())
        }
    }

    /// Deletes what writers have put under the names of partitions that own nothing, before the holder knew the map.
    async fn delete_ownerless(&self, owners: &[PartitionId]) {
        let all = self.volumes.lock().clone();
        for (&volume, held) in all.iter().filter(|(volume, _)| !owners.contains(&volume.owner)) {
            if !owners.is_empty() && held.state.lock().is_unvouched {
                let _ = self.delete(volume, held).await;
            }
        }
    }

    /// Frees all of a closed volume that no row covers, and looks for holes where rows are.
    async fn sweep(&self, volume: VolumeId, listing: &Listing) -> Result<Option<Finding>, Refusal> {
        let held = self.held_or(volume, Held::sealed);
        // A block that came after the sweep would never be freed. So the writer is shut out first.
        held.seal(Refusal::UploadExpired);
        let _turn = held.turn.lock().await;
        let (occupied, spans) = (self.occupied(volume).await?, spans_of(listing));
        self.punch(volume, ranges::uncovered(&spans, &occupied)).await?;
        if listing.is_whole && spans.iter().any(|&span| ranges::is_absent(span, &occupied)) {
            tracing::warn!("blocks of volume {volume} are missing here");
            return Ok(Some(Finding::Lacking { number: listing.number }));
        }
        // A copy that is not whole stays under review, until the owner has heard that it is.
        held.state.lock().revision = if listing.is_whole { listing.revision } else { 0 };
        Ok(None)
    }

    async fn free_blocks(&self, volume: VolumeId, held: &Held, freed: &[Span]) -> Result<(), Refusal> {
        if freed.is_empty() {
            return Ok(());
        }
        let _turn = held.turn.lock().await;
        self.punch(volume, ranges::under(freed, &self.occupied(volume).await?)).await
    }

    async fn delete(&self, volume: VolumeId, held: &Held) -> Result<(), Refusal> {
        held.seal(Refusal::UploadExpired);
        let _turn = held.turn.lock().await;
        self.change(self.disk.delete(volume)).await?;
        held.state.lock().is_deleted = true;
        self.volumes.lock().remove(&volume);
        Ok(())
    }

    async fn punch(&self, volume: VolumeId, ranges: Vec<Range<u32>>) -> Result<(), Refusal> {
        if ranges.is_empty() || Bug::SkipPunch.is_planted() {
            Ok(())
        } else {
            self.change(self.disk.punch(volume, ranges)).await
        }
    }

    pub(crate) async fn occupied(&self, volume: VolumeId) -> Result<Vec<Range<u32>>, Refusal> {
        self.look(volume, || self.disk.occupied(volume)).await.ok_or(Refusal::Busy)
    }
}

fn owners(driver: &Driver) -> Vec<PartitionId> {
    driver.map().partitions.keys().copied().filter(|&id| id != PartitionId::MAP).collect()
}
