//! Admission control: how much weight a store has in flight, on all its partitions together.
//!
//! A store [notices](crate::pressure) that it is full only afterwards, and must still run all that it has
//! taken by then, and all that other leaders have. So each request reserves its
//! [weight](tablestack_wire::cost) until it is answered, from a budget that is a small share of the memory
//! limit. Each class has a budget of its own, and so has each observer, so none can crowd out another.

use crate::machine::resident_memory;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use tablestack_replica::Reservation;
use tablestack_wire::Refusal;
use tablestack_wire::cost::{Class, Cost};
use tablestack_wire::limits::{LIGHT_WEIGHT, OBSERVER_REQUEST_WEIGHT, OBSERVER_WEIGHT, WEIGHT};
use tablestack_wire::roles::{Credential, Role};

/// A budget is the memory limit divided by this, within reason.
const BUDGET_DIVISOR: usize = 16;
const LEAST_BUDGET: usize = 32 << 20;
/// One call may also have the free memory divided by this. Other leaders may take such a call at the same time.
const FREE_MEMORY_DIVISOR: usize = 4;

pub struct Admission {
    memory_limit: usize,
    vital: Arc<Budget>,
    lookups: Arc<Budget>,
    growth: Arc<Budget>,
    observers: Mutex<BTreeMap<Credential, Arc<Budget>>>,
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
            Class::Vital => &self.vital,
            Class::Lookup => &self.lookups,
            Class::Growth => &self.growth,
        };
        budget.reserve(weight)
    }

    /// The heaviest call that this store has room for now.
    fn heaviest(&self) -> usize {
        let free = self.memory_limit.saturating_sub(resident_memory().unwrap_or(0) as usize);
        (self.growth.size + free / FREE_MEMORY_DIVISOR).max(WEIGHT.max)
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
    fn an_observer_has_only_so_many_requests_in_flight_and_keeps_no_other_out() {
        let admission = Admission::new(0);
        let read = |number| admission.admit(Credential { role: Role::Observer, number }, Cost::default());
        let waiting: Vec<_> = std::iter::repeat_with(|| read(1)).map_while(Result::ok).collect();
        assert!(waiting.len() < tablestack_replica::Config::default().waiting_reads / 2);
        assert!(read(2).is_ok());
    }
}
