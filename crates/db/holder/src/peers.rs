//! Fetching what one file should have from the volume's other holders, or making it from their copies or pieces.

use bytes::Bytes;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use tablestack_driver::gather::{Order, gather, rules_out};
use tablestack_driver::{Driver, Error};
use tablestack_wire::cluster::Health;
use tablestack_wire::holders::Listing;
use tablestack_wire::stripes::{Cut, parts};
use tablestack_wire::volumes::{Part, Place, Site, Span, VolumeId};
use tablestack_wire::{HolderId, Refusal};
use tokio::sync::Notify;

/// Why a fetch has brought nothing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Miss {
    Denied,
    /// Some peer that matters has not said whether it has its part.
    Unanswered,
}

/// A volume's other holders, during one try.
pub struct Peers {
    volume: VolumeId,
    /// The part that this holder wants.
    part: Part,
    width: u8,
    blocks: Vec<Span>,
    /// `None` stands for a peer whose address the owner does not know yet.
    sites: BTreeMap<Part, Vec<Option<Site>>>,
    /// What peers that are down had reported as lost, by each block's offset.
    denials: BTreeSet<(Part, HolderId, u32)>,
    /// These have failed to answer, and delay no further block.
    silent: Mutex<BTreeSet<HolderId>>,
}

fn width_of(listing: &Listing) -> u8 {
    listing.stripe.as_ref().map_or(0, |stripe| stripe.width)
}

/// What the listing's file should have of each block, in order of offset.
pub fn spans_of(listing: &Listing) -> Vec<Span> {
    listing.blocks.iter().filter_map(|&block| Cut::new(block, width_of(listing)).span(listing.part)).collect()
}

impl Peers {
    pub fn new(file: VolumeId, listing: &Listing, sites: &[Site]) -> Peers {
        let sites_of = |part: Part| {
            let holders = match part.zip(listing.stripe.as_ref()) {
                Some((index, stripe)) => stripe.holders_of(index).collect(),
                None => listing.peers.clone(),
            };
            let site = |&peer: &HolderId| sites.iter().find(|site| site.holder == peer).cloned();
            let mut sites = Vec::from_iter(holders.iter().map(site));
            // The first two are usually whole, and share the work.
            if sites.len() > 1 && file.serial % 2 == 1 {
                sites.swap(0, 1);
            }
            sites.sort_by_key(|site| site.as_ref().is_none_or(|site| site.health != Health::Up));
            (part, sites)
        };
        let (part, width) = (listing.part, width_of(listing));
        let (blocks, sites) = (listing.blocks.clone(), parts(width).map(sites_of).collect());
        let denials = (listing.denials.iter())
            .flat_map(|(part, holder, offsets)| offsets.iter().map(|&offset| (*part, *holder, offset)))
            .collect();
        // Naming a part twice gives the volume's own name back.
        Peers { volume: file.file(part), part, width, blocks, sites, denials, silent: Mutex::default() }
    }

    /// The bytes of one of the listing's [spans](spans_of).
    pub async fn fetch(&self, driver: &Driver, span: Span) -> Result<Bytes, Miss> {
        let position = self.blocks.binary_search_by_key(&span.offset, |block| block.offset);
        let block = Place { volume: self.volume, span: self.blocks[position.or(Err(Miss::Unanswered))?] };
        let cut = Cut::new(block.span, self.width);
        // A piece that only moves is copied. Otherwise a holder of the whole block cuts it, so that only the piece travels.
        let is_up = |site: &Option<Site>| site.as_ref().is_some_and(|site| site.health == Health::Up);
        if self.part.is_some()
            && self.sites[&self.part].iter().any(is_up)
            && let Ok(piece) = self.get(driver, cut, self.part).await
        {
            return Ok(piece);
        }
        let answers = |site: &&Site| site.health == Health::Up && !self.silent.lock().contains(&site.holder);
        if let Some((index, site)) = self.part.zip(self.sites[&None].iter().flatten().find(answers))
            && let Some(piece) = driver.get_piece_from(site, block, self.width, index).await
        {
            return Ok(piece);
        }
        let order = Order { prefers_pieces: !self.sites[&None].iter().any(is_up), spare: self.part };
        match gather(cut, order, &Notify::new(), |part| self.get(driver, cut, part)).await {
            Ok(block) => cut.block_at(self.part, &block).map(|it| it.bytes).ok_or(Miss::Unanswered),
            Err(misses) => {
                let denied =
                    misses.into_iter().filter(|&(_, miss)| miss == Miss::Denied).map(|(part, _)| part);
                Err(if rules_out(cut, denied) { Miss::Denied } else { Miss::Unanswered })
            }
        }
    }

    async fn get(&self, driver: &Driver, cut: Cut, part: Part) -> Result<Bytes, Miss> {
        let place = Place { volume: self.volume.file(part), span: cut.span(part).ok_or(Miss::Denied)? };
        let mut miss = Miss::Denied;
        let has_denied = |site: &Site| self.denials.contains(&(part, site.holder, place.span.offset));
        for site in self.sites[&part].iter().filter(|site| !site.as_ref().is_some_and(has_denied)) {
            let Some(site) = site.as_ref().filter(|site| !self.silent.lock().contains(&site.holder)) else {
                miss = Miss::Unanswered;
                continue;
            };
            match driver.get_from(site, place).await {
                Ok(bytes) => return Ok(bytes),
                Err(Error::Refused(Refusal::NoBytes)) => {}
                Err(_) => {
                    self.silent.lock().insert(site.holder);
                    miss = Miss::Unanswered;
                }
            }
        }
        Err(miss)
    }
}
