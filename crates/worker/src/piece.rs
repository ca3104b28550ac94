//! A report on its way from a task to its partition, and how several are packed into one exchange.

use crate::memory::Room;
use bytes::Bytes;
use std::sync::Arc;
use tablestack_client::content::{Blob, Listed, Uploads};
use tablestack_protocol::LeaseId;
use tablestack_protocol::content::NewContent;
use tablestack_protocol::exchange::{Effects, Outcome, Report};
use tablestack_protocol::files::FileOp;
use tablestack_protocol::mail::Body;
use tokio::sync::oneshot;

pub struct Piece {
    pub report: Report,
    /// The report's offsets count from the start of this.
    pub blob: Blob,
    /// Roughly the encoded size of the report and the blob together.
    pub size: usize,
    pub receipt: Receipt,
}

/// What must last until the partition has answered a report.
#[derive(Default)]
pub struct Receipt {
    /// A task that waits to send its next part.
    pub waiter: Option<oneshot::Sender<()>>,
    pub _room: Room,
    pub _uploads: Option<Arc<Uploads>>,
    pub _listed: Option<Box<Listed>>,
}

impl Receipt {
    pub fn confirm(self) {
        if let Some(waiter) = self.waiter {
            let _ = waiter.send(());
        }
    }
}

impl Piece {
    /// The last report of an attempt, with no effects.
    pub fn ending(lease_id: LeaseId, part: u32, outcome: Outcome) -> Piece {
        let report =
            Report { lease_id, part, effects: Effects::default(), outcome: Some(outcome), worked: None };
        Piece { report, blob: Blob::default(), size: 0, receipt: Receipt::default() }
    }
}

/// Several pieces joined for one exchange, with their blobs end to end.
#[derive(Default)]
pub struct Packed {
    pub reports: Vec<Report>,
    pub blob: Bytes,
    pub receipts: Vec<Receipt>,
}

pub fn pack(pieces: Vec<Piece>) -> Packed {
    let mut blob = Vec::with_capacity(pieces.iter().map(|piece| piece.blob.bytes().len()).sum());
    let unpack = |mut piece: Piece| {
        shift(&mut piece.report.effects, blob.len() as u32);
        blob.extend_from_slice(piece.blob.bytes());
        (piece.report, piece.receipt)
    };
    let (reports, receipts) = pieces.into_iter().map(unpack).unzip();
    Packed { reports, blob: blob.into(), receipts }
}

fn shift(effects: &mut Effects, by: u32) {
    let shift = |content: &mut NewContent| {
        if let NewContent::InBlob { offset, .. } = content {
            *offset += by;
        }
    };
    for op in &mut effects.files {
        if let FileOp::Write { content, .. } = op {
            shift(content);
        }
    }
    for send in &mut effects.sends {
        if let Body::Stored(stored) = &mut send.body {
            shift(&mut stored.content);
        }
    }
    if let Some(yields) = &mut effects.yields {
        for body in yields.additions.constants.iter_mut().map(|(_, body)| body).chain(&mut yields.value) {
            if let Body::Stored(stored) = body {
                shift(&mut stored.content);
            }
        }
    }
    if let Some(log) = &mut effects.log {
        for start in [&mut log.stdout.start, &mut log.stderr.start].into_iter().flatten() {
            shift(&mut start.content);
        }
    }
}
