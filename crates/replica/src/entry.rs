//! An entry of the log.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tablestack_protocol::content::Address;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub index: u64,
    pub term: u64,
    /// The header and the calls.
    pub body: Bytes,
    /// All the calls' attachments, as they lie on the tape.
    pub attachments: Bytes,
}

impl Entry {
    /// Where the attachments go on the tape, and their length, if there are any. This reads only the
    /// body, so a host can store the attachments apart and put them back.
    pub fn placement(&self) -> Option<(Address, u32)> {
        None
    }
}
