//! The mail service's part in the [repair](tablestack_engine::repair) after an unsafe recovery.

use crate::tables::{Mail, Mailbox};
use serde::{Deserialize, Serialize};
use tablestack_engine::repair::step_of;
use tablestack_engine::{Handle, Message, Sender, Txn};
use tablestack_protocol::Name;
use tablestack_protocol::procedure::ServiceId;
use tablestack_protocol::procedures::MAIL;
use tablestack_protocol::repair::Phase;

const MAILBOXES: Phase = Phase::Mend(0);

/// The next step of a scan, which a partition sends to itself.
#[derive(Serialize, Deserialize)]
pub(crate) enum Scan {
    Mailboxes(Name),
    Messages((Name, u64)),
}

impl Message for Scan {
    const TO: ServiceId = MAIL;
    const NUMBER: u8 = 1;
}

impl Mail {
    pub(crate) fn on_phase(&mut self, txn: &mut Txn, phase: Phase) {
        match phase {
            // Either side may have forgotten that a mailbox was full, or that it has room again. So nobody holds back
            // until the next message finds the mailbox full.
            MAILBOXES => {
                self.crowded = Default::default();
                self.first_version = txn.repair.leap(self.first_version);
                txn.send(txn.here(), &Scan::Mailboxes(Name::default()));
            }
            Phase::Count => txn.send(txn.here(), &Scan::Messages(Default::default())),
            _ => {}
        }
    }
}

impl Handle<Mail> for Scan {
    fn handle(self, mail: &mut Mail, txn: &mut Txn, _: Sender) {
        let next = match (self, txn.repair.phase()) {
            // A receiver may hold a delivery of messages that were undone. Its step must not consume the messages that
            // take their places, so every mailbox gets a version that it has never had.
            (Scan::Mailboxes(from), Some(MAILBOXES)) => {
                let (rows, next) = step_of(mail.mailboxes.iter_from(&from));
                txn.spend(rows.len());
                for (name, mailbox) in rows {
                    let version = txn.repair.leap(mailbox.version);
                    mail.mailboxes.insert(name, Mailbox { version, holding_back: Vec::new(), ..mailbox });
                }
                next.map(Scan::Mailboxes)
            }
            (Scan::Messages(from), Some(Phase::Count)) => {
                let (rows, next) = step_of(mail.messages.iter_from(&from));
                txn.spend(rows.len());
                txn.count(rows.iter().filter_map(|(_, message)| message.body.stored()));
                next.map(Scan::Messages)
            }
            // Another unsafe recovery has interrupted the scan's repair.
            _ => None,
        };
        next.iter().for_each(|next| txn.send(txn.here(), next));
    }
}
