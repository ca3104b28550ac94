//! Large content: blocks on bulk partitions, and a row on the work partition that will link them.
//!
//! A bulk partition that has blocks of an unlinked upload keeps asking that work partition about it.
//! Once the row is gone without a link, no link can follow, and the answer is to abandon them. A link
//! is announced on the same stream as that answer, so it always arrives first.

use super::Storage;
use crate::Kernel;
use crate::procedure::{Query, Run, require};
use crate::record::Record;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::content::{BeginUpload, Extent, LocateBlocks, PutBlock, TouchUploads};
use tablestack_protocol::limits::{BLOCK_BYTES, MAX_STRIPES, PAGE_ROWS, UPLOAD_TICKS};
use tablestack_protocol::{Inode, PartitionId, Refusal};

const DOUBT_EVERY: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Upload {
    pub stripes: Vec<PartitionId>,
    /// The tick at which it was last touched.
    pub touched: u64,
}

impl Run for BeginUpload {
    fn run(self, kernel: &mut Kernel) -> Result<Inode, Refusal> {
        kernel.require_work_partition()?;
        require(
            (1..=MAX_STRIPES).contains(&self.stripes.len()),
            "an upload has too few or too many stripes",
        )?;
        let is_bulk = |&stripe: &PartitionId| kernel.is_kind(stripe, PartitionKind::Bulk);
        require(self.stripes.iter().all(is_bulk), "blocks belong on bulk partitions")?;
        let upload = kernel.files.new_inode(kernel.partition);
        kernel.content.uploads.insert(upload, Upload { stripes: self.stripes, touched: kernel.ticks });
        Ok(upload)
    }
}

impl Run for TouchUploads {
    fn run(self, kernel: &mut Kernel) -> Result<(), Refusal> {
        for upload in &self.uploads {
            if let Some(row) = kernel.content.uploads.get_mut(upload) {
                row.touched = kernel.ticks;
            }
        }
        Ok(())
    }
}

impl Run for PutBlock {
    fn run(self, kernel: &mut Kernel) -> Result<(), Refusal> {
        let extent = kernel.content.attachment.unwrap_or_default();
        require(kernel.is_kind(kernel.partition, PartitionKind::Bulk), "blocks belong on bulk partitions")?;
        require(kernel.is_kind(self.upload.maker(), PartitionKind::Work), "no partition began this upload")?;
        require((1..=BLOCK_BYTES).contains(&(extent.len as usize)), "a block is empty or too large")?;
        require(extent.checksum == self.checksum, "a block does not match its checksum")?;
        if let Some(earlier) = kernel.content.blocks.get(&(self.upload, self.block)) {
            return require(earlier.checksum == self.checksum, "a block cannot be changed");
        }
        if kernel.content.blocks_of(self.upload, 0).next().is_none() {
            kernel.content.unlinked.insert(self.upload, kernel.now());
        }
        kernel.content.refer(extent, 1);
        kernel.content.blocks.insert((self.upload, self.block), extent);
        Ok(())
    }
}

impl Query for LocateBlocks {
    fn answer(&self, kernel: &Kernel) -> Result<Vec<(u64, Extent)>, Refusal> {
        Ok(kernel
            .content
            .blocks_of(self.upload, self.from)
            .take(PAGE_ROWS.min(self.limit as usize))
            .collect())
    }
}

impl Storage {
    fn blocks_of(&self, upload: Inode, from: u64) -> impl Iterator<Item = (u64, Extent)> {
        let rows = self.blocks.iter_from(&(upload, from));
        rows.map_while(move |&((owner, block), extent)| (owner == upload).then_some((block, extent)))
    }

    pub(crate) fn keep_blocks(&mut self, upload: Inode) {
        self.unlinked.remove(&upload);
    }

    pub(crate) fn abandon_blocks(&mut self, upload: Inode) {
        if self.unlinked.contains(&upload) {
            self.free_blocks(upload);
        }
    }

    pub(crate) fn free_blocks(&mut self, upload: Inode) {
        self.unlinked.remove(&upload);
        let free = |_, extent: Extent| _ = self.attachments.remove(&extent.address);
        self.blocks.drain_from(&(upload, 0), |&(owner, _)| owner == upload, free);
    }
}

impl Kernel {
    pub(crate) fn answer_doubt(&mut self, asker: PartitionId, upload: Inode) {
        if !self.content.uploads.contains(&upload) {
            self.post(asker, Record::UploadAbandoned(upload));
        }
    }

    pub(crate) fn review_uploads(&mut self) {
        let idle = self.content.uploads.iter().filter(|(_, row)| self.ticks - row.touched > UPLOAD_TICKS);
        for upload in idle.map(|&(upload, _)| upload).collect::<Vec<_>>() {
            self.content.uploads.remove(&upload);
        }
        let now = self.now();
        let doubtful = self.content.unlinked.iter().filter(|&&(upload, asked)| {
            now.since(asked) > DOUBT_EVERY && !self.streams.is_stalled(upload.maker(), now)
        });
        for upload in doubtful.map(|&(upload, _)| upload).collect::<Vec<_>>() {
            self.content.unlinked.insert(upload, now);
            self.post(upload.maker(), Record::UploadDoubted(upload));
        }
    }
}
