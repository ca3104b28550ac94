//! Values stored out of line: which bytes on the blob log are still wanted.
//!
//! Each value has a row of its own, with its checksum and a reference count, even if one call's blob brought many. So
//! each is checked, copied, lost and freed by itself, and none is larger than a block. A `Content` value *is* one
//! reference: it moves from row to row, across partitions too, and whoever drops it must [free](crate::Txn::free) it.
//! The store frees the disk space that no row covers.
//!
//! An unsafe recovery can bring back references that were dropped or passed on. So its [repair](crate::repair) counts
//! them all anew.

use serde::{Deserialize, Serialize};
use tablestack_schema::Row;
use tablestack_tables::{Tables, Tree};
use tablestack_wire::content::{Address, Extent};
use tablestack_wire::{Misuse, Refusal, Time, UploadId, ensure};

/// The count of uploads.
#[derive(Clone, Default, Tables)]
pub struct Storage {
    /// The values on the partition's blob log that rows still refer to. No two overlap.
    #[table(key(..))]
    pub blobs: Tree<Address, Blob>,
    /// On a work partition: the uploads that have begun, and are not yet linked.
    #[since(12)]
    #[table(key(upload))]
    pub uploads: Tree<UploadId, Upload>,
    /// The blocks of the large content that the partition owns. `term` and `number` are the halves of a volume's serial number.
    #[table(key(upload, block))]
    pub blocks: Tree<(UploadId, u64), Extent>,
    /// On a bulk partition: the uploads of format 11 that are not known to be linked, and when it asked about each.
    #[table(name = "unlinked_uploads", key(upload), value(asked_at))]
    pub unlinked: Tree<UploadId, Time>,
    /// The serial number of the partition's latest upload.
    pub(crate) uploads_begun: u64,
    /// The uploads to which several rows refer, after a copy or an unsafe recovery.
    #[since(12)]
    #[table(key(upload), value(references))]
    pub(crate) shared_uploads: Tree<UploadId, u32>,
    /// The uploads that were freed in the time that an unsafe recovery lost, and to which rows refer again.
    #[since(12)]
    #[table(key(upload), value(references))]
    pub lost_uploads: Tree<UploadId, u32>,
    /// The blobs that an unsafe recovery has lost, and to which rows still refer.
    #[since(12)]
    #[table(key(..), value(references))]
    pub lost_blobs: Tree<Address, u32>,
    /// On a bulk partition whose volumes have no holders yet: the tick at which it asks partition 0 for them.
    #[since(12)]
    pub(crate) asks_for_heirs_at: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, Row)]
pub struct Blob {
    /// Its size in bytes.
    pub len: u32,
    /// The CRC-32 of its bytes. It is masked, since any role may fetch an extent whose checksum it knows.
    #[column(secret)]
    pub checksum: u32,
    /// How many rows and partition messages refer to it.
    pub references: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize, Row)]
pub struct Upload {
    /// The tick at which it was last touched.
    pub touched: u64,
    /// The size of the blocks that have been noted.
    pub bytes: u64,
    /// Where the last of those blocks ends. They leave no gap if this equals `bytes`.
    pub end: u64,
}

impl Storage {
    /// Whether the volumes from format 11 have yet to be given their holders. Until then they would seem lost.
    pub fn awaits_heirs(&self) -> bool {
        self.asks_for_heirs_at.is_some()
    }

    /// The blobs that are still referred to, in order of address.
    pub fn extents(&self) -> impl Iterator<Item = Extent> {
        self.cold_extents_from(Address::default())
    }

    /// Like [`extents_from`](Self::extents_from), for a long walk. It leaves evicted pages evicted.
    pub fn cold_extents_from(&self, from: Address) -> impl Iterator<Item = Extent> {
        let rows = self.blobs.copies_from_floor(from);
        let extents = rows.map(|(address, row)| Extent { address, len: row.len, checksum: row.checksum });
        extents.skip_while(move |extent| extent.address < from && extent.end() <= from)
    }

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

    /// Drops one reference to the blob that holds `address`. After an unsafe recovery, the blob may be lost.
    pub(crate) fn free_extent(&mut self, address: Address) {
        if !self.lost_blobs.is_empty()
            && let Some(references) = self.lost_blobs.remove(&address)
        {
            if references > 1 {
                self.lost_blobs.insert(address, references - 1);
            }
            return;
        }
        let Some(start) = self.extent_at(address).map(|extent| extent.address) else { return };
        let Some(&row) = self.blobs.get(&start) else { return };
        match row.references - 1 {
            0 => self.blobs.remove(&start),
            references => self.blobs.insert(start, Blob { references, ..row }),
        };
    }

    pub fn blocks_of(&self, upload: UploadId, from: u64) -> impl Iterator<Item = (u64, Extent)> {
        let rows = self.blocks.iter_from(&(upload, from));
        rows.map_while(move |&((owner, block), extent)| (owner == upload).then_some((block, extent)))
    }
}
