//! The last few things that an operator would want to know happened here.

use serde::{Deserialize, Serialize};
use tablestack_schema::Row;
use tablestack_tables::{Tables, Tree};
use tablestack_wire::audit::Ring;
use tablestack_wire::{Name, Time};

const KEPT: u64 = 2048;

#[derive(Clone, Default, Tables)]
pub struct Events {
    /// The latest events on the partition.
    #[table(name = "events", key(number))]
    pub rows: Tree<u64, Event>,
    /// The latest requests and tasks that lacked a right.
    #[table(name = "refusals", key(number))]
    #[since(14)]
    pub refusals: Tree<u64, Event>,
    /// The latest commands of operators.
    #[table(name = "commands", key(number))]
    #[since(14)]
    pub commands: Tree<u64, Event>,
}

#[derive(Clone, Debug, Serialize, Deserialize, Row)]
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
    pub(crate) fn add(&mut self, ring: Option<Ring>, event: Event) {
        let rows = match ring {
            None => &mut self.rows,
            Some(Ring::Refusals) => &mut self.refusals,
            Some(Ring::Commands) => &mut self.commands,
        };
        let number = rows.floor(&u64::MAX).map_or(0, |(last, _)| last + 1);
        rows.insert(number, event);
        if let Some(oldest) = number.checked_sub(KEPT) {
            rows.remove(&oldest);
        }
    }
}
