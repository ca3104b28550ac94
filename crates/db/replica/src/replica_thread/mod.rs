//! The replicas that one thread runs.

mod history;
mod restores;
mod tenancy;

use crate::bootstrap::Census;
use crate::context::{Asker, Context};
use crate::gossip::Gossip;
use crate::greeting::Greeting;
use crate::leader::{ClientCall, Leader};
use crate::peer::{BlobResponse, Says};
use crate::repeats::Repeats;
use crate::replica::Replica;
use crate::ticker::Ticker;
use crate::{
    Checkpoint, Config, ConnectionId, Cpu, Effect, Entry, Heading, LogRead, PeerMessage, Shortage, Weighed,
};
use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;
use tablestack_engine::{Application, Database, Room};
use tablestack_wire::cluster::{Alert, ClusterMap, ReplicaStatus};
use tablestack_wire::content::Content;
use tablestack_wire::frames::Ask;
use tablestack_wire::histogram::Histogram;
use tablestack_wire::{Epoch, Misuse, NodeId, PartitionId, Refusal, Stamp, Time};

/// A snapshot whose release has been forgotten expires all the same.
const RELEASES_REMEMBERED: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Vacancy {
    /// The host is deleting what the last replica left.
    Discarding,
    Empty,
}

/// Every `now` is a reading of one monotonic clock, from any origin.
pub struct ReplicaThread {
    cx: Context,
    replicas: BTreeMap<PartitionId, Replica>,
    /// This thread's partitions of which the store has no replica.
    vacancies: BTreeMap<PartitionId, Vacancy>,
    gossip: Gossip,
    greeting: Option<Greeting>,
    census: Census,
    repeats: Repeats,
    doubts: restores::Doubts,
    next_beat: Duration,
    /// All the replica thread's leaders log their ticks together, so that they share a write.
    ticker: Ticker,
    /// The partition that last used up what a poll may apply. It comes last in the next polls.
    applied_last: PartitionId,
    /// Whether the last poll applied all that it might.
    was_long: bool,
    /// It has found that its folder is of another history than the cluster, and runs no replica any more.
    is_superseded: bool,
    any_disk_hangs: bool,
}

impl ReplicaThread {
    /// `incarnation` must be drawn at random at every start of the store. A store that has kept a later map
    /// than the `bootstrap` one must have it [adopted](ReplicaThread::adopt) before any partition starts.
    pub fn new(
        application: &'static Application,
        config: Config,
        node: NodeId,
        incarnation: u64,
        bootstrap: ClusterMap,
    ) -> ReplicaThread {
        ReplicaThread {
            cx: Context::new(application, config, node, incarnation, Arc::new(bootstrap)),
            replicas: BTreeMap::new(),
            vacancies: BTreeMap::new(),
            gossip: Gossip::default(),
            greeting: None,
            census: Census::default(),
            repeats: Repeats::default(),
            doubts: restores::Doubts::default(),
            next_beat: Duration::ZERO,
            ticker: Ticker::default(),
            applied_last: PartitionId::MAP,
            was_long: false,
            is_superseded: false,
            any_disk_hangs: false,
        }
    }

    /// The host calls this once with the wall clock, after it has had its latest map adopted.
    pub fn start_clock(&mut self, now: Duration, wall: Time) {
        self.cx.now = now;
        self.cx.clock.start(&self.cx.map, self.cx.node, wall, now);
    }

    /// The host calls this now and then, because a wall clock can be set while the store runs.
    pub fn set_wall_clock(&mut self, now: Duration, wall: Time) {
        self.cx.clock.on_wall_clock(&self.cx.map, self.cx.node, self.cx.node, wall, now);
    }

    /// The stamp for a response that the host makes itself.
    pub fn stamp(&self, now: Duration) -> Stamp {
        self.cx.clock.stamp(now)
    }

    /// Takes a call or a read. `Fetch` and `Status` are for the host to answer.
    pub fn request(&mut self, now: Duration, from: ConnectionId, weighed: Weighed) {
        self.cx.now = now;
        self.take_or_hold(from, weighed);
    }

    fn take_request(&mut self, from: ConnectionId, weighed: Weighed) {
        let Weighed { request, cost, reservation } = weighed;
        let asker = Asker { connection: from, id: request.id };
        let taken = match request.ask {
            // Subscribers' calls are not checked for repeats. They are by far the most calls, and a subscriber may
            // conclude nothing from one being refused.
            Ask::Call { proof, .. } if proof.is_empty() && !self.repeats.is_new(from, request.id) => return,
            Ask::Call { partition, can_wait, invocation, blob, .. } => cost.and_then(|cost| {
                let call = ClientCall { asker, cost, reservation, can_wait, invocation, blob };
                self.take_call(partition, request.stamp, call)
            }),
            Ask::Read { partition, read, wait_ms } => cost
                .and_then(|_| self.leader_for(partition, from))
                .and_then(|(cx, leader)| leader.reads.take(cx, asker, &read, wait_ms, reservation)),
            Ask::Confirm { partition } => self.leader(partition).map(|(cx, leader)| {
                leader.confirmed.insert(from);
                cx.answer(asker, Ok(Default::default()));
            }),
            Ask::Fetch { .. } | Ask::Status { .. } | Ask::Put { .. } | Ask::Get { .. } | Ask::Show(_) => {
                Err(Misuse::NotForLeader.into())
            }
        };
        if let Err(refusal) = taken {
            self.cx.answer(asker, Err(refusal));
        }
    }

    fn take_call(&mut self, partition: PartitionId, after: Stamp, call: ClientCall) -> Result<(), Refusal> {
        let database = self.database(partition).map(|(_, database)| database);
        let is_early =
            call.cost.prerequisite.zip(database).is_some_and(|(mark, database)| !database.has_reached(mark));
        let (cx, leader) = self.leader_for(partition, call.asker.connection)?;
        cx.clock.require_reached(after, cx.now).inspect_err(|_| cx.ask_for_clocks(partition))?;
        // If the caller is honest, the partition message that it waits for is on the way.
        if is_early { Err(Refusal::Busy) } else { leader.take_call(cx, call) }
    }

    pub fn connection_closed(&mut self, connection: ConnectionId) {
        self.repeats.forget(connection);
        self.doubts.connection_closed(connection);
        for leader in self.replicas.values_mut().filter_map(|replica| replica.leader.as_mut()) {
            leader.connection_closed(connection);
        }
    }

    /// Takes a message from an authenticated store.
    pub fn receive(&mut self, now: Duration, message: PeerMessage) {
        let Heading { from, partition, clock, map_version, history, .. } = message.heading;
        self.cx.now = now;
        if self.is_superseded || self.turns_away(&message) {
            return;
        }
        let cx = &mut self.cx;
        cx.clock.on_reading(&cx.map, cx.node, from, clock, now);
        self.gossip.compare(cx, &message.heading);
        self.greeting.iter_mut().for_each(|greeting| greeting.hear(cx, from, map_version));
        match &message.says {
            _ if cx.map.is_removed(from) => {}
            Says::Map(map) => self.gossip.offer(cx, map),
            Says::RollCall(news) => {
                self.gossip.roll_called_at = now;
                news.iter().for_each(|map| self.gossip.offer(cx, map));
                if !self.any_disk_hangs {
                    let store = cx.bootstrap.stores.get(&cx.node).or(cx.map.stores.get(&cx.node));
                    let address = store.map(|store| store.address.clone());
                    cx.send(from, PartitionId::MAP, Says::Present(address));
                }
            }
            // One of the two stores has yet to take the other's map, and only that shows that they have one history.
            _ if history.zip(cx.history).is_some_and(|(theirs, ours)| theirs != ours) => {}
            &Says::New { to_incarnation, of, folder } if to_incarnation == cx.incarnation(partition) => {
                self.census.hear(from, of, folder);
            }
            &Says::Ping(sent_at) => cx.send(from, partition, Says::Echo(sent_at)),
            &Says::Echo(sent_at) => {
                cx.pace.on_echo(now, from, sent_at);
                if let Some(leader) = self.replicas.get_mut(&partition).and_then(|it| it.leader.as_mut()) {
                    leader.senders.peer_found(from);
                }
            }
            &Says::ClockRequest { asker } => cx.send(from, asker, Says::ClockResponse),
            Says::ClockResponse => {}
            Says::Revived => self.hear_alarm(),
            Says::BlobRequest(request) => {
                let leader = self.replicas.get(&partition).and_then(|it| it.leader.as_ref());
                let recall = |&extent| leader?.recall(&Content::Small { partition, extent });
                let blobs = request.extents.iter().map(recall).collect();
                cx.send(
                    from,
                    request.asker,
                    Says::BlobResponse(BlobResponse { number: request.number, blobs }),
                );
            }
            Says::BlobResponse(response) => {
                if let Some(leader) = self.replicas.get_mut(&partition).and_then(|it| it.leader.as_mut()) {
                    leader.take_blobs(response.clone());
                }
            }
            Says::PassOn { to, news } if cx.map.stores.contains_key(to) => {
                cx.send(*to, partition, Says::Stream { origin: Some(from), news: news.clone() });
            }
            Says::Stream { origin: Some(origin), .. } if cx.map.is_removed(*origin) => {}
            says => match self.replicas.get_mut(&partition) {
                Some(replica) if replica.is_undone_by(says) => self.set_aside(partition),
                Some(replica) => replica.receive(cx, message),
                None => {}
            },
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

    /// Answers [`Effect::ReadBack`].
    pub fn has_read_back(&mut self, partition: PartitionId, configuration: u64) {
        self.cx.read_backs.end(partition, configuration);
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

    /// Answers [`Effect::SendDelta`], with whether a delta was made.
    pub fn delta_sent(&mut self, partition: PartitionId, made: bool) {
        if let Some(leader) = self.replicas.get_mut(&partition).and_then(|it| it.leader.as_mut()) {
            leader.deltas.sent(&self.cx, made);
        }
    }

    /// Takes another store's checkpoint, whose extents are on the blob log here, synced or not. If the
    /// replica still wants it, it comes back in an [`Effect::Checkpoint`].
    pub fn checkpoint_received(&mut self, checkpoint: Checkpoint) {
        if let Some(replica) = self.replicas.get_mut(&checkpoint.mark.partition) {
            replica.checkpoint_received(checkpoint);
        }
    }

    /// While this store is short of memory or disk, its partitions refuse `Growth` calls, whoever leads.
    pub fn set_shortage(&mut self, shortages: impl IntoIterator<Item = Shortage, IntoIter: Clone>) {
        let mut shortages = shortages.into_iter();
        self.cx.shortage = shortages.clone().max();
        self.cx.memory_shortage = shortages.find(|it| !it.is_of_disk());
    }

    /// Has rows evicted once they have gone unused for so long, and a checkpoint has them.
    pub fn set_evict_after(&mut self, unused_for: Duration) {
        self.cx.evict_after = unused_for;
    }

    /// About how much memory is in rows that could be evicted.
    pub fn evictable_bytes(&self) -> u64 {
        self.replicas.values().map(|replica| replica.evictable_bytes() as u64).sum()
    }

    /// No replica of these partitions will be moved here, and such a move that is under way is given up. Only the replica
    /// thread of the map partition need be told.
    pub fn set_declined(&mut self, partitions: BTreeSet<PartitionId>) {
        self.gossip.declined = partitions;
    }

    /// Says how much one large transaction may stage on this store.
    pub fn set_room(&mut self, room: Room) {
        self.cx.room = Some(room);
        self.cx.replicas_held = self.cx.map.held_by(self.cx.node).count();
    }

    /// A store that is starved gives its leaderships to stores that are far less crowded.
    pub fn set_cpu(&mut self, cpu: Cpu) {
        self.cx.pace.cpu = cpu;
    }

    /// Whether this thread has waited so long for a write that the store is of no use.
    pub fn disk_hangs(&self) -> bool {
        self.cx.pace.awaited_disk(self.cx.now) >= self.cx.config.hung_after
    }

    /// Tells the thread of the map partition whether that is so of any of the store's threads.
    pub fn set_disk_hangs(&mut self, hangs: bool) {
        self.any_disk_hangs = hangs;
    }

    /// The host cannot read some of this partition's entries, so a checkpoint must take their place.
    pub fn log_damaged(&mut self, partition: PartitionId) {
        if let Some(replica) = self.replicas.get_mut(&partition) {
            replica.log_damaged();
        }
    }

    /// Asks for a partition's frozen snapshot of an epoch that has been opened, and keeps it alive. The
    /// answer is an [`Effect::Snapshot`] with this `token`.
    pub fn want_snapshot(&mut self, now: Duration, partition: PartitionId, epoch: Epoch, token: u64) {
        self.cx.now = now;
        self.cx.hear(Stamp { epoch, ..Stamp::default() });
        let wanted = match self.awaits_map_partition(partition) {
            true => Err(Refusal::NotLeader { leader: None }),
            false => self.leader(partition).and_then(|(cx, leader)| leader.snapshots.want(cx, epoch, token)),
        };
        if let Err(refusal) = wanted {
            self.cx.effects.push(Effect::Snapshot { token, snapshot: Err(refusal) });
        }
    }

    /// Says that nobody will ask for a snapshot of this epoch again, so that writes need not copy pages for
    /// it. A partition that has yet to hear of the epoch then freezes nothing.
    pub fn release_snapshots(&mut self, epoch: Epoch) {
        self.cx.released.insert(epoch);
        if self.cx.released.len() > RELEASES_REMEMBERED {
            self.cx.released.pop_first();
        }
    }

    /// Acts on the inputs since the last poll, and on the time.
    pub fn poll(&mut self, now: Duration, effects: &mut Vec<Effect>) {
        let cx = &mut self.cx;
        cx.now = now;
        cx.cadence.advance(&cx.config, now, cx.clock.stamp(now).time);
        // Timers keep to the cadence, so that ticks, heartbeats and receipts go with the calls.
        cx.ticks = if cx.cadence.is_due() { self.ticker.advance(now) } else { 0 };
        cx.beat = cx.cadence.is_due() && now >= self.next_beat;
        if cx.beat {
            cx.pace.watch_beat(now, self.next_beat);
            // Beats that were lost in a pause are never made up. Each tick comes with a beat.
            self.next_beat = self.ticker.next.min(now + cx.config.beat);
            cx.pace.review(now);
            cx.clock.regulate(&cx.map, cx.node, now);
            if let Some(&asker) = self.replicas.keys().next() {
                for to in cx.clock.take_unheard(&cx.map, cx.node, now) {
                    cx.send(to, asker, Says::ClockRequest { asker });
                }
            }
            cx.cadence.review();
        }
        if cx.beat && (!cx.has_greeted || cx.lacks_answers) {
            self.greet();
        }
        self.release_held();
        self.poll_replicas();
        self.sound_alarm();
        let cx = &mut self.cx;
        cx.pace.watch_disk(now, cx.last_write, cx.written, cx.config.beat);
        self.keep_in_touch();
        effects.append(&mut self.cx.effects);
    }

    /// Nothing leaves the thread until a poll ends. So the partitions take turns to apply a few milliseconds' worth of
    /// entries, and the poll after a long one applies none: it only answers what has come in meanwhile.
    fn poll_replicas(&mut self) {
        let (cx, last) = (&mut self.cx, self.applied_last);
        cx.may_apply = if mem::take(&mut self.was_long) { 0 } else { cx.config.apply_bytes };
        for range in [(Bound::Excluded(last), Bound::Unbounded), (Bound::Unbounded, Bound::Included(last))] {
            for (&partition, replica) in self.replicas.range_mut(range) {
                let could_apply = cx.may_apply > 0;
                replica.poll(cx);
                if could_apply && cx.may_apply == 0 {
                    self.applied_last = partition;
                    self.was_long = true;
                }
            }
        }
    }

    fn greet(&mut self) {
        let cx = &mut self.cx;
        let Some(&partition) = self.replicas.keys().next() else { return };
        let may_end = !self.gossip.awaits_disk(cx);
        self.greeting.get_or_insert_with(|| Greeting::new(cx, partition)).poll(cx, may_end);
    }

    fn keep_in_touch(&mut self) {
        let cx = &mut self.cx;
        let map_replica = self.replicas.get(&PartitionId::MAP);
        if let Some(replica) = map_replica {
            self.gossip.offer(cx, replica.database.shared_map());
            if cx.beat {
                self.census.poll(cx);
            }
        }
        if cx.beat && (map_replica.is_some() || self.vacancies.contains_key(&PartitionId::MAP)) {
            self.gossip.send_heartbeat(cx);
        }
    }

    /// When to poll if no input comes first. It may have passed already.
    pub fn next_poll(&self) -> Duration {
        let has_work = self.replicas.values().any(|replica| replica.can_apply() || replica.is_packing());
        if has_work || self.can_release_held() {
            return self.cx.now;
        }
        self.cx.cadence.gathers_until().unwrap_or(self.next_beat)
    }

    /// Whether the calls and the batches that may gather would do so until the [next poll](Self::next_poll). The
    /// host then need not poll for them.
    pub fn is_gathering(&self) -> bool {
        self.cx.cadence.gathers_until().is_some()
    }

    /// The cluster's time, as of the last input or poll.
    pub fn time(&self) -> Time {
        self.cx.stamp().time
    }

    pub fn commit_times(&self) -> &Histogram {
        &self.cx.commit_times
    }

    /// How often a delta or the audit has shown that a replica's tables are wrong. Only a bug does that.
    pub fn divergences(&self) -> u64 {
        self.cx.divergences
    }

    pub fn status(&self) -> Vec<ReplicaStatus> {
        let skew = self.cx.clock.alert(&self.cx.map, self.cx.node, self.cx.now);
        let status = |replica: &Replica| {
            let mut status = replica.status();
            let is_alarmed = self.is_alarmed() && replica.leader.is_some();
            status.alerts.extend(is_alarmed.then(|| Alert::out_of_step(status.partition)));
            status.alerts.extend(skew.clone());
            status.behind.extend(replica.is_reading_back(&self.cx).then_some(self.cx.node));
            status
        };
        self.replicas.values().map(status).collect()
    }

    /// A replica's tables as they are now, which may be stale, and the last entry applied to them.
    pub fn database(&self, partition: PartitionId) -> Option<(u64, &Database)> {
        self.replicas.get(&partition).map(|replica| (replica.applied(), &replica.database))
    }

    /// The leader, if it may serve this connection.
    fn leader_for(
        &mut self,
        partition: PartitionId,
        connection: ConnectionId,
    ) -> Result<(&mut Context, &mut Leader), Refusal> {
        let is_unconfirmed =
            self.cx.lacks_answers && self.replicas.get(&partition).is_some_and(Replica::needed_recovering);
        let (cx, leader) = self.leader(partition)?;
        match is_unconfirmed || leader.followers.has_unconfirmed() {
            true if !leader.confirmed.contains(&connection) => Err(Refusal::Unconfirmed),
            _ => Ok((cx, leader)),
        }
    }

    fn leader(&mut self, partition: PartitionId) -> Result<(&mut Context, &mut Leader), Refusal> {
        let is_alarmed = self.is_alarmed();
        let Some(replica) = self.replicas.get_mut(&partition) else {
            return Err(match self.cx.likely_leader(partition) {
                None => Misuse::NoSuchPartition(partition).into(),
                leader => Refusal::NotLeader { leader },
            });
        };
        if replica.leader.is_some() && (is_alarmed || replica.database.streams.out_of_step) {
            return Err(Refusal::OutOfStep);
        }
        if replica.leader.is_some() && replica.is_repairing() {
            return Err(Refusal::Repairing);
        }
        let refusal = replica.not_leader();
        Ok((&mut self.cx, replica.leader.as_mut().ok_or(refusal)?))
    }
}
