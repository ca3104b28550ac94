//! Stored procedures, as their callers know them.
//!
//! A [`Call`] is logged, so that any replica can run it. A [`Read`] is run by the leader alone, once it has confirmed
//! that it still leads (ReadIndex: Ongaro's thesis, 2014, section 6.4). Either is a struct of its arguments, which
//! [`procedures!`](crate::procedures) gives a number, an output and the right that its caller needs.

use crate::codec::{self, DecodeError};
use crate::roles::{Credential, Right, Role};
use crate::tickets::{Gives, Reaches};
use crate::{Format, Limit, Misuse, Refusal, Time, limits};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tablestack_schema::Row;

/// A procedure's encoded output, or its refusal.
pub type Answer = Result<Bytes, Refusal>;

/// A service's number within its application. The database's own procedures have number 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ServiceId(pub u8);

/// What stands for a procedure on the wire and in the log. A number is never given to another procedure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProcedureId {
    pub service: ServiceId,
    pub number: u8,
}

impl ProcedureId {
    /// No procedure has this. In a [signed](Invocation::signed) invocation, the caller and the true id follow it.
    const SIGNED: ProcedureId = ProcedureId { service: ServiceId(0), number: u8::MAX };
}

/// What can be said of a procedure without its arguments.
#[derive(Clone, Copy, Debug)]
pub struct Signature {
    pub id: ProcedureId,
    pub name: &'static str,
    pub right: Right,
    /// Completes "these credentials may not ...".
    pub action: &'static str,
}

impl Role {
    pub fn require_for(self, procedure: Signature) -> Result<(), Refusal> {
        self.require(procedure.right, procedure.action)
    }
}

pub trait Procedure: Serialize + DeserializeOwned + Send + 'static {
    type Output: Serialize + DeserializeOwned;
    const SIGNATURE: Signature;
}

/// Declares a service's procedures: `number: Arguments -> Output, needs Right to "action";`.
#[macro_export]
macro_rules! procedures {
    (service $service:path; $($number:literal: $name:ident -> $output:ty, needs $right:ident to $action:literal;)*) => {$(
        impl $crate::procedure::Procedure for $name {
            type Output = $output;
            const SIGNATURE: $crate::procedure::Signature = $crate::procedure::Signature {
                id: $crate::procedure::ProcedureId { service: $service, number: $number },
                name: stringify!($name),
                right: $crate::roles::Right::$right,
                action: $action,
            };
        }
    )*};
}

/// Which queue of its leader a call waits in, and whether a full store takes it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Class {
    /// Keeps running work going, or frees something. It goes first, and a full store takes it.
    Vital,
    /// Changes nothing. A full store takes it too, or nobody could find what to delete.
    #[default]
    Lookup,
    /// Brings new work or data. A store that is busy or full pushes back on it.
    Growth,
}

impl Class {
    pub fn of<C: Call>(call: &C, blob_bytes: usize) -> Class {
        if blob_bytes > 0 { C::CLASS_WITH_BLOB } else { call.class() }
    }
}

/// How much a call can touch.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    /// The rows that it can make, change or borrow.
    pub rows: usize,
    /// The rows that it only names. The partition messages to those are handled over many entries.
    pub mentions: usize,
}

impl Tally {
    pub fn rows(rows: usize) -> Tally {
        Tally { rows, mentions: 0 }
    }
}

/// A procedure that may change rows. These items let a store work out the call's [cost](crate::cost) before it logs
/// the call. Their defaults suit a small call that adds a row.
pub trait Call: Procedure {
    /// Whether a repeat does no harm. Any other call carries a [`CallId`].
    const IDEMPOTENT: bool = false;
    /// The limit on its encoded arguments.
    const SIZE: Limit = limits::ARGUMENTS;
    /// Its class when it carries a blob.
    const CLASS_WITH_BLOB: Class = Class::Growth;
    /// The right that is enough when its class is [`Class::Lookup`].
    const LOOKUP_RIGHT: Right = Self::SIGNATURE.right;
    /// Whether its body asks who the caller is. The store then [signs](Invocation::signed) the call.
    const SIGNED: bool = false;
    /// Whether it can be [parked](Refusal::Parked). Only one call of an application can.
    const PARKS: bool = false;

    /// Tells the paths that it names, and the numbers for which a submitter needs [tickets](crate::tickets).
    fn reach(&self, _: Reaches) {}

    /// Tells the numbers in its answer, for which its caller gets tickets.
    fn hand_out(_: &Self::Output, _: Gives) {}

    fn class(&self) -> Class {
        Class::Growth
    }

    /// Counts the rows that it can touch, and holds its names and lists to their limits.
    fn tally(&self) -> Result<Tally, Refusal> {
        Ok(Tally::default())
    }

    /// A mark that its service must have reached on the partition. Until then, the leader refuses it as busy.
    fn prerequisite(&self) -> Option<u64> {
        None
    }

    /// The subscriber whose pushes the caller is to get from now on. `proof` travels beside the call, and is never
    /// logged, so it may be a secret.
    fn subscriber(&self, proof: &[u8]) -> Result<Option<u128>, Refusal> {
        if proof.is_empty() { Ok(None) } else { Err(Misuse::NeedlessProof.into()) }
    }
}

/// A procedure that only reads.
pub trait Read: Procedure {
    /// See [`Call::SIGNED`].
    const SIGNED: bool = false;

    /// Tells the paths that it names, and the numbers for which a submitter needs [tickets](crate::tickets).
    fn reach(&self, _: Reaches) {}

    /// Tells the numbers in its answer, for which its caller gets tickets.
    fn hand_out(_: &Self::Output, _: Gives) {}

    /// Holds its names and lists to their limits. Returns the bytes that it holds while it waits, if those are many.
    fn weigh(&self) -> Result<usize, Refusal> {
        Ok(0)
    }
}

/// Somebody to whom a service pushes news, over the connection of that subscriber's last call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Subscriber {
    pub service: ServiceId,
    pub id: u128,
}

/// Makes a call take effect once: every retry with the same id gets the first answer. A partition
/// remembers a bounded number, and refuses ids that are older than what it has forgotten.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Row)]
pub struct CallId {
    /// The cluster's time at the first try.
    pub at: Time,
    /// A random number that the caller drew, some of whose bits say how long it waits.
    pub nonce: u128,
}

impl CallId {
    /// No nonce has all these bits by chance.
    const UNSURE: u128 = u128::MAX << 80;
    /// The one of them that a [reassured](CallId::reassured) id lacks.
    const REASSURED: u128 = 1 << 80;
    /// These bits count the tenths of a second for which the call lasts. With none, it lasts for ever.
    const TENTHS: u128 = 0xff_ffff << 56;
    const TENTH: Duration = Duration::from_millis(100);

    /// With such an id, a call takes effect within this time of its first try, or never. So it cannot undo what its
    /// caller does after giving up.
    pub fn lasting(self, time: Duration) -> CallId {
        let shift = CallId::TENTHS.trailing_zeros();
        let tenths = (time.as_nanos() / CallId::TENTH.as_nanos()).clamp(1, CallId::TENTHS >> shift);
        CallId { nonce: self.nonce & !CallId::TENTHS | tenths << shift, ..self }
    }

    /// How long the call [lasts](CallId::lasting).
    pub fn lifetime(self) -> Option<Duration> {
        let tenths = (self.nonce & CallId::TENTHS) >> CallId::TENTHS.trailing_zeros();
        (tenths > 0).then(|| CallId::TENTH * tenths as u32)
    }

    /// Whether a partition of this format must refuse the call as [expired](Refusal::Expired).
    pub fn has_expired(self, format: Format, now: Time) -> bool {
        format.has::<15>() && self.lifetime().is_some_and(|it| now.since(self.at) >= it)
    }

    /// With such an id, a call [announces](crate::cluster::AnnounceUnsureSave) itself as an unsure save.
    pub fn unsure(self) -> CallId {
        CallId { nonce: self.nonce | CallId::UNSURE, ..self }
    }

    pub fn is_unsure(self) -> bool {
        self.nonce >= CallId::UNSURE
    }

    /// The id for further tries of an unsure save, once its caller has got the epoch after all.
    pub fn reassured(self) -> CallId {
        CallId { nonce: self.nonce & !CallId::REASSURED, ..self }
    }

    /// The id that the call's first try had. All its tries are one call.
    pub fn first(self) -> CallId {
        if self.nonce | CallId::REASSURED >= CallId::UNSURE { self.unsure() } else { self }
    }
}

/// A procedure with its arguments, encoded. A call goes into the log in this form.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Invocation(pub Bytes);

impl Invocation {
    pub fn new<P: Procedure>(id: Option<CallId>, procedure: &P) -> Invocation {
        Invocation(codec::encode(&(id, P::SIGNATURE.id, procedure)))
    }

    /// The opposite of [`new`](Invocation::new).
    pub fn procedure<P: Procedure>(&self) -> Result<P, DecodeError> {
        codec::decode::<(Option<CallId>, ProcedureId, P)>(&self.0).map(|(.., procedure)| procedure)
    }

    /// The same call, with the credential that its connection has proven. A store refuses a call that comes signed.
    pub fn signed(&self, caller: Credential) -> Result<Invocation, DecodeError> {
        let Opened { id, procedure, arguments, .. } = Opened::new(&self.0)?;
        let head = codec::encode(&(id, ProcedureId::SIGNED, caller, procedure));
        let mark = &self.0[..self.0.len() - codec::unmark(&self.0)?.1.len()];
        Ok(Invocation([mark, &head, arguments].concat().into()))
    }
}

/// The head of an [`Invocation`], with its arguments still encoded.
pub struct Opened<'a> {
    pub id: Option<CallId>,
    pub caller: Option<Credential>,
    pub procedure: ProcedureId,
    /// The format of the arguments, unless a log of format 11 has them.
    pub format: Format,
    pub arguments: &'a [u8],
}

impl Opened<'_> {
    pub fn new(invocation: &[u8]) -> Result<Opened<'_>, DecodeError> {
        let (marked, invocation) = codec::unmark(invocation)?;
        let format = marked.unwrap_or(Format::FIRST_ROLLING);
        let ((id, procedure), arguments) = codec::decode_first(invocation)?;
        if procedure != ProcedureId::SIGNED {
            return Ok(Opened { id, caller: None, procedure, format, arguments });
        }
        let ((caller, procedure), arguments) = codec::decode_first(arguments)?;
        Ok(Opened { id, caller: Some(caller), procedure, format, arguments })
    }
}
