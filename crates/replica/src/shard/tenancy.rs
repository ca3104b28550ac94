//! Which of a shard's partitions have a replica here. That follows the map, at run time.
//!
//! A replica is dropped, with its files, as soon as the map on this store's disk no longer names it. A
//! voter is only ever dropped from a settled generation, so those that remain lack nothing.

use super::Shard;
use crate::replica::Replica;
use crate::{Effect, LogState, Start};
use std::sync::Arc;
use std::time::Duration;
use tablestack_protocol::PartitionId;
use tablestack_protocol::cluster::ClusterMap;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Vacancy {
    /// The host is deleting what the last replica left.
    Discarding,
    Empty,
}

impl Shard {
    /// Makes a partition this shard's, with what the disk has of it. Every partition must be some
    /// shard's, whether or not this store has a replica of it now.
    pub fn start(&mut self, now: Duration, partition: PartitionId, start: Start) {
        let cx = &mut self.cx;
        cx.now = now;
        if !cx.map.holds(cx.node, partition) {
            return self.vacate(partition);
        }
        // Only a founding voter can know that it has promised nothing. Still, no other has lost a log.
        let start = match start {
            Start::Founding if cx.map.version > cx.founding.version => {
                Start::Restart { log: Some(LogState::default()), checkpoint: None }
            }
            start => start,
        };
        self.replicas.insert(partition, Replica::start(cx, partition, start));
    }

    /// Takes a map that is durable on this store, if it is the newest.
    pub fn adopt(&mut self, now: Duration, map: Arc<ClusterMap>) {
        if map.version <= self.cx.map.version {
            return;
        }
        (self.cx.now, self.cx.map, self.gossip.adopted_at) = (now, map.clone(), now);
        self.cx.leaders.retain(|&partition, &mut leader| map.holds(leader, partition));
        let node = self.cx.node;
        let dropped = self.replicas.extract_if(.., |&id, _| !map.holds(node, id) || map.is_removed(node));
        for (partition, mut replica) in dropped.collect::<Vec<_>>() {
            tracing::info!(%partition, "dropping the replica");
            replica.step_down(&mut self.cx);
            self.cx.end_life(partition);
            self.vacate(partition);
        }
        for (partition, replica) in &mut self.replicas {
            replica.adopt(&mut self.cx, &map.partitions[partition]);
        }
        self.fill_vacancies();
    }

    /// Answers [`Effect::Discard`].
    pub fn discarded(&mut self, partition: PartitionId) {
        self.vacancies.insert(partition, Vacancy::Empty);
        self.fill_vacancies();
    }

    /// The newest map that has been adopted.
    pub fn map(&self) -> &Arc<ClusterMap> {
        &self.cx.map
    }

    /// The store is about to stop: its replicas hand their leadership over, and take no other.
    pub fn leave(&mut self) {
        self.cx.leaving = true;
    }

    /// Whether it has been told to leave, and has handed over all that it can.
    pub fn has_left(&self) -> bool {
        self.cx.leaving && !self.replicas.values().any(|replica| replica.could_hand_over(&self.cx))
    }

    /// A store that was given up keeps its files: they may be the only copy of what was lost with it.
    fn vacate(&mut self, partition: PartitionId) {
        if !self.cx.map.is_removed(self.cx.node) {
            self.vacancies.insert(partition, Vacancy::Discarding);
            self.cx.effects.push(Effect::Discard(partition));
        }
    }

    fn fill_vacancies(&mut self) {
        let (map, node) = (self.cx.map.clone(), self.cx.node);
        let is_wanted = |id| map.holds(node, id) && !map.is_removed(node);
        for (partition, _) in self.vacancies.extract_if(.., |&id, it| *it == Vacancy::Empty && is_wanted(id))
        {
            tracing::info!(%partition, "starting a new replica");
            self.replicas.insert(partition, Replica::start(&mut self.cx, partition, Start::EMPTY));
        }
    }
}
