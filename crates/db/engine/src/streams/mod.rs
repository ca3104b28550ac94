//! Streams of partition messages: the outboxes, and the sequence numbers that make each batch take effect once.
//!
//! This is a transactional outbox: a message is saved by the same log entry as the change that causes it. The receiver
//! takes batches only in order, as in go-back-N. It skips repeats, and answers with the number that it wants next.
//!
//! A partition also sends messages to itself. Those are acted on at the end of the entry, up to a budget, and the rest
//! wait in its own outbox. So no procedure recurses, and work on a million rows can go in steps, between other
//! calls.
//!
//! No batch is larger than `MAX_BATCH_BYTES`, whatever is sent. A message that is too long travels as a run of
//! fragments, and takes effect whole when the last has arrived, in its place among the others.
//!
//! A sender drops only batches that their receiver has committed. So a receiver that wants one of those has gone back in
//! time, and its sender has not: the cluster is *out of step*, as after a restore from copies of different ages.

pub mod chores;
mod message;
mod outbox;

pub use message::{Fragment, Message, Messages, RawMessage, Sender, append};
pub use outbox::Outbox;

use bytes::Bytes;
use outbox::{GAP, SKIP_BITS};
use std::collections::BTreeMap;
use std::time::Duration;
use tablestack_tables::{Tables, Tree};
use tablestack_wire::planted::Bug;
use tablestack_wire::streams::{Batch, Deliver};
use tablestack_wire::{Format, PartitionId, Time};

/// The state of the partition's streams as a whole.
#[derive(Clone, Default, Tables)]
pub struct Streams {
    #[tables(key(receiver))]
    pub outboxes: BTreeMap<PartitionId, Outbox>,
    /// The number of the next batch that is wanted from each partition.
    #[table(name = "inbound_streams", key(sender), value(next_batch))]
    pub received: Tree<PartitionId, u64>,
    /// The partitions that have said that one of their stores is full, and the tick until which that holds.
    #[table(name = "full_partitions", key(full_partition), value(until_tick))]
    pub(crate) full_until: Tree<PartitionId, u64>,
    /// The fragments of partition messages whose last fragment has yet to arrive.
    #[table(key(sender, number), secret(bytes))]
    pub fragments: Tree<(PartitionId, u32), Bytes>,
    /// During a repair: the batch that was wanted from each partition when its stream last skipped numbers.
    #[since(12)]
    #[table(name = "skipped_streams", key(sender), value(next_batch))]
    pub(crate) skipped_from: Tree<PartitionId, u64>,
    #[tables]
    #[since(12)]
    pub chores: chores::Chores,
    /// Whether the partition has found that it is out of step with others. It then serves nothing.
    pub out_of_step: bool,
    /// Whether it is the one that has gone back in time, and has not merely been told of another.
    #[since(12)]
    pub has_gone_back: bool,
    /// The last time at which it is known to have been in step with the map partition.
    pub in_step_at: Time,
    /// The batches that the current entry has sent, and that are in no outbox yet. Each last one is being filled.
    #[scratch]
    unsent: BTreeMap<PartitionId, Vec<Vec<u8>>>,
}

impl Streams {
    pub(crate) fn send(&mut self, to: PartitionId, message: &impl Message) {
        append(self.unsent.entry(to).or_default(), message);
    }

    /// The number of the first batch after all that has been sent to a partition, by this entry too.
    pub fn mark(&self, to: PartitionId) -> u64 {
        self.outboxes.get(&to).map_or(0, Outbox::end) + self.unsent.get(&to).map_or(0, Vec::len) as u64
    }

    /// Whether a partition is known to have handled all that was sent to it before a [`mark`](Self::mark).
    pub fn has_delivered(&self, to: PartitionId, mark: u64) -> bool {
        self.outboxes.get(&to).map_or(0, Outbox::first) >= mark
    }

    /// Moves all that this entry has sent into the outboxes.
    pub(crate) fn pack(&mut self, at: Time) {
        for (to, batches) in std::mem::take(&mut self.unsent) {
            self.push(to, batches, at);
        }
    }

    fn push(&mut self, to: PartitionId, batches: Vec<Vec<u8>>, at: Time) {
        let outbox = self.outboxes.entry(to).or_default();
        let format = Format::in_force();
        batches.into_iter().for_each(|messages| outbox.push(Batch { at, format, messages: messages.into() }));
    }

    /// Takes the oldest batch that partition `here` has sent to itself, with its number.
    pub(crate) fn take_own(&mut self, here: PartitionId, now: Time) -> Option<(u64, Batch)> {
        if self.outboxes.get(&here).is_none_or(Outbox::is_empty) {
            let batches = self.unsent.remove(&here)?;
            self.push(here, batches, now);
        }
        self.outboxes.get_mut(&here)?.pop()
    }

    pub(crate) fn put_back_own(&mut self, here: PartitionId, number: u64, rest: Batch) {
        self.outboxes.entry(here).or_default().put_back(number, rest);
    }

    /// Counts a delivery's new batches as received, and returns them with the number that is wanted next. `None` means
    /// that the sender no longer has the one that is wanted, and that no unsafe recovery explains that.
    pub(crate) fn accept(&mut self, mut delivery: Deliver, expects_gaps: bool) -> Option<(Vec<Batch>, u64)> {
        let Deliver { from, after, first, .. } = delivery;
        let mut next = self.received.get(&from).copied().unwrap_or(0);
        let follows_loss = expects_gaps || first >> SKIP_BITS > next >> SKIP_BITS;
        if (after..first).contains(&next) {
            if !follows_loss {
                return None;
            }
            self.skipped_from.insert(from, std::mem::replace(&mut next, first));
            // If a fragmented message was arriving, its other fragments are among the lost batches.
            self.take_fragments(from);
        }
        let Some(repeats) = next.checked_sub(first) else { return Some((Vec::new(), next)) };
        let repeats = if Bug::SkipStreamDedup.is_planted() { 0 } else { repeats as usize };
        delivery.batches.drain(..repeats.min(delivery.batches.len()));
        next += delivery.batches.len() as u64;
        self.received.insert(from, next);
        Some((delivery.batches, next))
    }

    /// Whether the gap before batch `first` is only the one that its sender [has left](Outbox::leave_gap) on purpose.
    pub(crate) fn is_gap_deliberate(&self, from: PartitionId, first: u64) -> bool {
        // It seems a little shorter if the sender has gone back in time.
        first > self.received.get(&from).copied().unwrap_or(0) + GAP / 2
    }

    /// Keeps a fragment. After the last, it returns the whole message.
    pub(crate) fn join(&mut self, from: PartitionId, fragment: Fragment) -> Option<Vec<u8>> {
        let Fragment { number, last, bytes, .. } = fragment;
        let has_lost_its_start = number > 0 && !self.fragments.contains(&(from, number - 1));
        if has_lost_its_start {
            return None;
        }
        self.fragments.insert((from, number), bytes);
        last.then(|| self.take_fragments(from))
    }

    fn take_fragments(&mut self, from: PartitionId) -> Vec<u8> {
        let mut joined = Vec::new();
        self.fragments.drain_from(
            &(from, 0),
            |key| key.0 == from,
            |_, bytes| joined.extend_from_slice(&bytes),
        );
        joined
    }

    /// Whether every message that the partition has sent is known to have been handled.
    pub fn is_drained(&self) -> bool {
        self.unsent.is_empty() && self.chores.is_empty() && self.outboxes.values().all(Outbox::is_empty)
    }

    /// Whether a partition has said lately that one of its stores is full.
    pub fn is_full(&self, partition: PartitionId) -> bool {
        self.full_until.contains(&partition)
    }

    /// Whether a partition is full, or the outbox to it is large. A partition message cannot be refused, so the only
    /// remedy is to hold back the work that would send one.
    pub fn is_congested(&self, to: PartitionId) -> bool {
        self.outboxes.get(&to).is_some_and(Outbox::is_congested) || self.is_full(to)
    }

    pub fn congested(&self) -> Vec<PartitionId> {
        let backed_up = self.outboxes.iter().filter(|(_, outbox)| outbox.is_congested()).map(|(to, _)| *to);
        backed_up.chain(self.full_until.iter().map(|&(full, _)| full)).collect()
    }

    /// The number of the last unsafe recovery that shows in the stream from another partition.
    pub(crate) fn last_recovery_of(&self, sender: PartitionId) -> u32 {
        self.received.get(&sender).map_or(0, |next| (next >> SKIP_BITS) as u32)
    }

    pub(crate) fn silence(&self, to: PartitionId, now: Time) -> Duration {
        self.outboxes.get(&to).map_or(Duration::ZERO, |outbox| outbox.silence(now))
    }
}
