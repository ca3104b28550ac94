//! The large values and constants that a process's functions use. Each is fetched once, into a [`MemoryFile`].
//!
//! A value stays while somebody holds its [`Place`]. Of the others, the latest stay as far as there is room.

use crate::sandbox::MemoryFile;
use lru::LruCache;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use tablestack_protocol::JobId;
use tablestack_protocol::encrypted::ContentKey;
use tokio::sync::OnceCell;

/// Each value takes a descriptor, so it counts as at least this part of the shelf.
const PLACES: u64 = 256;

/// A key belongs to one content, so a value on the shelf is never stale.
type Label = (JobId, [u8; 16]);

pub(crate) struct Shelf {
    capacity: u64,
    places: Mutex<LruCache<Label, Arc<Place>>>,
}

pub(crate) struct Place {
    weight: u64,
    /// If whoever fills it fails or is stopped, the next who waits for it takes over.
    pub file: OnceCell<Box<dyn MemoryFile>>,
}

impl Shelf {
    pub fn new(capacity: u64) -> Shelf {
        Shelf { capacity, places: Mutex::new(LruCache::unbounded()) }
    }

    /// Whether a new result is worth keeping for the tasks that may come for it.
    pub fn welcomes(&self, size: u64) -> bool {
        size <= self.capacity / 2
    }

    pub fn place(&self, job: JobId, key: ContentKey, size: u64) -> Arc<Place> {
        let weight = size.max(self.capacity / PLACES);
        let mut places = self.places();
        if let Some(place) = places.get(&(job, key.0)) {
            return place.clone();
        }
        let place = Arc::new(Place { weight, file: OnceCell::new() });
        places.put((job, key.0), place.clone());
        drop(places);
        self.trim();
        place
    }

    /// Drops the oldest values that nobody holds, until the others of those fit.
    pub fn trim(&self) {
        let (mut places, mut weight) = (self.places(), 0);
        let unused = places.iter().filter(|(_, place)| Arc::strong_count(place) == 1);
        let is_surplus = |(_, place): &(&Label, &Arc<Place>)| {
            let stays = place.file.initialized() && place.weight <= self.capacity;
            weight += if stays { place.weight } else { 0 };
            !stays || weight > self.capacity
        };
        let surplus: Vec<Label> = unused.filter(is_surplus).map(|(label, _)| *label).collect();
        let dropped: Vec<_> = surplus.iter().map(|label| places.pop(label)).collect();
        drop((places, dropped));
    }

    fn places(&self) -> MutexGuard<'_, LruCache<Label, Arc<Place>>> {
        self.places.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io;

    struct Nothing;

    #[async_trait::async_trait]
    impl MemoryFile for Nothing {
        async fn append(&self, _: bytes::Bytes) -> io::Result<()> {
            Ok(())
        }

        fn seal(&self) -> io::Result<u64> {
            Ok(0)
        }

        async fn read(&self, _: u64, _: usize) -> io::Result<bytes::Bytes> {
            unreachable!("nobody reads it")
        }

        fn descriptor(&self) -> std::os::fd::BorrowedFd<'_> {
            unreachable!("it is passed to nobody")
        }
    }

    #[test]
    fn it_keeps_what_is_held_and_the_latest_of_the_rest() {
        let shelf = Shelf::new(250);
        let put = |number, size| {
            let place = shelf.place(JobId(1), ContentKey([number; 16]), size);
            let _ = place.file.set(Box::new(Nothing));
            place
        };
        let kept = || {
            shelf.trim();
            Vec::from_iter(shelf.places().iter().map(|((_, key), _)| key[0]))
        };
        let huge = put(0, 1000);
        [1, 2, 1, 3].into_iter().for_each(|number| drop(put(number, 100)));
        assert_eq!(kept(), [3, 1, 0]);
        drop((put(0, 1000), huge));
        assert_eq!(kept(), [3, 1]);
        assert!(!shelf.place(JobId(2), ContentKey([3; 16]), 100).file.initialized());
        assert_eq!(kept(), [3, 1]);
    }
}
