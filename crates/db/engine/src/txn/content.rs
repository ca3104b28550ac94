//! Taking and dropping references to values that are [stored out of line](crate::content).

use super::{Adoption, SystemMessage, Txn};
use std::borrow::Borrow;
use std::collections::BTreeSet;
use std::sync::Arc;
use tablestack_wire::content::{Address, Content, Extent, NewContent, Striped};
use tablestack_wire::limits::BLOCK_BYTES;
use tablestack_wire::planted::Bug;
use tablestack_wire::{Misuse, PartitionId, Refusal, UploadId, ensure};

impl Txn {
    /// Takes one reference for each content that `convert` passes to the [`Adoption`], or none at all.
    pub fn adopt<T>(
        &mut self,
        convert: impl FnOnce(&mut Adoption) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        let mut adoption = Adoption { txn: self, extents: Vec::new(), uploads: BTreeSet::new() };
        let converted = convert(&mut adoption)?;
        let Adoption { extents, uploads, .. } = adoption;
        self.system.content.refer_to_all(extents)?;
        for upload in uploads {
            for stripe in self.system.content.uploads.remove(&upload).into_iter().flat_map(|row| row.stripes)
            {
                self.send(stripe, &SystemMessage::UploadLinked(upload));
            }
        }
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

    /// News from any partition but the upload's maker can overtake the link, which would then keep a block that had
    /// come late. So the maker repeats the news, behind the link.
    fn free_upload(&mut self, upload: UploadId, stripes: &[PartitionId]) {
        // A partition that is listed twice has still counted one reference.
        for &stripe in BTreeSet::from_iter(stripes) {
            self.send(stripe, &SystemMessage::UploadFreed(upload));
        }
        if upload.maker() != self.here() {
            self.send(upload.maker(), &SystemMessage::RepeatUploadFreed(upload, stripes.to_vec()));
        }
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
            NewContent::Placed(_) => Err(Refusal::UploadExpired),
            NewContent::Uploaded { upload, size } => {
                let row = self.txn.content.uploads.get(&upload).ok_or(Refusal::UploadExpired)?;
                ensure(self.uploads.insert(upload), Misuse::LinkedTwice)?;
                let striped = Striped {
                    upload,
                    linked_at: self.txn.now(),
                    size,
                    stripes: row.stripes.clone(),
                    hint: None,
                };
                Ok(Content::Large(Arc::new(striped)))
            }
        }
    }
}
