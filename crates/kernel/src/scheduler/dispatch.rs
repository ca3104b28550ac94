//! Giving free slots to ready tasks, at the end of every entry.
//!
//! Tasks take [turns](super::turns). Each goes to the fullest worker that it fits, so that reports arrive in batches
//! and whole workers stay free. When a wide task's turn comes and it fits nowhere, the emptiest worker is kept for it.

use super::grants::Lease;
use super::parts::Part;
use super::turns::{Place, Queue, Turns};
use super::{Scheduler, Until};
use crate::Kernel;
use crate::files::{Age, Input, Plan, Purpose, Stop, Witness};
use smallvec::SmallVec;
use std::cmp::Reverse;
use std::sync::Arc;
use tablestack_protocol::content::Content;
use tablestack_protocol::tasks::TaskState;
use tablestack_protocol::{GrantId, Inode, JobId, PartitionId, TaskNumber, path};

/// How many more tasks may be fetching their inputs than there are free slots.
const STAGING_AHEAD: u64 = 256;
/// How many tasks one entry takes from the queues, and from among the deferred.
const TASKS_AN_ENTRY: usize = 16 << 10;

/// What a dispatch could not start.
#[derive(Default)]
pub(crate) struct Shortage {
    /// Those that lack slots.
    pub(super) queues: Vec<Queue>,
    /// The grants that are kept for wide tasks.
    pub(super) kept: Vec<GrantId>,
    /// Whether it left slots free for tasks that are fetching their inputs, with more tasks behind those.
    pub(super) staging: bool,
}

/// The files that a task's reads name.
type Inputs = (Arc<[(Inode, Content)]>, Witness);

/// A grant with free slots. A pool of these is sorted with the emptiest first.
struct Offer {
    grant: GrantId,
    free: u32,
    capacity: u32,
}

impl Kernel {
    pub(crate) fn dispatch(&mut self) -> Shortage {
        self.release_deferred();
        if self.header.ticks > 0 {
            self.scheduler.staging = 0;
        }
        let mut shortage = Shortage::default();
        let mut turns = Turns::new(&self.scheduler);
        if turns.is_empty() || self.header.held {
            return shortage;
        }
        let mut pool = self.scheduler.pool(self.ticks);
        let staging_limit = STAGING_AHEAD + pool.iter().map(|offer| u64::from(offer.free)).sum::<u64>();
        let congested = self.streams.congested();
        for _ in 0..TASKS_AN_ENTRY {
            if pool.is_empty() || u64::from(self.scheduler.staging) >= staging_limit {
                break;
            }
            let Some(queue @ Queue { job, head }) = turns.first() else { break };
            let holds_slots = if let Some(fullest) = pool.iter().rposition(|offer| offer.free >= head.slots) {
                let chosen = self.scheduler.choose_offer(job, head.number, fullest);
                let started = self.start(job, head, pool[chosen].grant, &congested);
                take_slots(&mut pool, chosen, if started { head.slots } else { 0 });
                started
            } else if let Some(emptiest) = pool.iter().position(|offer| offer.capacity >= head.slots) {
                shortage.kept.push(pool.remove(emptiest).grant);
                shortage.queues.push(queue);
                true
            } else {
                shortage.queues.push(queue);
                turns.leave_out();
                continue;
            };
            turns.advance(&self.scheduler, holds_slots);
        }
        if pool.is_empty() {
            shortage.queues.extend(turns.into_queues());
        } else {
            shortage.staging = turns.first().is_some();
        }
        shortage
    }

    /// Takes a task from its queue. Returns whether it got a lease, rather than being put aside.
    fn start(&mut self, job: JobId, place: Place, grant: GrantId, congested: &[PartitionId]) -> bool {
        let Some(part) = self.scheduler.part(job) else { return false };
        part.ready.remove(&place);
        let receivers = part
            .tasks
            .get(place.number)
            .and_then(|task| task.pending())
            .map(|pending| &pending.spec.receivers);
        if let Some(to) =
            receivers.into_iter().flatten().map(|to| to.partition).find(|to| congested.contains(to))
        {
            self.scheduler.deferred.insert((Until::Room(to), job, place.number), ());
            return false;
        }
        let Some(inputs) = self.find_inputs(None, job, place.number) else { return false };
        self.prepare_readers(job, place.number);
        self.lease(job, place.number, grant, inputs).is_some()
    }

    /// A task's outputs are unknown until it ends, but are mostly beside its inputs. So the directory
    /// that holds all of those can travel while it runs.
    fn prepare_readers(&mut self, job: JobId, number: TaskNumber) -> Option<()> {
        let pending = self.scheduler.task(job, number)?.pending()?;
        let readers = Some(pending.likely_readers(self.partition, 1)).filter(|it| !it.is_empty())?;
        let directory = path::common_directory(pending.spec.reads.iter())?.to_owned();
        self.pass_around_directories(&directory, &readers);
        Some(())
    }

    /// A task has what it was parked for. It has an `age` if it is still parked, and may need more.
    pub(crate) fn resume_start(&mut self, age: Option<Age>, job: JobId, number: TaskNumber) {
        self.scheduler.staging = self.scheduler.staging.saturating_sub(1);
        if !self.scheduler.parts.get(&job).is_some_and(Part::is_open) {
            self.unpark(age);
        } else if age.is_none() || self.find_inputs(age, job, number).is_some() {
            self.scheduler.requeue(job, number);
        }
    }

    /// The files that the task reads. Without them it has been parked, or has failed an attempt.
    fn find_inputs(&mut self, age: Option<Age>, job: JobId, number: TaskNumber) -> Option<Inputs> {
        let moment = self.moment();
        let plan = Plan::new(&self.files, &mut self.shortcuts, moment, None);
        let pending = self.scheduler.task(job, number)?.pending()?;
        let mut files = SmallVec::<[_; 8]>::new();
        match plan.run(age, |plan| {
            files = pending.reads().filter_map(|(path, known)| plan.read(path, known)).collect()
        }) {
            Ok(changes) => {
                let witness = self.apply(changes).witness;
                self.unpark(age);
                return Some((Arc::from(&files[..]), witness));
            }
            Err(Stop::Missing(missing)) => {
                self.park(age, Purpose::Start { job, task: number }, missing);
                self.scheduler.staging += 1;
            }
            Err(Stop::Refused(error)) => {
                self.unpark(age);
                self.scheduler.part(job)?.count_attempt(number);
                self.fail_attempt(job, number, &error.to_string());
            }
        }
        None
    }

    fn lease(
        &mut self,
        job: JobId,
        number: TaskNumber,
        id: GrantId,
        (inputs, witness): Inputs,
    ) -> Option<()> {
        let now = self.now();
        let Scheduler { parts, grants, visitors, notices, leases_granted, .. } = &mut self.scheduler;
        let (part, grant) = (parts.get_mut(&job)?, grants.get_mut(&id)?);
        let messages = part.set_aside_mail(number)?;
        let pending = part.tasks.get(number)?.pending()?;
        let is_last_step = pending.consumed + messages == pending.spec.messages;

        part.count_attempt(number);
        let task = part.tasks.edit(number);
        task.state = TaskState::Running;
        let describe = || Some(visitors.get(&id.worker)?.worker.clone());
        part.workers.assign((number, task), id.worker, now, describe);
        if task.attempts == 1 && is_last_step {
            part.progress.waits.record(now.since(task.ready_at));
        }
        let (ticket, slots) = (grant.next_ticket, task.slots);
        *leases_granted += 1;
        (part.leases, part.busy_slots, part.last_lease) =
            (part.leases + 1, part.busy_slots + u64::from(slots), *leases_granted);
        let lease = Lease { ticket, job, task: number, slots, inputs, witness, messages, finished: None };
        grant.add_lease(lease, now);
        notices.push((id, ticket));
        Some(())
    }

    fn release_deferred(&mut self) {
        let mut from = Until::Tick(0);
        let mut released = 0;
        while released < TASKS_AN_ENTRY
            && let Some(&(key @ (until, job, number), ())) =
                { self.scheduler.deferred.iter_from(&(from, JobId(0), 0)).next() }
        {
            match until {
                Until::Tick(tick) if tick > self.ticks => from = Until::Room(PartitionId(0)),
                Until::Room(to) if self.streams.is_congested(to) => from = Until::Room(PartitionId(to.0 + 1)),
                _ => {
                    self.scheduler.deferred.remove(&key);
                    self.scheduler.requeue(job, number);
                    released += 1;
                }
            }
        }
    }
}

fn take_slots(pool: &mut Vec<Offer>, position: usize, slots: u32) {
    pool[position].free -= slots;
    let free = pool[position].free;
    let emptier = pool[position + 1..].iter().take_while(|offer| offer.free > free).count();
    pool[position..=position + emptier].rotate_left(1);
    pool.pop_if(|offer| offer.free == 0);
}

impl Scheduler {
    /// A process runs one suspect at a time, so suspects take turns with all the offers that fit them.
    fn choose_offer(&self, job: JobId, number: TaskNumber, fullest: usize) -> usize {
        match self.task(job, number) {
            Some(task) if task.is_suspect() => {
                (u64::from(number) + u64::from(task.attempts)) as usize % (fullest + 1)
            }
            _ => fullest,
        }
    }

    pub(crate) fn learn_input(&mut self, job: JobId, number: TaskNumber, position: u32, input: Input) {
        let part = self.part(job).filter(|part| part.is_open());
        let Some(pending) = part.and_then(|part| part.tasks.edit(number).pending_mut()) else { return };
        if pending.inputs.is_empty() {
            pending.inputs = vec![Input::Unknown; pending.spec.reads.iter().count()].into();
        }
        if let Some(known) = pending.inputs.get_mut(position as usize) {
            *known = input;
        }
    }

    fn requeue(&mut self, job: JobId, number: TaskNumber) {
        if let Some(part) = self.part(job).filter(|part| part.is_open()) {
            part.enqueue(number);
        }
    }

    fn pool(&self, ticks: u64) -> Vec<Offer> {
        let available = self.grants.iter().filter(|(_, grant)| grant.is_available(ticks) && grant.free() > 0);
        let mut pool: Vec<_> = available
            .map(|(id, grant)| Offer { grant: *id, free: grant.free(), capacity: grant.capacity })
            .collect();
        pool.sort_by_key(|offer| Reverse(offer.free));
        pool
    }
}

impl Part {
    fn count_attempt(&mut self, number: TaskNumber) {
        let task = self.tasks.edit(number);
        if task.history().is_some_and(|history| history.stepped)
            && let Some(history) = task.history_mut()
        {
            history.stepped = false;
        } else {
            self.progress.reruns += u64::from(task.attempts > 0);
            task.attempts = task.attempts.saturating_add(1);
        }
    }
}
