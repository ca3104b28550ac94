//! What a program's outputs record of their making, so that a later job can tell whether it may reuse them.
//!
//! The record is part of each output's node. So it outlives its job, and goes with the version that it describes.

use crate::unix::Unix;
use crate::{Inode, JobId, Since, TaskRef, Time};
use serde::{Deserialize, Serialize};
use tablestack_schema::masked;

/// A hash of a program's definition, its inputs' versions, the seals of the tasks before it, and all its outputs.
/// A query sees it masked, since the definition may hold secrets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal(#[serde(serialize_with = "masked")] [u8; 16]);

impl Seal {
    pub fn of(hasher: &blake3::Hasher) -> Seal {
        let mut seal = Seal::default();
        hasher.finalize_xof().fill(&mut seal.0);
        seal
    }

    /// The seal of a task whose effects are unknown. No other job has the same.
    pub fn only_in(job: JobId) -> Seal {
        Seal::of(blake3::Hasher::new().update(&job.0.to_le_bytes()))
    }

    /// Combines seals, in any order.
    #[must_use]
    pub fn plus(self, other: Seal) -> Seal {
        Seal(u128::from_le_bytes(self.0).wrapping_add(u128::from_le_bytes(other.0)).to_le_bytes())
    }
}

/// What a program leaves on each of its outputs, and on everything in an output folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Imprint {
    pub seal: Seal,
    /// The hash of a file's bytes. A folder has none.
    #[serde(serialize_with = "masked")]
    pub hash: Option<[u8; 32]>,
    /// A hash of the task's id and the paths of its input folders, by which an edited task knows its own old outputs.
    #[serde(with = "Since::<13>")]
    pub maker: Option<u32>,
    /// The latest job whose output the program has replaced.
    #[serde(with = "Since::<13>")]
    pub displaced: Option<JobId>,
    /// A seal from before format 13 does not cover the executable. This is the hash of the one with which it was first reused.
    #[serde(with = "Since::<13>")]
    pub executable: Option<u64>,
    /// The job that first wrote this path, if its output has been replaced. A job that does not reuse is always the first.
    #[serde(with = "Since::<14>")]
    pub first_displaced: Option<JobId>,
    /// On a URL's copy: how many files the program has made for export. Release 0.3 counted its input folders' files.
    #[serde(with = "Since::<14>")]
    pub folder_files: Option<u32>,
    /// A hash of the version outside the cluster that has this file's bytes. The file is then an empty *receipt*.
    #[serde(with = "Since::<14>")]
    pub exported: Option<u64>,
}

/// The jobs that have a [claim](crate::claims) on a URL. Only a commit changes these.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claims {
    /// In order of jobs. Each says whether the job's bytes have been replaced by others.
    pub(crate) jobs: Vec<(JobId, bool)>,
    /// The latest job that has been dropped from the list.
    pub(crate) forgotten: Option<JobId>,
    /// What the last receipt that this copy has replaced had [exported](Imprint::exported).
    pub earlier_export: Option<u64>,
}

/// The [mark](crate::files::Mark) of a program's output.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sealed {
    /// See [`Node::first_version`](crate::files::Node::first_version).
    pub first: Inode,
    pub writer: Option<(JobId, TaskRef)>,
    /// The latest job that has made or reused it.
    pub job: JobId,
    pub imprint: Imprint,
    /// See [`Node::lead_micros`](crate::files::Node::lead_micros).
    pub lead_micros: u64,
    /// See [`Mark::Watch`](crate::files::Mark::Watch).
    pub watch: Option<u64>,
    pub unix: Option<Box<Unix>>,
    /// The latest job that reuses, and has read it as an earlier job left it. That job may not replace it.
    #[serde(with = "Since::<13>")]
    pub read_by: Option<JobId>,
    /// See [`FileOp::WatchNames`](crate::files::FileOp::WatchNames).
    #[serde(with = "Since::<13>")]
    pub names_watch: Option<u64>,
    /// See [`Node::renamed_at`](crate::files::Node::renamed_at).
    #[serde(with = "Since::<14>")]
    pub renamed_at: Option<Time>,
    /// See [`Node::temporary_of`](crate::files::Node::temporary_of).
    #[serde(with = "Since::<14>")]
    pub temporary_of: Option<JobId>,
    /// The latest few other jobs that have read it as `read_by` has. They may still be running.
    #[serde(with = "Since::<14>")]
    pub also_read_by: Box<[JobId]>,
    /// Whether the program waited for no task, or had an input only because such a task may. Its job may have been a
    /// piece of the pipeline that made its inputs, so this run does not show that they are another pipeline's.
    #[serde(with = "Since::<14>")]
    pub may_be_partial: bool,
    /// Only the [copy](crate::outside::Url::copy) of a URL has these.
    #[serde(with = "Since::<15>")]
    pub claims: Option<Box<Claims>>,
}

impl Sealed {
    const OTHER_READERS: usize = 31;

    pub fn is_read_by(&self, job: JobId) -> bool {
        self.read_by == Some(job) || self.also_read_by.contains(&job)
    }

    /// It needs format 14.
    pub fn note_reader(&mut self, job: JobId) {
        let others = self.read_by.replace(job).into_iter().chain(self.also_read_by.iter().copied());
        self.also_read_by = others.take(Sealed::OTHER_READERS).collect();
    }
}

/// How a program's task has come to be done.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SealedResult {
    pub result: [u8; 32],
    pub seal: Seal,
    /// If so, the program has not run.
    pub is_reused: bool,
}
