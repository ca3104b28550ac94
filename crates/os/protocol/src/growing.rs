//! Jobs that grow: programs and running tasks add tasks to them, and tasks return values.
//!
//! A job file has one submitter, who numbers its tasks. A growing job has many, so its tasks go by id.
//! The hash of the id chooses the task's [`home`], which numbers it, and takes a second task of that id
//! for a repeat of the first, unless its [identity](NamedTask::identity) differs.
//! [`Additions`] are given to any one of the job's partitions, by a call or in
//! a task's commit, and travel on from there by the streams. So they take effect whole, and once.
//!
//! The job ends when it has been closed to programs, and no task is left that could add to it.

use crate::codec::{self, Encoded};
use crate::content::NewContent;
use crate::ids::{require_name, stable_hash};
use crate::limits::MAX_NAMED_TASK_BYTES;
use crate::mail::Body;
use crate::path::Paths;
use crate::resources::Needs;
use crate::tasks::{TaskMisuse, TaskState, Terms, Work, shown_work};
use crate::{Format, JobId, Name, PartitionId, Path, Refusal, Since, ensure};
use serde::{Deserialize, Serialize};
use tablestack_schema::masked;

/// Makes a growing job. It is refused if the name is taken.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BeginJob {
    pub name: Name,
    pub key: JobKey,
    /// The caller's login name, if it is known.
    pub user: Option<Name>,
    /// See [`Job::reuses`](crate::jobs::Job::reuses).
    pub reuses: bool,
}

/// A growing job's secret, drawn at random. Only the workers that are given its tasks are told.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobKey(#[serde(serialize_with = "masked")] pub u64);

/// Adds to a growing job, on any of its partitions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Grow {
    pub job: JobId,
    pub additions: Additions,
}

/// Skips those of a growing job's tasks that have not begun, and gives the others no further attempt. It goes to
/// their [`home`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Withdraw {
    pub job: JobId,
    pub ids: Vec<Name>,
}

/// Frees the stored values of these tasks, which nobody can ask for any more. Each then reads as [`RELEASED`].
/// It goes to their [`home`], and needs format 14.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReleaseValues {
    pub job: JobId,
    pub ids: Vec<Name>,
}

/// No pickle begins with this, so a reader gets an error and never another value.
pub const RELEASED: &[u8] = &[1];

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

impl<C> Additions<C> {
    pub fn contents(&self) -> impl Iterator<Item = &C> {
        self.constants.iter().filter_map(|(_, body)| body.stored())
    }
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
    #[serde(with = "shown_work")]
    pub work: Encoded<Work>,
    #[serde(with = "Since::<12>")]
    pub needs: Needs,
    #[serde(with = "Since::<13>")]
    pub terms: Terms,
}

impl NamedTask {
    pub fn check(&self) -> Result<(), Refusal> {
        require_name(&self.id)?;
        self.after.iter().try_for_each(require_name)?;
        ensure(!self.after.contains(&self.id), TaskMisuse::AfterItself)?;
        self.needs.check()?;
        ensure(self.slots > 0, TaskMisuse::NoSlots)?;
        ensure((-100..=100).contains(&self.priority), TaskMisuse::Priority)?;
        ensure(self.bytes() <= MAX_NAMED_TASK_BYTES, TaskMisuse::TooLarge)?;
        ensure(self.reads.iter().all(|path| Path::check(path).is_ok()), TaskMisuse::BadRead)
    }

    /// A hash of its program, or of [who submitted its call](DIGEST_MARK), if its id was chosen. Two tasks with the same id must agree in this.
    /// What it comes after does not count, since those ids may be made up anew in each run.
    pub fn identity(&self) -> Option<u64> {
        if is_made_up(&self.id) {
            return None;
        }
        let mut hasher = blake3::Hasher::new();
        match self.work.decode().ok()? {
            Work::Python { call, .. } => hasher.update(call.strip_suffix(&[DIGEST_MARK])?.last_chunk::<8>()?),
            work => hasher.update(&Format::FIRST_ROLLING.during(|| codec::encode(&work))),
        };
        hasher.update(&codec::encode(&self.reads));
        hasher.finalize().as_bytes().first_chunk().copied().map(u64::from_le_bytes)
    }

    /// About the size of its encoding.
    pub fn bytes(&self) -> usize {
        let ids: usize = [&self.id].into_iter().chain(&self.after).map(|id| id.len() + 2).sum();
        16 + ids + self.needs.bytes() + self.reads.bytes() + self.work.bytes().len()
    }
}

/// A call with a chosen id is followed by 8 bytes and this mark, in which no pickle ends. Unpickling stops before those.
/// They are the signature of its submitter, or a digest of the call if a client of format 13 sent it.
pub const DIGEST_MARK: u8 = b'=';

/// Python gives such an id to a task that has none, and another one in each run.
pub fn is_made_up(id: &str) -> bool {
    id.rsplit_once("//")
        .is_some_and(|(_, end)| !end.is_empty() && end.bytes().all(|byte| byte.is_ascii_digit()))
}

/// The error of a task whose id belongs to a different one.
pub fn taken_id(id: &str) -> String {
    format!("the job has a different task with the id {id:?}; give each task an id of its own")
}

/// The effects that only a task of a growing job may have.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Yield<C = NewContent> {
    /// What it returns. If the task fails for good, this is kept as the account of why.
    pub value: Option<Body<C>>,
    pub additions: Additions<C>,
}

impl<C> Yield<C> {
    pub fn contents(&self) -> impl Iterator<Item = &C> {
        self.value.iter().filter_map(Body::stored).chain(self.additions.contents())
    }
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

/// What a task needs to read its job's values. It comes with each lease, so a worker remembers nothing of a job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ValueAccess {
    /// All the job's partitions.
    pub homes: Vec<PartitionId>,
    pub key: JobKey,
}

/// Reads values at their home: a page of them, from the first on. It is refused with
/// [`NotYet`](crate::Refusal::NotYet) until the first is there. A task that returned nothing has an empty one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadValues {
    pub job: JobId,
    pub key: JobKey,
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
    /// See [`NamedTask::identity`].
    #[serde(with = "Since::<13>")]
    pub identity: Option<u64>,
}
