//! Jobs that grow: programs and running tasks add tasks to them, and tasks return values.
//!
//! A job file has one submitter, who numbers its tasks. A growing job has many, so its tasks go by id.
//! The hash of the id chooses the task's [`home`], which numbers it, and takes a second task of that id
//! for a repeat of the first. [`Additions`] are given to any one of the job's partitions, by a call or in
//! a task's commit, and travel on from there by the streams. So they take effect whole, and once.
//!
//! The job ends when it has been closed to programs, and no task is left that could add to it.

use crate::codec::Encoded;
use crate::content::NewContent;
use crate::ids::stable_hash;
use crate::limits::{MAX_ID_BYTES, MAX_NAMED_TASK_BYTES};
use crate::mail::Body;
use crate::path::Paths;
use crate::tasks::{TaskState, Work};
use crate::{JobId, Name, PartitionId, Path, Refusal};
use serde::{Deserialize, Serialize};

/// Makes a growing job. It is refused if the name is taken.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BeginJob {
    pub name: Name,
}

/// Adds to a growing job, on any of its partitions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Grow {
    pub job: JobId,
    pub additions: Additions,
}

/// Says that only the job's own tasks will add to it from now on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CloseJob {
    pub job: JobId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Additions<C = NewContent> {
    /// Bytes that tasks share, or that are too large for a task's row. They last as long as the job.
    pub constants: Vec<(ConstantId, Body<C>)>,
    pub tasks: Vec<NamedTask>,
}

impl<C> Default for Additions<C> {
    fn default() -> Self {
        Additions { constants: Vec::new(), tasks: Vec::new() }
    }
}

/// The hash of a constant's bytes, so that equal ones are kept once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ConstantId(pub [u8; 16]);

impl ConstantId {
    pub fn of(bytes: &[u8]) -> ConstantId {
        let mut id = [0; 16];
        blake3::Hasher::new().update(bytes).finalize_xof().fill(&mut id);
        ConstantId(id)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NamedTask {
    pub id: Name,
    pub slots: u32,
    pub priority: i8,
    pub retries: u32,
    pub after: Vec<Name>,
    pub reads: Paths,
    pub work: Encoded<Work>,
}

impl NamedTask {
    pub fn check(&self) -> Result<(), Refusal> {
        let is_id = |id: &Name| (1..=MAX_ID_BYTES).contains(&id.len()) && !id.contains('\0');
        let rules = [
            (is_id(&self.id) && self.after.iter().all(is_id), "an id has 1 to 200 bytes, and no NUL"),
            (!self.after.contains(&self.id), "a task cannot come after itself"),
            (self.slots > 0, "a task occupies at least one slot"),
            ((-100..=100).contains(&self.priority), "a priority is from -100 to 100"),
            (self.bytes() <= MAX_NAMED_TASK_BYTES, "a task may have at most 64 MiB"),
            (self.reads.iter().all(|path| Path::check(path).is_ok()), "a task reads what is not a path"),
        ];
        rules.iter().find(|(holds, _)| !holds).map_or(Ok(()), |(_, rule)| Err(Refusal::malformed(rule)))
    }

    /// About the size of its encoding.
    pub fn bytes(&self) -> usize {
        let ids: usize = [&self.id].into_iter().chain(&self.after).map(|id| id.len() + 2).sum();
        16 + ids + self.reads.bytes() + self.work.bytes().len()
    }
}

/// The effects that only a task of a growing job may have.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Yield<C = NewContent> {
    /// What it returns. If the task fails for good, this is kept as the account of why.
    pub value: Option<Body<C>>,
    pub additions: Additions<C>,
}

impl<C> Default for Yield<C> {
    fn default() -> Self {
        Yield { value: None, additions: Additions::default() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ValueName {
    Constant(ConstantId),
    /// The value of the task with this id.
    Task(Name),
}

impl ValueName {
    /// Which of a job's `partitions` has it.
    pub fn home(&self, partitions: &[PartitionId]) -> PartitionId {
        match self {
            ValueName::Constant(ConstantId(hash)) => pick(partitions, u128::from_le_bytes(*hash) as u64),
            ValueName::Task(id) => home(partitions, id),
        }
    }
}

/// Which of a job's `partitions` has the task with this id.
pub fn home(partitions: &[PartitionId], id: &str) -> PartitionId {
    pick(partitions, stable_hash(id))
}

fn pick(partitions: &[PartitionId], hash: u64) -> PartitionId {
    hash.checked_rem(partitions.len() as u64).map_or(PartitionId::MAP, |index| partitions[index as usize])
}

/// Asks one of a growing job's partitions for the list of them all.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadHomes {
    pub job: JobId,
}

/// Reads values at their home: a page of them, from the first on. It is refused with
/// [`NotYet`](crate::Refusal::NotYet) until the first is there. A task that returned nothing has an empty one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadValues {
    pub job: JobId,
    pub names: Vec<ValueName>,
}

/// Reads a page of a partition's tasks, in the order that they ended. A task is listed again if it ends
/// again after a retry, or is added again after its end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadEndings {
    pub job: JobId,
    pub from: u64,
    /// Refuse with [`NotYet`](crate::Refusal::NotYet) while there is none, so that the read can wait.
    pub wait: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Endings {
    pub endings: Vec<Ending>,
    /// Where the next page begins. It equals `from` if there is nothing more.
    pub next: u64,
}

/// Reads at a task's home how it ended, if it has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindEnding {
    pub job: JobId,
    pub id: Name,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ending {
    pub id: Name,
    /// Done, failed or skipped.
    pub state: TaskState,
    pub error: Option<Name>,
    pub value: Option<Body>,
}
