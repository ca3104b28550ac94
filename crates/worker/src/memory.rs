//! The two bounds on a process's memory for file bytes: a cache, and a budget for bytes on their way.

use bytes::Bytes;
use futures::future::{BoxFuture, Shared, WeakShared};
use futures::{FutureExt, TryFutureExt};
use lru::LruCache;
use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;
use tablestack_client::content::Stash;
use tablestack_client::{Error, Result};
use tablestack_protocol::content::Extent;
use tablestack_protocol::limits::HEARTBEAT;
use tablestack_protocol::volumes::Place;
use tablestack_protocol::{PartitionId, Time, UploadId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep};

/// What the cache spends on an entry besides its bytes.
const ENTRY_BYTES: usize = 160;
/// A task may hold this much without a reservation. The number of slots bounds the sum.
pub const PETTY_BYTES: usize = 8 << 10;
/// The budget is this many times as large as its spare.
const BUDGET_BY_SPARE: usize = 4;
/// Partitions that go down together are all noticed within this time of each other.
const NOTICED_WITHIN: Duration = HEARTBEAT.saturating_mul(2);

/// Names bytes that never change, so an entry is never stale.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Key {
    Small(PartitionId, Extent),
    Block {
        upload: UploadId,
        linked_at: Time,
        block: u64,
    },
    /// A block that this process has saved. It gets its other name when it is first read.
    Written(Place),
}

/// Keeps what was read or written most recently. So a file that all tasks read is fetched once, and one that was written
/// here a moment ago is not fetched at all.
///
/// Most files are read once, and a busy worker writes a cacheful in a second. So an entry's [`Use`] says how long it stays,
/// as in a segmented LRU (Karedla, Love and Wherry, 1994).
#[derive(Clone)]
pub struct Cache {
    capacity: usize,
    entries: Arc<Mutex<Entries>>,
}

type Fetch = BoxFuture<'static, Result<Bytes, Arc<Error>>>;

#[derive(Clone, Copy)]
enum Use {
    /// It was written here, or fetched for a task that waits.
    Unread,
    Once,
    Often,
}

impl Use {
    const ALL: [Use; 3] = [Use::Unread, Use::Once, Use::Often];

    /// How fast an entry ages.
    fn pace(self) -> u64 {
        match self {
            Use::Unread => 4,
            Use::Once => 16,
            Use::Often => 1,
        }
    }

    fn next(self) -> Use {
        if matches!(self, Use::Unread) { Use::Once } else { Use::Often }
    }
}

struct Entries {
    /// For each [`Use`], the entries with the `clock` at which they were last touched.
    segments: [LruCache<Key, (Bytes, u64)>; 3],
    bytes: usize,
    /// Counts the bytes that have ever been added.
    clock: u64,
    /// The fetches that are under way. One ends when no task waits for it any more.
    fetches: HashMap<Key, WeakShared<Fetch>>,
}

impl Entries {
    fn find(&self, key: &Key) -> Option<(Use, &Bytes)> {
        Use::ALL.into_iter().find_map(|it| Some((it, &self.segments[it as usize].peek(key)?.0)))
    }

    fn remove(&mut self, key: &Key) -> Option<Bytes> {
        let (bytes, _) = self.segments.iter_mut().find_map(|segment| segment.pop(key))?;
        self.bytes -= cost(&bytes);
        Some(bytes)
    }

    fn put(&mut self, key: Key, bytes: Bytes, used: Use) {
        self.bytes += cost(&bytes);
        self.segments[used as usize].put(key, (bytes, self.clock));
    }

    fn read(&mut self, key: &Key) -> Option<Bytes> {
        if let Some((bytes, touched)) = self.segments[Use::Often as usize].get_mut(key) {
            *touched = self.clock;
            return Some(bytes.clone());
        }
        let (used, bytes) = (self.find(key)?.0, self.remove(key)?);
        self.put(*key, bytes.clone(), used.next());
        Some(bytes)
    }

    fn oldest(&self) -> Option<Key> {
        let age = |used: Use| {
            let (key, (_, touched)) = self.segments[used as usize].peek_lru()?;
            Some(((self.clock - touched) * used.pace(), *key))
        };
        Use::ALL.into_iter().filter_map(age).max_by_key(|&(age, _)| age).map(|(_, key)| key)
    }
}

impl Cache {
    pub fn new(capacity: usize) -> Cache {
        let entries = Entries {
            segments: Use::ALL.map(|_| LruCache::unbounded()),
            bytes: 0,
            clock: 0,
            fetches: HashMap::new(),
        };
        Cache { capacity, entries: Arc::new(Mutex::new(entries)) }
    }

    /// Counts as a use.
    pub fn get(&self, key: &Key) -> Option<Bytes> {
        self.entries().read(key)
    }

    pub fn peek(&self, key: &Key) -> Option<Bytes> {
        self.entries().find(key).map(|(_, bytes)| bytes.clone())
    }

    /// Gives the cached bytes, or else fetches them once, however many tasks want them meanwhile. It is no use of them.
    pub async fn get_or_fetch(
        &self,
        key: Key,
        fetch: impl Future<Output = Result<Bytes>> + Send + 'static,
    ) -> Result<Bytes> {
        let shared: Shared<Fetch> = {
            let mut entries = self.entries();
            if let Some((_, bytes)) = entries.find(&key) {
                return Ok(bytes.clone());
            }
            let under_way = entries.fetches.get(&key).and_then(WeakShared::upgrade);
            under_way.unwrap_or_else(|| {
                let listing = Listing { cache: self.clone(), key };
                let keep = move |bytes: &Bytes| listing.keep(bytes.clone());
                let shared = fetch.inspect_ok(keep).map_err(Arc::new).boxed().shared();
                entries.fetches.extend(shared.downgrade().map(|weak| (key, weak)));
                shared
            })
        };
        shared.await.map_err(|error| error.duplicate())
    }

    /// `bytes` must not be a small part of a large buffer, all of which it would keep alive.
    pub fn insert(&self, key: Key, bytes: Bytes) {
        let mut entries = self.entries();
        entries.remove(&key);
        entries.clock += cost(&bytes) as u64;
        entries.put(key, bytes, Use::Unread);
        while entries.bytes > self.capacity
            && let Some(oldest) = entries.oldest()
        {
            entries.remove(&oldest);
        }
    }

    fn entries(&self) -> MutexGuard<'_, Entries> {
        self.entries.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn cost(bytes: &Bytes) -> usize {
    bytes.len() + ENTRY_BYTES
}

impl Stash for Cache {
    fn keep(&self, place: Place, bytes: Bytes) {
        self.insert(Key::Written(place), bytes);
    }

    fn take(&self, place: Place) -> Option<Bytes> {
        self.entries().remove(&Key::Written(place))
    }
}

/// Takes a fetch off the list when it ends, or is given up.
struct Listing {
    cache: Cache,
    key: Key,
}

impl Listing {
    fn keep(self, bytes: Bytes) {
        self.cache.insert(self.key, bytes);
    }
}

impl Drop for Listing {
    fn drop(&mut self) {
        self.cache.entries().fetches.remove(&self.key);
    }
}

/// Reserves memory, first come, first served. A task must not ask for more while it holds some, or tasks could
/// deadlock.
///
/// The tasks and reports of a partition that is down keep their memory and their places in line, and may have all of it. So
/// during an [`Outage`] the tasks of other partitions may also use a *spare*, which comes on top of the budget.
pub struct Budget {
    main: Pool,
    spare: Pool,
    outages: Mutex<Vec<Weak<Outage>>>,
}

struct Pool {
    total: usize,
    free: Arc<Semaphore>,
}

/// A worker's word that a partition has stopped renewing its leases. It holds until it is dropped.
pub struct Outage {
    pub partition: PartitionId,
    since: Instant,
}

/// Memory reserved from the [`Budget`]. It is given back when dropped.
#[derive(Default)]
pub struct Room {
    _permit: Option<OwnedSemaphorePermit>,
}

impl Budget {
    pub fn new(total: usize) -> Budget {
        Budget {
            main: Pool::new(total),
            spare: Pool::new(total / BUDGET_BY_SPARE),
            outages: Mutex::default(),
        }
    }

    /// Reserves for a task of this partition.
    pub async fn reserve(&self, partition: PartitionId, bytes: usize) -> Room {
        if bytes <= PETTY_BYTES {
            return Room::default();
        }
        let from_spare = async {
            while !self.has_spare_for(partition) {
                Box::pin(sleep(HEARTBEAT)).await;
            }
            Box::pin(self.spare.take(bytes)).await
        };
        tokio::select! {
            biased;
            room = self.main.take(bytes) => room,
            room = from_spare => room,
        }
    }

    pub fn note_outage(&self, partition: PartitionId) -> Arc<Outage> {
        let (outage, mut outages) = (Arc::new(Outage { partition, since: Instant::now() }), self.outages());
        outages.retain(|other| other.strong_count() > 0);
        outages.push(Arc::downgrade(&outage));
        outage
    }

    fn has_spare_for(&self, partition: PartitionId) -> bool {
        let outages = self.outages();
        let current = || outages.iter().filter_map(Weak::upgrade);
        current().any(|outage| outage.since.elapsed() >= NOTICED_WITHIN)
            && current().all(|outage| outage.partition != partition)
    }

    fn outages(&self) -> MutexGuard<'_, Vec<Weak<Outage>>> {
        self.outages.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Pool {
    fn new(total: usize) -> Pool {
        let total = total.min(u32::MAX as usize);
        Pool { total, free: Arc::new(Semaphore::new(total)) }
    }

    async fn take(&self, bytes: usize) -> Room {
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

    #[test]
    fn what_is_read_often_or_has_yet_to_be_read_outlasts_what_was_read_once() {
        let key = |block| Key::Block { upload: UploadId(1), linked_at: Time(1), block };
        let cache = Cache::new(20 * (1000 + ENTRY_BYTES));
        let add = |block, reads| {
            cache.insert(key(block), vec![0; 1000].into());
            (0..reads).for_each(|_| assert!(cache.get(&key(block)).is_some()));
        };
        let kept = || [0, 1].map(|block| cache.peek(&key(block)).is_some());
        add(0, 2);
        add(1, 0);
        (2..50).for_each(|block| add(block, 1));
        assert_eq!(kept(), [true, true]);
        (50..200).for_each(|block| add(block, 1));
        assert_eq!(kept(), [true, false]);
        (200..400).for_each(|block| add(block, 1));
        assert_eq!(kept(), [false, false]);
    }

    #[test]
    fn tasks_that_miss_together_share_one_fetch_even_if_the_first_is_stopped() {
        let (cache, key) = (Cache::new(0), Key::Block { upload: UploadId(1), linked_at: Time(1), block: 0 });
        let (answer, answered) = tokio::sync::oneshot::channel();
        let mut first = cache.get_or_fetch(key, async { Ok(answered.await.unwrap()) }).boxed();
        let mut second = cache.get_or_fetch(key, async { panic!("it is fetched twice") }).boxed();
        assert!((&mut first).now_or_never().is_none() && (&mut second).now_or_never().is_none());
        drop(first);
        answer.send(Bytes::from("block")).unwrap();
        assert_eq!(second.now_or_never().unwrap().unwrap(), "block");

        assert!(cache.get_or_fetch(key, std::future::pending()).now_or_never().is_none());
        assert!(cache.entries().fetches.is_empty());
    }
}
