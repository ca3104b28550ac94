//! The calls that open, steer and end a job, on the map partition.
//!
//! A submitter opens the job, and cuts its file into blocks of up to `block_lines` lines. It pins each block's hash
//! before it sends any of that block's tasks, so that a resumed submission is known to be the same file, and places its
//! tasks as the first one did. When every chunk is saved and the graph is sound, it seals the job.
//!
//! While the map partition is down, the submitter that made the job goes on, and leaves its pins with the job's
//! [*relay*](Job::relay), a work partition that forwards them. Any other submitter first closes the relay, and waits
//! until the forwarded pins have arrived. So a pin that the relay has taken is sure to be the first for its block.

use crate::histogram::Histogram;
use crate::roles::{Credential, Right, Role};
use crate::steering::Steering;
use crate::teams::{Party, Teams};
use crate::{JobId, Name, PartitionId, Refusal, Since, Time, ensure};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::time::Duration;
use tablestack_schema::Row;
use tablestack_wire::refusals;

/// Makes a job of this name, or returns the one that has it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenJob {
    pub name: Name,
    pub block_lines: u32,
    /// The caller's login name, if it is known.
    pub user: Option<Name>,
    /// See [`Job::reuses`].
    pub reuses: bool,
}

/// Like [`OpenJob`], and also says whether this call has made the job. It is since format 14.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenOrResumeJob(pub OpenJob);

/// Says that the job's submitter is still there. It is sent every [`TOUCH_JOB_EVERY`] until the job is sealed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TouchJob {
    pub job: JobId,
}

pub const TOUCH_JOB_EVERY: Duration = Duration::from_secs(4);
/// A submitter that has been silent for this long counts as lost.
pub const SUBMITTER_SILENCE: Duration = Duration::from_secs(15);

pub type BlockHash = [u8; 16];

/// Some of a job's partitions, by their positions in its list.
pub type Positions = Vec<u16>;

/// What a block's plan depends on, besides the file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Advice {
    /// The partitions that are behind, and are spared their share of the block.
    pub spared: Positions,
    /// Whether the block may wait for later lines. It may not if those come from a pipe, which can be silent for long.
    pub may_wait: bool,
    /// The partitions that the job needs at present. An empty list stands for all.
    #[serde(with = "Since::<12>")]
    pub used: Positions,
    /// Whether its tasks go where most of their names are, rather than by their groups and first outputs.
    #[serde(with = "Since::<14>")]
    pub follows_names: bool,
}

/// Pins the hashes of blocks `from..`, or checks them against those pinned before. The answer is the advice for each
/// block, as given by whoever pinned that block first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PinBlocks {
    pub job: JobId,
    pub from: u32,
    pub hashes: Vec<BlockHash>,
    pub advice: Advice,
    /// Whether the file ends here.
    pub last: bool,
    /// How many tasks the whole file seems to have, judging by the blocks up to here.
    pub estimate: Option<u64>,
}

/// Answers like these pins, for a job whose whole file has been pinned. It is a read, so a full store takes it. It is since
/// format 15.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ComparePins(pub PinBlocks);

/// Has the job's relay forward these pins to the map partition, and says whether it will. It will not once it is closed.
/// The end of the file is never forwarded. It is since format 14.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelayPins(pub PinBlocks);

/// Closes the job's relay for good. It has forwarded only blocks below the number in the answer. It is since format 14.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CloseRelay {
    pub job: JobId,
}

/// Says that all of the job's tasks are saved.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SealJob {
    pub job: JobId,
    pub tasks: u64,
}

/// Ends a running job as `invalid` if there is a `flaw`, and otherwise as `cancelled`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StopJob {
    pub job: JobId,
    pub flaw: Option<String>,
}

/// Runs again what is not done in a failed or cancelled job. The answer is the number of the round that this begins.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RetryJob {
    pub job: JobId,
}

/// Asks one of a job's partitions whether it has heard of a retry. It refuses with
/// [`NotYet`](crate::Refusal::NotYet) until it has, so that the read can wait.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitRound {
    pub job: JobId,
    pub round: u32,
}

/// Frees the rows of a job that has ended. Its files stay.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemoveJob {
    pub job: JobId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetJob {
    pub name: Name,
    /// Refuse with [`NotYet`](crate::Refusal::NotYet) until it has settled, so that the read can wait.
    pub settled: bool,
}

/// Reads a page of jobs, oldest first. An empty page is the last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListJobs {
    pub after: Option<JobId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum JobState {
    Running,
    Done,
    Failed,
    Invalid,
    Cancelled,
}

impl fmt::Display for JobState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            JobState::Running => "running",
            JobState::Done => "done",
            JobState::Failed => "failed",
            JobState::Invalid => "invalid",
            JobState::Cancelled => "cancelled",
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, Row)]
pub struct Job {
    /// Its number.
    pub id: JobId,
    /// Its name, which is free again once the job is removed.
    pub name: Name,
    /// Whether it runs, or how it ended.
    pub state: JobState,
    /// What makes it invalid.
    pub flaw: Option<String>,
    /// The work partitions that its tasks may be placed on.
    pub partitions: Vec<PartitionId>,
    /// Whether it is a growing job, rather than that of a file.
    pub grows: bool,
    /// How many lines of its file are in a block.
    pub block_lines: u32,
    /// How many tasks it has, once it is sealed. A growing job is sealed by its end.
    pub sealed: Option<u64>,
    /// The submitter's estimate of the number of tasks. It is only ever shown, and decides nothing.
    pub estimate: Option<u64>,
    /// Whether it has ended, and every partition has said that it will start nothing more.
    pub settled: bool,
    /// When it was opened.
    pub submitted_at: Time,
    /// When it ended.
    pub finished_at: Option<Time>,
    /// The credential that opened it. A job from before format 9 has none.
    pub owner: Owner,
    /// The login name that its submitter gave. It tells apart people who share a credential, and grants nothing.
    #[serde(with = "Since::<12>")]
    pub submitted_by: Option<Name>,
    /// Whether it waits for the rest of its file, and nobody is sending that.
    #[serde(with = "Since::<12>")]
    pub submitter_lost: bool,
    /// Whether its programs reuse the outputs that are still right, and its tasks replace the stale ones.
    #[serde(with = "Since::<12>")]
    pub reuses: bool,
    /// How many partitions have reported tasks of it. Like its progress, this is worked out when the job is read.
    #[serde(with = "Since::<12>")]
    pub partitions_used: u32,
    /// Its team, whether it is paused, and the priority that it was given while it ran.
    #[serde(with = "Since::<14>")]
    pub steering: Steering,
    /// The sum of the partitions' latest reports. It lags a little until the job has settled.
    #[column(flatten)]
    pub progress: Progress,
}

/// What to tell people of a job whose [submitter is lost](Job::submitter_lost).
pub fn advice_on_lost_submitter(job: &str) -> String {
    let is_plain = job.chars().all(|letter| letter.is_ascii_alphanumeric() || "-_./".contains(letter));
    let name = if is_plain { job.into() } else { format!("'{}'", job.replace('\'', r"'\''")) };
    format!(
        "its submitter has gone; resume it with the same file by `tablestack submit FILE --name {name}`, \
         or stop it by `tablestack job cancel {name}`"
    )
}

impl Job {
    /// The partition that forwards its pins. The first ones begin on the same stores as the map partition.
    pub fn relay(&self) -> Option<PartitionId> {
        self.partitions.get(self.partitions.len() / 2).copied()
    }

    /// The job as this party may see it. A flaw quotes the job's tasks.
    pub fn shown_to(mut self, viewer: &Party, teams: &Teams) -> Job {
        if let Err(bar) = teams.require_job(viewer, &self.owner.party(&self.steering)) {
            self.flaw = self.flaw.map(|_| bar.to_string());
        }
        self
    }

    pub fn is_paused(&self) -> bool {
        self.state == JobState::Running && self.steering.paused
    }

    /// Whether it runs, and a part of its file has yet to be saved.
    pub fn awaits_file(&self) -> bool {
        self.state == JobState::Running && self.sealed.is_none() && !self.grows
    }

    /// How many tasks the job has, or an estimate. A job that was stopped before it was sealed has no such number.
    pub fn expected_tasks(&self) -> Option<u64> {
        let estimate = self.estimate.filter(|_| self.state == JobState::Running);
        self.sealed.or(estimate.map(|estimate| estimate.max(self.progress.tasks)))
    }
}

/// The credential that opened a job. Only that credential or an admin's may add to the job, or steer it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Owner(pub Option<Credential>);

impl Owner {
    /// The rights of the job's tasks. One without an owner has those of a submitter without a team.
    pub fn party(self, steering: &Steering) -> Party {
        Party::new(self.0.map_or(Role::Submitter, |owner| owner.role), steering.team.clone())
    }

    /// Refuses a `caller` who may not change the job. One without an owner is open to all.
    pub fn admit(self, caller: Option<Credential>) -> Result<(), Refusal> {
        let (Some(owner), Some(caller)) = (self.0, caller) else { return Ok(()) };
        let may_change = caller == owner || caller.role.may(Right::Administer);
        ensure(may_change, JobRefusal::NotYours(owner.to_string().into()))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Row)]
pub struct Progress {
    /// Tasks saved so far.
    pub tasks: u64,
    /// Tasks that are done.
    pub done: u64,
    /// Tasks that have failed since the last retry.
    pub failed: u64,
    /// Tasks that were skipped since the last retry.
    pub skipped: u64,
    /// Attempts beyond each task's first.
    pub reruns: u64,
    /// Messages that its tasks have sent.
    pub messages: u64,
    /// Bytes of files that its tasks have written.
    pub file_bytes: u64,
    /// Messages whose receiver was on another partition.
    pub remote_messages: u64,
    /// Done tasks whose commit had to wait for a name from another partition.
    pub remote_commits: u64,
    /// Done tasks with any effect on another partition: a name, a message or a dependant.
    pub remote_effects: u64,
    /// The sum of the done tasks' hashes.
    pub digest: Digest,
    /// A histogram of the microseconds from ready to started.
    pub waits: Histogram,
    /// Done tasks that did not run, since their outputs were reused.
    #[serde(with = "Since::<12>")]
    pub reused: u64,
    /// Tasks that were cancelled one by one since the last retry.
    #[serde(with = "Since::<12>")]
    pub cancelled: u64,
    /// Bytes of large files that its attempts were given to read.
    #[serde(with = "Since::<14>")]
    pub large_read_bytes: u64,
    /// Those of them that lay on the attempt's machine, or that another task there was reading.
    #[serde(with = "Since::<14>")]
    pub local_read_bytes: u64,
}

impl Progress {
    pub fn ended(&self) -> u64 {
        self.done + self.failed + self.skipped + self.cancelled
    }

    pub fn add(&mut self, other: &Progress) {
        self.tasks += other.tasks;
        self.done += other.done;
        self.failed += other.failed;
        self.skipped += other.skipped;
        self.cancelled += other.cancelled;
        self.reruns += other.reruns;
        self.reused += other.reused;
        self.large_read_bytes = self.large_read_bytes.saturating_add(other.large_read_bytes);
        self.local_read_bytes = self.local_read_bytes.saturating_add(other.local_read_bytes);
        self.messages += other.messages;
        self.file_bytes = self.file_bytes.saturating_add(other.file_bytes);
        self.remote_messages += other.remote_messages;
        self.remote_commits += other.remote_commits;
        self.remote_effects += other.remote_effects;
        self.digest.add(other.digest);
        self.waits.add(&other.waits);
    }
}

/// A sum of hashes modulo 2^256, little-endian: a job's digest, or a `collect` task's state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest(pub [u8; 32]);

impl Digest {
    /// One task's share of its job's digest.
    pub fn of_task(id: &str, result: &[u8; 32]) -> Digest {
        Digest(blake3::Hasher::new().update(id.as_bytes()).update(&[0]).update(result).finalize().into())
    }

    pub fn add(&mut self, other: Digest) {
        let mut carry = false;
        for (sum, term) in self.0.as_chunks_mut::<8>().0.iter_mut().zip(other.0.as_chunks::<8>().0) {
            let limb;
            (limb, carry) = u64::from_le_bytes(*sum).carrying_add(u64::from_le_bytes(*term), carry);
            *sum = limb.to_le_bytes();
        }
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        blake3::Hash::from_bytes(self.0).fmt(f)
    }
}

refusals! {
    pub enum JobRefusal as Declined {
        #[error("no such job")]
        NoSuchJob,
        #[error("job {0} was submitted from a different file; choose another name, or remove that job")]
        DifferentFile(Name),
        #[error("the job is {0}")]
        Is(JobState),
        #[error("there is a job named {0} already; attach to it, remove it, or choose another name")]
        Exists(Name),
        #[error("the job has been closed, so only its own tasks can add to it")]
        Closed,
        #[error("the job belongs to {0}, and only that credential or an admin's can add to it, cancel, retry or remove it")]
        NotYours(Name),
        #[error("an unsafe recovery may have lost some of the job's tasks, so it cannot be retried; remove it, and submit it again")]
        MayLackTasks,
        #[error("there is a job named {0} already, and reuse takes a new job; choose another name, or remove that job, which keeps its files")]
        NameInUse(Name),
        #[error("an earlier release has sent this file in other pieces, so it cannot be resumed; cancel the job, and submit it under a new name with --reuse")]
        CutDifferently,
        #[error("nothing ran: the job of that name has already ended, but its input {0} has changed since; choose another name, or remove that job")]
        InputChanged(String),
    }
}

refusals! {
    pub enum JobMisuse as Malformed {
        #[error("a block has at least one line")]
        EmptyBlocks,
        #[error("too many blocks are pinned at once")]
        TooManyBlocks,
        #[error("more partitions are spared or used than the job has")]
        TooManySpared,
        #[error("a job is sealed after its last block is pinned")]
        SealedEarly,
        #[error("a growing job takes no file")]
        Grows,
        #[error("the job came from a file, so it cannot grow or be closed, and has no values")]
        FromFile,
        #[error("this cluster has no work partition")]
        NoWorkPartition,
        #[error("job numbers have run out")]
        NumbersExhausted,
        #[error("`last` stands for your newest job, so no job can have that name; choose another")]
        NamedLast,
    }
}
