//! A task's mail, from its arrival to the commit that consumes it.
//!
//! Messages lie encoded, one after another, in *bags*. The bag that is being filled is in the task's own
//! row, so for most tasks an arrival touches nothing else, and consuming all is one free. Full bags move
//! to a table, so that millions of messages are many small rows.

use super::parts::Part;
use super::task::Pending;
use crate::Kernel;
use crate::mail::{self, PAGE_BYTES};
use crate::procedure::Query;
use serde::{Deserialize, Serialize};
use std::mem;
use std::ops::Range;
use tablestack_protocol::codec::Encoded;
use tablestack_protocol::content::Content;
use tablestack_protocol::limits::PAGE_ROWS;
use tablestack_protocol::mail::{Body, Message, ReadMail};
use tablestack_protocol::{JobId, Refusal, TaskNumber, Time, codec};

/// A bag is full when it is this large, or has this many messages or bytes of bodies on disk.
const BAG_BYTES: usize = 8 << 10;
const BAG_MESSAGES: u32 = 256;
const BAG_STORED_BYTES: u32 = 256 << 10;
/// A receiver's steps come one after another, so one that is behind catches up only by large ones.
const STEP_PAGES: usize = 16;
/// A new bag has this much room for each message that it expects, so that most never grow.
const EXPECTED_BYTES: usize = 160;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Bag {
    count: u32,
    /// The size of the bodies that are on disk.
    stored: u32,
    #[serde(with = "serde_bytes")]
    encoded: Vec<u8>,
}

impl Bag {
    fn push(&mut self, message: &Message, expected: u32) {
        if self.count == 0 {
            self.encoded.reserve_exact(BAG_BYTES.min(expected as usize * EXPECTED_BYTES));
        }
        codec::encode_into(message, &mut self.encoded);
        self.count += 1;
        if let Body::Stored(content) = &message.body {
            self.stored += content.size() as u32;
        }
    }

    fn is_full(&self) -> bool {
        self.encoded.len() >= BAG_BYTES || self.count >= BAG_MESSAGES || self.stored >= BAG_STORED_BYTES
    }

    fn messages(&self) -> impl Iterator<Item = Message> {
        codec::decode_each(&self.encoded)
    }

    /// What must be freed when the bag is dropped.
    pub(super) fn contents(&self) -> impl Iterator<Item = Content> {
        let encoded = if self.stored > 0 { &self.encoded[..] } else { &[] };
        codec::decode_each(encoded).filter_map(|message: Message| message.body.into_stored())
    }
}

impl Pending {
    /// Takes the open bag, with the number of its first message.
    fn close_bag(&mut self) -> (u32, Bag) {
        let mut bag = mem::take(&mut self.bag);
        bag.encoded.shrink_to_fit();
        (self.arrived - bag.count, bag)
    }
}

impl Part {
    /// Every unconsumed message, with its receiver.
    pub fn messages(&self) -> impl Iterator<Item = (TaskNumber, Message)> {
        let receivers = self.tasks.iter_from(0).take_while(|_| self.unconsumed > 0);
        let receivers = receivers.filter_map(|(number, task)| Some((number, task.pending()?)));
        receivers.flat_map(|(number, pending)| {
            self.mail_of(number, pending, pending.consumed).map(move |message| (number, message))
        })
    }

    /// A task's messages, from the one that arrived `from`th.
    pub(crate) fn mail_of<'a>(
        &'a self,
        number: TaskNumber,
        pending: &'a Pending,
        from: u32,
    ) -> impl Iterator<Item = Message> {
        let open_from = pending.arrived - pending.bag.count;
        let holder = (from < open_from).then(|| self.bags.floor(&(number, from))).flatten();
        let first = holder.filter(|((to, _), _)| *to == number).map(|&((_, first), _)| first);
        let full = first.into_iter().flat_map(move |first| self.full_bags(number, first));
        let skipped = from.saturating_sub(first.unwrap_or(open_from));
        full.chain([&pending.bag]).flat_map(Bag::messages).skip(skipped as usize)
    }

    /// The first page of a task's oldest `count` messages. Mostly that is the open bag, just as it is.
    pub(super) fn first_page_of_mail(
        &self,
        number: TaskNumber,
        pending: &Pending,
        count: u32,
    ) -> Encoded<Vec<Message>> {
        if count == pending.bag.count && pending.consumed + count == pending.arrived {
            return Encoded::from_run(count as usize, &pending.bag.encoded);
        }
        let messages = self.mail_of(number, pending, pending.consumed).take(count as usize);
        Encoded::new(&mail::page(messages).collect())
    }

    fn full_bags(&self, number: TaskNumber, first: u32) -> impl Iterator<Item = &Bag> {
        self.bags.iter_from(&(number, first)).map_while(move |((to, _), bag)| (*to == number).then_some(bag))
    }

    /// How many messages the task's next lease consumes. A step takes whole bags, and a bounded number of pages.
    pub(super) fn set_aside_mail(&mut self, number: TaskNumber) -> Option<u32> {
        let pending = self.tasks.get(number)?.pending()?;
        let (unread, consumed) = (pending.unread(), pending.consumed);
        if !pending.spec.in_steps {
            return Some(unread);
        }
        if pending.bag.count > 0 {
            let (first, bag) = self.tasks.edit(number).pending_mut()?.close_bag();
            self.bags.insert((number, first), bag);
        }
        let (mut count, mut bytes) = (0, 0);
        for bag in self.full_bags(number, consumed) {
            bytes += bag.encoded.len() as u64 + u64::from(bag.stored);
            if bytes > STEP_PAGES as u64 * PAGE_BYTES || (count + bag.count) as usize > STEP_PAGES * PAGE_ROWS
            {
                break;
            }
            count += bag.count;
        }
        Some(count.min(unread))
    }

    /// Drops a task's oldest `count` messages, and returns their bodies on disk. The last message that
    /// it expects takes along any that an invalid job has sent beyond it.
    pub(super) fn consume_mail(&mut self, number: TaskNumber, count: u32) -> Vec<Content> {
        let Some(pending) = self.tasks.edit(number).pending_mut() else { return Vec::new() };
        let (from, open_from) = (pending.consumed, pending.arrived - pending.bag.count);
        let end =
            if from.saturating_add(count) >= pending.spec.messages { pending.arrived } else { from + count };
        let open = if end > open_from { mem::take(&mut pending.bag) } else { Bag::default() };
        pending.consumed = end;
        self.drop_mail(number, from..end, &open)
    }

    /// Likewise all the mail of a task that is done, whose `pending` has left its row and may be frozen.
    pub(super) fn consume_all_mail(&mut self, number: TaskNumber, pending: &Pending) -> Vec<Content> {
        self.drop_mail(number, pending.consumed..pending.arrived, &pending.bag)
    }

    /// The `messages` are whole bags, of which `open` is the last.
    fn drop_mail(&mut self, number: TaskNumber, messages: Range<u32>, open: &Bag) -> Vec<Content> {
        let mut contents = Vec::new();
        if messages.len() > open.count as usize {
            let (from, end) = ((number, messages.start), (number, messages.end));
            self.bags.drain_from(&from, |&key| key < end, |_, bag| contents.extend(bag.contents()));
        }
        contents.extend(open.contents());
        self.unconsumed -= messages.len() as u64;
        contents
    }
}

impl Kernel {
    pub(crate) fn deliver_to_task(&mut self, job: JobId, number: TaskNumber, message: Message, at: Time) {
        let Some(part) = self.scheduler.part(job).filter(|part| !part.removed) else {
            return self.free_body(message.body);
        };
        let task = part.tasks.edit(number);
        let Some(pending) = task.pending_mut().filter(|pending| pending.arrived < u32::MAX) else {
            return self.free_body(message.body);
        };
        pending.bag.push(&message, pending.spec.messages.saturating_sub(pending.arrived));
        pending.arrived += 1;
        if pending.bag.is_full() {
            let (first, bag) = pending.close_bag();
            part.bags.insert((number, first), bag);
        }
        part.unconsumed += 1;
        task.ready_at = task.ready_at.max(at);
        self.reconsider(job, number);
    }
}

impl Query for ReadMail {
    fn answer(&self, kernel: &Kernel) -> Result<Vec<Message>, Refusal> {
        let part = kernel.scheduler.parts.get(&self.job).ok_or(Refusal::NoSuchJob)?;
        let pending = part.tasks.get(self.task).and_then(|task| task.pending());
        let Some(pending) = pending else { return Ok(Vec::new()) };
        let from = pending.consumed.saturating_add(self.from);
        let rest = part.mail_of(self.task, pending, from);
        Ok(mail::page(rest.take(pending.spec.messages.saturating_sub(from) as usize)).collect())
    }
}
