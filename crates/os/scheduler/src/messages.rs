//! What the schedulers of two partitions tell each other, or one tells itself.

use crate::tables::{EncodedMessage, Evidence, SearchId, Ticket, Verdict, Want};
use serde::{Deserialize, Serialize};
use tablestack_engine::streams::RawMessage;
use tablestack_engine::{self as engine, Txn};
use tablestack_protocol::content::Content;
use tablestack_protocol::encrypted::Encrypted;
use tablestack_protocol::growing::{Additions, NamedTask, ValueAccess};
use tablestack_protocol::mail::Message;
use tablestack_protocol::procedure::{ServiceId, Subscriber};
use tablestack_protocol::procedures::SCHEDULER;
use tablestack_protocol::seals::Seal;
use tablestack_protocol::{
    Inode, JobId, LeaseId, Name, PartitionId, SessionId, Since, TaskNumber, TaskRef, Time, WorkerId, codec,
};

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
    /// Like `Satisfied`, from a task that has a seal to pass on.
    SatisfiedWithSeal { job: JobId, task: TaskNumber, seal: Seal },
    /// The sender runs so many tasks on so few workers, and some of them move many bytes.
    Load { tasks: u64, workers: u64 },
    /// Goes before the news that task `earlier` is done, if its value has a version in the lineage.
    Offer { job: JobId, task: TaskNumber, earlier: Name, version: Inode },
    /// The next step in telling a task's further followers of its end, which a partition sends to itself. This and the next
    /// are since format 15.
    Tell(Telling),
    /// Like `Satisfied` or `SatisfiedWithSeal`, from a task that was done in an earlier entry.
    SatisfiedAt { job: JobId, task: TaskNumber, seal: Option<Seal>, at: Time },
    /// A chore: to doom the receivers of a task that was given up in this round, and the first `followers` in its row.
    Doom { job: JobId, number: TaskNumber, round: u32, followers: u32 },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Telling {
    pub(crate) job: JobId,
    pub(crate) number: TaskNumber,
    /// `None` if the task is done.
    pub(crate) given_up_in: Option<u32>,
    /// The positions of the first follower that has yet to be told, and of the one after the last.
    pub(crate) left: (u32, u32),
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
    #[serde(with = "Since::<12>")]
    pub(crate) reuses: bool,
    /// Whether they come from a task, and not from a client.
    #[serde(with = "Since::<15>")]
    pub(crate) are_spawned: bool,
}

impl Share {
    pub fn into_tasks(self) -> Vec<NamedTask> {
        self.additions.tasks
    }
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

    fn is_awaited(&self) -> bool {
        true
    }
}

/// About a job's temporary outputs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SweepMessage {
    /// The next step, which a partition sends to itself.
    Step(JobId),
    /// The sender has no reader of these outputs. The `ring` is the job's partitions, unless the job grows.
    Tickets { job: JobId, ring: Vec<PartitionId>, tickets: Vec<Ticket> },
    /// Tickets that pass a partition outside the job's, for other jobs' readers. They go on along the `route`, whose
    /// last partition is the job's again. It needs format 13.
    Detour { job: JobId, ring: Vec<PartitionId>, tickets: Vec<Ticket>, route: Vec<PartitionId> },
}

impl engine::Message for SweepMessage {
    const TO: ServiceId = SCHEDULER;
    const NUMBER: u8 = 5;
}

/// A [`TaskMail`] as its receiver sees it.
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

/// The first variant of [`SchedulerMessage`], so that the others need not be decoded to be told from it.
#[derive(Deserialize)]
enum OnlySatisfied {
    Satisfied { job: JobId, task: TaskNumber },
}

/// The task that a message is for, if it is a [`TaskMail`] or says that a prerequisite is done.
pub(crate) fn receiver_of(message: RawMessage) -> Option<(JobId, TaskNumber)> {
    if message.is::<TaskMail>() {
        return codec::decode(message.bytes).ok();
    }
    let bytes = message.is::<SchedulerMessage>().then_some(message.bytes)?;
    let OnlySatisfied::Satisfied { job, task } = codec::decode(bytes).ok()?;
    Some((job, task))
}

/// Has the leader push a session's assignments, from lease id `from` on, once this entry has run.
pub(crate) fn notify(txn: &mut Txn, session: SessionId, from: LeaseId) {
    txn.notify(Subscriber { service: SCHEDULER, id: session.to_bits() }, from);
}
