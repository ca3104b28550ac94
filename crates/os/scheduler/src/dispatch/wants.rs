//! What a partition asks the others for, when its dispatch has left tasks without slots.
//!
//! Others hear of a want up to a tick late. So a partition that works through many priorities does not ask for those that
//! its own workers are about to start. Otherwise each partition would seem more urgent than the next, and workers would only
//! travel.

use super::pool::Shortage;
use super::turns::Queue;
use crate::tables::{Need, QueueKey, Scheduler, SearchId, Want};
use std::cmp::Reverse;
use tablestack_engine::System;
use tablestack_protocol::resources::Needs;

/// So many priorities get wants of their own, beside the lowest.
const PRIORITIES_ASKED_FOR: usize = 4;
/// The tasks of a priority that is not the lowest are asked for only this far.
const URGENT_TASKS_ASKED_FOR: u64 = 256;
/// A job with so many ready tasks here is in no hurry for its next turn.
const LONG_BACKLOG: usize = 256;
/// So many queues with needs get wants at one tick.
const NEEDS_ASKED_FOR: usize = 16;

/// Picks from the priorities and counts of the ready tasks, which are highest first. It passes over those that lie within the
/// `horizon`, down to the first with a wide task that has waited for its slots.
fn levels_to_ask_for(
    system: &System,
    levels: &[(i8, u64)],
    queues: &[&Queue],
    horizon: u64,
) -> Vec<(i8, u64)> {
    let (Some((&lowest, higher)), true) = (levels.split_last(), system.format().has::<15>()) else {
        return Vec::from_iter(levels.iter().copied().take(PRIORITIES_ASKED_FOR));
    };
    let waiting = queues.iter().filter(|queue| queue.waited(system.ticks()) > 0);
    let (highest_waiting, mut tasks) = (waiting.map(|queue| queue.priority()).max(), 0);
    let beyond = higher.iter().copied().skip_while(|&(priority, count)| {
        tasks += count;
        tasks <= horizon && Some(priority) > highest_waiting
    });
    beyond.take(PRIORITIES_ASKED_FOR).chain([lowest]).collect()
}

impl Scheduler {
    pub(super) fn wants(&self, system: &System, shortage: &Shortage) -> Vec<Want> {
        let mut wants = self.wants_of_queues(system, shortage);
        if wants.is_empty() {
            wants.extend(self.want_of_reserves(system));
        }
        wants.extend(self.wants_of_needs(system, shortage));
        wants.extend(shortage.searches.iter().filter_map(|search| self.want_of_search(system, search)));
        wants.extend(self.want_of_overdue(system, shortage));
        if system.format().has::<15>() && !self.sharing.standings.allowances.is_empty() {
            wants.extend(self.wants_of_allowances(system, shortage));
        }
        wants
    }

    /// A team with a ceiling cannot take its share wherever a slot comes free, so [the slots come here](super::urgent).
    fn wants_of_allowances(&self, system: &System, shortage: &Shortage) -> Vec<Want> {
        let is_capped = |queue: &&Queue| {
            self.parts.get(&queue.job).is_some_and(|part| part.steering.terms.max_slots.is_some())
        };
        let mut queues = Vec::from_iter(shortage.queues.iter().filter(is_capped));
        queues.sort_by_key(|queue| queue.head.footprint());
        queues.dedup_by_key(|queue| {
            (queue.head.footprint(), self.parts.get(&queue.job).map(|it| &it.steering.team))
        });
        let want = |queue: &Queue| {
            let (part, width) = (self.parts.get(&queue.job)?, queue.width());
            let slots = self.room_of_team(part).min(part.queued() as u64 * u64::from(width));
            let want =
                self.want_with(system, width, slots, queue.priority(), self.needs_at(queue.job, queue.head));
            let standing = Some(self.standing_of(queue.job)?);
            // A wide task gathers its slots on a worker that is here.
            (slots >= width.into() && (width == 1 || want.has == 0)).then_some(Want {
                standing,
                is_for_allowance: true,
                ..want
            })
        };
        queues.into_iter().take(NEEDS_ASKED_FOR).filter_map(want).collect()
    }

    /// A want for each queue whose tasks have [needs](super::needs). If there are too many, half of the wants are for the
    /// queues that go first. The other queues take turns, since those that go first may fit no worker.
    fn wants_of_needs(&self, system: &System, shortage: &Shortage) -> Vec<Want> {
        let ticks = system.ticks();
        let mut queues = Vec::from_iter(shortage.queues.iter().filter(|queue| queue.has_needs()));
        if queues.is_empty() {
            return Vec::new();
        }
        let footprint = |queue: &Queue| QueueKey { number: 0, ..queue.head };
        queues.sort_by_key(|queue| (footprint(queue), Reverse(queue.waited(ticks))));
        queues.dedup_by_key(|queue| footprint(queue));
        queues.sort_by_key(|queue| Reverse((queue.priority(), queue.waited(ticks))));
        if queues.len() > NEEDS_ASKED_FOR {
            let others = &mut queues[NEEDS_ASKED_FOR / 2..];
            others.rotate_left(ticks as usize * (NEEDS_ASKED_FOR / 2) % others.len());
        }
        let tasks = self.queues.levels.with_needs();
        let want = |queue: &Queue| {
            let (width, needs) = (queue.width(), self.needs_at(queue.job, queue.head));
            let kept =
                shortage.kept.iter().filter(|kept| (kept.priority, kept.width) == (queue.priority(), width));
            let own = kept.filter(|kept| self.has_room(shortage, kept.session, &needs));
            let gathered = own.map(|kept| kept.free).min().unwrap_or(0);
            let want = self.want_with(system, width, tasks * u64::from(width), queue.priority(), needs);
            Want { gathered, waited: queue.waited(ticks), standing: self.standing_of(queue.job), ..want }
        };
        queues.into_iter().take(NEEDS_ASKED_FOR).map(want).collect()
    }

    /// Asks for more workers to keep for the first of the tasks that are [overdue](super::claims).
    fn want_of_overdue(&self, system: &System, shortage: &Shortage) -> Option<Want> {
        let overdue =
            shortage.queues.iter().filter(|queue| self.is_short_of_workers(system, shortage, queue));
        let first = overdue.min_by_key(|queue| (Reverse(queue.priority()), queue.claimed_at))?;
        let slots = shortage.workers_lacking(first, system.ticks()) as u64 * u64::from(first.width());
        Some(Want { is_overdue: true, ..self.want(system, first.width(), slots, first.priority()) })
    }

    fn want_of_search(&self, system: &System, search @ (id, need): &(SearchId, Need)) -> Option<Want> {
        let suitable = self.available_sessions(system.ticks()).filter(|(id, _)| self.meets(*id, need));
        Some(Want {
            width: need.slots,
            slots: self.referrals.wanted_slots(*id)?,
            has: suitable.map(|(_, session)| u64::from(session.capacity)).sum(),
            priority: need.priority,
            gathered: 0,
            is_overdue: false,
            search: Some(Box::new(search.clone())),
            question: self.referrals.question(*id).cloned().map(Box::new),
            needs: need.needs.clone(),
            waited: 0,
            is_patient: false,
            standing: None,
            is_for_allowance: false,
        })
    }

    /// Reserves may have taken the whole backlog. Those tasks still lack slots, so idle workers should come.
    fn want_of_reserves(&self, system: &System) -> Option<Want> {
        let sessions = || self.available_sessions(system.ticks()).map(|(_, session)| session);
        let lasts = sessions().filter_map(|session| session.last_reservation());
        let (width, priority) = lasts.min_by_key(|&(width, priority)| (priority, width))?;
        let reserved: u64 = sessions().map(|session| u64::from(session.reserved)).sum();
        let free: u64 = sessions().map(|session| u64::from(session.free())).sum();
        (reserved > free).then(|| self.want(system, width, reserved - free, priority))
    }

    /// Wants for more workers like those here, and then wants for the tasks that fit none of them.
    fn wants_of_queues(&self, system: &System, shortage: &Shortage) -> Vec<Want> {
        let mut wants = Vec::new();
        if shortage.queues.is_empty() {
            return wants;
        }
        let widest = self.widest_worker(system);
        for fits in [true, false] {
            let queues = shortage
                .queues
                .iter()
                .filter(|queue| !queue.has_needs() && (Some(queue.width()) <= widest) == fits);
            let horizon = if fits { self.balancer.horizon() } else { 0 };
            self.add_wants(system, shortage, &Vec::from_iter(queues), horizon, &mut wants);
        }
        wants
    }

    /// Adds a want for each priority that is to be asked for, from the highest of these queues down. Tasks of lower
    /// priorities may stand behind any queue's first. The last want is for all the tasks.
    fn add_wants(
        &self,
        system: &System,
        shortage: &Shortage,
        queues: &[&Queue],
        horizon: u64,
        wants: &mut Vec<Want>,
    ) {
        let Some(highest) = queues.iter().map(|queue| queue.priority()).max() else { return };
        let levels = Vec::from_iter(self.queues.levels.plain().filter(|&(priority, _)| priority <= highest));
        let is_long =
            |queue: &&Queue| self.parts.get(&queue.job).is_some_and(|part| part.queued() >= LONG_BACKLOG);
        let is_patient = queues.iter().any(|queue| queue.width() > 1) && queues.iter().all(is_long);
        let asked = levels_to_ask_for(system, &levels, queues, horizon);
        let last = asked.len();
        for (level, (priority, count)) in (1..=last).zip(asked) {
            let narrowest = |is_own: &dyn Fn(i8) -> bool| {
                queues.iter().filter(|queue| is_own(queue.priority())).map(|queue| queue.width()).min()
            };
            let covers_lower = level == last && !system.format().has::<13>();
            let own = narrowest(&|other| other == priority || covers_lower && other < priority);
            let width = own.or_else(|| narrowest(&|other| other > priority)).unwrap_or(1);
            let tasks = match level == last {
                true => levels.iter().map(|(_, count)| count).sum(),
                false => count.min(URGENT_TASKS_ASKED_FOR),
            };
            let kept = || shortage.kept.iter().filter(|kept| kept.priority == priority && kept.free < width);
            let is_each_kept_for = || kept().count() as u64 >= count.min(URGENT_TASKS_ASKED_FOR);
            let gathered = kept().map(|kept| kept.free).min().filter(|_| is_each_kept_for()).unwrap_or(0);
            let standings = queues
                .iter()
                .filter(|it| it.priority() == priority)
                .filter_map(|it| self.standing_of(it.job));
            let room = self.room_of_jobs(queues.iter().map(|queue| queue.job));
            wants.push(Want {
                standing: standings.min_by_key(|standing| standing.ahead_ms),
                gathered,
                is_patient,
                ..self.want(system, width, room.min(tasks * u64::from(width)), priority)
            });
            // Narrower tasks below the last priority must not pass for tasks of that priority, or they would outrank
            // their equals on every other partition.
            let lower = queues.iter().filter(|queue| level == last && queue.priority() < priority);
            if let Some(queue) = lower.filter(|queue| queue.width() < width).min_by_key(|queue| queue.width())
            {
                let slots = tasks * u64::from(queue.width());
                wants.push(Want { is_patient, ..self.want(system, queue.width(), slots, queue.priority()) });
            }
        }
    }

    fn want(&self, system: &System, width: u32, slots: u64, priority: i8) -> Want {
        self.want_with(system, width, slots, priority, Needs::default())
    }

    fn want_with(&self, system: &System, width: u32, slots: u64, priority: i8, needs: Needs) -> Want {
        let equipped =
            self.available_sessions(system.ticks()).filter(|(id, _)| self.is_equipped(*id, &needs));
        let capacities = equipped.map(|(_, session)| session.capacity);
        let has = capacities.filter(|&capacity| capacity >= width).map(u64::from).sum();
        Want {
            width,
            slots,
            has,
            priority,
            gathered: 0,
            is_overdue: false,
            search: None,
            question: None,
            needs,
            waited: 0,
            is_patient: false,
            standing: None,
            is_for_allowance: false,
        }
    }
}
