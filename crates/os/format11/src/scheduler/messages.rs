//! What the schedulers of two partitions tell each other, or one tells itself.

use crate::engine::streams::RawMessage;
use crate::engine::{self as engine};
use crate::protocol::encrypted::Encrypted;
use crate::protocol::growing::{Additions, ValueAccess};
use crate::protocol::mail::Message;
use crate::protocol::procedure::ServiceId;
use crate::protocol::procedures::SCHEDULER;
use crate::protocol::{JobId, Name, PartitionId, TaskNumber, TaskRef, WorkerId, codec};
use crate::scheduler::tables::{EncodedMessage, Evidence, SearchId, Verdict, Want};
use crate::wire::content::Content;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SchedulerMessage {
    /// One of the prerequisites of `task` is done.
    Satisfied { job: JobId, task: TaskNumber },
    /// The task can never start, because task `cause` failed.
    Doomed { job: JobId, task: TaskNumber, round: u32, cause: Name },
    /// Additions to a growing job.
    Added(JobId, Box<Share>),
    /// Task `later` of a growing job comes after task `earlier`. It is sent to the home of `earlier`.
    Follow { job: JobId, earlier: Name, later: TaskRef },

    /// All the workers that the sender wants. It replaces the sender's earlier wants.
    Wants(Vec<Want>),
    /// Answers a want: the sender has enough idle slots for it, so the asker need reserve nothing.
    HasIdleSlots,
    /// Answers a want that is for a search: whether the sender knows a worker that would do.
    Searched { search: SearchId, knows_one: bool },
    /// Answers the question of a search's inquiry.
    Evidence(SearchId, Box<Evidence>),
    /// A worker is set aside, or is back.
    Verdict(WorkerId, Box<Verdict>),

    /// The next step of a retry, which a partition sends to itself.
    ContinueRetry { job: JobId, from: TaskNumber },
    /// The next step of a job's removal, likewise.
    ContinueRemoval(JobId),

    /// Asks for nothing but to be confirmed, like any partition message.
    Probe,
    /// A worker could get no bytes from this partition, which is not the receiver.
    SeemsDown(PartitionId),
}

impl engine::Message for SchedulerMessage {
    const TO: ServiceId = SCHEDULER;
}
/// Some additions that belong on one partition. A share may overtake the job's announcement, so it carries the job's
/// partitions and key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Share {
    pub(crate) access: ValueAccess,
    pub(crate) additions: Additions<Content>,
}

/// A message from one task to another. Most partition messages are these, so they have a type of their own, whose
/// receiver copies the encoded `message` into a bag without decoding it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TaskMail {
    pub job: JobId,
    pub task: TaskNumber,
    pub message: Message,
}

impl engine::Message for TaskMail {
    const TO: ServiceId = SCHEDULER;
    const NUMBER: u8 = 2;
}

/// About the turns on a contested file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TurnMessage {
    Ask {
        path: Name,
        job: JobId,
        number: TaskNumber,
    },
    Grant {
        path: Name,
        job: JobId,
        number: TaskNumber,
    },
    End {
        path: Name,
        job: JobId,
        number: TaskNumber,
    },
    /// Whether the path is guarded from now on.
    Guard(Name, bool),
}

impl engine::Message for TurnMessage {
    const TO: ServiceId = SCHEDULER;
    const NUMBER: u8 = 3;
}

/// A `TaskMail` as its receiver sees it.
pub(crate) struct ArrivedMail<'a> {
    pub job: JobId,
    pub task: TaskNumber,
    pub message: EncodedMessage<'a>,
}

/// A `Body` that borrows its bytes.
#[derive(Deserialize)]
enum BorrowedBody<'a> {
    Inline(#[expect(dead_code)] &'a [u8]),
    Stored(Encrypted),
}

impl ArrivedMail<'_> {
    pub fn decode(RawMessage { format, bytes, .. }: RawMessage<'_>) -> Option<ArrivedMail<'_>> {
        let ((job, task), bytes) = format.during(|| codec::decode_first(bytes)).ok()?;
        let (_sender, _seq, body): (&[u8], u64, BorrowedBody) =
            format.during(|| codec::decode(bytes)).ok()?;
        let stored = if let BorrowedBody::Stored(stored) = body { Some(stored.content) } else { None };
        Some(ArrivedMail { job, task, message: EncodedMessage { format, bytes, stored } })
    }
}
