//! Cold starts, and how to tell afterwards that one was made from old disks.
//!
//! In a *cold start*, a partition's replicas [recover](crate::recovery) on each other's word. If their disks are a
//! backup, they go on from the past, and neither they nor Raft can know. But a store that was no part of the backup can:
//! its map or its log has what happened in between. Terms and indexes do not show that, since both histories use the
//! same. The cluster's time does, because the cold start came after all that it has forgotten.
//!
//! Within one history none of this can be seen, whatever the wall clocks say. A voter hears the time of a cold start
//! before it answers, so whatever it helps to commit or to settle afterwards has a later time.

use serde::{Deserialize, Serialize};
use tablestack_wire::Time;
use tablestack_wire::cluster::Partition;

/// The default stands for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ColdStart {
    /// The time after which all the voters answered.
    pub at: Time,
    /// Their configuration.
    pub configuration: u64,
    /// The last index in any of their logs.
    pub end: u64,
}

impl ColdStart {
    /// Whether its voters had been replaced by then, and so have *revived* a partition that had gone on without them.
    pub fn is_revival(&self, members: &Partition) -> bool {
        let (configuration, at) = members.last_settled;
        self.configuration < configuration && at < self.at
    }

    /// Whether its voters had forgotten an entry that was logged at this time.
    pub fn has_forgotten(&self, index: u64, at: Time) -> bool {
        self.end < index && at < self.at
    }
}
