//! Telling a leader that is cut off from this client from one that is dead or paused.
//!
//! A leader that is only cut off keeps its partitions, since its followers hear it. They stop naming a dead or paused
//! one within a second or so.

use std::collections::BTreeMap;
use std::time::Duration;
use tablestack_wire::NodeId;
use tablestack_wire::cluster::{ReplicaRole, StoreStatus};
use tokio::time::Instant;

/// A store gets a tunnel if a follower still names it when it has been out of reach for this long.
const PATIENCE: Duration = Duration::from_millis(1_500);
/// A follower's word, or a failure to connect, says nothing after this long.
pub(crate) const STALE: Duration = Duration::from_secs(1);

/// What statuses have shown of who is alive. Siblings share it.
#[derive(Default)]
pub(crate) struct Sightings {
    /// When each leader was last named by each of its followers.
    named: BTreeMap<NodeId, BTreeMap<NodeId, Instant>>,
    /// When each store last answered a survey that went through no tunnel.
    answered: BTreeMap<NodeId, Instant>,
    /// Followers take turns, so that one which fails is not the next to be tried.
    turn: usize,
}

impl Sightings {
    pub fn note(&mut self, status: &StoreStatus) {
        let now = Instant::now();
        let following = status.replicas.iter().filter(|replica| replica.role == ReplicaRole::Follower);
        for leader in following.filter_map(|replica| replica.leader).filter(|&leader| leader != status.node) {
            self.named.entry(leader).or_default().insert(status.node, now);
        }
    }

    pub fn note_direct_answer(&mut self, store: NodeId) {
        self.answered.insert(store, Instant::now());
    }

    /// Whether a leader that has been silent `since` is alive, and is more than slow to commit.
    pub fn is_cut_off(&self, leader: NodeId, since: Instant) -> bool {
        self.answered.get(&leader).is_none_or(|&at| at + PATIENCE < Instant::now())
            && self.followers(leader, since).next().is_some()
    }

    /// Those that name `leader` well after it went out of reach.
    fn followers(&self, leader: NodeId, since: Instant) -> impl Iterator<Item = NodeId> {
        let named = self.named.get(&leader).into_iter().flatten();
        named.filter(move |&(_, &at)| at >= since + PATIENCE && at.elapsed() < STALE).map(|(&node, _)| node)
    }

    pub fn next_follower(&mut self, leader: NodeId, since: Instant) -> Option<NodeId> {
        let followers: Vec<_> = self.followers(leader, since).collect();
        let next = followers[self.turn.checked_rem(followers.len())?];
        self.turn += 1;
        Some(next)
    }
}
