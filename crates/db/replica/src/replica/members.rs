//! Taking a partition's members from the map.
//!
//! As in Raft, any [majority](tablestack_wire::quorums) of one *configuration* meets any majority of the next.
//! Unlike in Raft, no partition's own log holds its configurations. The map partition issues them in
//! sequence, each only once the last has [settled](crate::leader), and a replica uses the newest on its store's disk.
//! Replicas vote only within one configuration. `journal/membership.md` has the argument.

use super::Replica;
use crate::Effect;
use crate::context::Context;
use raft::eraftpb::{ConfChangeSingle, ConfChangeType, ConfState};
use raft::{Changer, StateRole};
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
        let old_voters = log.conf_state();
        log.members = new.clone();
        log.state.lives.retain(|node| !cx.map.is_removed(node));
        self.leap_term(cx);
        self.reconfigure_raft(&old_voters);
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

    pub(super) fn read_back_if_staying(&self, cx: &mut Context) {
        let (partition, configuration) = (self.partition, self.members().configuration);
        if cx.map.format().has::<15>()
            && self.members().stayers().any(|node| node == cx.node)
            && !self.recovery.is_recovering()
            && cx.read_backs.begins(partition, configuration, self.applied(), self.raft.raft_log.last_index())
        {
            cx.effects.push(Effect::ReadBack { partition, configuration });
        }
    }

    pub fn is_reading_back(&self, cx: &Context) -> bool {
        cx.read_backs.is_reading(self.partition, self.members())
    }

    /// Stops leading or standing, and refuses the requests that wait for this replica as the leader.
    pub fn step_down(&mut self, cx: &mut Context) {
        self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        self.settle(cx);
    }

    /// Raft changes its voters only in small steps, and the map may have skipped many. So the steps are taken on its
    /// tracker, and Raft counts nothing until the last.
    fn reconfigure_raft(&mut self, old: &ConfState) {
        let (new, next) = (self.raft.store().conf_state(), self.raft.raft_log.last_index());
        if new == *old {
            return;
        }
        let tracker = self.raft.mut_prs();
        let known: Vec<_> = tracker.iter().map(|(&id, progress)| (id, progress.clone())).collect();
        let mut step = |change: &dyn Fn(Changer) -> raft::Result<_>| {
            let (voters, members) = change(Changer::new(tracker)).expect("a voter is always left");
            tracker.apply_conf(voters, members, next);
        };
        if !old.voters_outgoing.is_empty() {
            step(&|changer| changer.leave_joint());
        }
        let is_joint = !new.voters_outgoing.is_empty();
        let first = if is_joint { &new.voters_outgoing } else { &new.voters };
        for change in changes((&old.voters, &old.learners), (first, &new.learners)) {
            step(&|mut changer| changer.simple(std::slice::from_ref(&change)));
        }
        if is_joint {
            step(&|changer| changer.enter_joint(false, &changes((first, &[]), (&new.voters, &[]))));
        }
        for (id, progress) in known {
            if let Some(kept) = tracker.get_mut(id) {
                *kept = progress;
            }
        }
        self.raft.post_conf_change();
    }
}

/// What turns some voters and learners into others.
fn changes(old: (&[u64], &[u64]), new: (&[u64], &[u64])) -> Vec<ConfChangeSingle> {
    let joining = new.0.iter().filter(|id| !old.0.contains(id));
    let learning = new.1.iter().filter(|id| !old.1.contains(id));
    let leaving = old.0.iter().chain(old.1).filter(|id| !new.0.contains(id) && !new.1.contains(id));
    joining
        .map(|&id| (ConfChangeType::AddNode, id))
        .chain(learning.map(|&id| (ConfChangeType::AddLearnerNode, id)))
        .chain(leaving.map(|&id| (ConfChangeType::RemoveNode, id)))
        .map(|(change_type, node_id)| ConfChangeSingle { change_type, node_id, ..Default::default() })
        .collect()
}
