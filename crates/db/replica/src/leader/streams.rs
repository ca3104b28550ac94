//! Carrying batches from this partition's outboxes to the leaders of others.
//!
//! Batches leave as soon as their entry is applied, without waiting for earlier receipts, so a hop costs one commit at
//! the receiver. Receipts are in no hurry: they only open the window and let the outbox be trimmed, so they are
//! gathered for a beat. The receiving database drops repeats and whatever follows a gap, which is why a sender in any
//! doubt can simply go back to its last receipt. This is go-back-N, with receipts as cumulative acknowledgements.
//!
//! A [strained](crate::cadence) thread's batches wait for the beat too, and so share a packet with its receipts.
//!
//! Two leaders may each have their majority, and be cut off from each other. A sender then goes by way of
//! a third store, until a ping shows that the direct way is open again.

use crate::context::Context;
use crate::peer::{Batches, Receipt, Route, Says, StreamNews};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::time::Duration;
use tablestack_engine::{Database, Outbox};
use tablestack_wire::procedure::{Answer, Invocation};
use tablestack_wire::streams::{Batch, Deliver, Trim};
use tablestack_wire::{NodeId, PartitionId, codec};

/// A window is sent in at least this many messages, and a receipt is due after each such part.
const PARTS_OF_WINDOW: usize = 4;
/// A message takes no further batch once it is this large. Its receiver runs it in one entry, however dear its rows are.
const PART_BYTES: usize = 16 << 10;
/// After so many tries without a receipt, it may be that no replica of the receiver is in reach.
const MISSES_BEFORE_DETOURS: u32 = 3;

pub(crate) struct Senders {
    source: PartitionId,
    streams: BTreeMap<PartitionId, Sender>,
    /// Whether there may be something to send.
    awake: bool,
}

#[derive(Default)]
struct Sender {
    /// The batches below this are committed at the receiver.
    received: u64,
    /// The end and size of each message that has no receipt yet.
    in_flight: VecDeque<(u64, usize)>,
    bytes: usize,
    /// Where the messages in flight went, and since when they have waited for a receipt.
    route: Route,
    since: Duration,
    attempt: u64,
    /// The stores that have let batches go unanswered since the last receipt, and how often that was.
    silent: BTreeSet<NodeId>,
    misses: u32,
    flow: Flow,
    /// Whether an unsent batch has an [awaited](tablestack_engine::Message::is_awaited) message.
    is_awaited: bool,
    /// Whether the window has kept batches back.
    is_backed_up: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Flow {
    #[default]
    Open,
    /// The sender is not sure who leads, so it sends one batch and waits.
    Probing,
    /// The sender sends nothing until the next beat, and then probes.
    Resting,
}

impl Senders {
    pub fn new(source: PartitionId) -> Senders {
        Senders { source, streams: BTreeMap::new(), awake: true }
    }

    pub fn wake(&mut self, awaited_at: &[PartitionId]) {
        awaited_at.iter().for_each(|&to| self.streams.entry(to).or_default().is_awaited = true);
        self.awake = true;
    }

    pub fn poll(&mut self, cx: &mut Context, database: &Database) {
        if !mem::take(&mut self.awake) && !cx.beat {
            return;
        }
        for (to, outbox) in database.outboxes().filter(|(_, outbox)| !outbox.is_empty()) {
            let sender = self.streams.entry(to).or_default();
            sender.received = sender.received.max(outbox.first());
            if cx.beat {
                sender.check_time(cx, to);
            }
            if sender.waits_for_beat(cx) {
                continue;
            }
            while sender.next() < outbox.end() && sender.has_room(cx) {
                let Some(node) = cx.likely_leader(to) else { break };
                if node != sender.route.node {
                    sender.go_back(if sender.in_flight.is_empty() { sender.flow } else { Flow::Probing });
                    sender.route = Route { node, via: sender.route.via.filter(|&via| via != node) };
                }
                let batches = sender.pack(cx, self.source, outbox);
                cx.send_along(sender.route, to, StreamNews::Batches(batches));
            }
            sender.is_backed_up = sender.next() < outbox.end();
            if cx.ticks > 0 && sender.route.via.is_some() {
                cx.send(sender.route.node, self.source, Says::Ping(cx.now));
            }
        }
    }

    pub fn take_receipt(&mut self, cx: &mut Context, from: NodeId, receipt: Receipt) {
        let Some(sender) = self.streams.get_mut(&receipt.of) else { return };
        self.awake = true;
        if receipt.next > sender.received {
            cx.leaders.insert(receipt.of, from);
            (sender.received, sender.since, sender.flow) = (receipt.next, cx.now, Flow::Open);
            (sender.silent, sender.misses) = Default::default();
            while let Some((_, bytes)) = sender.in_flight.pop_front_if(|(end, _)| *end <= receipt.next) {
                sender.bytes -= bytes;
            }
        }
        if receipt.gap == Some(sender.attempt) {
            sender.go_back(Flow::Open);
        }
    }

    pub fn redirect(&mut self, cx: &mut Context, of: PartitionId, attempt: u64, leader: Option<NodeId>) {
        let Some(sender) = self.streams.get_mut(&of).filter(|sender| sender.attempt == attempt) else {
            return;
        };
        match leader {
            Some(leader) => drop(cx.leaders.insert(of, leader)),
            None => cx.doubt_leader(of, sender.route.node),
        }
        // The replica that redirected hears a leader that the sender cannot reach, so go by way of that replica.
        if leader.is_some_and(|leader| sender.silent.contains(&leader)) && sender.route.node != cx.node {
            sender.route.via.get_or_insert(sender.route.node);
        }
        // During an election, replicas may point at each other.
        sender.go_back(if sender.flow == Flow::Open { Flow::Probing } else { Flow::Resting });
        self.awake = true;
    }

    /// What was on its way to `peer` is probably lost.
    pub fn peer_lost(&mut self, peer: NodeId) {
        for sender in
            self.streams.values_mut().filter(|sender| sender.route.via.unwrap_or(sender.route.node) == peer)
        {
            sender.since = Duration::ZERO;
        }
    }

    /// `peer` has answered directly, so streams to it need no detour.
    pub fn peer_found(&mut self, peer: NodeId) {
        for sender in self.streams.values_mut().filter(|sender| sender.route.node == peer) {
            if sender.route.via.take().is_some() {
                sender.go_back(sender.flow);
                self.awake = true;
            }
        }
    }

    /// The call that drops from the outboxes what has been received, if anything has.
    pub fn trim(&self, database: &Database) -> Option<Trim> {
        let received = |to| self.streams.get(&to).map_or(0, |sender| sender.received);
        let trimmable =
            database.outboxes().filter(|(to, outbox)| !outbox.is_empty() && received(*to) > outbox.first());
        let delivered: Vec<_> = trimmable.map(|(to, _)| (to, received(to))).collect();
        (!delivered.is_empty()).then_some(Trim { delivered })
    }
}

impl Sender {
    fn next(&self) -> u64 {
        self.in_flight.back().map_or(0, |(end, _)| *end).max(self.received)
    }

    fn waits_for_beat(&self, cx: &Context) -> bool {
        let may_gather = self.flow == Flow::Open && !self.is_awaited && !cx.cadence.is_hurried();
        may_gather && !cx.beat && !self.is_backed_up && cx.cadence.is_strained(&cx.config)
    }

    fn has_room(&self, cx: &Context) -> bool {
        match self.flow {
            Flow::Open => self.bytes < cx.config.stream_window_bytes,
            Flow::Probing => self.in_flight.is_empty(),
            Flow::Resting => false,
        }
    }

    fn go_back(&mut self, flow: Flow) {
        self.in_flight.clear();
        (self.bytes, self.attempt, self.flow) = (0, self.attempt + 1, flow);
    }

    fn check_time(&mut self, cx: &mut Context, to: PartitionId) {
        if self.flow == Flow::Resting {
            self.flow = Flow::Probing;
        } else if !self.in_flight.is_empty() && cx.since(self.since) >= cx.config.resend {
            tracing::debug!(%to, "sending batches again");
            cx.doubt_leader(to, self.route.node);
            self.silent.insert(self.route.node);
            self.misses = self.misses.saturating_add(1);
            self.route.via = self.choose_detour(cx);
            self.go_back(Flow::Probing);
        }
    }

    /// Picks a third store to go by, pseudo-randomly, since any store may be the one in reach of both ends. Taking
    /// stores in turn could fall into step with the turns of the receiver's replicas, and never try some pair.
    fn choose_detour(&self, cx: &Context) -> Option<NodeId> {
        let lot = codec::checksum(&self.attempt.to_le_bytes()) as usize;
        let (via, _) = cx.map.members().nth(lot % cx.map.members().count().max(1))?;
        (self.misses >= MISSES_BEFORE_DETOURS && via != cx.node).then_some(via)
    }

    fn pack(&mut self, cx: &Context, source: PartitionId, outbox: &Outbox) -> Batches {
        let urgent = self.flow == Flow::Probing;
        let limit = if urgent { 0 } else { PART_BYTES.min(cx.config.stream_window_bytes / PARTS_OF_WINDOW) };
        let (mut batches, mut bytes) = (Vec::new(), 0);
        let (first, unsent) = outbox.run_from(self.next());
        for batch in unsent {
            bytes += size_of::<Batch>() + batch.messages.len();
            batches.push(batch.clone());
            if bytes >= limit {
                break;
            }
        }
        let after = self.in_flight.back().map_or(0, |(end, _)| *end);
        let end = first + batches.len() as u64;
        let Invocation(deliver) = Invocation::new(None, &Deliver { from: source, after, first, batches });
        if self.in_flight.is_empty() {
            self.since = cx.now;
        }
        self.in_flight.push_back((end, deliver.len()));
        self.bytes += deliver.len();
        let is_awaited = self.is_awaited || cx.cadence.is_hurried();
        self.is_awaited &= end < outbox.end();
        Batches { source, attempt: self.attempt, end, urgent, is_awaited, deliver }
    }
}

/// What the receiver remembers of a message of batches while it is being committed.
pub(super) struct Delivery {
    from: Route,
    source: PartitionId,
    attempt: u64,
    end: u64,
    urgent: bool,
    bytes: usize,
}

impl Delivery {
    pub fn new(from: Route, batches: &Batches) -> Delivery {
        let Batches { source, attempt, end, urgent, .. } = *batches;
        Delivery { from, source, attempt, end, urgent, bytes: batches.deliver.len() }
    }
}

pub(super) struct Receipts {
    of: PartitionId,
    /// For each stream: who sent last, the receipt that it is owed, and for how many bytes.
    owed: BTreeMap<PartitionId, (Route, Receipt, usize)>,
}

impl Receipts {
    pub fn new(of: PartitionId) -> Receipts {
        Receipts { of, owed: BTreeMap::new() }
    }

    pub fn delivered(&mut self, cx: &mut Context, delivery: Delivery, answer: &Answer) {
        let Some(next) = answer.as_ref().ok().and_then(|bytes| codec::decode(bytes).ok()) else { return };
        let receipt = Receipt { of: self.of, next, gap: (next < delivery.end).then_some(delivery.attempt) };
        let bytes = delivery.bytes + self.owed.remove(&delivery.source).map_or(0, |(_, _, bytes)| bytes);
        if delivery.urgent || next != delivery.end || bytes >= cx.config.stream_window_bytes / PARTS_OF_WINDOW
        {
            cx.send_along(delivery.from, delivery.source, StreamNews::Receipt(receipt));
        } else {
            self.owed.insert(delivery.source, (delivery.from, receipt, bytes));
        }
    }

    pub fn redirect(&self, cx: &mut Context, delivery: Delivery, leader: Option<NodeId>) {
        let redirect = StreamNews::Redirect { of: self.of, attempt: delivery.attempt, leader };
        cx.send_along(delivery.from, delivery.source, redirect);
    }

    pub fn poll(&mut self, cx: &mut Context) {
        if cx.beat {
            for (source, (route, receipt, _)) in mem::take(&mut self.owed) {
                cx.send_along(route, source, StreamNews::Receipt(receipt));
            }
        }
    }
}
