//! An attempt that has nothing left to do but to keep its slots until its time is up.

use super::Workshop;
use super::stopwatch::{Reading, Stopwatch, least_of};
use crate::piece::Piece;
use std::time::Duration;
use tablestack_client::Client;
use tablestack_protocol::SessionId;
use tablestack_protocol::resources::Usage;
use tokio::time::sleep;

pub struct Ending {
    pub session: SessionId,
    /// The report with the outcome. It may leave once no time [remains](Ending::remaining).
    pub piece: Piece,
    pub(super) stopwatch: Option<Stopwatch>,
    /// Takes the place of the stopwatch, if the attempt has vacated its slots.
    pub(super) worked: Option<Box<Reading>>,
    /// The least time that the work is to take.
    pub(super) length: Duration,
    pub(super) usage: Option<Box<Usage>>,
    pub(super) input_bytes: u64,
}

impl Ending {
    /// Notes in the report how long the work has taken so far, and returns how much longer it must.
    pub fn remaining(&mut self, client: &Client) -> Duration {
        let reading = self.stopwatch.map(|it| it.read(client)).or_else(|| self.worked.as_deref().cloned());
        let Some((mut worked, mut span)) = reading else { return Duration::ZERO };
        // The cluster's clock may have been set back to before the start. The time then begins anew.
        if worked.micros == 0 && !self.length.is_zero() {
            (worked, span) = self.stopwatch.insert(Stopwatch::start(client)).read(client);
        }
        (worked.usage, worked.input_bytes) = (self.usage.as_deref().copied(), self.input_bytes);
        self.piece.report.worked = Some(worked);
        let took = least_of(&(worked, span.clone()));
        (self.piece.receipt.span, self.piece.receipt.length) = (Some(span), self.length);
        self.length.saturating_sub(took)
    }

    /// Its time was up this long before it was last [looked at](Ending::remaining).
    pub fn backdate(&mut self, late: Duration) {
        if let (Some(worked), Some(span)) = (&mut self.piece.report.worked, &mut self.piece.receipt.span) {
            worked.micros =
                worked.micros.saturating_sub(late.as_micros() as u64).max(self.length.as_micros() as u64);
            span.end = (span.end - late).max(span.start + self.length);
        }
    }

    /// Waits until the time is up, and hands the report to the worker.
    pub async fn report(mut self, workshop: &Workshop) {
        while let remaining = self.remaining(&workshop.client)
            && !remaining.is_zero()
        {
            sleep(remaining).await;
        }
        let _ = workshop.reporter.send((self.session, self.piece)).await;
    }
}
