//! Every way in which a request can be turned down.

use crate::files::FileError;
use crate::jobs::JobState;
use crate::roles::{Credential, Right, Role};
use crate::{Name, NodeId};
use serde::{Deserialize, Serialize};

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
    /// What a read waits for has not happened.
    #[error("nothing yet")]
    NotYet,
    /// The call waits for other partitions. [`AwaitAnswer`](crate::procedures::AwaitAnswer) has its answer.
    #[error("the call is waiting for another partition")]
    Parked,
    /// This try was not acted on, but an earlier one may have been.
    #[error("the call is too old for the store to know whether it took effect")]
    Forgotten,
    #[error("this replica does not have those bytes intact")]
    NoBytes,
    #[error("the snapshot has expired")]
    NoSnapshot,
    #[error("bad request: {0}")]
    Malformed(String),

    /// The stores cannot be changed in that way.
    #[error("{0}")]
    Membership(String),

    #[error("no such job")]
    NoSuchJob,
    #[error("job {0} was submitted from a different file; choose another name, or remove that job")]
    DifferentFile(Name),
    #[error("the job is {0}")]
    JobIs(JobState),
    #[error("there is a job named {0} already; attach to it, remove it, or choose another name")]
    JobExists(Name),
    #[error("the job has been closed, so only its own tasks can add to it")]
    JobClosed,
    #[error("the grant is closed")]
    GrantClosed,
    #[error("the partition has gone back to an earlier state, and has forgotten what it told this worker")]
    GrantUndone,

    #[error(transparent)]
    File(#[from] FileError),
    #[error("the upload was abandoned for being idle too long; write the file again")]
    UploadExpired,
    #[error("mailbox {0} has changed since it was read; receive again")]
    MailboxChanged(Name),

    #[error("{role} credentials may not {right}; see `tablestack credentials --help`")]
    Forbidden { role: Role, right: Right },
    #[error("the credential {0} has been revoked; ask an administrator for another")]
    Revoked(Credential),
    #[error("only the worker that holds a grant may speak for it")]
    NotYourGrant,
}

impl Refusal {
    pub fn malformed(why: impl ToString) -> Refusal {
        Refusal::Malformed(why.to_string())
    }
}
