//! Taking a partition's members from the map.
//!
//! As in Raft's single-server changes (Ongaro's thesis, 2014, section 4.1), each *configuration* differs from the last
//! by one voter. Unlike in Raft, no partition's own log holds its configurations. The map partition issues them in
//! sequence, each only once the last has [settled](crate::leader), and a replica uses the newest on its store's disk.
//! Replicas vote only within one configuration. `journal/membership.md` has the argument.

use super::Replica;
use crate::context::Context;
use raft::StateRole;
use raft::eraftpb::{ConfChangeSingle, ConfChangeType, ConfChangeV2};
use tablestack_wire::NodeId;
use tablestack_wire::cluster::Partition;
use tablestack_wire::excuses::Excuse;

impl Replica {
    pub(super) fn members(&self) -> &Partition {
        &self.raft.store().members
    }

    pub(super) fn is_voter(&self, node: NodeId) -> bool {
        self.members().replicas.contains(&node)
    }

    /// Whether a replica takes part in elections.
    pub(super) fn elects(&self, node: NodeId) -> bool {
        self.members().needed_for(Excuse::Elections).any(|voter| voter == node)
    }

    pub fn adopt(&mut self, cx: &mut Context, new: &Partition) {
        let old = self.members().clone();
        if old == *new {
            return;
        }
        if new.configuration != old.configuration {
            self.recovery.start_over();
            // Acknowledgements from before a configuration that another leader settled may be of entries
            // that have been overwritten since.
            let leads_on = new.configuration == old.configuration + 1
                && !new.is_excused(cx.node, Excuse::Elections)
                && self.leader.as_ref().is_some_and(|leader| leader.has_settled());
            // A diverged leader logs only the entry that opens its term, and settling a configuration takes another.
            if self.raft.state != StateRole::Follower && (!leads_on || self.is_diverged()) {
                self.step_down(cx);
            }
        }
        let log = self.raft.mut_store();
        log.members = new.clone();
        log.state.lives.retain(|node| !cx.map.is_removed(node));
        self.leap_term(cx);
        self.reconfigure_raft(&old, new);
        self.check_for_revival(cx);
        // A majority of the voters that are left may lack what another of them has, so each must hear from all.
        if new.unsafe_recoveries > old.unsafe_recoveries && new.accepts_loss && !self.recovery.is_recovering()
        {
            self.recover_anew(cx);
        }
        self.timer.rank(cx, self.partition);
        if let Some(leader) = &mut self.leader {
            leader.adopt(cx, &self.raft, new.configuration != old.configuration);
        } else if let Some(leader) = self.known_leader().filter(|&leader| !self.is_voter(leader)) {
            self.peer_lost(cx, leader);
        }
        self.settle(cx);
    }

    /// Stops leading or standing, and refuses the requests that wait for this replica as the leader.
    pub fn step_down(&mut self, cx: &mut Context) {
        self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        self.settle(cx);
    }

    fn reconfigure_raft(&mut self, old: &Partition, new: &Partition) {
        let joining = new.replicas.iter().filter(|node| !old.replicas.contains(node));
        let learning = new.learner().filter(|&learner| old.learner() != Some(learner));
        let leaving = old.replicas.iter().copied().chain(old.learner()).filter(|&node| !new.is_on(node));
        let changes = joining
            .map(|&node| (ConfChangeType::AddNode, node))
            .chain(learning.map(|node| (ConfChangeType::AddLearnerNode, node)))
            .chain(leaving.map(|node| (ConfChangeType::RemoveNode, node)));
        for (change_type, node) in changes {
            let change = ConfChangeSingle { change_type, node_id: node.0.into(), ..Default::default() };
            let change = ConfChangeV2 { changes: vec![change].into(), ..Default::default() };
            self.raft.apply_conf_change(&change).expect("one change at a time, and a voter is always left");
        }
    }
}
