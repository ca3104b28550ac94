//! Messages on their way to a mailbox, and backpressure on their senders.
//!
//! A partition message cannot be refused. So a full mailbox takes it, and asks its sender to hold back later ones.

use crate::tables::Mail;
use serde::{Deserialize, Serialize};
use tablestack_engine::{self as engine, Handle, Sender, Txn};
use tablestack_protocol::Name;
use tablestack_protocol::limits::MAILBOX_MESSAGES;
use tablestack_protocol::mail::Message;
use tablestack_protocol::procedure::ServiceId;
use tablestack_protocol::procedures::MAIL;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MailMessage {
    Deliver {
        mailbox: Name,
        message: Message,
    },
    /// The mailbox is full.
    Crowded(Name),
    /// The mailbox has room again.
    Cleared(Name),
}

impl engine::Message for MailMessage {
    const TO: ServiceId = MAIL;
}

impl Handle<Mail> for MailMessage {
    fn handle(self, mail: &mut Mail, txn: &mut Txn, from: Sender) {
        match self {
            MailMessage::Deliver { mailbox: name, message } => {
                let mailbox = mail.append(&name, message);
                if mailbox.waiting() >= MAILBOX_MESSAGES && !mailbox.holding_back.contains(&from.partition) {
                    mailbox.holding_back.push(from.partition);
                    txn.send(from.partition, &MailMessage::Crowded(name));
                }
            }
            MailMessage::Crowded(name) => _ = mail.crowded.insert(name, ()),
            MailMessage::Cleared(name) => _ = mail.crowded.remove(&name),
        }
    }
}

pub(crate) fn send(txn: &mut Txn, mailbox: Name, message: Message) {
    txn.send(txn.map().home_of(&mailbox), &MailMessage::Deliver { mailbox, message });
}
