//! A follower's side of [patches](crate::patch): which entries it leaves unrun, and leaping over them.

use super::Replica;
use crate::context::Context;
use crate::patch::Leap;
use std::time::Duration;
use tablestack_protocol::NodeId;
use tablestack_protocol::planted::Bug;
use tablestack_tables::Persist;

/// After this many missed heartbeats a follower runs all that it has, so as to be ready for an election.
const HEARTBEATS_MISSED: u32 = 4;

#[derive(Default)]
pub(super) struct Deferral {
    /// What the leader of `term` said last, at `heard_at`.
    patched_after: Option<u64>,
    term: u64,
    heard_at: Duration,
    /// The parts that have come of the next patch.
    arriving: Option<Box<Leap>>,
    /// The latest whole one, until the log has got as far.
    leap: Option<Box<Leap>>,
}

impl Deferral {
    pub fn hear_leader(&mut self, cx: &Context, term: u64, patched_after: Option<u64>) {
        (self.term, self.patched_after, self.heard_at) = (term, patched_after, cx.now);
    }

    pub fn end(&mut self) {
        self.patched_after = None;
    }
}

impl Replica {
    /// It waits for a patch instead of running the entries after this one. A replica that is rejoining
    /// does not, since it looks for an entry that names it.
    pub(super) fn deferred_after(&self) -> Option<u64> {
        let Deferral { patched_after, term, .. } = self.deferral;
        patched_after.filter(|_| term == self.raft.term && !self.rejoin.is_under_way())
    }

    pub(super) fn receive_patch(&mut self, from: NodeId, leap: Box<Leap>) {
        if self.known_leader() != Some(from) || leap.mark.term != self.raft.term {
            return;
        }
        let deferral = &mut self.deferral;
        match &mut deferral.arriving {
            _ if leap.part == 0 => deferral.arriving = Some(leap),
            Some(so_far) => so_far.append(*leap),
            None => {}
        }
        if let Some(whole) = deferral.arriving.take_if(|leap| leap.is_last) {
            deferral.leap = Some(whole);
        }
    }

    /// It leaps only over entries that are committed and on its own disk, as if it had run them.
    pub(super) fn take_patch(&mut self, cx: &mut Context) {
        if cx.beat && cx.since(self.deferral.heard_at) > cx.config.heartbeat * HEARTBEATS_MISSED {
            self.deferral.end();
        }
        let log = &self.raft.raft_log;
        self.deferral.arriving.take_if(|leap| leap.mark.index <= log.applied);
        let is_reached = |leap: &mut Box<Leap>| {
            // Older tables have pages that the patch keeps, though they have changed since.
            let fits = leap.since <= log.applied || Bug::PatchOlderTables.is_planted();
            fits && leap.mark.index <= log.committed.min(log.persisted)
        };
        let Some(leap) = self.deferral.leap.take_if(is_reached) else { return };
        let Leap { since, mark, logged, mut patch, .. } = *leap;
        let is_wanted = mark.index > self.applied() && !self.rejoin.is_under_way() && !self.is_diverged();
        if !is_wanted || !self.holds(&mark) {
            return;
        }
        match self.kernel.patched(&mut patch) {
            Ok(kernel) => {
                let skipped = logged * (mark.index - self.applied()) / (mark.index - since);
                self.checkpoints.count(cx, skipped, true, false);
                self.leap_to(cx, &mark, kernel);
            }
            Err(error) => self.diverge(cx, &error),
        }
    }

    pub(super) fn offer_patch(&mut self, cx: &mut Context) {
        if self.leader.as_mut().is_some_and(|leader| leader.patches.wants_image(cx)) {
            let (image, logged) = (self.freeze(), self.checkpoints.logged());
            if let Some(leader) = &mut self.leader {
                leader.patches.offer(cx, &leader.followers, image, logged);
            }
        }
    }
}
