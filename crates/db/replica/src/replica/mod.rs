//! One store's copy of one partition: a Raft member, and the database that its log is applied to.
//!
//! [`Replica::poll`] is the table of contents. What only a leader needs is in a [`Leader`], which is
//! dropped whole when the term is lost.

mod apply;
mod audit;
mod checkpoints;
mod consensus;
mod deltas;
mod divergence;
mod elections;
mod history;
mod members;
mod packing;
mod restores;

use crate::context::Context;
use crate::leader::Leader;
use crate::log::{Log, Position, Raft};
use crate::peer::{self, Hearsay, Route, Says, StreamNews};
use crate::recovery::Recovery;
use crate::{Checkpoint, Entry, Heading, LogRead, LogState, Mark, PeerMessage, Start};
use raft::StateRole;
use std::sync::Arc;
use tablestack_engine::Database;
use tablestack_wire::cluster::{ClusterMap, FolderId, Gaps, ReplicaRole, ReplicaStatus};
use tablestack_wire::content::Address;
use tablestack_wire::planted::Bug;
use tablestack_wire::{Name, NodeId, PartitionId, Refusal, Stamp};

pub(crate) struct Replica {
    partition: PartitionId,
    raft: Raft,
    pub database: Database,
    pub leader: Option<Box<Leader>>,
    /// The last entry of the log that this incarnation started with.
    found_on_disk: u64,
    recovery: Recovery,
    /// Whether a restart might find its log marked as incomplete.
    incomplete: bool,
    /// The bootstrap folder that its log named at this start.
    bootstrap: Option<FolderId>,
    /// The end of the last blob that was applied.
    blob_log: Address,
    /// This incarnation has seen its log agree up to this index with that of this term's leader.
    matched: Position,
    /// As far as this replica knows, all replicas have the log up to here.
    everywhere: u64,
    /// Like `everywhere`, but only for the replicas that the leader has heard from lately.
    slowest_alive: u64,
    writes: consensus::Writes,
    timer: elections::Timer,
    replay: apply::Replay,
    deferral: deltas::Deferral,
    audit: audit::Audit,
    checkpoints: checkpoints::Checkpoints,
    packing: packing::Packing,
}

impl Replica {
    pub fn start(cx: &mut Context, partition: PartitionId, start: Start) -> Replica {
        let Start { log: state, checkpoint } = start;
        let bootstrap = state.as_ref().and_then(|log| log.bootstrap);
        let skips_recovery = Bug::VoteWithEmptyDisk.is_planted() && state.is_none()
            || Bug::VoteWithBootstrapDisk.is_planted() && bootstrap.is_some();
        let checkpoint = checkpoint.filter(|_| !skips_recovery);
        let recovery = if skips_recovery { Recovery::default() } else { Recovery::recovering() };
        let Checkpoint { mark, database } = checkpoint.unwrap_or_else(|| beginning(cx, partition));
        // A log is of no use without the checkpoint that it goes on from.
        let incomplete = recovery.is_recovering()
            && state.as_ref().is_none_or(|log| log.incomplete || log.range().start > mark.index + 1);
        let is_unused = mark.index == 0 && state.as_ref().is_some_and(|log| log.range().end == 1);
        let mut raft = open_raft(cx, state, &mark);
        raft.mut_store().state.incomplete = incomplete;
        let mut checkpoints = checkpoints::Checkpoints::new(cx, partition, &database);
        if !is_unused {
            // The last incarnation may have ended before it could release the dead parts of its blob log.
            checkpoints.note_blob_log(cx);
        }
        if skips_recovery {
            raft.become_follower(1, raft::INVALID_ID);
        }
        cx.hear(database.stamp());
        cx.clock.recall(database.stamp().time);
        let mut replica = Replica {
            partition,
            found_on_disk: raft.raft_log.last_index(),
            raft,
            database: Arc::unwrap_or_clone(database),
            leader: None,
            recovery,
            incomplete,
            bootstrap,
            blob_log: mark.blob_log,
            matched: Position::default(),
            everywhere: 0,
            slowest_alive: 0,
            writes: consensus::Writes::default(),
            timer: elections::Timer::new(cx, partition),
            replay: apply::Replay::default(),
            deferral: deltas::Deferral::default(),
            audit: audit::Audit::default(),
            checkpoints,
            packing: packing::Packing::default(),
        };
        replica.begin_life(cx);
        replica.leap_term(cx);
        cx.hear(Stamp { time: replica.cold_start().at, ..Stamp::default() });
        replica.check_for_revival(cx);
        replica
    }

    pub fn poll(&mut self, cx: &mut Context) {
        self.take_written(cx);
        if let Some(leader) = &mut self.leader {
            leader.followers.credit(&mut self.raft);
        }
        // In an unsafe recovery, the operator has accepted whatever tables are left.
        if self.members().accepts_loss {
            self.set_diverged(false);
        }
        self.take_delta(cx);
        let unpacked = self.apply(cx);
        self.pack_tables(cx, unpacked);
        self.keep_time(cx);
        self.sample_for_next_entry(cx);
        if let Some(leader) = &mut self.leader {
            leader.poll(cx, &mut self.raft, &self.database);
        }
        self.settle(cx);
        self.offer_delta(cx);
        self.tend_checkpoints(cx);
        self.finish_recovery();
        self.write(cx);
    }

    pub fn receive(&mut self, cx: &mut Context, message: PeerMessage) {
        let PeerMessage { heading: Heading { from, incarnation, history, .. }, says } = message;
        if !self.is_of_cluster(history) || !self.heeds(cx, from, &says) {
            return;
        }
        match (says, &mut self.leader) {
            (Says::Raft(message), _) => self.receive_raft(cx, from, incarnation, message),
            (Says::RecoveryRequest { round, .. }, _) => {
                self.respond_to_recovery(cx, from, incarnation, round)
            }
            (Says::RecoveryResponse(response, _), _) => {
                self.on_recovery_response(cx, from, incarnation, response)
            }
            (Says::Replaced(_), _) => {}
            (Says::Census { incarnation }, _) => self.answer_census(cx, from, incarnation),
            (Says::Sample { index, sample }, _) => self.on_sample(cx, from, index, sample),
            (Says::Delta(message), _) => self.receive_delta(from, message),
            (Says::Stream { origin, news }, _) => {
                self.on_stream(cx, Route { node: origin.unwrap_or(from), via: origin.map(|_| from) }, news);
            }
            (Says::Present(address), Some(leader)) => leader.placement_controller.on_present(from, address),
            (Says::Declined(ids), Some(leader)) => leader.placement_controller.on_declined(from, ids),
            (Says::Relayed(of, said), Some(leader)) => leader.placement_controller.on_hearsay(of, said),
            (Says::Uncalled, None) => {
                if from != cx.node && self.hears_leader() {
                    cx.send(from, self.partition, Says::RollCall(None));
                }
            }
            (Says::Present(address), None) => self.relay(cx, from, Hearsay::Present(address)),
            (Says::Declined(ids), None) => self.relay(cx, from, Hearsay::Declined(ids)),
            (Says::Moved(report), Some(leader)) => leader.placement_controller.on_report(report),
            (Says::Moved(report), None) if report.leader == from => {
                // The sender may be cut off from the map's leader, and from nobody else.
                if let Some(leader) = self.known_leader().filter(|&leader| leader != from) {
                    cx.send(leader, self.partition, Says::Moved(report));
                }
            }
            // These are for a leader, or for the replica thread as a whole.
            (Says::Relayed(..) | Says::Moved(_), None)
            | (Says::Hello | Says::New { .. } | Says::Revived, _)
            | (Says::BlobRequest(_) | Says::BlobResponse(_), _)
            | (Says::Uncalled, Some(_))
            | (Says::ClockRequest { .. } | Says::ClockResponse, _)
            | (Says::Map(_) | Says::RollCall(_) | Says::Ping(_) | Says::Echo(_) | Says::PassOn { .. }, _) => {
            }
        }
    }

    fn relay(&self, cx: &mut Context, of: NodeId, said: Hearsay) {
        if let Some(leader) = self.known_leader().filter(|&leader| leader != of) {
            cx.send(leader, self.partition, Says::Relayed(of, said));
        }
    }

    fn on_stream(&mut self, cx: &mut Context, from: Route, news: StreamNews) {
        match (news, &mut self.leader) {
            (StreamNews::Batches(batches), Some(leader)) => leader.take_batches(cx, from, batches),
            (StreamNews::Batches(batches), None) => {
                let (of, attempt, leader) = (self.partition, batches.attempt, self.known_leader());
                cx.send_along(from, batches.source, StreamNews::Redirect { of, attempt, leader });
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
    pub fn could_transfer_leadership(&self, cx: &Context) -> bool {
        self.leader.as_ref().is_some_and(|leader| leader.has_successor(cx))
    }

    pub fn needed_recovering(&self) -> bool {
        self.recovery.needed_recovering
    }

    pub fn applied(&self) -> u64 {
        self.raft.raft_log.applied
    }

    pub fn not_leader(&self) -> Refusal {
        Refusal::NotLeader { leader: self.known_leader() }
    }

    pub fn status(&self) -> ReplicaStatus {
        let is_excused = self.members().excused.keys().any(|node| u64::from(node.0) == self.raft.id);
        let role = match self.raft.state {
            _ if self.is_diverged() => ReplicaRole::Recovering,
            StateRole::Leader => ReplicaRole::Leader,
            _ if self.recovery.is_under_way() || self.incomplete || is_excused => ReplicaRole::Recovering,
            StateRole::Follower => ReplicaRole::Follower,
            StateRole::Candidate | StateRole::PreCandidate => ReplicaRole::Candidate,
        };
        ReplicaStatus {
            partition: self.partition,
            role,
            incomplete: self.incomplete,
            diverged: self.is_diverged(),
            revived: self.is_revived(),
            has_gone_back: self.database.streams.has_gone_back,
            leader: self.known_leader(),
            term: self.raft.term,
            committed: self.raft.raft_log.committed,
            applied: self.applied(),
            alerts: self.leader.as_ref().map_or_else(Vec::new, |_| self.database.alerts()),
            behind: self.leader.as_ref().map_or_else(Vec::new, |leader| leader.followers.behind()),
            gaps: Gaps::default(),
            protection: self.leader.as_ref().map(|_| self.database.protection(None)).unwrap_or_default(),
            repair: self.repair(),
        }
    }

    fn known_leader(&self) -> Option<NodeId> {
        peer::node(self.raft.leader_id)
    }

    /// A replica that does not stand remembers its leader for ever.
    fn hears_leader(&self) -> bool {
        self.known_leader().is_some() && self.raft.election_elapsed < self.raft.election_timeout()
    }

    fn last_position(&self) -> Position {
        Position { term: self.raft.raft_log.last_term(), index: self.raft.raft_log.last_index() }
    }
}

/// What a partition is before its first entry.
fn beginning(cx: &Context, partition: PartitionId) -> Checkpoint {
    let mark = Mark { partition, index: 0, term: 0, blob_log: Address::default() };
    let mut map = ClusterMap::clone(&cx.bootstrap);
    // An operator may edit those, and replicas that begin before and after must agree. Only the map partition needs them,
    // and its first leader logs them.
    if partition != PartitionId::MAP {
        map.stores.values_mut().for_each(|store| store.address = Name::default());
    }
    Checkpoint { mark, database: Arc::new(Database::new(cx.application, partition, map)) }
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
