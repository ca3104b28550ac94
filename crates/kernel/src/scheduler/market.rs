//! Slots move to the backlog; tasks stay.
//!
//! A partition that has ready tasks and no slots for them tells some others what it wants, again at
//! each tick. They send on workers that they have no use for. When all have a backlog, they send on
//! workers to even out their shares, and so that each gets a turn even if there is only one worker.
//! A worker is not sent on before it has started something, so moving never takes the place of work.
//!
//! A move idles slots, and may cost a handshake. So those that are asked take turns to even out shares:
//! if all did at once, the asker would have too many, and they would be asking for them back.

use super::dispatch::Shortage;
use super::grants::Grant;
use super::turns::Queue;
use crate::Kernel;
use crate::record::Record;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::time::Duration;
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::{GrantId, PartitionId};

/// How many partitions are asked at a time. In a larger cluster they are asked in turn.
const ASKED_AT_ONCE: usize = 16;
/// For how many of those it is their turn to even out shares.
const EVENING_AT_ONCE: usize = 2;
/// What one partition is expected to spare.
const SLOTS_FROM_EACH: u64 = 32;
/// A want that has not been repeated for this many ticks is void.
const WANT_TICKS: u64 = 3;
/// How long a worker stays at a partition that needs it, before another that needs it gets a turn.
const TURN: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Want {
    /// Narrower workers are of no use.
    width: u32,
    slots: u64,
    /// The slots of the useful workers that it has.
    has: u64,
    priority: i8,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Market {
    /// Others' wants, in the order that they first came.
    requests: Vec<Request>,
    /// Whom this partition asked last, and for which widths it had no worker then.
    asked: Vec<PartitionId>,
    lacked: Option<u32>,
    next_to_ask: usize,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Request {
    from: PartitionId,
    want: Want,
    heard: u64,
}

impl Market {
    pub fn hear(&mut self, from: PartitionId, wants: Vec<Want>, heard: u64) {
        let position =
            self.requests.iter().position(|request| request.from == from).unwrap_or(self.requests.len());
        self.requests.retain(|request| request.from != from);
        self.requests.splice(position..position, wants.into_iter().map(|want| Request { from, want, heard }));
    }

    /// `top_up` is how many slots it wants, if it already has workers that will do.
    ///
    /// Each that is asked may send a whole worker, and a worker that comes from afar needs a new connection.
    /// So in a large cluster a new shortage goes to the nearest few, and only one that lasts goes round.
    fn choose_whom_to_ask(&mut self, here: PartitionId, mut others: Vec<PartitionId>, top_up: Option<u64>) {
        if others.len() > ASKED_AT_ONCE {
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

impl Kernel {
    pub(crate) fn balance_workers(&mut self, shortage: &Shortage) {
        let mut requests = std::mem::take(&mut self.scheduler.market.requests);
        if !requests.is_empty() {
            let mut movable = self.movable_workers(shortage);
            let own = self.wants(shortage).into_iter().find(|want| want.has > 0);
            requests.retain(|request| {
                let may_wait = shortage.staging && request.want.has > 0;
                self.ticks - request.heard < WANT_TICKS
                    && (may_wait || !self.serve(request, own, &mut movable))
            });
        }
        self.scheduler.market.requests = requests;
        self.ask(self.wants(shortage));
    }

    /// At most two: more of the workers that it has, and one for the narrowest task that fits none of them.
    fn wants(&self, shortage: &Shortage) -> Vec<Want> {
        if shortage.queues.is_empty() {
            return Vec::new();
        }
        let workers = || {
            self.scheduler
                .grants
                .iter()
                .map(|(_, grant)| grant)
                .filter(|grant| grant.is_available(self.ticks))
        };
        let widest = workers().map(|grant| grant.capacity).max().unwrap_or(0);
        let ready = self
            .scheduler
            .active
            .iter()
            .filter_map(|job| self.scheduler.parts.get(job))
            .map(|part| part.ready.len() as u64)
            .sum::<u64>();
        let want = |fits: bool| {
            let queues = || shortage.queues.iter().filter(move |queue| (queue.width() <= widest) == fits);
            let width = queues().map(Queue::width).min()?;
            let has = workers()
                .filter(|grant| grant.capacity >= width)
                .map(|grant| u64::from(grant.capacity))
                .sum();
            Some(Want {
                width,
                slots: ready * u64::from(width),
                has,
                priority: queues().map(Queue::priority).max()?,
            })
        };
        [want(true), want(false)].into_iter().flatten().collect()
    }

    fn ask(&mut self, wants: Vec<Want>) {
        let (here, now, market) = (self.partition, self.now(), &mut self.scheduler.market);
        let lacked = wants.iter().find(|want| want.has == 0).map(|want| want.width);
        let told = if wants.is_empty() {
            std::mem::take(&mut market.asked)
        } else if market.asked.is_empty()
            || self.header.ticks > 0
            || (lacked.is_some() && lacked != market.lacked)
        {
            let others = self
                .map
                .of_kind(PartitionKind::Work)
                .filter(|&other| other != here && !self.streams.is_stalled(other, now));
            market.choose_whom_to_ask(here, others.collect(), lacked.is_none().then(|| wants[0].slots));
            market.asked.clone()
        } else {
            Vec::new()
        };
        market.lacked = lacked;
        told.into_iter().for_each(|other| self.post(other, Record::Wants(wants.clone())));
    }

    /// The workers that could be sent on, emptiest first.
    fn movable_workers(&self, shortage: &Shortage) -> Vec<Movable> {
        let (now, narrowest) = (self.now(), shortage.queues.iter().map(Queue::width).min());
        let judge = |id: GrantId, grant: &Grant| {
            let has_stayed = now.since(grant.opened_at) >= TURN;
            // Slots are left free beside a backlog when it is all too wide for them, and has others kept for it.
            let is_left_over = has_stayed && grant.free() > 0 && !shortage.kept.contains(&id);
            let spare = is_left_over || narrowest.is_none_or(|width| grant.capacity < width);
            let has_had_turn = grant.next_ticket > 0 && has_stayed;
            let is_kept = grant.last_start < now && shortage.kept.contains(&id);
            let movable = if spare { grant.busy < grant.capacity } else { has_had_turn && !is_kept };
            movable.then_some(Movable {
                id,
                capacity: grant.capacity,
                idle: grant.capacity - grant.busy,
                spare,
            })
        };
        let available = self.scheduler.grants.iter().filter(|(_, grant)| grant.is_available(self.ticks));
        let mut movable: Vec<_> = available.filter_map(|(id, grant)| judge(*id, grant)).collect();
        movable.sort_by_key(|worker| (!worker.spare, Reverse(worker.idle)));
        movable
    }

    /// Sends workers to one asker, and returns whether it did. `own` is this partition's want.
    fn serve(
        &mut self,
        &Request { from, want, .. }: &Request,
        own: Option<Want>,
        movable: &mut Vec<Movable>,
    ) -> bool {
        // Several partitions answer at once, so each gives a fraction of what would do.
        let idle: u64 =
            movable.iter().filter(|worker| worker.spare).map(|worker| u64::from(worker.idle)).sum();
        let spare_share = want.slots.div_ceil(4).min(idle.div_ceil(2));
        let evens_out = self.has_turn_to_even_out(from);
        let fair_share = |worker: &Movable| match own {
            Some(own) if want.priority > own.priority => want.slots.div_ceil(4).min(own.has.div_ceil(4)),
            Some(own) if want.priority < own.priority => 0,
            Some(own)
                if want.has == 0 || evens_out && own.has >= 2 * (want.has + u64::from(worker.capacity)) =>
            {
                want.slots.min(own.has - want.has).div_ceil(8)
            }
            _ => 0,
        };
        let mut given = 0;
        let chosen = movable.extract_if(.., |worker| {
            let share = if worker.spare { spare_share } else { fair_share(worker) };
            let is_chosen = worker.capacity >= want.width && given < share;
            given +=
                u64::from(is_chosen) * u64::from(if worker.spare { worker.idle } else { worker.capacity });
            is_chosen
        });
        chosen.map(|worker| self.send_on(worker.id, from)).count() > 0
    }

    fn has_turn_to_even_out(&self, asker: PartitionId) -> bool {
        let asked = self.map.of_kind(PartitionKind::Work).skip(1).take(ASKED_AT_ONCE).count();
        let turn = self.ticks / WANT_TICKS + u64::from(self.partition.0) + u64::from(asker.0);
        turn.is_multiple_of(asked.div_ceil(EVENING_AT_ONCE) as u64)
    }

    fn send_on(&mut self, id: GrantId, to: PartitionId) {
        if let Some(grant) = self.scheduler.grants.get_mut(&id) {
            (grant.draining, grant.move_to) = (true, Some(to));
            grant.release_free_slots();
            self.scheduler.notices.push((id, grant.next_ticket));
        }
    }
}

struct Movable {
    id: GrantId,
    capacity: u32,
    idle: u32,
    /// Whether this partition has nothing for it to do.
    spare: bool,
}
