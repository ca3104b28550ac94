//! What ready tasks lack of their inputs, and how the partition finds out that it is back.

use serde::{Deserialize, Serialize};
use tablestack_protocol::volumes::VolumeId;
use tablestack_protocol::{Inode, JobId, Name, PartitionId, TaskNumber};
use tablestack_tables::{Row, Tables, Tree};

/// When the partition last looked for a holder's return.
#[derive(Clone, Default, Tables)]
#[variables(name = "waiting")]
pub(crate) struct Waits {
    /// What is missing, of all that the partition's ready tasks read. The tasks themselves are in `deferred_tasks`.
    #[table(name = "waits", key(..))]
    pub rows: Tree<Lack, Wait>,
    /// For each partition that keeps something which is missing: when it is probed next.
    #[table(key(keeper))]
    pub probes: Tree<PartitionId, Probe>,
    /// The waits whose tasks are being queued again to look at their inputs anew, with the next of those tasks.
    #[table(key(..), value(job, number))]
    pub rechecks: Tree<Lack, (JobId, TaskNumber)>,
    /// The volumes for whose first holders no task need wait, as their owners have said.
    #[table(key(volume))]
    pub moved_volumes: Tree<VolumeId, ()>,
    /// The tick of that look.
    pub reviewed_at: u64,
    /// The node that has last found some of a keeper's bytes stranded, and the tick at which it said so.
    #[since(15)]
    #[table(key(keeper), value(node, tick))]
    pub witnesses: Tree<PartitionId, (Name, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Row)]
pub struct Lack {
    /// The partition that has the bytes, or owns their volume.
    pub keeper: PartitionId,
    /// The keeper's `Answers`, all its `Bytes`, one `Volume`, or one of some `Files`.
    pub missing: Missing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Missing {
    /// The keeper did not answer a worker, which wanted something other than a file. No other task waits for that.
    Answers,
    /// The keeper gave a worker no bytes. Silence alone is not enough, since a minority can still serve small files.
    Bytes,
    /// No holder that an input's hint names is up.
    Volume(VolumeId),
    /// The bytes are *stranded*: those who answer have lost them, and one who does not may still have them. The fields
    /// are the first of the files that the task reads from the keeper, and a digest of them all.
    Files(Inode, u32),
}

impl Missing {
    /// Sorts before all other `Files`, which come last.
    pub(crate) const FIRST_FILES: Missing = Missing::Files(Inode(0), 0);
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, Row)]
pub(crate) struct Wait {
    /// Files of which at least one is stranded. A task that reads them all waits without trying.
    pub suspects: Vec<Inode>,
    /// The job and the number from which the next scout is chosen.
    pub next_scout: (JobId, TaskNumber),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, Row)]
pub(crate) struct Probe {
    /// The tick of the next probe, or the tick at which a scout that is out is taken to have its bytes.
    pub due: u64,
    /// The tick since which some of the keeper's bytes are stranded.
    pub stranded_since: Option<u64>,
    /// The task that was last let out to try stranded bytes.
    pub scout: Option<(Missing, JobId, TaskNumber)>,
    /// Whether that task is still out.
    pub is_out: bool,
    /// How many scouts have come back without their bytes.
    pub in_vain: u8,
}
