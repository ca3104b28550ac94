//! What the replicas of a shard share: who they are, the time, and the way out.

use crate::peer::Says;
use crate::{Config, ConnectionId, Effect, PeerMessage, Shortage};
use std::collections::BTreeMap;
use std::time::Duration;
use tablestack_protocol::cluster::ClusterMap;
use tablestack_protocol::procedures::Answer;
use tablestack_protocol::wire::{Response, Tell};
use tablestack_protocol::{Clock, NodeId, PartitionId, Stamp};

pub(crate) struct Context {
    pub config: Config,
    pub node: NodeId,
    pub life: u64,
    pub map: ClusterMap,
    pub now: Duration,
    pub clock: Clock,
    /// Whether this poll is one that looks at timers, and one that logs ticks.
    pub beat: bool,
    pub tick: bool,
    pub shortage: Option<Shortage>,
    /// The numbers of the last write that was asked for, and of the last that is durable.
    pub last_write: u64,
    pub written: u64,
    /// Who is thought to lead each partition, where that has been learnt from using it.
    pub leaders: BTreeMap<PartitionId, NodeId>,
    pub effects: Vec<Effect>,
}

/// A request that is owed an answer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Asker {
    pub connection: ConnectionId,
    pub id: u64,
}

impl Context {
    pub fn stamp(&self) -> Stamp {
        self.clock.stamp(self.now)
    }

    pub fn hear(&mut self, stamp: Stamp) {
        self.clock.hear(stamp, self.now);
    }

    pub fn since(&self, then: Duration) -> Duration {
        self.now.saturating_sub(then)
    }

    pub fn tell(&mut self, to: ConnectionId, tell: Tell) {
        self.effects.push(Effect::Respond { to, response: Response { stamp: self.stamp(), tell } });
    }

    pub fn answer(&mut self, asker: Asker, answer: Answer) {
        self.tell(asker.connection, Tell::Answer { id: asker.id, answer });
    }

    pub fn send(&mut self, to: NodeId, partition: PartitionId, says: Says) {
        let message = PeerMessage { from: self.node, partition, stamp: self.stamp(), life: self.life, says };
        self.effects.push(Effect::Send { to, message });
    }

    /// A partition's replicas, the preferred leader first.
    pub fn replicas(&self, partition: PartitionId) -> &[NodeId] {
        self.map.partitions.get(&partition).map_or(&[], |partition| &partition.replicas)
    }

    pub fn likely_leader(&self, partition: PartitionId) -> Option<NodeId> {
        self.leaders.get(&partition).or(self.replicas(partition).first()).copied()
    }

    /// `node` has not acted as the partition's leader. Unless there is other news, try the next replica.
    pub fn doubt_leader(&mut self, partition: PartitionId, node: NodeId) {
        if self.likely_leader(partition) == Some(node) {
            let replicas = self.replicas(partition);
            let next = replicas.iter().skip_while(|&&replica| replica != node).nth(1);
            if let Some(&next) = next.or(replicas.first()) {
                self.leaders.insert(partition, next);
            }
        }
    }
}
