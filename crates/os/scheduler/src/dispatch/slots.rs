//! Giving free slots to ready tasks, at the end of every entry.
//!
//! Tasks take [turns](super::turns). Each goes to the fullest worker that it fits, so that reports arrive in batches
//! and whole workers stay free, unless it moves [many bytes](super::spreading).
//! When a wide task's turn comes and it fits nowhere, it makes a [claim](super::claims).
//! Tasks that have failed and are referred elsewhere go before others of their priority. When no slot is left, tasks
//! go on into [reserves](super::reserves).

use super::claims::workers_to_keep;
use super::locality::{Choice, Sources};
use super::passing::Passing;
use super::pool::{Dispatch, Offer, Shortage, tasks_this_entry};
use super::start::Start;
use super::turns::{Queue, Turns};
use crate::context::Context;
use crate::tables::{Class, Need, QueueKey, Scheduler, SearchId, Session};
use std::mem;
use tablestack_engine::{System, Txn};
use tablestack_protocol::{JobId, TaskNumber};

/// How many tasks one entry takes from each search that it looks at.
const TASKS_A_SEARCH: usize = 256;
/// For how many searches the other partitions are asked for workers.
const SEARCHES_ASKED_FOR: usize = 4;

impl Scheduler {
    /// Queues the tasks whose wait is over.
    pub(crate) fn release_waiting(&mut self, txn: &mut Txn) {
        self.requeue_waiters();
        self.release_deferred(txn);
    }

    pub(crate) fn dispatch(&mut self, cx: &mut Context) -> Shortage {
        if cx.txn.has_ticked() {
            self.staging = 0;
            self.balancer.turnover = mem::take(&mut self.balancer.granted_in_tick);
            self.count_fetching_jobs(cx.txn);
        }
        let congested = self.queues.congested.clone();
        self.drop_void_claims();
        let turns = Turns::new(self, cx.txn.ticks());
        if turns.is_empty() && self.referrals.is_empty() && self.claims.holds.is_empty()
            || cx.txn.header().held
        {
            return Shortage::default();
        }

        let wanted = self.balancer.requests.iter().map(|request| request.want.priority);
        let lowest_priority = wanted.chain(self.queues.levels.lowest_priority()).min().unwrap_or(i8::MAX);
        let pool = self.pool(cx.txn.ticks(), Session::on_offer);
        let mut dispatch = Dispatch::new(pool, self.rivals(cx.txn.ticks()), congested, lowest_priority);
        dispatch.outruns_a_receiver = cx.txn.outruns_a_receiver();
        self.withhold_slots(cx.txn.ticks(), &mut dispatch);
        let top_priority = turns.first().map_or(i8::MIN, |queue| queue.priority());
        let searches = self.referrals.in_turn().into_iter();
        let (before, after): (Vec<_>, Vec<_>) = searches.partition(|(_, need)| need.priority >= top_priority);
        before.iter().for_each(|search| self.dispatch_search(cx, &mut dispatch, search));
        self.dispatch_queues(cx, &mut dispatch, turns);
        after.iter().for_each(|search| self.dispatch_search(cx, &mut dispatch, search));
        let gaps = mem::take(&mut dispatch.gaps);
        self.fill_gaps(cx, &mut dispatch, gaps, false);
        self.review_searches(cx.txn, &mut dispatch.shortage);
        dispatch.shortage
    }

    fn dispatch_queues(&mut self, cx: &mut Context, dispatch: &mut Dispatch, mut turns: Turns) {
        let staging_limit = dispatch.staging_limit();
        let mut passing = Passing::default();
        // A queue that fits no worker uses no turn, or enough of them would use all.
        let mut turns_left = tasks_this_entry(cx.txn);
        while turns_left > 0 && !dispatch.pool.is_empty() && u64::from(self.staging) < staging_limit {
            let next = passing.next_turn(self, &mut turns, &dispatch.pool);
            let Some(queue @ Queue { job, head, .. }) = next else { break };
            self.yield_to_urgent(cx.txn, dispatch, queue);
            let needs = self.needs_at(job, head);
            let has_room = |offer: &Offer| self.has_room(&dispatch.shortage, offer.session, &needs);
            let fits = |offer: &Offer| offer.free >= head.slots && has_room(offer);
            if dispatch.pool.is_empty() {
                break;
            } else if self.fetches_enough(cx, dispatch, job, head.number, staging_limit) {
                dispatch.shortage.staging = true;
                turns.leave_out_queue(self);
            } else if let Some(fullest) = dispatch.pool.iter().rposition(fits) {
                let scattered = self.scatter(cx.txn, job, head.number, fullest);
                let chosen = scattered.filter(|&it| fits(&dispatch.pool[it]));
                let chosen = chosen.or_else(|| self.spread(job, &dispatch.pool, fits)).unwrap_or(fullest);
                let passing = scattered.is_none().then_some((queue, &mut passing));
                match self.start_on(cx, dispatch, chosen, job, head, passing) {
                    Some(has_slots) => turns.advance(self, has_slots),
                    None => turns.pass(self),
                }
                turns_left -= 1;
            } else if dispatch.pool.iter().any(|offer| offer.capacity >= head.slots && has_room(offer)) {
                self.keep_workers(cx.txn, dispatch, queue, &needs);
                dispatch.shortage.queues.push(queue);
                turns.advance(self, true);
            } else {
                self.wait_for_room(cx.txn, dispatch, queue, &needs);
                turns.leave_out_footprint(self);
            }
        }
        turns.go_back(self);
        self.keep_promises(cx.txn, dispatch);
        if dispatch.pool.is_empty() {
            dispatch.shortage.staging = false;
            self.claim_next_turn(cx.txn, dispatch, &mut turns);
            self.fill_reserves(cx, dispatch, &mut turns);
            dispatch.shortage.queues.extend(turns.into_queues(self));
        } else {
            dispatch.shortage.staging |= turns.first().is_some();
        }
    }

    fn dispatch_search(&mut self, cx: &mut Context, dispatch: &mut Dispatch, (id, need): &(SearchId, Need)) {
        for _ in 0..TASKS_A_SEARCH {
            let Some((job, number)) = self.first_open_task(*id) else { break };
            let meets = |offer: &Offer| self.meets(offer.session, need);
            let suits = |shortage: &Shortage, offer: &Offer| {
                meets(offer) && self.has_room(shortage, offer.session, &need.needs)
            };
            let fits = |offer: &Offer| offer.free >= need.slots && suits(&dispatch.shortage, offer);
            let Some(fullest) = dispatch.pool.iter().rposition(fits) else {
                let since = self.referrals.searches.get(id).and_then(|search| search.since);
                let waited = since.filter(|_| need.slots > 1).map_or(0, |since| cx.txn.ticks() - since);
                if !dispatch.pool.iter().any(|offer| suits(&dispatch.shortage, offer)) {
                    self.earmark(dispatch, &need.needs, waited, meets);
                }
                for _ in 0..workers_to_keep(waited) {
                    let emptiest = dispatch.pool.iter().position(|offer| suits(&dispatch.shortage, offer));
                    let Some(emptiest) = emptiest else { break };
                    dispatch.keep(emptiest, need.priority, need.slots);
                }
                break;
            };
            self.referrals.remove_task(*id, job, number);
            let place = QueueKey::new(need.priority, need.slots, Class::of(&need.needs), number);
            self.start_on(cx, dispatch, fullest, job, place, None);
            self.referrals.note_start(*id, cx.txn.ticks());
        }
    }

    /// Starts a task with the slots of the `chosen` offer, or with `passing`, of one that is [nearer](super::locality).
    /// Returns whether it has taken them, or they are held for it. `None` means that it has been passed.
    fn start_on(
        &mut self,
        cx: &mut Context,
        dispatch: &mut Dispatch,
        mut chosen: usize,
        job: JobId,
        place: QueueKey,
        passing: Option<(Queue, &mut Passing)>,
    ) -> Option<bool> {
        let first @ Offer { session, is_trial, .. } = dispatch.pool[chosen];
        let choose = |scheduler: &Scheduler, system: &System, sources: Sources<'_>| {
            let Some((queue, passing)) = passing.filter(|_| !is_trial) else { return Choice::Same };
            if passing.passes(scheduler, system, (queue, session), sources, |it| it.on_offer() > 0) {
                return Choice::Later;
            }
            let nearer = scheduler.task(job, place.number).and_then(|task| {
                scheduler.nearer_offer(system, dispatch, sources, first, (place.slots, task.needs()))
            });
            chosen = nearer.unwrap_or(chosen);
            Choice::Nearer(dispatch.pool[chosen].session)
        };
        let start = self.start(cx, job, place, session, false, &dispatch.congested, choose);
        match start {
            Some(Start::Fetching) => {
                return Some(!is_trial && self.hold_slots(cx.txn, dispatch, chosen, job, place));
            }
            Some(Start::Passed) => return None,
            Some(Start::Leased) | None => {}
        }
        let has_started = start.is_some();
        if has_started && is_trial {
            dispatch.pool.remove(chosen);
            let runs_earlier = self.sessions.get(&session).is_some_and(|session| session.leases.len() > 1);
            self.health.begin_trial(session.worker, runs_earlier, cx.txn.ticks());
        } else if has_started {
            dispatch.take_slots(chosen, place.slots);
        }
        Some(has_started)
    }

    /// Ends the searches that are in vain, and notes some of the others for the balancer.
    fn review_searches(&mut self, txn: &mut Txn, shortage: &mut Shortage) {
        for (id, need) in self.referrals.in_turn() {
            self.review_search(txn, id, &need);
        }
        shortage.searches = self.referrals.in_turn();
        shortage.searches.truncate(SEARCHES_ASKED_FOR);
        if let Some(&(last, _)) = shortage.searches.last().filter(|_| txn.has_ticked()) {
            self.referrals.pass_turn(last);
        }
    }

    /// Poison tasks are spread over all the offers that fit them, so that one which kills its worker takes few with it.
    fn scatter(&self, system: &System, job: JobId, number: TaskNumber, fullest: usize) -> Option<usize> {
        let task = self.task(job, number).filter(|task| task.is_poison())?;
        Some((u64::from(number) + task.draw(system)) as usize % (fullest + 1))
    }
}
