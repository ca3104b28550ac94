//! The [volumes](tablestack_wire::volumes) that a partition owns: what each contains, and who holds it.
//!
//! Only these rows say what a volume contains. Three rules keep its blocks safe:
//!
//! - Only an open volume gains blocks, and never over another block, even a freed one. No volume reopens. So whatever
//!   the owner has once told a holder to free stays free, however late the holder acts.
//! - Only a closed volume moves. It keeps all its holdings until enough of them are whole: see `tending`.
//! - A holding that may have stopped being whole gets a number that was never used. A report counts only for the
//!   number that it names, so a late report cannot vouch for a copy that was deleted or damaged since.

pub(crate) mod balancing;
mod blocks;
pub mod restore;
mod stripes;
pub(crate) mod tending;

use crate::check;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tablestack_schema::Row;
use tablestack_tables::{Tables, Tree};
use tablestack_wire::content::{Address, Extent, Segment};
use tablestack_wire::volumes::Part;
use tablestack_wire::{HolderId, Since};

/// Counters of the partition's volumes.
#[derive(Clone, Default, Tables)]
#[variables(name = "volume_totals")]
pub struct Volumes {
    /// The volumes that are open, or still have a block.
    #[table(key(serial))]
    pub volumes: Tree<u64, Volume, 39>,
    /// The blocks of those volumes. `term` and `number` are the two halves of the volume's serial number.
    #[table(key(..))]
    pub volume_blocks: Tree<Address, VolumeBlock>,
    /// The volumes that name each holder.
    #[table(key(holder, serial))]
    pub holdings: Tree<(HolderId, u64), ()>,
    /// How many volumes name each holder.
    #[table(key(holder), value(volumes))]
    pub holding_counts: Tree<HolderId, u64>,
    /// The volumes that are short of a whole copy, or are moving.
    #[table(key(serial))]
    pub unsettled_volumes: Tree<u64, ()>,
    /// Those of them that are fully protected, and move only to even out the holders' disks.
    #[table(key(serial))]
    pub(crate) balancing_volumes: Tree<u64, ()>,
    /// The volumes with a block that no holder has.
    #[table(key(serial))]
    pub lost_volumes: Tree<u64, ()>,
    /// The last minute's changes, from which holders learn what to look at.
    #[table(key(revision))]
    pub(crate) volume_changes: Tree<u64, Change, 64>,
    /// The latest forgotten change that concerned each holder.
    #[table(key(holder), value(revision))]
    pub(crate) forgotten_changes: Tree<HolderId, u64>,
    /// When to look whether an open volume has been touched.
    #[table(key(tick, serial))]
    volume_expiries: Tree<(u64, u64), ()>,
    /// When to tell a volume's holders of its freed blocks.
    #[table(key(tick, serial))]
    volume_announcements: Tree<(u64, u64), ()>,
    /// The holders that have died or are leaving, and how far their volumes have been looked at.
    #[table(key(holder), value(serial))]
    holder_scans: Tree<HolderId, u64>,
    /// The serial number of the partition's latest volume.
    pub(crate) issued: u64,
    /// The latest number that was given to a change or to a holding.
    pub(crate) revision: u64,
    /// An unsafe recovery may have lost changes up to this revision.
    pub(crate) forgotten_through: u64,
    /// Partition 0 has been told of the changes up to this revision.
    pub(crate) posted_through: u64,
    /// The size of all live blocks.
    pub live_bytes: u64,
    /// The unsettled volume that is looked at next.
    next_unsettled: u64,
    /// The volume that is next considered for a move to an emptier holder.
    next_to_balance: u64,
    /// The revision at which the number of copies was last lowered.
    #[since(14)]
    pub(crate) lowered_at: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Row)]
pub struct Volume {
    /// The hash of its writer's secret, or 0 for a volume from format 11.
    pub lock: u64,
    /// While it is open: the tick at which it closes, unless it is touched before.
    pub open_until: Option<u64>,
    /// If it is open and must move: the tick beyond which no touch keeps it open.
    pub retires_at: Option<u64>,
    /// How many of its blocks are not freed.
    pub live_blocks: u32,
    /// Their size.
    pub live_bytes: u64,
    /// The bytes that were freed since its latest revision.
    pub unannounced_bytes: u64,
    /// The number of its latest change.
    pub revision: u64,
    /// Its copies.
    pub holdings: Vec<Holding>,
    /// So many pieces give a block, if it is striped. Otherwise 0.
    #[serde(with = "Since::<14>")]
    pub width: u8,
    /// The holdings of its pieces, each with the piece's index.
    #[serde(with = "Since::<14>")]
    pub pieces: Vec<(u8, Holding)>,
}

/// One holder's copy of a volume, or of one of its pieces.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    pub holder: HolderId,
    pub number: u64,
    pub is_whole: bool,
    /// An emptier holder is taking its place.
    pub gives_way: bool,
    /// The offsets of some blocks that the holder could get from no peer.
    pub lost: Vec<u32>,
    /// The holder may lack other blocks than those by now.
    #[serde(with = "Since::<13>")]
    pub may_lack_more: bool,
    /// The offsets of the lost blocks for which `lost` has no room, in order. Some may have been freed since.
    #[serde(with = "Since::<15>")]
    pub more_lost: Vec<u32>,
    /// Its holder cannot complete it, so another is to.
    #[serde(with = "Since::<15>")]
    pub is_stuck: bool,
}

impl Holding {
    /// One that has yet to be filled.
    fn new(holder: HolderId, number: u64) -> Holding {
        let (is_whole, gives_way, lost, may_lack_more, more_lost, is_stuck) = Default::default();
        Holding { holder, number, is_whole, gives_way, lost, may_lack_more, more_lost, is_stuck }
    }

    pub fn has_lost(&self, offset: u32) -> bool {
        self.lost.contains(&offset) || self.more_lost.binary_search(&offset).is_ok()
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, Row)]
pub struct VolumeBlock {
    /// Its size in bytes.
    pub len: u32,
    /// The CRC-32 of its bytes. It is masked, since any role may fetch a block whose checksum it knows.
    #[column(secret)]
    pub checksum: u32,
    /// A freed block keeps its row until the volume closes.
    pub is_freed: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, Row)]
pub(crate) struct Change {
    /// When it happened.
    pub tick: u64,
    /// The volume.
    pub serial: u64,
    /// The volume's lock.
    pub lock: u64,
    /// The volume's holders, before and after.
    pub holders: Vec<HolderId>,
    /// Whether they may have to act on it, as they need not when a volume opens.
    pub is_news: bool,
    /// The holders of its pieces, before and after, each with the piece's index.
    #[serde(with = "Since::<14>")]
    pub pieces: Vec<(u8, HolderId)>,
}

impl Change {
    /// The files that it concerns.
    pub fn files(&self) -> impl Iterator<Item = (Part, HolderId)> {
        let pieces = self.pieces.iter().map(|&(index, holder)| (Some(index), holder));
        self.holders.iter().map(|&holder| (None, holder)).chain(pieces)
    }
}

impl Volume {
    pub fn is_open(&self) -> bool {
        self.open_until.is_some()
    }

    pub fn holding(&self, holder: HolderId) -> Option<&Holding> {
        self.holdings.iter().find(|holding| holding.holder == holder)
    }

    /// The holders of copies. Complete ones come first.
    pub fn holders(&self) -> impl Iterator<Item = HolderId> {
        let those = |is_whole| self.holdings.iter().filter(move |holding| holding.is_whole == is_whole);
        those(true).chain(those(false)).map(|holding| holding.holder)
    }

    /// Whether a copy has every block that any holder is known to have.
    pub fn has_all_that_is_left(&self, holding: &Holding) -> bool {
        let lacks_those = |other: &Holding| {
            !other.is_whole
                && (other.lost.is_empty() || holding.lost.iter().all(|it| other.lost.contains(it)))
        };
        holding.is_whole
            || !holding.lost.is_empty() && !holding.may_lack_more && self.holdings.iter().all(lacks_those)
    }

    /// Whether a holder has asked all the others for the block at this offset in vain, or no holder is left.
    pub fn has_lost(&self, offset: u32) -> bool {
        self.files().next().is_none() || self.holdings.iter().any(|holding| holding.has_lost(offset))
    }
}

impl Volumes {
    /// A volume's blocks in order of offset, each with whether it is freed.
    pub fn blocks_of(&self, serial: u64) -> impl Iterator<Item = (Extent, bool)> {
        let segment = Segment::of_volume(serial);
        let rows = self.volume_blocks.iter_from(&Address { segment, offset: 0 });
        rows.map_while(move |&(address, VolumeBlock { len, checksum, is_freed })| {
            (address.segment == segment).then_some((Extent { address, len, checksum }, is_freed))
        })
    }

    /// The serial numbers of a holder's volumes, from `from` on.
    pub fn held_by(&self, holder: HolderId, from: u64) -> impl Iterator<Item = u64> {
        let rows = self.holdings.iter_from(&(holder, from));
        rows.map_while(move |&((other, serial), ())| (other == holder).then_some(serial))
    }

    /// The blocks that no holder has.
    pub fn lost_blocks(&self) -> impl Iterator<Item = Extent> {
        let volumes =
            self.lost_volumes.iter().filter_map(|&(serial, ())| Some((serial, self.volumes.get(&serial)?)));
        volumes.flat_map(|(serial, volume)| {
            let live = self.blocks_of(serial).filter(|&(_, is_freed)| !is_freed).map(|(extent, _)| extent);
            live.filter(|extent| volume.has_lost(extent.address.offset))
        })
    }

    pub(crate) fn check(&self) -> Result<(), String> {
        let (mut rows, mut all_bytes, mut counts) = (0, 0, BTreeMap::new());
        for (serial, volume) in self.volumes.iter() {
            let (mut blocks, mut bytes, mut end) = (0, 0, 0);
            for (extent, is_freed) in self.blocks_of(*serial) {
                check!(extent.address.offset >= end, "blocks of volume {serial} overlap");
                check!(!is_freed || volume.is_open(), "the closed volume {serial} has a freed block");
                (rows, end) = (rows + 1, extent.end().offset);
                if !is_freed {
                    (blocks, bytes) = (blocks + 1, bytes + u64::from(extent.len));
                }
            }
            check!(
                (blocks, bytes) == (volume.live_blocks, volume.live_bytes),
                "volume {serial} is miscounted"
            );
            check!(blocks > 0 || volume.is_open(), "the closed volume {serial} is empty");
            all_bytes += bytes;
            for holder in volume.all_holders() {
                check!(
                    self.holdings.contains(&(holder, *serial)),
                    "a holding of volume {serial} is not listed"
                );
                *counts.entry(holder).or_insert(0) += 1;
            }
            let is_whole = volume.files().all(|(_, holding)| holding.is_whole);
            check!(is_whole || self.unsettled_volumes.contains(serial), "nobody tends volume {serial}");
        }
        check!(rows == self.volume_blocks.len(), "a block has no volume");
        check!(all_bytes == self.live_bytes, "the volumes' bytes are miscounted");
        check!(counts.values().sum::<u64>() == self.holdings.len() as u64, "a listed holding is gone");
        check!(counts.into_iter().eq(self.holding_counts.iter().copied()), "the holdings are miscounted");
        let mut troubled = self.unsettled_volumes.iter().chain(self.lost_volumes.iter());
        check!(troubled.all(|(serial, ())| self.volumes.contains(serial)), "an unsettled volume is gone");
        Ok(())
    }
}
