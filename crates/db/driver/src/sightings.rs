//! Telling a leader that is cut off from this client from one that is dead or paused.
//!
//! A leader that is only cut off keeps its partitions, since its followers hear it. They stop naming a dead or paused
//! one within a second or so. A client that reaches no follower has only the map's word, which takes longer to change.

use std::collections::BTreeMap;
use std::time::Duration;
use tablestack_wire::cluster::{ReplicaRole, StoreStatus};
use tablestack_wire::{NodeId, PartitionId};
use tokio::time::Instant;

/// A store gets a tunnel if a follower still names it when it has been out of reach for this long.
const PATIENCE: Duration = Duration::from_millis(1_500);
/// Or else, if the map still calls it up after this long.
const PATIENCE_WITH_MAP: Duration = Duration::from_secs(5);
/// A follower's word, or a failure to connect, says nothing after this long.
pub(crate) const STALE: Duration = Duration::from_secs(1);

/// What statuses have shown of who is alive. Siblings share it.
#[derive(Default)]
pub(crate) struct Sightings {
    /// When each leader was last named by each of its followers.
    named: BTreeMap<NodeId, BTreeMap<NodeId, Instant>>,
    /// When each store last answered a survey that went through no tunnel.
    answered: BTreeMap<NodeId, Instant>,
    /// When each store's machine last refused a connection, unless the store has answered since.
    refused: BTreeMap<NodeId, Instant>,
    /// When a replica of the map partition last knew of no leader. The map then calls dead stores up.
    map_stood_still: Option<Instant>,
    /// Followers take turns, so that one which fails is not the next to be tried.
    turn: usize,
}

impl Sightings {
    pub fn note(&mut self, status: &StoreStatus) {
        let now = Instant::now();
        self.refused.remove(&status.node);
        if status.replicas.iter().any(|it| it.partition == PartitionId::MAP && it.leader.is_none()) {
            self.map_stood_still = Some(now);
        }
        let following = status.replicas.iter().filter(|replica| replica.role == ReplicaRole::Follower);
        for leader in following.filter_map(|replica| replica.leader).filter(|&leader| leader != status.node) {
            self.named.entry(leader).or_default().insert(status.node, now);
        }
    }

    pub fn note_direct_answer(&mut self, store: NodeId) {
        self.answered.insert(store, Instant::now());
    }

    pub fn note_refusal(&mut self, store: NodeId) {
        self.refused.insert(store, Instant::now());
    }

    /// Whether nothing listens at its address. A store that only stalls refuses no connection.
    pub fn is_refusing(&self, store: NodeId) -> bool {
        self.refused.get(&store).is_some_and(|at| at.elapsed() < STALE)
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

    /// Those that have answered long after `store` went out of reach, and so have passed on any news of its death.
    fn bystanders(&self, store: NodeId, since: Instant) -> impl Iterator<Item = NodeId> {
        let from = since.max(self.map_stood_still.unwrap_or(since)) + PATIENCE_WITH_MAP;
        let answered = self.answered.iter().filter(move |&(_, &at)| at >= from && at.elapsed() < STALE);
        answered.map(|(&node, _)| node).filter(move |&node| node != store)
    }

    /// Whom to ask for a tunnel to a store that has been out of reach `since`, and that the map may call up.
    pub fn next_way(&mut self, store: NodeId, is_up: bool, since: Instant) -> Option<NodeId> {
        // A follower may itself have been heard through a tunnel.
        let is_in_reach = |node: &NodeId| self.answered.get(node).is_some_and(|at| at.elapsed() < STALE);
        let mut ways: Vec<_> = self.followers(store, since).filter(is_in_reach).collect();
        if ways.is_empty() && is_up {
            ways.extend(self.bystanders(store, since));
        }
        let next = ways[self.turn.checked_rem(ways.len())?];
        self.turn += 1;
        Some(next)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn no_tunnel_is_asked_of_a_follower_that_is_heard_only_through_another() {
        let [leader, follower, bystander] = [1, 2, 3].map(NodeId);
        let (mut sightings, since) = (Sightings::default(), Instant::now());
        tokio::time::sleep(PATIENCE_WITH_MAP).await;
        sightings.named.entry(leader).or_default().insert(follower, Instant::now());
        sightings.note_direct_answer(bystander);
        assert_eq!(sightings.next_way(leader, true, since), Some(bystander));
        assert_eq!(sightings.next_way(leader, false, since), None);
        sightings.note_direct_answer(follower);
        assert_eq!(sightings.next_way(leader, true, since), Some(follower));
    }
}
