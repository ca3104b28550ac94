//! Telling a torn tail from damage in the middle of the log's newest file.
//!
//! The engine takes the first bad record there for the end. But each batch is synced before the next is
//! written, so only the very last can be torn. Each therefore carries its serial number, and if the file has
//! a number that is two or more beyond the last that was recovered, saved batches have been cut off.

use crate::error::{At, Result};
use serde::{Deserialize, Serialize};
use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::path::Path;
use tablestack_protocol::codec;

/// A new log's header and first batch end well before this.
const FIRST_BATCH_BYTES: usize = 1 << 10;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Serial {
    /// Drawn for each log, so that no client's bytes are taken for a serial.
    badge: [u8; 16],
    number: u64,
    /// A torn serial must not seem a later one.
    checksum: u32,
}

impl Serial {
    pub fn first() -> Serial {
        let random = || u128::from(RandomState::new().hash_one(0));
        Serial::new((random() << 64 | random()).to_le_bytes(), 0)
    }

    fn new(badge: [u8; 16], number: u64) -> Serial {
        Serial { badge, number, checksum: codec::checksum(&number.to_le_bytes()) }
    }

    pub fn next(self) -> Serial {
        Serial::new(self.badge, self.number + 1)
    }

    fn is_outrun_in(self, file: &[u8]) -> bool {
        let found = memchr::memmem::find_iter(file, &self.badge);
        found.filter_map(|start| codec::decode::<Serial>(&file[start..]).ok()).any(|later| {
            later.number > self.number + 1 && later.checksum == Serial::new(self.badge, later.number).checksum
        })
    }
}

/// Whether `file` shows that a batch was saved after the `last` that was recovered.
pub fn goes_on_after(last: Option<Serial>, file: &[u8]) -> bool {
    match last {
        Some(last) => last.is_outrun_in(file),
        None => file.iter().skip(FIRST_BATCH_BYTES).any(|&byte| byte != 0),
    }
}

/// It must be read before the engine cuts it.
pub fn newest_file(folder: &Path) -> Result<Vec<u8>> {
    let files = super::list(folder, |name| name.strip_suffix(".raftlog")?.parse::<u64>().ok())?;
    files.into_iter().max().map_or(Ok(Vec::new()), |(_, path)| fs::read(&path).at(&path))
}
