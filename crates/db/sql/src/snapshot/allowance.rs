//! The memory of one long read of a snapshot, out of what all queries on its store may have.

use crate::error::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryLimit, MemoryReservation};
use tablestack_engine::Database;
use tablestack_tables::{Portion, View};

/// Large portions are quicker. A read takes for them up to this share of what is free in the first half of the memory.
const SHARE_DIVISOR: usize = 8;
/// The smallest portions take less than this. It is not counted, so that a scan needs no free memory.
const UNCOUNTED_BYTES: usize = 16 << 20;
/// A row that is collected takes up to about so many times its own size: in a set, and then in a list.
const COLLECTED_FACTOR: usize = 3;

pub struct Allowance {
    share: usize,
    for_portions: MemoryReservation,
    for_rows: MemoryReservation,
}

impl Allowance {
    pub(crate) fn new(context: &TaskContext) -> Allowance {
        let pool = context.memory_pool();
        let limit = if let MemoryLimit::Finite(limit) = pool.memory_limit() { limit } else { usize::MAX };
        let for_portions = MemoryConsumer::new("long read").register(pool);
        let share = (limit / 2).saturating_sub(pool.reserved()) / SHARE_DIVISOR;
        Allowance { share, for_rows: for_portions.new_empty(), for_portions }
    }

    /// Portions that fit the allowance twice, since their rows may refer to as many others.
    pub(crate) fn portions(&self, snapshot: &Database) -> impl Iterator<Item = View<Database>> {
        View::portions(snapshot, self.share / 2).inspect(|view| {
            self.for_portions.resize((2 * view.bytes).saturating_sub(UNCOUNTED_BYTES));
        })
    }

    /// Counts bytes that are being collected. It fails once they are more than queries may have.
    pub fn charge(&self, bytes: usize) -> Result<()> {
        Ok(self.for_rows.try_grow(COLLECTED_FACTOR * bytes)?)
    }

    /// Collects these rows, and charges each as it comes, with the bytes that it refers to.
    pub fn gather<T>(
        &self,
        rows: impl IntoIterator<Item = T>,
        bytes: impl Fn(&T) -> usize,
    ) -> Result<Vec<T>> {
        rows.into_iter().map(|row| self.charge(size_of::<T>() + bytes(&row)).map(|()| row)).collect()
    }

    /// All that `read` finds in the portions of a snapshot. Its rows must refer to little, and be no more than the portion's.
    pub fn collect<T, C: Default + Extend<T>>(
        &self,
        snapshot: &Database,
        read: impl Fn(&Database, Portion) -> Vec<T>,
    ) -> Result<C> {
        self.try_collect(snapshot, |snapshot, portion| {
            let found = read(snapshot, portion);
            self.charge(size_of_val(&found[..])).map(|()| found)
        })
    }

    /// Likewise, for a `read` that charges what it finds.
    pub fn try_collect<T, C: Default + Extend<T>>(
        &self,
        snapshot: &Database,
        mut read: impl FnMut(&Database, Portion) -> Result<Vec<T>>,
    ) -> Result<C> {
        let mut all = C::default();
        for view in self.portions(snapshot) {
            let found = read(&view.tables, view.portion)?;
            all.extend(found);
        }
        Ok(all)
    }
}
