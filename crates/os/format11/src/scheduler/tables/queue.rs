//! The order of a job's ready tasks.

use crate::protocol::TaskNumber;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

/// A ready task's place among its job's. Tasks of one priority and width form a queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct QueueKey {
    /// The task's priority.
    pub(crate) priority: Reverse<i8>,
    /// The slots that it occupies.
    pub slots: u32,
    /// Its number.
    pub number: TaskNumber,
}

impl QueueKey {
    pub fn new(priority: i8, slots: u32, number: TaskNumber) -> QueueKey {
        QueueKey { priority: Reverse(priority), slots, number }
    }

    pub(crate) fn is_in_queue_of(&self, other: &QueueKey) -> bool {
        (self.priority, self.slots) == (other.priority, other.slots)
    }
}
