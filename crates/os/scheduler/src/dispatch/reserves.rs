//! Leasing tasks ahead of their slots, so that a slot never waits for a commit.
//!
//! When a task ends, its worker at once starts the next of its *reserve*. The rows follow: the entry that records the
//! result also *promotes* the first reservation. A worker that runs ahead may even report a task that is still reserved.
//!
//! The worker says how large its reserve should be, and returns what waits too long. So nothing is taken from a worker
//! without its consent. Reserves are filled only while no slot is free here, and other partitions have been asked for
//! idle workers in vain.

use super::locality::{Choice, Sources};
use super::needs::RIVAL_LEAD_TICKS;
use super::passing::Passing;
use super::pool::{Dispatch, Offer, tasks_this_entry};
use super::start::Start;
use super::turns::{Queue, Turns};
use crate::context::Context;
use crate::messages::notify;
use crate::tables::{Balancer, Lease, Scheduler, Session, Task};
use std::collections::BTreeSet;
use tablestack_engine::{OrBroken, System, Txn};
use tablestack_protocol::{JobId, SessionId};

/// A partition asks for workers at each tick, and so hears within this many whether another has idle slots.
const ANSWER_TICKS: u64 = 2;
/// A shortage that returns within this many ticks is still the same one.
const SHORTAGE_TICKS: u64 = 10;

impl Balancer {
    pub(crate) fn put_off_reserving(&mut self, ticks: u64) {
        self.reserves_from = ticks + ANSWER_TICKS;
    }

    /// Notes that no slot is free for a ready task. Returns whether the task may go into a reserve.
    fn note_shortage(&mut self, system: &System) -> bool {
        let ticks = system.ticks();
        if self.short_at.replace(ticks).is_none_or(|before| ticks - before > SHORTAGE_TICKS) {
            self.put_off_reserving(ticks);
        }
        // A partition that asks for single slots has none idle, so its answer need not be awaited.
        let is_short = |other| {
            let mut requests = self.requests.iter().filter(|it| it.from == other && it.is_live(ticks));
            requests.any(|it| it.want.width == 1 && it.want.needs.is_empty() && it.want.search.is_none())
        };
        ticks >= self.reserves_from || system.format().has::<14>() && system.others_in_use().all(is_short)
    }
}

impl Scheduler {
    /// Returns the jobs that hold more slots now.
    pub(crate) fn promote_reservations(&mut self, txn: &mut Txn) -> BTreeSet<JobId> {
        let mut jobs = BTreeSet::new();
        for id in self.sessions_where(Session::can_promote) {
            self.promote_at(txn, id, &mut jobs);
        }
        jobs
    }

    fn promote_at(&mut self, txn: &mut Txn, id: SessionId, jobs: &mut BTreeSet<JobId>) -> Option<()> {
        let session = self.sessions.get_mut(&id).or_broken("a session that can promote is open")?;
        while let Some(&Lease { job, task, slots, .. }) = session.promote() {
            let part = self.parts.get_mut(&job).or_broken("a part outlives its leases")?;
            part.uncount_lease(slots, true);
            part.count_lease(slots, false);
            jobs.insert(job);
            part.tasks.edit(task).take_slots(txn.now());
        }
        if session.draining {
            notify(txn, id, session.next_lease_id);
        }
        Some(())
    }

    /// Goes on with the `turns` that found no free slot. Each task goes to the reserve with the most room.
    ///
    /// A reserve takes every slot that comes free on its worker. So none is filled while a task waits that needs a free
    /// slot: one that is referred to another node, that has been stranded before, or that is overdue.
    pub(super) fn fill_reserves(&mut self, cx: &mut Context, dispatch: &mut Dispatch, turns: &mut Turns) {
        if turns.is_empty() || !self.balancer.note_shortage(cx.txn) || !self.referrals.is_empty() {
            return;
        }
        let Dispatch { shortage, .. } = dispatch;
        if shortage.queues.iter().any(|queue| self.is_short_of_workers(cx.txn, shortage, queue)) {
            return;
        }
        let mut pooled_for = None;
        let (mut staging_limit, mut passing) = (0, Passing::default());
        for _ in 0..tasks_this_entry(cx.txn) {
            let next = passing.next_turn(self, turns, &dispatch.pool);
            let Some(queue @ Queue { job, head, .. }) = next else { break };
            if pooled_for.replace(queue.priority()) != Some(queue.priority()) {
                self.pool_reserves(cx.txn, dispatch, queue);
                staging_limit = dispatch.staging_limit();
            }
            self.yield_to_rivals(cx.txn, dispatch, queue);
            if dispatch.pool.is_empty() || u64::from(self.staging) >= staging_limit {
                break;
            }
            if self.fetches_enough(cx, dispatch, job, head.number, staging_limit) {
                dispatch.shortage.queues.push(queue);
                turns.leave_out_queue(self);
                continue;
            }
            let needs = self.needs_at(job, head);
            let suits = |offer: &Offer| {
                offer.capacity >= head.slots && self.has_room(&dispatch.shortage, offer.session, &needs)
            };
            let Some(roomiest) = dispatch.pool.iter().position(suits) else {
                self.wait_for_room(cx.txn, dispatch, queue, &needs);
                turns.leave_out_footprint(self);
                continue;
            };
            // A lease ends the claim. If the worker returned it for want of slots, the task would go behind all its rivals.
            let has_gathered =
                queue.has_needs() && head.slots > 1 && queue.waited(cx.txn.ticks()) >= RIVAL_LEAD_TICKS;
            if has_gathered || !self.task(job, head.number).is_some_and(Task::may_be_reserved) {
                break;
            }
            let session = dispatch.pool[roomiest].session;
            let mut taker = Some(roomiest);
            let choose = |scheduler: &Scheduler, system: &System, sources: Sources<'_>| {
                let has_room = |it: &Session| it.room_for_near_tasks(queue.priority()) > 0;
                if passing.passes(scheduler, system, (queue, session), sources, has_room) {
                    return Choice::Later;
                }
                let nearer = scheduler.nearer_reserve(system, dispatch, sources, session, (queue, &needs));
                let Some(nearer) = nearer else { return Choice::Same };
                taker = dispatch.pool.iter().position(|offer| offer.session == nearer);
                Choice::Nearer(nearer)
            };
            let start = self.start(cx, job, head, session, true, &dispatch.congested, choose);
            if start == Some(Start::Passed) {
                turns.pass(self);
                continue;
            }
            let is_reserved = start == Some(Start::Leased);
            if let Some(taker) = taker.filter(|_| is_reserved) {
                dispatch.take_slots(taker, head.slots);
            }
            turns.advance(self, is_reserved);
        }
        turns.go_back(self);
        self.keep_promises(cx.txn, dispatch);
        dispatch.pool.clear();
        if turns.first().is_some_and(|queue| queue.width() > 1) {
            let gaps = self.pool(cx.txn.ticks(), Session::room_for_fillers);
            self.fill_gaps(cx, dispatch, gaps, true);
        }
    }

    fn pool_reserves(&mut self, txn: &mut Txn, dispatch: &mut Dispatch, queue: Queue) {
        self.keep_promises(txn, dispatch);
        dispatch.pool = self.pool(txn.ticks(), |session| session.room_in_reserve(queue.priority()));
        dispatch.pool.retain(|offer| !offer.is_trial && !dispatch.shortage.keeps(offer.session));
        dispatch.yielded_above = None;
        dispatch.rivals = self.rivals(txn.ticks());
        // The queues that were passed over go first, and have yet to earmark anything on these workers.
        for earlier in Vec::from_iter(dispatch.shortage.queues.iter().copied().filter(Queue::has_needs)) {
            let (needs, waited) = (self.needs_at(earlier.job, earlier.head), earlier.waited(txn.ticks()));
            self.earmark(dispatch, &needs, waited, |offer| offer.capacity >= earlier.width());
        }
        self.yield_to_urgent(txn, dispatch, queue);
    }
}
