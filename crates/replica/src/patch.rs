//! The followers of a busy partition do not run its calls.
//!
//! They save every entry before it counts, as always. But running it on three replicas would be most of
//! a cluster's work, and only the leader's answers are wanted. So every two seconds the leader sends
//! the pages that have changed, and its followers put those in place without even unpacking them.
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
    /// It travels in parts, which count from 0.
    pub part: u32,
    pub is_last: bool,
    pub patch: Patch,
}

impl Leap {
    /// Takes the part that follows those that it has, and no other.
    pub fn append(&mut self, next: Leap) {
        if (next.since, &next.mark, next.part) == (self.since, &self.mark, self.part + 1) {
            (self.part, self.is_last) = (next.part, next.is_last);
            self.patch.append(next.patch);
        }
    }
}

/// A patch that is yet to be made.
pub struct PatchOrder {
    pub to: Vec<NodeId>,
    pub(crate) earlier: Checkpoint,
    pub later: Checkpoint,
    pub(crate) logged: u64,
    pub(crate) max_bytes: usize,
    pub(crate) part_bytes: usize,
    pub(crate) heading: Heading,
}

impl PatchOrder {
    pub fn partition(&self) -> PartitionId {
        self.heading.partition
    }

    /// Reads every page that has changed, and has them sent to each follower as it goes. Returns false if it
    /// gave up, because the entries are cheaper to run.
    pub fn make(&self, mut send: impl FnMut(NodeId, &PeerMessage)) -> bool {
        let mut parts = 0;
        let mut send_part = |patch, is_last| {
            let (since, mark) = (self.earlier.mark.index, self.later.mark.clone());
            let leap = Leap { since, mark, logged: self.logged, part: parts, is_last, patch };
            let message = PeerMessage { heading: self.heading, says: Says::Patch(Box::new(leap)) };
            self.to.iter().for_each(|&to| send(to, &message));
            parts += 1;
        };
        let mut send_earlier_part = |patch| send_part(patch, false);
        let mut writer = PatchWriter::new(self.max_bytes, self.part_bytes, &mut send_earlier_part);
        self.later.kernel.diff(&self.earlier.kernel, &mut writer);
        writer.finish().map(|last| send_part(last, true)).is_some()
    }
}
