//! A leader's part in moving a replica: noticing that a configuration of voters has settled, and reporting that to the
//! map partition.
//!
//! A configuration has settled when a majority of its voters have it on their disks, and have acknowledged
//! an entry that this leader logged in it. They then hold all that was ever committed, and they vote in
//! no earlier configuration, so the one before can neither elect nor commit again.
//!
//! The same reports tell of voters to [excuse](tablestack_wire::excuses), and of those that have returned.

use super::followers::Followers;
use crate::context::Context;
use crate::log::Raft;
use crate::peer::Says;
use tablestack_wire::excuses::Excuse;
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
        // The leader counts too, since nothing is committed that its own disk lacks.
        let has_it =
            |node| node == cx.node || followers.has(cx, node, members.configuration, self.first_index);
        if !self.settled && log.committed >= self.first_index {
            self.settled = members.can_commit_with(has_it);
        }
        if !self.settled || !cx.beat {
            return;
        }
        // It need not have caught up: like any voter, it counts only for the entries that it has.
        let is_back =
            |&node: &NodeId| node == cx.node || followers.has_returned(cx, node, members.configuration);
        let returned = members.excused.keys().copied().find(is_back);
        let absent = members.needed_for(Excuse::Recoveries).find(|&node| {
            let has_begun = members.is_excused(node, Excuse::Commits);
            let patience = if has_begun { cx.config.election } else { cx.config.excuse_after };
            followers.absence_of(cx, node) >= patience
                && members.can_commit_with(|other| other != node && has_it(other))
        });
        if !members.is_at_rest() || returned.is_some() || absent.is_some() {
            // A learner that is still in an earlier configuration may yet be dropped, by a map that its store has not
            // saved.
            let is_ready = |node: NodeId| {
                node == cx.node
                    || followers.is_as_near_as_it_gets(cx, node)
                        && followers.configuration_of(node) == Some(members.configuration)
                        && (has_it(node) || !members.replicas.contains(&node))
            };
            let has_read_back = |node: NodeId| match node == cx.node {
                true => cx.read_backs.is_done(self.partition, members),
                false => followers.has_read_back(node),
            };
            let may_shrink = !cx.map.format().has::<15>() || members.stayers().all(has_read_back);
            let caught_up =
                members.awaited().next().filter(|_| may_shrink && members.awaited().all(is_ready));
            let (partition, configuration, leader) = (self.partition, members.configuration, cx.node);
            let report = MoveReport { partition, configuration, leader, caught_up, absent, returned };
            cx.send_to_map(Says::Moved(report));
        }
    }
}
