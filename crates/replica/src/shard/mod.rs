//! The replicas that one thread runs.

mod tenancy;

use crate::context::{Asker, Context};
use crate::gossip::Gossip;
use crate::leader::Leader;
use crate::peer::Says;
use crate::repeats::Repeats;
use crate::replica::Replica;
use crate::{
    Checkpoint, Config, ConnectionId, Effect, Entry, Heading, Kernel, LogRead, PeerMessage, Shortage,
};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tablestack_protocol::cluster::{ClusterMap, ReplicaStatus};
use tablestack_protocol::jobs::Histogram;
use tablestack_protocol::wire::{Ask, Request};
use tablestack_protocol::{Epoch, NodeId, PartitionId, Refusal, Stamp, Time, limits};
use tenancy::Vacancy;

/// An image whose release has been forgotten expires all the same.
const RELEASES_REMEMBERED: usize = 256;

/// Every `now` is a reading of one monotonic clock, from any origin.
pub struct Shard {
    cx: Context,
    replicas: BTreeMap<PartitionId, Replica>,
    /// Its partitions of which this store has no replica.
    vacancies: BTreeMap<PartitionId, Vacancy>,
    gossip: Gossip,
    repeats: Repeats,
    next_beat: Duration,
    /// All the shard's leaders log their ticks together, so that they share a write.
    next_tick: Duration,
}

impl Shard {
    /// `life` must be drawn at random at every start of the store. A store that has kept a later map
    /// than the `founding` one must have it [adopted](Shard::adopt) before any partition starts.
    pub fn new(config: Config, node: NodeId, life: u64, founding: ClusterMap) -> Shard {
        Shard {
            cx: Context::new(config, node, life, Arc::new(founding)),
            replicas: BTreeMap::new(),
            vacancies: BTreeMap::new(),
            gossip: Gossip::default(),
            repeats: Repeats::default(),
            next_beat: Duration::ZERO,
            next_tick: Duration::ZERO,
        }
    }

    /// Moves the cluster's clock forward. The host tells it the wall clock when it starts.
    pub fn hear(&mut self, now: Duration, stamp: Stamp) {
        self.cx.now = now;
        self.cx.hear(stamp);
    }

    /// The stamp for a response that the host makes itself.
    pub fn stamp(&self, now: Duration) -> Stamp {
        self.cx.clock.stamp(now)
    }

    /// Takes a call or a read. `Fetch` and `Status` are for the host to answer.
    pub fn request(&mut self, now: Duration, from: ConnectionId, request: Request) {
        self.hear(now, request.stamp);
        let asker = Asker { connection: from, id: request.id };
        let taken = match request.ask {
            // Exchanges are far the most calls, and a worker concludes nothing from one being refused.
            Ask::Call { orders_for: None, .. } if !self.repeats.is_new(from, request.id) => return,
            Ask::Call { partition, class, orders_for, invocation, attachment } => {
                self.leader(partition).and_then(|(cx, leader)| {
                    leader.take_call(
                        cx,
                        asker,
                        class,
                        orders_for.map(|claim| claim.grant),
                        &invocation,
                        attachment,
                    )
                })
            }
            Ask::Read { partition, read, wait_ms } => {
                self.leader(partition).and_then(|(cx, leader)| leader.reads.take(cx, asker, read, wait_ms))
            }
            Ask::Impose(map) => self.cx.map.check_successor(&map).map(|()| {
                self.gossip.offer(&mut self.cx, &Arc::new(*map));
                self.cx.answer(asker, Ok(Default::default()));
            }),
            Ask::Fetch { .. } | Ask::Status { .. } => {
                Err(Refusal::malformed("it is not for a partition's leader"))
            }
        };
        if let Err(refusal) = taken {
            self.cx.answer(asker, Err(refusal));
        }
    }

    pub fn connection_closed(&mut self, connection: ConnectionId) {
        self.repeats.forget(connection);
        for leader in self.replicas.values_mut().filter_map(|replica| replica.leader.as_mut()) {
            leader.connection_closed(connection);
        }
    }

    /// Takes a message from an authenticated store.
    pub fn receive(&mut self, now: Duration, message: PeerMessage) {
        let Heading { from, partition, stamp, map_version, .. } = message.heading;
        self.hear(now, stamp);
        let cx = &mut self.cx;
        self.gossip.compare(cx, from, map_version);
        match &message.says {
            _ if cx.map.is_removed(from) => {}
            Says::Map(map) => self.gossip.offer(cx, map),
            Says::RollCall(news) => {
                self.gossip.roll_called_at = now;
                news.iter().for_each(|map| self.gossip.offer(cx, map));
            }
            &Says::Ping(sent_at) => cx.send(from, partition, Says::Echo(sent_at)),
            &Says::Echo(sent_at) => {
                cx.pace.hear_echo(now, from, sent_at);
                if let Some(leader) = self.replicas.get_mut(&partition).and_then(|it| it.leader.as_mut()) {
                    leader.senders.peer_found(from);
                }
            }
            Says::PassOn { to, news } if cx.map.stores.contains_key(to) => {
                cx.send(*to, partition, Says::Stream { origin: Some(from), news: news.clone() });
            }
            Says::Stream { origin: Some(origin), .. } if cx.map.is_removed(*origin) => {}
            _ => {
                if let Some(replica) = self.replicas.get_mut(&partition) {
                    replica.receive(cx, message);
                }
            }
        }
    }

    /// The connection with a store has closed, so it may have died. This only hastens elections.
    pub fn peer_lost(&mut self, peer: NodeId) {
        self.replicas.values_mut().for_each(|replica| replica.peer_lost(&self.cx, peer));
    }

    /// All writes up to this number are durable.
    pub fn written(&mut self, number: u64) {
        self.cx.written = self.cx.written.max(number);
    }

    /// Answers [`Effect::ReadLog`], with no entries if they have been deleted since.
    pub fn log_read(&mut self, read: LogRead, entries: Vec<Entry>) {
        if let Some(replica) = self.replicas.get_mut(&read.partition) {
            replica.log_read(&read, entries);
        }
    }

    /// Answers [`Effect::Checkpoint`].
    pub fn checkpoint_written(&mut self, partition: PartitionId) {
        if let Some(replica) = self.replicas.get_mut(&partition) {
            replica.checkpoint_written(&mut self.cx);
        }
    }

    /// The host would like to delete this partition's oldest entries, which hold up its whole log.
    pub fn hasten_checkpoint(&mut self, partition: PartitionId) {
        if let Some(replica) = self.replicas.get_mut(&partition) {
            replica.hasten_checkpoint();
        }
    }

    /// Answers [`Effect::SendCheckpoint`], whether or not it arrived.
    pub fn checkpoint_sent(&mut self, partition: PartitionId, to: NodeId) {
        if let Some(replica) = self.replicas.get_mut(&partition) {
            replica.checkpoint_sent(&self.cx, to);
        }
    }

    /// Answers [`Effect::SendPatch`], with whether a patch was made.
    pub fn patch_sent(&mut self, partition: PartitionId, made: bool) {
        if let Ok((cx, leader)) = self.leader(partition) {
            leader.patches.sent(cx, made);
        }
    }

    /// Takes another store's checkpoint, whose extents are on the tape here, synced or not. If the
    /// replica still wants it, it comes back in an [`Effect::Checkpoint`].
    pub fn checkpoint_received(&mut self, checkpoint: Checkpoint) {
        if let Some(replica) = self.replicas.get_mut(&checkpoint.mark.partition) {
            replica.checkpoint_received(checkpoint);
        }
    }

    /// While this store is short of memory or disk, its partitions refuse `Growth` calls, whoever leads.
    pub fn set_shortage(&mut self, shortage: Option<Shortage>) {
        self.cx.shortage = shortage;
    }

    /// The host cannot read some of this partition's entries, so a checkpoint must take their place.
    pub fn log_damaged(&mut self, partition: PartitionId) {
        if let Some(replica) = self.replicas.get_mut(&partition) {
            replica.log_damaged();
        }
    }

    /// Asks for a partition's frozen image of an epoch that has been opened, and keeps it alive. The
    /// answer is an [`Effect::Image`] with this `token`.
    pub fn want_image(&mut self, now: Duration, partition: PartitionId, epoch: Epoch, token: u64) {
        self.hear(now, Stamp { epoch, ..Stamp::default() });
        if let Err(refusal) =
            self.leader(partition).and_then(|(cx, leader)| leader.images.want(cx, epoch, token))
        {
            self.cx.effects.push(Effect::Image { token, image: Err(refusal) });
        }
    }

    /// Says that nobody will ask for an image of this epoch again, so that writes need not copy pages for
    /// it. A partition that has yet to hear of the epoch then freezes nothing.
    pub fn release_images(&mut self, epoch: Epoch) {
        self.cx.released.insert(epoch);
        if self.cx.released.len() > RELEASES_REMEMBERED {
            self.cx.released.pop_first();
        }
    }

    /// Acts on the inputs since the last poll, and on the time.
    pub fn poll(&mut self, now: Duration, effects: &mut Vec<Effect>) {
        let cx = &mut self.cx;
        cx.now = now;
        // Both are counted from now, so that time lost in a pause is never made up.
        cx.beat = now >= self.next_beat;
        cx.tick = cx.beat && now >= self.next_tick;
        if cx.beat {
            self.next_beat = now + cx.config.beat;
            cx.pace.review(now);
        }
        if cx.tick {
            self.next_tick = now + limits::TICK;
        }
        self.replicas.values_mut().for_each(|replica| replica.poll(cx));
        cx.pace.watch_disk(now, cx.last_write, cx.written, cx.config.beat);
        self.keep_in_touch();
        effects.append(&mut self.cx.effects);
    }

    fn keep_in_touch(&mut self) {
        let cx = &mut self.cx;
        let map_replica = self.replicas.get(&PartitionId::MAP);
        if let Some(replica) = map_replica {
            self.gossip.offer(cx, replica.kernel.shared_map());
        }
        if cx.beat && (map_replica.is_some() || self.vacancies.contains_key(&PartitionId::MAP)) {
            self.gossip.show_life(cx);
        }
    }

    /// When to poll if no input comes first. It may have passed already.
    pub fn next_poll(&self) -> Duration {
        if self.replicas.values().any(Replica::can_apply) { self.cx.now } else { self.next_beat }
    }

    /// The cluster's time, as of the last input or poll.
    pub fn time(&self) -> Time {
        self.cx.stamp().time
    }

    pub fn commit_times(&self) -> &Histogram {
        &self.cx.commit_times
    }

    /// How often a patch has shown that a replica's tables differ from its leader's. Only a bug does that.
    pub fn divergences(&self) -> u64 {
        self.cx.divergences
    }

    pub fn status(&self) -> Vec<ReplicaStatus> {
        self.replicas.values().map(Replica::status).collect()
    }

    /// A replica's tables as they are now, which may be stale, and the last entry applied to them.
    pub fn kernel(&self, partition: PartitionId) -> Option<(u64, &Kernel)> {
        self.replicas.get(&partition).map(|replica| (replica.applied(), &replica.kernel))
    }

    fn leader(&mut self, partition: PartitionId) -> Result<(&mut Context, &mut Leader), Refusal> {
        let Some(replica) = self.replicas.get_mut(&partition) else {
            return Err(match self.cx.likely_leader(partition) {
                None => Refusal::malformed(format!("there is no partition {partition}")),
                leader => Refusal::NotLeader { leader },
            });
        };
        let refusal = replica.not_leader();
        Ok((&mut self.cx, replica.leader.as_mut().ok_or(refusal)?))
    }
}
