//! Keeping its turn for a task that cannot start at once.
//!
//! A wide task fits only when enough of one worker's slots have come free. So when its turn comes its queue makes a
//! *claim*, and goes first from then on, however the jobs' shares change. The emptiest worker is kept for it.
//!
//! That worker may run a task of an hour, while another would be empty in a second, and nothing tells the two apart. So
//! the task is *overdue* in the last quarter before its wait reaches 4 s, 8 s, 16 s and so on, and 2, 4, 8 and so on more
//! workers are then kept for it. Its wait is thus a few times what the quickest of those needs to empty. And where all tasks are long, few
//! slots come free in a spell that is so much shorter, so few idle.
//!
//! A task that must fetch the names of its inputs gives up its turn, and the names may have gone again by the next. So
//! its slots are *held* meanwhile, and it comes back with a claim.

use super::pool::{Dispatch, Offer, Shortage};
use super::turns::{Queue, Turns};
use crate::tables::{Hold, QueueKey, Scheduler, Session, Task};
use tablestack_engine::{System, Txn};
use tablestack_protocol::resources::Needs;
use tablestack_protocol::{JobId, SessionId, TaskNumber};

/// A wide task is first overdue before it has waited for this long.
const FIRST_SPELL_ENDS_TICKS: u64 = 40;
/// For how long slots are held for a task's inputs. Longer than that, a partition is probably down.
const HOLD_TICKS: u64 = 20;

/// How many workers are to be kept for a task that has been gathering for so many ticks.
pub(super) fn workers_to_keep(waited: u64) -> usize {
    let spell = (2 * waited / FIRST_SPELL_ENDS_TICKS).checked_ilog2().unwrap_or(0);
    let is_overdue = 4 * waited >= 3 * (FIRST_SPELL_ENDS_TICKS << spell);
    if is_overdue { 1 + (2 << spell) } else { 1 }
}

impl Shortage {
    /// How many more workers should be kept for a queue's first task, if that is overdue.
    pub(super) fn workers_lacking(&self, queue: &Queue, ticks: u64) -> usize {
        match workers_to_keep(queue.waited(ticks)) {
            1 => 0,
            // A task with needs gets its workers as a rival.
            _ if queue.width() == 1 || queue.has_needs() => 0,
            wanted => {
                let kept = self.kept.iter().map(|kept| (kept.priority, kept.width));
                wanted.saturating_sub(kept.filter(|&it| it == (queue.priority(), queue.width())).count())
            }
        }
    }
}

impl Scheduler {
    /// Drops the claims of empty queues, and the holds of jobs that have been stopped.
    pub(super) fn drop_void_claims(&mut self) {
        let is_void = |&(job, place): &(JobId, QueueKey)| {
            !self.parts.get(&job).and_then(|part| part.open()).is_some_and(|part| part.has_one_like(place))
        };
        for (job, place) in self.claims.places().filter(is_void).collect::<Vec<_>>() {
            self.claims.end(job, place);
        }
        let holds = self.claims.holds.iter().map(|&(key, _)| key);
        for key in holds.filter(|&(job, _)| !self.is_open(job)).collect::<Vec<_>>() {
            self.claims.holds.remove(&key);
        }
    }

    /// Keeps the emptiest workers for a wide task whose turn has come.
    pub(super) fn keep_workers(&mut self, txn: &Txn, dispatch: &mut Dispatch, queue: Queue, needs: &Needs) {
        for _ in 0..workers_to_keep(queue.waited(txn.ticks())) {
            let emptiest = dispatch.pool.iter().position(|offer| {
                offer.capacity >= queue.width() && self.has_room(&dispatch.shortage, offer.session, needs)
            });
            let Some(emptiest) = emptiest else { break };
            let offer = dispatch.pool[emptiest];
            dispatch.keep(emptiest, queue.priority(), queue.width());
            let kept = self.sessions.get(&offer.session).map_or(0, |it| it.slots_to_keep(queue.width()));
            if offer.free > kept {
                dispatch.shortage.earmark(offer.session, &needs.amounts);
                dispatch.gaps.push(Offer { free: offer.free - kept, ..offer });
            }
        }
        self.claims.make(queue.job, queue.head, txn.ticks());
    }

    /// No slot is left. If the next task is wide or has needs, it makes its claim now, since the workers here may
    /// all stay busy for long.
    pub(super) fn claim_next_turn(&mut self, txn: &Txn, dispatch: &mut Dispatch, turns: &mut Turns) {
        if turns.first().is_none_or(|queue| queue.width() == 1 && !queue.has_needs()) {
            return;
        }
        let widest = self.widest_worker(txn);
        // A task with needs claims even where no worker is: only the age of its claim wins it one as a rival.
        if widest.is_none() && self.queues.levels.with_needs() == 0 {
            return;
        }
        while let Some(queue) = turns.first() {
            let needs = self.needs_at(queue.job, queue.head);
            let has_room = |(id, _): &(SessionId, Session)| self.has_room(&dispatch.shortage, *id, &needs);
            if Some(queue.width()) <= widest && self.available_sessions(txn.ticks()).any(has_room) {
                break;
            }
            self.wait_for_room(txn, dispatch, queue, &needs);
            turns.leave_out_footprint(self);
        }
        if let Some(queue) = turns.first().filter(|queue| queue.width() > 1 || queue.has_needs()) {
            self.claims.make(queue.job, queue.head, txn.ticks());
        }
    }

    /// Whether a queue's first task is overdue, would fit a worker here, and has too few kept for it.
    pub(super) fn is_short_of_workers(&self, system: &System, shortage: &Shortage, queue: &Queue) -> bool {
        shortage.workers_lacking(queue, system.ticks()) > 0
            && Some(queue.width()) <= self.widest_worker(system)
    }

    pub(super) fn widest_worker(&self, system: &System) -> Option<u32> {
        self.available_sessions(system.ticks()).map(|(_, session)| session.capacity).max()
    }

    /// Holds slots of the `chosen` offer for a task that has begun to fetch names, and returns whether it did. It does not
    /// if the next slot will do as well, which lets many tasks fetch at once. Nor does it while a fetch is stuck, unless that
    /// is another job's, and this task has shown that it can get its names.
    pub(super) fn hold_slots(
        &mut self,
        txn: &Txn,
        dispatch: &mut Dispatch,
        chosen: usize,
        job: JobId,
        place @ QueueKey { priority, slots, class, number }: QueueKey,
    ) -> bool {
        let has_fetched =
            self.task(job, number).and_then(|task| task.pending()).is_some_and(|it| it.has_fetched);
        let has_gathered = class.has_needs() && self.claims.since(job, place).is_some();
        let is_worth_it = slots > 1 || has_gathered || priority.0 > dispatch.lowest_priority || has_fetched;
        let is_stuck = || {
            let mut stuck = self.claims.holds.iter().filter(|(_, hold)| hold.until <= txn.ticks());
            stuck.any(|&((of, _), _)| of == job || !has_fetched)
        };
        if !is_worth_it || is_stuck() {
            return false;
        }
        let (session, until) = (dispatch.pool[chosen].session, txn.ticks() + HOLD_TICKS);
        self.claims.holds.insert((job, number), Hold { session, priority: priority.0, slots, until });
        self.claims.end(job, place);
        self.hold_amounts(dispatch, session, job, number);
        dispatch.hold(chosen, slots);
        true
    }

    /// Takes out of a new pool the slots that earlier entries have held.
    pub(super) fn withhold_slots(&self, ticks: u64, dispatch: &mut Dispatch) {
        for &((job, number), hold) in self.claims.holds.iter().filter(|(_, hold)| ticks < hold.until) {
            self.hold_amounts(dispatch, hold.session, job, number);
            if let Some(position) = dispatch.pool.iter().position(|offer| offer.session == hold.session) {
                dispatch.hold(position, hold.slots);
            }
        }
    }

    fn hold_amounts(&self, dispatch: &mut Dispatch, session: SessionId, job: JobId, number: TaskNumber) {
        if let Some(needs) = self.task(job, number).map(Task::needs).filter(|needs| !needs.is_empty()) {
            dispatch.shortage.earmark(session, &needs.amounts);
        }
    }

    /// A task has stopped fetching names. If slots are held for it, it goes first.
    pub(super) fn end_hold(&mut self, ticks: u64, job: JobId, number: TaskNumber) {
        let Some(&Hold { until, .. }) = self.claims.holds.get(&(job, number)) else {
            return;
        };
        self.claims.holds.remove(&(job, number));
        if let Some(task) = self.task(job, number).filter(|_| ticks < until) {
            self.claims.make(job, QueueKey::of(number, task), ticks);
        }
    }
}
