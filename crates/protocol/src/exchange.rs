//! How a worker and a partition talk.
//!
//! A worker *stays* at one work partition at a time, and lends it every slot that it has free. The
//! row for that stay is a *grant*. When the partition sends the worker on, the grant drains: each of
//! its slots is released as its task ends, and the worker lends it to its new partition.
//!
//! The worker sends [`Exchange`] calls, and the partition pushes [`Orders`]. All counters in both are
//! cumulative within the grant, so either may be lost, repeated or late.

use crate::codec::Encoded;
use crate::content::{Content, NewContent};
use crate::files::FileOp;
use crate::growing::Yield;
use crate::mail::{Message, Outgoing};
use crate::programs::Log;
use crate::tasks::{TaskRefs, Work};
use crate::{GrantId, JobId, Name, PartitionId, TaskNumber, Ticket, Time, WorkerId};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::fmt;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Worker {
    /// Unique to this life of the worker.
    pub name: Name,
    /// The process that hosts it.
    pub node: Name,
    pub slots: u32,
}

/// The secret of one life of a worker. Its id is a hash of this, so workers that share a credential still
/// cannot speak for each other, and a store has nothing to remember.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct WorkerKey(pub u64);

impl WorkerKey {
    pub fn worker(self) -> WorkerId {
        let [a, b, c, d, e, f, g, h, ..] = *blake3::hash(&self.0.to_le_bytes()).as_bytes();
        WorkerId(u64::from_le_bytes([a, b, c, d, e, f, g, h]))
    }
}

impl fmt::Debug for WorkerKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "<the key of worker {}>", self.worker())
    }
}

/// Shows that a grant is the sender's own. It travels beside each exchange, and is never logged.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Claim {
    pub grant: GrantId,
    pub key: WorkerKey,
}

/// Renews a grant, lends it slots and records what has finished. Each is followed by [`Orders`].
///
/// [`GrantClosed`](crate::Refusal::GrantClosed) means that the grant has drained or expired: the
/// worker stops whatever it still runs for it, and has all its slots back.
///
/// The answer is how often the grant has been renewed, and the next exchange repeats it. A partition that
/// counts fewer has been restored from a backup, and will give the tickets that the worker knows to other
/// tasks. It refuses with [`GrantUndone`](crate::Refusal::GrantUndone).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exchange {
    /// It comes first, so that a store can compare it with the [`Claim`] and decode no further.
    pub grant: GrantId,
    /// Present until one exchange of this grant has been answered.
    pub opening: Option<Opening>,
    /// All slots ever lent to this grant.
    pub lent: u64,
    /// The worker wants no more tasks from this grant, and its slots back.
    pub leaving: bool,
    /// The worker has missed orders, and wants those from this ticket on again.
    pub resend_from: Option<Ticket>,
    /// The latest answer for this grant, or 0.
    pub renewals: u64,
    pub reports: Vec<Report>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Opening {
    pub worker: Worker,
    /// The cluster's time when the stay began, by which a very late repeat is told from a new stay.
    pub at: Time,
}

/// What an attempt did. Large effects come in several reports, each sent once the one before has been
/// answered; they stay unseen until the one that has the outcome.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub ticket: Ticket,
    /// Counts this attempt's reports, from 0.
    pub part: u32,
    pub effects: Effects,
    pub outcome: Option<Outcome>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Effects<C = NewContent> {
    pub files: Vec<FileOp<C>>,
    pub sends: Vec<Outgoing<C>>,
    /// It comes with the outcome, and is the one effect that a failure has too.
    pub log: Option<Box<Log<C>>>,
    pub yields: Option<Box<Yield<C>>>,
}

impl<C> Default for Effects<C> {
    fn default() -> Self {
        Effects { files: Vec::new(), sends: Vec::new(), log: None, yields: None }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Outcome {
    Done {
        result: [u8; 32],
    },
    /// A step that is not the last has consumed its mail, and leaves this state.
    Stepped {
        state: Bytes,
    },
    /// The task itself failed. This uses a retry, unless its inputs have changed meanwhile.
    Failed {
        error: String,
    },
    /// The worker stopped it, or could not go on. This uses no retry, and takes effect whatever its
    /// `part`.
    Abandoned,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Orders {
    pub grant: GrantId,
    /// `assignments` holds every live lease with a ticket in `from..upto`. A worker that has not yet
    /// heard all tickets below `from` has missed orders.
    pub from: Ticket,
    pub upto: Ticket,
    pub assignments: Vec<Assignment>,
    /// All slots ever given back. The worker may lend them elsewhere.
    pub released: u64,
    /// Set once the partition has sent the worker on: where its next stay should be.
    pub move_to: Option<PartitionId>,
    /// Leases of stopped jobs. Each keeps its slots until the worker reports it abandoned.
    pub cancelled: Vec<Ticket>,
    /// An operator wants the worker to finish its tasks and leave the cluster.
    pub dismissed: bool,
}

/// Tells a worker, in its orders, to finish its tasks and leave. It does nothing on a partition where
/// the worker has no grant, so it is repeated until the worker is seen to be leaving.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DrainWorker {
    pub worker: WorkerId,
}

/// A lease, with all that its task needs and that is small enough to travel.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    pub ticket: Ticket,
    pub job: JobId,
    pub task: TaskNumber,
    pub id: Name,
    pub attempt: u32,
    pub slots: u32,
    /// Several workers have died under this task. A process runs one suspect at a time and abandons
    /// the others, so that a task that kills its workers takes no bystander down with it.
    pub suspect: bool,
    pub work: Encoded<Work>,
    pub receivers: TaskRefs,
    /// One for each of the task's reads.
    pub inputs: Vec<Input>,
    /// The first page of the messages that this lease consumes. A step has no more than that.
    pub mail: Encoded<Vec<Message>>,
    /// How many messages this lease consumes.
    pub messages: u32,
    /// Present for a task that works in steps.
    pub step: Option<StepInput>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Input {
    pub content: Content,
    /// The bytes, if they are small and the leader had them at hand.
    pub bytes: Option<Bytes>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StepInput {
    /// Empty before the first step.
    pub state: Bytes,
    /// Whether this step has the last message, and so must end in a result.
    pub last: bool,
}
