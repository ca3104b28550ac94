//! Letting later tasks pass one whose inputs are on a worker that has no room just now.
//!
//! The first task of a queue would go to whichever worker has room, wherever its inputs are. Instead it stays in its place,
//! and that worker gets a task from further back. No room is left unused for this: if the same dispatch finds too few
//! other tasks, it goes back, and gives out those that have the least to gain by waiting.
//!
//! A task waits only for a worker that asks for a reserve, since that one's tasks are ending briskly. It may yet
//! never come to this task, so only a task that has lately become ready is passed.

use super::locality::{Sources, large, weighed, whole_copies};
use super::pool::Offer;
use super::spreading::BULKY_BYTES;
use super::turns::{Queue, Turns};
use crate::tables::{Scheduler, Session};
use smallvec::SmallVec;
use std::time::Duration;
use tablestack_engine::System;
use tablestack_protocol::{SessionId, UploadId};

/// So many tasks may be passed. Each dispatch finds their inputs anew.
const MOST_PASSED: usize = 128;
/// A task that has been ready for this long takes its turn on any worker.
const PATIENCE: Duration = Duration::from_secs(3);

/// The tasks that have been passed in one round of a dispatch: that for free slots, or that for reserves.
#[derive(Default)]
pub(super) struct Passing {
    /// How many bytes each would spare the network.
    gains: Vec<u64>,
    priority: i8,
    /// Set once the round has gone back. Only a task with a greater gain is then passed again.
    bar: Option<u64>,
    /// The inputs of the leases, in order, once they are needed. A file that several tasks read is worth fetching.
    shared: Option<Vec<UploadId>>,
}

fn may_be_passed(queue: Queue) -> bool {
    queue.width() == 1 && !queue.has_needs() && queue.claimed_at.is_none()
}

impl Passing {
    /// The queue whose turn it is. Only tasks of the same priority and of one slot pass others.
    pub fn next_turn(&mut self, scheduler: &Scheduler, turns: &mut Turns, pool: &[Offer]) -> Option<Queue> {
        let may_pass = |queue: Queue| may_be_passed(queue) && queue.priority() == self.priority;
        if !self.gains.is_empty() && (self.gains.len() >= MOST_PASSED || !turns.first().is_some_and(may_pass))
        {
            let room: usize = pool.iter().map(|offer| offer.free as usize).sum();
            self.gains.sort_unstable();
            let bar = self.gains.get(room.saturating_sub(1)).filter(|_| self.bar.is_none());
            self.bar = Some(bar.copied().unwrap_or(u64::MAX));
            self.gains.clear();
            turns.go_back(scheduler);
        }
        turns.first()
    }

    /// Whether the first task of `queue` is to be passed, and not to go to the `chosen` session.
    pub fn passes(
        &mut self,
        scheduler: &Scheduler,
        system: &System,
        (queue, chosen): (Queue, SessionId),
        Sources { inputs, .. }: Sources<'_>,
        has_room: impl Fn(&Session) -> bool,
    ) -> bool {
        let bar = self.bar.unwrap_or(BULKY_BYTES);
        let bytes = large(inputs).fold(0, |sum: u64, it| sum.saturating_add(it.size));
        if bytes <= bar || !may_be_passed(queue) || !system.format().has::<15>() {
            return false;
        }
        let task = scheduler.task(queue.job, queue.head.number);
        if task.is_none_or(|task| system.now().since(task.ready_at) >= PATIENCE) {
            return false;
        }
        let sessions = || scheduler.available_sessions(system.ticks());
        let shared = self.shared.get_or_insert_with(|| {
            let leases = sessions().flat_map(|(_, session)| &session.leases);
            let mut uploads = Vec::from_iter(leases.flat_map(|it| weighed(&it.inputs)).map(|it| it.upload));
            uploads.sort_unstable();
            uploads
        });
        let own = weighed(inputs).filter(|input| shared.binary_search(&input.upload).is_err());
        let copies: SmallVec<[(u64, u64); 16]> =
            own.flat_map(|input| whole_copies(system, input).map(|machine| (machine, input.size))).collect();
        let held = |session: &Session| {
            let there = copies.iter().filter(|copy| copy.0 == session.machine && copy.0 != 0);
            there.fold(0, |sum: u64, copy| sum.saturating_add(copy.1))
        };
        let (mut at_once, mut later) = (scheduler.sessions.get(&chosen).map_or(0, held), 0);
        for (id, session) in sessions() {
            match held(session) {
                bytes if bytes <= at_once || scheduler.health.is_set_aside(id.worker) => {}
                bytes if has_room(session) => at_once = bytes,
                bytes if session.reserve > 0 => later = bytes.max(later),
                _ => {}
            }
        }
        let gain = later.saturating_sub(at_once);
        if gain > bar {
            self.gains.push(gain);
            self.priority = queue.priority();
        }
        gain > bar
    }
}
