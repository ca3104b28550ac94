//! The mail service's tables.

use crate::protocol::mail::Message;
use crate::protocol::{Name, PartitionId};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tablestack_tables::{FrozenTables, Tree};

/// The mail service's counter.
#[derive(Clone, Default, FrozenTables)]
pub struct Mail {
    /// The named mailboxes whose home the partition is.
    #[table]
    pub mailboxes: Tree<Name, Mailbox>,
    /// The messages that wait in those, in their order of arrival.
    #[table]
    pub messages: Tree<(Name, u64), Message>,
    /// The mailboxes, anywhere, that have asked the partition to stop sending to them for now.
    #[table]
    pub(crate) crowded: Tree<Name, ()>,
    /// The version that a new mailbox starts with. It is above that of every mailbox that was removed.
    pub(crate) first_version: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Mailbox {
    /// Changes with each step.
    pub version: u64,
    /// What its last step left.
    pub state: Bytes,
    /// All the messages that have ever arrived.
    pub arrived: u64,
    /// All that its steps have consumed.
    pub consumed: u64,
    /// All that its steps have sent.
    pub sent: u64,
    /// The partitions that it has asked to stop sending for now.
    pub(crate) holding_back: Vec<PartitionId>,
}

impl Mailbox {
    pub fn waiting(&self) -> u64 {
        self.arrived - self.consumed
    }
}

impl Mail {
    /// After an unsafe recovery, a receiver may hold a delivery of messages that were undone. Its step must not consume
    /// those that take their places, so every mailbox gets a version that none has had.
    pub(crate) fn skip_versions(&mut self, unused: u64) {
        self.first_version = self.first_version.max(unused);
        let names: Vec<Name> = self.mailboxes.iter().map(|(name, _)| name.clone()).collect();
        for name in &names {
            if let Some(mailbox) = self.mailboxes.get_mut(name) {
                mailbox.version = mailbox.version.max(unused);
            }
        }
    }

    /// A mailbox exists from its first use. It numbers its messages itself, since senders' names are used again.
    pub(crate) fn append(&mut self, name: &Name, message: Message) -> &mut Mailbox {
        let new = || Mailbox { version: self.first_version, ..Mailbox::default() };
        let mailbox = self.mailboxes.get_or_insert_with(name, new);
        self.messages.insert((name.clone(), mailbox.arrived), Message { seq: mailbox.arrived, ..message });
        mailbox.arrived += 1;
        mailbox
    }
}
