//! Running one entry of the log: [`begin`](Database::begin), its [`calls`](Database::calls), and
//! [`finish`](Database::finish).
//!
//! The entry's format is in force throughout. So its calls are decoded as they were written, and an old entry that is
//! run again sends and saves the very bytes that it did the first time.

use super::Database;
use super::phases::PhaseMessage;
use crate::streams::{Fragment, Messages, RawMessage, chores};
use crate::{Header, Occasion, OrBroken, Sender, Translation, invariant};
use tablestack_tables::{Persist, Sparing};
use tablestack_wire::procedure::Subscriber;
use tablestack_wire::streams::Batch;
use tablestack_wire::{Format, PartitionId};

/// What one fragment costs of an entry's budget, in rows.
const EFFORT_A_FRAGMENT: usize = 256;
/// The same for a chore, besides the rows that it works through.
const EFFORT_A_CHORE: usize = 2;
/// The cache is warmed for so many messages at a time.
const MESSAGES_A_GROUP: usize = 48;

impl Database {
    pub fn begin(&mut self, mut header: Header) {
        // A new leader may not have heard yet that its predecessor has raised the format.
        if self.header().term > 0 && header.format >= Format::FIRST_ROLLING {
            header.format = header.format.max(self.format());
        }
        header.format.agree();
        if !self.begin_frozen(header) {
            header.format.during(|| self.open_entry(header));
        }
    }

    /// Ends the entry. Returns who is to get [pushes](Database::pushes), and from where.
    pub fn finish(&mut self) -> Vec<(Subscriber, u64)> {
        if self.edit_frozen(|frozen| frozen.finish()).is_some() {
            self.show_outline();
            return Vec::new();
        }
        self.format().during(|| self.close_entry())
    }

    /// Lets each entry leave so many bytes of pages unpacked. This changes no row, so each replica goes by its own memory.
    pub fn allow_swelling(&mut self, bytes: usize) {
        self.txn.swelling.allow(bytes);
    }

    /// Says what an entry spares when it packs. That changes no row either.
    pub fn spare(&mut self, sparing: Sparing) {
        self.txn.swelling.spare(sparing);
    }

    /// The partitions to which the last entry has sent an [awaited](crate::Message::is_awaited) message.
    pub fn awaited_at(&self) -> &[PartitionId] {
        &self.txn.awaited_at
    }

    /// How many rows the last entry has worked through for its messages and chores.
    pub fn whole_effort(&self) -> usize {
        self.txn.whole_effort
    }

    fn open_entry(&mut self, header: Header) {
        // Reads and pushes may have made reports. Only the leader runs those, so they must not reach the tables.
        invariant::take_reports();
        self.txn.swelling.begin();
        self.txn.awaited_at.clear();
        self.txn.whole_effort = 0;
        let before = *self.header();
        let stamp = header.stamp.at_least(before.stamp);
        self.txn.system.header = Header { stamp, ..header };
        if header.format > before.format && before.format < Format::FIRST_ROLLING {
            self.tell(Occasion::Upgraded { from: before.format });
        }
        // A partition that has run no entry has no rows, and only the format that its process happened to have.
        for to in (before.format.max(Format::FIRST_ROLLING).0..header.format.0).filter(|_| before.term > 0) {
            self.tell(Occasion::Raised { to: Format(to + 1) });
        }
        if header.unsafe_recoveries > before.unsafe_recoveries {
            let subject = format!("partition {}", self.here());
            self.txn.log_event("unsafe_recovery", subject, "it may have lost its last entries");
            self.txn.system.streams.out_of_step = false;
            self.txn.system.streams.has_gone_back = false;
            self.txn.ask_for_repair(header.unsafe_recoveries);
        }
        self.begin_wanted_repair();
        if header.term != before.term {
            let leader = self.map().stores.get(&header.leader).map(|store| store.name.clone());
            self.txn.log_event("election", leader.unwrap_or_default(), format!("term {}", header.term));
            self.tell(Occasion::Elected { last_term: before.term });
        }
        if header.ticks > 0 {
            self.txn.system.all_ticks += u64::from(header.ticks);
            self.txn.forget_fullness();
        }
        if !self.repair.is_under_way() {
            self.txn.announce_fullness(before.held);
            self.tell(Occasion::Begin);
        }
    }

    fn close_entry(&mut self) -> Vec<(Subscriber, u64)> {
        while self.repair.is_under_way() && (self.deliver_own_batch() || self.do_chore()) {}
        if self.repair.is_under_way() {
            self.txn.system.repair.findings.rows += self.txn.effort as u64;
            self.tell(Occasion::FinishInRepair);
            self.report_if_idle();
        } else {
            self.finish_work();
        }
        for rule in invariant::take_reports() {
            self.txn.system.broken_invariants += 1;
            self.txn.log_event("invariant_broken", format!("partition {}", self.here()), rule);
        }
        let now = self.now();
        self.txn.system.streams.pack(now);
        (self.txn.effort, self.txn.paid_for) = (0, 0);

        let mut notices = std::mem::take(&mut self.txn.notices);
        notices.sort_unstable();
        notices.dedup_by_key(|&mut (subscriber, _)| subscriber);
        notices
    }

    fn finish_work(&mut self) {
        if self.has_ticked() {
            self.tell(Occasion::Tick);
        }
        self.resume();
        // Chores have a budget of their own, so that a flood of other messages cannot starve them.
        let is_flooded = !self.txn.has_budget();
        self.txn.effort = 0;
        while self.txn.effort < chores::ROWS_AN_ENTRY + self.txn.paid_for && self.do_chore() {
            match is_flooded {
                true => self.tell(Occasion::Resume),
                false => self.resume(),
            }
        }
        for service in self.application.services.iter().rev() {
            service.on(self.tables.as_mut(), &mut self.txn, Occasion::Finish);
        }
    }

    /// Lets the services go on with what has been woken, and with what they send to this partition.
    fn resume(&mut self) {
        self.tell(Occasion::Resume);
        while self.deliver_own_batch() {
            self.tell(Occasion::Resume);
        }
    }

    /// Returns whether there was a chore, and the budget for it.
    fn do_chore(&mut self) -> bool {
        let may_go_on = self.txn.has_budget() && !self.is_throttled();
        let Some(chore) = may_go_on.then(|| self.txn.system.streams.chores.pop()).flatten() else {
            return false;
        };
        self.receive_batch(self.here(), &chore);
        self.txn.spend(EFFORT_A_CHORE);
        true
    }

    pub(super) fn tell(&mut self, occasion: Occasion) {
        for service in &self.application.services {
            service.on(self.tables.as_mut(), &mut self.txn, occasion);
        }
    }

    /// Handles the oldest batch that this partition has sent to itself, as far as the entry's budget goes. Returns
    /// whether it handled anything.
    fn deliver_own_batch(&mut self) -> bool {
        let (here, now) = (self.here(), self.now());
        let may_go_on = self.txn.has_budget() && !self.is_throttled();
        let batch = may_go_on.then(|| self.txn.system.streams.take_own(here, now));
        let Some((number, batch)) = batch.flatten() else { return false };
        let mut messages = Messages::of(&batch);
        for position in 0.. {
            if !self.txn.has_budget() {
                break;
            }
            let Some(message) = self.next_message(&mut messages, position) else { break };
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
    pub(super) fn receive_batch(&mut self, partition: PartitionId, batch: &Batch) {
        let mut messages = Messages::of(batch);
        for position in 0.. {
            let Some(message) = self.next_message(&mut messages, position) else { break };
            self.receive(Sender { partition, at: batch.at }, message);
        }
    }

    /// Takes the message at `position`. If that begins a group, the services first warm the cache for the group.
    #[inline]
    fn next_message<'a>(&self, messages: &mut Messages<'a>, position: usize) -> Option<RawMessage<'a>> {
        if position.is_multiple_of(MESSAGES_A_GROUP) && messages.clone().nth(1).is_some() {
            for service in &self.application.services {
                service.warm_for_messages(self.tables.as_ref(), messages.clone().take(MESSAGES_A_GROUP));
            }
        }
        messages.next()
    }

    fn receive(&mut self, from: Sender, message: RawMessage) {
        self.pack_if_swollen();
        if let Some(fragment) = message.decode::<Fragment>() {
            self.txn.spend(EFFORT_A_FRAGMENT);
            let id = fragment.of;
            if let Some(bytes) = self.txn.system.streams.join(from.partition, fragment) {
                self.receive(from, RawMessage { id, bytes: &bytes, ..message });
            }
        } else if message.format < Format::FIRST_ROLLING
            && let Some(translations) = self.translate(message)
        {
            for Translation { id, bytes } in translations {
                self.receive(from, RawMessage { id, format: self.format(), bytes: &bytes });
            }
        } else if let Some(message) = message.decode::<PhaseMessage>() {
            self.on_phase_message(from.partition, message);
        } else if let Some(service) =
            self.application.service(message.id.service).ok().or_broken("a message is for a service")
        {
            self.txn.system.repair.has_worked |= self.repair.is_under_way();
            service.handle(self.tables.as_mut(), &mut self.txn, from, message);
        }
    }

    #[inline]
    pub(super) fn pack_if_swollen(&mut self) {
        let Database { txn, tables, .. } = self;
        if txn.swelling.is_excessive() {
            txn.swelling.undo_with(|sweep| {
                txn.system.pack(sweep);
                tables.pack(sweep);
            });
        }
    }
}
