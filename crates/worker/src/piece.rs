//! A report on its way from a task to its partition, and how several are packed into one exchange.

use crate::memory::Room;
use bytes::Bytes;
use tablestack_client::content::{Attachment, Uploads};
use tablestack_protocol::Ticket;
use tablestack_protocol::content::NewContent;
use tablestack_protocol::exchange::{Effects, Outcome, Report};
use tablestack_protocol::files::FileOp;
use tablestack_protocol::mail::Body;
use tokio::sync::oneshot;

pub struct Piece {
    pub report: Report,
    /// The report's offsets count from the start of this.
    pub attachment: Attachment,
    /// Roughly what the two come to when encoded.
    pub size: usize,
    pub receipt: Receipt,
}

/// What must last until the partition has answered a report.
#[derive(Default)]
pub struct Receipt {
    /// A task that waits to send its next part.
    pub waiter: Option<oneshot::Sender<()>>,
    pub _room: Room,
    pub _uploads: Option<Box<Uploads>>,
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
    pub fn ending(ticket: Ticket, part: u32, outcome: Outcome) -> Piece {
        let report = Report { ticket, part, effects: Effects::default(), outcome: Some(outcome) };
        Piece { report, attachment: Attachment::default(), size: 0, receipt: Receipt::default() }
    }
}

/// Pieces as one call takes them.
#[derive(Default)]
pub struct Packed {
    pub reports: Vec<Report>,
    pub attachment: Bytes,
    pub receipts: Vec<Receipt>,
}

pub fn pack(pieces: Vec<Piece>) -> Packed {
    let mut attachment = Vec::with_capacity(pieces.iter().map(|piece| piece.attachment.bytes().len()).sum());
    let unpack = |mut piece: Piece| {
        shift(&mut piece.report.effects, attachment.len() as u32);
        attachment.extend_from_slice(piece.attachment.bytes());
        (piece.report, piece.receipt)
    };
    let (reports, receipts) = pieces.into_iter().map(unpack).unzip();
    Packed { reports, attachment: attachment.into(), receipts }
}

fn shift(effects: &mut Effects, by: u32) {
    let shift = |content: &mut NewContent| {
        if let NewContent::Attached { offset, .. } = content {
            *offset += by;
        }
    };
    for op in &mut effects.files {
        if let FileOp::Write { content, .. } = op {
            shift(content);
        }
    }
    for send in &mut effects.sends {
        if let Body::Stored(content) = &mut send.body {
            shift(content);
        }
    }
    if let Some(yields) = &mut effects.yields {
        for body in yields.additions.constants.iter_mut().map(|(_, body)| body).chain(&mut yields.value) {
            if let Body::Stored(content) = body {
                shift(content);
            }
        }
    }
    if let Some(log) = &mut effects.log {
        shift(&mut log.stdout.start);
        shift(&mut log.stderr.start);
    }
}
