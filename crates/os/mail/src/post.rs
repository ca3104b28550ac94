//! What the mail service offers to other services.

use crate::delivery;
use crate::tables::Mail;
use tablestack_engine::{Adoption, System, Txn};
use tablestack_protocol::content::NewContent;
use tablestack_protocol::limits::{INLINE_BODY_BYTES, MAX_MESSAGE_BYTES, PAGE_BYTES, PAGE_ROWS};
use tablestack_protocol::mail::{Body, MailMisuse, Message};
use tablestack_protocol::{Name, Refusal, ensure};

/// The way to mailboxes. It gives no access to their tables.
pub struct Post<'a>(&'a Mail);

impl<'a> From<&'a Mail> for Post<'a> {
    fn from(mail: &'a Mail) -> Post<'a> {
        Post(mail)
    }
}

impl Post<'_> {
    /// This cannot be refused. A caller holds back by starting no work that would send to a jammed mailbox.
    pub fn send(&self, txn: &mut Txn, mailbox: Name, message: Message) {
        delivery::send(txn, mailbox, message);
    }

    /// Whether the mailbox has asked this partition to hold back, or its home is congested.
    pub fn is_jammed(&self, system: &System, mailbox: &Name) -> bool {
        self.0.crowded.contains(mailbox) || system.streams.is_congested(system.map().home_of(mailbox))
    }
}

/// Adopts the body of a message, to a mailbox or to a task.
pub fn adopt_body(adoption: &mut Adoption, offer: Body<NewContent>) -> Result<Body, Refusal> {
    let body = offer.convert(|content| adoption.content(content))?;
    let limit = if body.stored().is_some() { MAX_MESSAGE_BYTES } else { INLINE_BODY_BYTES };
    ensure(body.size() <= limit as u64, MailMisuse::MessageTooLarge)?;
    Ok(body)
}

/// As many of `messages` as fit in one answer.
pub fn page(messages: impl Iterator<Item = Message>) -> impl Iterator<Item = Message> {
    let mut bytes = 0;
    messages.take(PAGE_ROWS).take_while(move |message| {
        let fits = bytes < PAGE_BYTES;
        bytes += message.body.size();
        fits
    })
}
