//! A leader's part in moving a replica: noticing that a configuration of voters has settled, and reporting that to the
//! map partition.
//!
//! A configuration has settled when a majority of its voters have it on their disks, and have acknowledged
//! an entry that this leader logged in it. They then hold all that was ever committed, and they vote in
//! no earlier configuration, so the one before can neither elect nor commit again.

use super::followers::Followers;
use crate::context::Context;
use crate::log::Raft;
use crate::peer::Says;
use tablestack_wire::membership::MoveReport;
use tablestack_wire::{NodeId, PartitionId};

pub(super) struct Configuration {
    partition: PartitionId,
    /// The first entry that this leader logs in the configuration.
    first_index: u64,
    pub settled: bool,
}

impl Configuration {
    pub fn new(partition: PartitionId, first_index: u64) -> Configuration {
        Configuration { partition, first_index, settled: false }
    }

    pub fn poll(&mut self, cx: &mut Context, raft: &Raft, followers: &Followers) {
        let (log, members) = (&raft.raft_log, &raft.store().members);
        if !self.settled && log.committed >= self.first_index {
            let has_it = followers.fit(cx).filter(|(_, it)| {
                let is_whole = !it.standing.incomplete && it.acknowledged >= self.first_index;
                is_whole && it.standing.configuration == members.configuration
            });
            // The leader counts too, since nothing is committed that its own disk lacks.
            self.settled = 1 + has_it.count() > members.replicas.len() / 2;
        }
        if self.settled && cx.beat && !members.is_at_rest() {
            // A learner that is still in an earlier configuration may yet be dropped, by a map that its store has not
            // saved.
            let is_ready = |&learner: &NodeId| {
                followers.keeps_up(cx, learner)
                    && followers.configuration_of(learner) == Some(members.configuration)
            };
            let caught_up = members.learner().filter(is_ready);
            let (partition, configuration, leader) = (self.partition, members.configuration, cx.node);
            cx.send_to_map(Says::Moved(MoveReport { partition, configuration, leader, caught_up }));
        }
    }
}
