//! Reading large content from its holders.
//!
//! The first block's place comes with the content, as a hint, so most files need no lookup. A block keeps its place for
//! life and is checked against its checksum, so a stale hint costs only time. The owner's rows have the last word: a
//! block is freed if they do not list it, and lost if every holder that they name has denied it.
//! A reader that reaches none of the holders asks a store to fetch the block for it.

use crate::backoff::Backoff;
use crate::directory::Route;
use crate::driver::Driver;
use crate::error::{Error, Result};
use crate::hedge::{Miss, Misses, Wanted};
use bytes::Bytes;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tablestack_wire::cluster::Health;
use tablestack_wire::content::{Striped, has_checksum};
use tablestack_wire::frames::Ask;
use tablestack_wire::limits::BLOCK_BYTES;
use tablestack_wire::volumes::{GetSites, LocateBlocks, Located, Place, Site, Span};
use tablestack_wire::{HolderId, PartitionId, Refusal, ensure};
use tokio::time::{Instant, sleep, timeout};

/// How many blocks are located in one read.
const LOCATE_BLOCKS: u32 = 1024;
/// Even a [hasty](Driver::hasty) reader gives holders that have ended this much longer to come back.
const RESTART: Duration = Duration::from_secs(2);

/// A store gets so long to fetch a block. The holders may be silent for all, and the reader must find that out soon.
const RELAY_PATIENCE: Duration = Duration::from_secs(2);

/// Reads the blocks of large content, in any order and several at a time.
pub struct Blocks {
    driver: Driver,
    striped: Arc<Striped>,
    /// For each stripe, the page of its blocks that was located last.
    pages: Vec<Arc<tokio::sync::Mutex<Option<Page>>>>,
}

struct Page {
    asked_at: Instant,
    located: Located,
}

/// One block, and the holders that may have it.
struct Block<'a> {
    driver: &'a Driver,
    place: Place,
    sites: Vec<Site>,
    /// Whether the owner also names a holder whose address it does not know yet.
    has_unknown_holder: bool,
    /// Whether the owner has been told that no holder has it.
    is_lost: bool,
}

impl Blocks {
    pub fn new(driver: &Driver, striped: Arc<Striped>) -> Blocks {
        let pages = striped.stripes.iter().map(|_| Default::default()).collect();
        Blocks { driver: driver.clone(), striped, pages }
    }

    /// Refused with [`NoBytes`](Refusal::NoBytes) if the block has been freed or lost.
    pub async fn read(&self, number: u64) -> Result<Bytes> {
        let stripe = number.checked_rem(self.pages.len() as u64).ok_or(Refusal::NoBytes)? as usize;
        let (started, mut backoff, mut timed_from) = (Instant::now(), Backoff::default(), None);
        let mut block = match self.hinted(number) {
            Some(block) => block,
            None => self.locate(stripe, number, None).await?,
        };
        loop {
            let is_cut = |site: &Site| self.driver.directory().sites.is_cut(site.holder);
            if block.sites.iter().all(is_cut)
                && let Some(bytes) = block.through_a_store(&[]).await
            {
                return Ok(bytes);
            }
            let misses = match self.driver.ask_in_turn(&block, block.in_order()).await {
                Ok(bytes) => return Ok(bytes),
                Err(misses) => misses,
            };
            // Only the first round's progress counts, or other reads could keep one that always fails alive.
            let timed_from = *timed_from.get_or_insert(misses.moved_at.unwrap_or(started));
            // The volume may have moved meanwhile, so the misses count only if a newer answer names the very same holders.
            let asked =
                std::mem::replace(&mut block, self.locate(stripe, number, Some(Instant::now())).await?);
            if block.addresses() != asked.addresses() {
                continue;
            }
            let Misses { deniers, trouble, .. } = misses;
            let undecided = || block.sites.iter().filter(|site| !deniers.contains(&site.holder));
            ensure(undecided().next().is_some() || block.has_unknown_holder, Refusal::NoBytes)?;
            ensure(!block.is_lost, Refusal::NoBytes)?;
            let is_hopeless = self.driver.is_impatient(timed_from + RESTART)
                && undecided().all(|site| self.driver.directory().sites.has_ended(site));
            if is_hopeless || timed_from.elapsed() >= self.driver.timeout() {
                let cause = trouble.unwrap_or_else(|| "one of them has not joined yet".into());
                return Err(Error::OutOfReach { partition: self.striped.stripes[stripe], cause });
            }
            if let Some(bytes) = block.through_a_store(&deniers).await {
                undecided().for_each(|site| self.driver.directory().sites.note_cut(site.holder));
                return Ok(bytes);
            }
            sleep(backoff.next(self.driver.random())).await;
        }
    }

    fn due_len(&self, number: u64) -> u64 {
        self.striped.size.saturating_sub(number.saturating_mul(BLOCK_BYTES as u64)).min(BLOCK_BYTES as u64)
    }

    /// The hint is passed over if it names a holder that this process has not heard of. The lookup then tells of that one.
    fn hinted(&self, number: u64) -> Option<Block<'_>> {
        let hint = self.striped.hint.as_ref().filter(|_| number == 0)?;
        let directory = self.driver.directory();
        let sites = hint.holders.iter().map(|&holder| directory.site(holder)).collect::<Option<_>>()?;
        let block = Block {
            driver: &self.driver,
            place: hint.place,
            sites,
            has_unknown_holder: false,
            is_lost: false,
        };
        (u64::from(hint.place.span.len) == self.due_len(0)).then_some(block)
    }

    /// Looks a block up in a page that was asked for `after` some time, or in any.
    async fn locate(&self, stripe: usize, number: u64, after: Option<Instant>) -> Result<Block<'_>> {
        let (page, owner) = (self.pages[stripe].clone(), self.striped.stripes[stripe]);
        let locate = LocateBlocks { upload: self.striped.upload, from: number, limit: LOCATE_BLOCKS };
        let look_up = move |driver| look_up(driver, page, owner, locate, after);
        let (place, holders, sites, is_lost) = self.driver.apart(look_up).await?;
        ensure(u64::from(place.span.len) == self.due_len(number), Refusal::NoBytes)?;
        Ok(Block { driver: &self.driver, place, has_unknown_holder: sites.len() < holders, sites, is_lost })
    }
}

/// A block's place, how many holders its volume has, the sites of those, and whether it is lost.
async fn look_up(
    driver: Driver,
    page: Arc<tokio::sync::Mutex<Option<Page>>>,
    owner: PartitionId,
    locate: LocateBlocks,
    after: Option<Instant>,
) -> Result<(Place, usize, Vec<Site>, bool)> {
    let number = locate.from;
    let find = move |Page { located, .. }: &Page| {
        let place = located.blocks[located.blocks.binary_search_by_key(&number, |row| row.0).ok()?].1;
        let holders = located.holders_of(place.volume);
        let sites = located.sites.iter().filter(|site| holders.contains(&site.holder));
        Some((place, holders.len(), sites.cloned().collect(), located.lost.contains(&number)))
    };
    let mut page = page.lock().await;
    let is_fresh = |page: &&Page| after.is_none_or(|after| page.asked_at > after);
    if let Some(found) = page.as_ref().filter(is_fresh).and_then(find) {
        return Ok(found);
    }
    let asked_at = Instant::now();
    let located = driver.read(owner, locate).await?;
    driver.directory().sites.learn(&located.sites);
    Ok(find(page.insert(Page { asked_at, located })).ok_or(Refusal::NoBytes)?)
}

impl Block<'_> {
    fn addresses(&self) -> BTreeMap<HolderId, &str> {
        self.sites.iter().map(|site| (site.holder, &*site.address)).collect()
    }

    /// Has the owner's leader fetch it, from the separate holders that the cluster hears and that have not denied it.
    async fn through_a_store(&self, deniers: &[HolderId]) -> Option<Bytes> {
        let is_heard =
            |&holder: &HolderId| self.sites.iter().any(|it| it.holder == holder && it.health == Health::Up);
        let mut holders = self.in_order();
        holders.retain(|holder| holder.store().is_none() && is_heard(holder) && !deniers.contains(holder));
        let (_, route) = self.driver.directory().route_to_leader(self.place.volume.owner)?;
        let relayed = Relayed(self, Route { bulk: true, ..route });
        timeout(RELAY_PATIENCE, self.driver.ask_in_turn(&relayed, holders)).await.ok()?.ok()
    }

    /// Holders in doubt come last, and one on this machine first. Chance spreads the rest of the load.
    fn in_order(&self) -> Vec<HolderId> {
        let (machine, chance) = (self.driver.machine(), self.driver.random() as usize);
        let is_whole_block = self.size() == BLOCK_BYTES;
        let mut sites = Vec::from_iter(&self.sites);
        sites.rotate_left(chance.checked_rem(self.sites.len()).unwrap_or(0));
        sites.sort_by_cached_key(|site| {
            let is_doubted = self.driver.directory().sites.is_doubted(site.holder);
            let is_remote = machine.is_empty() || site.machine != machine;
            // A handshake costs about as much as a whole block.
            let needs_handshake = !is_whole_block && !self.driver.is_linked(&Route::to_holder(site));
            (is_doubted || site.health != Health::Up, is_remote, needs_handshake)
        });
        sites.into_iter().map(|site| site.holder).collect()
    }
}

impl Wanted for Block<'_> {
    type Source = HolderId;
    type Found = Bytes;

    fn size(&self) -> usize {
        self.place.span.len as usize
    }

    fn request(&self, holder: HolderId) -> Result<(Route, Ask), String> {
        let site = self.sites.iter().find(|site| site.holder == holder).ok_or("no such holder")?;
        let Place { volume, span: Span { offset, len, checksum } } = self.place;
        Ok((Route::to_holder(site), Ask::Get { holder, volume, offset, len, checksum }))
    }

    fn verified(&self, answer: Bytes) -> Option<Bytes> {
        (answer.len() == self.size() && has_checksum(&answer, self.place.span.checksum)).then_some(answer)
    }

    fn note_trouble(&self, holder: HolderId) {
        self.driver.directory().sites.doubt(holder);
        // A store that only this client is cut from is reached by a tunnel, on the word of other stores.
        if holder.store().is_some() {
            self.driver.survey(self.place.volume.owner);
        }
    }
}

/// A block, and the store that is to fetch it.
struct Relayed<'a>(&'a Block<'a>, Route);

impl Wanted for Relayed<'_> {
    type Source = HolderId;
    type Found = Bytes;

    fn size(&self) -> usize {
        self.0.size()
    }

    fn request(&self, holder: HolderId) -> Result<(Route, Ask), String> {
        Ok((self.1.clone(), self.0.request(holder)?.1))
    }

    fn verified(&self, answer: Bytes) -> Option<Bytes> {
        self.0.verified(answer)
    }

    fn note_trouble(&self, holder: HolderId) {
        self.0.note_trouble(holder);
    }
}

impl Driver {
    /// Asks some holders for a block, in turn, once each.
    pub(crate) async fn ask_holders(
        &self,
        place: Place,
        sites: Vec<Site>,
    ) -> Result<Bytes, Misses<HolderId>> {
        let block = Block { driver: self, place, sites, has_unknown_holder: false, is_lost: false };
        self.ask_in_turn(&block, block.in_order()).await
    }

    /// Like [`get_from`](Self::get_from), for a store that has only the holder's id.
    pub async fn get_for_reader(&self, holder: HolderId, place: Place) -> Result<Bytes> {
        let owner = place.volume.owner;
        ensure(self.map().partitions.contains_key(&owner), Refusal::WrongHolder)?;
        let sites = self.read(owner, GetSites { holders: vec![holder] }).await?;
        self.get_from(sites.first().ok_or(Refusal::WrongHolder)?, place).await
    }

    /// Whether a holder has checked its disk since it started, or `None` if it answers neither this client nor a store.
    pub async fn call_roll(&self, site: &Site, patience: Duration) -> Option<bool> {
        let block = self.block_at(site, Place::nowhere(PartitionId::MAP, Place::ROLL_CALL));
        match timeout(patience, self.ask_one(&block, site.holder)).await {
            Ok(Err(Miss::NotThere)) => Some(true),
            Ok(Err(Miss::Mending)) => Some(false),
            _ => {
                timeout(patience, self.is_denied_to_a_store(&block, site.holder)).await.ok()?.then_some(true)
            }
        }
    }

    /// Whether the store that leads `owner` reaches a separate holder at its address.
    pub async fn is_reached_by(&self, owner: PartitionId, site: &Site) -> bool {
        let block = self.block_at(site, Place::nowhere(owner, Place::PING));
        timeout(RELAY_PATIENCE, self.is_denied_to_a_store(&block, site.holder)).await.unwrap_or(false)
    }

    async fn is_denied_to_a_store(&self, block: &Block<'_>, holder: HolderId) -> bool {
        let Some((_, route)) = self.directory().route_to_leader(block.place.volume.owner) else {
            return false;
        };
        let relayed = Relayed(block, Route { bulk: true, ..route });
        matches!(self.ask_one(&relayed, holder).await, Err(Miss::NotThere))
    }

    fn block_at(&self, site: &Site, place: Place) -> Block<'_> {
        Block { driver: self, place, sites: vec![site.clone()], has_unknown_holder: false, is_lost: false }
    }

    /// Asks one holder for a block, once. It is refused with [`NoBytes`](Refusal::NoBytes) if that holder denies it.
    pub async fn get_from(&self, site: &Site, place: Place) -> Result<Bytes> {
        let block = self.block_at(site, place);
        let out_of_reach = |cause| Error::OutOfReach { partition: place.volume.owner, cause };
        self.ask_one(&block, site.holder).await.map_err(|miss| match miss {
            Miss::NotThere => Refusal::NoBytes.into(),
            Miss::Mending => out_of_reach(Refusal::Mending.to_string()),
            Miss::Trouble(cause) => out_of_reach(cause),
        })
    }
}
