//! A report on its way from a task to its partition, and how several are packed into one exchange.

use crate::memory::Room;
use bytes::Bytes;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tablestack_client::content::{Blob, Listed, Uploads};
use tablestack_protocol::content::NewContent;
use tablestack_protocol::exchange::{Effects, Outcome, Report};
use tablestack_protocol::files::FileOp;
use tablestack_protocol::mail::Body;
use tablestack_protocol::{LeaseId, Time};
use tokio::sync::oneshot;
use tokio::time::Instant;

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
    /// When the work began and ended, by this machine's own clock.
    pub span: Option<Range<Instant>>,
    /// A program or function may have heard, by ways of its own, of what others have saved. No snapshot may have its
    /// result without that.
    pub has_hidden_causes: bool,
    /// The least time that the work was to take.
    pub length: Duration,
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

/// Work that seems to end after `now` was timed by a clock that has since been set back. It is placed anew, by how long
/// ago it was done. But a start that is not in the future stays if it can. The slot's last task keeps its times, and
/// the cluster's clock may have run more slowly than this machine's since then.
pub fn redate(reports: &mut [Report], receipts: &[Receipt], now: Time) {
    let own_now = Instant::now();
    for (report, receipt) in reports.iter_mut().zip(receipts) {
        if let (Some(worked), Some(span)) = (&mut report.worked, &receipt.span)
            && worked.started_at.after(Duration::from_micros(worked.micros)) > now
        {
            let ended_at = now.before(own_now - span.end);
            worked.started_at = match worked.started_at <= now {
                true => worked.started_at.min(ended_at.before(receipt.length)),
                false => ended_at.before(span.end - span.start),
            };
            worked.micros = ended_at.since(worked.started_at).as_micros() as u64;
        }
    }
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

#[cfg(test)]
mod tests {
    use super::*;
    use tablestack_protocol::exchange::Worked;

    #[test]
    fn only_work_that_lies_in_the_future_is_placed_anew_and_it_keeps_its_order() {
        const SECOND: u64 = 1_000_000;
        let (own_now, now) = (Instant::now(), Time(1000 * SECOND));
        let piece = |(ago, started_at): (u64, u64)| {
            let mut piece = Piece::ending(0, 0, Outcome::Returned);
            piece.report.worked = Some(Worked {
                started_at: Time(started_at * SECOND),
                micros: 7,
                usage: None,
                input_bytes: 0,
            });
            let start = own_now - Duration::from_secs(ago);
            piece.receipt.span = Some(start..start + Duration::from_secs(1));
            piece
        };
        let mut packed = pack([(3, 997), (2, 87_398), (1, 87_399)].map(piece).into());
        redate(&mut packed.reports, &packed.receipts, now);
        let [sound, first, second] = [0, 1, 2].map(|at| packed.reports[at].worked.unwrap());
        assert_eq!((sound.started_at, sound.micros), (Time(997 * SECOND), 7));
        assert_eq!((first.micros, second.started_at.0 - first.started_at.0), (SECOND, SECOND));
        assert!(second.started_at.0 + second.micros <= now.0);
    }

    #[tokio::test(start_paused = true)]
    async fn long_work_keeps_its_start_if_the_clusters_clock_has_fallen_behind() {
        let (start, seconds) = (Instant::now(), Duration::from_secs);
        tokio::time::advance(seconds(13)).await;
        let at = |second| Time::default().after(seconds(second));
        // The slot's last task ended at 20. Since then this machine has counted 13 s, and the cluster 11.
        let redated = |length| {
            let mut piece = Piece::ending(0, 0, Outcome::Returned);
            piece.report.worked =
                Some(Worked { started_at: at(20), micros: 12_000_000, usage: None, input_bytes: 0 });
            (piece.receipt.span, piece.receipt.length) = (Some(start..start + seconds(12)), length);
            let mut packed = pack(vec![piece]);
            redate(&mut packed.reports, &packed.receipts, at(31));
            let Worked { started_at, micros, .. } = packed.reports[0].worked.unwrap();
            started_at..started_at.after(Duration::from_micros(micros))
        };
        assert_eq!(redated(seconds(1)), at(20)..at(30));
        assert_eq!(redated(seconds(11)), at(19)..at(30));
    }
}
