//! The short tasks of one worker that have done their work, and wait out their time.
//!
//! A process may hold a hundred thousand. A future, a timer and a message for each would all have left the processor's
//! caches by the time that the task ends. Here each is one entry in its worker's queue, under its worker's one alarm.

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
pub struct Sleepers(BinaryHeap<Sleeper>);

struct Sleeper {
    until: Instant,
    ending: Box<Ending>,
}

impl Sleepers {
    pub fn add(&mut self, until: Instant, ending: Ending) {
        self.0.push(Sleeper { until, ending: Box::new(ending) });
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.0.peek().map(|sleeper| sleeper.until)
    }

    /// Takes one whose time is up.
    pub fn wake(&mut self, now: Instant, client: &Client) -> Option<Ending> {
        loop {
            let mut first = self.0.peek_mut().filter(|first| first.until <= now)?;
            match first.ending.remaining(client) {
                Duration::ZERO => return Some(*PeekMut::pop(first).ending),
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
