//! The last few things that an operator would want to know happened here.
//!
//! Refusals and operators' commands have tables of their own, so that a submitter cannot push them out with other events.

use serde::{Deserialize, Serialize};
use std::time::Duration;
use tablestack_schema::Row;
use tablestack_tables::{Tables, Tree};
use tablestack_wire::roles::Role;
use tablestack_wire::{Name, Time};

const KEPT: u64 = 2048;
const REFUSALS_COMPARED: u64 = 16;
const REPEATED_AFTER: Duration = Duration::from_secs(30);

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
    pub(crate) fn add_command(&mut self, by: Role, event: Event) {
        add(if by == Role::Submitter { &mut self.rows } else { &mut self.commands }, event);
    }

    /// Leaves out a repeat, since a job's tasks can all be refused for one reason.
    pub(crate) fn add_refusal(&mut self, event: Event) {
        let from = next_number(&self.refusals).saturating_sub(REFUSALS_COMPARED);
        let is_same = |(_, it): &(u64, Event)| {
            (&it.subject, &it.detail) == (&event.subject, &event.detail)
                && event.at.since(it.at) < REPEATED_AFTER
        };
        if !self.refusals.iter_from(&from).any(is_same) {
            add(&mut self.refusals, event);
        }
    }
}

pub(crate) fn add(ring: &mut Tree<u64, Event>, event: Event) {
    let number = next_number(ring);
    ring.insert(number, event);
    if let Some(oldest) = number.checked_sub(KEPT) {
        ring.remove(&oldest);
    }
}

fn next_number(ring: &Tree<u64, Event>) -> u64 {
    ring.floor(&u64::MAX).map_or(0, |(last, _)| last + 1)
}
