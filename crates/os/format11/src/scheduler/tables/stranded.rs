//! What is known of bytes that a partition's stores should have, and cannot give for now.

use crate::protocol::{Inode, JobId, TaskNumber};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Stranded {
    /// Sets of files, each with at least one that could not be read.
    pub suspects: Vec<Vec<Inode>>,
    /// The job and the number of the task that was last let out to try.
    pub scout: (JobId, TaskNumber),
    /// Whether that task is still out.
    pub is_out: bool,
    /// How many such tasks have come back without their bytes.
    pub in_vain: u8,
    /// The tick at which the next is let out, or at which the one that is out is taken to have its bytes.
    pub due: u64,
    /// The tick at which the first task was given back.
    pub began: u64,
    /// For each job and digest of inputs, the number of one task that was given back. The first has waited longest for a turn.
    pub samples: Vec<(JobId, u32, TaskNumber)>,
    /// If the last scout was one of those, the scout before it, after which the turns go on.
    pub earlier_scout: Option<(JobId, TaskNumber)>,
}
