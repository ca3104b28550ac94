//! Running one entry of the log.

use super::services::{Partition, SERVICES, handle, is_idempotent, run, with_service};
use crate::engine::streams::{Fragment, Messages, RawMessage};
use crate::engine::{Header, Message, Occasion, OrBroken, Sender, Service, SystemMessage, invariant};
use serde::{Deserialize, Serialize};
use tablestack_tables::Persist;
use tablestack_wire::builtin::BUILTIN;
use tablestack_wire::content::Extent;
use tablestack_wire::procedure::{CallId, Opened, ProcedureId, ServiceId};
use tablestack_wire::streams::Batch;
use tablestack_wire::{PartitionId, Refusal, Stamp};

/// What one fragment costs of an entry's budget, in rows.
const EFFORT_A_FRAGMENT: usize = 256;

/// The sender has had its so-manyth unsafe recovery, and may have lost its last entries.
#[derive(Serialize, Deserialize)]
pub struct LossAdmitted(u32);

impl Message for LossAdmitted {
    const TO: ServiceId = BUILTIN;
    const NUMBER: u8 = 2;
}

impl Partition {
    /// Nobody waits for the answer any more, so a call that is refused before it runs is simply skipped.
    pub(super) fn run_call(&mut self, invocation: &[u8], blob: Option<Extent>) -> Option<()> {
        let Opened { id, caller, procedure: ProcedureId { service, number }, arguments, .. } =
            Opened::new(invocation).ok()?;
        let needs_id = !with_service!(self, service, |service, _cx| is_idempotent(service, number))??;
        let is_unsure = id.is_some_and(CallId::is_unsure);
        let id = id.map(CallId::first);
        let is_answered = |id| self.txn.dedup.recall(id).is_some() || id.at > self.txn.now();
        if id.map_or(needs_id, is_answered) || is_unsure && self.txn.holds_unsure_saves() {
            return None;
        }

        self.pack_if_swollen();
        (self.txn.call_id, self.txn.caller, self.txn.blob) = (id, caller, blob);
        let (answer, is_lookup) =
            with_service!(self, service, |service, cx| run(service, cx, number, arguments))??;
        self.txn.system.unsure_saves += u64::from(is_unsure && !is_lookup);
        let is_worth_keeping = match answer {
            Err(Refusal::Busy | Refusal::Full(_)) => false,
            Err(Refusal::Parked) => true,
            _ => !is_lookup,
        };
        if let Some(id) = id.filter(|_| is_worth_keeping) {
            self.txn.system.dedup.remember(id, is_lookup, answer);
        }
        let (partition, batches) = self.txn.arrived.take()?;
        batches.iter().for_each(|batch| self.receive_batch(partition, batch));
        batches.last().map(|last| self.txn.system.streams.note_last(partition, last))
    }

    fn tell(&mut self, occasion: Occasion) {
        for id in SERVICES {
            with_service!(self, id, |service, cx| service.on(cx, occasion));
        }
    }

    pub(super) fn open_entry(&mut self, header: Header) {
        // Reads and pushes may have made reports. Only the leader runs those, so they must not reach the tables.
        invariant::take_reports();
        self.txn.swelling.begin();
        let before = *self.txn.header();
        let stamp = Stamp {
            time: header.stamp.time.max(before.stamp.time),
            epoch: header.stamp.epoch.max(before.stamp.epoch),
            ..Stamp::default()
        };
        self.txn.system.header = Header { stamp, ..header };
        if header.term != before.term {
            let leader = self.txn.map().stores.get(&header.leader).map(|store| store.name.clone());
            self.txn.log_event("election", leader.unwrap_or_default(), format!("term {}", header.term));
            self.tell(Occasion::Elected { last_term: before.term });
        }
        if header.unsafe_recoveries > before.unsafe_recoveries {
            self.admit_loss();
        }
        if header.ticks > 0 {
            self.txn.system.all_ticks += u64::from(header.ticks);
            self.txn.forget_fullness();
        }
        self.txn.announce_fullness(before.held);
        self.tell(Occasion::Begin);
    }

    pub(super) fn close_entry(&mut self) {
        if self.txn.has_ticked() {
            self.tell(Occasion::Tick);
        }
        self.tell(Occasion::Resume);
        while self.deliver_own_batch() {
            self.tell(Occasion::Resume);
        }
        for id in SERVICES.into_iter().rev() {
            with_service!(self, id, |service, cx| service.on(cx, Occasion::Finish));
        }
        for rule in invariant::take_reports() {
            self.txn.system.broken_invariants += 1;
            self.txn.log_event("invariant_broken", format!("partition {}", self.txn.here()), rule);
        }
        let now = self.txn.now();
        self.txn.system.streams.pack(now);
        self.txn.effort = 0;
    }

    /// Handles the oldest batch that this partition has sent to itself, as far as the entry's budget goes. Returns
    /// whether it handled anything.
    fn deliver_own_batch(&mut self) -> bool {
        let (here, now) = (self.txn.here(), self.txn.now());
        let batch = self.txn.has_budget().then(|| self.txn.system.streams.take_own(here, now));
        let Some((number, batch)) = batch.flatten() else { return false };
        let mut messages = Messages::of(&batch);
        while self.txn.has_budget()
            && let Some(message) = messages.next()
        {
            self.receive(Sender { partition: here, at: batch.at }, message);
            self.txn.spend(1);
        }
        if !messages.rest.is_empty() {
            let rest = Batch { messages: batch.messages.slice_ref(messages.rest), ..batch };
            self.txn.system.streams.put_back_own(here, number, rest);
        }
        true
    }

    /// Handles a batch from another partition.
    fn receive_batch(&mut self, partition: PartitionId, batch: &Batch) {
        for message in Messages::of(batch) {
            self.receive(Sender { partition, at: batch.at }, message);
        }
    }

    fn receive(&mut self, from: Sender, message: RawMessage) {
        self.pack_if_swollen();
        if let Some(fragment) = message.decode::<Fragment>() {
            self.txn.spend(EFFORT_A_FRAGMENT);
            let id = fragment.of;
            if let Some(bytes) = self.txn.system.streams.join(from.partition, fragment) {
                self.receive(from, RawMessage { id, bytes: &bytes, ..message });
            }
        } else if let Some(LossAdmitted(number)) = message.decode() {
            self.hear_of_loss(from.partition, number);
        } else {
            with_service!(self, message.id.service, |service, cx| handle(service, cx, from, message))
                .or_broken("a message is for a service");
        }
    }

    /// The confirmation comes behind what the peer is told again, since it may end a doubt about the counts of references.
    fn hear_of_loss(&mut self, peer: PartitionId, number: u32) {
        self.tell(Occasion::PeerLoss(peer));
        self.txn.send(peer, &SystemMessage::LossHeard(number));
    }

    /// Goes on after an unsafe recovery. The partition cannot know what it has lost, and other partitions have acted on
    /// some of it. That cannot be repaired, but it must not hang the cluster or pass for a correct result.
    ///
    /// Streams skip to numbers that were never used, so no new batch is taken for a repeat. The partition also stops
    /// waiting for the batches that it has lost and their senders have dropped. The rest is up to each service.
    fn admit_loss(&mut self) {
        let others: Vec<_> = self.txn.other_partitions().collect();
        let unsafe_recoveries = self.txn.header().unsafe_recoveries;
        self.txn.log_event(
            "unsafe_recovery",
            format!("partition {}", self.txn.here()),
            "it may have lost its last entries",
        );
        for &to in &others {
            self.txn.system.streams.outboxes.entry(to).or_default().skip_ahead(unsafe_recoveries);
            self.txn.system.streams.unaware.insert(to, ());
        }
        self.tell(Occasion::Loss);
        others.iter().for_each(|&to| self.txn.send(to, &LossAdmitted(unsafe_recoveries)));
    }

    #[inline]
    fn pack_if_swollen(&mut self) {
        let Partition { txn, os } = self;
        if txn.swelling.is_excessive() {
            txn.swelling.undo_with(|sweep| {
                txn.system.pack(sweep);
                os.pack(sweep);
            });
        }
    }
}
