//! Running out of memory or disk.
//!
//! Every replica stores all that its partition takes, so a partition has only as much room as the replica with the
//! least. Followers tell the leader of a shortage in every message. The leader then refuses new work, and if that is
//! not enough, tells the services to start none of the work that they hold. Deleting is always allowed.
//!
//! Large transactions under way can still fill a store with what they stage. So each store also says how
//! much *room* it has for those, and the leader logs the least in each entry, for the database to enforce.

use serde::{Deserialize, Serialize};
use std::fmt;
use tablestack_wire::cluster::Resource;
use tablestack_wire::{NodeId, Refusal};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Shortage {
    /// Even the work that was already taken would not fit.
    pub severe: bool,
    pub of: Resource,
    pub node: NodeId,
}

impl Shortage {
    pub fn is_of_disk(self) -> bool {
        self.of == Resource::Disk
    }
}

impl fmt::Display for Shortage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let state = match self.of {
            Resource::Memory => "is at its memory limit",
            Resource::Disk => "has too little free disk",
        };
        write!(f, "store {} {state}; remove what is no longer needed", self.node)
    }
}

impl From<Shortage> for Refusal {
    fn from(shortage: Shortage) -> Refusal {
        Refusal::Full(shortage.to_string())
    }
}
