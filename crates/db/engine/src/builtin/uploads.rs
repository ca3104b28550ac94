//! Large content: blocks on bulk partitions, and a row on the work partition that will link them.
//!
//! A bulk partition that has blocks of an unlinked upload keeps asking that work partition about it. If the upload's
//! row is gone, no link can follow, so the work partition answers that the blocks are abandoned. The row also goes when
//! the upload is linked. But the link is announced earlier on the same stream, so the bulk partition then ignores the
//! answer.
//!
//! Any writer can put a block under any id, also one that is yet to be given out, or has been freed. So an answer counts
//! only if no block has come since the question, and no reader is shown blocks that may have come after the link.
//!
//! An unsafe recovery ends the upload, since blocks that were acknowledged may be gone.

use super::Builtin;
use crate::content::Upload;
use crate::txn::SystemMessage;
use crate::{Query, Run, System, Txn};
use std::time::Duration;
use tablestack_wire::cluster::PartitionKind;
use tablestack_wire::content::{BeginUpload, Extent, LocateBlocks, PutBlock, TouchUploads};
use tablestack_wire::limits::{BLOCK_BYTES, CONTENT, MAX_STRIPES, PAGE_ROWS, UPLOAD_TICKS};
use tablestack_wire::{Misuse, Refusal, Time, UploadId, ensure};

const DOUBT_EVERY: Duration = Duration::from_secs(10);

impl Run<Builtin> for BeginUpload {
    fn run(self, _: &mut Builtin, txn: &mut Txn) -> Result<UploadId, Refusal> {
        txn.require_kind(PartitionKind::Work)?;
        ensure((0..=MAX_STRIPES).contains(&self.stripes.len()), Misuse::StripeCount)?;
        let is_bulk = |&stripe: &_| txn.is_kind(stripe, PartitionKind::Bulk);
        ensure(self.stripes.iter().all(is_bulk), Misuse::WrongPartition(PartitionKind::Bulk))?;
        // Before the holders are up, their room is unknown. `OpenVolume` then has the writer wait.
        let room = txn.holders.room_for(txn.copies());
        if self.size > room && txn.holders.serving > txn.copies() as u64 / 2 {
            let capacity = txn.holders.capacity_for(txn.copies()).max(room);
            CONTENT.with_max(capacity as usize).check(self.size as usize)?;
            let [size, room] = [self.size, room].map(|bytes| bytes.div_ceil(1 << 20));
            let advice = "delete files, or add a holder";
            return Err(Refusal::Full(format!(
                "the holders' disks are too full for {size} MiB, with room for {room} MiB; {advice}"
            )));
        }

        let serial = txn.content.uploads_begun + 1;
        let upload = UploadId::new(txn.here(), serial);
        let row = Upload { stripes: self.stripes, touched: txn.ticks(), bytes: 0, end: 0 };
        txn.system.content.uploads_begun = serial;
        txn.system.content.uploads.insert(upload, row);
        Ok(upload)
    }
}

impl Run<Builtin> for TouchUploads {
    fn run(self, _: &mut Builtin, txn: &mut Txn) -> Result<(), Refusal> {
        let ticks = txn.ticks();
        for upload in &self.uploads {
            if let Some(row) = txn.system.content.uploads.get_mut(upload) {
                row.touched = ticks;
            }
        }
        Ok(())
    }
}

impl Run<Builtin> for PutBlock {
    fn run(self, _: &mut Builtin, txn: &mut Txn) -> Result<u32, Refusal> {
        let (extent, unsafe_recoveries) = (txn.blob.unwrap_or_default(), txn.header().unsafe_recoveries);
        txn.require_kind(PartitionKind::Bulk)?;
        ensure(txn.is_kind(self.upload.maker(), PartitionKind::Work), Misuse::NoSuchUpload)?;
        ensure((1..=BLOCK_BYTES).contains(&(extent.len as usize)), Misuse::BlockSize)?;
        ensure(extent.checksum == self.checksum, Misuse::BlockChecksum)?;
        let now = txn.now();
        if txn.content.unlinked.contains(&self.upload) {
            txn.system.content.unlinked.insert(self.upload, now);
        }
        if let Some(earlier) = txn.content.blocks.get(&(self.upload, self.block)) {
            return ensure(earlier.checksum == self.checksum, Misuse::BlockChanged)
                .map(|()| unsafe_recoveries);
        }

        let content = &mut txn.system.content;
        if content.blocks_of(self.upload, 0).next().is_none() {
            content.unlinked.insert(self.upload, now);
        }
        content.refer(extent);
        content.blocks.insert((self.upload, self.block), extent);
        Ok(unsafe_recoveries)
    }
}

impl Query<Builtin> for LocateBlocks {
    fn answer(&self, _: &Builtin, system: &System) -> Result<Vec<(u64, Extent)>, Refusal> {
        // Either the news of the link is on its way, or these blocks will be found abandoned.
        ensure(
            system.content.unlinked.get(&self.upload).is_none_or(|&at| at < self.linked_at),
            Refusal::Busy,
        )?;
        let blocks = system.content.blocks_of(self.upload, self.from);
        Ok(blocks.take(PAGE_ROWS.min(self.limit as usize)).collect())
    }
}

/// The upload's maker had no row of it, when the question that was `asked_at` that time reached it.
pub(super) fn on_abandoned(txn: &mut Txn, upload: UploadId, asked_at: Time) {
    if txn.content.unlinked.get(&upload) == Some(&asked_at) {
        txn.free_blocks(upload);
    }
}

/// Drops the uploads that were begun here and have fallen idle, and asks about those whose blocks are here.
pub(super) fn review(txn: &mut Txn) {
    let ticks = txn.ticks();
    let idle = txn.content.uploads.iter().filter(|(_, row)| ticks - row.touched > UPLOAD_TICKS);
    for upload in idle.map(|&(upload, _)| upload).collect::<Vec<_>>() {
        txn.system.content.uploads.remove(&upload);
        txn.send(txn.here(), &SystemMessage::FreeRest(upload));
    }
    let now = txn.now();
    let is_doubtful = |&&(upload, asked): &&(UploadId, _)| {
        now.since(asked) > DOUBT_EVERY && !txn.is_stalled(upload.maker())
    };
    for (upload, _) in txn.content.unlinked.iter().filter(is_doubtful).copied().collect::<Vec<_>>() {
        txn.system.content.unlinked.insert(upload, now);
        txn.send(upload.maker(), &SystemMessage::UploadDoubted(upload, now));
    }
}
