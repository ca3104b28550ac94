//! Partition messages, and how they lie in a batch: each is its id, its length in two bytes, and its encoding.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tablestack_wire::builtin::BUILTIN;
use tablestack_wire::limits::{MAX_BATCH_BYTES, MAX_PARTITION_MESSAGE_BYTES};
use tablestack_wire::procedure::{ProcedureId, ServiceId};
use tablestack_wire::streams::Batch;
use tablestack_wire::{Format, PartitionId, Time, codec};

const HEAD_BYTES: usize = 4;
/// This leaves room in a partition message for the fragment's other fields.
const FRAGMENT_BYTES: usize = MAX_PARTITION_MESSAGE_BYTES - 32;

/// Something that one partition can tell another, or itself. It is mostly an enum, whose new variants go at the end.
/// A partition message cannot be refused.
pub trait Message: Serialize + DeserializeOwned {
    /// The service that [handles](crate::Handle) it.
    const TO: ServiceId;
    /// Tells it from that service's other types of message.
    const NUMBER: u8 = 0;

    /// Whether others stand in line until it arrives. A busy receiver then logs it at once, and not with its next calls.
    fn is_awaited(&self) -> bool {
        false
    }
}

/// Who sent a message, and when.
#[derive(Clone, Copy, Debug)]
pub struct Sender {
    pub partition: PartitionId,
    pub at: Time,
}

/// A piece of a message that is too long for a batch.
#[derive(Serialize, Deserialize)]
pub struct Fragment {
    pub of: ProcedureId,
    pub number: u32,
    pub last: bool,
    pub bytes: Bytes,
}

impl Message for Fragment {
    const TO: ServiceId = BUILTIN;
    const NUMBER: u8 = 1;
}

/// A message that has not been decoded.
#[derive(Clone, Copy)]
pub struct RawMessage<'a> {
    pub id: ProcedureId,
    pub format: Format,
    pub bytes: &'a [u8],
}

impl RawMessage<'_> {
    pub fn is<M: Message>(self) -> bool {
        self.id == id_of::<M>()
    }

    /// `None` if it is of another type.
    pub fn decode<M: Message>(self) -> Option<M> {
        self.is::<M>().then(|| self.format.during(|| codec::decode(self.bytes).ok()))?
    }
}

fn id_of<M: Message>() -> ProcedureId {
    ProcedureId { service: M::TO, number: M::NUMBER }
}

/// The messages of a batch, or of what is left of one.
#[derive(Clone)]
pub struct Messages<'a> {
    format: Format,
    pub(crate) rest: &'a [u8],
}

impl Messages<'_> {
    pub fn of(batch: &Batch) -> Messages<'_> {
        Messages { format: batch.format, rest: &batch.messages }
    }
}

impl<'a> Iterator for Messages<'a> {
    type Item = RawMessage<'a>;

    fn next(&mut self) -> Option<RawMessage<'a>> {
        let (&[service, number, low, high], rest) = self.rest.split_first_chunk()?;
        let (bytes, rest) = rest.split_at_checked(u16::from_le_bytes([low, high]).into())?;
        self.rest = rest;
        Some(RawMessage {
            id: ProcedureId { service: ServiceId(service), number },
            format: self.format,
            bytes,
        })
    }
}

/// Adds a message to the last of `batches`, or to a new one if that is full.
pub fn append<M: Message>(batches: &mut Vec<Vec<u8>>, message: &M) {
    if batches.last().is_none_or(|batch| batch.len() + MAX_PARTITION_MESSAGE_BYTES >= MAX_BATCH_BYTES) {
        batches.push(Vec::with_capacity(256));
    }
    let batch = batches.last_mut().expect("one has just been added if there was none");
    let head = batch.len();
    let body = head + HEAD_BYTES;
    batch.extend([M::TO.0, M::NUMBER, 0, 0]);
    codec::encode_into(message, batch);
    if batch.len() - head <= MAX_PARTITION_MESSAGE_BYTES {
        let len = (batch.len() - body) as u16;
        return batch[body - 2..body].copy_from_slice(&len.to_le_bytes());
    }
    let encoded = batch.split_off(body);
    batch.truncate(head);
    batch.shrink_to_fit();
    append_fragments(batches, id_of::<M>(), encoded.into());
}

fn append_fragments(batches: &mut Vec<Vec<u8>>, of: ProcedureId, mut rest: Bytes) {
    let mut number = 0;
    while !rest.is_empty() {
        let bytes = rest.split_to(rest.len().min(FRAGMENT_BYTES));
        append(batches, &Fragment { of, number, last: rest.is_empty(), bytes });
        number += 1;
    }
}
