//! What can go wrong, as a program or a person needs to know it.

use std::time::Duration;
use tablestack_wire::codec::DecodeError;
use tablestack_wire::refusal::Reason;
use tablestack_wire::teams::Bar;
use tablestack_wire::{Name, PartitionId, Refusal};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The cluster said no, and nothing has changed.
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("no store has answered for {waited:.0?} ({cause}); is the cluster up?")]
    Unreachable { waited: Duration, cause: String },
    #[error("the stores turned this client away at {0}")]
    Rejected(String),
    #[error(
        "the stores that answer have never heard of {0}, which does not answer, so they may be retired ones; \
         start that store, or take it out of the access file if it is not this cluster's"
    )]
    UnknownStore(Name),
    #[error(
        "the stores at {0} and {1} serve two different histories, as after the cluster was begun anew; \
         stop the stores of the one that is not meant"
    )]
    TwoHistories(Name, Name),
    /// Nothing has changed.
    #[error("partition {partition} is unavailable ({cause}); see `tablestack status`")]
    Unavailable { partition: PartitionId, cause: String },
    /// Too few holders have answered, for a volume of this partition. Nothing has changed.
    #[error("the holders of the bytes are unavailable ({cause}); see `tablestack status`")]
    OutOfReach { partition: PartitionId, cause: String },
    /// The call has taken effect once or not at all, and may yet do so.
    #[error(
        "partition {partition} gave no answer ({cause}), so the change may or may not take effect; \
         check before you repeat it"
    )]
    OutcomeUnknown { partition: PartitionId, cause: String },
    /// A change that takes several calls has stopped after some of them took effect.
    #[error("a part of the change was made, so check before you repeat it; the rest failed: {0}")]
    Halfway(Box<Error>),
    #[error("a store's answer made no sense ({0}); is it another version of tablestack?")]
    Garbled(#[from] DecodeError),
    /// The caller's own reader or writer failed.
    #[error(transparent)]
    Local(#[from] std::io::Error),
}

impl Error {
    /// A fetch has timed out, and a replica still says that it is mending the bytes. `cause` is the last trouble of any.
    pub(crate) fn still_mending(partition: PartitionId, cause: String) -> Error {
        let mending = Refusal::Mending.to_string();
        let cause = if cause == mending { cause } else { format!("{mending}; {cause}") };
        Error::Unavailable { partition, cause }
    }

    /// Whether a fetch got no bytes though a replica answered, which lacks them and hopes to get them from another.
    pub fn awaits_mending(&self) -> bool {
        matches!(self, Error::Unavailable { cause, .. } if cause.starts_with(&Refusal::Mending.to_string()))
    }

    /// The same error, for another of the callers that have waited for one request.
    pub fn duplicate(&self) -> Error {
        match self {
            Error::Refused(refusal) => Error::Refused(refusal.clone()),
            &Error::Unreachable { waited, ref cause } => Error::Unreachable { waited, cause: cause.clone() },
            Error::Rejected(cause) => Error::Rejected(cause.clone()),
            Error::UnknownStore(store) => Error::UnknownStore(store.clone()),
            Error::TwoHistories(one, other) => Error::TwoHistories(one.clone(), other.clone()),
            &Error::Unavailable { partition, ref cause } => {
                Error::Unavailable { partition, cause: cause.clone() }
            }
            &Error::OutOfReach { partition, ref cause } => {
                Error::OutOfReach { partition, cause: cause.clone() }
            }
            &Error::OutcomeUnknown { partition, ref cause } => {
                Error::OutcomeUnknown { partition, cause: cause.clone() }
            }
            Error::Halfway(cause) => Error::Halfway(Box::new(cause.duplicate())),
            Error::Garbled(cause) => Error::Garbled(cause.clone()),
            Error::Local(cause) => std::io::Error::new(cause.kind(), cause.to_string()).into(),
        }
    }

    pub fn refused(reason: impl Into<Refusal>) -> Error {
        Error::Refused(reason.into())
    }

    /// The reason for which the request was refused, if it is one of the enum `R`.
    pub fn named<R: Reason>(&self) -> Option<R> {
        let Error::Refused(refusal) = self else { return None };
        refusal.named()
    }

    /// How teams' directories have kept the request out, if they have.
    pub fn bar(&self) -> Option<&Bar> {
        if let Error::Refused(refusal) = self { refusal.bar() } else { None }
    }

    /// Whether the request was refused for this reason.
    pub fn is<R: Reason + PartialEq>(&self, reason: R) -> bool {
        self.named() == Some(reason)
    }

    /// Whether the cluster's health is to blame, rather than the request.
    pub fn is_unavailable(&self) -> bool {
        match self {
            Error::Unreachable { .. }
            | Error::Rejected(_)
            | Error::UnknownStore(_)
            | Error::TwoHistories(..) => true,
            Error::Unavailable { .. } | Error::OutOfReach { .. } | Error::OutcomeUnknown { .. } => true,
            Error::Halfway(cause) => cause.is_unavailable(),
            _ => false,
        }
    }

    /// Whether the credentials are to blame, so that trying again cannot help.
    pub fn is_barred(&self) -> bool {
        matches!(self, Error::Refused(Refusal::Forbidden { .. } | Refusal::Revoked(_)))
    }

    /// For a call that changes nothing that anyone can see, so that its outcome does not matter.
    pub fn harmless(self) -> Error {
        match self {
            Error::OutcomeUnknown { partition, cause } => Error::Unavailable { partition, cause },
            other => other,
        }
    }
}
