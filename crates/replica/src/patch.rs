//! The followers of a busy partition do not run its calls.
//!
//! They save every entry before it counts, as always. But running it on three replicas would be most of
//! a cluster's work, and only the leader's answers are wanted. So once a second the leader sends the
//! pages that have changed, and its followers put those in place without even unpacking them.
//!
//! Nothing depends on a patch arriving. A follower that misses one, or stops hearing its leader, runs
//! the entries instead, and arrives at the same tables.

use crate::peer::Says;
use crate::{Checkpoint, Heading, Mark, PeerMessage};
use serde::{Deserialize, Serialize};
use tablestack_protocol::{NodeId, PartitionId};
use tablestack_tables::{Patch, PatchWriter, Persist};

/// Takes a replica that has applied entry `since` to the `mark`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Leap {
    pub since: u64,
    pub mark: Mark,
    /// The size of the entries between, which counts toward the next checkpoint.
    pub logged: u64,
    pub patch: Patch,
}

/// A patch that is yet to be made.
pub struct PatchOrder {
    pub(crate) to: Vec<NodeId>,
    pub(crate) earlier: Checkpoint,
    pub later: Checkpoint,
    pub(crate) logged: u64,
    pub(crate) max_bytes: usize,
    pub(crate) heading: Heading,
}

impl PatchOrder {
    pub fn partition(&self) -> PartitionId {
        self.heading.partition
    }

    /// Reads every page that has changed, and returns a message for each follower. There are none if the
    /// entries are cheaper to run.
    pub fn make(&self) -> Vec<(NodeId, PeerMessage)> {
        let mut writer = PatchWriter::new(self.max_bytes);
        self.later.kernel.diff(&self.earlier.kernel, &mut writer);
        let Some(patch) = writer.finish() else { return Vec::new() };
        let (since, mark) = (self.earlier.mark.index, self.later.mark.clone());
        let says = Says::Patch(Box::new(Leap { since, mark, logged: self.logged, patch }));
        self.to.iter().map(|&to| (to, PeerMessage { heading: self.heading, says: says.clone() })).collect()
    }
}
