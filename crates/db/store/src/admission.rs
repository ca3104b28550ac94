//! Admission control: how much weight a store has in flight, on all its partitions together.
//!
//! A store [notices](crate::pressure) that it is full only afterwards, and must still run all that it has
//! taken by then, and all that other leaders have. So each request reserves its
//! [weight](tablestack_wire::cost) until it is answered, from a budget that is a small share of the memory
//! limit. Each class has a budget of its own, and so has each observer, so none can crowd out another.
//!
//! A full store refuses no vital call, and those leave rows behind when they are answered. So the heavy ones are taken ever
//! more slowly as the memory fills, which leaves time to notice that, and to evict rows.

use crate::machine::resident_memory;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};
use tablestack_replica::Reservation;
use tablestack_wire::cost::{Class, Cost};
use tablestack_wire::limits::{LIGHT_WEIGHT, OBSERVER_REQUEST_WEIGHT, OBSERVER_WEIGHT, WEIGHT};
use tablestack_wire::roles::{Credential, Role};
use tablestack_wire::{Refusal, ensure};

/// A budget is the memory limit divided by this, within reason.
const BUDGET_DIVISOR: usize = 16;
const LEAST_BUDGET: usize = 32 << 20;
/// One call may also have the free memory divided by this. Other leaders may take such a call at the same time.
const FREE_MEMORY_DIVISOR: usize = 4;
/// In each such period, heavy vital calls may weigh the free memory divided by [`INTAKE_DIVISOR`], or be one call.
const INTAKE_PERIOD: Duration = Duration::from_millis(100);
const INTAKE_DIVISOR: usize = 4;

pub struct Admission {
    memory_limit: usize,
    vital: Arc<Budget>,
    lookups: Arc<Budget>,
    growth: Arc<Budget>,
    observers: Mutex<BTreeMap<Credential, Arc<Budget>>>,
    intake: Mutex<Intake>,
}

#[derive(Default)]
struct Intake {
    period_ends: Option<Instant>,
    /// The weight that this period may still take.
    left: usize,
}

impl Intake {
    fn has_room(&mut self, now: Instant, free_memory: impl FnOnce() -> usize) -> bool {
        if self.period_ends.is_none_or(|end| now >= end) {
            *self =
                Intake { period_ends: Some(now + INTAKE_PERIOD), left: 1 + free_memory() / INTAKE_DIVISOR };
        }
        self.left > 0
    }
}

struct Budget {
    size: usize,
    reserved: AtomicUsize,
}

/// Gives its weight back when it is dropped.
struct Reserved {
    budget: Arc<Budget>,
    weight: usize,
}

impl Admission {
    pub fn new(memory_limit: u64) -> Admission {
        let size = (memory_limit as usize / BUDGET_DIVISOR).max(LEAST_BUDGET);
        Admission {
            memory_limit: memory_limit as usize,
            vital: Budget::of(size),
            lookups: Budget::of(size),
            growth: Budget::of(size),
            observers: Mutex::default(),
            intake: Mutex::default(),
        }
    }

    pub fn admit(&self, asker: Credential, Cost { class, weight, .. }: Cost) -> Result<Reservation, Refusal> {
        if weight > WEIGHT.max {
            WEIGHT.with_max(self.heaviest()).check(weight)?;
        }
        if asker.role == Role::Observer {
            let mut observers = self.observers.lock();
            let budget = observers.entry(asker).or_insert_with(|| Budget::of(OBSERVER_WEIGHT));
            return budget.reserve(weight.max(OBSERVER_REQUEST_WEIGHT));
        }
        let budget = match class {
            _ if weight == 0 => return Ok(None),
            // Light vital calls reserve nothing, since work under way must not wait for another partition. Each leader's queue
            // bounds them.
            Class::Vital if weight <= LIGHT_WEIGHT => return Ok(None),
            Class::Vital => return self.admit_heavy_vital(Instant::now(), weight),
            Class::Lookup => &self.lookups,
            Class::Growth => &self.growth,
        };
        budget.reserve(weight)
    }

    fn admit_heavy_vital(&self, now: Instant, weight: usize) -> Result<Reservation, Refusal> {
        let mut intake = self.intake.lock();
        ensure(intake.has_room(now, || self.free_memory()), Refusal::Busy)?;
        self.vital.reserve(weight).inspect(|_| intake.left = intake.left.saturating_sub(weight))
    }

    /// The heaviest call that this store has room for now.
    fn heaviest(&self) -> usize {
        (self.growth.size + self.free_memory() / FREE_MEMORY_DIVISOR).max(WEIGHT.max)
    }

    fn free_memory(&self) -> usize {
        self.memory_limit.saturating_sub(resident_memory().unwrap_or(0) as usize)
    }
}

impl Budget {
    fn of(size: usize) -> Arc<Budget> {
        Arc::new(Budget { size, reserved: AtomicUsize::new(0) })
    }

    /// The last request may overdraw the budget, or a heavy request would never find enough left. Light ones may go on
    /// to twice its size, so that heavy ones cannot keep them out.
    fn reserve(self: &Arc<Budget>, weight: usize) -> Result<Reservation, Refusal> {
        let size = if weight <= LIGHT_WEIGHT { 2 * self.size } else { self.size };
        let add = |reserved| (reserved < size).then_some(reserved + weight);
        self.reserved.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add).map_err(|_| Refusal::Busy)?;
        Ok(Some(Box::new(Reserved { budget: self.clone(), weight })))
    }
}

impl Drop for Reserved {
    fn drop(&mut self) {
        self.budget.reserved.fetch_sub(self.weight, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heavy_calls_keep_out_only_heavy_calls_of_their_class_until_they_are_answered() {
        let admission = Admission::new(0);
        let asker = Credential { role: Role::Submitter, number: 1 };
        let admit = |class, weight| admission.admit(asker, Cost { class, weight, ..Cost::default() });
        let first = admit(Class::Growth, LEAST_BUDGET).unwrap();
        assert!(matches!(admit(Class::Growth, LIGHT_WEIGHT + 1), Err(Refusal::Busy)));
        assert!(admit(Class::Growth, LIGHT_WEIGHT).is_ok() && admit(Class::Vital, LEAST_BUDGET).is_ok());
        drop(first);
        assert!(admit(Class::Growth, WEIGHT.max).is_ok());
        assert!(matches!(admit(Class::Growth, WEIGHT.max + 1), Err(Refusal::TooLarge(_))));
    }

    #[test]
    fn a_full_store_takes_one_heavy_vital_call_in_a_period_and_an_empty_one_all() {
        let now = Instant::now();
        let taken = |admission: &Admission, now| {
            (0..100).filter(|_| admission.admit_heavy_vital(now, 1 << 20).is_ok()).count()
        };
        let full = Admission::new(0);
        assert_eq!([now, now, now + INTAKE_PERIOD].map(|now| taken(&full, now)), [1, 0, 1]);
        assert_eq!(taken(&Admission::new(1 << 50), now), 100);
    }

    #[test]
    fn an_observer_has_only_so_many_requests_in_flight_and_keeps_no_other_out() {
        let admission = Admission::new(0);
        let read = |number| admission.admit(Credential { role: Role::Observer, number }, Cost::default());
        let waiting: Vec<_> = std::iter::repeat_with(|| read(1)).map_while(Result::ok).collect();
        assert!(waiting.len() < tablestack_replica::Config::default().waiting_reads / 2);
        assert!(read(2).is_ok());
    }
}
