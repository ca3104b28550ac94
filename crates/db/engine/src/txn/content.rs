//! Taking and dropping references to values that are [stored out of line](crate::content).

use super::{Adoption, SystemMessage, Txn};
use crate::System;
use crate::repair::ROWS_A_STEP;
use std::borrow::Borrow;
use std::collections::BTreeSet;
use std::sync::Arc;
use tablestack_wire::content::{Address, Content, Extent, NewContent, Striped};
use tablestack_wire::limits::{BLOCK_BYTES, LISTED_BLOCKS};
use tablestack_wire::planted::Bug;
use tablestack_wire::volumes::{Hint, Placed, VolumeMisuse};
use tablestack_wire::{Misuse, PartitionId, Refusal, UploadId, ensure};

impl System {
    /// Whether this partition counts the references to `content`, and can [add one](Txn::share).
    pub fn can_share(&self, content: &Content) -> bool {
        let is_whole_here = match content {
            Content::Empty => true,
            Content::Small { partition, extent } => {
                *partition == self.here() && self.content.extent_at(extent.address) == Some(*extent)
            }
            Content::Large(striped) => {
                striped.stripes == [self.here()] && !self.content.lost_uploads.contains(&striped.upload)
            }
        };
        is_whole_here && !self.repair.is_under_way() && self.format().has::<14>()
    }
}

impl Txn {
    /// Takes another reference to content that a row has, and that [can be shared](System::can_share).
    pub fn share(&mut self, content: &Content) {
        match content {
            Content::Empty => {}
            Content::Small { extent, .. } => self.system.content.refer(*extent),
            Content::Large(it) => {
                *self.system.content.shared_uploads.get_or_insert_with(&it.upload, || 1) += 1
            }
        }
    }

    /// Takes one reference for each content that `convert` passes to the [`Adoption`], or none at all.
    pub fn adopt<T>(
        &mut self,
        convert: impl FnOnce(&mut Adoption) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        let (extents, uploads, blocks) = Default::default();
        let uploads_begun = self.content.uploads_begun;
        let mut adoption = Adoption { txn: self, extents, uploads, blocks, uploads_begun };
        let converted = convert(&mut adoption)?;
        let Adoption { extents, uploads, blocks, uploads_begun, .. } = adoption;
        self.volumes.check_vacant(blocks.iter().map(|&(_, _, extent)| extent))?;
        self.system.content.refer_to_all(extents)?;
        self.system.content.uploads_begun = uploads_begun;
        blocks.into_iter().for_each(|(upload, block, extent)| self.add_block(upload, block, extent));
        uploads.iter().for_each(|upload| _ = self.system.content.uploads.remove(upload));
        Ok(converted)
    }

    /// Drops one reference to each of `contents`.
    #[inline]
    pub fn free(&mut self, contents: impl IntoIterator<Item = impl Borrow<Content>>) {
        for content in contents {
            match content.borrow() {
                Content::Empty => {}
                // The repair frees whatever no row refers to.
                _ if self.repair.is_under_way() || Bug::SkipFree.is_planted() => {}
                Content::Small { partition, extent } => {
                    self.send(*partition, &SystemMessage::FreeExtent(extent.address));
                }
                Content::Large(striped) => self.free_upload(striped.upload, &striped.stripes),
            }
        }
    }

    fn free_upload(&mut self, upload: UploadId, stripes: &[PartitionId]) {
        // A partition that is listed twice has still counted one reference.
        for &stripe in BTreeSet::from_iter(stripes) {
            self.send(stripe, &SystemMessage::UploadFreed(upload));
        }
    }

    pub(crate) fn add_block(&mut self, upload: UploadId, block: u64, extent: Extent) {
        self.system.content.blocks.insert((upload, block), extent);
        self.system.volumes.add_block(extent);
    }

    /// Drops one reference to an upload whose blocks this partition owns.
    pub(crate) fn release_upload(&mut self, upload: UploadId) {
        if let Some(references @ 2..) = self.content.lost_uploads.get(&upload).copied() {
            self.system.content.lost_uploads.insert(upload, references - 1);
        } else if !self.content.lost_uploads.is_empty() {
            self.system.content.lost_uploads.remove(&upload);
        }
        match self.system.content.shared_uploads.remove(&upload) {
            Some(references @ 2..) => _ = self.system.content.shared_uploads.insert(upload, references - 1),
            _ => self.free_blocks(upload),
        }
    }

    /// Frees all the blocks of an upload, in steps if they are many.
    pub(crate) fn free_blocks(&mut self, upload: UploadId) {
        if self.backups.pins_upload(&self.content, upload) {
            self.system.backups.pinned_uploads.insert(upload, ());
            return;
        }
        if self.free_some_blocks(upload).0 == ROWS_A_STEP {
            self.put_off(&SystemMessage::FreeRest(upload));
        }
    }

    /// Takes one such step. Returns how many blocks it has freed, and their size.
    pub(crate) fn free_some_blocks(&mut self, upload: UploadId) -> (usize, u64) {
        self.system.content.unlinked.remove(&upload);
        let blocks = Vec::from_iter(self.content.blocks_of(upload, 0).take(ROWS_A_STEP));
        for &(block, extent) in &blocks {
            self.system.content.blocks.remove(&(upload, block));
            let (volumes, policy) = self.system.volumes_mut();
            volumes.free_block(extent, &policy);
        }
        self.spend(blocks.len());
        (blocks.len(), blocks.iter().map(|(_, extent)| u64::from(extent.len)).sum())
    }
}

impl Adoption<'_> {
    pub fn content(&mut self, offer: NewContent) -> Result<Content, Refusal> {
        match offer {
            NewContent::Empty | NewContent::InBlob { len: 0, .. } => Ok(Content::Empty),
            NewContent::InBlob { offset, len, checksum } => {
                let whole = self.txn.blob.unwrap_or_default();
                ensure(u64::from(offset) + u64::from(len) <= whole.len.into(), Misuse::OutsideBlob)?;
                ensure(len as usize <= BLOCK_BYTES, Misuse::ContentBeyondBlock)?;
                let address = Address { offset: whole.address.offset + offset, ..whole.address };
                let extent = Extent { address, len, checksum };
                self.extents.push(extent);
                Ok(Content::Small { partition: self.txn.here(), extent })
            }
            NewContent::Uploaded { upload, size } => {
                let row = self.txn.content.uploads.get(&upload).ok_or(Refusal::UploadExpired)?;
                ensure(self.uploads.insert(upload), Misuse::LinkedTwice)?;
                ensure((row.bytes, row.end) == (size, size), VolumeMisuse::Incomplete)?;
                Ok(self.large(upload, size, self.txn.content.blocks.get(&(upload, 0)).copied()))
            }
            NewContent::Placed(blocks) => {
                let Some((last, others)) = blocks.split_last() else { return Ok(Content::Empty) };
                LISTED_BLOCKS.check(blocks.len())?;
                let is_full = |block: &Placed| block.place.span.len as usize == BLOCK_BYTES;
                ensure(others.iter().all(is_full), VolumeMisuse::Incomplete)?;
                self.uploads_begun += 1;
                let upload = UploadId::new(self.txn.here(), self.uploads_begun);
                for (number, &block) in (0..).zip(&blocks) {
                    self.txn.volumes.check_offer(self.txn.here(), block)?;
                    self.blocks.push((upload, number, block.place.into()));
                }
                let size = (others.len() * BLOCK_BYTES) as u64 + u64::from(last.place.span.len);
                Ok(self.large(upload, size, Some(blocks[0].place.into())))
            }
        }
    }

    fn large(&self, upload: UploadId, size: u64, first: Option<Extent>) -> Content {
        let first = first.and_then(|extent| self.txn.place_of(extent));
        let hint = first.map(|(place, volume)| Hint { place, holders: volume.holders().collect() });
        let (linked_at, stripes) = (self.txn.now(), vec![self.txn.here()]);
        Content::Large(Arc::new(Striped { upload, linked_at, size, stripes, hint }))
    }
}
