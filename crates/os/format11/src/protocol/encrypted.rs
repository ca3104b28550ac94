//! Private bytes that are stored out of line: the bodies of messages, Python values, and logs.
//!
//! Any role may fetch any bytes of a blob log. So their writer encrypts private bytes under a fresh key, which
//! goes into the row that refers to them. Whoever may read that row can read the bytes, and nobody else.

use crate::wire::content::Content;
use serde::{Deserialize, Serialize};

/// The key of one content, and of no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContentKey(pub [u8; 16]);

/// The content has the size of its plain text. Rows hold this in a box, so that those without one are no larger for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Encrypted<C = Content> {
    pub content: C,
    pub key: ContentKey,
}

impl<C> Encrypted<C> {
    pub fn new(content: C, key: ContentKey) -> Box<Encrypted<C>> {
        Box::new(Encrypted { content, key })
    }

    pub fn convert<D, E>(self, convert: impl FnOnce(C) -> Result<D, E>) -> Result<Box<Encrypted<D>>, E> {
        Ok(Encrypted::new(convert(self.content)?, self.key))
    }
}
