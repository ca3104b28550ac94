//! How a client learns that the messages of steps have arrived.

use crate::{Name, PartitionId};
use serde::{Deserialize, Serialize};

/// Answers with a mark for all that this partition has sent to another so far.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MarkSent {
    pub to: PartitionId,
    /// The mark is 0 if no mailbox of this name can have sent anything.
    pub by: Option<Name>,
}

/// Is refused with [`NotYet`](crate::Refusal::NotYet) until all that is before another partition's mark has arrived here.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitMark {
    pub from: PartitionId,
    pub mark: u64,
}
