//! Values stored out of line: which bytes on the blob log are still wanted.
//!
//! Each value has a row of its own, with its checksum and a reference count, even if one call's blob brought many. So
//! each is checked, copied, lost and freed by itself, and none is larger than a block. A `Content` value *is* one
//! reference: it moves from row to row, across partitions too, and whoever drops it must free it.
//! The store frees the disk space that no row covers.
//!
//! A work partition that has lost entries brings back references that it had dropped or passed
//! on, to blobs anywhere. If others have acted on what it has lost, nobody can tell which counts are too low. Every
//! partition then keeps for good the blobs that it has when it hears of that.

use crate::wire::content::{Address, Extent, Segment};
use serde::{Deserialize, Serialize};
use tablestack_engine::content::Blob;
use tablestack_tables::{FrozenTables, Tree};
use tablestack_wire::{Misuse, PartitionId, Refusal, Time, UploadId, ensure};

/// The count of uploads, and the blobs that are kept for good.
#[derive(Clone, Default, FrozenTables)]
pub struct Storage {
    /// The values on the partition's blob log that rows still refer to. No two overlap.
    #[table]
    pub blobs: Tree<Address, Blob>,
    /// On a work partition: the uploads that have begun, and are not yet linked.
    #[table]
    #[dropped]
    pub uploads: Tree<UploadId, Upload>,
    /// On a bulk partition: the blocks of large content.
    #[table]
    pub blocks: Tree<(UploadId, u64), Extent>,
    /// On a bulk partition: the uploads that are not known to be linked, and when it last asked about each or got a block of it.
    #[table]
    pub unlinked: Tree<UploadId, Time>,
    /// The serial number of the partition's latest upload.
    pub(crate) uploads_begun: u64,
    /// The time of the latest unsafe recovery of a work partition that the partition has heard of.
    #[dropped]
    pub(crate) miscounted_at: Time,
    /// The last blob that it had then. No blob up to that one is ever freed.
    #[dropped]
    pub(crate) kept_through: Option<Address>,
    /// The work partitions whose unsafe recoveries have put the counts of references in doubt.
    #[table]
    #[dropped]
    pub(crate) doubts: Tree<PartitionId, Doubt>,
    /// While there is a doubt: the last blob that it concerns.
    #[dropped]
    pub(crate) doubted_through: Option<Address>,
    /// When the partition last heard of a new doubt.
    #[dropped]
    pub(crate) doubted_at: Time,
    /// The blobs whose frees wait for the end of the doubt.
    #[table]
    #[dropped]
    pub(crate) put_off_blobs: Tree<Address, u32>,
    /// The uploads whose frees wait likewise.
    #[table]
    #[dropped]
    pub(crate) put_off_uploads: Tree<UploadId, ()>,
}

/// A tick frees so many of the blobs that were put off, and as many uploads.
const FREED_A_TICK: usize = 1024;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Doubt {
    /// The number of the last unsafe recovery that has raised a doubt.
    pub raised: u32,
    /// The number of the last whose doubt has ended.
    pub ended: u32,
}

impl Doubt {
    pub fn is_open(self) -> bool {
        self.raised > self.ended
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Upload {
    /// The bulk partitions that hold its blocks.
    pub stripes: Vec<PartitionId>,
    /// The tick at which it was last touched.
    pub touched: u64,
}

impl Storage {
    /// The blobs that are still referred to and end after `from`, in order of address.
    pub fn extents_from(&self, from: Address) -> impl Iterator<Item = Extent> {
        let blobs = &self.blobs;
        let holder = blobs
            .floor(&from)
            .filter(|(start, row)| start.segment == from.segment && from.offset - start.offset < row.len);
        let rows = blobs.iter_from(&holder.map_or(from, |&(start, _)| start));
        rows.map(|&(address, row)| Extent { address, len: row.len, checksum: row.checksum })
    }

    /// The blob that holds `address`, if it is still referred to.
    pub fn extent_at(&self, address: Address) -> Option<Extent> {
        self.extents_from(address).next().filter(|extent| extent.address <= address)
    }

    pub(crate) fn refer(&mut self, Extent { address, len, checksum }: Extent) {
        self.blobs.get_or_insert_with(&address, || Blob { len, checksum, references: 0 }).references += 1;
    }

    /// Takes a reference to each extent, unless one overlaps another that is not the same.
    pub(crate) fn refer_to_all(&mut self, mut extents: Vec<Extent>) -> Result<(), Refusal> {
        extents.sort_unstable();
        let fit = |one: Extent, next: Extent| one == next || one.end() <= next.address;
        let fits_rows = |&new: &Extent| self.extents_from(new.address).next().is_none_or(|row| fit(new, row));
        let all_fit = extents.is_sorted_by(|&one, &next| fit(one, next)) && extents.iter().all(fits_rows);
        ensure(all_fit, Misuse::ContentsOverlap)?;
        extents.into_iter().for_each(|extent| self.refer(extent));
        Ok(())
    }

    /// Drops one reference to the blob that holds `address`. After an unsafe recovery, the blob may be unknown.
    pub(crate) fn free_extent(&mut self, address: Address) {
        let start = self.extent_at(address).map(|extent| extent.address);
        let Some(start) = start.filter(|&start| Some(start) > self.kept_through) else { return };
        if Some(start) <= self.doubted_through {
            return *self.put_off_blobs.get_or_insert_with(&start, || 0) += 1;
        }
        let Some(&row) = self.blobs.get(&start) else { return };
        match row.references - 1 {
            0 => self.blobs.remove(&start),
            references => self.blobs.insert(start, Blob { references, ..row }),
        };
    }

    /// Whether some partition has lost entries on which others had acted, so that a row may be in two places.
    pub fn is_miscounted(&self) -> bool {
        self.miscounted_at > Time::default()
    }

    /// Whether such a loss was found after that time.
    pub fn is_miscounted_since(&self, time: Time) -> bool {
        self.miscounted_at > time
    }

    /// When the latest such loss was found.
    pub fn miscounted_at(&self) -> Time {
        self.miscounted_at
    }

    /// A number that rises with each doubt that the partition hears of.
    pub fn doubts_raised(&self) -> u64 {
        self.doubts.iter().map(|(_, doubt)| u64::from(doubt.raised)).sum()
    }

    /// Whether it is still being found out if an unsafe recovery since that time has lost such entries.
    pub fn is_in_doubt_since(&self, time: Time) -> bool {
        self.doubted_at >= time && self.is_in_doubt()
    }

    pub fn is_in_doubt(&self) -> bool {
        self.doubts.iter().any(|(_, doubt)| doubt.is_open())
    }

    /// Gives up counting the references to the blobs that there are now.
    pub(crate) fn keep_for_good(&mut self) {
        self.kept_through = self.kept_through.max(self.last_blob());
    }

    fn last_blob(&self) -> Option<Address> {
        let end = Address { segment: Segment { term: u32::MAX, number: u32::MAX }, offset: u32::MAX };
        self.blobs.floor(&end).map(|&(last, _)| last)
    }

    /// Puts off the frees of the blobs that there are now, unless that doubt has ended. Returns whether it is news.
    pub(crate) fn doubt(&mut self, of: PartitionId, recovery: u32) -> bool {
        let before = self.doubts.get(&of).copied().unwrap_or_default();
        if recovery <= before.ended {
            return false;
        }
        self.doubts.insert(of, Doubt { raised: before.raised.max(recovery), ..before });
        self.doubted_through = self.doubted_through.max(self.last_blob());
        recovery > before.raised
    }

    pub(crate) fn end_doubt(&mut self, of: PartitionId, recovery: u32) {
        let doubt = self.doubts.get_or_insert_with(&of, Doubt::default);
        doubt.ended = doubt.ended.max(recovery);
        if !self.is_in_doubt() {
            self.doubted_through = None;
        }
    }

    pub(crate) fn free_what_was_put_off(&mut self) {
        if self.doubted_through.is_some() {
            return;
        }
        for (address, frees) in Vec::from_iter(self.put_off_blobs.iter().take(FREED_A_TICK).copied()) {
            self.put_off_blobs.remove(&address);
            (0..frees).for_each(|_| self.free_extent(address));
        }
        for (upload, ()) in Vec::from_iter(self.put_off_uploads.iter().take(FREED_A_TICK).copied()) {
            self.put_off_uploads.remove(&upload);
            self.free_blocks(upload);
        }
    }

    pub(crate) fn blocks_of(&self, upload: UploadId, from: u64) -> impl Iterator<Item = (u64, Extent)> {
        let rows = self.blocks.iter_from(&(upload, from));
        rows.map_while(move |&((owner, block), extent)| (owner == upload).then_some((block, extent)))
    }

    pub(crate) fn free_blocks(&mut self, upload: UploadId) {
        self.unlinked.remove(&upload);
        if self.blocks_of(upload, 0).any(|(_, extent)| Some(extent.address) <= self.kept_through) {
            return;
        }
        if self.blocks_of(upload, 0).any(|(_, extent)| Some(extent.address) <= self.doubted_through) {
            self.put_off_uploads.insert(upload, ());
            return;
        }
        let free = |_, extent: Extent| _ = self.blobs.remove(&extent.address);
        self.blocks.drain_from(&(upload, 0), |&(owner, _)| owner == upload, free);
    }
}
