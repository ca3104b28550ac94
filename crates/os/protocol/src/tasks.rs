//! Tasks as they are submitted and as they are read back.

use crate::codec::{self, Encoded};
use crate::path::Paths;
use crate::programs::Program;
use crate::resources::Needs;
use crate::workers::{SetAside, Worker};
use crate::{JobId, Name, PartitionId, Path, Since, TaskNumber, TaskRef, Time, WorkerId};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tablestack_schema::Row;
use tablestack_wire::refusals;

/// Saves one chunk of a job on a work partition. Chunks may arrive in any order, and any number of
/// times: a task may be mentioned before it is defined.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submit {
    pub job: JobId,
    /// See [`Job::reuses`](crate::jobs::Job::reuses).
    pub reuses: bool,
    /// Counts this job's chunks for this partition, from 0.
    pub chunk: u32,
    pub tasks: Vec<NewTask>,
    /// `(earlier, later)`: `later` has this partition's task `earlier` in its `after`.
    pub edges: Vec<(TaskNumber, TaskRef)>,
}

/// The answer to [`Submit`], by which a submitter may pace itself.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Backlog {
    /// Tasks of the job on this partition that could start, but have not.
    pub ready: u32,
    pub running: u32,
    pub ended: u64,
    /// How many jobs are active there, with this one, and how many of their tasks have yet to end.
    pub jobs: u32,
    pub unfinished: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewTask {
    pub number: TaskNumber,
    pub id: Name,
    pub slots: u32,
    pub spec: Spec,
}

pub type TaskRefs = SmallVec<[TaskRef; 3]>;

/// Which of its task's sections a [`Spec`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Section {
    pub index: u32,
    pub count: u32,
}

/// What a task needs and does. A task that is done no longer keeps it.
#[derive(Clone, Debug, Default, Serialize, Deserialize, Row)]
pub struct Spec {
    /// A higher priority goes first.
    pub priority: i8,
    /// How many of its attempts may fail before it does.
    pub retries: u32,
    /// How many distinct tasks it comes after.
    pub after: u32,
    /// How many messages it waits for.
    pub messages: u32,
    /// Whether it consumes its messages in steps as they arrive, rather than waiting for all of them.
    pub in_steps: bool,
    /// The paths of the files that it reads.
    pub reads: Paths,
    /// The receiver of each of its sends, in order.
    pub receivers: TaskRefs,
    /// What it does. The values of `env` and a Python call are masked.
    #[serde(with = "shown_work")]
    pub work: Encoded<Work>,
    /// Set if `reads`, `receivers` and `work` are cut into sections.
    pub section: Option<Section>,
    /// What it needs of its worker, beside slots.
    #[serde(with = "Since::<12>")]
    pub needs: Needs,
    #[serde(with = "Since::<13>")]
    #[column(flatten)]
    pub terms: Terms,
}

/// The exceptions to the usual rules of when a task runs.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, Row)]
pub struct Terms {
    /// Whether it fails, rather than run again, once its program may have begun. A program that exits with 126 has not.
    pub runs_once: bool,
    /// Whether it waits only for the ends of the tasks that it comes after, whatever their outcomes.
    pub follows_any_end: bool,
}

impl Terms {
    /// The exit code of a program that could not begin its work on this worker.
    pub const NOT_BEGUN: u8 = 126;
    /// The error of a task that runs once, and whose attempt had no outcome.
    pub const CUT_SHORT: &str = "its attempt was cut short, and it may not run twice";
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Work {
    Sim {
        sleep_ms: u64,
        outputs: Outputs,
    },
    Collect {
        outputs: Outputs,
    },
    Exec(Box<Program>),
    /// A call of a Python function, which only the interpreter understands.
    Python {
        call: Bytes,
        /// See [`Outputs::temporary`].
        #[serde(with = "Since::<12>")]
        temporary: Vec<Path>,
    },
}

/// The kind of a [`Work`]. It can be decoded from the start of the encoded work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum Kind {
    Sim,
    Collect,
    Exec,
    Python,
}

impl Kind {
    /// Decodes only the start of the work.
    pub fn of(work: &Encoded<Work>) -> Option<Kind> {
        codec::decode_versioned(work.bytes()).ok()
    }
}

/// Stores and sends work as it is. A query sees it decoded, and without what may be secret.
pub(crate) mod shown_work {
    use super::{Encoded, Work};
    use serde::{Deserialize, Deserializer, Serialize, Serializer};
    use std::collections::BTreeMap;
    use tablestack_schema::SECRET;

    pub fn serialize<S: Serializer>(work: &Encoded<Work>, to: S) -> Result<S::Ok, S::Error> {
        if !to.is_human_readable() {
            return work.serialize(to);
        }
        match work.decode() {
            Ok(Work::Exec(mut program)) => {
                program.command.env.iter_mut().for_each(|(_, value)| *value = SECRET.into());
                Work::Exec(program).serialize(to)
            }
            Ok(Work::Python { .. }) => BTreeMap::from([("python", SECRET)]).serialize(to),
            Ok(work @ (Work::Sim { .. } | Work::Collect { .. })) => work.serialize(to),
            // The task is not defined yet, or this is only the first section of its work.
            Err(_) => to.serialize_none(),
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Encoded<Work>, D::Error> {
        Encoded::deserialize(from)
    }
}

/// What a `sim` or `collect` task derives from its result.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outputs {
    pub writes: Vec<(Path, u64)>,
    /// The size of each message; [`Spec::receivers`] says where it goes.
    pub sends: Vec<u32>,
    pub renames: Vec<(Path, Path)>,
    pub deletes: Vec<Path>,
    /// The writes that are deleted once the job's readers are done.
    #[serde(with = "Since::<12>")]
    pub temporary: Vec<Path>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum TaskState {
    Waiting,
    Ready,
    Running,
    Done,
    Failed,
    Skipped,
    Cancelled,
    /// Given to a worker, and holding no slot yet.
    Reserved,
}

/// Ends one task for this round of its job, and has its worker stop it. The answer is the task's state, which is
/// `Cancelled` only once nothing runs. Repeat the call until then.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CancelTask {
    pub job: JobId,
    pub task: TaskNumber,
}

impl TaskState {
    /// Whether the task can run again only if its job is retried, if at all.
    pub fn is_final(self) -> bool {
        matches!(self, TaskState::Done | TaskState::Failed | TaskState::Skipped | TaskState::Cancelled)
    }

    pub fn as_str(self) -> &'static str {
        match self {
            TaskState::Waiting => "waiting",
            TaskState::Ready => "ready",
            TaskState::Reserved => "reserved",
            TaskState::Running => "running",
            TaskState::Done => "done",
            TaskState::Failed => "failed",
            TaskState::Skipped => "skipped",
            TaskState::Cancelled => "cancelled",
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TaskReport {
    pub number: TaskNumber,
    pub id: Name,
    pub state: TaskState,
    pub slots: u32,
    pub attempts: u32,
    pub worker: Option<WorkerId>,
    pub ready_at: Option<Time>,
    pub leased_at: Option<Time>,
    pub started_at: Option<Time>,
    pub ended_at: Option<Time>,
    pub finished_at: Option<Time>,
    pub result: Option<[u8; 32]>,
    /// Why its last attempt failed, or why it was skipped.
    pub error: Option<Name>,
}

/// Which of a job's tasks on a partition a [`ListTasks`] wants.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum TaskFilter {
    All,
    InState(TaskState),
    /// Those that are not done, and that this task comes after or gets messages from.
    Blocking(TaskRef),
}

/// Reads a page of a job's tasks on one partition. A page may be empty without being the last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListTasks {
    pub job: JobId,
    pub from: TaskNumber,
    pub filter: TaskFilter,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TaskPage {
    pub tasks: Vec<TaskReport>,
    /// The workers that `tasks` name.
    pub workers: Vec<(WorkerId, Worker)>,
    pub next: Option<TaskNumber>,
}

/// Looks a task up by its id on one partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExplainTask {
    pub job: JobId,
    pub id: Name,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Explanation {
    pub task: TaskReport,
    pub needs: Needs,
    pub worker: Option<Worker>,
    pub obstacle: Option<Obstacle>,
}

/// What keeps an unfinished task from going on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Obstacle {
    Prerequisites {
        tasks: u32,
        messages: u32,
    },
    /// It is ready, and waits its turn for slots.
    Slots,
    /// It is ready, and is wide or has needs, or some worker is set aside. A partition knows only the workers that have come to it, and
    /// not what has become of them. So it leaves the choice between `Slots`, `TooWide`, `Unequipped` and
    /// `SoundWorker` to a [`Workforce`](crate::workforce::Workforce).
    Workers,
    /// No worker is this wide.
    TooWide {
        widest_worker: u32,
    },
    /// It has failed, and waits for a slot on a node where it has not.
    AnotherWorker,
    /// All the workers that are wide enough are set aside, like this one.
    SoundWorker(SetAside),
    /// It waits for names that another partition holds.
    Names,
    /// It sends, or its job's functions may send, to a partition or mailbox that is not taking messages.
    Congestion,
    /// The stores are too full to start tasks; or they had no room for its effects, and it will try again shortly.
    Room,
    /// One more death of its worker would fail it, so it waits to begin apart from other such tasks.
    Probation,
    /// It has lost a race to change a file, and waits for those that lost before it.
    FileTurn,
    /// Something that it reads is on this partition, which is down.
    Outage(PartitionId),
    /// Something that it reads is on this partition, whose stores that answer have no good copy.
    Stranded(PartitionId),
    /// It reads a large file whose holders are all down.
    Holders,
    /// No worker has the memory, resources or labels that it needs. This says what is lacking.
    Unequipped(String),
    /// Its job is paused. This and the next two are since format 14.
    Paused,
    Held,
    /// Its team may hold no more than so many slots, and has no room for it at present.
    Ceiling(u32),
}

refusals! {
    pub enum TaskMisuse as Malformed {
        #[error("a task occupies at least one slot")]
        NoSlots,
        #[error("a task's number is out of range")]
        Number,
        #[error("a reference to a task is out of range")]
        Reference,
        #[error("a task cannot come after itself")]
        AfterItself,
        #[error("a priority is from -100 to 100")]
        Priority,
        #[error("a task may have at most 64 MiB")]
        TooLarge,
        #[error("a task reads what is not a path")]
        BadRead,
        #[error("a section's number is out of range")]
        SectionNumber,
        #[error("a section is too large")]
        SectionTooLarge,
    }
}
