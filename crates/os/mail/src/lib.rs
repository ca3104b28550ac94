//! The mail service: named mailboxes, which are receivers with state, for programs outside a task.
//!
//! A mailbox's messages and its state are on one partition, so a step that consumes, writes state and sends is one
//! local transaction. What it sends goes by the streams, which keep its order. A task's own messages are the
//! scheduler's, which keeps them with the task.
//!
//! From the bottom up: `tables`, `delivery` between partitions, the clients' `procedures`, the [`Post`] through
//! which other services send, and the `repair` after an unsafe recovery.

mod delivery;
mod marks;
mod post;
mod procedures;
mod repair;
mod tables;

pub use delivery::MailMessage;
pub use post::{Post, adopt_body, page};
pub use tables::{Mail, Mailbox};

use tablestack_engine::{Occasion, Service, Stored, System, Txn, check};
use tablestack_protocol::delivery::{AwaitMark, MarkSent};
use tablestack_protocol::mail::{ConsumeMail, Receive, RemoveMailbox, SendMail, Step};
use tablestack_protocol::procedure::ServiceId;
use tablestack_protocol::procedures::MAIL;

impl Service for Mail {
    const ID: ServiceId = MAIL;
    const PROCEDURES: &[Stored<Mail>] = &[
        Stored::call::<SendMail>(),
        Stored::call::<Step>(),
        Stored::call::<ConsumeMail>(),
        Stored::call::<RemoveMailbox>(),
        Stored::read::<Receive>(),
        Stored::read::<MarkSent>(),
        Stored::read::<AwaitMark>(),
        Stored::message::<MailMessage>(),
        Stored::message::<repair::Scan>(),
    ];
    type Context<'a> = &'a mut Txn;

    fn on(&mut self, txn: &mut Txn, occasion: Occasion) {
        if let Occasion::Repair(phase) = occasion {
            self.on_phase(txn, phase);
        }
    }

    fn check(&self, _: &System) -> Result<(), String> {
        let waiting: u64 = self.mailboxes.iter().map(|(_, mailbox)| mailbox.waiting()).sum();
        check!(waiting == self.messages.len() as u64, "the mailboxes miscount their messages");
        Ok(())
    }

    fn census(&self) -> Vec<(&'static str, usize)> {
        vec![("mailboxes", self.mailboxes.len()), ("messages", self.messages.len())]
    }
}
