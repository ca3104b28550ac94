//! Every way in which a request can be turned down.
//!
//! The database's own reasons are the variants of [`Refusal`]. A service names its reasons in enums of its own, which
//! [`refusals!`](crate::refusals) declares. They travel inside a `Refusal`, and [`Refusal::named`] gets them back.

use crate::cluster::{Alert, PartitionKind};
use crate::codec::{self, DecodeError};
use crate::roles::{Credential, Right, Role};
use crate::teams::Bar;
use crate::{Name, NodeId, PartitionId, Time};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::fmt;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The request was not acted on.
    #[error("this store does not lead the partition")]
    NotLeader { leader: Option<NodeId> },
    /// The call was logged, and may or may not take effect.
    #[error("the partition's leader changed during the call")]
    LeaderChanged { leader: Option<NodeId> },
    /// The request was not acted on.
    #[error("the store's queue is full; try again shortly")]
    Busy,
    /// The request was not acted on.
    #[error("{0}")]
    Full(String),
    /// The call was not acted on. Its stamp is later than any that this store has heard from a store.
    #[error("the client's clock or epoch is ahead of the store's")]
    Ahead { time: Time },
    /// What a read waits for has not happened.
    #[error("nothing yet")]
    NotYet,
    /// The call waits for other partitions. [`AwaitAnswer`](crate::builtin::AwaitAnswer) has its answer.
    #[error("the call is waiting for another partition")]
    Parked,
    /// This try was not acted on, but an earlier one may have been.
    #[error("the call's date is too far off for the store to know whether it took effect")]
    Forgotten,
    #[error("this replica does not have those bytes intact")]
    NoBytes,
    #[error("the snapshot has expired")]
    NoSnapshot,
    #[error("the upload was abandoned, for being idle too long or by an unsafe recovery; write it again")]
    UploadExpired,
    /// The request was not acted on, and would be refused again.
    #[error("{0}")]
    TooLarge(Box<Excess>),
    #[error("{role} credentials may not {action}; see `tablestack credentials --help`")]
    Forbidden { role: Role, right: Right, action: Name },
    #[error("the credential {0} has been revoked; ask an administrator for another")]
    Revoked(Credential),
    /// The request was not acted on. The client is to look for a newer map, and then to
    /// [confirm](crate::frames::Ask::Confirm).
    #[error("its replicas have restarted out of other stores' reach, and may have been replaced")]
    Unconfirmed,
    /// The request breaks a rule that no correct client breaks.
    #[error("bad request: {0}")]
    Malformed(Box<Named>),
    /// A service has turned down a well-formed request.
    #[error("{0}")]
    Declined(Box<Named>),
    /// The request was not acted on.
    #[error("the partitions come from different times, as after a restore of only some folders")]
    OutOfStep,
    /// Unlike after `NoBytes`, asking again may help.
    #[error("its copy of those bytes is damaged, and it is looking for a store that has a good one")]
    Mending,
    /// A call that was [parked](Refusal::Parked), or has come late, has not taken effect, and never will. It may be made
    /// anew, with a new id.
    #[error("the call has waited too long, for this partition or for another that it needs")]
    Expired,
    /// The request was not acted on.
    #[error("the cluster is being repaired after an unsafe recovery; `tablestack status` shows the progress")]
    Repairing,
    /// It says nothing of the holder that was meant.
    #[error("another holder has this address now")]
    WrongHolder,
    /// The request was not acted on.
    #[error("a backup is being restored into the cluster; if `tablestack restore` has ended, run it again")]
    Restoring,
    #[error("the cluster has been upgraded to format {0}; run a release of that format")]
    Outdated(crate::Format),
    /// This try was not acted on, but an earlier one may have been. It is since format 14.
    #[error("{0}")]
    Barred(Box<Bar>),
}

/// An enum of reasons to refuse. [`refusals!`](crate::refusals) implements this.
pub trait Reason: Serialize + DeserializeOwned + fmt::Display {
    /// The name of the enum. It is part of the format.
    const NAME: &str;
    /// The variant of [`Refusal`] in which it travels.
    const CARRIER: fn(Box<Named>) -> Refusal;
}

/// A [`Reason`] on its way. It has its words with it, for a client that does not know the enum or the variant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Named {
    name: Name,
    encoded: Bytes,
    words: String,
}

impl fmt::Display for Named {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.words)
    }
}

impl<R: Reason> From<R> for Refusal {
    #[cold]
    fn from(reason: R) -> Refusal {
        let name = Name::new_static(R::NAME);
        R::CARRIER(Box::new(Named { name, encoded: codec::encode(&reason), words: reason.to_string() }))
    }
}

impl From<Bar> for Refusal {
    fn from(bar: Bar) -> Refusal {
        Refusal::Barred(bar.into())
    }
}

impl Refusal {
    /// The reason, if it is one of the enum `R`.
    pub fn named<R: Reason>(&self) -> Option<R> {
        let (Refusal::Malformed(named) | Refusal::Declined(named)) = self else { return None };
        (named.name == R::NAME).then(|| codec::decode(&named.encoded).ok())?
    }

    pub fn bar(&self) -> Option<&Bar> {
        if let Refusal::Barred(bar) = self { Some(bar) } else { None }
    }

    pub fn is<R: Reason + PartialEq>(&self, reason: R) -> bool {
        self.named() == Some(reason)
    }
}

/// A guard: refuses for `reason` unless `condition` holds.
#[inline]
pub fn ensure(condition: bool, reason: impl Into<Refusal>) -> Result<(), Refusal> {
    if condition { Ok(()) } else { Err(reason.into()) }
}

/// Declares an enum of reasons, `as Declined` or `as Malformed`. Each variant has its words in an `#[error]`
/// attribute. New variants go at the end.
#[macro_export]
macro_rules! refusals {
    ($(#[$attribute:meta])* $visibility:vis enum $name:ident as $carrier:ident { $($variants:tt)* }) => {
        $(#[$attribute])*
        #[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize, thiserror::Error)]
        $visibility enum $name { $($variants)* }

        impl $crate::refusal::Reason for $name {
            const NAME: &str = stringify!($name);
            const CARRIER: fn(Box<$crate::refusal::Named>) -> $crate::Refusal = $crate::Refusal::$carrier;
        }
    };
}

refusals! {
    /// The database's own rules for requests.
    pub enum Misuse as Malformed {
        #[error("{0}")]
        Undecodable(String),
        #[error("there is no such procedure")]
        NoSuchProcedure,
        #[error("there is no partition {0}")]
        NoSuchPartition(PartitionId),
        #[error("this belongs on a {0} partition")]
        WrongPartition(PartitionKind),
        #[error("it is not for a partition's leader")]
        NotForLeader,
        #[error("only a partition's leader may make this call")]
        Internal,
        #[error("this call needs an id")]
        NoCallId,
        #[error("this call takes no proof")]
        NeedlessProof,
        #[error("that is not a map of this cluster")]
        ForeignMap,
        #[error("a fetch may ask for {0} bytes at most")]
        FetchTooLarge(u64),
        #[error("content lies outside the blob")]
        OutsideBlob,
        #[error("an upload can be linked only once")]
        LinkedTwice,
        #[error("this cluster has no bulk partition to hold large content")]
        NoBulkPartition,
        #[error("an upload has too few or too many stripes")]
        StripeCount,
        #[error("no partition began this upload")]
        NoSuchUpload,
        #[error("a block is empty or too large")]
        BlockSize,
        #[error("a block does not match its checksum")]
        BlockChecksum,
        #[error("a block cannot be changed")]
        BlockChanged,
        #[error("two contents share only a part of their bytes, or differ in their checksums")]
        ContentsOverlap,
        #[error("content that is larger than a block must be uploaded")]
        ContentBeyondBlock,
        #[error("the ids of a connection's requests must rise")]
        RepeatedId,
    }
}

impl From<DecodeError> for Refusal {
    fn from(error: DecodeError) -> Refusal {
        Misuse::Undecodable(error.to_string()).into()
    }
}

impl Role {
    /// `action` completes "these credentials may not ...".
    pub fn require(self, right: Right, action: &'static str) -> Result<(), Refusal> {
        ensure(self.may(right), Refusal::Forbidden { role: self, right, action: Name::new_static(action) })
    }
}

/// A limit, and the size that went beyond it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Excess {
    pub(crate) what: Name,
    pub(crate) unit: Name,
    pub(crate) advice: Name,
    /// `None` if counting stopped at the limit.
    pub size: Option<u64>,
    pub max: u64,
}

impl fmt::Display for Excess {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Excess { what, unit, advice, max, .. } = self;
        let size = self.size.map_or("more".into(), |size| size.to_string());
        write!(f, "{what} may have at most {max} {unit}, and this one has {size}; {advice}")
    }
}

impl Alert {
    pub fn out_of_step(partition: PartitionId) -> Alert {
        Alert {
            kind: Alert::OUT_OF_STEP.into(),
            subject: format!("partition {partition}").into(),
            detail: Refusal::OutOfStep.to_string().into(),
        }
    }
}
