//! The holders that may have one block, whole or in pieces, and how to ask them.

use crate::directory::Route;
use crate::driver::Driver;
use crate::error::{Error, Result};
use crate::gather::{Order, gather, rules_out};
use crate::hedge::{Miss, Misses, Wanted};
use bytes::Bytes;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tablestack_wire::cluster::Health;
use tablestack_wire::content::has_checksum;
use tablestack_wire::frames::Ask;
use tablestack_wire::limits::BLOCK_BYTES;
use tablestack_wire::stripes::{Cut, STRIPE_COPIES};
use tablestack_wire::teams::Bar;
use tablestack_wire::volumes::{GetSites, Located, Part, Place, Site, Span};
use tablestack_wire::{HolderId, PartitionId, Refusal, ensure};
use tokio::sync::Notify;
use tokio::time::timeout;

/// A store gets so long to fetch a block. The holders may be silent for all, and the reader must find that out soon.
const RELAY_PATIENCE: Duration = Duration::from_secs(2);

pub(crate) struct Sources<'a> {
    cut: Cut,
    parts: BTreeMap<Part, Block<'a>>,
    /// Whether the owner has been told that no holder has it.
    pub is_lost: bool,
}

/// What the holders of each part said, if none of them gave it.
pub(crate) type Missed = (Part, Misses<HolderId>);

/// One part of a block, and the holders that may have it.
struct Block<'a> {
    driver: &'a Driver,
    place: Place,
    sites: Vec<Site>,
    /// Whether the owner also names a holder whose address it does not know yet.
    has_unknown_holder: bool,
    /// Whether other parts may give the block.
    has_alternative: bool,
    /// It is told of each holder in trouble. All the parts of a block share it.
    trouble: Arc<Notify>,
}

pub(crate) fn cause_of(misses: Vec<Missed>) -> String {
    let cause = misses.into_iter().find_map(|(_, misses)| misses.trouble);
    cause.unwrap_or_else(|| "one of them has not joined yet".into())
}

fn deniers(misses: &[Missed], part: Part) -> &[HolderId] {
    misses.iter().find(|(other, _)| *other == part).map_or(&[], |(_, misses)| &misses.deniers)
}

impl<'a> Sources<'a> {
    pub fn hinted(driver: &'a Driver, place: Place, sites: Vec<Site>) -> Sources<'a> {
        let (has_alternative, trouble) = (sites.len() == 1, Arc::default());
        let whole = Block { driver, place, sites, has_unknown_holder: false, has_alternative, trouble };
        Sources { cut: Cut::new(place.span, 0), parts: [(None, whole)].into(), is_lost: false }
    }

    pub fn located(driver: &'a Driver, place: Place, located: &Located, is_lost: bool) -> Sources<'a> {
        let (stripe, trouble) = (located.stripe_of(place.volume), Arc::<Notify>::default());
        let cut = Cut::new(place.span, stripe.map_or(0, |stripe| stripe.width));
        let block = |part: Part| {
            let holders = match part.zip(stripe) {
                Some((index, stripe)) => stripe.holders_of(index).collect(),
                None => located.holders_of(place.volume).to_vec(),
            };
            let sites =
                Vec::from_iter(located.sites.iter().filter(|it| holders.contains(&it.holder)).cloned());
            let place = Place { volume: place.volume.file(part), span: cut.span(part)? };
            let has_unknown_holder = sites.len() < holders.len();
            let (has_alternative, trouble) = (cut.width() > 0, trouble.clone());
            Some((part, Block { driver, place, sites, has_unknown_holder, has_alternative, trouble }))
        };
        Sources { cut, parts: cut.parts().filter_map(block).collect(), is_lost }
    }

    fn whole(&self) -> &Block<'a> {
        &self.parts[&None]
    }

    pub fn place(&self) -> Place {
        self.whole().place
    }

    /// The holders of the whole block.
    pub fn origins(&self) -> &[Site] {
        &self.whole().sites
    }

    /// Whether it has just one holder of the whole block, which can be asked directly.
    pub fn is_alone(&self) -> bool {
        self.whole().sites.len() == 1 && !self.are_cut()
    }

    /// Returns once the holders of the whole block are doubted, or one of them is in trouble.
    pub async fn in_doubt(&self) {
        if !self.whole().is_doubted() {
            self.whole().trouble.notified().await;
        }
    }

    pub fn doubt(&self) {
        self.whole().trouble.notify_one();
    }

    pub fn addresses(&self) -> BTreeMap<(Part, HolderId), &str> {
        let sites =
            self.parts.iter().flat_map(|(&part, block)| block.sites.iter().map(move |site| (part, site)));
        sites.map(|(part, site)| ((part, site.holder), &*site.address)).collect()
    }

    /// Asks the holders in turn, once each, unless this process still has the block from when it saved it.
    pub async fn ask(&self) -> Result<Bytes, Vec<Missed>> {
        let whole = self.whole();
        if let Some(bytes) = whole.driver.stash().and_then(|stash| whole.verified(stash.take(whole.place)?)) {
            return Ok(bytes);
        }
        let ask = |part| {
            let block = &self.parts[&part];
            block.driver.ask_in_turn(block, block.in_order())
        };
        gather(self.cut, self.order(), &self.whole().trouble, ask).await
    }

    /// Has the owner's leader fetch it.
    pub async fn through_a_store(&self, misses: &[Missed]) -> Option<Bytes> {
        let relay =
            |part| async move { self.parts[&part].through_a_store(deniers(misses, part)).await.ok_or(()) };
        gather(self.cut, self.order(), &self.whole().trouble, relay).await.ok()
    }

    /// A writer's machine has the whole copy of all that it wrote. So that it serves no more of a large file than it
    /// would with copies, others mostly read the pieces.
    fn order(&self) -> Order {
        let whole = self.whole();
        if self.cut.width() == 0 {
            return Order::default();
        }
        let doubted =
            Vec::from_iter(self.cut.parts().flatten().filter(|&it| self.parts[&Some(it)].is_doubted()));
        let spreads = || {
            whole.size() == BLOCK_BYTES
                && !whole.sites.iter().any(|site| whole.driver.is_local(site))
                && !(whole.driver.random() as usize).is_multiple_of(STRIPE_COPIES)
        };
        let prefers_pieces = doubted.len() <= 1 && (whole.is_doubted() || spreads());
        Order { prefers_pieces, spare: doubted.first().copied() }
    }

    /// Whether the block cannot be had, if no part can be that fails this test of its holders that have not denied it.
    fn are_ruled_out(&self, misses: &[Missed], is_out: impl Fn(&Block, &[&Site]) -> bool) -> bool {
        let out = self
            .parts
            .iter()
            .filter(|&(&part, block)| is_out(block, &block.undecided(deniers(misses, part))));
        rules_out(self.cut, out.map(|(&part, _)| part))
    }

    pub fn are_denied(&self, misses: &[Missed]) -> bool {
        self.are_ruled_out(misses, |block, undecided| undecided.is_empty() && !block.has_unknown_holder)
    }

    pub fn have_ended(&self, misses: &[Missed]) -> bool {
        self.are_ruled_out(misses, |block, sites| {
            sites.iter().all(|it| block.driver.directory().sites.has_ended(it))
        })
    }

    pub fn are_cut(&self) -> bool {
        self.are_ruled_out(&[], |block, sites| {
            sites.iter().all(|it| block.driver.directory().sites.is_cut(it.holder))
        })
    }

    pub fn note_cut(&self, misses: &[Missed]) {
        for (part, misses) in misses {
            let block = &self.parts[part];
            block
                .undecided(&misses.deniers)
                .iter()
                .for_each(|it| block.driver.directory().sites.note_cut(it.holder));
        }
    }
}

impl Block<'_> {
    fn undecided(&self, deniers: &[HolderId]) -> Vec<&Site> {
        self.sites.iter().filter(|site| !deniers.contains(&site.holder)).collect()
    }

    fn is_doubted(&self) -> bool {
        self.sites
            .iter()
            .all(|it| it.health != Health::Up || self.driver.directory().sites.is_doubted(it.holder))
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
        let chance = self.driver.random() as usize;
        let is_whole_block = self.size() == BLOCK_BYTES;
        let mut sites = Vec::from_iter(&self.sites);
        sites.rotate_left(chance.checked_rem(self.sites.len()).unwrap_or(0));
        sites.sort_by_cached_key(|site| {
            let is_doubted = self.driver.directory().sites.is_doubted(site.holder);
            let is_remote = !self.driver.is_local(site);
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
        Ok((
            Route::to_holder(site),
            Ask::Get { holder, volume, offset, len, checksum, piece: None, cached: None },
        ))
    }

    fn verified(&self, answer: Bytes) -> Option<Bytes> {
        (answer.len() == self.size() && has_checksum(&answer, self.place.span.checksum)).then_some(answer)
    }

    fn has_alternative(&self) -> bool {
        self.has_alternative
    }

    fn note_trouble(&self, holder: HolderId) {
        self.driver.directory().sites.doubt(holder);
        self.trouble.notify_one();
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

/// A piece, and the whole block from which a holder is to cut it.
struct Uncut<'a> {
    piece: Block<'a>,
    block: Span,
    width_and_index: (u8, u8),
}

impl Wanted for Uncut<'_> {
    type Source = HolderId;
    type Found = Bytes;

    fn size(&self) -> usize {
        self.piece.size()
    }

    fn request(&self, holder: HolderId) -> Result<(Route, Ask), String> {
        let (Span { offset, len, checksum }, piece) = (self.block, Some(self.width_and_index));
        let ask =
            Ask::Get { holder, volume: self.piece.place.volume, offset, len, checksum, piece, cached: None };
        Ok((self.piece.request(holder)?.0, ask))
    }

    fn verified(&self, answer: Bytes) -> Option<Bytes> {
        self.piece.verified(answer)
    }

    fn note_trouble(&self, holder: HolderId) {
        self.piece.note_trouble(holder);
    }
}

impl Driver {
    /// Asks the holder of a whole block for one of its pieces, once.
    pub async fn get_piece_from(&self, site: &Site, place: Place, width: u8, index: u8) -> Option<Bytes> {
        let span = Cut::new(place.span, width).span(Some(index))?;
        let piece = self.block_at(site, Place { span, ..place });
        self.ask_one(&Uncut { piece, block: place.span, width_and_index: (width, index) }, site.holder)
            .await
            .ok()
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
        self.is_denied(site, Place::ROLL_CALL, patience).await
    }

    /// Whether a holder that is being drained has no file left that an owner could want, or `None` likewise.
    pub async fn is_spent(&self, site: &Site, patience: Duration) -> Option<bool> {
        self.is_denied(site, Place::LAST_CALL, patience).await
    }

    async fn is_denied(&self, site: &Site, lock: u64, patience: Duration) -> Option<bool> {
        let block = self.block_at(site, Place::nowhere(PartitionId::MAP, lock));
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
        Block {
            driver: self,
            place,
            sites: vec![site.clone()],
            has_unknown_holder: false,
            has_alternative: false,
            trouble: Arc::default(),
        }
    }

    /// Asks one holder for a block, once. It is refused with [`NoBytes`](Refusal::NoBytes) if that holder denies it.
    pub async fn get_from(&self, site: &Site, place: Place) -> Result<Bytes> {
        let block = self.block_at(site, place);
        let out_of_reach = |cause| Error::OutOfReach { partition: place.volume.owner, cause };
        self.ask_one(&block, site.holder).await.map_err(|miss| match miss {
            Miss::NotThere => Refusal::NoBytes.into(),
            Miss::Mending => out_of_reach(Refusal::Mending.to_string()),
            Miss::NoTicket => Refusal::from(Bar::NoTicket).into(),
            Miss::Trouble(cause) => out_of_reach(cause),
        })
    }
}
