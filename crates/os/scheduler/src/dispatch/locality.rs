//! Running a task where its large inputs are.
//!
//! An input is *near* a worker if a holder on its machine has a whole copy, or if one of its tasks reads that input already
//! and so has it cached. The second kind keeps a file that all tasks read from drawing them all to its holders.
//!
//! No worker's slot stays free for the sake of this. But a task may wait a little longer in the reserve of a nearer one, or
//! [be passed](super::passing) by others. This is delay scheduling (Zaharia et al., 2010).
//!
//! A worker that is sent on leaves behind the tasks that will read what it has written. So a partition with bulky tasks
//! is slow to give its last worker to one that has none: another may well have two. If all gave at once, they would
//! all be asking next, and the workers would go round as a herd.

use super::balancer::ASKED_AT_ONCE;
use super::pool::{Dispatch, Offer};
use super::turns::Queue;
use crate::tables::{Part, Request, Scheduler, Session};
use smallvec::SmallVec;
use std::cmp::Reverse;
use tablestack_engine::System;
use tablestack_files::Inputs;
use tablestack_protocol::content::{Content, Striped};
use tablestack_protocol::ids::stable_hash;
use tablestack_protocol::resources::Needs;
use tablestack_protocol::{SessionId, TaskNumber, TaskRef, WorkerId};

/// So many of a task's large inputs stand for all, and so many of each lease's inputs are looked at.
const INPUTS_WEIGHED: usize = 32;
/// A nearer worker may be busier than another by this share of its slots. So a wide scatter still spreads.
const LEEWAY: u32 = 4;
/// After so many ticks without a worker, a partition is given another's last. Each tick then adds one more giver.
const BARE_TICKS: u64 = 10;

/// Stands for a machine's name. Zero is a machine without one, which is near to nothing.
pub(crate) fn machine_key(name: &str) -> u64 {
    if name.is_empty() { 0 } else { stable_hash(name) | 1 }
}

pub(super) fn large(inputs: &Inputs) -> impl Iterator<Item = &Striped> {
    inputs.files.iter().filter_map(|(_, content)| match content {
        Content::Large(striped) => Some(&**striped),
        _ => None,
    })
}

pub(super) fn weighed(inputs: &Inputs) -> impl Iterator<Item = &Striped> {
    large(inputs).take(INPUTS_WEIGHED)
}

/// The machines that had the input's first block when it was written. The other blocks mostly lie there too.
pub(super) fn whole_copies<'a>(system: &'a System, input: &'a Striped) -> impl Iterator<Item = u64> + 'a {
    let holders = input.hint.iter().flat_map(|hint| &hint.holders);
    holders.filter_map(|holder| system.holders.holders.get(holder)).map(|row| machine_key(&row.machine))
}

/// Where a task's large inputs come from.
#[derive(Clone, Copy)]
pub(super) struct Sources<'a> {
    pub inputs: &'a Inputs,
    /// See [`Part::maker_of_values`].
    pub maker: Option<WorkerId>,
}

/// Where a task with large inputs goes.
pub(super) enum Choice {
    Same,
    Nearer(SessionId),
    /// It keeps its place in its queue.
    Later,
}

impl Part {
    /// The worker that made the largest of a function's large values, and so has that in memory. Only a value that is on
    /// this partition counts, and that no other task waited for: one that many take is worth fetching.
    pub(super) fn maker_of_values(&self, system: &System, number: TaskNumber) -> Option<WorkerId> {
        let (_, pending) = self.growth.is_in_use().then(|| self.unfinished(number))??;
        let own = [TaskRef { partition: system.here(), number }];
        let made = self.takes(&pending.spec)?.into_iter().filter_map(|name| {
            let (earlier, value) = self.value_here(&name)?;
            let is_wanted =
                matches!(value.stored()?, Content::Large(_)) && self.followers.get(&earlier)?[..] == own;
            is_wanted.then_some((value.size(), self.tasks.get(earlier)?.worker))
        });
        made.max().map(|(_, worker)| worker)
    }
}

impl Session {
    fn is_near(&self, system: &System, input: &Striped) -> bool {
        let mut read = self.leases.iter().flat_map(|lease| weighed(&lease.inputs));
        self.machine != 0 && whole_copies(system, input).any(|machine| machine == self.machine)
            || read.any(|other| other.upload == input.upload)
    }

    /// How many bytes of these inputs are near it.
    pub(super) fn near_bytes<'a>(&self, system: &System, inputs: impl Iterator<Item = &'a Striped>) -> u64 {
        inputs.filter(|input| self.is_near(system, input)).fold(0, |sum, it| sum.saturating_add(it.size))
    }

    /// The room in its reserve for a task whose inputs are near.
    pub(super) fn room_for_near_tasks(&self, priority: i8) -> u32 {
        if self.reserve == 0 {
            0
        } else {
            self.room_in_reserve_of(self.reserve.saturating_add(self.capacity / LEEWAY), priority)
        }
    }
}

impl Scheduler {
    /// Whether there is only one worker here, which writes much, and the asker has not waited long enough to be given it.
    pub(super) fn keeps_last_worker(&self, system: &System, request: &Request) -> bool {
        let mut sessions = self.available_sessions(system.ticks());
        let (Some(since), Some((_, last)), None) = (request.bare_since, sessions.next(), sessions.next())
        else {
            return false;
        };
        let turn = u64::from(system.here().0.wrapping_sub(request.from.0)).wrapping_add(since)
            % ASKED_AT_ONCE as u64;
        // A worker that goes for a few tasks soon comes back.
        let patience = if request.want.slots < last.capacity.into() { 0 } else { BARE_TICKS };
        system.ticks() < since + patience + turn
            && last.leases.last().is_some_and(|lease| self.is_bulky(lease.job))
    }

    /// The position of an offer that is nearer to the inputs than the `chosen` one, and hardly busier.
    pub(super) fn nearer_offer(
        &self,
        system: &System,
        dispatch: &Dispatch,
        sources: Sources<'_>,
        chosen: Offer,
        (slots, needs): (u32, &Needs),
    ) -> Option<usize> {
        let position = |id| dispatch.pool.iter().position(|offer| offer.session == id);
        let suits = |id, _: &Session| {
            position(id).map(|position| dispatch.pool[position]).is_some_and(|offer| {
                let leeway = offer.capacity.div_ceil(LEEWAY).max(LEEWAY);
                offer.free >= slots
                    && offer.capacity - offer.free < (chosen.capacity - chosen.free).saturating_add(leeway)
                    && self.has_room(&dispatch.shortage, id, needs)
            })
        };
        position(self.nearer(system, sources, chosen.session, suits)?)
    }

    /// A session with a reserve that is nearer to the inputs of this queue's first task than the `chosen` one.
    pub(super) fn nearer_reserve(
        &self,
        system: &System,
        dispatch: &Dispatch,
        sources: Sources<'_>,
        chosen: SessionId,
        (queue, needs): (Queue, &Needs),
    ) -> Option<SessionId> {
        let suits = |id, session: &Session| {
            session.capacity >= queue.width()
                && session.room_for_near_tasks(queue.priority()) > 0
                && !dispatch.shortage.keeps(id)
                && dispatch.promises.iter().all(|&(promised, _)| promised != id)
                && self.has_room(&dispatch.shortage, id, needs)
        };
        self.nearer(system, sources, chosen, suits)
    }

    /// Of the sessions that suit, the one whose machine has most of what is far from the `chosen` one, if that is a gain.
    /// For a task without large files it is that of the maker of its values.
    fn nearer(
        &self,
        system: &System,
        sources: Sources<'_>,
        chosen: SessionId,
        suits: impl Fn(SessionId, &Session) -> bool,
    ) -> Option<SessionId> {
        let Sources { inputs, maker } = sources;
        if large(inputs).next().is_none() {
            let worker =
                maker.filter(|&worker| worker != chosen.worker && !self.health.is_set_aside(worker))?;
            let mut sessions = self.available_sessions(system.ticks());
            return sessions.find(|(id, it)| id.worker == worker && suits(*id, it)).map(|&(id, _)| id);
        }
        let chosen = self.sessions.get(&chosen)?;
        let mut copies = SmallVec::<[(u64, u64); 16]>::new();
        let mut near_chosen = 0;
        for input in weighed(inputs) {
            match chosen.is_near(system, input) {
                true => near_chosen = input.size.saturating_add(near_chosen),
                false => copies.extend(whole_copies(system, input).map(|machine| (machine, input.size))),
            }
        }
        let held_on = |machine| {
            let there = copies.iter().filter(|copy| copy.0 == machine && machine != 0);
            there.fold(0, |sum: u64, copy| sum.saturating_add(copy.1))
        };
        let holding = self.available_sessions(system.ticks()).filter(|(_, it)| held_on(it.machine) > 0);
        let suitable = holding.filter(|(id, it)| !self.health.is_set_aside(id.worker) && suits(*id, it));
        let (id, best) = suitable.max_by_key(|(_, it)| (held_on(it.machine), Reverse(it.leases.len())))?;
        (best.near_bytes(system, weighed(inputs)) > near_chosen).then_some(*id)
    }
}
