//! Turns at the interpreters, which a job's tasks pass to one another for a while.
//!
//! An interpreter serves one job. If many jobs' tasks went strictly in the order of their arrival, each would find its
//! job's interpreter gone, and start another.

use crate::turns::{Claim, Turns};
use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use tablestack_protocol::JobId;
use tokio::sync::{OwnedSemaphorePermit, oneshot};
use tokio::time::Instant;

/// After this long a turn goes back to whoever has waited longest.
const SLICE: Duration = Duration::from_secs(1);

/// A job, the slots that its task takes, whether that task may wait behind others, and its place in the order of arrival.
type Place = (JobId, u32, bool, u64);

pub(crate) struct Relay {
    turns: Turns,
    arrivals: AtomicU64,
    waiting: Mutex<BTreeMap<Place, oneshot::Sender<Turn>>>,
}

pub(crate) struct Turn {
    _permit: Option<OwnedSemaphorePermit>,
    job: JobId,
    slots: u32,
    since: Instant,
}

/// Leaves the queue when it is dropped.
struct Waiter<'a>(&'a Relay, Place);

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.waiting().remove(&self.1);
    }
}

impl Relay {
    pub fn new(at_a_time: NonZeroU32) -> Relay {
        Relay { turns: Turns::new(at_a_time), arrivals: AtomicU64::new(0), waiting: Mutex::default() }
    }

    /// A task that `takes_large` values goes ahead of its job's others, while those values are still on the shelf.
    pub async fn take(&self, job: JobId, claim: Claim, takes_large: bool) -> Turn {
        let ((pass, passed), slots) = (oneshot::channel(), claim.slots);
        let waiter = Waiter(self, (job, slots, !takes_large, self.arrivals.fetch_add(1, Ordering::Relaxed)));
        self.waiting().insert(waiter.1, pass);
        tokio::select! {
            biased;
            Ok(turn) = passed => turn,
            permit = self.turns.take(claim) => Turn { _permit: permit, job, slots, since: Instant::now() },
        }
    }

    /// Gives a turn to the next such task of its job, if there is one and the slice has not ended.
    pub fn pass_on(&self, turn: Turn) {
        let (Turn { job, slots, since, .. }, mut waiting) = (&turn, self.waiting());
        let next = waiting
            .range((*job, *slots, false, 0)..=(*job, *slots, true, u64::MAX))
            .next()
            .map(|(&place, _)| place);
        if let Some(pass) = next.filter(|_| since.elapsed() < SLICE).and_then(|place| waiting.remove(&place))
        {
            let _ = pass.send(turn);
        }
    }

    fn waiting(&self) -> MutexGuard<'_, BTreeMap<Place, oneshot::Sender<Turn>>> {
        self.waiting.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::join_all;

    fn narrow() -> Claim {
        Claim { slots: 1, ..Claim::default() }
    }

    #[tokio::test(start_paused = true)]
    async fn a_jobs_tasks_follow_one_another_until_their_slice_ends() {
        let (relay, order) = (Relay::new(NonZeroU32::MIN), Mutex::new(Vec::new()));
        let run = async |job| {
            let turn = relay.take(JobId(job), narrow(), false).await;
            order.lock().unwrap().push(job);
            tokio::time::sleep(SLICE * 2 / 5).await;
            relay.pass_on(turn);
        };
        join_all([1, 2, 1, 2, 1, 2, 1, 2].map(run)).await;
        assert_eq!(*order.lock().unwrap(), [1, 1, 1, 2, 2, 2, 1, 2]);
        assert!(relay.waiting().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn a_task_that_takes_large_values_goes_first_but_not_for_ever() {
        let (relay, order) = (Relay::new(NonZeroU32::MIN), Mutex::new(Vec::new()));
        let run = async |number| {
            let turn = relay.take(JobId(1), narrow(), number >= 2).await;
            order.lock().unwrap().push(number);
            tokio::time::sleep(SLICE * 2 / 5).await;
            relay.pass_on(turn);
        };
        join_all([0, 1, 2, 3, 4].map(run)).await;
        assert_eq!(*order.lock().unwrap(), [0, 2, 3, 1, 4]);
    }
}
