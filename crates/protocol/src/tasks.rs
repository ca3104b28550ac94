//! Tasks as they are submitted and as they are read back.

use crate::codec::Encoded;
use crate::exchange::Worker;
use crate::path::Paths;
use crate::programs::Program;
use crate::{JobId, Name, Path, TaskNumber, TaskRef, Time, WorkerId};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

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

/// The answer to [`Submit`], by which a submitter may pace itself.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Backlog {
    /// Tasks of the job on this partition that could start, but have not.
    pub ready: u32,
    pub running: u32,
    pub ended: u64,
    /// How many jobs are active there, and how many of their tasks have yet to end.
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

/// What a task needs and does. A task that is done no longer keeps it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Spec {
    pub priority: i8,
    pub retries: u32,
    /// How many distinct tasks it comes after.
    pub after: u32,
    pub messages: u32,
    /// Whether it consumes its mail in steps as that arrives, rather than waiting for all of it.
    pub in_steps: bool,
    pub reads: Paths,
    /// The receiver of each of its sends, in order.
    pub receivers: TaskRefs,
    /// Opaque to the store.
    pub work: Encoded<Work>,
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

/// What a `sim` or `collect` task derives from its result.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outputs {
    pub writes: Vec<(Path, u64)>,
    /// The size of each message; [`Spec::receivers`] says where it goes.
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
}

impl TaskState {
    pub fn as_str(self) -> &'static str {
        match self {
            TaskState::Waiting => "waiting",
            TaskState::Ready => "ready",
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
    pub started_at: Option<Time>,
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
    /// Those that are not done, and that this task comes after or gets mail from.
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
    /// The partition has asked around, and found no worker this wide.
    TooWide {
        widest_worker: u32,
    },
    /// It waits for names that another partition holds.
    Names,
    /// It sends to a partition that is not taking mail.
    Congestion,
}
