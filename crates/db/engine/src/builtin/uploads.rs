//! Uploads: content whose blocks are too many for one call, or not yet known.
//!
//! An upload gains its blocks a batch at a time, until a call links it. One that falls idle is dropped with its blocks.

use super::Builtin;
use crate::content::Upload;
use crate::txn::SystemMessage;
use crate::{Run, Txn};
use tablestack_wire::cluster::PartitionKind;
use tablestack_wire::content::{BeginUpload, TouchUploads};
use tablestack_wire::limits::UPLOAD_TICKS;
use tablestack_wire::{Refusal, UploadId};

impl Run<Builtin> for BeginUpload {
    fn run(self, _: &mut Builtin, txn: &mut Txn) -> Result<UploadId, Refusal> {
        txn.require_kind(PartitionKind::Work)?;
        if self.size > txn.holders.room_for(txn.copies(), txn.format()) && txn.knows_room() {
            txn.check_room(self.size, self.size)?;
        }

        let serial = txn.content.uploads_begun + 1;
        let upload = UploadId::new(txn.here(), serial);
        let row = Upload { touched: txn.ticks(), bytes: 0, end: 0 };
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

/// Drops the uploads that have fallen idle.
pub(super) fn review(txn: &mut Txn) {
    let ticks = txn.ticks();
    let idle = txn.content.uploads.iter().filter(|(_, row)| ticks - row.touched > UPLOAD_TICKS);
    for upload in idle.map(|&(upload, _)| upload).collect::<Vec<_>>() {
        txn.system.content.uploads.remove(&upload);
        txn.put_off(&SystemMessage::FreeRest(upload));
    }
}
