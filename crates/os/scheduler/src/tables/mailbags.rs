//! A task's messages, from their arrival to the commit that consumes them.
//!
//! Messages lie encoded, one after another, in *bags*. The bag that is being filled is in the task's own row, so for
//! most tasks an arrival touches nothing else, and consuming them all frees one buffer. Full bags move to a table, so
//! that millions of messages are many small rows.

use super::bag::{Bag, EncodedMessage};
use super::part::Part;
use super::task::Pending;
use std::mem;
use std::ops::Range;
use tablestack_engine::OrBroken;
use tablestack_mail::page;
use tablestack_protocol::codec::Encoded;
use tablestack_protocol::content::Content;
use tablestack_protocol::limits::{PAGE_BYTES, PAGE_ROWS};
use tablestack_protocol::mail::Message;
use tablestack_protocol::{TaskNumber, Time};
use tablestack_tables::Portion;

/// A step takes up to this many pages of messages. A receiver's steps run one after another, so a receiver that is
/// behind needs large steps to catch up.
const STEP_PAGES: usize = 16;

impl Pending {
    /// Takes the open bag, with the number of its first message.
    fn close_bag(&mut self) -> (u32, Bag) {
        let mut bag = mem::take(&mut self.bag);
        bag.encoded.shrink_to_fit();
        (self.arrived - bag.count(), bag)
    }
}

impl Part {
    /// Every unconsumed message, with its receiver.
    pub fn messages(&self) -> impl Iterator<Item = (TaskNumber, Message)> {
        self.messages_in(Portion::WHOLE)
    }

    /// The unconsumed messages of one portion of the part's tasks.
    pub fn messages_in(&self, portion: Portion) -> impl Iterator<Item = (TaskNumber, Message)> {
        let receivers = self.tasks.iter_portion(portion).take_while(|_| self.unconsumed > 0);
        let receivers = receivers.filter_map(|(number, task)| Some((number, task.pending()?)));
        receivers.flat_map(|(number, pending)| {
            self.mail_of(number, pending, pending.consumed).map(move |message| (number, message))
        })
    }

    /// A task's messages in order of arrival, starting at number `from`.
    pub(crate) fn mail_of<'a>(
        &'a self,
        number: TaskNumber,
        pending: &'a Pending,
        from: u32,
    ) -> impl Iterator<Item = Message> {
        let open_from = pending.arrived - pending.bag.count();
        let holder = (from < open_from).then(|| self.bags.floor(&(number, from))).flatten();
        let first = holder.filter(|((to, _), _)| *to == number).map(|&((_, first), _)| first);
        let full = first.into_iter().flat_map(move |first| self.full_bags(number, first));
        let skipped = from.saturating_sub(first.unwrap_or(open_from));
        full.chain([&pending.bag]).flat_map(Bag::messages).skip(skipped as usize)
    }

    /// The first page of a task's oldest `count` messages. Mostly that is the open bag, just as it is.
    pub(crate) fn first_page_of_mail(
        &self,
        number: TaskNumber,
        pending: &Pending,
        count: u32,
    ) -> Encoded<Vec<Message>> {
        if count == pending.bag.count() && pending.consumed + count == pending.arrived {
            return Encoded::from_run(pending.bag.format(), count as usize, &pending.bag.encoded);
        }
        let messages = self.mail_of(number, pending, pending.consumed).take(count as usize);
        Encoded::new(&page(messages).collect())
    }

    fn full_bags(&self, number: TaskNumber, first: u32) -> impl Iterator<Item = &Bag> {
        self.bags.iter_from(&(number, first)).map_while(move |((to, _), bag)| (*to == number).then_some(bag))
    }

    /// Puts an encoded message, which was sent `at` that time, in a task's bag. Returns whether the task took it: one
    /// that is done takes no more.
    pub(crate) fn receive(&mut self, number: TaskNumber, message: &EncodedMessage, at: Time) -> bool {
        let task = self.tasks.edit(number);
        let Some(pending) = task.pending_mut().filter(|pending| pending.arrived < u32::MAX) else {
            return false;
        };
        pending.bag.push(message, pending.spec.messages.saturating_sub(pending.arrived));
        pending.arrived += 1;
        if pending.bag.is_full() {
            let (first, bag) = pending.close_bag();
            self.bags.insert_heavy((number, first), bag);
        }
        task.prompt(at);
        self.unconsumed += 1;
        true
    }

    /// How many messages a step consumes. It takes whole bags, and a bounded number of pages.
    pub(crate) fn set_aside_for_step(&mut self, number: TaskNumber) -> Option<u32> {
        let pending = self.tasks.edit(number).pending_mut().or_broken("a task that starts is not done")?;
        let unread = pending.unread();
        let consumed = pending.consumed;
        if pending.bag.count() > 0 {
            let (first, bag) = pending.close_bag();
            self.bags.insert_heavy((number, first), bag);
        }
        let mut count = 0;
        let mut bytes = 0;
        for bag in self.full_bags(number, consumed) {
            bytes += bag.encoded.len() as u64 + u64::from(bag.stored);
            let is_too_large = bytes > STEP_PAGES as u64 * PAGE_BYTES;
            if is_too_large || (count + bag.count()) as usize > STEP_PAGES * PAGE_ROWS {
                break;
            }
            count += bag.count();
        }
        Some(count.min(unread))
    }

    /// Drops a task's oldest `count` messages, and returns their bodies on disk. If that includes the last message that
    /// the task expects, any extra ones that an invalid job has sent are dropped too.
    pub(crate) fn consume_mail(&mut self, number: TaskNumber, count: u32) -> Vec<Content> {
        let pending = self.tasks.edit(number).pending_mut().or_broken("a task that steps is not done");
        let Some(pending) = pending else { return Vec::new() };
        let from = pending.consumed;
        let open_from = pending.arrived - pending.bag.count();
        let has_all = from.saturating_add(count) >= pending.spec.messages;
        let end = if has_all { pending.arrived } else { from + count };
        let open = if end > open_from { mem::take(&mut pending.bag) } else { Bag::default() };
        pending.consumed = end;
        self.drop_mail(number, from..end, &open)
    }

    /// Drops all the messages of a task that is done, and returns their bodies on disk. `pending` has left the task's
    /// row, and a snapshot may share it, so it is not changed.
    pub(crate) fn consume_all_mail(&mut self, number: TaskNumber, pending: &Pending) -> Vec<Content> {
        self.drop_mail(number, pending.consumed..pending.arrived, &pending.bag)
    }

    /// Drops the range `messages`, which must consist of whole bags. `open` is the last of them.
    fn drop_mail(&mut self, number: TaskNumber, messages: Range<u32>, open: &Bag) -> Vec<Content> {
        let mut contents = Vec::new();
        if messages.len() > open.count() as usize {
            let from = (number, messages.start);
            let end = (number, messages.end);
            self.bags.drain_from(&from, |&key| key < end, |_, bag| contents.extend(bag.contents()));
        }
        contents.extend(open.contents());
        self.unconsumed -= messages.len() as u64;
        contents
    }
}
