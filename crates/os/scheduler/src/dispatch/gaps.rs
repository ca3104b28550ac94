//! Narrow tasks for the slots that wide ones leave over.
//!
//! A wide task often has to wait for the end of another, and does not need [all the slots](tablestack_protocol::gaps) that
//! are free meanwhile. Tasks of one slot fill those *gaps*, ahead of their turns. They also go into reserves that are
//! full of wide tasks, in proportion to the slots that those will leave over. If a partition has no task for a gap, the
//! [balancer](super::balancer) sends the worker to a partition that has.

use super::locality::Choice;
use super::pool::{Dispatch, Offer, tasks_this_entry};
use super::start::Start;
use super::turns::{Queue, Turns};
use crate::context::Context;
use crate::tables::{Scheduler, Task};
use std::cmp::Reverse;
use std::mem;

impl Scheduler {
    /// Gives out the `gaps`, which are free slots or else room in reserves. Each task goes to the largest.
    pub(super) fn fill_gaps(
        &mut self,
        cx: &mut Context,
        dispatch: &mut Dispatch,
        mut gaps: Vec<Offer>,
        is_reserved: bool,
    ) {
        gaps.retain(|offer| !offer.is_trial && !offer.is_promised);
        if gaps.is_empty() {
            return;
        }
        gaps.sort_by_key(|offer| Reverse(offer.free));
        let pool = mem::replace(&mut dispatch.pool, gaps);
        let (mut turns, staging_limit) = (Turns::up_to(1, self, cx.txn.ticks()), dispatch.staging_limit());
        for _ in 0..tasks_this_entry(cx.txn) {
            let Some(Queue { job, head, .. }) = turns.first() else { break };
            if dispatch.pool.is_empty() || u64::from(self.staging) >= staging_limit {
                break;
            }
            let needs = self.needs_at(job, head);
            let has_room = |offer: &Offer| self.has_room(&dispatch.shortage, offer.session, &needs);
            let Some(largest) = dispatch.pool.iter().position(has_room) else {
                turns.leave_out_footprint(self);
                continue;
            };
            if self.fetches_enough(cx, dispatch, job, head.number, staging_limit) {
                turns.leave_out_queue(self);
                continue;
            }
            let session = dispatch.pool[largest].session;
            let is_leased = (!is_reserved || self.task(job, head.number).is_some_and(Task::may_be_reserved))
                && self
                    .start(cx, job, head, session, is_reserved, &dispatch.congested, |_, _, _| Choice::Same)
                    == Some(Start::Leased);
            if is_leased {
                dispatch.take_slots(largest, 1);
            }
            turns.advance(self, is_leased);
        }
        let unused = mem::replace(&mut dispatch.pool, pool).into_iter().take_while(|_| !is_reserved);
        dispatch.shortage.with_gaps.extend(unused.map(|offer| offer.session));
    }
}
