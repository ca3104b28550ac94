//! The short tasks of one worker that have done their work, and wait out their time.
//!
//! A process may hold a hundred thousand. A future, a timer and a message for each would all have left the processor's
//! caches by the time that the task ends. Here each is one entry in its worker's queue, under its worker's one alarm.
//! That rings only when a slot is wanted or a report must leave, and so mostly for many at once.

use crate::attempt::Ending;
use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::time::Duration;
use tablestack_client::Client;
use tokio::time::Instant;

/// A task that is stopped stays in the queue until its time is up, so only short ones may enter. The ledger drops its report.
pub const LONGEST_SLEEP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Sleepers {
    queue: BinaryHeap<Sleeper>,
    last_until: Option<Instant>,
}

struct Sleeper {
    until: Instant,
    ending: Box<Ending>,
}

impl Sleepers {
    pub fn add(&mut self, until: Instant, ending: Ending) {
        self.last_until = self.last_until.max(Some(until));
        self.queue.push(Sleeper { until, ending: Box::new(ending) });
    }

    /// From when the first one's time is up to when all have ended.
    pub fn ends(&self) -> Option<(Instant, Instant)> {
        let first = self.queue.peek()?.until;
        Some((first, self.last_until?.max(first)))
    }

    /// Takes one whose time is up, and says since when.
    pub fn wake(&mut self, now: Instant, client: &Client) -> Option<(Ending, Instant)> {
        loop {
            let mut first = self.queue.peek_mut().filter(|first| first.until <= now)?;
            match first.ending.remaining(client) {
                Duration::ZERO => {
                    let Sleeper { until, mut ending } = PeekMut::pop(first);
                    ending.backdate(now - until);
                    return Some((*ending, until));
                }
                remaining => first.until = now + remaining,
            }
        }
    }
}

/// The earliest is the greatest, and so the first in the heap.
impl Ord for Sleeper {
    fn cmp(&self, other: &Sleeper) -> Ordering {
        other.until.cmp(&self.until)
    }
}

impl PartialOrd for Sleeper {
    fn partial_cmp(&self, other: &Sleeper) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Sleeper {
    fn eq(&self, other: &Sleeper) -> bool {
        self.until == other.until
    }
}

impl Eq for Sleeper {}
