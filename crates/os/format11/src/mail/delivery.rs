//! Messages on their way to a mailbox, and backpressure on their senders.
//!
//! A partition message cannot be refused. So a full mailbox takes it, and asks its sender to hold back later ones.

use crate::engine::{self as engine, Handle, Sender, Txn};
use crate::mail::tables::{Mail, Mailbox};
use crate::protocol::limits::MAILBOX_MESSAGES;
use crate::protocol::mail::Message;
use crate::protocol::procedure::ServiceId;
use crate::protocol::procedures::MAIL;
use crate::protocol::{Name, PartitionId};
use serde::{Deserialize, Serialize};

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

impl Mail {
    /// After an unsafe recovery, either side may have forgotten that a mailbox was full, or that it has room again. So
    /// nobody holds back any more between here and the partitions that `which` picks, until the next message finds it full.
    pub(crate) fn reset_backpressure(&mut self, txn: &mut Txn, which: impl Fn(PartitionId) -> bool) {
        let theirs = self.crowded.iter().filter(|(name, _)| which(txn.map().home_of(name)));
        for name in theirs.map(|(name, _)| name.clone()).collect::<Vec<_>>() {
            self.crowded.remove(&name);
        }
        let ours = self.mailboxes.iter().filter(|(_, mailbox)| !mailbox.holding_back.is_empty());
        for name in ours.map(|(name, _)| name.clone()).collect::<Vec<_>>() {
            let Some(Mailbox { holding_back, .. }) = self.mailboxes.get_mut(&name) else { continue };
            for &sender in holding_back.iter().filter(|&&it| which(it)) {
                txn.send(sender, &MailMessage::Cleared(name.clone()));
            }
            holding_back.retain(|&it| !which(it));
        }
    }
}

pub(crate) fn send(txn: &mut Txn, mailbox: Name, message: Message) {
    txn.send(txn.map().home_of(&mailbox), &MailMessage::Deliver { mailbox, message });
}
