//! How a client learns that the messages of its steps have arrived.

use crate::PartitionId;
use serde::{Deserialize, Serialize};

/// Answers with a mark for all that this partition has sent to another so far.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MarkSent {
    pub to: PartitionId,
}

/// Is refused with [`NotYet`](crate::Refusal::NotYet) until all that is before another partition's mark has arrived here.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitMark {
    pub from: PartitionId,
    pub mark: u64,
}
