//! A job's life, on the map partition.
//!
//! A submitter opens the job, and cuts its file into blocks of up to `block_lines` lines. It pins each
//! block's hash before it sends any of that block's tasks, so that a resumed submission is known to be
//! the same file, and places alike. When every chunk is saved and the graph is sound, it seals the job.

use crate::{JobId, Name, PartitionId, Time};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

/// Makes a job of this name, or returns the one that has it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenJob {
    pub name: Name,
    pub block_lines: u32,
}

pub type BlockHash = [u8; 16];

/// Partitions that are behind, and are spared their share of a block: positions in the job's list.
pub type Spared = Vec<u16>;

/// Pins the hashes of blocks `from..`, or checks them against those pinned before. The answer says who
/// is spared in each, which is for whoever pinned it first to say.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PinBlocks {
    pub job: JobId,
    pub from: u32,
    pub hashes: Vec<BlockHash>,
    pub spared: Spared,
    /// Whether the file ends here.
    pub last: bool,
    /// How many tasks the whole file seems to have, judging by the blocks up to here.
    pub estimate: Option<u64>,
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

/// Runs again what failed or was skipped in a failed job. The answer is the number of the round that this begins.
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

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    pub id: JobId,
    pub name: Name,
    pub state: JobState,
    /// What makes it invalid.
    pub flaw: Option<String>,
    /// The work partitions that its tasks may be placed on.
    pub partitions: Vec<PartitionId>,
    /// Whether it is a [growing job](crate::growing), rather than that of a file.
    pub grows: bool,
    pub block_lines: u32,
    /// How many tasks it has, once it is sealed. A growing job is sealed by its end.
    pub sealed: Option<u64>,
    /// Its submitter's best guess at that. It is only ever shown, and decides nothing.
    pub estimate: Option<u64>,
    /// Whether it has ended, and every partition has said that it will start nothing more.
    pub settled: bool,
    pub submitted_at: Time,
    pub finished_at: Option<Time>,
    /// The sum of the partitions' latest reports. It lags a little until the job has settled.
    pub progress: Progress,
}

impl Job {
    /// How many tasks it has in all, or else seems to. A job that was stopped before its seal has no such number.
    pub fn expected_tasks(&self) -> Option<u64> {
        let estimate = self.estimate.filter(|_| self.state == JobState::Running);
        self.sealed.or(estimate.map(|estimate| estimate.max(self.progress.tasks)))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// Tasks saved so far.
    pub tasks: u64,
    pub done: u64,
    pub failed: u64,
    pub skipped: u64,
    /// Attempts beyond each task's first.
    pub reruns: u64,
    pub messages: u64,
    pub file_bytes: u64,
    /// Messages whose receiver was on another partition.
    pub remote_messages: u64,
    /// Done tasks whose commit had to wait for a name from another partition.
    pub remote_commits: u64,
    /// Done tasks with any effect on another partition: a name, a message or a dependant.
    pub remote_effects: u64,
    pub digest: Digest,
    /// From ready to started.
    pub waits: Histogram,
}

impl Progress {
    pub fn ended(&self) -> u64 {
        self.done + self.failed + self.skipped
    }

    pub fn add(&mut self, other: &Progress) {
        self.tasks += other.tasks;
        self.done += other.done;
        self.failed += other.failed;
        self.skipped += other.skipped;
        self.reruns += other.reruns;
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

/// Counts of durations, in buckets that are at most a sixteenth wide. It is sparse and has no
/// floating point, because it is replicated state that travels in every progress report.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram(BTreeMap<u64, u64>);

impl Histogram {
    pub fn record(&mut self, duration: Duration) {
        let micros = duration.as_micros() as u64;
        let ignored_bits = (u64::BITS - micros.leading_zeros()).saturating_sub(5).max(7);
        *self.0.entry(micros | ((1 << ignored_bits) - 1)).or_default() += 1;
    }

    pub fn add(&mut self, other: &Histogram) {
        for (&upper, count) in &other.0 {
            *self.0.entry(upper).or_default() += count;
        }
    }

    /// The upper end and the count of each bucket, in order.
    pub fn buckets(&self) -> impl Iterator<Item = (Duration, u64)> {
        self.0.iter().map(|(&upper, &count)| (Duration::from_micros(upper), count))
    }

    /// An upper bound on the given quantile, from 0 to 1.
    pub fn quantile(&self, quantile: f64) -> Duration {
        let wanted = (self.0.values().sum::<u64>() as f64 * quantile).ceil() as u64;
        let mut seen = 0;
        let bucket = self.0.iter().find(|&(_, count)| {
            seen += count;
            seen >= wanted
        });
        Duration::from_micros(bucket.map_or(0, |(&upper, _)| upper))
    }
}
