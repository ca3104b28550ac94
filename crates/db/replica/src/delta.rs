//! Deltas: the followers of a busy partition take the leader's changed pages, and do not run its calls.
//!
//! Followers save every entry before it counts, as always. But running each entry on three replicas would be most of a
//! cluster's work, and only the leader's answers are wanted. So every two seconds the leader sends the pages that have
//! changed, and its followers put those in place without even unpacking them.
//!
//! Nothing depends on a delta arriving. A follower that misses one, or stops hearing its leader, runs
//! the entries instead, and arrives at the same tables.

use crate::peer::{DeltaMessage, Says};
use crate::{Checkpoint, Heading, PeerMessage};
use tablestack_tables::{DeltaWriter, Persist, Sample};
use tablestack_wire::{NodeId, PartitionId};

/// A delta that is yet to be made.
pub struct DeltaJob {
    pub to: Vec<NodeId>,
    pub(crate) earlier: Checkpoint,
    pub later: Checkpoint,
    pub(crate) logged: u64,
    pub(crate) max_bytes: usize,
    /// It leads from an earlier snapshot than the others', for one follower that is behind.
    pub(crate) is_for_laggard: bool,
    pub(crate) part_bytes: usize,
    pub(crate) heading: Heading,
    pub(crate) sample: Option<Sample>,
}

impl DeltaJob {
    pub fn partition(&self) -> PartitionId {
        self.heading.partition
    }

    /// Reads every page that has changed, and has them sent to each follower as it goes. Returns false if it
    /// gave up, because the entries are cheaper to run. A laggard's delta says nothing about that.
    pub fn make(&self, mut send: impl FnMut(NodeId, &PeerMessage)) -> bool {
        let mut parts = 0;
        let mut send_part = |delta, is_last| {
            let (since, mark) = (self.earlier.mark.index, self.later.mark.clone());
            let message = DeltaMessage {
                since,
                mark,
                logged: self.logged,
                sample: self.sample,
                part: parts,
                is_last,
                delta,
            };
            let message = PeerMessage { heading: self.heading, says: Says::Delta(Box::new(message)) };
            self.to.iter().for_each(|&to| send(to, &message));
            parts += 1;
        };
        let mut send_earlier_part = |delta| send_part(delta, false);
        let mut writer = DeltaWriter::new(self.max_bytes, self.part_bytes, &mut send_earlier_part);
        self.later.database.diff(&self.earlier.database, &mut writer);
        let is_made = writer.finish().map(|last| send_part(last, true)).is_some();
        if self.is_for_laggard {
            tracing::debug!(partition = %self.partition(), is_made, "packed a delta for a follower that is behind");
        }
        is_made || self.is_for_laggard
    }
}
