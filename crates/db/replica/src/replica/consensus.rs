//! The border around Raft (Ongaro and Ousterhout, 2014): which messages may go in, and when those that come out may
//! leave.
//!
//! A leader sends entries while its own disk is still writing them (Ongaro's thesis, 2014, section 10.2.1). A vote or
//! an acknowledgement is a promise, and is held back until the write that records it is durable.

use super::Replica;
use crate::context::Context;
use crate::leader::Leader;
use crate::log::Position;
use crate::peer::{self, Kind, RaftMessage, Readiness, Says, Standing};
use crate::{Effect, Entry, Write};
use raft::StateRole;
use std::collections::VecDeque;
use std::mem;
use std::time::Duration;
use tablestack_wire::NodeId;
use tablestack_wire::planted::Bug;

/// An append with fewer bytes of committed blobs is taken in spite of a shortage. Its follower is only a little slow.
const OLD_BLOBS_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(super) struct Writes {
    /// Promises that wait for the next write, or for the last one if nothing has changed.
    promises: Vec<(NodeId, RaftMessage)>,
    under_way: VecDeque<Unfinished>,
    /// The size of the entries in the writes that are under way.
    bytes: usize,
    /// Whether the next write has news of lives.
    pub has_lives: bool,
}

impl Writes {
    /// Whether a vote, or a request for votes, has yet to leave.
    pub fn hold_ballot(&self) -> bool {
        self.under_way.iter().flat_map(|write| &write.promises).any(|(_, promise)| promise.is_ballot())
    }

    pub fn have_saved_lives(&self) -> bool {
        !self.has_lives && !self.under_way.iter().any(|write| write.has_lives)
    }

    pub fn forget_promises(&mut self) {
        self.promises.clear();
        self.under_way.iter_mut().for_each(|write| write.promises.clear());
    }
}

struct Unfinished {
    number: u64,
    asked_at: Duration,
    last: Option<Position>,
    bytes: usize,
    incomplete: bool,
    attaches: bool,
    has_lives: bool,
    promises: Vec<(NodeId, RaftMessage)>,
}

impl Replica {
    pub(super) fn receive_raft(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        incarnation: u64,
        mut message: RaftMessage,
    ) {
        let is_response = matches!(message.kind, Kind::AppendResponse | Kind::HeartbeatResponse);
        let is_member = self.is_voter(from) || is_response && self.members().is_on(from);
        if !is_member
            || self.is_revived()
            || self.is_of_later_recovery(&message)
            || !self.admit(cx, from, incarnation, &mut message)
        {
            return;
        }
        let (kind, term, sender) = (message.kind, message.term, message.sender);
        if sender.configuration == self.members().configuration {
            self.note_cold_start(sender.cold_start);
        }
        match &self.leader {
            Some(leader) if kind == Kind::HeartbeatResponse && term == self.raft.term => {
                leader.followers.pass_heartbeat_response(cx, &mut self.raft, from, message.into_raft(from));
            }
            // Raft's only errors are about proposals, and no peer sends those.
            _ => drop(self.raft.step(message.into_raft(from))),
        }
        if matches!(kind, Kind::Append | Kind::Heartbeat) && term == self.raft.term {
            (self.everywhere, self.slowest_alive) = (sender.everywhere, sender.slowest_alive);
            self.deferral.on_leader(cx, term, sender.covered_after);
            self.timer.heard_leader(cx, from);
        }
        self.settle(cx);
        if matches!(kind, Kind::RequestVote | Kind::RequestPreVote) {
            for (_, vote) in self.writes.promises.iter_mut().filter(|(to, _)| *to == from) {
                vote.to_incarnation.get_or_insert(incarnation);
            }
        }
    }

    /// Whether Raft may see a message. Raft assumes that no disk forgets, so this drops or amends the messages that
    /// would be unsafe if one had.
    fn admit(&mut self, cx: &Context, from: NodeId, incarnation: u64, message: &mut RaftMessage) -> bool {
        let this_term = message.term == self.raft.term;
        let (ours, theirs) = (self.members().configuration, message.sender.configuration);
        match message.kind {
            Kind::RequestPreVote | Kind::RequestVote | Kind::PreVote | Kind::Vote
                if theirs != ours || !self.elects(from) =>
            {
                false
            }
            // An earlier incarnation may have had the leader's configuration, so this one must not recover without it.
            Kind::Append | Kind::Heartbeat if theirs > ours && self.recovery.is_recovering() => false,
            Kind::RequestPreVote | Kind::RequestVote => {
                self.recovery.may_elect(Position { term: message.log_term, index: message.index })
            }
            Kind::PreVote | Kind::Vote => message.to_incarnation == Some(cx.incarnation(self.partition)),
            Kind::Append if self.has_no_disk_for(cx, message) => false,
            // A dropped append is sent again, by which time a slow disk may have caught up.
            Kind::Append => self.writes.bytes <= 2 * cx.config.follower_window_bytes,
            // The leader may remember a log that this disk no longer has, and Raft commits what a
            // heartbeat says without comparing terms.
            Kind::Heartbeat => {
                let matched = if self.matched.term == message.term { self.matched.index } else { 0 };
                message.commit = message.commit.min(matched);
                true
            }
            Kind::AppendResponse | Kind::HeartbeatResponse => match &mut self.leader {
                Some(leader) if this_term => {
                    leader.followers.hear(cx, &mut self.raft, from, incarnation, message)
                }
                _ => true,
            },
            Kind::TakeOver => {
                if this_term {
                    self.timer.invite(message.term);
                    self.deferral.end();
                }
                false
            }
        }
    }

    /// A store that is short of disk takes no entries as a learner, and no old blobs as a voter. Those may have been
    /// deleted since, and nothing has made sure that they fit. The leader sends a checkpoint instead.
    ///
    /// Blobs that were logged during a shortage are of work that the reserve is for, and a follower that is level takes
    /// them too. Without them no checkpoint would ever make this one level, since a busy partition has always logged more.
    fn has_no_disk_for(&self, cx: &Context, append: &RaftMessage) -> bool {
        let Some(shortage) = cx.shortage.filter(|it| it.is_of_disk() && !append.entries.is_empty()) else {
            return false;
        };
        let is_reserved_for = |entry: &Entry| {
            let room = entry.inflate().and_then(|it| it.body().header.room);
            !shortage.severe && room.is_some_and(|room| room.disk_is_short)
        };
        let old = append.entries.iter().filter(|it| it.index <= append.commit && !is_reserved_for(it));
        !self.is_voter(cx.node) || old.map(|entry| entry.blobs.len()).sum::<usize>() >= OLD_BLOBS_BYTES
    }

    /// Follows up on whatever Raft has just done: a change of role, and messages.
    pub(super) fn settle(&mut self, cx: &mut Context) {
        let (term, leads) = (self.raft.term, self.raft.state == StateRole::Leader);
        if let Some(leader) = self.leader.take_if(|leader| !leads || leader.term != term) {
            tracing::info!(partition = %self.partition, term, "no longer leading");
            leader.resign(cx, self.known_leader());
            self.timer.resigned(cx, self.members().replicas.len());
        }
        if leads && self.leader.is_none() {
            tracing::info!(partition = %self.partition, term, "leading");
            // Each leader numbers its rounds of reads from 1, and Raft keeps what was confirmed to the last.
            self.raft.read_states.clear();
            self.leader = Some(Box::new(Leader::new(
                cx,
                self.partition,
                &self.raft,
                &self.database,
                self.timer.log_grew_at,
            )));
            cx.leaders.insert(self.partition, cx.node);
        }
        if self.raft.msgs.is_empty() {
            return;
        }
        let standing = self.standing(cx);
        let mut messages = mem::take(&mut self.raft.msgs);
        for message in messages.drain(..) {
            if let (Some(to), Some(message)) =
                (peer::node(message.to), RaftMessage::from_raft(message, standing, self.lives()))
            {
                self.dispatch(cx, to, message);
            }
        }
        self.raft.msgs = messages;
    }

    fn standing(&self, cx: &Context) -> Standing {
        Standing {
            recovering: self.recovery.is_recovering(),
            incomplete: self.incomplete,
            unconfirmed: cx.lacks_answers && self.needed_recovering(),
            diverged: self.is_diverged(),
            installing: self.checkpoints.is_installing(),
            applied: self.applied(),
            everywhere: self.everywhere,
            slowest_alive: self.slowest_alive,
            covered_after: self.leader.as_ref().and_then(|leader| leader.deltas.covered_after()),
            shortage: cx.shortage,
            room: cx.room,
            configuration: self.members().configuration,
            cold_start: self.cold_start(),
            delay_ms: cx.pace.delay.as_millis() as u32,
            has_paused: cx.pace.has_paused(),
            cpu: cx.pace.cpu,
            has_read_back: cx.read_backs.is_done(self.partition, self.members()),
            readiness: match (cx.leaving, cx.pace.is_slow(cx.now) || cx.pace.stutter().is_some()) {
                (true, _) => Readiness::Leaving,
                (false, true) => Readiness::Slow,
                (false, false) => Readiness::Willing,
            },
        }
    }

    fn dispatch(&mut self, cx: &mut Context, to: NodeId, mut message: RaftMessage) {
        if self.members().unsafe_recoveries > 0 && matches!(message.kind, Kind::Append | Kind::Heartbeat) {
            message.outline = Some(self.raft.store().state.outline().into());
        }
        match message.kind {
            Kind::Append => {
                if let Some(leader) = &mut self.leader {
                    leader.followers.sent(cx, to, &message.entries);
                }
            }
            Kind::AppendResponse if !message.reject => {
                self.matched = self.matched.max(Position { term: message.term, index: message.index });
            }
            _ if message.is_ballot() => self.timer.await_election(cx),
            // A ping shares the heartbeat's write to the socket. Its echo finds this replica thread by the partition.
            Kind::Heartbeat | Kind::HeartbeatResponse
                if cx.pace.take_turn_to_ping(cx.now, to, 2 * cx.config.heartbeat) =>
            {
                cx.send(to, self.partition, Says::Ping(cx.now));
            }
            _ => {}
        }
        match message.kind {
            Kind::Append | Kind::Heartbeat | Kind::HeartbeatResponse | Kind::TakeOver => {
                cx.send(to, self.partition, Says::Raft(message));
            }
            _ => self.writes.promises.push((to, message)),
        }
    }

    /// Asks the host to write all that has changed in this poll.
    pub(super) fn write(&mut self, cx: &mut Context) {
        let (term, vote, committed) = (self.raft.term, self.raft.vote, self.raft.raft_log.committed);
        let entries: Vec<Entry> =
            self.raft.raft_log.unstable_entries().iter().map(Entry::from_raft).collect();
        let last = entries.last().map(|entry| Position { term: entry.term, index: entry.index });
        let log = self.raft.mut_store();
        if mem::take(&mut log.must_write)
            || last.is_some()
            || (term, vote) != (log.state.term, log.state.vote)
        {
            entries.iter().for_each(|entry| log.append(entry.clone()));
            (log.state.term, log.state.vote, log.state.committed) = (term, vote, committed);
            log.state.cluster = log.state.cluster.or(cx.history.map(|history| history.bootstrap));
            cx.last_write += 1;
            let (number, bytes) = (cx.last_write, entries.iter().map(Entry::size).sum());
            let attaches = entries.iter().any(|entry| !entry.blobs.is_empty());
            let (clear, state) = (mem::take(&mut log.must_clear), log.state.clone());
            let (asked_at, incomplete) = (cx.now, state.incomplete);
            cx.effects.push(Effect::Write(Write {
                number,
                partition: self.partition,
                clear,
                entries,
                state,
            }));
            self.writes.under_way.push_back(Unfinished {
                number,
                asked_at,
                last,
                bytes,
                incomplete,
                attaches,
                has_lives: mem::take(&mut self.writes.has_lives),
                promises: Vec::new(),
            });
            self.writes.bytes += bytes;
        }
        if let Some(last) = last {
            self.raft.raft_log.stable_entries(last.index, last.term);
        }
        match self.writes.under_way.back_mut() {
            Some(write) => write.promises.append(&mut self.writes.promises),
            None => {
                for (to, promise) in self.writes.promises.drain(..) {
                    cx.send(to, self.partition, Says::Raft(promise));
                }
            }
        }
    }

    pub(super) fn take_written(&mut self, cx: &mut Context) {
        let written = if Bug::AcknowledgeBeforeSync.is_planted() { cx.last_write } else { cx.written };
        while let Some(write) = self.writes.under_way.pop_front_if(|write| write.number <= written) {
            self.writes.bytes -= write.bytes;
            self.incomplete = write.incomplete;
            // If another store's checkpoint has overtaken this write, its entries will never be applied here. Its blobs
            // must be released all the same.
            if write.attaches {
                self.checkpoints.note_blob_log(cx);
            }
            if let Some(last) = write.last {
                self.raft.on_persist_entries(last.index, last.term);
            }
            for (to, promise) in write.promises {
                if promise.is_ballot() {
                    self.timer.await_slow_election(cx, cx.since(write.asked_at));
                }
                cx.send(to, self.partition, Says::Raft(promise));
            }
        }
    }
}
