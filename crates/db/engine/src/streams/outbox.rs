//! The batches for one partition that are not known to have been delivered.

use super::{Messages, RawMessage};
use std::time::Duration;
use tablestack_tables::{Tables, Tree};
use tablestack_wire::Time;
use tablestack_wire::planted::Bug;
use tablestack_wire::streams::Batch;

/// An outbox of this size holds back the work that would add messages to it.
const CONGESTED_BYTES: u64 = 16 << 20;
/// The bits of a batch's number above these hold the number of the last unsafe recovery.
pub(super) const SKIP_BITS: u32 = 44;
/// A gap that no receiver can be beyond, and that is too short for an unsafe recovery's.
pub(super) const GAP: u64 = 1 << (SKIP_BITS - 2);

/// The outbox to each partition, the partition's own included.
#[derive(Clone, Default, Tables)]
#[variables(name = "outboxes")]
pub struct Outbox {
    /// The batches of partition messages that are not known to have been delivered.
    #[table(name = "outbox_batches", key(number))]
    batches: Tree<u64, Batch>,
    /// The number that the next batch will have.
    next_batch: u64,
    /// The size of its batches.
    bytes: u64,
    /// When some of its batches were last found to have been delivered.
    #[since(14)]
    pub(crate) confirmed_at: Time,
}

impl Outbox {
    /// The number of the oldest batch that is not known to have been delivered.
    pub fn first(&self) -> u64 {
        self.batches.first().map_or(self.next_batch, |(number, _)| *number)
    }

    pub fn end(&self) -> u64 {
        self.next_batch
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn len(&self) -> usize {
        self.batches.len()
    }

    pub fn is_congested(&self) -> bool {
        self.bytes >= CONGESTED_BYTES
    }

    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    pub fn iter_from(&self, number: u64) -> impl Iterator<Item = &Batch> {
        self.batches.iter_from(&number).map(|(_, batch)| batch)
    }

    /// Each batch with its number.
    pub fn numbered(&self) -> impl Iterator<Item = &(u64, Batch)> {
        self.batches.iter()
    }

    /// The first batch from `number` on, and those that follow it without a gap in their numbers.
    pub fn run_from(&self, number: u64) -> (u64, impl Iterator<Item = &Batch>) {
        let first = self.batches.iter_from(&number).next().map_or(self.next_batch, |(first, _)| *first);
        let numbered = self.batches.iter_from(&first).zip(first..);
        (first, numbered.map_while(|((number, batch), expected)| (*number == expected).then_some(batch)))
    }

    pub(crate) fn skip_ahead(&mut self, unsafe_recoveries: u32) {
        if !Bug::ReuseStreamNumbers.is_planted() {
            self.next_batch = self.next_batch.max(u64::from(unsafe_recoveries) << SKIP_BITS);
        }
    }

    /// Leaves out some numbers, so that the receiver too finds that it is out of step.
    pub(crate) fn leave_gap(&mut self) {
        self.next_batch += GAP;
    }

    pub(super) fn push(&mut self, batch: Batch) {
        self.bytes += batch.messages.len() as u64;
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

    /// Takes some messages out of the batches, which keep their numbers.
    pub(crate) fn withdraw(&mut self, is_withdrawn: impl Fn(RawMessage) -> bool) {
        for (number, batch) in Vec::from_iter(self.batches.iter().cloned()) {
            let (mut messages, mut kept) = (Messages::of(&batch), Vec::new());
            while let (from, Some(message)) = (messages.rest, messages.next()) {
                if !is_withdrawn(message) {
                    kept.extend_from_slice(&from[..from.len() - messages.rest.len()]);
                }
            }
            self.bytes -= (batch.messages.len() - kept.len()) as u64;
            self.batches.insert(number, Batch { messages: kept.into(), ..batch });
        }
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

    /// For how long it has had batches, and none has been confirmed. A receiver that is only behind is not silent.
    pub(super) fn silence(&self, now: Time) -> Duration {
        self.batches.first().map_or(Duration::ZERO, |(_, batch)| now.since(batch.at.max(self.confirmed_at)))
    }

    /// For how long its oldest batch had waited when earlier ones were confirmed. A receiver that is down adds nothing.
    pub(crate) fn lag(&self) -> Duration {
        self.batches.first().map_or(Duration::ZERO, |(_, batch)| self.confirmed_at.since(batch.at))
    }
}
