//! The calls that wait for an entry, in one bounded queue for each [`Class`], one for other partitions' batches, and one for those
//! that are in no hurry. Queues and entries are bounded in bytes, and a call counts as more if it is heavy.
//!
//! Only a couple of entries are in flight at once, so the busier a partition is, the more calls gather for the next
//! one. They then share one write and one round of replication: this is group commit (DeWitt et al., 1984). An idle
//! partition logs a call at once.
//!
//! But an entry stays short enough to run in some milliseconds. When more vital calls wait than that, the leader is
//! *backed up*, and its [pipeline](super::pipeline) says when they go. The calls that are in no hurry are heartbeats,
//! which cost next to nothing and go with every entry. Where rows are [dear](crate::toil), entries are shorter still.

use super::streams::Delivery;
use crate::context::{Asker, Context};
use crate::entry::LoggedCall;
use crate::{Config, Reservation};
use bytes::Bytes;
use std::collections::VecDeque;
use tablestack_wire::cost::Class;
use tablestack_wire::procedure::{Call, Invocation, Subscriber};
use tablestack_wire::{Refusal, content, limits};

/// An entry must fit in a frame, or no follower could ever be sent it.
const MAX_ENTRY_BYTES: usize = limits::MAX_FRAME_BYTES - (1 << 20);
/// About what a byte of an ordinary call weighs. A heavier call counts as the bytes that would weigh as much.
const USUAL_BYTE_WEIGHT: usize = 16;

/// Who is owed a call's answer.
pub(super) enum Caller {
    Client { asker: Asker, subscriber: Option<Subscriber>, _reservation: Reservation },
    Stream(Delivery),
    Nobody,
}

pub(super) struct Queued {
    pub caller: Caller,
    pub invocation: Bytes,
    pub blob: Bytes,
    pub weight: usize,
}

impl Queued {
    pub fn bare(caller: Caller, invocation: Bytes) -> Queued {
        Queued { caller, invocation, blob: Bytes::new(), weight: 0 }
    }

    /// A call of the leader's own.
    pub fn own(call: &impl Call) -> Queued {
        Queued::bare(Caller::Nobody, Invocation::new(None, call).0)
    }

    pub fn logged(&self) -> LoggedCall<'_> {
        let len = self.blob.len() as u32;
        let blob = (len > 0).then(|| (len, content::checksum(&self.blob)));
        LoggedCall { invocation: &self.invocation, blob }
    }

    pub fn bytes(&self) -> usize {
        self.invocation.len() + self.blob.len()
    }

    fn size(&self) -> usize {
        size_of::<Queued>() + self.bytes().max(self.weight / USUAL_BYTE_WEIGHT)
    }

    /// What it costs to run, in bytes of ordinary calls. Nobody reads its blob then.
    fn work(&self) -> usize {
        size_of::<Queued>() + self.invocation.len()
    }
}

#[derive(Default)]
pub(super) struct Queues {
    vital: Queue,
    /// Other partitions' batches. They are vital too, but a crowd of senders must not keep the workers' reports waiting.
    deliveries: Queue,
    unhurried: Queue,
    lookups: Queue,
    growth: Queue,
    /// Whether some call is to be logged as soon as the pipeline has room.
    is_due: bool,
}

#[derive(Default)]
struct Queue {
    calls: VecDeque<Queued>,
    bytes: usize,
    work: usize,
    /// How much more work it has given to entries than its share.
    excess: usize,
}

/// The calls of one entry.
struct Batch {
    calls: Vec<Queued>,
    room: usize,
}

impl Queue {
    fn push(&mut self, cx: &Context, call: Queued) -> Result<(), Refusal> {
        if self.bytes >= cx.config.queue_bytes {
            return Err(Refusal::Busy);
        }
        self.bytes += call.size();
        self.work += call.work();
        self.calls.push_back(call);
        Ok(())
    }

    /// Moves calls into a batch, until they come to so many `bytes` or so much `work`.
    fn give(&mut self, batch: &mut Batch, bytes: usize, work: usize) {
        let (least_bytes, least_work) = (self.bytes.checked_sub(bytes), self.work.checked_sub(work));
        while Some(self.bytes) > least_bytes
            && Some(self.work) > least_work
            && let Some(call) = self.calls.pop_front_if(|call| call.size() <= batch.room)
        {
            self.bytes -= call.size();
            self.work -= call.work();
            batch.room -= call.size();
            batch.calls.push(call);
        }
    }

    /// One call may be many times an eased entry's share of `work`. While others wait too, the next entries make up for
    /// that, as in deficit round robin (Shreedhar and Varghese, 1995).
    fn give_share(&mut self, batch: &mut Batch, bytes: usize, work: usize, is_contested: bool) {
        let (owed, before) = (if is_contested { self.excess } else { 0 }, self.work);
        self.give(batch, bytes, work.saturating_sub(owed));
        self.excess = (owed + before - self.work).saturating_sub(work);
    }
}

impl Queues {
    pub fn push(&mut self, cx: &Context, class: Class, call: Queued) -> Result<(), Refusal> {
        self.gather(cx, class, call).map(|()| self.make_due())
    }

    /// Like [`push`](Self::push), but the call waits until the queues are [made due](Self::make_due).
    pub fn gather(&mut self, cx: &Context, class: Class, call: Queued) -> Result<(), Refusal> {
        match class {
            Class::Vital if matches!(call.caller, Caller::Stream(_)) => self.deliveries.push(cx, call),
            Class::Vital => self.vital.push(cx, call),
            Class::Lookup => self.lookups.push(cx, call),
            Class::Growth => self.growth.push(cx, call),
        }
    }

    pub fn push_unhurried(&mut self, cx: &Context, call: Queued) -> Result<(), Refusal> {
        self.unhurried.push(cx, call)
    }

    pub fn make_due(&mut self) {
        self.is_due = self.is_pressing();
    }

    pub fn is_due(&self) -> bool {
        self.is_due
    }

    /// Whether any call deserves an entry of its own.
    pub fn is_pressing(&self) -> bool {
        [&self.vital, &self.deliveries, &self.lookups, &self.growth]
            .iter()
            .any(|queue| !queue.calls.is_empty())
    }

    /// Whether a call of the leader's own still waits.
    pub fn has_own_call(&self) -> bool {
        self.vital.calls.iter().any(|call| matches!(call.caller, Caller::Nobody))
    }

    /// Whether the vital calls would fill an entry.
    pub fn is_backed_up(&self, config: &Config) -> bool {
        self.vital.work + self.deliveries.work >= config.entry_work_bytes
    }

    /// Each class has its own share of an entry, so none can starve another.
    pub fn take_batch(&mut self, config: &Config, easing: u8) -> Vec<Queued> {
        let calls = Vec::with_capacity(
            self.vital.calls.len() + self.deliveries.calls.len() + self.unhurried.calls.len() + 1,
        );
        let mut batch = Batch { calls, room: MAX_ENTRY_BYTES };
        let eased = |bytes: usize| (bytes >> easing).max(1);
        // Of the two vital queues, each has half, and what the other leaves.
        let work = eased(config.entry_work_bytes);
        let share_beside = |other: &Queue| work - other.work.min(work / 2);
        let shares = (share_beside(&self.deliveries), share_beside(&self.vital));
        self.vital.give(&mut batch, config.entry_bytes, shares.0);
        self.deliveries.give(&mut batch, config.entry_bytes, shares.1);
        let is_contested = easing > 0 && self.vital.work + self.deliveries.work > 0;
        self.unhurried.give(&mut batch, config.entry_bytes, usize::MAX);
        for queue in [&mut self.lookups, &mut self.growth] {
            queue.give_share(
                &mut batch,
                config.entry_growth_bytes,
                eased(config.entry_growth_bytes),
                is_contested,
            );
        }
        self.is_due &= self.is_pressing();
        batch.calls
    }

    pub fn take_unhurried(&mut self, config: &Config) -> Vec<Queued> {
        let mut batch = Batch { calls: Vec::new(), room: MAX_ENTRY_BYTES };
        self.unhurried.give(&mut batch, config.entry_bytes, usize::MAX);
        batch.calls
    }

    pub fn into_callers(self) -> impl Iterator<Item = Caller> {
        [self.vital, self.deliveries, self.unhurried, self.lookups, self.growth]
            .into_iter()
            .flat_map(|queue| queue.calls)
            .map(|call| call.caller)
    }
}

pub(super) fn join_blobs(batch: &[Queued]) -> Bytes {
    let parts = || batch.iter().map(|call| &call.blob).filter(|part| !part.is_empty());
    let bytes = parts().map(Bytes::len).sum();
    match parts().next() {
        // A small blob is copied even if it is alone, or it would keep a connection's whole buffer alive.
        Some(block) if block.len() == bytes && bytes > limits::MAX_BLOB_CONTENT_BYTES => block.clone(),
        _ => {
            let mut joined = Vec::with_capacity(bytes);
            parts().for_each(|part| joined.extend_from_slice(part));
            joined.into()
        }
    }
}
