//! The calls that wait for an entry, in one bounded queue for each [`Class`].
//!
//! Only a couple of entries are in flight at once, so the busier a partition is, the more calls gather
//! for the next one. An idle partition logs a call at once.

use super::streams::Delivery;
use crate::context::{Asker, Context};
use crate::entry::LoggedCall;
use bytes::Bytes;
use std::collections::VecDeque;
use tablestack_protocol::procedures::{Call, CallName, Class, Invocation};
use tablestack_protocol::{GrantId, Refusal, codec, limits};

/// An entry must fit in a frame, or no follower could ever be sent it.
const MAX_ENTRY_BYTES: usize = limits::MAX_FRAME_BYTES - (1 << 20);
/// The largest call leaves room for others, so that it does not wait for ever for an empty entry.
const MAX_CALL_BYTES: usize = limits::MAX_FRAME_BYTES - (16 << 20);

/// Who is owed a call's answer.
pub(super) enum Caller {
    Client { asker: Asker, orders_for: Option<GrantId> },
    Stream(Delivery),
    Nobody,
}

pub(super) struct Queued {
    pub caller: Caller,
    pub invocation: Bytes,
    pub attachment: Bytes,
}

impl Queued {
    pub fn bare(caller: Caller, invocation: Bytes) -> Queued {
        Queued { caller, invocation, attachment: Bytes::new() }
    }

    pub fn logged(&self) -> LoggedCall<'_> {
        let len = self.attachment.len() as u32;
        let attachment = (len > 0).then(|| (len, codec::checksum(&self.attachment)));
        LoggedCall { invocation: &self.invocation, attachment }
    }

    fn size(&self) -> usize {
        size_of::<Queued>() + self.invocation.len() + self.attachment.len()
    }
}

#[derive(Default)]
pub(super) struct Queues {
    vital: Queue,
    heartbeats: Queue,
    growth: Queue,
}

#[derive(Default)]
struct Queue {
    calls: VecDeque<Queued>,
    bytes: usize,
}

impl Queues {
    pub fn push(&mut self, cx: &Context, class: Class, call: Queued) -> Result<(), Refusal> {
        let queue = match class {
            Class::Vital => &mut self.vital,
            Class::Heartbeat => &mut self.heartbeats,
            Class::Growth => &mut self.growth,
        };
        if queue.bytes >= cx.config.queue_bytes {
            return Err(Refusal::Busy);
        }
        queue.bytes += call.size();
        queue.calls.push_back(call);
        Ok(())
    }

    /// Whether any call deserves an entry of its own.
    pub fn is_pressing(&self) -> bool {
        !self.vital.calls.is_empty() || !self.growth.calls.is_empty()
    }

    /// Whether a call of the leader's own still waits.
    pub fn has_own_call(&self) -> bool {
        self.vital.calls.iter().any(|call| matches!(call.caller, Caller::Nobody))
    }

    /// Each class has its own share of an entry, so none can starve another.
    pub fn take_batch(&mut self, bytes: usize, growth_bytes: usize) -> Vec<Queued> {
        let mut batch = Vec::with_capacity(self.vital.calls.len() + self.heartbeats.calls.len() + 1);
        let mut room = MAX_ENTRY_BYTES;
        for (queue, share) in
            [(&mut self.vital, bytes), (&mut self.heartbeats, bytes), (&mut self.growth, growth_bytes)]
        {
            let mut taken = 0;
            while let Some(call) =
                queue.calls.pop_front_if(|call| taken < share && taken + call.size() <= room)
            {
                taken += call.size();
                batch.push(call);
            }
            queue.bytes -= taken;
            room -= taken;
        }
        batch
    }

    pub fn into_callers(self) -> impl Iterator<Item = Caller> {
        [self.vital, self.heartbeats, self.growth]
            .into_iter()
            .flat_map(|queue| queue.calls)
            .map(|call| call.caller)
    }
}

/// Encodes a call of the leader's own.
pub(super) fn invocation(call: impl Into<Call>) -> Bytes {
    codec::encode(&Invocation { id: None, call: call.into() })
}

pub(super) fn join_attachments(batch: &[Queued]) -> Bytes {
    let parts = || batch.iter().map(|call| &call.attachment).filter(|part| !part.is_empty());
    let bytes = parts().map(Bytes::len).sum();
    match parts().next() {
        // A small one is copied even if it is alone, lest it keep a connection's whole buffer alive.
        Some(block) if block.len() == bytes && bytes > limits::ATTACHED_BYTES => block.clone(),
        _ => {
            let mut joined = Vec::with_capacity(bytes);
            parts().for_each(|part| joined.extend_from_slice(part));
            joined.into()
        }
    }
}

/// Looks only at the first few bytes. The kernel refuses whatever else is wrong.
pub(super) fn check_from_client(invocation: &[u8], attachment: &[u8]) -> Result<(), Refusal> {
    if invocation.len() + attachment.len() > MAX_CALL_BYTES {
        return Err(Refusal::malformed(format!("a call may have at most {MAX_CALL_BYTES} bytes")));
    }
    match CallName::of(invocation)? {
        CallName::Deliver | CallName::Trim => Err(Refusal::malformed("only stores may work the streams")),
        CallName::TendMap => Err(Refusal::malformed("only stores may tend the map")),
        _ => Ok(()),
    }
}
