//! When a replica stands for election, and how one that has just started earns the right to.
//!
//! Nothing is random. The replicas stand in the order of the map, a little apart, so a vote is rarely
//! split. Waiting is counted in beats, of which a paused process has none: it does not wake up
//! believing that the leader has been silent.

use super::Replica;
use crate::context::Context;
use crate::log::Position;
use crate::peer::{Says, Testimony};
use crate::rejoin::Inquiry;
use raft::eraftpb::{Message, MessageType};
use std::time::Duration;
use tablestack_protocol::{NodeId, PartitionId};

pub(super) struct Timer {
    /// The replicas that the map puts before this one.
    ahead: Vec<NodeId>,
    /// How long this one lets those go first. A leader that has fallen silent is not waited for.
    courtesy: Duration,
    /// What is left of the wait.
    patience: Duration,
    /// The term whose leader has asked this replica to take over.
    invited: Option<u64>,
}

fn ahead(cx: &Context, partition: PartitionId) -> Vec<NodeId> {
    cx.replicas(partition).iter().copied().take_while(|&node| node != cx.node).collect()
}

impl Timer {
    pub fn new(cx: &Context, partition: PartitionId) -> Timer {
        let ahead = ahead(cx, partition);
        let courtesy = cx.config.stagger * ahead.len() as u32;
        // Stores start at about the same time, and the preferred one should win even if it is not first.
        let patience = if ahead.is_empty() { Duration::ZERO } else { cx.config.election / 2 + courtesy };
        Timer { ahead, courtesy, patience, invited: None }
    }

    /// Takes this replica's place in line from a new map.
    pub fn rank(&mut self, cx: &Context, partition: PartitionId) {
        self.ahead = ahead(cx, partition);
    }

    pub fn heard_leader(&mut self, cx: &Context, leader: NodeId) {
        self.courtesy = cx.config.stagger * self.ahead.iter().filter(|&&node| node != leader).count() as u32;
        self.await_election(cx);
    }

    /// A leader that has just stepped down lets all the others go first.
    pub fn resigned(&mut self, cx: &Context, voters: usize) {
        self.courtesy = cx.config.stagger * (voters as u32 - 1);
        self.await_election(cx);
    }

    /// Gives an election that is under way the time to end.
    pub fn await_election(&mut self, cx: &Context) {
        self.patience = cx.config.election + self.courtesy;
    }

    /// This replica's ballot has just left, after its disk `took` so long. The other's disk may be as slow,
    /// and have another write to finish first.
    pub fn await_slow_election(&mut self, cx: &Context, took: Duration) {
        self.await_election(cx);
        self.patience += 2 * took.min(2 * cx.config.election);
    }

    pub fn invite(&mut self, term: u64) {
        self.invited = Some(term);
    }
}

impl Replica {
    pub(super) fn keep_time(&mut self, cx: &mut Context) {
        if self.leader.as_ref().is_some_and(|leader| leader.must_resign()) {
            self.step_down(cx);
        }
        if let Some(leader) = &self.leader {
            if cx.beat {
                leader.followers.discount_suspects(&mut self.raft);
                self.raft.tick();
                if leader.is_hushed(cx) {
                    self.raft.msgs.retain(|message| message.msg_type != MessageType::MsgHeartbeat);
                }
                self.settle(cx);
            }
            return;
        }
        if cx.beat {
            self.raft.election_elapsed += 1;
            self.keep_rejoining(cx);
            // Replicas that are cleared together must still stand apart.
            if !self.rejoin.is_suspect() {
                self.timer.patience = self.timer.patience.saturating_sub(cx.config.beat);
            }
        }
        let invited = self.timer.invited == Some(self.raft.term);
        if (invited || self.timer.patience.is_zero()) && self.may_stand(cx) {
            self.stand(cx, invited);
        } else if cx.beat {
            self.timer.invited = None;
        }
    }

    fn may_stand(&self, cx: &Context) -> bool {
        let log = &self.raft.raft_log;
        self.is_voter(cx.node)
            && !cx.leaving
            && !self.writes.hold_ballot()
            && self.rejoin.may_elect(self.last_position())
            && (log.applied == log.committed || self.is_diverged())
            && log.persisted == log.last_index()
    }

    fn stand(&mut self, cx: &mut Context, invited: bool) {
        // Replicas may disagree about who led last, so only the map's order is sure to keep them apart.
        self.timer.courtesy = cx.config.stagger * self.timer.ahead.len() as u32;
        // Asking for pre-votes disturbs nobody, so it can soon be tried again.
        self.timer.patience = 2 * cx.config.stagger + self.timer.courtesy;
        self.timer.invited = None;
        let msg_type = if invited { MessageType::MsgTimeoutNow } else { MessageType::MsgHup };
        // Raft would read all that is not applied, to look for changes of members. No log has any.
        let log = &mut self.raft.raft_log;
        let applied = std::mem::replace(&mut log.applied, log.committed);
        let _ = self.raft.step(Message { msg_type, ..Default::default() });
        self.raft.raft_log.applied = applied;
        self.settle(cx);
    }

    /// The connection to `peer` has closed. If that was the leader, stop waiting for it. This cannot
    /// depose one that lives, because a majority must agree in the pre-vote.
    pub fn peer_lost(&mut self, cx: &Context, peer: NodeId) {
        if let Some(leader) = &mut self.leader {
            leader.senders.peer_lost(peer);
        } else if self.known_leader() == Some(peer) {
            self.deferral.end();
            self.raft.election_elapsed = self.raft.election_timeout();
            self.timer.patience = self.timer.patience.min(2 * cx.config.beat + self.timer.courtesy);
        }
    }

    /// Once the log has all that an earlier life can have promised, the disk must say so too.
    pub(super) fn finish_rejoining(&mut self) {
        if self.rejoin.is_under_way() {
            let index = self.raft.raft_log.persisted;
            self.rejoin.reached(Position { term: self.raft.raft_log.term(index).unwrap_or(0), index });
        }
        if !self.rejoin.is_under_way() {
            let log = self.raft.mut_store();
            log.must_write |= std::mem::take(&mut log.state.incomplete);
        }
    }

    fn keep_rejoining(&mut self, cx: &mut Context) {
        // A learner is cleared by an entry that names it, or else once it is a voter.
        if !self.is_voter(cx.node) {
            return;
        }
        // The best log may since have been lost with its store, and then only asking again can tell.
        if self.rejoin.is_suspect() || (self.rejoin.is_under_way() && self.timer.patience.is_zero()) {
            self.weigh_testimony(cx);
            self.inquire(cx);
        }
    }

    fn inquire(&self, cx: &mut Context) {
        let me = cx.node;
        for &peer in self.members().replicas.iter().filter(|&&voter| voter != me) {
            if let Some(round) = self.rejoin.question_for(peer) {
                cx.send(peer, self.partition, Says::Inquiry { round });
            }
        }
    }

    pub(super) fn testify(&self, cx: &mut Context, to: NodeId, to_life: u64, round: u64) {
        let (generation, term, last) = (self.members().generation, self.raft.term, self.last_position());
        let testimony = Testimony { to_life, round, generation, term, last, incomplete: self.incomplete };
        cx.send(to, self.partition, Says::Testimony(testimony));
    }

    pub(super) fn hear_testimony(&mut self, cx: &mut Context, from: NodeId, life: u64, testimony: Testimony) {
        let from_voter = self.is_voter(from) && testimony.generation == self.members().generation;
        if testimony.to_life != cx.life(self.partition) || !from_voter || !self.rejoin.is_under_way() {
            return;
        }
        if testimony.term > self.raft.term {
            self.raft.become_follower(testimony.term, raft::INVALID_ID);
            self.settle(cx);
        }
        self.rejoin.hear(from, life, testimony);
        self.weigh_testimony(cx);
    }

    fn weigh_testimony(&mut self, cx: &mut Context) {
        match self.rejoin.weigh(&self.raft.store().members, self.raft.term, self.incomplete) {
            Inquiry::Idle => {}
            Inquiry::NextRound => self.inquire(cx),
            Inquiry::Cleared => {
                tracing::debug!(partition = %self.partition, "rejoined by asking all the others");
                if self.raft.term == 0 {
                    self.raft.become_follower(1, raft::INVALID_ID);
                }
                self.forgo_vote();
            }
            Inquiry::FoundLoss => tracing::error!(
                partition = %self.partition,
                "a majority of the replicas lack their logs, so it will not serve; see `tablestack status`"
            ),
        }
    }

    /// An earlier life may have voted in this term, so this one does not.
    pub(super) fn forgo_vote(&mut self) {
        if self.raft.vote == raft::INVALID_ID {
            self.raft.vote = self.raft.id;
        }
    }
}
