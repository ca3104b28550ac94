//! What keeps a replica thread from serving a mixture of two times.
//!
//! Partitions find out by their streams that they are out of step. That takes a moment, for which requests are held. And
//! it takes leaders, which a partition with revived replicas may lack. So those replicas tell everybody themselves.

use super::ReplicaThread;
use crate::peer::Says;
use crate::replica::Replica;
use crate::{ConnectionId, Weighed};
use std::mem;
use std::time::Duration;
use tablestack_wire::PartitionId;
use tablestack_wire::frames::Ask;

#[derive(Default)]
pub(super) struct Doubts {
    /// Requests that wait for the map partition's word. They keep their reservations, which bound them.
    held: Vec<(PartitionId, ConnectionId, Weighed)>,
    next_alarm: Duration,
    alarmed_until: Duration,
}

impl Doubts {
    pub fn connection_closed(&mut self, connection: ConnectionId) {
        self.held.retain(|(_, from, _)| *from != connection);
    }
}

impl ReplicaThread {
    pub(super) fn awaits_map_partition(&self, partition: PartitionId) -> bool {
        self.replicas.get(&partition).is_some_and(|replica| replica.awaits_map_partition(&self.cx))
    }

    /// No request overtakes one that is held for its partition.
    pub(super) fn take_or_hold(&mut self, from: ConnectionId, weighed: Weighed) {
        let is_held = |partition| {
            self.awaits_map_partition(partition) || self.doubts.held.iter().any(|it| it.0 == partition)
        };
        match weighed.request.ask {
            Ask::Call { partition, .. } | Ask::Read { partition, .. } if is_held(partition) => {
                self.doubts.held.push((partition, from, weighed));
            }
            _ => self.take_request(from, weighed),
        }
    }

    pub(super) fn can_release_held(&self) -> bool {
        self.doubts.held.iter().any(|it| !self.awaits_map_partition(it.0))
    }

    pub(super) fn release_held(&mut self) {
        for (_, from, weighed) in mem::take(&mut self.doubts.held) {
            self.take_or_hold(from, weighed);
        }
    }

    pub(super) fn sound_alarm(&mut self) {
        let cx = &mut self.cx;
        if cx.now < self.doubts.next_alarm || !self.replicas.values().any(Replica::is_revived) {
            return;
        }
        self.doubts.next_alarm = cx.now + cx.config.roll_call;
        for (&partition, members) in &cx.map.clone().partitions {
            members.replicas.iter().for_each(|&node| cx.send(node, partition, Says::Revived));
        }
    }

    pub(super) fn hear_alarm(&mut self) {
        self.doubts.alarmed_until = self.cx.now + self.cx.config.silent_after;
    }

    /// Whether some replica of the cluster has lately said that it is revived.
    pub(super) fn is_alarmed(&self) -> bool {
        self.cx.now < self.doubts.alarmed_until
    }
}
