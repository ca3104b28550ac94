//! The mail service: named mailboxes, which are receivers with state, for programs outside a task.
//!
//! A mailbox's messages and its state are on one partition, so a step that consumes, writes state and sends is one
//! local transaction. What it sends goes by the streams, which keep its order. A task's own messages are the
//! scheduler's, which keeps them with the task.
//!
//! From the bottom up: `tables`, `delivery` between partitions, the clients' `procedures`, and the `Post` through
//! which other services send.

mod delivery;
mod post;
mod procedures;
mod tables;

pub use delivery::MailMessage;
pub use post::{Post, adopt_body};
pub use tables::Mail;

use crate::engine::{Occasion, Service, Stored, Txn};
use crate::protocol::mail::{RemoveMailbox, SendMail, Step};
use crate::protocol::procedure::ServiceId;
use crate::protocol::procedures::MAIL;

impl Service for Mail {
    const ID: ServiceId = MAIL;
    const PROCEDURES: &[Stored<Mail>] = &[
        Stored::call::<SendMail>(),
        Stored::call::<Step>(),
        Stored::call::<RemoveMailbox>(),
        Stored::message::<MailMessage>(),
    ];
    type Context<'a> = &'a mut Txn;

    fn on(&mut self, txn: &mut Txn, occasion: Occasion) {
        match occasion {
            Occasion::Loss => {
                self.skip_versions(txn.serials_skipped());
                self.reset_backpressure(txn, |_| true);
            }
            Occasion::PeerLoss(peer) => self.reset_backpressure(txn, |it| it == peer),
            _ => {}
        }
    }
}
