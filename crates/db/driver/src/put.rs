//! Saving a [batch](crate::batches) of blocks on all the holders of a volume.
//!
//! A block counts as saved only when every holder of its volume has synced its part. So one holder that fails or lags cannot be
//! outvoted. Instead the writer shuns that holder, and sends the batch again, to a volume on others. The first copy is
//! never offered to the owner, and goes when its volume closes. If all the holders are slow, the writer waits.
//!
//! The owner takes a slow holder back if the volume would be less safe without it. A holder costs a copy only once it is
//! *down*: it has refused the writer, or has stood still for long though it was needed.

use crate::backoff::{Backoff, transfer_time};
use crate::batches::Sender;
use crate::directory::Route;
use crate::driver::Driver;
use crate::error::{Error, Result};
use crate::hedge::Unanswered;
use crate::shelf::{Allotment, Batch, Block, Volume};
use bytes::Bytes;
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use std::sync::Arc;
use std::time::Duration;
use tablestack_wire::frames::{Ask, BlockAt};
use tablestack_wire::limits::{BLOCK_ALIGNMENT, BLOCK_BYTES};
use tablestack_wire::planted::Bug;
use tablestack_wire::rates::Direction;
use tablestack_wire::stripes::{Cut, with_parts};
use tablestack_wire::volumes::{Place, Placed, Site, Span, VolumeId};
use tablestack_wire::{HolderId, PartitionId, Refusal, content};
use tokio::time::{Instant, sleep, timeout};

/// A holder is passed over if it stands still for this long after another has answered, or for longer if all
/// holders are [slow at present](Driver::patience). The time doubles with each try.
const LAG: Duration = Duration::from_millis(300);
/// The same where links are full, and TCP waits out its losses. To send blocks again would only fill them further.
const LAG_ON_FULL_LINK: Duration = Duration::from_millis(1_500);
/// The same for a holder without which the block would be less safe. It outlasts a process that stutters.
const LAG_OF_NEEDED: Duration = Duration::from_millis(1_200);
/// The same for such a holder while links are full, and for one that the owner could not do without at all.
const LAG_OF_LAST_RESORT: Duration = Duration::from_secs(3);
/// A holder that moves gets no further blocks once it has taken this many times as long as the others. Those that are on
/// their way are sent again, unless they only stand in a queue on a link that carries its frames briskly.
const SLOWER: u32 = 5;
/// A request that has stood still for this long is taken for lost, and repeated.
const LOST: Duration = Duration::from_secs(5);
/// The least time from one try to the next, if no better holders are to be had.
const REST: Duration = Duration::from_secs(1);
/// A [line](crate::line) judges its link by frames of about one block, so no request to another machine has more.
const REQUEST_BYTES: usize = BLOCK_BYTES + BLOCK_ALIGNMENT as usize;

/// A block that all its holders have synced. Its volume stays open until this is dropped.
pub(crate) struct Saved {
    pub placed: Placed,
    pub volume: Arc<Volume>,
}

/// Why a volume did not take a batch.
struct Failure {
    /// The holders to shun.
    culprits: Vec<HolderId>,
    /// They were only slow or still, and have refused nothing.
    have_lagged: bool,
    error: Error,
    /// All the holders have been silent for the whole timeout, so no time is left for another volume.
    is_final: bool,
    /// When the batch was last seen to be on its way, if some holder has answered.
    moved_at: Option<Instant>,
}

impl Failure {
    fn new(culprits: Vec<HolderId>, error: Error) -> Failure {
        Failure { culprits, have_lagged: false, error, is_final: false, moved_at: None }
    }
}

/// What one holder gets of a batch.
struct Share<'a> {
    site: &'a Site,
    file: VolumeId,
    blocks: Vec<BlockAt>,
}

impl Share<'_> {
    fn bytes(&self) -> usize {
        bytes_of(&self.blocks)
    }
}

/// A batch that some of its holders have synced.
struct Race<'a> {
    volume: &'a Volume,
    answered: &'a [&'a Share<'a>],
    started: Instant,
    /// When the last of them answered.
    since: Instant,
    lag: Duration,
}

impl Driver {
    /// Saves a block of at most [`BLOCK_BYTES`], for `partition` to link.
    pub(crate) async fn save_block(
        &self,
        partition: PartitionId,
        sender: Sender,
        bytes: Bytes,
    ) -> Result<Saved> {
        let (driver, len, checksum) = (self.clone(), bytes.len(), content::checksum(&bytes));
        let send = move |blocks: Vec<Block>| async move {
            driver.save_batch(partition, &blocks).await.map_err(Arc::new)
        };
        let (position, outcome) =
            self.shelf(partition).dock.join(sender, (Block { bytes, checksum }, len), send);
        let Batch { volume, spans } = outcome.await.map_err(|error| error.duplicate())?;
        let place = Place { volume: volume.id, span: spans[position] };
        Ok(Saved { placed: Placed { place, secret: volume.secret }, volume })
    }

    async fn save_batch(&self, partition: PartitionId, blocks: &[Block]) -> Result<Batch> {
        let padded = |block: &Block| (block.bytes.len() as u32).next_multiple_of(BLOCK_ALIGNMENT);
        let (shelf, len) = (self.shelf(partition), blocks.iter().map(padded).sum::<u32>());
        let (mut backoff, mut lag, mut failed_at) = (Backoff::default(), LAG, None);
        loop {
            let began = Instant::now();
            let allotment = shelf.allot(self, len as usize).await?;
            let Allotment { ref volume, offset: mut end, .. } = allotment;
            let spans = Arc::from_iter(blocks.iter().map(|block| {
                let span = Span { offset: end, len: block.bytes.len() as u32, checksum: block.checksum };
                end += padded(block);
                span
            }));
            let Err(Failure { culprits, have_lagged, error, is_final, moved_at }) =
                self.put_on_all(volume, &shares_of(volume, blocks, &spans), lag).await
            else {
                return Ok(Batch { volume: volume.clone(), spans });
            };
            shelf.retire(volume.id);
            for site in volume.holders.iter().filter(|site| culprits.contains(&site.holder)) {
                let was_down = self.directory().sites.was_down(site.holder);
                if !have_lagged || volume.needed.contains(&site.holder) || was_down {
                    self.directory().sites.shun(site.holder, true);
                } else {
                    self.shun_as_slow(site);
                }
            }
            let has_no_choice = culprits.iter().any(|holder| volume.last_resorts.contains(holder));
            drop(allotment);
            // On a thin link every try moves for long, and the holders' shares of the link are uneven. So the timeout
            // counts from the end of the first try, and leaves out the time in which later ones moved.
            let moved_for = moved_at.unwrap_or(began) - began;
            let failed_at = *failed_at.insert(failed_at.map_or_else(Instant::now, |at| at + moved_for));
            if error.is_barred() || is_final || failed_at.elapsed() >= self.timeout() {
                return Err(error);
            }
            lag = LAG_OF_LAST_RESORT.min(2 * lag);
            sleep(if has_no_choice {
                REST.saturating_sub(began.elapsed())
            } else {
                backoff.next(self.random())
            })
            .await;
        }
    }

    async fn put_on_all(&self, volume: &Volume, shares: &[Share<'_>], lag: Duration) -> Result<(), Failure> {
        let started = Instant::now();
        let put = |share| async move { (share, self.put_share(volume, share).await) };
        let mut answers: FuturesUnordered<_> = shares.iter().map(put).collect();
        let (mut awaited, mut answered, mut answered_at) = (Vec::from_iter(shares), Vec::new(), None);
        // It outlasts the connections, which forget their moves when they are replaced.
        let mut last_move = started;
        loop {
            match timeout(LAG / 3, answers.next()).await {
                Ok(None) => return Ok(()),
                Ok(Some(_)) if Bug::OfferBeforeLastAnswer.is_planted() => return Ok(()),
                Ok(Some((share, Ok(())))) => {
                    awaited.retain(|other| other.site.holder != share.site.holder);
                    answered.push(share);
                    answered_at = Some(Instant::now());
                    if awaited.len() == 1 {
                        self.directory().sites.note_usual(started.elapsed());
                    }
                }
                // The holder has restarted, or the volume has closed. Neither speaks against the holder.
                Ok(Some((_, Err(Failure { error: error @ Error::Refused(Refusal::UploadExpired), .. })))) => {
                    return Err(Failure::new(Vec::new(), error));
                }
                Ok(Some((_, Err(failure)))) => {
                    return Err(Failure { is_final: failure.is_final && answered_at.is_none(), ..failure });
                }
                Err(_) => {
                    let still_for = |site: &Site| {
                        self.moved_at(&Route::to_holder(site)).unwrap_or(started).max(started).elapsed()
                    };
                    // A store that only this client is cut from is reached by a tunnel, on the word of other stores.
                    if awaited.iter().any(|it| it.site.holder.store().is_some() && still_for(it.site) >= LAG)
                    {
                        self.survey(volume.id.owner);
                    }
                    if let [sole] = &volume.holders[..]
                        && volume.needed.is_empty()
                        && still_for(sole) >= LAG_OF_LAST_RESORT.max(self.patience(Duration::ZERO))
                    {
                        let error = out_of_reach(volume, format!("{} is slow or silent", sole.address));
                        return Err(Failure { have_lagged: true, ..Failure::new(vec![sole.holder], error) });
                    }
                    let Some(since) = answered_at else { continue };
                    let moves = awaited.iter().filter_map(|it| self.moved_at(&Route::to_holder(it.site)));
                    last_move = moves.fold(last_move.max(since), Instant::max);
                    let race = Race { volume, answered: &answered, started, since, lag };
                    let laggards = awaited.iter().filter(|share| self.gives_up_on(share, &race));
                    let laggards = Vec::from_iter(laggards.map(|share| share.site));
                    if let Some(first) = laggards.first() {
                        if awaited.len() > 1 {
                            self.directory().sites.note_usual(started.elapsed());
                        }
                        let error = out_of_reach(volume, format!("{} is slow or silent", first.address));
                        let culprits = laggards.iter().map(|site| site.holder).collect();
                        return Err(Failure {
                            moved_at: Some(last_move),
                            have_lagged: true,
                            ..Failure::new(culprits, error)
                        });
                    }
                }
            }
        }
    }

    /// Whether a batch is to be sent again, to other holders than this one. One that is only slower is shunned all the same.
    fn gives_up_on(&self, share: &Share, &Race { volume, answered, started, since, lag }: &Race) -> bool {
        let site = share.site;
        let (is_needed, is_local) = (volume.needed.contains(&site.holder), self.is_local(site));
        let (line, took) = (|site: &Site| self.line(&Route::to_holder(site)), since - started);
        let is_crowded = volume.holders.iter().filter_map(line).any(|it| it.is_crowded());
        let were_links_full = self.directory().sites.note_links(is_crowded);
        // On full links the other holders are late too, so one that lags behind them all needs no allowance for that.
        let is_as_large = |it: &&Share| it.bytes() * SLOWER as usize >= share.bytes();
        if !is_needed
            && answered.iter().any(|it| is_as_large(it) && !self.is_local(it.site))
            && since.elapsed() >= (if is_local { 4 * lag } else { 2 * lag }).max(self.patience(took) / 2)
            && self.lags(Direction::Sending, &site.address, started)
        {
            return true;
        }
        let lag = match lag.max(self.patience(took)) {
            lag if volume.last_resorts.contains(&site.holder) || is_needed && were_links_full => {
                lag.max(LAG_OF_LAST_RESORT)
            }
            lag if is_needed => lag.max(LAG_OF_NEEDED),
            lag if is_crowded => lag.max(LAG_ON_FULL_LINK),
            // Without its own holder, a writer sends a whole copy more, and readers fetch that.
            lag if is_local && !volume.holders.iter().all(|it| self.is_local(it)) => 2 * lag,
            lag => lag,
        };
        if self.moved_at(&Route::to_holder(site)).unwrap_or(since).max(since).elapsed() >= lag {
            return true;
        }
        // The way to the writer's own machine has no queue, and so is no measure for the others.
        // Nor is a holder whose share was far smaller.
        let is_measure = |it: &&Share| self.is_local(it.site) == is_local && is_as_large(it);
        if is_needed || !answered.iter().any(is_measure) || since.elapsed() < lag + took * (SLOWER - 1) {
            return false;
        }
        self.shun_as_slow(site);
        line(site).is_none_or(|line| line.is_slow() || !line.is_crowded())
    }

    fn shun_as_slow(&self, site: &Site) {
        let still_moves = self.moved_at(&Route::to_holder(site)).is_some_and(|at| at.elapsed() < LAG);
        let machine = self.machine();
        self.directory().sites.note_lag(&machine, site, still_moves);
    }

    async fn put_share(&self, volume: &Volume, share: &Share<'_>) -> Result<(), Failure> {
        let (mut requests, mut rest) = (Vec::new(), &share.blocks[..]);
        let most = if self.is_local(share.site) { usize::MAX } else { REQUEST_BYTES };
        while !rest.is_empty() {
            let fitting = (2..=rest.len()).take_while(|&count| bytes_of(&rest[..count]) <= most).last();
            let blocks;
            (blocks, rest) = rest.split_at(fitting.unwrap_or(1));
            requests.push(self.put_on(share.site, volume, share.file, blocks));
        }
        try_join_all(requests).await.map(drop)
    }

    /// Waits for one holder's answer. A repeat does no harm, so a request that may have been lost is repeated.
    async fn put_on(
        &self,
        site: &Site,
        volume: &Volume,
        file: VolumeId,
        blocks: &[BlockAt],
    ) -> Result<(), Failure> {
        let failure = |error, is_final| Failure { is_final, ..Failure::new(vec![site.holder], error) };
        let (route, len) = (Route::to_holder(site), bytes_of(blocks));
        let (started, mut silent_for, mut has_broken) = (Instant::now(), Duration::ZERO, false);
        let may_tunnel = || {
            volume.last_resorts.contains(&site.holder)
                && site.holder.store().is_some_and(|store| !self.directory().has_ended(store))
        };
        loop {
            let (link, blocks) = (self.link(&route), blocks.to_vec());
            let was_connected = link.heard_at().is_some();
            let ask = Ask::Put { holder: site.holder, volume: file, secret: volume.secret, blocks };
            let patience = (LOST + transfer_time(len)).max(silent_for).max(self.patience(Duration::ZERO));
            let patience = patience.min(self.timeout() - silent_for);
            let cause = match self.ask_while_moving(&route, &link, ask, len, patience).await {
                Ok(Ok(_)) => return Ok(()),
                Ok(Err(Refusal::WrongHolder)) => {
                    format!("the holder at {} has been replaced, or has yet to be admitted", site.address)
                }
                Ok(Err(refusal)) => return Err(failure(refusal.into(), false)),
                // An old connection that breaks says little about its holder.
                Err(Unanswered::Broken(_)) if was_connected && !std::mem::replace(&mut has_broken, true) => {
                    continue;
                }
                // A firewall refuses at once, and a tunnel opens only after some time of trying.
                Err(Unanswered::Broken(_)) if may_tunnel() && started.elapsed() < LAG_OF_LAST_RESORT => {
                    sleep(LAG).await;
                    continue;
                }
                Err(Unanswered::Broken(cause)) => cause,
                Err(Unanswered::Silent(cause)) => {
                    silent_for += patience;
                    if silent_for < self.timeout() {
                        continue;
                    }
                    cause
                }
            };
            return Err(failure(out_of_reach(volume, cause), silent_for >= self.timeout()));
        }
    }
}

fn out_of_reach(volume: &Volume, cause: String) -> Error {
    Error::OutOfReach { partition: volume.id.owner, cause }
}

fn shares_of<'a>(volume: &'a Volume, blocks: &[Block], spans: &[Span]) -> Vec<Share<'a>> {
    let share = |(part, site)| {
        let cut = |(block, &span): (&Block, _)| Cut::new(span, volume.width).to_send(part, &block.bytes);
        Share { site, file: volume.id.file(part), blocks: blocks.iter().zip(spans).filter_map(cut).collect() }
    };
    // A small block has fewer pieces than its volume.
    with_parts(volume.width, &volume.holders).map(share).filter(|it| !it.blocks.is_empty()).collect()
}

fn bytes_of(blocks: &[BlockAt]) -> usize {
    blocks.iter().map(|block| block.bytes.len() + block.tail.len()).sum()
}
