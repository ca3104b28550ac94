//! Named mailboxes: receivers with state, for programs outside a task.
//!
//! A mailbox's messages and its state are on one partition, so a step that consumes, writes state and
//! sends is one local transaction. What it sends goes by the streams, which keep its order. (A task's
//! mail is kept with its job: see [`scheduler`](crate::scheduler).)

use crate::Kernel;
use crate::procedure::{Query, Run, require, require_name};
use crate::record::Record;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tablestack_protocol::limits::{MAILBOX_MESSAGES, MAX_STATE_BYTES, PAGE_ROWS};
use tablestack_protocol::mail::{Body, Inbox, Message, Receive, RemoveMailbox, SendMail, Step};
use tablestack_protocol::{Name, PartitionId, Refusal};
use tablestack_tables::Tree;

/// A page of mail ends with the message that takes its bodies over this size.
pub(crate) const PAGE_BYTES: u64 = 1 << 20;

#[derive(Clone, Default, Serialize)]
pub struct Mail {
    pub mailboxes: Tree<Name, Mailbox>,
    /// By mailbox and order of arrival.
    pub messages: Tree<(Name, u64), Message>,
    /// Mailboxes, here or elsewhere, that have asked this partition to hold back.
    crowded: Tree<Name, ()>,
    /// The version of a new mailbox: above that of any that was removed.
    first_version: u64,
}

tablestack_tables::persist!(Mail { values: first_version; tables: mailboxes, messages, crowded });

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Mailbox {
    pub version: u64,
    pub state: Bytes,
    pub arrived: u64,
    pub consumed: u64,
    pub sent: u64,
    /// The partitions that it has asked to hold back.
    holding_back: Vec<PartitionId>,
}

impl Mailbox {
    pub fn waiting(&self) -> u64 {
        self.arrived - self.consumed
    }
}

/// As many of `messages` as fit in one answer or lease.
pub(crate) fn page(messages: impl Iterator<Item = Message>) -> impl Iterator<Item = Message> {
    let mut bytes = 0;
    messages.take(PAGE_ROWS).take_while(move |message| {
        let fits = bytes < PAGE_BYTES;
        bytes += message.body.size();
        fits
    })
}

fn full(mailbox: &str) -> Refusal {
    Refusal::Full(format!(
        "mailbox {mailbox} is full, or is not taking mail; it must be read before more is sent"
    ))
}

impl Run for SendMail {
    fn run(self, kernel: &mut Kernel) -> Result<(), Refusal> {
        require_name(&self.sender)?;
        let mailbox = kernel.mailbox(&self.mailbox)?;
        if mailbox.waiting() >= MAILBOX_MESSAGES {
            return Err(full(&self.mailbox));
        }
        let bodies: Vec<Body> =
            kernel.adopt(|adoption| self.bodies.into_iter().map(|body| adoption.body(body)).collect())?;
        for (seq, body) in (mailbox.arrived..).zip(bodies) {
            kernel.mail.append(&self.mailbox, Message { sender: self.sender.clone(), seq, body });
        }
        Ok(())
    }
}

impl Query for Receive {
    fn answer(&self, kernel: &Kernel) -> Result<Inbox, Refusal> {
        let mailbox = kernel.mailbox(&self.mailbox)?;
        if self.wait && mailbox.waiting() == 0 {
            return Err(Refusal::NotYet);
        }
        let rows = kernel.mail.messages.iter_from(&(self.mailbox.clone(), 0));
        let oldest = rows.map(|(_, message)| message).take(mailbox.waiting().min(self.limit.into()) as usize);
        let messages = page(oldest.cloned()).collect();
        Ok(Inbox { version: mailbox.version, waiting: mailbox.waiting(), state: mailbox.state, messages })
    }
}

impl Run for Step {
    fn run(self, kernel: &mut Kernel) -> Result<u64, Refusal> {
        let mut mailbox = kernel.mailbox(&self.mailbox)?;
        if mailbox.version != self.version {
            return Err(Refusal::MailboxChanged(self.mailbox));
        }
        require(
            u64::from(self.consume) <= mailbox.waiting(),
            "a step consumes more messages than there are",
        )?;
        require(self.state.len() <= MAX_STATE_BYTES, "a mailbox's state is too large")?;
        for (to, _) in &self.sends {
            require_name(to)?;
            let crowded = *to != self.mailbox && kernel.mail.crowded.contains(to);
            if crowded || kernel.streams.is_congested(kernel.map.mailbox_home(to)) {
                return Err(full(to));
            }
        }
        let sends: Vec<(Name, Body)> = kernel.adopt(|adoption| {
            self.sends.into_iter().map(|(to, body)| Ok((to, adoption.body(body)?))).collect()
        })?;

        for (to, body) in sends {
            kernel.send_to_mailbox(to, Message { sender: self.mailbox.clone(), seq: mailbox.sent, body });
            mailbox.sent += 1;
        }
        kernel.consume(&self.mailbox, &mut mailbox, self.consume.into());
        (mailbox.version, mailbox.state) = (self.version + 1, self.state);
        kernel.mail.mailboxes.insert(self.mailbox, mailbox);
        Ok(self.version + 1)
    }
}

impl Run for RemoveMailbox {
    fn run(self, kernel: &mut Kernel) -> Result<(), Refusal> {
        kernel.mailbox(&self.mailbox)?;
        if let Some(mut mailbox) = kernel.mail.mailboxes.remove(&self.mailbox) {
            let all = mailbox.waiting();
            kernel.consume(&self.mailbox, &mut mailbox, all);
            kernel.mail.first_version = kernel.mail.first_version.max(mailbox.version + 1);
        }
        Ok(())
    }
}

impl Mail {
    fn append(&mut self, name: &Name, message: Message) -> &mut Mailbox {
        let mailbox = self
            .mailboxes
            .get_or_insert_with(name, || Mailbox { version: self.first_version, ..Mailbox::default() });
        self.messages.insert((name.clone(), mailbox.arrived), message);
        mailbox.arrived += 1;
        mailbox
    }

    pub(crate) fn hear_crowded(&mut self, mailbox: Name, crowded: bool) {
        if crowded {
            self.crowded.insert(mailbox, ())
        } else {
            self.crowded.remove(&mailbox)
        };
    }
}

impl Kernel {
    pub(crate) fn send_to_mailbox(&mut self, mailbox: Name, message: Message) {
        self.post(self.map.mailbox_home(&mailbox), Record::MailboxMail { mailbox, message });
    }

    /// Mail on a stream cannot be refused, so a full mailbox asks its sender to hold back what follows.
    pub(crate) fn deliver_to_mailbox(&mut self, from: PartitionId, name: Name, message: Message) {
        let mailbox = self.mail.append(&name, message);
        if mailbox.waiting() >= MAILBOX_MESSAGES && !mailbox.holding_back.contains(&from) {
            mailbox.holding_back.push(from);
            self.post(from, Record::Crowded { mailbox: name, crowded: true });
        }
    }

    /// A copy of the mailbox's row, or of the row that it would have.
    fn mailbox(&self, name: &Name) -> Result<Mailbox, Refusal> {
        require_name(name)?;
        require(self.map.mailbox_home(name) == self.partition, "the mailbox is on another partition")?;
        let new = || Mailbox { version: self.mail.first_version, ..Mailbox::default() };
        Ok(self.mail.mailboxes.get(name).cloned().unwrap_or_else(new))
    }

    fn consume(&mut self, name: &Name, mailbox: &mut Mailbox, count: u64) {
        mailbox.consumed += count;
        let (end, mut bodies) = ((name.clone(), mailbox.consumed), Vec::new());
        self.mail.messages.drain_from(
            &(name.clone(), 0),
            |key| *key < end,
            |_, message| bodies.push(message.body),
        );
        bodies.into_iter().for_each(|body| self.free_body(body));
        if mailbox.waiting() < MAILBOX_MESSAGES / 2 {
            for sender in std::mem::take(&mut mailbox.holding_back) {
                self.post(sender, Record::Crowded { mailbox: name.clone(), crowded: false });
            }
        }
    }
}
