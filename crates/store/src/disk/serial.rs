//! Telling a torn tail from damage in the middle of the log's newest file.
//!
//! The engine takes the first bad record there for the end. But each batch is synced before the next is
//! written, so only the very last can be torn. Each therefore carries its serial number, and a tail that has
//! a number two or more beyond all that would be left holds batches that were saved.

use super::{engine_flaws, sealed};
use crate::error::{Result, StoreError};
use serde::{Deserialize, Serialize};
use std::hash::{BuildHasher, RandomState};
use std::path::Path;
use tablestack_protocol::codec;

const BADGE: &str = "badge";
/// A new log's header and first batch end well before this.
const FIRST_BATCH_BYTES: usize = 1 << 10;

/// Marks a log's serials. It is drawn for each log, so that no client's bytes are taken for one.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Badge([u8; 16]);

#[derive(Serialize, Deserialize)]
pub struct Serial {
    badge: Badge,
    pub number: u64,
    /// A torn serial must not seem a later one.
    checksum: u32,
}

impl Badge {
    /// Its file also says which format the log is in, before the engine has touched that.
    pub fn of_log(folder: &Path) -> Result<Badge> {
        let path = folder.join(BADGE);
        match sealed::read(&path)? {
            Some(badge) => Ok(badge),
            None if engine_flaws::files(folder)?.is_empty() => {
                let random = || u128::from(RandomState::new().hash_one(0));
                let badge = Badge((random() << 64 | random()).to_le_bytes());
                sealed::write(&path, &badge).map(|()| badge)
            }
            None => Err(StoreError::damaged(&path, "it is missing")),
        }
    }

    /// Batches count from 1.
    pub fn serial(self, number: u64) -> Serial {
        Serial { badge: self, number, checksum: codec::checksum(&number.to_le_bytes()) }
    }

    /// The last batch that has left its serial in `bytes`, or 0.
    pub fn last_in(self, bytes: &[u8]) -> u64 {
        let starts = memchr::memmem::find_iter(bytes, &self.0);
        let found = starts.filter_map(|start| codec::decode::<Serial>(&bytes[start..]).ok());
        let whole = found.filter(|serial| serial.checksum == self.serial(serial.number).checksum);
        whole.map(|serial| serial.number).max().unwrap_or(0)
    }

    /// The last batch that must have been saved before `tail` was written, or 0.
    pub fn saved_before(self, tail: &[u8]) -> u64 {
        let outgrows_first = tail.iter().skip(FIRST_BATCH_BYTES).any(|&byte| byte != 0);
        self.last_in(tail).saturating_sub(1).max(outgrows_first.into())
    }
}
