//! The batches for one partition that are not known to have been delivered.

use serde::{Deserialize, Serialize};
use std::time::Duration;
use tablestack_tables::{FrozenTables, Tree};
use tablestack_wire::Time;
use tablestack_wire::streams::Batch;

/// An outbox of this size holds back the work that would add messages to it.
const CONGESTED_BYTES: u64 = 16 << 20;
/// The bits of a batch's number above these count its sender's unsafe recoveries.
pub(super) const SKIP_BITS: u32 = 44;
/// A gap that no receiver can be beyond, and that is too short for an unsafe recovery's.
const GAP: u64 = 1 << (SKIP_BITS - 2);

/// The number after a batch's, and its time. Two histories may use one number, but not at one time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchId {
    /// The number after the batch's own.
    pub after_last: u64,
    /// When it was sent.
    pub last_at: Time,
}

/// The outbox to each partition, the partition's own included.
#[derive(Clone, Default, FrozenTables)]
pub struct Outbox {
    /// The batches of partition messages that are not known to have been delivered.
    #[table]
    batches: Tree<u64, Batch>,
    /// The number that the next batch will have.
    next_batch: u64,
    /// The size of its batches.
    bytes: u64,
    #[dropped]
    pub(crate) last_sent: BatchId,
}

impl Outbox {
    pub fn is_congested(&self) -> bool {
        self.bytes >= CONGESTED_BYTES
    }

    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    pub(crate) fn skip_ahead(&mut self, unsafe_recoveries: u32) {
        self.next_batch = self.next_batch.max(u64::from(unsafe_recoveries) << SKIP_BITS);
    }

    /// Leaves out some numbers, so that the receiver too finds that it is out of step.
    pub(crate) fn leave_gap(&mut self) {
        self.next_batch += GAP;
    }

    pub(super) fn push(&mut self, batch: Batch) {
        self.bytes += batch.messages.len() as u64;
        self.last_sent = BatchId { after_last: self.next_batch + 1, last_at: batch.at };
        self.batches.insert(self.next_batch, batch);
        self.next_batch += 1;
    }

    pub(crate) fn trim(&mut self, below: u64) {
        self.batches.drain_from(
            &0,
            |&number| number < below,
            |_, batch| self.bytes -= batch.messages.len() as u64,
        );
    }

    /// Takes the oldest batch, with its number.
    pub(super) fn pop(&mut self) -> Option<(u64, Batch)> {
        let (number, batch) = self.batches.first().cloned()?;
        self.trim(number + 1);
        Some((number, batch))
    }

    /// Puts back what is left of a batch that was taken.
    pub(super) fn put_back(&mut self, number: u64, rest: Batch) {
        self.bytes += rest.messages.len() as u64;
        self.batches.insert(number, rest);
    }

    /// For how long its oldest batch has waited.
    pub(super) fn silence(&self, now: Time) -> Duration {
        self.batches.first().map_or(Duration::ZERO, |(_, batch)| now.since(batch.at))
    }
}
