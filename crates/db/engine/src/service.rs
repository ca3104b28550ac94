//! What a service is: declared tables, and the procedures on them.

use crate::streams::{Messages, RawMessage};
use crate::{Message, OrBroken, Sender, System};
use bytes::Bytes;
use std::any::Any;
use std::iter::Take;
use tablestack_wire::cluster::Alert;
use tablestack_wire::codec::DecodeError;
use tablestack_wire::content::Content;
use tablestack_wire::cost::{Arrival, Class, Cost};
use tablestack_wire::procedure::{Answer, Call, Opened, Read, ServiceId, Signature};
use tablestack_wire::repair::Phase;
use tablestack_wire::roles::Credential;
use tablestack_wire::tickets::{Gives, Reaches};
use tablestack_wire::{Format, Misuse, Refusal, codec};

/// A struct of tables implements this. Only the first three items are required.
pub trait Service: Sized + 'static {
    const ID: ServiceId;
    /// Every call, read and type of partition message that it takes.
    const PROCEDURES: &[Stored<Self>];
    /// What its procedures get besides its tables. That is `&'a mut Txn`, unless it calls other services.
    type Context<'a>;

    /// Does the work that no call or message asks for.
    fn on<'a>(&'a mut self, _: Self::Context<'a>, _: Occasion) {}

    /// [Warms](tablestack_tables::warm) the cache for the calls that are about to run.
    fn warm_for_calls(&self, _: NextCalls) {}

    /// Likewise for partition messages.
    fn warm_for_messages(&self, _: NextMessages) {}

    /// Whether something here waits for the next tick. An entry costs a sync on every replica, so otherwise the leader
    /// lets several ticks gather. None is lost: the next entry counts them all before it runs its calls.
    fn awaits_tick(&self) -> bool {
        false
    }

    /// Whether a call with this [prerequisite](Call::prerequisite) may be logged.
    fn has_reached(&self, _mark: u64) -> bool {
        true
    }

    /// Encodes the news for a subscriber that was [notified](crate::Txn::notify). Only the leader runs this.
    fn pushes(&self, _: &System, _subscriber: u128, _from: u64, _: Recall) -> Vec<Bytes> {
        Vec::new()
    }

    /// A few things that `status` should tell an operator.
    fn alerts(&self) -> Vec<Alert> {
        Vec::new()
    }

    /// Reads every row, and describes the first broken invariant. The simulator calls it between entries.
    fn check(&self, _: &System) -> Result<(), String> {
        Ok(())
    }

    /// The kinds in the [census](Self::census) that come and go in a cluster that nobody has used. They keep no restore out.
    const PASSING: &[&str] = &[];

    /// Counts the rows of each kind of which none may be left once clients have deleted all that they made.
    fn census(&self) -> Vec<(&'static str, usize)> {
        Vec::new()
    }
}

/// The arguments of a call, decoded, and without their type.
pub(crate) type Decoded = Result<Box<dyn Any>, Refusal>;

/// The next few calls of an entry, for whichever services they are.
#[derive(Clone, Copy)]
pub struct NextCalls<'a>(pub(crate) &'a [Decoded]);

impl<'a> NextCalls<'a> {
    pub fn of_type<C: Call + 'static>(self) -> impl Iterator<Item = &'a C> {
        self.0.iter().flatten().filter_map(|call| call.downcast_ref())
    }
}

/// The next few messages of a batch, for whichever services they are.
pub type NextMessages<'a> = Take<Messages<'a>>;

/// Gives the bytes of small content, if the leader still has them in memory.
pub type Recall<'a> = &'a dyn Fn(&Content) -> Option<Bytes>;

/// A point in the life of an entry, in their order. Services are told from the bottom up, so a service's callers come
/// after it. `Finish` alone goes from the top down.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Occasion {
    /// The entry is the first after the frozen format's. Here a service can set right what older code has left.
    Upgraded { from: Format },
    /// The entry is the first in a format to which the running cluster was raised.
    Raised { to: Format },
    /// The entry is a new leader's first. Its ticks have not been counted yet.
    Elected { last_term: u64 },
    /// An entry ends during a repair, and has no [`Finish`](Occasion::Finish). Services must empty their scratch state.
    FinishInRepair,
    /// A phase of the [repair](crate::repair) after an unsafe recovery begins. This can also come among the calls. Until
    /// [`Phase::Serve`], no service is told of the occasions below.
    Repair(Phase),
    /// The entry's calls are about to run.
    Begin,
    /// The calls have run, and the entry has counted a tick or more.
    Tick,
    /// Calls or messages have run, and may have woken work that was waiting. This comes once or more in each entry.
    Resume,
    /// The entry ends. Work that follows from many calls is best done here, once for all of them.
    Finish,
}

/// The body of a call. If it refuses, it has changed nothing that a client can see.
pub trait Run<S: Service>: Call + 'static {
    fn run<'a>(self, service: &'a mut S, cx: S::Context<'a>) -> Result<Self::Output, Refusal>;
}

/// The body of a read. One that refuses with [`Refusal::NotYet`] is tried again as the partition changes.
pub trait Query<S: Service>: Read {
    fn answer(&self, service: &S, system: &System) -> Result<Self::Output, Refusal>;

    /// What a [signed](Read::SIGNED) read tells this caller.
    fn answer_to(&self, _: Credential, service: &S, system: &System) -> Result<Self::Output, Refusal> {
        self.answer(service, system)
    }
}

/// What a service does with a partition message.
pub trait Handle<S: Service>: Message {
    fn handle<'a>(self, service: &'a mut S, cx: S::Context<'a>, from: Sender);
}

/// A line in a service's list of procedures.
pub enum Stored<S: Service> {
    Call {
        signature: Signature,
        is_idempotent: bool,
        weigh: Weigh,
        scope: Scope,
        decode: Decode,
        run: RunDecoded<S>,
    },
    Read {
        signature: Signature,
        weigh: Weigh,
        scope: Scope,
        prepare: Prepare<S>,
    },
    Message {
        number: u8,
        handle: for<'a> fn(&'a mut S, S::Context<'a>, Sender, RawMessage),
    },
}

pub(crate) type Weigh = fn(&Arrival) -> Result<Cost, Refusal>;
pub(crate) type Decode = fn(&[u8]) -> Decoded;
type RunDecoded<S> = for<'a> fn(&'a mut S, <S as Service>::Context<'a>, Box<dyn Any>) -> Ran;
type Prepare<S> = fn(&Opened) -> Result<Box<dyn Fn(&S, &System) -> Answer + Send>, Refusal>;

/// A procedure's `reach` and `hand_out`, for encoded arguments and answers.
#[derive(Clone, Copy)]
pub struct Scope {
    pub(crate) reach: fn(&[u8], Reaches) -> Result<(), DecodeError>,
    pub(crate) hand_out: fn(&[u8], Gives) -> Result<(), DecodeError>,
    pub(crate) parks: bool,
}

/// A call's answer, and whether the call was a lookup.
pub(crate) type Ran = (Answer, bool);

impl<S: Service> Stored<S> {
    pub const fn call<C: Run<S>>() -> Stored<S> {
        Stored::weighed_call::<C>(Cost::of_call::<C>)
    }

    /// A call that only the partition's own leader puts in the log.
    pub(crate) const fn internal<C: Run<S>>() -> Stored<S> {
        Stored::weighed_call::<C>(|arrival| {
            arrival.role.require_for(C::SIGNATURE)?;
            Err(Misuse::Internal.into())
        })
    }

    const fn weighed_call<C: Run<S>>(weigh: Weigh) -> Stored<S> {
        assert!(C::SIGNATURE.id.service.0 == S::ID.0, "the call was declared for another service");
        Stored::Call {
            signature: C::SIGNATURE,
            is_idempotent: C::IDEMPOTENT,
            weigh,
            scope: Scope {
                reach: |arguments, reach| codec::decode(arguments).map(|call: C| call.reach(reach)),
                hand_out: |answer, give| codec::decode(answer).map(|output| C::hand_out(&output, give)),
                parks: C::PARKS,
            },
            decode: |arguments| Ok(Box::new(codec::decode::<C>(arguments)?)),
            run: run_decoded::<S, C>,
        }
    }

    pub const fn read<R: Query<S>>() -> Stored<S> {
        assert!(R::SIGNATURE.id.service.0 == S::ID.0, "the read was declared for another service");
        let prepare: Prepare<S> = |&Opened { arguments, caller, .. }| {
            let read: R = codec::decode(arguments)?;
            Ok(Box::new(move |service, system| {
                Ok(codec::encode(&match caller {
                    Some(caller) => read.answer_to(caller, service, system)?,
                    None => read.answer(service, system)?,
                }))
            }))
        };
        let scope = Scope {
            reach: |arguments, reach| codec::decode(arguments).map(|read: R| read.reach(reach)),
            hand_out: |answer, give| codec::decode(answer).map(|output| R::hand_out(&output, give)),
            parks: false,
        };
        Stored::Read { signature: R::SIGNATURE, weigh: Cost::of_read::<R>, scope, prepare }
    }

    pub const fn message<M: Handle<S>>() -> Stored<S> {
        assert!(M::TO.0 == S::ID.0, "the message was declared for another service");
        Stored::Message { number: M::NUMBER, handle: handle_encoded::<S, M> }
    }
}

fn run_decoded<'a, S: Service, C: Run<S>>(service: &'a mut S, cx: S::Context<'a>, call: Box<dyn Any>) -> Ran {
    let call: C = *call.downcast().expect("a procedure has decoded its own arguments");
    let is_lookup = call.class() == Class::Lookup;
    (call.run(service, cx).map(|output| codec::encode(&output)), is_lookup)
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
