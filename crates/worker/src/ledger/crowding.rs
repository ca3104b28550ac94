//! Tasks that have slots, but wait for a [turn](crate::turns).
//!
//! A partition sees only slots. So a worker returns the tasks that wait long for a turn, or ahead of a more urgent one, and
//! then *narrows*: it lends only as many slots as are at work. What it holds beyond those is its reserve, which follows its
//! [pace](super::pace). Slots that are lent stay so, and it therefore begins a new stay at the same partition.
//!
//! Tasks of another kind could use the other slots, but only a lease tells the worker that there are any. So it widens
//! again by steps, until it is crowded once more.

use super::session::{Queued, Session};
use super::{Ledger, Task};
use std::time::Duration;
use tokio::time::Instant;

/// It outlasts the start of an interpreter, and one job's slice of a [`Relay`](crate::relay::Relay).
pub const TURN_PATIENCE: Duration = Duration::from_millis(1500);
/// How often the tasks are looked at. An urgent one that gets its turn sooner displaces none.
pub const REVIEW: Duration = Duration::from_millis(100);
/// After this long a narrowed worker lends twice as many slots, or all if it is idle.
pub const WIDENING: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Crowding {
    next_review: Option<Instant>,
    /// Whether any task waited for a turn at the last review.
    has_queue: bool,
    /// The most slots to lend, and until when.
    narrowed: Option<(u64, Instant)>,
}

impl Crowding {
    pub fn most_to_lend(&self) -> u64 {
        self.narrowed.map_or(u64::MAX, |(slots, _)| slots)
    }

    pub fn begin_with_one_slot(&mut self, at: Instant) {
        self.narrowed = Some((1, at + WIDENING));
    }

    /// Without a queue, the reviews that come with heartbeats are enough.
    pub fn wake_at(&self) -> Option<Instant> {
        self.next_review.filter(|_| self.has_queue)
    }
}

impl<T: Task> Ledger<T> {
    pub(super) fn review_crowding(&mut self, now: Instant) {
        if self.crowding.next_review.is_some_and(|at| now < at) {
            return;
        }
        self.crowding.next_review = Some(now + REVIEW);
        let queue = Vec::from_iter(self.sessions.iter().flat_map(|session| session.awaiting_turns(now)));
        self.crowding.has_queue = !queue.is_empty();
        let most_urgent = queue.iter().filter(|it| it.waited >= REVIEW).map(|it| it.priority).max();
        let busy: u64 = self.sessions.iter().map(Session::busy).sum();
        let at_work = busy - queue.iter().map(|it| u64::from(it.slots)).sum::<u64>();

        let mut is_crowded = false;
        let must_go =
            |it: &&Queued| !it.stays && (it.waited >= TURN_PATIENCE || Some(it.priority) < most_urgent);
        for task in queue.iter().filter(must_go) {
            self.session(task.session).into_iter().for_each(|session| session.give_back(task.lease_id));
            is_crowded = true;
        }
        if is_crowded {
            self.narrow(at_work.max(1), now);
        } else if let Some((slots, _)) = self.crowding.narrowed.take_if(|&mut (_, until)| until <= now)
            && busy > 0
            && 2 * slots < self.identity.slots.into()
        {
            self.crowding.narrowed = Some((2 * slots, now + WIDENING));
        }
    }

    fn narrow(&mut self, slots: u64, now: Instant) {
        self.crowding.narrowed = Some((slots, now + WIDENING));
        let lent: u64 = self.sessions.iter().map(Session::held).sum();
        if let Some(current) = self.sessions.last_mut().filter(|last| last.is_current() && last.held() > 0)
            && !current.is_opening()
            && lent > slots
        {
            current.leave();
        }
    }
}
