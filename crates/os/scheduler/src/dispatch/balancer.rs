//! The balancer moves workers to the partitions that have a backlog. Tasks never move.
//!
//! A partition that has ready tasks and no slots for them tells some others what it wants, again at
//! each tick. They send on workers that they have no use for. When all have a backlog, they send on
//! workers to even out their shares, and so that each gets a turn even if there is only one worker.
//! A worker is not sent on before it has started something, so moving never takes the place of work.
//! Only [urgent](super::urgent) tasks get workers sooner.
//!
//! A move idles slots, and may cost a handshake. So the partitions that are asked take turns to even out shares: if all
//! did at once, the asker would have too many workers, and the others would ask for them back.

use super::pool::Shortage;
use super::turns::Queue;
use crate::messages::SchedulerMessage;
use crate::tables::{Balancer, Class, Request, Scheduler, Session, WANT_TICKS, Want};
use std::cmp::{Ordering, Reverse};
use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;
use tablestack_engine::{System, Txn};
use tablestack_protocol::{PartitionId, SessionId, codec};

/// How many partitions are asked at a time. In a larger cluster they are asked in turn.
pub(super) const ASKED_AT_ONCE: usize = 16;
/// How many of the asked partitions have their turn to even out shares at one time.
const EVENING_AT_ONCE: usize = 2;
/// What one partition is expected to spare.
const SLOTS_FROM_EACH: u64 = 32;
/// How long a worker stays at a partition that needs it, before another that needs it gets a turn.
const TURN: Duration = Duration::from_millis(50);
/// The same for a worker with wide tasks, if the other partition has nothing but a long backlog of them. After each move,
/// the worker's slots must gather anew.
const WIDE_TURN: Duration = Duration::from_secs(1);

struct Movable {
    id: SessionId,
    capacity: u32,
    idle: u32,
    /// Whether this partition has nothing for the worker to do.
    spare: bool,
    /// Whether it has wide tasks, and has not had a [`WIDE_TURN`] yet.
    is_descending: bool,
    /// Whether it is kept for a wide task, and may go only to have its [gaps](super::gaps) filled.
    is_for_gaps: bool,
}

impl Balancer {
    /// `top_up` is how many slots this partition wants, if it already has workers that will do.
    ///
    /// Each partition that is asked may send a whole worker, and a worker that comes from afar needs a new connection.
    /// So in a large cluster a new shortage goes to the nearest few, and only one that lasts goes round. But all must know
    /// of a `priority` that is above another partition's, or they would give their next free slots away.
    fn choose_whom_to_ask(
        &mut self,
        here: PartitionId,
        mut others: Vec<PartitionId>,
        top_up: Option<u64>,
        priority: i8,
    ) {
        let is_urgent = self.requests.iter().any(|request| request.want.priority < priority);
        if others.len() > ASKED_AT_ONCE && !is_urgent {
            let is_new = self.asked.is_empty();
            others.sort_by_key(|other| other.0.abs_diff(here.0));
            self.next_to_ask = if is_new { 0 } else { (self.next_to_ask + self.asked.len()) % others.len() };
            others.rotate_left(self.next_to_ask);
            let enough = top_up.filter(|_| is_new).map(|slots| 1 + slots.div_ceil(SLOTS_FROM_EACH) as usize);
            others.truncate(enough.unwrap_or(usize::MAX).min(ASKED_AT_ONCE));
        }
        self.asked = others;
    }
}

/// A want that no worker can meet never ends, and must not hide a new want until the next tick. This changes with such a one.
fn kinds_of(wants: &[Want]) -> Option<u32> {
    let kind = |want: &Want| (want.width, Class::of(&want.needs).least(), want.has == 0);
    let has_needs = wants.iter().any(|want| !want.needs.is_empty());
    has_needs.then(|| codec::checksum(&codec::encode(&BTreeSet::from_iter(wants.iter().map(kind)))))
}

impl Scheduler {
    pub(crate) fn balance_workers(&mut self, txn: &mut Txn, shortage: &Shortage) {
        let mut wants = self.wants(txn, shortage);
        let mut requests = mem::take(&mut self.balancer.requests);
        if !requests.is_empty() {
            let mut movable = self.movable_workers(txn, shortage, &wants);
            let unmoved = movable.len();
            let own = wants.iter().find(|want| want.has > 0);
            requests.retain(|request| {
                let may_wait = shortage.staging && request.want.has > 0 || request.want.is_for_allowance;
                request.is_live(txn.ticks())
                    && (may_wait || !self.serve(txn, shortage, request, own, &mut movable))
            });
            if movable.len() < unmoved {
                wants = self.wants(txn, shortage);
            }
        }
        self.balancer.requests = requests;
        self.ask(txn, wants);
    }

    fn ask(&mut self, txn: &mut Txn, wants: Vec<Want>) {
        let here = txn.here();
        let balancer = &mut self.balancer;
        let lacked = wants.iter().find(|want| want.has == 0).map(|want| want.width);
        let kinds = kinds_of(&wants);
        let told = if wants.is_empty() {
            mem::take(&mut balancer.asked)
        } else if balancer.asked.is_empty()
            || txn.has_ticked()
            || (lacked.is_some() && lacked != balancer.lacked)
            || kinds != balancer.asked_kinds
        {
            let others = txn.others_in_use().filter(|&other| !txn.is_stalled(other));
            let top_up = lacked.is_none().then(|| wants[0].slots);
            let queued = wants.iter().filter(|want| want.search.is_none());
            let priority = queued.map(|want| want.priority).max().unwrap_or(i8::MIN);
            balancer.choose_whom_to_ask(here, others.collect(), top_up, priority);
            balancer.asked.clone()
        } else {
            Vec::new()
        };
        balancer.lacked = lacked;
        balancer.asked_kinds = kinds;
        told.into_iter().for_each(|other| txn.send(other, &SchedulerMessage::Wants(wants.clone())));
    }

    /// The workers that could be sent on, emptiest first.
    fn movable_workers(&self, system: &System, shortage: &Shortage, wants: &[Want]) -> Vec<Movable> {
        let now = system.now();
        let narrowest = shortage.queues.iter().filter(|queue| !queue.has_needs()).map(Queue::width).min();
        let judge = |id: SessionId, session: &Session| {
            let has_stayed = now.since(session.opened_at) >= TURN;
            // A worker can have free slots despite a backlog, if all the waiting tasks are too wide for them and other
            // workers are kept for those tasks.
            let is_left_over = has_stayed && session.on_offer() > 0 && !shortage.keeps(id);
            let is_sought = || shortage.searches.iter().any(|(_, need)| self.meets(id, need));
            let is_needed = |want: &Want| {
                !want.needs.is_empty() && session.capacity >= want.width && self.is_equipped(id, &want.needs)
            };
            let is_of_no_use = narrowest.is_none_or(|width| session.capacity < width)
                && session.reserved == 0
                && !wants.iter().any(is_needed);
            let spare = is_left_over || is_of_no_use && !is_sought();
            let has_had_turn = session.next_lease_id > 0 && has_stayed;
            let is_kept = session.last_start < now && shortage.keeps(id);
            let movable = if spare { session.busy < session.capacity } else { has_had_turn && !is_kept };
            let is_for_gaps = !movable && has_stayed && shortage.with_gaps.contains(&id);
            (movable || is_for_gaps).then_some(Movable {
                id,
                capacity: session.capacity,
                idle: session.capacity - session.busy,
                spare,
                is_descending: now.since(session.opened_at) < WIDE_TURN && session.has_wide_lease(),
                is_for_gaps,
            })
        };
        let available =
            self.available_sessions(system.ticks()).filter(|(id, _)| !shortage.holding.contains(id));
        let mut movable: Vec<_> = available.filter_map(|(id, session)| judge(*id, session)).collect();
        movable.sort_by_key(|worker| (!worker.spare, Reverse(worker.idle)));
        movable
    }

    /// Sends workers to one asker, and returns whether it did. `own` is this partition's want.
    fn serve(
        &mut self,
        txn: &mut Txn,
        shortage: &Shortage,
        request @ &Request { from, ref want, .. }: &Request,
        own: Option<&Want>,
        movable: &mut Vec<Movable>,
    ) -> bool {
        // Several partitions answer at once, so each gives a fraction of what would do.
        let idle: u64 =
            movable.iter().filter(|worker| worker.spare).map(|worker| u64::from(worker.idle)).sum();
        let spare_share = want.slots.div_ceil(4).min(idle.div_ceil(2));
        let evens_out = self.has_turn_to_even_out(txn, from);
        let (standing, allowed) = (self.compare_wants(want, own), self.slots_for_allowances());
        let is_rooted = self.keeps_last_worker(txn, request);
        let fair_share = |worker: &Movable| match own {
            _ if worker.is_for_gaps => {
                u64::from(want.width == 1 && want.needs.is_empty() && want.search.is_none())
            }
            // It is given the workers whose slots come free, as they do.
            Some(own) if request.outranks(own.priority, false) => 0,
            Some(own) if want.priority > own.priority => want.slots.div_ceil(4).min(own.has.div_ceil(4)),
            Some(own) if want.priority < own.priority || want.is_patient && worker.is_descending => 0,
            Some(_) if standing == Ordering::Greater => 0,
            Some(own)
                if allowed > 0 && own.has < allowed + u64::from(worker.capacity) && standing.is_eq() =>
            {
                0
            }
            Some(own) if standing == Ordering::Less => want.slots.min(own.has).div_ceil(8),
            Some(_) if is_rooted => 0,
            Some(own)
                if want.has == 0 || evens_out && own.has >= 2 * (want.has + u64::from(worker.capacity)) =>
            {
                want.slots.min(own.has - want.has).div_ceil(8)
            }
            _ => 0,
        };
        let suits =
            |worker: &Movable| worker.capacity >= want.width && self.serves(shortage, worker.id, want);
        let fitting =
            movable.iter().filter(|worker| worker.spare && worker.idle >= want.width && suits(worker));
        if fitting.map(|worker| u64::from(worker.idle)).sum::<u64>() >= want.slots.max(1) {
            txn.send(from, &SchedulerMessage::HasIdleSlots);
        }
        let mut given = 0;
        let chosen = movable.extract_if(.., |worker| {
            let share = if worker.spare { spare_share } else { fair_share(worker) };
            let is_chosen = given < share && suits(worker);
            given +=
                u64::from(is_chosen) * u64::from(if worker.spare { worker.idle } else { worker.capacity });
            is_chosen
        });
        let chosen: Vec<_> = chosen.collect();
        chosen.iter().for_each(|worker| self.send_on(txn, worker.id, from));
        !chosen.is_empty()
    }

    fn has_turn_to_even_out(&self, system: &System, asker: PartitionId) -> bool {
        let asked = system.others_in_use().take(ASKED_AT_ONCE).count();
        let turn = system.ticks() / WANT_TICKS + u64::from(system.here().0) + u64::from(asker.0);
        turn.is_multiple_of(asked.div_ceil(EVENING_AT_ONCE) as u64)
    }
}
