//! A process may run fewer functions, or programs, than it has slots. The other tasks then wait here, each
//! with its lease and its slots, and the next starts the moment that one ends, without a round trip to its
//! partition. The ledger returns those that wait too long.

use std::num::NonZeroU32;
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub struct Turns {
    at_a_time: NonZeroU32,
    free: Arc<Semaphore>,
}

impl Turns {
    pub fn new(at_a_time: NonZeroU32) -> Turns {
        Turns { at_a_time, free: Arc::new(Semaphore::new(at_a_time.get() as usize)) }
    }

    /// Waits for a turn, first come, first served. A task takes one place for each of its slots, up to all the places.
    pub async fn take(&self, slots: u32) -> Option<OwnedSemaphorePermit> {
        self.free.clone().acquire_many_owned(slots.min(self.at_a_time.get())).await.ok()
    }
}
