//! Priority across partitions.
//!
//! Before a task here takes a slot, the wants of a higher priority that other partitions have sent go first. The worker
//! that has the slot is sent on to the asker, however briefly it has stayed. So an urgent task gets whichever fitting slot
//! comes free first, anywhere. Room in a reserve counts like a free slot, since that worker's tasks end often.
//!
//! The worker goes only when the dispatch is over, and tasks here take the slots that the want does not need. Otherwise it
//! would chase one urgent task after another, and start nothing on its way. A worker whose tasks end often brings
//! far more than the slots that are free at present, so a want gets only a few such workers.
//!
//! A wide task needs several slots of one worker, and those seldom come free together. So a worker is also sent on if it
//! has more free slots than the asker has gathered so far. The asker keeps it until the task fits.
//! One that is [overdue](super::claims) gets more workers, and also goes before the tasks of its own priority.
//!
//! A team with a ceiling can use slots only where it has an allowance. So while it is behind, its wants for that go before
//! the other teams' tasks of their priority too.

use super::pool::{Dispatch, Offer, Shortage};
use super::turns::Queue;
use crate::messages::notify;
use crate::tables::{Request, Scheduler};
use std::mem;
use tablestack_engine::Txn;
use tablestack_protocol::resources::Needs;
use tablestack_protocol::{PartitionId, SessionId};

impl Scheduler {
    /// Takes out of the pool the slots that are wanted elsewhere for tasks that go before this `queue`.
    pub(super) fn yield_to_urgent(&mut self, txn: &mut Txn, dispatch: &mut Dispatch, queue: Queue) {
        self.yield_to_rivals(txn, dispatch, queue);
        let rank @ (priority, has_claim) = (queue.priority(), queue.claimed_at.is_some());
        if dispatch.yielded_above.replace(rank) != Some(rank) {
            self.yield_to(txn, dispatch, |request| {
                request.outranks(priority, has_claim) && !request.want.is_for_allowance
            });
        }
        if !self.sharing.standings.parties.is_empty()
            && !has_claim
            && self.balancer.requests.iter().any(|request| request.want.is_for_allowance)
            && let Some(own) = self.standing_of(queue.job)
        {
            self.yield_to(txn, dispatch, |Request { want, .. }| {
                let is_behind = want.standing.as_ref().is_some_and(|theirs| theirs.has_team_behind(&own));
                want.is_for_allowance && want.priority == priority && is_behind
            });
        }
    }

    fn yield_to(&mut self, txn: &mut Txn, dispatch: &mut Dispatch, goes_first: impl Fn(&Request) -> bool) {
        let mut requests = mem::take(&mut self.balancer.requests);
        requests.retain_mut(|request| {
            if goes_first(request) && request.is_live(txn.ticks()) {
                let width = request.want.width;
                let has_room = |shortage: &Shortage, id, needs: &Needs| self.has_room(shortage, id, needs);
                dispatch.promise_to(request, self.worth_of_a_worker(txn), has_room, |id| {
                    self.sessions.get(&id).map_or(width, |it| it.slots_to_keep(width))
                });
            }
            request.want.slots > 0
        });
        self.balancer.requests = requests;
    }

    /// For how many of a want's slots a worker from here counts at least. The other partitions each send one too.
    fn worth_of_a_worker(&self, txn: &Txn) -> u64 {
        self.balancer.horizon() * txn.others_in_use().count() as u64 / self.sessions.len().max(1) as u64
    }

    /// Sends on the workers that have been promised, with the slots that are left of them.
    pub(super) fn keep_promises(&mut self, txn: &mut Txn, dispatch: &mut Dispatch) {
        dispatch.pool.retain(|offer| !offer.is_promised);
        for (session, to) in mem::take(&mut dispatch.promises) {
            self.send_on(txn, session, to);
        }
    }

    pub(super) fn send_on(&mut self, txn: &mut Txn, id: SessionId, to: PartitionId) {
        if let Some(session) = self.open_session_mut(id) {
            session.draining = true;
            session.move_to = Some(to);
            session.release_free_slots();
            notify(txn, id, session.next_lease_id);
        }
    }
}

impl Dispatch {
    fn promise_to(
        &mut self,
        Request { from, want, .. }: &mut Request,
        worth: u64,
        has_room: impl Fn(&Shortage, SessionId, &Needs) -> bool,
        slots_to_keep: impl Fn(SessionId) -> u32,
    ) {
        while want.slots > 0 {
            let helps = |offer: &Offer| {
                offer.may_be_claimed(want.width)
                    && offer.free > want.gathered
                    && has_room(&self.shortage, offer.session, &want.needs)
            };
            let Some(emptiest) = self.pool.iter().position(helps) else { break };
            let offer = &mut self.pool[emptiest];
            offer.is_promised = true;
            self.promises.push((offer.session, *from));
            let (free, wanted) = (offer.free, want.slots.try_into().unwrap_or(u32::MAX));
            want.slots = want.slots.saturating_sub(worth.max(free.max(want.width).into()));
            let taken = if free < want.width { slots_to_keep(offer.session) } else { wanted.max(want.width) };
            self.take_slots(emptiest, taken);
        }
    }
}
