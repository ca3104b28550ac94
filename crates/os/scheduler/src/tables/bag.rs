//! A bag: messages for one task, which lie encoded one after another.

use serde::{Deserialize, Serialize};
use tablestack_protocol::content::Content;
use tablestack_protocol::mail::Message;
use tablestack_protocol::{Format, codec};
use tablestack_tables::Row;

/// A bag is full when it is this large, or has this many messages or bytes of bodies on disk.
const BAG_BYTES: usize = 8 << 10;
const BAG_MESSAGES: u16 = 256;
const BAG_STORED_BYTES: u32 = 256 << 10;
/// A new bag has this much room for each message that it expects, so that most never grow.
const EXPECTED_BYTES: usize = 160;

#[derive(Clone, Debug, Default, Serialize, Deserialize, Row)]
pub struct Bag {
    /// How many messages are in the bag.
    count: u16,
    /// The format in which they are encoded, if there are any.
    format: Option<Format>,
    /// The size of those of their bodies that are on disk. Each counts at least 1.
    pub(crate) stored: u32,
    /// The messages. Only the worker that holds their receiver's lease may read them.
    #[column(secret)]
    #[serde(with = "serde_bytes")]
    pub(crate) encoded: Vec<u8>,
}

/// A [`Message`] on its way into a bag.
pub(crate) struct EncodedMessage<'a> {
    pub format: Format,
    pub bytes: &'a [u8],
    /// Its body, if that is on disk.
    pub stored: Option<Content>,
}

impl Bag {
    /// The task expects so many more messages, this one included.
    pub(crate) fn push(&mut self, message: &EncodedMessage, expected: u32) {
        if self.count == 0 {
            self.encoded.reserve_exact(BAG_BYTES.min(expected as usize * EXPECTED_BYTES));
        }
        if *self.format.get_or_insert(message.format) == message.format {
            self.encoded.extend_from_slice(message.bytes);
        } else {
            self.encode_anew_with(message);
        }
        self.count += 1;
        self.stored += message.stored.as_ref().map_or(0, |content| content.size().max(1) as u32);
    }

    /// Adds a message that was sent on the other side of an upgrade than those in the bag.
    #[cold]
    fn encode_anew_with(&mut self, message: &EncodedMessage) {
        let mut encoded = Vec::new();
        let messages = self.messages().chain(codec::decode_each(message.format, message.bytes));
        messages.for_each(|message| codec::encode_into(&message, &mut encoded));
        self.encoded = encoded;
        self.format = Some(Format::in_force());
    }

    pub(crate) fn count(&self) -> u32 {
        self.count.into()
    }

    pub(crate) fn format(&self) -> Format {
        self.format.unwrap_or_default()
    }

    pub(crate) fn is_full(&self) -> bool {
        self.encoded.len() >= BAG_BYTES || self.count >= BAG_MESSAGES || self.stored >= BAG_STORED_BYTES
    }

    pub(crate) fn messages(&self) -> impl Iterator<Item = Message> {
        codec::decode_each(self.format(), &self.encoded)
    }

    /// What must be freed when the bag is dropped.
    pub(crate) fn contents(&self) -> impl Iterator<Item = Content> {
        let encoded = if self.stored > 0 { &self.encoded[..] } else { &[] };
        codec::decode_each(self.format(), encoded).filter_map(|message: Message| message.body.into_stored())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tablestack_protocol::mail::Body;

    #[test]
    fn a_bag_takes_messages_from_both_sides_of_an_upgrade() {
        [Format::FIRST_ROLLING, Format::CURRENT].into_iter().for_each(|it| it.during(|| fill_in(it)));
    }

    fn fill_in(newer: Format) {
        let mut bag = Bag::default();
        for (seq, format) in (0..).zip([Format(11), newer, Format(11)]) {
            let message = Message { sender: "sender".into(), seq, body: Body::Inline("word".into()) };
            let bytes = &format.during(|| codec::encode(&message));
            bag.push(&EncodedMessage { format, bytes, stored: None }, 1);
        }
        assert_eq!(bag.format, Some(newer));
        assert!(bag.messages().map(|message| message.seq).eq(0..3));
    }
}
