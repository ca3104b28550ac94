//! *Chores* are a partition's messages to itself for which nobody waits, such as the steps that free deleted rows.
//!
//! An entry does chores only after all its other work, and only for [`ROWS_AN_ENTRY`]. So however much was deleted, a call
//! waits for no more than one such stint of each partition on its thread. An entry that makes rows also
//! [pays](crate::Txn::pay_for_rows) for freeing as many, as allocation does in an incremental garbage collector (Baker, 1978).
//! So the chores cannot fall ever further behind.
//!
//! The newest chore is done first. A small deletion then never waits for a large one, and a tree is freed depth first,
//! which keeps the table short.

use super::{Message, append};
use bytes::Bytes;
use tablestack_tables::{Tables, Tree};
use tablestack_wire::streams::Batch;
use tablestack_wire::{Format, Time};

/// About a quarter of a millisecond's worth.
pub(crate) const ROWS_AN_ENTRY: usize = 512;
/// One chore should work through no more rows than this, and put off the rest again.
pub const ROWS_A_CHORE: usize = 256;

/// The count of chores.
#[derive(Clone, Default, Tables)]
#[variables(name = "chore_numbers")]
pub struct Chores {
    /// The background work that the partition has put off, such as freeing deleted rows.
    #[table(key(number))]
    chores: Tree<u64, Batch>,
    /// The number of the latest chore.
    newest: u64,
}

impl Chores {
    pub fn is_empty(&self) -> bool {
        self.chores.is_empty()
    }

    pub(crate) fn push(&mut self, at: Time, message: &impl Message) {
        let mut batches = Vec::new();
        append(&mut batches, message);
        self.newest += 1;
        let messages = Bytes::from(batches.concat());
        self.chores.insert(self.newest, Batch { at, format: Format::in_force(), messages });
    }

    pub(crate) fn pop(&mut self) -> Option<Batch> {
        let &(newest, _) = self.chores.iter().next_back()?;
        self.chores.remove(&newest)
    }
}
