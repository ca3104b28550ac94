//! The mail service's tables.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tablestack_protocol::mail::Message;
use tablestack_protocol::{Name, PartitionId};
use tablestack_tables::{Row, Tables, Tree};

/// The mail service's counter.
#[derive(Clone, Default, Tables)]
pub struct Mail {
    /// The named mailboxes whose home the partition is.
    #[table(key(mailbox))]
    pub mailboxes: Tree<Name, Mailbox>,
    /// The messages that wait in those, in their order of arrival.
    #[table(name = "mailbox_messages", key(mailbox, position))]
    pub messages: Tree<(Name, u64), Message>,
    /// The mailboxes, anywhere, that have asked the partition to stop sending to them for now.
    #[table(name = "crowded_mailboxes", key(mailbox))]
    pub(crate) crowded: Tree<Name, ()>,
    /// The version that a new mailbox starts with. It is above that of every mailbox that was removed.
    pub(crate) first_version: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, Row)]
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
    /// A mailbox exists from its first use. It numbers its messages itself, since senders' names are used again.
    pub(crate) fn append(&mut self, name: &Name, message: Message) -> &mut Mailbox {
        let new = || Mailbox { version: self.first_version, ..Mailbox::default() };
        let mailbox = self.mailboxes.get_or_insert_with(name, new);
        self.messages.insert((name.clone(), mailbox.arrived), Message { seq: mailbox.arrived, ..message });
        mailbox.arrived += 1;
        mailbox
    }
}
