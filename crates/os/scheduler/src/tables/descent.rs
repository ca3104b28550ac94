//! The order of a job's wide tasks.
//!
//! Slots idle while they gather for a wide task, and are scattered again if narrow tasks follow it. So a job's backlog of
//! wide tasks runs in *descents*, widest first: each inherits the slots of the one before, and they gather only once.
//!
//! A descent has the tasks that were ready when it began, and lie near the first of them in the file. Tasks that become
//! ready later keep their turns, so a pipeline still finishes what it has started.

use super::queue::QueueKey;
use super::task::Task;
use serde::{Deserialize, Serialize};
use tablestack_protocol::{TaskNumber, Time};

/// How far a task may be taken ahead, among the job's tasks on its partition.
const REACH: TaskNumber = 64 << 10;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Descent {
    began: Time,
    end: TaskNumber,
}

impl Descent {
    pub fn new(first: TaskNumber, now: Time) -> Descent {
        Descent { began: now, end: first.saturating_add(REACH) }
    }

    /// A task with needs is left out, since it may wait for long, and would take all wider ones ahead meanwhile.
    pub fn could_have(place: &QueueKey) -> bool {
        place.slots > 1 && !place.class.has_needs()
    }

    pub fn has(&self, number: TaskNumber, task: &Task) -> bool {
        number < self.end && task.ready_at <= self.began
    }
}
