//! The turns that have come to tasks which could not start at once. They are remembered from one entry to the next.

use super::queue::{Class, QueueKey};
use serde::{Deserialize, Serialize};
use tablestack_protocol::{JobId, SessionId, TaskNumber};
use tablestack_tables::{Row, Tables, Tree};

#[derive(Clone, Default, Tables)]
pub struct Claims {
    /// The queues whose turn has come, and at which tick. Each goes first within its priority until it has started a task.
    #[table(name = "claims", key(job, priority, slots, class), value(since))]
    pub(crate) queues: Tree<(JobId, i8, u32, Class), u64>,
    /// The free slots that wait for a task while it fetches the names of its inputs.
    #[table(name = "held_slots", key(job, number))]
    pub(crate) holds: Tree<(JobId, TaskNumber), Hold>,
}

#[derive(Clone, Copy, Serialize, Deserialize, Row)]
pub(crate) struct Hold {
    /// The session that has the slots.
    pub session: SessionId,
    /// The task's priority.
    pub priority: i8,
    /// How many slots it needs.
    pub slots: u32,
    /// The tick at which they are given up.
    pub until: u64,
}

fn key(job: JobId, place: QueueKey) -> (JobId, i8, u32, Class) {
    (job, place.priority.0, place.slots, place.class)
}

impl Claims {
    /// The tick since which the job's tasks like this one have had a claim.
    pub(crate) fn since(&self, job: JobId, place: QueueKey) -> Option<u64> {
        self.queues.get(&key(job, place)).copied()
    }

    pub(crate) fn make(&mut self, job: JobId, place: QueueKey, ticks: u64) {
        if self.since(job, place).is_none() {
            self.queues.insert(key(job, place), ticks);
        }
    }

    pub(crate) fn end(&mut self, job: JobId, place: QueueKey) {
        if self.since(job, place).is_some() {
            self.queues.remove(&key(job, place));
        }
    }

    /// Each claim's job, and its tasks' place but for their numbers.
    pub(crate) fn places(&self) -> impl Iterator<Item = (JobId, QueueKey)> {
        let keys = self.queues.iter().map(|&(key, _)| key);
        keys.map(|(job, priority, slots, class)| (job, QueueKey::new(priority, slots, class, 0)))
    }

    pub(crate) fn places_of(&self, job: JobId) -> impl Iterator<Item = QueueKey> {
        let keys = self.queues.iter_from(&(job, i8::MIN, 0, Class::default())).map(|&(key, _)| key);
        keys.map_while(move |(of, priority, slots, class)| {
            (of == job).then(|| QueueKey::new(priority, slots, class, 0))
        })
    }

    /// The width of each queue that has a claim, and the tick of that.
    pub fn widths_and_ticks(&self) -> impl Iterator<Item = (u32, u64)> {
        self.queues.iter().map(|&((_, _, slots, _), since)| (slots, since))
    }

    pub(crate) fn slots_held_for(&self, job: JobId, ticks: u64) -> u64 {
        let holds = self.holds.iter_from(&(job, 0)).map_while(|((of, _), hold)| (*of == job).then_some(hold));
        holds.filter(|hold| ticks < hold.until).map(|hold| u64::from(hold.slots)).sum()
    }
}
