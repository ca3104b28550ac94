//! The memory that operators may ask for: first come, first served, but with some kept for the small.
//!
//! All fragments on a store share one limit. Whoever asks when it has been reached is refused, and without
//! the reserve that would as often be a count of a few rows as the query that took everything.

use bytes::Bytes;
use datafusion::arrow::array::{AsArray, RecordBatch};
use datafusion::common::{Result, resources_err};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{
    GreedyMemoryPool, MemoryConsumer, MemoryLimit, MemoryPool, MemoryReservation,
};
use std::fmt;

/// An operator is small while it has no more than this.
const SMALL_BYTES: usize = 256 << 10;
/// What the small may have together, beyond the limit.
const RESERVE_BYTES: usize = 64 << 20;
/// The text that a store works on, or sends, at one time.
const SLICE_BYTES: usize = 1 << 20;

/// Cuts a batch into slices that have a bounded amount of text, or else one row.
pub fn slices(batch: RecordBatch) -> Vec<RecordBatch> {
    let texts = batch.columns().iter().filter_map(|column| column.as_string_opt::<i32>());
    let rows = batch.num_rows();
    let bytes: usize = texts.map(|text| (text.offsets()[rows] - text.offsets()[0]) as usize).sum();
    if bytes <= SLICE_BYTES || rows == 1 {
        return vec![batch];
    }
    [batch.slice(0, rows / 2), batch.slice(rows / 2, rows - rows / 2)].into_iter().flat_map(slices).collect()
}

/// Counts an answer against the limit until it has been sent.
pub fn counted(answer: Bytes, context: &TaskContext) -> Result<Bytes> {
    struct Counted {
        answer: Bytes,
        _reservation: MemoryReservation,
    }

    impl AsRef<[u8]> for Counted {
        fn as_ref(&self) -> &[u8] {
            &self.answer
        }
    }

    let reservation = MemoryConsumer::new("answer").register(context.memory_pool());
    reservation.try_grow(answer.len())?;
    Ok(Bytes::from_owner(Counted { answer, _reservation: reservation }))
}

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
