//! The memory that operators may ask for: first come, first served, but with some kept for the small.
//!
//! All fragments on a store share one limit. Whoever asks when it has been reached is refused, and without
//! the reserve that would as often be a count of a few rows as the query that took everything.

use datafusion::common::{Result, resources_err};
use datafusion::execution::memory_pool::{GreedyMemoryPool, MemoryLimit, MemoryPool, MemoryReservation};
use std::fmt;

/// An operator is small while it has no more than this.
const SMALL_BYTES: usize = 256 << 10;
/// What the small may have together, beyond the limit.
const RESERVE_BYTES: usize = 64 << 20;

#[derive(Debug)]
pub struct Memory {
    limit: usize,
    with_reserve: GreedyMemoryPool,
}

impl Memory {
    pub fn new(limit: usize) -> Memory {
        Memory { limit, with_reserve: GreedyMemoryPool::new(limit.saturating_add(RESERVE_BYTES)) }
    }
}

impl MemoryPool for Memory {
    fn name(&self) -> &str {
        "queries"
    }

    fn try_grow(&self, reservation: &MemoryReservation, more: usize) -> Result<()> {
        if reservation.size() + more > SMALL_BYTES && self.reserved() + more > self.limit {
            return resources_err!("{} is over the limit", reservation.consumer().name());
        }
        self.with_reserve.try_grow(reservation, more)
    }

    fn grow(&self, reservation: &MemoryReservation, more: usize) {
        self.with_reserve.grow(reservation, more);
    }

    fn shrink(&self, reservation: &MemoryReservation, less: usize) {
        self.with_reserve.shrink(reservation, less);
    }

    fn reserved(&self) -> usize {
        self.with_reserve.reserved()
    }

    fn memory_limit(&self) -> MemoryLimit {
        MemoryLimit::Finite(self.limit)
    }
}

impl fmt::Display for Memory {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.with_reserve.fmt(f)
    }
}
