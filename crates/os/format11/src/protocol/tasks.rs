//! Tasks as they are submitted and as they are read back.

use crate::protocol::codec::Encoded;
use crate::protocol::path::Paths;
use crate::protocol::programs::Program;
use crate::protocol::{JobId, Name, Path, TaskNumber, TaskRef};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tablestack_wire::refusals;

/// Saves one chunk of a job on a work partition. Chunks may arrive in any order, and any number of
/// times: a task may be mentioned before it is defined.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submit {
    pub job: JobId,
    /// Counts this job's chunks for this partition, from 0.
    pub chunk: u32,
    pub tasks: Vec<NewTask>,
    /// `(earlier, later)`: `later` has this partition's task `earlier` in its `after`.
    pub edges: Vec<(TaskNumber, TaskRef)>,
}

/// The answer to `Submit`, by which a submitter may pace itself.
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

/// Which of its task's sections a `Spec` is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Section {
    pub index: u32,
    pub count: u32,
}

/// What a task needs and does. A task that is done no longer keeps it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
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
    pub work: Encoded<Work>,
    /// Set if `reads`, `receivers` and `work` are cut into sections.
    pub section: Option<Section>,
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
    },
}

/// The kind of a `Work`. It can be decoded from the start of the encoded work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum Kind {
    Sim,
    Collect,
    Exec,
    Python,
}

/// What a `sim` or `collect` task derives from its result.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outputs {
    pub writes: Vec<(Path, u64)>,
    /// The size of each message; `Spec::receivers` says where it goes.
    pub sends: Vec<u32>,
    pub renames: Vec<(Path, Path)>,
    pub deletes: Vec<Path>,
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
