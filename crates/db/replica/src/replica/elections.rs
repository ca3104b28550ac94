//! When a replica stands for election, and how one that has just started [recovers](crate::recovery) the right to.
//!
//! Unlike Raft's, our election timeouts are not random. The replicas stand in the order of the map, a little apart, so
//! a vote is rarely split. A candidate first asks for pre-votes (PreVote: Ongaro's thesis, 2014, section 9.6), unless
//! the leader has invited it. The timeout is counted in beats, of which a paused process has none: it does not wake up
//! believing that the leader has been silent.

use super::Replica;
use crate::context::Context;
use crate::log::Position;
use crate::peer::{Evidence, RecoveryResponse, Says};
use crate::recovery::Progress;
use raft::eraftpb::{Message, MessageType};
use std::time::Duration;
use tablestack_wire::excuses::Excuse;
use tablestack_wire::{NodeId, PartitionId};

pub(super) struct Timer {
    /// The replicas that the map puts before this one.
    ahead: Vec<NodeId>,
    /// How long this replica lets those ahead go first. A leader that has fallen silent is not waited for.
    stagger: Duration,
    /// What is left of the election timeout.
    election_timeout: Duration,
    /// The term whose leader has asked this replica to take over.
    invited: Option<u64>,
    /// Where the log ended at the last poll, and since when. No lease in the log has been renewed after that time.
    log_end: Option<Position>,
    pub log_grew_at: Duration,
}

fn ahead(cx: &Context, partition: PartitionId) -> Vec<NodeId> {
    cx.replicas(partition).iter().copied().take_while(|&node| node != cx.node).collect()
}

impl Timer {
    pub fn new(cx: &Context, partition: PartitionId) -> Timer {
        let ahead = ahead(cx, partition);
        let stagger = cx.config.stagger * ahead.len() as u32;
        // Stores start at about the same time, and the preferred one should win even if it is not first.
        let election_timeout =
            if ahead.is_empty() { Duration::ZERO } else { cx.config.election / 2 + stagger };
        Timer { ahead, stagger, election_timeout, invited: None, log_end: None, log_grew_at: cx.now }
    }

    /// Takes this replica's place in line from a new map.
    pub fn rank(&mut self, cx: &Context, partition: PartitionId) {
        self.ahead = ahead(cx, partition);
    }

    pub fn heard_leader(&mut self, cx: &Context, leader: NodeId) {
        self.stagger = cx.config.stagger * self.ahead.iter().filter(|&&node| node != leader).count() as u32;
        self.await_election(cx);
    }

    /// A leader that has just stepped down lets all the others go first.
    pub fn resigned(&mut self, cx: &Context, voters: usize) {
        self.stagger = cx.config.stagger * (voters as u32 - 1);
        self.await_election(cx);
    }

    /// Gives an election that is under way the time to end.
    pub fn await_election(&mut self, cx: &Context) {
        self.election_timeout = cx.config.election + self.stagger;
    }

    /// This replica's ballot has just left, after its disk `took` so long. The other replica's disk may be as slow, and
    /// have another write to finish first.
    pub fn await_slow_election(&mut self, cx: &Context, took: Duration) {
        self.await_election(cx);
        self.election_timeout += 2 * took.min(2 * cx.config.election);
    }

    pub fn invite(&mut self, term: u64) {
        self.invited = Some(term);
    }
}

impl Replica {
    pub(super) fn keep_time(&mut self, cx: &mut Context) {
        let log_end = self.last_position();
        if self.timer.log_end.replace(log_end) != Some(log_end) {
            self.timer.log_grew_at = cx.now;
        }
        if self.leader.as_ref().is_some_and(|leader| leader.must_resign()) {
            self.step_down(cx);
        }
        if let Some(leader) = &self.leader {
            if cx.beat {
                leader.followers.discount_uncounted(&mut self.raft);
                self.raft.tick();
                if leader.is_quiesced(cx) {
                    self.raft.msgs.retain(|message| message.msg_type != MessageType::MsgHeartbeat);
                }
                self.settle(cx);
            }
            return;
        }
        if cx.beat {
            self.raft.election_elapsed += 1;
            self.keep_recovering(cx);
            // The timeout does not run during recovery, so that replicas that recover together still stand apart.
            if !self.recovery.is_recovering() {
                self.timer.election_timeout = self.timer.election_timeout.saturating_sub(cx.config.beat);
            }
        }
        let invited = self.timer.invited == Some(self.raft.term);
        if (invited || self.timer.election_timeout.is_zero()) && self.may_stand(cx) {
            self.stand(cx, invited);
        } else if cx.beat {
            self.timer.invited = None;
        }
    }

    fn may_stand(&self, cx: &Context) -> bool {
        let log = &self.raft.raft_log;
        self.elects(cx.node)
            && !cx.leaving
            && !self.writes.hold_ballot()
            && self.recovery.may_elect(self.last_position())
            && (log.applied == log.committed || self.is_diverged())
            && log.persisted == log.last_index()
    }

    fn stand(&mut self, cx: &mut Context, invited: bool) {
        // Replicas may disagree about who led last, so only the map's order is sure to keep them apart.
        self.timer.stagger = cx.config.stagger * self.timer.ahead.len() as u32;
        // Asking for pre-votes disturbs nobody, so it can soon be tried again.
        self.timer.election_timeout = 2 * cx.config.stagger + self.timer.stagger;
        self.timer.invited = None;
        let msg_type = if invited { MessageType::MsgTimeoutNow } else { MessageType::MsgHup };
        // Raft would read all that is not applied, to look for changes of members. No log has any.
        let log = &mut self.raft.raft_log;
        let applied = std::mem::replace(&mut log.applied, log.committed);
        let _ = self.raft.step(Message { msg_type, ..Default::default() });
        self.raft.raft_log.applied = applied;
        self.settle(cx);
    }

    /// The connection to `peer` has closed. If that was the leader, stop waiting for it. This cannot depose a live
    /// leader, because a majority must agree in the pre-vote.
    pub fn peer_lost(&mut self, cx: &Context, peer: NodeId) {
        if let Some(leader) = &mut self.leader {
            leader.senders.peer_lost(peer);
            leader.placement_controller.peer_lost(peer);
        } else if self.known_leader() == Some(peer) {
            self.deferral.end();
            self.raft.election_elapsed = self.raft.election_timeout();
            self.timer.election_timeout =
                self.timer.election_timeout.min(2 * cx.config.beat + self.timer.stagger);
        }
    }

    /// Once the log has all that an earlier incarnation can have promised, this ends the recovery, and clears the
    /// `incomplete` mark on disk.
    pub(super) fn finish_recovery(&mut self) {
        if self.recovery.is_under_way() {
            let index = self.raft.raft_log.persisted;
            self.recovery.reached(Position { term: self.raft.raft_log.term(index).unwrap_or(0), index });
        }
        if !self.recovery.is_under_way() {
            let log = self.raft.mut_store();
            log.must_write |= std::mem::take(&mut log.state.incomplete);
            log.state.bootstrap = None;
        }
    }

    fn keep_recovering(&mut self, cx: &mut Context) {
        // A learner sends no recovery requests. It recovers by an entry that names it, or else once it is a voter.
        if !self.is_voter(cx.node) || self.is_revived() {
            return;
        }
        // The best log may since have been lost with its store, and then only asking again can tell.
        if self.recovery.is_recovering()
            || (self.recovery.is_under_way() && self.timer.election_timeout.is_zero())
        {
            self.weigh_responses(cx);
            self.request_recovery(cx);
        }
    }

    fn request_recovery(&self, cx: &mut Context) {
        let me = cx.node;
        for peer in self.members().needed_for(Excuse::Recoveries).filter(|&voter| voter != me) {
            if let Some(round) = self.recovery.question_for(peer) {
                cx.send(peer, self.partition, Says::RecoveryRequest { round, lives: self.lives().clone() });
            }
        }
    }

    pub(super) fn respond_to_recovery(&self, cx: &mut Context, to: NodeId, to_incarnation: u64, round: u64) {
        let (configuration, term, log) = (self.members().configuration, self.raft.term, self.evidence());
        let cold_start = self.cold_start();
        let response = RecoveryResponse { to_incarnation, round, configuration, term, log, cold_start };
        cx.send(to, self.partition, Says::RecoveryResponse(response, self.lives().clone()));
    }

    fn evidence(&self) -> Evidence {
        let (last, recovering) = (self.last_position(), self.recovery.is_recovering());
        let has_saved_lives = self.writes.have_saved_lives();
        let (last, incomplete) =
            if self.is_revived() { (Position::default(), true) } else { (last, self.incomplete) };
        Evidence { last, recovering, incomplete, bootstrap: self.bootstrap, has_saved_lives }
    }

    pub(super) fn answer_census(&self, cx: &mut Context, to: NodeId, to_incarnation: u64) {
        let is_new = self.last_position() == Position::default() && cx.map.version == cx.bootstrap.version;
        if let Some(folder) = self.bootstrap.filter(|_| is_new && self.incomplete) {
            cx.send(to, PartitionId::MAP, Says::New { to_incarnation, of: self.partition, folder });
        }
    }

    pub(super) fn on_recovery_response(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        incarnation: u64,
        response: RecoveryResponse,
    ) {
        let is_asked = self.members().needed_for(Excuse::Recoveries).any(|voter| voter == from);
        let from_voter = is_asked && response.configuration == self.members().configuration;
        if response.to_incarnation != cx.incarnation(self.partition)
            || !from_voter
            || !self.recovery.is_under_way()
            || self.is_revived()
        {
            return;
        }
        if response.term > self.raft.term {
            self.raft.become_follower(response.term, raft::INVALID_ID);
            self.settle(cx);
        }
        self.note_cold_start(response.cold_start);
        self.recovery.hear(from, incarnation, response);
        self.weigh_responses(cx);
    }

    fn weigh_responses(&mut self, cx: &mut Context) {
        let own = self.evidence();
        match self.recovery.weigh(cx, &self.raft.store().members, own) {
            Progress::Idle => {}
            Progress::NextRound => self.request_recovery(cx),
            Progress::Cleared(start) => {
                self.note_cold_start(start.unwrap_or_default());
                tracing::debug!(partition = %self.partition, "recovered by asking all the others");
                if self.raft.term == 0 {
                    self.raft.become_follower(1, raft::INVALID_ID);
                }
                self.forgo_vote();
            }
            Progress::FoundLoss => tracing::error!(
                partition = %self.partition,
                "a majority of the replicas lack their logs, so it will not serve; see `tablestack status`"
            ),
        }
    }

    /// An earlier incarnation may have voted in this term, so this one does not.
    pub(super) fn forgo_vote(&mut self) {
        if self.raft.vote == raft::INVALID_ID {
            self.raft.vote = self.raft.id;
        }
    }
}
