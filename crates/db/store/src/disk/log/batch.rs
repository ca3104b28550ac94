//! A batch: what one sync adds to the log.
//!
//! ```text
//! header      the log's salt, the batch's serial number, two lengths and two checksums
//! directory   for each partition that has changed: its state, and an item for each of its entries
//! data        the entries, end to end
//! the header and the directory again
//! ```
//!
//! Each entry has a checksum of its own. So it can be read alone, and damage to it harms no other partition. Every
//! partition needs the directory, so there are two.

use crate::disk::segments::Span;
use crate::disk::serial::Salt;
use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};
use tablestack_replica::LogState;
use tablestack_wire::content::Address;
use tablestack_wire::{PartitionId, codec};

pub const HEADER_BYTES: usize = 44;

/// Its entries replace those with the same indexes. Then all entries go that are outside the state's range.
#[derive(Serialize, Deserialize)]
pub struct Change {
    pub partition: PartitionId,
    /// All earlier entries go first.
    pub clear: bool,
    /// Without one, the log forgets the partition.
    pub state: Option<LogState>,
    pub items: Vec<Item>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Item {
    pub index: u64,
    pub term: u64,
    pub body_len: u32,
    /// The blobs that follow the body.
    pub blobs_len: u32,
    pub checksum: u32,
    pub apart: Option<Apart>,
}

/// Blobs that were synced elsewhere before their entry was logged.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Apart {
    pub span: Span,
    pub checksum: u32,
    /// Where they are among the shared blobs, unless they are in their partition's own segment.
    pub place: Option<Address>,
}

impl Item {
    pub fn bytes(&self) -> u64 {
        u64::from(self.body_len) + u64::from(self.blobs_len)
    }

    pub fn checksum_of(body: &[u8], blobs: &[u8]) -> u32 {
        codec::checksum(body) ^ codec::checksum(blobs).rotate_left(1)
    }

    /// Whether `data` begins with this entry.
    pub fn is_intact_in(&self, data: &[u8]) -> bool {
        let parts = data.get(..self.bytes() as usize).map(|entry| entry.split_at(self.body_len as usize));
        parts.is_some_and(|(body, blobs)| Item::checksum_of(body, blobs) == self.checksum)
    }
}

pub struct Header {
    pub serial: u64,
    pub directory_len: u32,
    pub directory_checksum: u32,
    pub data_len: u64,
}

impl Header {
    pub fn encode_into(&self, salt: Salt, buffer: &mut Vec<u8>) {
        let start = buffer.len();
        buffer.put_slice(salt.bytes());
        buffer.put_u64_le(self.serial);
        buffer.put_u32_le(self.directory_len);
        buffer.put_u32_le(self.directory_checksum);
        buffer.put_u64_le(self.data_len);
        buffer.put_u32_le(codec::checksum(&buffer[start..]));
    }

    /// The header with which `bytes` begin, if it is intact.
    pub fn decode(salt: Salt, bytes: &[u8]) -> Option<Header> {
        let (checked, checksum) = bytes.get(..HEADER_BYTES)?.split_last_chunk()?;
        let mut fields = checked.strip_prefix(salt.bytes())?;
        (codec::checksum(checked) == u32::from_le_bytes(*checksum)).then(|| Header {
            serial: fields.get_u64_le(),
            directory_len: fields.get_u32_le(),
            directory_checksum: fields.get_u32_le(),
            data_len: fields.get_u64_le(),
        })
    }
}
