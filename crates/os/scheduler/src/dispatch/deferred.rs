//! Queueing the tasks again that were kept out of their queues until a tick, or until an outbox had room.
//!
//! An outbox that has just got room is soon full again, and every sender in a queue is then put aside once more. So
//! senders come back only about as fast as tasks start. Otherwise each swing would move all of a job's millions.

use super::pool::TASKS_AN_ENTRY;
use crate::tables::{Scheduler, Until};
use std::iter::successors;
use tablestack_engine::System;
use tablestack_protocol::{JobId, PartitionId, TaskNumber};

/// So many senders come back in a tick, beyond twice the tasks that started in the last.
const SENDERS_A_TICK: u64 = 512;

impl Scheduler {
    pub(super) fn release_deferred(&mut self, system: &System) {
        let is_paced = system.format().has::<15>();
        let mut from = Until::Tick(0);
        let mut released = 0;
        while released < TASKS_AN_ENTRY
            && let Some(&(key @ (until, ..), ())) = { self.deferred.iter_from(&(from, JobId(0), 0)).next() }
        {
            match until {
                Until::Tick(tick) if tick > system.ticks() => from = Until::Room(PartitionId(0)),
                Until::Room(_) if is_paced => break,
                Until::Room(to) if system.streams.is_congested(to) => {
                    from = Until::Room(PartitionId(to.0 + 1))
                }
                Until::Found(_) => break,
                _ => {
                    self.release(key);
                    released += 1;
                }
            }
        }
        if is_paced && system.has_ticked() {
            self.release_senders(system);
        }
    }

    /// Each job gets an equal share for each outbox, so that none waits behind a large one.
    fn release_senders(&mut self, system: &System) {
        let first_from =
            |from| self.deferred.iter_from(&from).next().map(|&((until, job, _), ())| (until, job));
        let next = |&(until, job): &(Until, JobId)| first_from((until, job, TaskNumber::MAX));
        let groups = successors(first_from((Until::Room(PartitionId(0)), JobId(0), 0)), next)
            .take_while(|(until, _)| matches!(until, Until::Room(_)))
            .filter(|(until, _)| matches!(until, Until::Room(to) if !system.streams.is_congested(*to)));
        let groups = Vec::from_iter(groups.take(TASKS_AN_ENTRY));
        let budget = TASKS_AN_ENTRY.min((SENDERS_A_TICK + 2 * self.balancer.turnover) as usize);
        for &(until, job) in &groups {
            let share = if self.is_open(job) { budget } else { TASKS_AN_ENTRY }.div_ceil(groups.len());
            let numbers = Vec::from_iter(self.deferred_until(until, job).take(share));
            numbers.into_iter().for_each(|number| self.release((until, job, number)));
        }
    }

    fn release(&mut self, key @ (_, job, number): (Until, JobId, TaskNumber)) {
        self.deferred.remove(&key);
        if let Some(mut part) = self.part_if_open(job) {
            part.requeue(number);
        }
    }

    fn deferred_until(&self, until: Until, job: JobId) -> impl Iterator<Item = TaskNumber> {
        let rows = self.deferred.iter_from(&(until, job, 0));
        rows.map_while(move |&((other, of, number), ())| ((other, of) == (until, job)).then_some(number))
    }

    /// The job's ready tasks that wait for room in some outbox.
    pub(crate) fn held_senders(&self, system: &System, job: JobId) -> impl Iterator<Item = TaskNumber> {
        let receivers = system.map().partitions.keys().take_while(|_| !self.deferred.is_empty());
        receivers.flat_map(move |&to| self.deferred_until(Until::Room(to), job))
    }
}
