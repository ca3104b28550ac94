//! Room on the scratch disk.
//!
//! A program's folder is usually cleared away while the next one runs. Where room is short, or is promised by `disk_mb`, an
//! attempt instead keeps its slots and its promise until the folder has gone.

use crate::cache::Cache;
use serde::{Deserialize, Serialize};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

pub fn free_bytes(folder: &Path) -> io::Result<u64> {
    let disk = rustix::fs::statvfs(folder)?;
    Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
}

/// The disk's free bytes when a folder was opened, and when its program had ended.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Room {
    pub before: u64,
    pub after: u64,
}

impl Room {
    /// Whether half of the `most` that was ever free has gone, or a few such programs would fill the rest.
    pub fn is_short(self, most: u64) -> bool {
        self.after < most / 2 || self.before.saturating_sub(self.after) > self.after / 4
    }
}

/// Keeps the cache out of so many bytes, until it is dropped.
pub struct Promise(Arc<Cache>, u64);

impl Promise {
    pub fn new(cache: Arc<Cache>, megabytes: u32) -> Promise {
        let bytes = u64::from(megabytes) << 20;
        cache.promised.fetch_add(bytes, Relaxed);
        Promise(cache, bytes)
    }
}

impl Drop for Promise {
    fn drop(&mut self) {
        self.0.promised.fetch_sub(self.1, Relaxed);
    }
}
