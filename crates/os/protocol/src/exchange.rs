//! How a worker and a partition talk.
//!
//! A worker *stays* at one work partition at a time, and lends it every slot that it has free. The
//! row for that stay is a *session*. When the partition sends the worker on, the session drains: each of
//! its slots is released as its task ends, and the worker lends it to its new partition. Memory and resources
//! are lent and released in the same way.
//!
//! A worker may also ask for a *reserve*: leases that hold no slot yet. It starts those by itself as its slots come
//! free, and [returns](Outcome::Returned) any that has waited too long.
//!
//! The worker sends [`Exchange`] calls, and the partition pushes [`Assignments`]. All counters in both are
//! cumulative within the session, so either may be lost, repeated or late.

pub use crate::workers::{LeaseProof, SessionProof, SetAside, Worker, WorkerKey};

use crate::codec::Encoded;
use crate::content::{Content, NewContent};
use crate::files::FileOp;
use crate::growing::{ValueAccess, Yield};
use crate::limits::MAX_ERROR_BYTES;
use crate::mail::{Message, Outgoing};
use crate::outside::OutsideAccess;
use crate::programs::Log;
use crate::resources::{Amounts, Needs, Usage};
use crate::seals::{Seal, SealedResult};
use crate::tasks::{TaskRefs, Work};
use crate::teams::{Party, Realm};
use crate::{Format, JobId, LeaseId, Name, PartitionId, Path, SessionId, Since, TaskNumber, Time, WorkerId};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tablestack_wire::refusals;

/// Renews a session, lends it slots and records what has finished. Each exchange is followed by [`Assignments`].
///
/// [`SessionRefusal::Closed`] means that the session has drained or expired: the
/// worker stops whatever it still runs for it, and has all its slots back.
///
/// The answer is how often the session has been renewed, and the next exchange repeats it. A partition that
/// counts fewer has been restored from a backup, and will give the lease ids that the worker knows to other
/// tasks. It refuses with [`SessionRefusal::Undone`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exchange {
    pub session: SessionId,
    /// Present until one exchange of this session has been answered.
    pub opening: Option<Opening>,
    /// All slots ever lent to this session.
    pub lent: u64,
    /// All the memory and resources ever lent to this session.
    #[serde(with = "Since::<12>")]
    pub lent_amounts: Amounts,
    /// The slots of the widest task that the worker runs for any other session. It decides which [gaps](crate::gaps) may be filled.
    #[serde(with = "Since::<12>")]
    pub widest_elsewhere: u32,
    /// How many slots' worth of reservations the worker wants at present.
    pub reserve: u32,
    /// The worker wants no more tasks from this session, and its slots back.
    pub leaving: bool,
    /// This is not the worker's last session. So if it is `leaving`, that does not mean the cluster.
    pub goes_on: bool,
    /// The worker has missed assignments, and wants those from this lease id on again.
    pub resend_from: Option<LeaseId>,
    /// The latest answer for this session, or 0.
    pub renewals: u64,
    pub reports: Vec<Report>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Opening {
    pub worker: Worker,
    /// The cluster's time when the stay began. It lets the partition tell a very late repeat from a new stay.
    pub at: Time,
    /// The worker lends nothing during this stay, since its machine is slow. It stays only to be seen, and to be told to leave.
    #[serde(with = "Since::<15>")]
    pub rests: bool,
}

/// What an attempt did. Large effects come in several reports, each sent once the one before has been
/// answered; they stay unseen until the one that has the outcome.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub lease_id: LeaseId,
    /// Counts this attempt's reports, from 0.
    pub part: u32,
    pub effects: Effects,
    pub outcome: Option<Outcome>,
    /// Comes with the outcome, if the work was begun.
    pub worked: Option<Worked>,
}

/// When an attempt's work began, and for how long it then held its slots, as its worker has measured.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Worked {
    pub started_at: Time,
    pub micros: u64,
    /// Only a program or a function is measured.
    #[serde(with = "Since::<12>")]
    pub usage: Option<Usage>,
    /// The sizes of all the inputs of a program or a function, also those that were not among its reads.
    #[serde(with = "Since::<15>")]
    pub input_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Effects<C = NewContent> {
    pub files: Vec<FileOp<C>>,
    pub sends: Vec<Outgoing<C>>,
    /// The log comes with the outcome, and is kept even if the attempt fails.
    pub log: Option<Box<Log<C>>>,
    pub yields: Option<Box<Yield<C>>>,
    /// For the lineage.
    #[serde(with = "Since::<14>")]
    pub outside: Vec<OutsideAccess>,
    /// Likewise: the [hashes](crate::ids::stable_hash) of the ids of the tasks whose values a function has asked for.
    #[serde(with = "Since::<15>")]
    pub values: Vec<u64>,
}

impl<C> Default for Effects<C> {
    fn default() -> Self {
        let (files, sends, outside, values) = Default::default();
        Effects { files, sends, log: None, yields: None, outside, values }
    }
}

impl<C> Effects<C> {
    /// All the content that these effects refer to.
    pub fn contents(&self) -> impl Iterator<Item = &C> {
        let files = self.files.iter().filter_map(FileOp::content);
        let bodies = self.sends.iter().filter_map(|send| send.body.stored());
        let logs = self.log.iter().flat_map(|log| log.contents());
        let values = self.yields.iter().flat_map(|yields| yields.contents());
        files.chain(bodies).chain(logs).chain(values)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Outcome {
    Done {
        result: [u8; 32],
    },
    /// A step that is not the last has consumed its messages, and leaves this state.
    Stepped {
        state: Bytes,
    },
    /// This uses a retry if the task is to blame, unless its inputs have changed meanwhile.
    Failed {
        error: String,
        blame: Blame,
    },
    /// The worker stopped it, or could not go on. This uses no retry, and takes effect whatever its
    /// `part`.
    Abandoned,
    /// The worker has not started it, and never will. This is no attempt at all.
    Returned,
    /// Like `Abandoned`, because a partition did not answer for something that the task reads.
    CutOff(Unanswered),
    /// Like `Done`, for a program.
    Sealed(Box<SealedResult>),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Unanswered {
    pub partition: PartitionId,
    /// Whether it was asked for bytes. A partition without a majority has no rows to give, but may still give those.
    pub for_bytes: bool,
    /// Whether no holder gave the bytes, or a store said that it should have them and lacks them.
    pub is_stranded: bool,
}

/// Whose fault a failure is, as far as its worker can tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Blame {
    Task,
    /// Another machine may have what this one lacks, such as the program.
    Unclear,
    /// No program could have run there.
    Worker,
    /// The task was killed for passing its memory.
    Memory,
    /// From format 15 on. The worker could not reach the holders. This counts as [`Outcome::Abandoned`], but another node
    /// gets the next attempt.
    Reach,
}

impl Outcome {
    /// With no more of an error than is kept.
    pub fn abridged(mut self) -> Outcome {
        if let Outcome::Failed { error, .. } = &mut self {
            error.truncate(error.floor_char_boundary(MAX_ERROR_BYTES));
            error.shrink_to_fit();
        }
        self
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignments {
    pub session: SessionId,
    /// `assignments` holds every live lease with an id in `from..upto`. A worker that has not yet heard of all ids
    /// below `from` has missed assignments.
    pub from: LeaseId,
    pub upto: LeaseId,
    pub assignments: Vec<Assignment>,
    /// All slots ever given back. The worker may lend them elsewhere.
    pub released: u64,
    /// All the memory and resources ever given back.
    pub released_amounts: Amounts,
    /// The session has no lease left, and will grant none.
    pub drained: bool,
    /// Set once the partition has sent the worker on: where its next stay should be.
    pub move_to: Option<PartitionId>,
    /// Leases of stopped jobs. Each keeps its slots until the worker reports it abandoned.
    pub cancelled: Vec<LeaseId>,
    /// Leases that the worker must give back, unless their programs have begun.
    pub withdrawn: Vec<LeaseId>,
    /// An operator wants the worker to finish its tasks and leave the cluster.
    pub dismissed: bool,
    /// The cluster's format. The worker adopts it before it starts these tasks, so its reports leave out nothing that
    /// the format has.
    #[serde(with = "Since::<14>")]
    pub format: Format,
    /// Whether holders, and not the stores, are to get these tasks' files of middle size.
    #[serde(with = "Since::<14>")]
    pub has_separate_holders: bool,
}

/// Tells a worker, in its assignments, to finish its tasks and leave. It does nothing on a partition where
/// the worker has no session, so it is repeated until the worker is seen to be leaving.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DrainWorker {
    pub worker: WorkerId,
}

/// The start of a poison task's attempt, which lasts well beyond the time after which its earlier workers died.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Probation {
    pub millis: u32,
    /// Whether one more death fails it. A process then has no other task on probation beside it, and returns whichever
    /// comes second, so that no task fails for the deaths that another causes. The task begins only once an empty part of
    /// its effects has been saved, by which its partition tells it from one that was about to be returned.
    pub is_last: bool,
}

/// A lease, with all that its task needs and that is small enough to travel.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    pub lease_id: LeaseId,
    pub job: JobId,
    pub task: TaskNumber,
    pub id: Name,
    pub attempt: u32,
    pub slots: u32,
    pub needs: Needs,
    /// Of the tasks that wait at a worker for its slots, the one with the highest priority starts first.
    pub priority: i8,
    /// It is a poison task: several workers have died while running it.
    pub poison: bool,
    /// A poison task has one.
    pub probation: Option<Probation>,
    pub work: Encoded<Work>,
    pub receivers: TaskRefs,
    /// One for each of the task's reads.
    pub inputs: Vec<Input>,
    /// How many [sections](crate::sections) of those three lists the worker has yet to read.
    pub more_sections: u32,
    /// The first page of the messages that this lease consumes. [`ReadMail`](crate::mail::ReadMail) fetches the rest.
    pub mail: Encoded<Vec<Message>>,
    /// How many messages this lease consumes.
    pub messages: u32,
    pub particulars: Particulars,
    /// Present for a task of a growing job.
    pub values: Option<Box<ValueAccess>>,
    /// See [`Job::reuses`](crate::jobs::Job::reuses).
    pub reuses: bool,
    /// The sum of the seals of the tasks that it comes after, if they have any.
    pub lineage: Option<Box<Seal>>,
    /// See [`GivePaths`](crate::remnants::GivePaths).
    #[serde(with = "Since::<14>")]
    pub given: Box<[Path]>,
    /// For a function, and from format 15 on for a program: whose rights it has to the files that its worker finds for it.
    #[serde(with = "Since::<14>")]
    pub rights: Option<Box<Party>>,
    /// Its team has a ceiling on slots, which the task uses up while it waits. So it goes before others of its priority.
    #[serde(with = "Since::<14>")]
    pub is_capped: bool,
    /// For a program or a function, while any team has a directory.
    #[serde(with = "Since::<15>")]
    pub realm: Option<Box<Realm>>,
    /// If a restore has set its job back: the dates of the backup and of the restore.
    #[serde(with = "Since::<15>")]
    pub undone: Option<Box<(Time, Time)>>,
    /// See [`Terms::runs_once`](crate::tasks::Terms::runs_once).
    #[serde(with = "Since::<15>")]
    pub runs_once: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Input {
    pub content: Content,
    /// The bytes, if they are small and the leader had them at hand.
    #[serde(deserialize_with = "crate::shared::optional_bytes")]
    pub bytes: Option<Bytes>,
}

/// What only one kind of task needs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum Particulars {
    #[default]
    None,
    /// For a task that works in steps.
    Step(StepInput),
    /// For a program: the time of each input's file.
    InputTimes(Vec<Time>),
    /// For a function, from format 14 on: the values that it takes, if all are inline and on its own partition.
    Values(Vec<Bytes>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StepInput {
    /// Empty before the first step.
    pub state: Bytes,
    /// Whether this step has the last message, and so must end in a result.
    pub last: bool,
}

refusals! {
    pub enum SessionRefusal as Declined {
        #[error("the session is closed")]
        Closed,
        #[error("the partition has gone back to an earlier state, and has forgotten what it told this worker")]
        Undone,
        #[error("only the worker that holds a session may speak for it")]
        NotYours,
        #[error("only a worker that holds a lease may read what its task is given")]
        NoSuchLease,
    }
}

refusals! {
    pub enum WorkerMisuse as Malformed {
        #[error("a worker cannot lend more slots than it has")]
        TooManySlots,
        #[error("a step's state is too large")]
        StateTooLarge,
        #[error("a log is too large")]
        LogTooLarge,
        #[error("a log comes with its outcome")]
        EarlyLog,
        #[error("a value comes with the outcome")]
        EarlyValue,
        #[error("a task's effects have no answers")]
        EffectAnswers,
        #[error("the task has no such section")]
        NoSuchSection,
        #[error("a worker cannot lend more memory or resources than it has")]
        TooMuchLent,
    }
}
