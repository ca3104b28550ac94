//! The order of a job's ready tasks.
//!
//! Only the first task of a queue is offered to workers, so no task may stand behind one that is harder to place. Tasks
//! of one priority, width, and set of resources and labels therefore form a queue. Each task may ask for a different amount
//! of memory, and a queue for each amount would make a dispatch slow. So amounts between two powers of two share a queue,
//! in which the smallest goes first.

use super::task::Task;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use tablestack_protocol::resources::Needs;
use tablestack_protocol::{Since, TaskNumber, codec};
use tablestack_tables::Row;

/// A ready task's place among its job's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Row)]
pub(crate) struct QueueKey {
    /// The task's priority.
    pub(crate) priority: Reverse<i8>,
    /// The slots that it occupies.
    pub slots: u32,
    #[column(flatten)]
    pub class: Class,
    /// Its number.
    pub number: TaskNumber,
}

/// A task's [`Needs`], as a key. Equal needs have the same class in every job and on every partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Row)]
pub(crate) struct Class {
    /// A hash of the resources and labels that the task needs, or 0 if it needs none.
    #[serde(with = "Since::<12>")]
    kind: u32,
    /// The memory that it needs.
    #[serde(with = "Since::<12>")]
    memory_mb: u32,
}

impl Class {
    pub fn of(needs: &Needs) -> Class {
        let named = (&needs.amounts.resources, &needs.labels);
        let has_names = !named.0.is_empty() || !named.1.is_empty();
        let kind = if has_names { codec::checksum(&codec::encode(&named)).max(1) } else { 0 };
        Class { kind, memory_mb: needs.amounts.memory_mb }
    }

    pub fn has_needs(self) -> bool {
        self != Class::default()
    }

    /// The first class of the same queue.
    pub fn least(self) -> Class {
        Class { memory_mb: self.memory_mb.checked_ilog2().map_or(0, |power| 1 << power), ..self }
    }

    fn greatest(self) -> Class {
        Class { memory_mb: self.memory_mb | self.least().memory_mb.saturating_sub(1), ..self }
    }
}

impl QueueKey {
    pub fn new(priority: i8, slots: u32, class: Class, number: TaskNumber) -> QueueKey {
        QueueKey { priority: Reverse(priority), slots, class, number }
    }

    pub fn of(number: TaskNumber, task: &Task) -> QueueKey {
        QueueKey::new(task.priority(), task.slots, Class::of(task.needs()), number)
    }

    pub(crate) fn is_in_queue_of(&self, other: &QueueKey) -> bool {
        self.end_of_queue() == other.end_of_queue()
    }

    /// A place behind all the tasks of this place's queue.
    pub(crate) fn end_of_queue(&self) -> QueueKey {
        QueueKey { class: self.class.greatest(), number: TaskNumber::MAX, ..*self }
    }
}
