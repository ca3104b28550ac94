//! What a request costs, as the store works it out before it acts on it.
//!
//! Once a call is committed it is too late to refuse it: any replica may have to run it, and again after a restart. A
//! store therefore decodes each call as it comes off the socket, holds it to the [limits](crate::limits), and derives
//! its [`Class`] and its *weight*. It believes nothing that the caller says of either. The weight estimates,
//! generously, the bytes of memory that the call takes on one replica. A call's time grows with its memory, so the
//! weight bounds the time too.

pub use crate::procedure::{Class, Tally};

use crate::limits::{self, MAX_CALL_VALUES, MAX_REQUEST_VALUES};
use crate::procedure::{Call, Opened, Read, ServiceId, Subscriber};
use crate::roles::Role;
use crate::{Refusal, codec};
use serde::de::DeserializeOwned;

/// The weight of one byte of a call. The byte is copied into a frame, an entry, the messages to followers, rows, and
/// packed pages.
pub const BYTE_WEIGHT: usize = 8;
/// The weight of one byte of a blob, which goes to the blob log and into no row.
const BLOB_BYTE_WEIGHT: usize = 2;
/// A row, with its share of plans, partition messages and indexes.
pub const ROW_WEIGHT: usize = 512;
/// A mention of a row, which may make that row later.
pub const MENTION_WEIGHT: usize = 256;

/// What a store has found out about a request that it admits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cost {
    pub class: Class,
    pub weight: usize,
    /// See [`Call::prerequisite`].
    pub prerequisite: Option<(ServiceId, u64)>,
    /// See [`Call::subscriber`].
    pub subscriber: Option<Subscriber>,
    /// See [`Call::SIGNED`].
    pub needs_signing: bool,
}

/// A call as it comes off the socket.
pub struct Arrival<'a> {
    pub role: Role,
    pub call: Opened<'a>,
    /// The size of the whole invocation.
    pub bytes: usize,
    pub blob_bytes: usize,
    pub proof: &'a [u8],
}

impl Cost {
    /// Refuses a call that its caller may not make, or that is beyond a limit which all stores share.
    pub fn of_call<C: Call>(arrival: &Arrival) -> Result<Cost, Refusal> {
        let &Arrival { role, bytes, blob_bytes, proof, .. } = arrival;
        if !role.may(C::LOOKUP_RIGHT) {
            role.require_for(C::SIGNATURE)?;
        }
        limits::CALL.check(bytes + blob_bytes)?;
        C::SIZE.check(bytes)?;
        let call: C = decode_at_most(arrival.call.arguments, MAX_CALL_VALUES)?;
        let class = Class::of(&call, blob_bytes);
        if class != Class::Lookup {
            role.require_for(C::SIGNATURE)?;
        }
        let service = C::SIGNATURE.id.service;
        let subscriber = call.subscriber(proof)?.map(|id| Subscriber { service, id });
        let Tally { rows, mentions } = call.tally()?;
        limits::ROWS.check(rows)?;
        let of_bytes = bytes * BYTE_WEIGHT + blob_bytes * BLOB_BYTE_WEIGHT;
        Ok(Cost {
            class,
            weight: of_bytes + (1 + rows) * ROW_WEIGHT + mentions * MENTION_WEIGHT,
            prerequisite: call.prerequisite().map(|mark| (service, mark)),
            subscriber,
            needs_signing: C::SIGNED,
        })
    }

    /// A read may wait for long, so its weight is the memory that it holds meanwhile.
    pub fn of_read<R: Read>(arrival: &Arrival) -> Result<Cost, Refusal> {
        arrival.role.require_for(R::SIGNATURE)?;
        limits::ARGUMENTS.check(arrival.bytes)?;
        let read: R = decode_at_most(arrival.call.arguments, MAX_REQUEST_VALUES)?;
        Ok(Cost { weight: read.weigh()?, needs_signing: R::SIGNED, ..Cost::default() })
    }
}

/// Decodes a client's arguments in bounded memory.
fn decode_at_most<T: DeserializeOwned>(arguments: &[u8], values: usize) -> Result<T, Refusal> {
    codec::decode_at_most(arguments, values)?.ok_or_else(|| limits::VALUES.with_max(values).exceeded())
}
