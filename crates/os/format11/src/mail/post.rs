//! What the mail service offers to other services.

use crate::engine::{Adoption, System, Txn};
use crate::mail::delivery;
use crate::mail::tables::Mail;
use crate::protocol::limits::{INLINE_BODY_BYTES, MAX_MESSAGE_BYTES};
use crate::protocol::mail::{Body, MailMisuse, Message};
use crate::protocol::{Name, Refusal, ensure};
use crate::wire::content::NewContent;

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
