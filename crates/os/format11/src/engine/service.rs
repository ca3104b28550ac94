//! What a service is: tables, and the procedures on them.

use crate::engine::streams::RawMessage;
use crate::engine::{Call, Message, OrBroken, Sender};
use tablestack_wire::procedure::{Answer, ServiceId};
use tablestack_wire::{PartitionId, Refusal, codec};

pub trait Service: Sized + 'static {
    const ID: ServiceId;
    /// Every call and type of partition message that it takes.
    const PROCEDURES: &[Stored<Self>];
    /// What its procedures get besides its tables.
    type Context<'a>;

    /// Does the work that no call or message asks for.
    fn on<'a>(&'a mut self, _: Self::Context<'a>, _: Occasion) {}
}

/// A point in the life of an entry, in their order. Services are told from the bottom up, so a service's callers come
/// after it. `Finish` alone goes from the top down.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Occasion {
    /// The entry is a new leader's first. Its ticks have not been counted yet.
    Elected { last_term: u64 },
    /// The entry is the first after an unsafe recovery, in which this partition may have lost its last entries. Other
    /// partitions may have acted on those.
    Loss,
    /// The entry's calls are about to run.
    Begin,
    /// Among the calls: a partition reports its own `Loss`. All that it sent on that occasion has
    /// arrived.
    PeerLoss(PartitionId),
    /// The calls have run, and the entry has counted a tick or more.
    Tick,
    /// Calls or messages have run, and may have woken work that was waiting. This comes once or more in each entry.
    Resume,
    /// The entry ends. Work that follows from many calls is best done here, once for all of them.
    Finish,
}

/// The body of a call.
pub trait Run<S: Service>: Call {
    fn run<'a>(self, service: &'a mut S, cx: S::Context<'a>) -> Result<Self::Output, Refusal>;

    /// Whether the call changes nothing, so that its answer need not be kept.
    fn is_lookup(&self) -> bool {
        false
    }
}

/// What a service does with a partition message.
pub trait Handle<S: Service>: Message {
    fn handle<'a>(self, service: &'a mut S, cx: S::Context<'a>, from: Sender);
}

/// A line in a service's list of procedures.
pub enum Stored<S: Service> {
    Call { number: u8, is_idempotent: bool, run: RunEncoded<S> },
    Message { number: u8, handle: for<'a> fn(&'a mut S, S::Context<'a>, Sender, RawMessage) },
}

/// Gives a call's answer, and whether the call was a lookup.
type RunEncoded<S> = for<'a> fn(&'a mut S, <S as Service>::Context<'a>, &[u8]) -> (Answer, bool);

impl<S: Service> Stored<S> {
    pub const fn call<C: Run<S>>() -> Stored<S> {
        Stored::Call { number: C::NUMBER, is_idempotent: C::IDEMPOTENT, run: run_encoded::<S, C> }
    }

    pub const fn message<M: Handle<S>>() -> Stored<S> {
        Stored::Message { number: M::NUMBER, handle: handle_encoded::<S, M> }
    }
}

fn run_encoded<'a, S: Service, C: Run<S>>(
    service: &'a mut S,
    cx: S::Context<'a>,
    arguments: &[u8],
) -> (Answer, bool) {
    let call = codec::decode::<C>(arguments).map_err(Refusal::from);
    let is_lookup = call.as_ref().is_ok_and(C::is_lookup);
    (call.and_then(|call| call.run(service, cx)).map(|output| codec::encode(&output)), is_lookup)
}

fn handle_encoded<'a, S: Service, M: Handle<S>>(
    service: &'a mut S,
    cx: S::Context<'a>,
    from: Sender,
    raw: RawMessage,
) {
    if let Some(message) = raw.decode::<M>().or_broken("a partition message can be decoded") {
        message.handle(service, cx, from);
    }
}
