//! A follower's side of [deltas](crate::delta): which entries it leaves unrun, and applying a delta in their place.

use super::Replica;
use crate::context::Context;
use crate::leader::Base;
use crate::peer::DeltaMessage;
use std::time::Duration;
use tablestack_tables::Persist;
use tablestack_wire::NodeId;
use tablestack_wire::planted::Bug;

/// After this many missed heartbeats a follower runs all that it has, so as to be ready for an election.
const HEARTBEATS_MISSED: u32 = 4;

#[derive(Default)]
pub(super) struct Deferral {
    /// What the leader of `term` said last, at `heard_at`.
    covered_after: Option<u64>,
    term: u64,
    heard_at: Duration,
    /// The parts that have come of the next delta.
    arriving: Option<Box<DeltaMessage>>,
    /// The latest whole delta, which waits until the log has got as far.
    message: Option<Box<DeltaMessage>>,
}

impl Deferral {
    pub fn on_leader(&mut self, cx: &Context, term: u64, covered_after: Option<u64>) {
        (self.term, self.covered_after, self.heard_at) = (term, covered_after, cx.now);
    }

    pub fn end(&mut self) {
        self.covered_after = None;
    }
}

impl Replica {
    /// The follower waits for a delta instead of running the entries after this one. A recovering replica never waits,
    /// since it is looking for an entry that names it.
    pub(super) fn deferred_after(&self) -> Option<u64> {
        let Deferral { covered_after, term, .. } = self.deferral;
        covered_after.filter(|_| term == self.raft.term && !self.recovery.is_under_way())
    }

    pub(super) fn receive_delta(&mut self, from: NodeId, message: Box<DeltaMessage>) {
        if self.known_leader() != Some(from) || message.mark.term != self.raft.term {
            return;
        }
        let deferral = &mut self.deferral;
        match &mut deferral.arriving {
            _ if message.part == 0 => deferral.arriving = Some(message),
            Some(so_far) => so_far.append(*message),
            None => {}
        }
        if let Some(whole) = deferral.arriving.take_if(|message| message.is_last) {
            deferral.message = Some(whole);
        }
    }

    /// Applies the waiting delta, once all the entries that it covers are committed and on this replica's own disk.
    pub(super) fn take_delta(&mut self, cx: &mut Context) {
        if cx.beat && cx.since(self.deferral.heard_at) > cx.config.heartbeat * HEARTBEATS_MISSED {
            self.deferral.end();
        }
        let log = &self.raft.raft_log;
        self.deferral.arriving.take_if(|message| message.mark.index <= log.applied);
        let is_reached = |message: &mut Box<DeltaMessage>| {
            // A delta does not fit tables older than its base: it would leave alone pages that have changed in between.
            let fits = message.since <= log.applied || Bug::DeltaOlderTables.is_planted();
            fits && message.mark.index <= log.committed.min(log.persisted)
        };
        let Some(message) = self.deferral.message.take_if(is_reached) else { return };
        let DeltaMessage { since, mark, logged, sample, mut delta, .. } = *message;
        let is_wanted = mark.index > self.applied() && !self.recovery.is_under_way() && !self.is_diverged();
        if !is_wanted || !self.holds(&mark) {
            return;
        }
        match self.database.with_delta(&mut delta) {
            Ok(database) => {
                let skipped = logged * (mark.index - self.applied()) / (mark.index - since);
                self.checkpoints.count(cx, skipped, true, false);
                self.skip_to(cx, &mark, database);
                if let Some(sample) = sample {
                    self.compare_sample(cx, self.database.header().leader, sample);
                }
            }
            Err(error) => self.diverge(cx, error),
        }
    }

    pub(super) fn offer_delta(&mut self, cx: &mut Context) {
        // No delta spans an upgrade, so every replica runs the entry that makes it.
        if !self.database.awaits_upgrade()
            && self.leader.as_mut().is_some_and(|leader| leader.deltas.wants_snapshot(cx))
        {
            let later = Base { snapshot: self.freeze(), logged: self.checkpoints.logged() };
            let sample = self.sample_if_due(cx);
            if let Some(leader) = &mut self.leader {
                leader.deltas.offer(cx, &leader.followers, later, sample);
            }
        }
    }
}
