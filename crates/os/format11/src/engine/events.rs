//! The last few things that an operator would want to know happened here.

use serde::{Deserialize, Serialize};
use tablestack_tables::{FrozenTables, Tree};
use tablestack_wire::{Name, Time};

const KEPT: u64 = 2048;

#[derive(Clone, Default, FrozenTables)]
pub struct Events {
    /// The latest events on the partition.
    #[table]
    pub rows: Tree<u64, Event>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    /// When it happened.
    pub at: Time,
    /// What happened, in a word or two.
    pub kind: Name,
    /// To whom or what it happened.
    pub subject: Name,
    /// More about it.
    pub detail: Name,
}

impl Events {
    pub(crate) fn add(&mut self, event: Event) {
        let number = self.rows.floor(&u64::MAX).map_or(0, |(last, _)| last + 1);
        self.rows.insert(number, event);
        if let Some(oldest) = number.checked_sub(KEPT) {
            self.rows.remove(&oldest);
        }
    }
}
