//! The two bounds on a process's memory for file bytes: a cache, and a budget for bytes on their way.

use bytes::Bytes;
use lru::LruCache;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use tablestack_protocol::content::Extent;
use tablestack_protocol::{PartitionId, Time, UploadId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// What the cache spends on an entry besides its bytes.
const ENTRY_BYTES: usize = 160;
/// A task may hold this much without a reservation. The number of slots bounds the sum.
pub const PETTY_BYTES: usize = 8 << 10;

/// Names bytes that never change, so an entry is never stale.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Key {
    Small(PartitionId, Extent),
    Block { upload: UploadId, linked_at: Time, block: u64 },
}

/// Keeps what was read most recently, so that a file which all tasks read is fetched once.
pub struct Cache {
    capacity: usize,
    entries: Mutex<Entries>,
}

struct Entries {
    by_key: LruCache<Key, Bytes>,
    bytes: usize,
}

impl Cache {
    pub fn new(capacity: usize) -> Cache {
        Cache { capacity, entries: Mutex::new(Entries { by_key: LruCache::unbounded(), bytes: 0 }) }
    }

    pub fn get(&self, key: &Key) -> Option<Bytes> {
        self.entries().by_key.get(key).cloned()
    }

    /// `bytes` must not be a small part of a large buffer, all of which it would keep alive.
    pub fn insert(&self, key: Key, bytes: Bytes) {
        let cost = |bytes: &Bytes| bytes.len() + ENTRY_BYTES;
        let mut entries = self.entries();
        entries.bytes += cost(&bytes);
        if let Some(replaced) = entries.by_key.put(key, bytes) {
            entries.bytes -= cost(&replaced);
        }
        while entries.bytes > self.capacity
            && let Some((_, evicted)) = entries.by_key.pop_lru()
        {
            entries.bytes -= cost(&evicted);
        }
    }

    fn entries(&self) -> MutexGuard<'_, Entries> {
        self.entries.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Reserves memory, first come, first served. A task must not ask for more while it holds some, or tasks could
/// deadlock.
pub struct Budget {
    total: usize,
    free: Arc<Semaphore>,
}

/// Memory reserved from the [`Budget`]. It is given back when dropped.
#[derive(Default)]
pub struct Room {
    _permit: Option<OwnedSemaphorePermit>,
}

impl Budget {
    pub fn new(total: usize) -> Budget {
        let total = total.min(u32::MAX as usize);
        Budget { total, free: Arc::new(Semaphore::new(total)) }
    }

    pub async fn reserve(&self, bytes: usize) -> Room {
        if bytes <= PETTY_BYTES {
            return Room::default();
        }
        Room { _permit: self.free.clone().acquire_many_owned(bytes.min(self.total) as u32).await.ok() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cache_keeps_what_is_used_within_its_bound() {
        let key = |block| Key::Block { upload: UploadId(1), linked_at: Time(1), block };
        let cache = Cache::new(3 * (1000 + ENTRY_BYTES));
        for block in 0..100 {
            cache.insert(key(block), vec![0; 1000].into());
            assert!(cache.get(&key(0)).is_some());
        }
        let kept: Vec<_> = (0..100).filter(|&block| cache.get(&key(block)).is_some()).collect();
        assert_eq!(kept, [0, 98, 99]);
    }
}
