//! A leader's part in moving a replica: seeing a generation of voters settle, and saying so.
//!
//! A generation has settled when a majority of its voters have it on their disks, and have acknowledged
//! an entry that this leader logged in it. They then hold all that was ever committed, and they vote in
//! no earlier generation, so the one before can neither elect nor commit again.

use super::followers::Followers;
use crate::context::Context;
use crate::log::Raft;
use crate::peer::Says;
use tablestack_protocol::membership::MoveReport;
use tablestack_protocol::{NodeId, PartitionId};

pub(super) struct Generation {
    partition: PartitionId,
    /// The first entry that this leader logs in it.
    first_index: u64,
    pub settled: bool,
}

impl Generation {
    pub fn new(partition: PartitionId, first_index: u64) -> Generation {
        Generation { partition, first_index, settled: false }
    }

    pub fn poll(&mut self, cx: &mut Context, raft: &Raft, followers: &Followers) {
        let (log, members) = (&raft.raft_log, &raft.store().members);
        if !self.settled && log.committed >= self.first_index {
            let has_it = followers.fit(cx).filter(|(_, it)| {
                let is_whole = !it.standing.incomplete && it.acknowledged >= self.first_index;
                is_whole && it.standing.generation == members.generation
            });
            // Nothing is committed that the leader's own disk lacks.
            self.settled = 1 + has_it.count() > members.replicas.len() / 2;
        }
        if self.settled && cx.beat && !members.is_at_rest() {
            // A replica of an earlier generation may yet be dropped, by a map that its store has not kept.
            let is_ready = |&learner: &NodeId| {
                followers.keeps_up(cx, learner)
                    && followers.generation_of(learner) == Some(members.generation)
            };
            let caught_up = members.learner().filter(is_ready);
            let (partition, generation, leader) = (self.partition, members.generation, cx.node);
            cx.send_to_map(Says::Moved(MoveReport { partition, generation, leader, caught_up }));
        }
    }
}
