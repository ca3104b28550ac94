//! Running out of memory or disk.
//!
//! Every replica stores all that its partition takes, so a partition has only as much room as the
//! poorest of them. Followers tell the leader of a shortage in every message. The leader then refuses
//! new work, and if that is not enough, starts no more tasks. Deleting is always allowed.

use serde::{Deserialize, Serialize};
use std::fmt;
use tablestack_protocol::cluster::Resource;
use tablestack_protocol::{NodeId, Refusal};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Shortage {
    /// Even the tasks that were already taken would not fit.
    pub severe: bool,
    pub of: Resource,
    pub node: NodeId,
}

impl fmt::Display for Shortage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let state = match self.of {
            Resource::Memory => "is at its memory limit",
            Resource::Disk => "has too little free disk",
        };
        write!(f, "store {} {state}; remove jobs or files that are no longer needed", self.node)
    }
}

impl From<Shortage> for Refusal {
    fn from(shortage: Shortage) -> Refusal {
        Refusal::Full(shortage.to_string())
    }
}
