//! One store's copy of one partition: a Raft member, and the kernel that its log is applied to.
//!
//! [`Replica::poll`] is the table of contents. What only a leader needs is in a [`Leader`], which is
//! dropped whole when the term is lost.

mod apply;
mod checkpoints;
mod consensus;
mod divergence;
mod elections;
mod members;
mod patches;

use crate::context::Context;
use crate::leader::Leader;
use crate::log::{Log, Position, Raft};
use crate::peer::{self, Route, Says, StreamNews};
use crate::rejoin::Rejoin;
use crate::{Checkpoint, Entry, Heading, Kernel, LogRead, LogState, Mark, PeerMessage, Start};
use raft::StateRole;
use std::sync::Arc;
use tablestack_protocol::cluster::{ClusterMap, ReplicaRole, ReplicaStatus};
use tablestack_protocol::content::Address;
use tablestack_protocol::planted::Bug;
use tablestack_protocol::{NodeId, PartitionId, Refusal};

pub(crate) struct Replica {
    partition: PartitionId,
    raft: Raft,
    pub kernel: Kernel,
    pub leader: Option<Box<Leader>>,
    rejoin: Rejoin,
    /// Whether a restart might find its log marked as incomplete.
    incomplete: bool,
    /// The end of the last attachment that was applied.
    tape: Address,
    /// This life has seen its log agree up to this index with that of this term's leader.
    matched: Position,
    /// As far as this replica knows, all have the log up to here.
    everywhere: u64,
    /// Likewise, of those that the leader has heard of lately.
    slowest_alive: u64,
    writes: consensus::Writes,
    timer: elections::Timer,
    replay: apply::Replay,
    deferral: patches::Deferral,
    checkpoints: checkpoints::Checkpoints,
}

impl Replica {
    pub fn start(cx: &mut Context, partition: PartitionId, start: Start) -> Replica {
        let (state, checkpoint, rejoin) = match start {
            Start::Founding => (None, None, Rejoin::default()),
            Start::Restart { log: None, .. } if Bug::VoteWithEmptyDisk.is_planted() => Default::default(),
            Start::Restart { log, checkpoint } => (log, checkpoint, Rejoin::suspect()),
        };
        let Checkpoint { mark, kernel } = checkpoint.unwrap_or_else(|| beginning(cx, partition));
        // A log is of no use without the checkpoint that it goes on from.
        let incomplete = rejoin.is_suspect()
            && state.as_ref().is_none_or(|log| log.incomplete || log.range().start > mark.index + 1);
        let mut raft = open_raft(cx, state, &mark);
        raft.mut_store().state.incomplete = incomplete;
        let mut checkpoints = checkpoints::Checkpoints::new(cx, partition, &kernel);
        if rejoin.is_suspect() {
            // The last life may have ended before it could give its tape back.
            checkpoints.note_tape(cx);
        } else {
            raft.become_follower(1, raft::INVALID_ID);
        }
        cx.hear(kernel.stamp());
        Replica {
            partition,
            raft,
            kernel: Arc::unwrap_or_clone(kernel),
            leader: None,
            rejoin,
            incomplete,
            tape: mark.tape,
            matched: Position::default(),
            everywhere: 0,
            slowest_alive: 0,
            writes: consensus::Writes::default(),
            timer: elections::Timer::new(cx, partition),
            replay: apply::Replay::default(),
            deferral: patches::Deferral::default(),
            checkpoints,
        }
    }

    pub fn poll(&mut self, cx: &mut Context) {
        self.take_written(cx);
        if let Some(leader) = &mut self.leader {
            leader.followers.credit(&mut self.raft);
        }
        // An operator has said that the tables which are left must do.
        if self.members().accepts_loss {
            self.set_diverged(false);
        }
        self.take_patch(cx);
        self.apply(cx);
        self.keep_time(cx);
        if let Some(leader) = &mut self.leader {
            leader.poll(cx, &mut self.raft, &self.kernel);
        }
        self.settle(cx);
        self.offer_patch(cx);
        self.tend_checkpoints(cx);
        self.finish_rejoining();
        self.write(cx);
    }

    pub fn receive(&mut self, cx: &mut Context, message: PeerMessage) {
        let PeerMessage { heading: Heading { from, life, .. }, says } = message;
        match (says, &mut self.leader) {
            (Says::Raft(message), _) => self.receive_raft(cx, from, life, message),
            (Says::Inquiry { round }, _) => self.testify(cx, from, life, round),
            (Says::Testimony(testimony), _) => self.hear_testimony(cx, from, life, testimony),
            (Says::Patch(leap), _) => self.receive_patch(from, leap),
            (Says::Stream { origin, news }, _) => {
                self.hear_stream(cx, Route { node: origin.unwrap_or(from), via: origin.map(|_| from) }, news);
            }
            (Says::Alive, Some(leader)) => leader.warden.hear_from(from),
            (Says::Moved(report), Some(leader)) => leader.warden.hear_report(report),
            (Says::Moved(report), None) if report.leader == from => {
                // The sender may be cut off from the map's leader, and from nobody else.
                if let Some(leader) = self.known_leader().filter(|&leader| leader != from) {
                    cx.send(leader, self.partition, Says::Moved(report));
                }
            }
            // These are for a leader, or for the shard as a whole.
            (Says::Alive | Says::Moved(_), None)
            | (Says::Map(_) | Says::RollCall(_) | Says::Ping(_) | Says::Echo(_) | Says::PassOn { .. }, _) => {
            }
        }
    }

    fn hear_stream(&mut self, cx: &mut Context, from: Route, news: StreamNews) {
        match (news, &mut self.leader) {
            (StreamNews::Parcels(parcels), Some(leader)) => leader.take_parcels(cx, from, parcels),
            (StreamNews::Parcels(parcels), None) => {
                let (of, attempt, leader) = (self.partition, parcels.attempt, self.known_leader());
                cx.send_along(from, parcels.source, StreamNews::Redirect { of, attempt, leader });
            }
            (StreamNews::Receipt(receipt), Some(leader)) => {
                leader.senders.take_receipt(cx, from.node, receipt)
            }
            (StreamNews::Redirect { of, attempt, leader: hint }, Some(leader)) => {
                leader.senders.redirect(cx, of, attempt, hint);
            }
            (StreamNews::Receipt(_) | StreamNews::Redirect { .. }, None) => {}
        }
    }

    pub fn log_read(&mut self, read: &LogRead, entries: Vec<Entry>) {
        let entries = self.raft.store().still_held(entries);
        match (read.follower, &mut self.leader) {
            (None, _) => self.replay.take(entries),
            (Some(follower), Some(leader)) => leader.followers.send_old(&mut self.raft, follower, entries),
            (Some(_), None) => {}
        }
    }

    /// Whether it leads, and another replica could take over.
    pub fn could_hand_over(&self, cx: &Context) -> bool {
        self.leader.as_ref().is_some_and(|leader| leader.has_successor(cx))
    }

    pub fn applied(&self) -> u64 {
        self.raft.raft_log.applied
    }

    pub fn not_leader(&self) -> Refusal {
        Refusal::NotLeader { leader: self.known_leader() }
    }

    pub fn status(&self) -> ReplicaStatus {
        let role = match self.raft.state {
            _ if self.is_diverged() => ReplicaRole::Rejoining,
            StateRole::Leader => ReplicaRole::Leader,
            _ if self.rejoin.is_under_way() || self.incomplete => ReplicaRole::Rejoining,
            StateRole::Follower => ReplicaRole::Follower,
            StateRole::Candidate | StateRole::PreCandidate => ReplicaRole::Candidate,
        };
        ReplicaStatus {
            partition: self.partition,
            role,
            incomplete: self.incomplete,
            diverged: self.is_diverged(),
            leader: self.known_leader(),
            term: self.raft.term,
            committed: self.raft.raft_log.committed,
            applied: self.applied(),
        }
    }

    fn known_leader(&self) -> Option<NodeId> {
        peer::node(self.raft.leader_id)
    }

    fn last_position(&self) -> Position {
        Position { term: self.raft.raft_log.last_term(), index: self.raft.raft_log.last_index() }
    }
}

/// What a partition is before its first entry.
fn beginning(cx: &Context, partition: PartitionId) -> Checkpoint {
    let mark = Mark { partition, index: 0, term: 0, tape: Address::default() };
    Checkpoint { mark, kernel: Arc::new(Kernel::new(partition, ClusterMap::clone(&cx.founding))) }
}

fn open_raft(cx: &Context, saved: Option<LogState>, mark: &Mark) -> Raft {
    let lost = saved.is_none();
    let mut log = Log::new(saved.unwrap_or_default(), cx.map.partitions[&mark.partition].clone());
    if lost || log.state.term_at(mark.index) != Some(mark.term) {
        log.restart_after(Position { term: mark.term, index: mark.index });
    }
    if log.state.term < mark.term {
        (log.state.term, log.state.vote) = (mark.term, raft::INVALID_ID);
    }
    log.state.committed = log.state.committed.max(mark.index);

    let beats = |time: std::time::Duration| time.div_duration_f64(cx.config.beat).round().max(1.0) as usize;
    let heartbeat_tick = beats(cx.config.heartbeat);
    // A follower must have given up on its leader by the time that another asks for its vote.
    let election_tick = beats(cx.config.election * 3 / 4).max(heartbeat_tick + 1);
    let config = raft::Config {
        id: cx.node.0.into(),
        applied: mark.index,
        heartbeat_tick,
        election_tick,
        // This leaves Raft's own random numbers nothing to choose from.
        max_election_tick: election_tick + 1,
        pre_vote: true,
        check_quorum: true,
        skip_bcast_commit: true,
        max_size_per_msg: cx.config.append_bytes as u64,
        max_inflight_msgs: crate::leader::APPENDS_IN_FLIGHT,
        ..Default::default()
    };
    Raft::new(&config, log, &slog::Logger::root(slog::Discard, slog::o!())).expect("stores count from 1")
}
