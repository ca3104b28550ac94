//! What the replicas of a replica thread share: the store's id, the map, the time, and the effects for the host.

use crate::cadence::Cadence;
use crate::clock::Clock;
use crate::pace::Pace;
use crate::peer::{Route, Says, StreamNews};
use crate::read_back::ReadBacks;
use crate::{Config, ConnectionId, Effect, Heading, PeerMessage, Shortage};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tablestack_engine::{Application, Room};
use tablestack_wire::cluster::{ClusterMap, Health, History};
use tablestack_wire::frames::{Response, Tell};
use tablestack_wire::histogram::Histogram;
use tablestack_wire::planted::Bug;
use tablestack_wire::procedure::Answer;
use tablestack_wire::{Epoch, NodeId, PartitionId, Stamp};

pub(crate) struct Context {
    pub application: &'static Application,
    pub config: Config,
    pub node: NodeId,
    incarnation: u64,
    /// How often this incarnation of the store has ended an incarnation of its replica of each partition.
    drops: BTreeMap<PartitionId, u64>,
    /// The map that every partition's log begins from.
    pub bootstrap: Arc<ClusterMap>,
    /// The newest map that is durable here.
    pub map: Arc<ClusterMap>,
    /// That map's history. Until there is a map that has one, the logs say which bootstrap they are of.
    pub history: Option<History>,
    /// The stores that the map does not call up, and since when this thread has had such a map.
    silent_since: BTreeMap<NodeId, Duration>,
    /// Whether the store has had its [chance](crate::greeting) to hear of a newer map.
    pub has_greeted: bool,
    /// Whether some store has yet to answer this store's greeting.
    pub lacks_answers: bool,
    pub pace: Pace,
    pub cadence: Cadence,
    /// Whether the store is about to stop.
    pub leaving: bool,
    pub now: Duration,
    pub clock: Clock,
    /// Whether this poll is one that looks at timers.
    pub beat: bool,
    /// How many ticks have passed since the poll before.
    pub ticks: u8,
    /// How many more bytes of entries this poll may apply.
    pub may_apply: usize,
    /// The worst shortage, and the one of memory, which may be the same.
    pub shortage: Option<Shortage>,
    pub memory_shortage: Option<Shortage>,
    /// How long rows may go unused before they are evicted.
    pub evict_after: Duration,
    /// How much the store has [room](crate::room) to stage, if its memory has a limit.
    pub room: Option<Room>,
    /// How many replicas the store had when that last changed.
    pub replicas_held: usize,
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
    pub read_backs: ReadBacks,
    pub effects: Vec<Effect>,
}

/// A request that is owed an answer: its connection, and its id there.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Asker {
    pub connection: ConnectionId,
    pub id: u64,
}

impl Context {
    pub fn new(
        application: &'static Application,
        config: Config,
        node: NodeId,
        incarnation: u64,
        bootstrap: Arc<ClusterMap>,
    ) -> Context {
        Context {
            application,
            config,
            node,
            incarnation,
            drops: BTreeMap::new(),
            map: bootstrap.clone(),
            history: bootstrap.history(),
            bootstrap,
            silent_since: BTreeMap::new(),
            has_greeted: Bug::SkipGreeting.is_planted(),
            lacks_answers: false,
            pace: Pace::default(),
            cadence: Cadence::default(),
            leaving: false,
            commit_times: Histogram::default(),
            now: Duration::ZERO,
            clock: Clock::default(),
            beat: false,
            ticks: 0,
            may_apply: 0,
            shortage: None,
            memory_shortage: None,
            evict_after: Duration::MAX,
            room: None,
            replicas_held: 0,
            last_write: 0,
            written: 0,
            leaders: BTreeMap::new(),
            released: BTreeSet::new(),
            divergences: 0,
            read_backs: ReadBacks::default(),
            effects: Vec::new(),
        }
    }

    /// The map has just changed.
    pub fn note_silences(&mut self) {
        let silent = self.map.stores.iter().filter(|(_, store)| store.health != Health::Up);
        let since = |(&node, _)| (node, self.silent_since.get(&node).copied().unwrap_or(self.now));
        self.silent_since = silent.map(since).collect();
    }

    /// For how long the map partition has not heard a store, as far as the maps have shown.
    pub fn silence_in_map(&self, node: NodeId) -> Duration {
        self.silent_since.get(&node).map_or(Duration::ZERO, |&at| self.config.silent_after + self.since(at))
    }

    /// The replica's incarnation. It differs for every start, also when one process drops a replica and gets it again.
    pub fn incarnation(&self, partition: PartitionId) -> u64 {
        self.incarnation.wrapping_add(self.drops.get(&partition).copied().unwrap_or(0) << 32)
    }

    pub fn end_incarnation(&mut self, partition: PartitionId) {
        *self.drops.entry(partition).or_default() += 1;
    }

    pub fn stamp(&self) -> Stamp {
        self.clock.stamp(self.now)
    }

    pub fn hear(&mut self, stamp: Stamp) {
        self.clock.hear(stamp, self.now);
    }

    /// Whether the store has used most of its memory limit.
    pub fn is_memory_tight(&self) -> bool {
        self.room.is_some_and(|room| room.now / 2 < room.assured)
    }

    /// Whether about three quarters of the memory limit are in use, though all saved rows are being evicted.
    pub fn is_memory_nearly_full(&self) -> bool {
        self.evict_after.is_zero() && self.room.is_some_and(|room| room.now / 3 < room.assured / 2)
    }

    /// All the store's replicas together keep no more entries in memory than one large transaction is assured of.
    pub fn tail_bytes(&self) -> usize {
        let share = self.room.map_or(u64::MAX, |room| room.assured / self.replicas_held.max(1) as u64);
        share.min(self.config.tail_bytes as u64) as usize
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
        Heading {
            from: self.node,
            partition,
            clock: self.clock.read(self.node, self.now),
            incarnation: self.incarnation(partition),
            map_version: self.map.version,
            history: self.history,
        }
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

    /// Asks other stores to send their clocks to the replica thread that runs `asker`.
    pub fn ask_for_clocks(&mut self, asker: PartitionId) {
        for partition in self.clock.take_turn_to_ask(&self.map, self.now).into_iter().flatten() {
            for to in self.replicas(partition).to_vec() {
                self.send(to, partition, Says::ClockRequest { asker });
            }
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
