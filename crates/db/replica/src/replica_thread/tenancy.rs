//! Starting and dropping a replica thread's replicas at run time, as the map changes.
//!
//! A replica is dropped, with its files, as soon as the map on this store's disk no longer names it. A
//! voter is only ever dropped from a settled configuration, so those that remain lack nothing.

use super::{ReplicaThread, Vacancy};
use crate::cold_start::ColdStart;
use crate::replica::Replica;
use crate::{Effect, Start};
use std::sync::Arc;
use std::time::Duration;
use tablestack_wire::PartitionId;
use tablestack_wire::cluster::ClusterMap;

impl ReplicaThread {
    /// Assigns a partition to this replica thread, with what the disk has of it. Every partition must be assigned to
    /// some replica thread, whether or not this store has a replica of it now.
    pub fn start(&mut self, now: Duration, partition: PartitionId, start: Start) {
        self.check_log(start.log.as_ref().and_then(|log| log.cluster));
        if self.is_superseded {
            return;
        }
        let cx = &mut self.cx;
        cx.now = now;
        if !cx.map.holds(cx.node, partition) {
            self.keep_if_revived(partition, start.log.map(|log| log.cold_start).unwrap_or_default());
            return self.vacate(partition);
        }
        self.replicas.insert(partition, Replica::start(cx, partition, start));
    }

    /// Takes a map that is durable on this store, if it is the newest.
    pub fn adopt(&mut self, now: Duration, map: Arc<ClusterMap>) {
        if map.version <= self.cx.map.version {
            return;
        }
        (self.cx.now, self.cx.map, self.gossip.adopted_at) = (now, map.clone(), now);
        self.cx.history = map.history();
        self.cx.note_silences();
        self.cx.clock.review(&map, self.cx.node, now);
        let clusters: Vec<_> = self.replicas.values().map(Replica::cluster).collect();
        clusters.into_iter().for_each(|cluster| self.check_log(cluster));
        self.cx.leaders.retain(|&partition, &mut leader| map.holds(leader, partition));
        let node = self.cx.node;
        let dropped = self.replicas.extract_if(.., |&id, _| !map.holds(node, id) || map.is_removed(node));
        for (partition, mut replica) in dropped.collect::<Vec<_>>() {
            tracing::info!(%partition, "dropping the replica");
            replica.step_down(&mut self.cx);
            self.cx.end_incarnation(partition);
            self.keep_if_revived(partition, replica.cold_start());
            self.vacate(partition);
        }
        for (partition, replica) in &mut self.replicas {
            replica.adopt(&mut self.cx, &map.partitions[partition]);
        }
        self.fill_vacancies();
    }

    /// Answers [`Effect::Discard`].
    pub fn discarded(&mut self, partition: PartitionId) {
        self.vacancies.entry(partition).and_modify(|vacancy| *vacancy = Vacancy::Empty);
        self.fill_vacancies();
    }

    /// The newest map that has been adopted.
    pub fn map(&self) -> &Arc<ClusterMap> {
        &self.cx.map
    }

    /// The store is about to stop: its replicas transfer their leaderships, and take no other.
    pub fn leave(&mut self) {
        self.cx.leaving = true;
    }

    /// Whether it has been told to leave, and has transferred every leadership that it can.
    pub fn has_left(&self) -> bool {
        self.cx.leaving && !self.replicas.values().any(|replica| replica.could_transfer_leadership(&self.cx))
    }

    /// A replica that has gone on from a backup may be the only copy of all that it has saved since.
    fn keep_if_revived(&mut self, partition: PartitionId, start: ColdStart) {
        let map = &self.cx.map;
        if start.is_revival(&map.partitions[&partition]) && !map.is_removed(self.cx.node) {
            self.cx.effects.push(Effect::SetAside(partition));
        }
    }

    /// Replaces a replica that has committed what an unsafe recovery or a restore has undone.
    pub(super) fn set_aside(&mut self, partition: PartitionId) {
        let Some(mut replica) = self.replicas.remove(&partition) else { return };
        tracing::warn!(%partition, "this replica has what an unsafe recovery or a restore has undone; setting it aside");
        replica.step_down(&mut self.cx);
        self.cx.end_incarnation(partition);
        self.cx.effects.push(Effect::SetAside(partition));
        self.vacate(partition);
    }

    /// Has the host delete a partition's files. A store that was removed keeps them: they may be the only copy of what
    /// was lost with it.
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
