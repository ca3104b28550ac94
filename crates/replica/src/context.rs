//! What the replicas of a shard share: who they are, the time, and the way out.

use crate::pace::Pace;
use crate::peer::{Route, Says, StreamNews};
use crate::{Config, ConnectionId, Effect, Heading, PeerMessage, Shortage};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tablestack_protocol::cluster::ClusterMap;
use tablestack_protocol::jobs::Histogram;
use tablestack_protocol::procedures::Answer;
use tablestack_protocol::wire::{Response, Tell};
use tablestack_protocol::{Clock, Epoch, NodeId, PartitionId, Stamp};

pub(crate) struct Context {
    pub config: Config,
    pub node: NodeId,
    life: u64,
    /// How often this life of the store has dropped its replica of each partition.
    drops: BTreeMap<PartitionId, u64>,
    /// The map that every partition's log begins from.
    pub founding: Arc<ClusterMap>,
    /// The newest map that is durable here.
    pub map: Arc<ClusterMap>,
    pub pace: Pace,
    /// Whether the store is about to stop.
    pub leaving: bool,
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
    /// The latest epochs whose queries have ended.
    pub released: BTreeSet<Epoch>,
    /// How long the entries that its leaders logged took until they were applied.
    pub commit_times: Histogram,
    /// How often a replica has found that its tables differ from its leader's.
    pub divergences: u64,
    pub effects: Vec<Effect>,
}

/// A request that is owed an answer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Asker {
    pub connection: ConnectionId,
    pub id: u64,
}

impl Context {
    pub fn new(config: Config, node: NodeId, life: u64, founding: Arc<ClusterMap>) -> Context {
        Context {
            config,
            node,
            life,
            drops: BTreeMap::new(),
            map: founding.clone(),
            founding,
            pace: Pace::default(),
            leaving: false,
            commit_times: Histogram::default(),
            now: Duration::ZERO,
            clock: Clock::default(),
            beat: false,
            tick: false,
            shortage: None,
            last_write: 0,
            written: 0,
            leaders: BTreeMap::new(),
            released: BTreeSet::new(),
            divergences: 0,
            effects: Vec::new(),
        }
    }

    /// Tells this start of a replica from all others, also from one that the same process dropped.
    pub fn life(&self, partition: PartitionId) -> u64 {
        self.life.wrapping_add(self.drops.get(&partition).copied().unwrap_or(0))
    }

    pub fn end_life(&mut self, partition: PartitionId) {
        *self.drops.entry(partition).or_default() += 1;
    }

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
        self.effects
            .push(Effect::Send { to, message: PeerMessage { heading: self.heading(partition), says } });
    }

    pub fn heading(&self, partition: PartitionId) -> Heading {
        let (from, stamp, life, map_version) =
            (self.node, self.stamp(), self.life(partition), self.map.version);
        Heading { from, partition, stamp, life, map_version }
    }

    pub fn send_along(&mut self, route: Route, partition: PartitionId, news: StreamNews) {
        match route.via {
            None => self.send(route.node, partition, Says::Stream { origin: None, news }),
            Some(via) => self.send(via, partition, Says::PassOn { to: route.node, news }),
        }
    }

    /// Tells all replicas of the map partition, so that nobody need know which of them leads.
    pub fn send_to_map(&mut self, says: Says) {
        for to in self.replicas(PartitionId::MAP).to_vec() {
            self.send(to, PartitionId::MAP, says.clone());
        }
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
