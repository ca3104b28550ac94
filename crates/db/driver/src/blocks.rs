//! Reading large content from its holders.
//!
//! The first block's place comes with the content, as a hint, so most files need no lookup. A block keeps its place for
//! life and is checked against its checksum, so a stale hint costs only time. The owner's rows have the last word: a
//! block is freed if they do not list it, and lost if the holders that they name have denied it.
//! A reader that reaches none of the holders asks a store to fetch the block for it.

use crate::backoff::Backoff;
use crate::driver::Driver;
use crate::error::{Error, Result};
use crate::sharers::Sharers;
use crate::sources::{Sources, cause_of};
use bytes::Bytes;
use futures::future::{Either, select};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tablestack_wire::content::Striped;
use tablestack_wire::limits::BLOCK_BYTES;
use tablestack_wire::volumes::{LocateBlocks, Located, Place};
use tablestack_wire::{PartitionId, Refusal, ensure};
use tokio::time::{Instant, sleep};

/// How many blocks are located in one read.
const LOCATE_BLOCKS: u32 = 1024;
/// Even a [hasty](Driver::hasty) reader gives holders that have ended this much longer to come back.
const RESTART: Duration = Duration::from_secs(2);
/// For this long after a read was given up, hasty readers do not wait out their timeouts to find the same.
const BLINDNESS: Duration = Duration::from_secs(30);
/// A reader has asked for about so many more blocks by the time that it hears of a [crowd](crate::sharers).
const FEWEST_SHARED_BLOCKS: u64 = 16;

/// Reads the blocks of large content, in any order and several at a time.
pub struct Blocks {
    driver: Driver,
    striped: Arc<Striped>,
    /// For each stripe, the page of its blocks that was located last.
    pages: Vec<Arc<tokio::sync::Mutex<Lookups>>>,
    sharers: Sharers,
}

#[derive(Default)]
struct Lookups {
    page: Option<Page>,
    /// When the last one gave up on the owner, and why. Those that were waiting for it give up too.
    outage: Option<(Instant, String)>,
}

struct Page {
    asked_at: Instant,
    located: Arc<Located>,
}

impl Blocks {
    pub fn new(driver: &Driver, striped: Arc<Striped>) -> Blocks {
        let pages = striped.stripes.iter().map(|_| Default::default()).collect();
        Blocks { driver: driver.clone(), striped, pages, sharers: Sharers::default() }
    }

    /// Refused with [`NoBytes`](Refusal::NoBytes) if the block has been freed or lost.
    pub async fn read(&self, number: u64) -> Result<Bytes> {
        let stripe = number.checked_rem(self.pages.len() as u64).ok_or(Refusal::NoBytes)? as usize;
        let started = Instant::now();
        match self.hinted(number) {
            Some(hinted) if hinted.is_alone() => self.read_beside_hint(stripe, hinted, started).await,
            hinted => self.read_from(stripe, number, hinted, started).await,
        }
    }

    /// A hint names no pieces. They are looked up as soon as the only holder that it names misses or is slow.
    async fn read_beside_hint(&self, stripe: usize, hinted: Sources<'_>, started: Instant) -> Result<Bytes> {
        let beside = async {
            hinted.in_doubt().await;
            Box::pin(self.read_from(stripe, 0, None, started)).await
        };
        match select(pin!(hinted.ask()), pin!(beside)).await {
            Either::Left((Ok(bytes), _)) => Ok(bytes),
            Either::Left((Err(_), beside)) => {
                hinted.doubt();
                beside.await
            }
            Either::Right((read, _)) => read,
        }
    }

    async fn read_from(
        &self,
        stripe: usize,
        number: u64,
        hinted: Option<Sources<'_>>,
        started: Instant,
    ) -> Result<Bytes> {
        let (mut backoff, mut timed_from) = (Backoff::default(), None);
        let mut sources = match hinted {
            Some(sources) => sources,
            None => self.locate(stripe, number, None).await?,
        };
        let upload = self.striped.upload;
        if let Some(bytes) = Box::pin(self.sharers.read(&self.driver, (upload, number), &sources)).await {
            return Ok(bytes);
        }
        loop {
            if sources.are_cut()
                && let Some(bytes) = sources.through_a_store(&[]).await
            {
                return Ok(bytes);
            }
            let misses = match sources.ask().await {
                Ok(bytes) => {
                    if number + FEWEST_SHARED_BLOCKS < self.striped.blocks() {
                        Box::pin(self.sharers.heed_crowd(&self.driver, upload, &sources)).await;
                    }
                    return Ok(bytes);
                }
                Err(misses) => misses,
            };
            // Only the first round's progress counts, or other reads could keep one that always fails alive.
            let moved_at = misses.iter().filter_map(|(_, it)| it.moved_at).max();
            let timed_from = *timed_from.get_or_insert(moved_at.unwrap_or(started));
            // The volume may have moved meanwhile, so the misses count only if a newer answer names the very same holders.
            let asked =
                std::mem::replace(&mut sources, self.locate(stripe, number, Some(Instant::now())).await?);
            if sources.addresses() != asked.addresses() {
                continue;
            }
            ensure(!sources.are_denied(&misses) && !sources.is_lost, Refusal::NoBytes)?;
            let have_ended = sources.have_ended(&misses);
            let is_hopeless =
                self.driver.is_impatient(timed_from + RESTART) && (have_ended || self.seems_blind());
            if is_hopeless || timed_from.elapsed() >= self.driver.timeout() {
                if !have_ended {
                    self.driver.directory().sites.missed_at = Some(Instant::now());
                }
                return Err(Error::OutOfReach {
                    partition: self.striped.stripes[stripe],
                    cause: cause_of(misses),
                });
            }
            if let Some(bytes) = sources.through_a_store(&misses).await {
                sources.note_cut(&misses);
                return Ok(bytes);
            }
            sleep(backoff.next(self.driver.random())).await;
        }
    }

    /// Whether this process has lately given a read up, and has had no block from another machine since.
    fn seems_blind(&self) -> bool {
        let missed_at = self.driver.directory().sites.missed_at.filter(|at| at.elapsed() < BLINDNESS);
        missed_at.is_some_and(|at| {
            !self.driver.with_traffic(|traffic, is_remote| traffic.has_received(at, is_remote))
        })
    }

    fn due_len(&self, number: u64) -> u64 {
        self.striped.size.saturating_sub(number.saturating_mul(BLOCK_BYTES as u64)).min(BLOCK_BYTES as u64)
    }

    /// The hint is passed over if it names a holder that this process has not heard of. The lookup then tells of that one.
    fn hinted(&self, number: u64) -> Option<Sources<'_>> {
        let hint = self.striped.hint.as_ref().filter(|_| number == 0)?;
        let sites = {
            let directory = self.driver.directory();
            hint.holders.iter().map(|&holder| directory.site(holder)).collect::<Option<_>>()?
        };
        (u64::from(hint.place.span.len) == self.due_len(0))
            .then(|| Sources::hinted(&self.driver, hint.place, sites))
    }

    /// Looks a block up in a page that was asked for `after` some time, or in any.
    async fn locate(&self, stripe: usize, number: u64, after: Option<Instant>) -> Result<Sources<'_>> {
        let (page, owner) = (self.pages[stripe].clone(), self.striped.stripes[stripe]);
        let locate = LocateBlocks { upload: self.striped.upload, from: number, limit: LOCATE_BLOCKS };
        let look_up = move |driver| look_up(driver, page, owner, locate, after);
        let (place, located) = self.driver.apart(look_up).await?;
        ensure(u64::from(place.span.len) == self.due_len(number), Refusal::NoBytes)?;
        Ok(Sources::located(&self.driver, place, &located, located.lost.contains(&number)))
    }
}

/// A block's place, and the page that lists it.
async fn look_up(
    driver: Driver,
    lookups: Arc<tokio::sync::Mutex<Lookups>>,
    owner: PartitionId,
    locate: LocateBlocks,
    after: Option<Instant>,
) -> Result<(Place, Arc<Located>)> {
    let number = locate.from;
    let find = move |Page { located, .. }: &Page| {
        let place = located.blocks[located.blocks.binary_search_by_key(&number, |row| row.0).ok()?].1;
        Some((place, located.clone()))
    };
    let began_at = Instant::now();
    let Lookups { page, outage } = &mut *lookups.lock().await;
    let is_fresh = |page: &&Page| after.is_none_or(|after| page.asked_at > after);
    if let Some(found) = page.as_ref().filter(is_fresh).and_then(find) {
        return Ok(found);
    }
    if let Some((_, cause)) = outage.as_ref().filter(|(at, _)| *at > began_at) {
        return Err(Error::Unavailable { partition: owner, cause: cause.clone() });
    }
    let asked_at = Instant::now();
    let located = driver.read(owner, locate).await.inspect_err(|error| match error {
        Error::Unavailable { cause, .. } => *outage = Some((Instant::now(), cause.clone())),
        error if error.is_unavailable() => *outage = Some((Instant::now(), error.to_string())),
        _ => {}
    })?;
    driver.directory().sites.learn(&located.sites);
    Ok(find(page.insert(Page { asked_at, located: located.into() })).ok_or(Refusal::NoBytes)?)
}
