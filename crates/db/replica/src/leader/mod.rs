//! What only a leader does. A [`Leader`] lasts for one term, and holds nothing that must outlive it: the next leader
//! starts from the database's rows, and clients ask again.

mod blob_log;
mod calls;
mod configuration;
mod deltas;
mod enclosures;
mod followers;
mod leadership_transfer;
mod pipeline;
mod placement_controller;
mod pushes;
mod reads;
mod snapshots;
mod streams;

pub(crate) use deltas::Base;
pub(crate) use followers::APPENDS_IN_FLIGHT;

use crate::context::{Asker, Context};
use crate::entry::Body;
use crate::log::Raft;
use crate::peer::{Batches, BlobResponse, Readiness, Route};
use crate::toil::{self, Strain, Toil};
use crate::{ConnectionId, Entry, Reservation, ticker};
use bytes::Bytes;
use calls::{Caller, Queued, Queues};
use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;
use tablestack_engine::{Database, Header};
use tablestack_tables::Sample;
use tablestack_wire::cluster::ClusterMap;
use tablestack_wire::content::Content;
use tablestack_wire::cost::{Class, Cost};
use tablestack_wire::frames::Wait;
use tablestack_wire::membership::TendMap;
use tablestack_wire::procedure::Invocation;
use tablestack_wire::{Epoch, NodeId, PartitionId, Refusal, limits};

/// A tick does not wait for its turn, or timeouts would last longer on a busy partition. Nor does a query's epoch. They
/// may go this far beyond [`Config::entries_in_flight`](crate::Config).
const TICKS_IN_FLIGHT: u64 = 8;
/// A leader that has waited this long for a commit does not make up the ticks of its pauses.
const STUCK: Duration = Duration::from_millis(2_500);
/// How many ticks share an entry at rest. Calls that are in no hurry wait for it, and must not seem
/// overdue; and only a write shows that a disk has become slow.
const TICKS_AT_REST: u8 = 2;

/// A call that a client has sent, and that is within all limits.
pub(crate) struct ClientCall {
    pub asker: Asker,
    pub cost: Cost,
    pub reservation: Reservation,
    pub can_wait: Wait,
    pub invocation: Invocation,
    pub blob: Bytes,
}

pub(crate) struct Leader {
    pub term: u64,
    /// The entry that opened the term. Once that is applied, the database has all that came before.
    first_index: u64,
    pub elected_at: Duration,
    /// The ticks that have passed since the last entry. The next entry counts them.
    ticks: u8,
    /// All the ticks that this leader has counted.
    ticks_led: u64,
    interregnum: u8,
    quiesced_until: Duration,
    partition: PartitionId,
    queues: Queues,
    pipeline: pipeline::Pipeline,
    strain: Strain,
    /// The epoch of the last entry that it has logged.
    logged_epoch: Epoch,
    blob_log: blob_log::BlobLog,
    routes: pushes::Routes,
    receipts: streams::Receipts,
    leadership_transfer: leadership_transfer::LeadershipTransfer,
    configuration: configuration::Configuration,
    /// The placement controller has work only on the map partition.
    pub placement_controller: placement_controller::PlacementController,
    pub senders: streams::Senders,
    pub followers: followers::Followers,
    pub reads: reads::Reads,
    pub snapshots: snapshots::Snapshots,
    pub deltas: deltas::Deltas,
    /// The connections whose clients have [looked](crate::greeting) for a newer map.
    pub confirmed: BTreeSet<ConnectionId>,
    /// The audit's sample that goes with the next entry.
    pub sample: Option<Sample>,
}

impl Leader {
    pub fn new(
        cx: &Context,
        partition: PartitionId,
        raft: &Raft,
        database: &Database,
        log_grew_at: Duration,
    ) -> Leader {
        let mut queues = Queues::default();
        if partition == PartitionId::MAP && cx.map.version > database.map().version {
            // A map from a bootstrap or an unsafe recovery must reach the database before any call makes another map of
            // the same version.
            let news = TendMap { imposed: Some(ClusterMap::clone(&cx.map)), ..TendMap::default() };
            let _ = queues.push(cx, Class::Vital, Queued::own(&news));
        }
        Leader {
            term: raft.term,
            first_index: raft.raft_log.last_index(),
            elected_at: cx.now,
            ticks: 0,
            ticks_led: 0,
            interregnum: ticker::interregnum(cx.since(log_grew_at)),
            quiesced_until: cx.now,
            partition,
            queues,
            pipeline: pipeline::Pipeline::default(),
            strain: Strain::default(),
            logged_epoch: Epoch::default(),
            blob_log: blob_log::BlobLog::new(partition, raft.term),
            routes: pushes::Routes::default(),
            receipts: streams::Receipts::new(partition),
            leadership_transfer: leadership_transfer::LeadershipTransfer::new(cx),
            configuration: configuration::Configuration::new(partition, raft.raft_log.last_index()),
            placement_controller: placement_controller::PlacementController::default(),
            senders: streams::Senders::new(partition),
            followers: followers::Followers::new(cx, partition, raft),
            reads: reads::Reads::default(),
            snapshots: snapshots::Snapshots::default(),
            deltas: deltas::Deltas::new(cx),
            confirmed: BTreeSet::new(),
            sample: None,
        }
    }

    fn is_ready(&self, raft: &Raft) -> bool {
        raft.raft_log.applied >= self.first_index
    }

    pub fn has_settled(&self) -> bool {
        self.configuration.settled
    }

    pub fn must_resign(&self) -> bool {
        self.leadership_transfer.must_resign()
    }

    /// Follows a change of the partition's members.
    pub fn adopt(&mut self, cx: &Context, raft: &Raft, is_new_configuration: bool) {
        self.followers.adopt(cx, raft);
        if is_new_configuration {
            self.configuration =
                configuration::Configuration::new(self.partition, raft.raft_log.last_index() + 1);
        }
    }

    pub fn has_successor(&self, cx: &Context) -> bool {
        self.followers.fit(cx).any(|(_, follower)| follower.standing.readiness != Readiness::Leaving)
    }

    pub fn take_call(&mut self, cx: &mut Context, call: ClientCall) -> Result<(), Refusal> {
        let ClientCall { asker, cost, reservation, can_wait, invocation, blob } = call;
        if cost.class == Class::Growth
            && let Some(shortage) = self.followers.shortage(cx)
        {
            return Err(shortage.into());
        }
        if cost.class == Class::Vital {
            cx.cadence.note_call(can_wait, invocation.0.len());
        }
        let caller = Caller::Client { asker, subscriber: cost.subscriber, _reservation: reservation };
        let queued = Queued { caller, invocation: invocation.0, blob, weight: cost.weight };
        match cost.class {
            Class::Vital if can_wait == Wait::ForTick => self.queues.push_unhurried(cx, queued)?,
            class if can_wait == Wait::ToGather => self.queues.gather(cx, class, queued)?,
            class => self.queues.push(cx, class, queued)?,
        }
        if let Some(subscriber) = cost.subscriber {
            self.routes.set(cx, subscriber, asker.connection);
        }
        Ok(())
    }

    pub fn take_batches(&mut self, cx: &mut Context, from: Route, batches: Batches) {
        let caller = Caller::Stream(streams::Delivery::new(from, &batches));
        let may_gather = batches.may_gather();
        // If the queue is full, the sender will try again.
        let _ = self.queues.gather(cx, Class::Vital, Queued::bare(caller, batches.deliver));
        if may_gather {
            cx.cadence.note_delivery();
        } else {
            self.queues.make_due();
        }
    }

    pub fn recall(&self, content: &Content) -> Option<Bytes> {
        self.blob_log.recall(content)
    }

    pub fn take_blobs(&mut self, response: BlobResponse) {
        self.routes.enclosures.receive(response);
    }

    pub fn connection_closed(&mut self, connection: ConnectionId) {
        self.confirmed.remove(&connection);
        self.routes.connection_closed(connection);
        self.reads.connection_closed(connection);
    }

    pub fn poll(&mut self, cx: &mut Context, raft: &mut Raft, database: &Database) {
        self.followers.poll(cx, raft, self.deltas.covered_after());
        self.configuration.poll(cx, raft, &self.followers);
        self.pipeline.note_commits(cx, raft.raft_log.committed);
        // An entry that is on this disk and on a follower's waits for the slower followers, as it would under any leader.
        let held_up = self.pipeline.age_after(cx, self.followers.anywhere().min(raft.raft_log.persisted));
        self.leadership_transfer.poll(cx, raft, &self.followers, self.configuration.settled, held_up);
        if self.leadership_transfer.has_transferee() {
            self.deltas.stop(cx);
        }
        if !self.is_ready(raft) {
            return;
        }
        if self.partition == PartitionId::MAP
            && let Some(news) = self.placement_controller.poll(cx, database)
            && !self.queues.has_own_call()
        {
            // An imposed map may be of an older format than this process has heard of, and the entry will be too.
            let _ = self.queues.push(cx, Class::Vital, cx.map.format().during(|| Queued::own(&news)));
        }
        self.senders.poll(cx, database);
        self.receipts.poll(cx);
        self.reads.poll(cx, raft, database);
        self.snapshots.poll(cx, database);
        self.routes.poll(cx);
        self.routes.release(cx, database, &self.blob_log);
        self.blob_log.forget_old(cx);
        if self.leadership_transfer.is_under_way() {
            return;
        }
        let limit = cx.config.entries_in_flight;
        let may_jump = self.pipeline.not_full() < limit + TICKS_IN_FLIGHT;
        if cx.ticks > 0 && may_jump {
            self.tick(cx, raft, database);
        }
        while self.is_backed_up(cx, database) && self.pipeline.has_room_for_a_full_entry(cx) {
            self.propose(cx, raft, database);
        }
        if cx.cadence.is_due() {
            self.queues.make_due();
        }
        while self.pipeline.len() < limit && self.wants_entry(cx, database) {
            self.propose(cx, raft, database);
        }
        if self.snapshots.are_awaited() && self.logged_epoch < cx.stamp().epoch && may_jump {
            self.propose(cx, raft, database);
        }
    }

    fn tick(&mut self, cx: &Context, raft: &mut Raft, database: &Database) {
        let ticks = self.ticks_to_count(cx);
        if ticks == 0 {
            return;
        }
        self.ticks += ticks;
        self.ticks_led += u64::from(ticks);
        if !self.is_at_rest(database) {
            self.propose(cx, raft, database);
        } else if self.ticks >= TICKS_AT_REST {
            self.propose(cx, raft, database);
            raft.bcast_heartbeat();
            let until_next = limits::TICK * TICKS_AT_REST.into() + cx.config.beat;
            self.quiesced_until = cx.now + until_next.min(cx.config.election / 4);
        }
    }

    /// Time from before the election never counts. A pause counts only while entries are being committed,
    /// since clients cannot be answered otherwise.
    fn ticks_to_count(&self, cx: &Context) -> u8 {
        let uncounted = ticker::whole_ticks(cx.since(self.elected_at)) - self.ticks_led;
        let is_stuck = self.pipeline.age(cx) >= STUCK;
        uncounted.min(if is_stuck { 1 } else { cx.ticks.into() }) as u8
    }

    /// Whether to drop the heartbeats of Raft's timer. At rest a heartbeat goes with each entry, in the same write.
    pub fn is_quiesced(&self, cx: &Context) -> bool {
        cx.now < self.quiesced_until
    }

    fn is_at_rest(&self, database: &Database) -> bool {
        // It takes an entry to settle a configuration or to end a follower's recovery. An entry in flight may start
        // work that awaits a tick.
        self.configuration.settled
            && self.followers.recovering().is_empty()
            && self.pipeline.is_empty()
            && !database.awaits_tick()
    }

    /// Whether more work waits than one entry should do. While rows are dear, any work counts.
    fn is_backed_up(&self, cx: &Context, database: &Database) -> bool {
        self.queues.is_backed_up(&cx.config)
            || database.has_backlog()
            || self.strain.easing() > 0 && self.queues.is_pressing()
    }

    /// Follows each entry that is [run](Self::run).
    pub fn note_toil(&mut self, cx: &Context, database: &Database, body: &Body, toil: Toil) {
        let before = self.strain.easing();
        self.strain.note(cx, toil);
        if self.strain.easing() > before {
            self.pipeline.narrow();
        }
        self.deltas.count(body, database.has_backlog().then_some(toil.planned));
    }

    fn wants_entry(&self, cx: &Context, database: &Database) -> bool {
        // A leader that is soon replaced must still have counted the time before its election.
        let owes_interregnum = self.interregnum > 0 && database.header().term < self.term;
        let has_own_work =
            cx.cadence.is_due() && self.pipeline.is_empty() && (owes_interregnum || database.has_chores());
        self.queues.is_due() || has_own_work
    }

    /// Logs one entry, with as many of the waiting calls as it takes.
    fn propose(&mut self, cx: &Context, raft: &mut Raft, database: &Database) {
        let ticks = mem::take(&mut self.ticks);
        let busy = self.queues.is_pressing() || database.has_chores();
        let is_backed_up = self.is_backed_up(cx, database);
        let is_full = is_backed_up && self.pipeline.has_room_for_a_full_entry(cx);
        let (mut batch, easing) = match self.strain.easing() {
            easing if is_full || !is_backed_up => (self.queues.take_batch(&cx.config, easing), easing),
            0 if !database.has_backlog() => (self.queues.take_unhurried(&cx.config), 0),
            _ => (self.queues.take_unhurried(&cx.config), toil::IDLE),
        };
        if ticks > 0
            && let Some(trim) = self.senders.trim(database)
        {
            batch.push(Queued::own(&trim));
        }
        let blobs = calls::join_blobs(&batch);
        let severe = self.followers.shortage(cx).filter(|shortage| shortage.severe);
        let held = severe.is_some();
        // A delta has each changed page in memory several times, on the leader and on its followers.
        if severe.is_some_and(|shortage| !shortage.is_of_disk()) {
            self.deltas.stop(cx);
        }
        let room = self.followers.room(cx);
        self.deltas.weigh(cx, &batch, room.map(|room| room.now));
        let body = Body {
            placement: self.blob_log.place(cx, blobs.len() as u32),
            header: Header {
                stamp: cx.stamp(),
                term: self.term,
                leader: cx.node,
                ticks,
                interregnum: self.interregnum,
                held,
                room,
                unsafe_recoveries: raft.store().members.unsafe_recoveries,
                format: cx.map.format(),
                easing,
            },
            recovering: self.followers.recovering(),
            busy,
            sample: self.sample.take(),
            calls: batch.iter().map(Queued::logged).collect(),
        };
        let entry = Entry { index: 0, term: 0, body: body.encode(), blobs };
        assert!(raft.append_entry(&mut [entry.into_raft()]), "Raft has been given no limit of its own");
        raft.bcast_append();
        self.logged_epoch = body.header.stamp.epoch;
        let callers = batch.into_iter().map(|call| call.caller).collect();
        self.pipeline.push(cx, raft.raft_log.last_index(), is_full, callers);
    }

    /// Applies a committed entry, and lets out what waited for it: answers first, then pushes.
    pub fn run(&mut self, cx: &mut Context, database: &mut Database, entry: &Entry, body: &Body) {
        let own = entry.term == self.term;
        let is_backed_up = self.is_backed_up(cx, database);
        let mut callers = if own { self.pipeline.pop(cx, is_backed_up) } else { Vec::new() }.into_iter();
        let before = database.stamp().epoch;
        self.snapshots.freeze(cx, database, before, body.header.stamp.epoch);
        if before < body.header.stamp.epoch {
            self.deltas.join_freeze(cx);
        }

        cx.hear(body.header.stamp);
        database.begin(body.header);
        let answers = database.calls(body.calls());
        let notices = database.finish();
        cx.hear(database.stamp());
        // The map partition opens epochs itself, as the last act of an entry.
        self.snapshots.freeze(cx, database, before.max(body.header.stamp.epoch), database.stamp().epoch);

        let mut declined = Vec::new();
        for answer in answers {
            match callers.next() {
                Some(Caller::Client { asker, subscriber, .. }) => {
                    declined.extend(subscriber.filter(|_| matches!(answer, Err(Refusal::Declined(_)))));
                    cx.answer(asker, answer);
                }
                Some(Caller::Stream(delivery)) => self.receipts.delivered(cx, delivery, &answer),
                Some(Caller::Nobody) | None => {}
            }
        }
        if let Some((address, _)) = body.placement.filter(|_| own) {
            self.blob_log.remember(cx, address, entry.blobs.clone());
        }
        self.routes.push(cx, database, &self.blob_log, notices);
        declined.into_iter().for_each(|subscriber| self.routes.forget(subscriber));
        let awaited_at = if cx.cadence.is_loaded(&cx.config) { &[] } else { database.awaited_at() };
        self.senders.wake(awaited_at);
    }

    /// Answers everybody who still waits.
    pub fn resign(self, cx: &mut Context, leader: Option<NodeId>) {
        let logged = self.pipeline.into_callers().map(|caller| (caller, Refusal::LeaderChanged { leader }));
        let queued = self.queues.into_callers().map(|caller| (caller, Refusal::NotLeader { leader }));
        for (caller, refusal) in logged.chain(queued) {
            match caller {
                Caller::Client { asker, .. } => cx.answer(asker, Err(refusal)),
                Caller::Stream(delivery) => self.receipts.redirect(cx, delivery, leader),
                Caller::Nobody => {}
            }
        }
        self.reads.refuse_all(cx, &Refusal::NotLeader { leader });
        self.snapshots.refuse_all(cx, &Refusal::NotLeader { leader });
    }
}
