//! What only a leader does. All of it lasts for one term, and none of it is state that matters: the
//! next leader starts from the kernel's rows, and clients ask again.

mod calls;
mod followers;
mod generation;
mod handover;
mod images;
mod orders;
mod patches;
mod reads;
mod streams;
mod tape;
mod warden;

pub(crate) use followers::APPENDS_IN_FLIGHT;

use crate::context::{Asker, Context};
use crate::entry::Body;
use crate::log::Raft;
use crate::peer::{Parcels, Readiness, Route};
use crate::{ConnectionId, Entry, Kernel};
use bytes::Bytes;
use calls::{Caller, Queued, Queues};
use std::collections::VecDeque;
use std::mem;
use std::time::Duration;
use tablestack_kernel::Header;
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::codec::Encoded;
use tablestack_protocol::procedures::{Class, Invocation};
use tablestack_protocol::{GrantId, NodeId, PartitionId, Refusal, limits};

/// A tick does not wait for its turn, or leases would last longer on a busy partition. It may go this
/// far beyond [`Config::entries_in_flight`](crate::Config).
const TICKS_IN_FLIGHT: u64 = 8;
/// How many ticks share an entry at rest. Idle workers' heartbeats wait for it, and must not seem
/// overdue; and only a write shows that a disk has become slow.
const TICKS_AT_REST: u8 = 2;

pub(crate) struct Leader {
    pub term: u64,
    /// The entry that opened the term. Once that is applied, the kernel has all that came before.
    first_index: u64,
    elected_at: Duration,
    /// Those that have passed since the last entry. The next one counts them.
    ticks: u8,
    hushed_until: Duration,
    partition: PartitionId,
    bulk: bool,
    queues: Queues,
    /// The entries that are not yet applied: when each was logged, and who waits for each of its calls.
    logged: VecDeque<(Duration, Vec<Caller>)>,
    tape: tape::Tape,
    routes: orders::Routes,
    receipts: streams::Receipts,
    handover: handover::Handover,
    generation: generation::Generation,
    /// It has work only on the map partition.
    pub warden: warden::Warden,
    pub senders: streams::Senders,
    pub followers: followers::Followers,
    pub reads: reads::Reads,
    pub images: images::Images,
    pub patches: patches::Patches,
}

impl Leader {
    pub fn new(cx: &Context, partition: PartitionId, raft: &Raft) -> Leader {
        let kind = cx.map.partitions.get(&partition).map(|partition| partition.kind);
        Leader {
            term: raft.term,
            first_index: raft.raft_log.last_index(),
            elected_at: cx.now,
            ticks: 0,
            hushed_until: cx.now,
            partition,
            bulk: kind == Some(PartitionKind::Bulk),
            queues: Queues::default(),
            logged: VecDeque::new(),
            tape: tape::Tape::new(partition, raft.term),
            routes: orders::Routes::default(),
            receipts: streams::Receipts::new(partition),
            handover: handover::Handover::new(cx),
            generation: generation::Generation::new(partition, raft.raft_log.last_index()),
            warden: warden::Warden::default(),
            senders: streams::Senders::new(partition),
            followers: followers::Followers::new(cx, partition, raft),
            reads: reads::Reads::default(),
            images: images::Images::default(),
            patches: patches::Patches::new(cx),
        }
    }

    fn is_ready(&self, raft: &Raft) -> bool {
        raft.raft_log.applied >= self.first_index
    }

    pub fn has_settled(&self) -> bool {
        self.generation.settled
    }

    pub fn must_resign(&self) -> bool {
        self.handover.must_resign()
    }

    /// Follows a change of the partition's members.
    pub fn adopt(&mut self, cx: &Context, raft: &Raft, is_new_generation: bool) {
        self.followers.adopt(cx, raft);
        if is_new_generation {
            self.generation = generation::Generation::new(self.partition, raft.raft_log.last_index() + 1);
        }
    }

    pub fn has_successor(&self, cx: &Context) -> bool {
        self.followers.fit(cx).any(|(_, follower)| follower.standing.readiness != Readiness::Leaving)
    }

    pub fn take_call(
        &mut self,
        cx: &Context,
        asker: Asker,
        class: Class,
        orders_for: Option<GrantId>,
        invocation: &Encoded<Invocation>,
        attachment: Bytes,
    ) -> Result<(), Refusal> {
        calls::check_from_client(invocation.bytes(), &attachment)?;
        if class == Class::Growth
            && let Some(shortage) = self.followers.shortage(cx)
        {
            return Err(shortage.into());
        }
        let caller = Caller::Client { asker, orders_for };
        self.queues.push(cx, class, Queued { caller, invocation: invocation.bytes().clone(), attachment })?;
        if let Some(grant) = orders_for {
            self.routes.set(cx, grant, asker.connection);
        }
        Ok(())
    }

    pub fn take_parcels(&mut self, cx: &Context, from: Route, parcels: Parcels) {
        let caller = Caller::Stream(streams::Delivery::new(from, &parcels));
        // If the queue is full, the sender will try again.
        let _ = self.queues.push(cx, Class::Vital, Queued::bare(caller, parcels.deliver));
    }

    pub fn connection_closed(&mut self, connection: ConnectionId) {
        self.routes.connection_closed(connection);
        self.reads.connection_closed(connection);
    }

    pub fn poll(&mut self, cx: &mut Context, raft: &mut Raft, kernel: &Kernel) {
        self.followers.poll(cx, raft, self.patches.covered_after());
        self.generation.poll(cx, raft, &self.followers);
        self.handover.poll(cx, raft, &self.followers, self.generation.settled);
        if self.handover.has_heir() {
            self.patches.stop(cx);
        }
        if !self.is_ready(raft) {
            return;
        }
        if self.partition == PartitionId::MAP
            && let Some(news) = self.warden.poll(cx, kernel)
            && !self.queues.has_own_call()
        {
            let _ = self.queues.push(cx, Class::Vital, Queued::bare(Caller::Nobody, calls::invocation(news)));
        }
        self.senders.poll(cx, kernel);
        self.receipts.poll(cx);
        self.reads.poll(cx, raft, kernel);
        self.images.poll(cx, kernel);
        self.routes.poll(cx);
        self.tape.forget_old(cx);
        if self.handover.is_under_way() {
            return;
        }
        // Blocks take long on the wire, so twice as many are needed to keep the disks busy too.
        let limit = cx.config.entries_in_flight * if self.bulk { 2 } else { 1 };
        if cx.tick && cx.since(self.elected_at) >= limits::TICK && self.in_flight() < limit + TICKS_IN_FLIGHT
        {
            self.tick(cx, raft, kernel);
        }
        while self.in_flight() < limit && self.wants_entry(kernel) {
            self.propose(cx, raft, kernel);
        }
    }

    fn in_flight(&self) -> u64 {
        self.logged.len() as u64
    }

    fn tick(&mut self, cx: &Context, raft: &mut Raft, kernel: &Kernel) {
        self.ticks += 1;
        if !self.is_at_rest(kernel) {
            self.propose(cx, raft, kernel);
        } else if self.ticks >= TICKS_AT_REST {
            self.propose(cx, raft, kernel);
            raft.bcast_heartbeat();
            let until_next = limits::TICK * TICKS_AT_REST.into() + cx.config.beat;
            self.hushed_until = cx.now + until_next.min(cx.config.election / 4);
        }
    }

    /// At rest a heartbeat goes with each entry, in the same write, and those of Raft's timer are left out.
    pub fn is_hushed(&self, cx: &Context) -> bool {
        cx.now < self.hushed_until
    }

    fn is_at_rest(&self, kernel: &Kernel) -> bool {
        // It takes an entry to settle a generation or to clear a suspect, and one in flight may start a task.
        self.generation.settled
            && self.followers.suspects().is_empty()
            && self.logged.is_empty()
            && !kernel.awaits_tick()
    }

    fn wants_entry(&self, kernel: &Kernel) -> bool {
        self.queues.is_pressing()
            || self.logged.is_empty() && (kernel.has_chores() || self.images.are_awaited())
    }

    /// Logs one entry, with as many of the waiting calls as it takes.
    fn propose(&mut self, cx: &Context, raft: &mut Raft, kernel: &Kernel) {
        let ticks = mem::take(&mut self.ticks);
        let busy = self.queues.is_pressing() || kernel.has_chores();
        let growth_bytes = if self.bulk { cx.config.entry_bytes } else { cx.config.entry_growth_bytes };
        let mut batch = self.queues.take_batch(cx.config.entry_bytes, growth_bytes);
        if ticks > 0
            && let Some(trim) = self.senders.trim(kernel)
        {
            batch.push(Queued::bare(Caller::Nobody, trim));
        }
        let attachments = calls::join_attachments(&batch);
        let held = self.followers.shortage(cx).is_some_and(|shortage| shortage.severe);
        let body = Body {
            placement: self.tape.place(cx, attachments.len() as u32),
            header: Header {
                stamp: cx.stamp(),
                term: self.term,
                leader: cx.node,
                ticks,
                held,
                forced: raft.store().members.forced,
            },
            suspects: self.followers.suspects(),
            busy,
            calls: batch.iter().map(Queued::logged).collect(),
        };
        let entry = Entry { index: 0, term: 0, body: body.seal(), attachments };
        assert!(raft.append_entry(&mut [entry.into_raft()]), "Raft has been given no limit of its own");
        raft.bcast_append();
        self.logged.push_back((cx.now, batch.into_iter().map(|call| call.caller).collect()));
    }

    /// Applies a committed entry, and lets out what waited for it: answers first, then orders.
    pub fn run(&mut self, cx: &mut Context, kernel: &mut Kernel, entry: &Entry, body: &Body) {
        let own = entry.term == self.term;
        let logged = own.then(|| self.logged.pop_front()).flatten();
        let logged = logged.inspect(|&(at, _)| cx.commit_times.record(cx.since(at)));
        let mut callers = logged.unwrap_or_default().1.into_iter();
        let before = kernel.stamp().epoch;
        self.images.freeze(cx, kernel, before, body.header.stamp.epoch);
        if before < body.header.stamp.epoch {
            self.patches.join_freeze(cx);
        }

        cx.hear(body.header.stamp);
        kernel.begin(body.header);
        let answers: Vec<_> =
            body.calls().map(|(invocation, extent)| kernel.call(invocation, extent)).collect();
        let grants = kernel.finish();
        cx.hear(kernel.stamp());
        // The map partition opens epochs itself, as the last act of an entry.
        self.images.freeze(cx, kernel, before.max(body.header.stamp.epoch), kernel.stamp().epoch);

        self.patches.count(body);
        let mut closed = Vec::new();
        for answer in answers {
            match callers.next() {
                Some(Caller::Client { asker, orders_for }) => {
                    closed.extend(
                        orders_for
                            .filter(|_| matches!(answer, Err(Refusal::GrantClosed | Refusal::GrantUndone))),
                    );
                    cx.answer(asker, answer);
                }
                Some(Caller::Stream(delivery)) => self.receipts.delivered(cx, delivery, &answer),
                Some(Caller::Nobody) | None => {}
            }
        }
        if let Some((address, _)) = body.placement.filter(|_| own && !self.bulk) {
            self.tape.remember(cx, address, entry.attachments.clone());
        }
        self.routes.push(cx, kernel, &self.tape, grants);
        closed.into_iter().for_each(|grant| self.routes.forget(grant));
        self.senders.wake();
    }

    /// Answers everybody who still waits.
    pub fn resign(self, cx: &mut Context, leader: Option<NodeId>) {
        let logged = self
            .logged
            .into_iter()
            .flat_map(|(_, callers)| callers)
            .map(|caller| (caller, Refusal::LeaderChanged { leader }));
        let queued = self.queues.into_callers().map(|caller| (caller, Refusal::NotLeader { leader }));
        for (caller, refusal) in logged.chain(queued) {
            match caller {
                Caller::Client { asker, .. } => cx.answer(asker, Err(refusal)),
                Caller::Stream(delivery) => self.receipts.redirect(cx, delivery, leader),
                Caller::Nobody => {}
            }
        }
        self.reads.refuse_all(cx, &Refusal::NotLeader { leader });
        self.images.refuse_all(cx, &Refusal::NotLeader { leader });
    }
}
