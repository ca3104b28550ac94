//! A process may run fewer functions, or programs, than it has slots. The other tasks then wait here, each
//! with its lease and its slots, and the next starts the moment that one ends, without a round trip to its
//! partition. The ledger returns those that wait too long.
//!
//! A wide task that was returned would lose the places that it has gathered, again and again. So the first wide task
//! *stays*, unless a more urgent task waits. Several ledgers share the queue, so only the queue can tell which that is.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

pub struct Turns {
    at_a_time: NonZeroU32,
    free: Arc<Semaphore>,
    arrivals: AtomicU64,
    waiting: Mutex<BTreeMap<Rank, Arc<Standing>>>,
}

/// What a ledger sees of one task's wait.
#[derive(Default)]
pub struct Standing {
    /// When its own work began.
    pub began: OnceLock<Instant>,
    /// Its work is over, and has left bytes for holders.
    pub saves: AtomicBool,
    pub waits: AtomicBool,
    pub stays: AtomicBool,
    /// Set if it is to be returned all the same: its job is paused, or another worker is idle.
    pub yields: AtomicBool,
}

#[derive(Clone, Default)]
pub struct Claim {
    pub slots: u32,
    pub priority: i8,
    pub standing: Arc<Standing>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    priority: Reverse<i8>,
    is_narrow: bool,
    arrival: u64,
}

/// Leaves the queue when it is dropped.
struct Waiter<'a>(&'a Turns, Rank);

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.change_queue(|waiting| {
            waiting.remove(&self.1).iter().for_each(|it| it.waits.store(false, Relaxed))
        });
    }
}

impl Turns {
    pub fn new(at_a_time: NonZeroU32) -> Turns {
        let free = Arc::new(Semaphore::new(at_a_time.get() as usize));
        Turns { at_a_time, free, arrivals: AtomicU64::new(0), waiting: Mutex::default() }
    }

    /// Waits for a turn, first come, first served. A task takes one place for each of its slots, up to all the places.
    pub async fn take(&self, claim: Claim) -> Option<OwnedSemaphorePermit> {
        let places = claim.slots.min(self.at_a_time.get());
        if let Ok(permit) = self.free.clone().try_acquire_many_owned(places) {
            return Some(permit);
        }
        let arrival = self.arrivals.fetch_add(1, Relaxed);
        let waiter =
            Waiter(self, Rank { priority: Reverse(claim.priority), is_narrow: places <= 1, arrival });
        claim.standing.waits.store(true, Relaxed);
        self.change_queue(|waiting| drop(waiting.insert(waiter.1, claim.standing)));
        self.free.clone().acquire_many_owned(places).await.ok()
    }

    fn change_queue(&self, change: impl FnOnce(&mut BTreeMap<Rank, Arc<Standing>>)) {
        let mut waiting = self.waiting.lock().unwrap_or_else(PoisonError::into_inner);
        let stayer = |waiting: &BTreeMap<Rank, Arc<Standing>>| {
            waiting
                .first_key_value()
                .filter(|(rank, _)| !rank.is_narrow)
                .map(|(&rank, it)| (rank, it.clone()))
        };
        let before = stayer(&waiting);
        change(&mut waiting);
        let after = stayer(&waiting);
        // A ledger on another thread must never see a gap in one task's stay.
        after.iter().for_each(|(_, standing)| standing.stays.store(true, Relaxed));
        let displaced = before.filter(|(rank, _)| after.as_ref().is_none_or(|(first, _)| first != rank));
        displaced.iter().for_each(|(_, standing)| standing.stays.store(false, Relaxed));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    #[test]
    fn the_first_wide_task_stays_unless_a_more_urgent_one_waits() {
        let turns = Turns::new(NonZeroU32::new(4).unwrap());
        let claim = |slots, priority| Claim { slots, priority, ..Claim::default() };
        let _running = turns.take(claim(4, 0)).now_or_never().unwrap();
        let claims = [claim(1, 0), claim(2, 0), claim(4, 0), claim(1, 1)];
        let stays = || claims.each_ref().map(|claim| claim.standing.stays.load(Relaxed));
        let [_narrow, first, _second, urgent] = claims.clone().map(|claim| {
            let mut waiting = Box::pin(turns.take(claim));
            assert!(waiting.as_mut().now_or_never().is_none());
            waiting
        });
        assert_eq!(stays(), [false; 4]);
        drop(urgent);
        assert_eq!(stays(), [false, true, false, false]);
        drop(first);
        assert_eq!(stays(), [false, false, true, false]);
    }
}
