//! A log's salt, and how it tells a torn tail from damage in the newest file of an [old log](super::old_logs).
//!
//! The engine takes the first bad record there for the end. But each batch is synced before the next is written, so
//! only the very last can be torn. Each batch therefore carries a serial number. If the tail that would be cut off has
//! a number two or more beyond the last one that would be left, it holds a batch that was saved, and this is damage.

use super::{atomic_file, engine_flaws};
use crate::error::{Result, StoreError};
use serde::{Deserialize, Serialize};
use std::hash::{BuildHasher, RandomState};
use std::path::Path;
use tablestack_wire::codec;

pub const SALT: &str = "salt";
/// A new log's header and first batch end well before this.
const FIRST_BATCH_BYTES: usize = 1 << 10;

/// Marks a log's serial numbers in its files. It is drawn at random for each log, so that no client's bytes are taken
/// for a serial number.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Salt([u8; 16]);

#[derive(Serialize, Deserialize)]
pub struct Serial {
    salt: Salt,
    pub number: u64,
    /// A torn serial must not seem a later one.
    checksum: u32,
}

impl Salt {
    /// Reads the log's salt, or draws one for a new log. The salt's file also says the newest format that the log may
    /// hold, so a log that is too new or too old is refused before the engine touches it.
    pub fn of_log(folder: &Path) -> Result<Salt> {
        let path = folder.join(SALT);
        match atomic_file::upgrade(&path)? {
            Some(salt) => Ok(salt),
            None if engine_flaws::files(folder)?.is_empty() => {
                let random = || u128::from(RandomState::new().hash_one(0));
                let salt = Salt((random() << 64 | random()).to_le_bytes());
                atomic_file::write(&path, &salt).map(|()| salt)
            }
            None => Err(StoreError::damaged(&path, "it is missing")),
        }
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn mend(self, folder: &Path) -> Result<()> {
        atomic_file::mend(&folder.join(SALT), &self)
    }

    /// Batches count from 1.
    pub fn serial(self, number: u64) -> Serial {
        Serial { salt: self, number, checksum: codec::checksum(&number.to_le_bytes()) }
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
