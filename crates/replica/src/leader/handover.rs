//! Giving the leadership away.
//!
//! It goes back to the map's preferred replica once that has kept up for a while, which keeps the
//! stores evenly loaded. And it leaves a store whose own disk is stuck while a follower's is not.

use super::followers::Followers;
use crate::context::Context;
use crate::log::Raft;
use std::time::Duration;
use tablestack_protocol::{NodeId, PartitionId};

pub(super) struct Handover {
    preferred: Option<NodeId>,
    /// An entry for the preferred replica to apply, and when that was set.
    goal: (u64, Duration),
    /// Since when it has reached each goal in time.
    keeping_up_since: Duration,
    /// The last entry on the leader's own disk, and for how long a follower has been ahead of it.
    own_disk: (u64, Duration),
    attempt: Option<Attempt>,
}

struct Attempt {
    to: NodeId,
    until: Duration,
    /// Whether the calls in flight are answered first.
    orderly: bool,
    invited: bool,
}

impl Handover {
    pub fn new(cx: &Context, partition: PartitionId) -> Handover {
        Handover {
            preferred: cx.replicas(partition).first().copied(),
            goal: (0, cx.now),
            keeping_up_since: cx.now,
            own_disk: (0, Duration::ZERO),
            attempt: None,
        }
    }

    /// While it is, nothing more is logged.
    pub fn is_under_way(&self) -> bool {
        self.attempt.is_some()
    }

    pub fn poll(&mut self, cx: &Context, raft: &mut Raft, followers: &Followers) {
        if cx.beat {
            if self.attempt.take_if(|attempt| cx.now >= attempt.until).is_some() {
                self.keeping_up_since = cx.now;
            }
            let urgent = self.rescuer(cx, raft, followers);
            if let Some(to) = urgent.or(self.deserving(cx, raft, followers)) {
                let until = cx.now + cx.config.election / 2;
                self.attempt.get_or_insert(Attempt { to, until, orderly: urgent.is_none(), invited: false });
            }
        }
        let Some(attempt) = self.attempt.as_mut().filter(|attempt| !attempt.invited) else { return };
        let last = raft.raft_log.last_index();
        let caught_up = followers.fit(cx).any(|(node, it)| node == attempt.to && it.acknowledged == last);
        if caught_up && (!attempt.orderly || raft.raft_log.applied == last) {
            attempt.invited = true;
            raft.send_timeout_now(attempt.to.0.into());
        }
    }

    /// A follower that has long had what the leader's own disk has not.
    fn rescuer(&mut self, cx: &Context, raft: &Raft, followers: &Followers) -> Option<NodeId> {
        let persisted = raft.raft_log.persisted;
        let ahead = followers.fit(cx).find(|(_, follower)| follower.acknowledged > persisted);
        let stuck = ahead.is_some() && self.own_disk.0 == persisted;
        self.own_disk = (persisted, if stuck { self.own_disk.1 + cx.config.beat } else { Duration::ZERO });
        ahead.filter(|_| self.own_disk.1 >= cx.config.election).map(|(node, _)| node)
    }

    /// The preferred replica, if it has kept up for long enough.
    fn deserving(&mut self, cx: &Context, raft: &Raft, followers: &Followers) -> Option<NodeId> {
        let preferred = followers.fit(cx).find(|(node, _)| Some(*node) == self.preferred);
        if preferred.is_some_and(|(_, follower)| follower.applied >= self.goal.0) {
            self.goal = (raft.raft_log.committed, cx.now);
        }
        if preferred.is_none() || cx.since(self.goal.1) > cx.config.election / 2 {
            self.keeping_up_since = cx.now;
        }
        self.preferred.filter(|_| cx.since(self.keeping_up_since) >= cx.config.hand_back)
    }
}
