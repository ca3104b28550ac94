//! Reading tasks and their logs back.

use crate::tables::{Lack, Missing, Need, Part, Presence, QueueKey, Scheduler, Task, Until, WorkerRow};
use std::borrow::Cow;
use std::collections::BTreeSet;
use std::time::Duration;
use tablestack_engine::{Query, System};
use tablestack_protocol::jobs::AwaitRound;
use tablestack_protocol::limits::{LEASE_TICKS, PAGE_BYTES, PAGE_ROWS, TICK};
use tablestack_protocol::resources::Needs;
use tablestack_protocol::roles::Credential;
use tablestack_protocol::tasks::{
    ExplainTask, Explanation, ListTasks, Obstacle, TaskFilter, TaskPage, TaskState,
};
use tablestack_protocol::workforce::{Demanding, ListDemanding, ListWorkers, ShouldReturn, Sighting};
use tablestack_protocol::{JobId, Refusal, SessionId, TaskNumber, Time, WorkerId, ensure};

/// How many rows one page looks at, whether or not they pass its filter.
const ROWS_SCANNED: usize = 32 << 10;
/// A worker that was sent on, and has not arrived after this long, has died on the way.
const ARRIVES_WITHIN: Duration = TICK.saturating_mul(LEASE_TICKS as u32);

impl Query<Scheduler> for ListTasks {
    fn answer_to(
        &self,
        to: Credential,
        scheduler: &Scheduler,
        system: &System,
    ) -> Result<Self::Output, Refusal> {
        scheduler.require_shown(system, self.job, to).and_then(|()| self.answer(scheduler, system))
    }

    fn answer(&self, scheduler: &Scheduler, _: &System) -> Result<TaskPage, Refusal> {
        let mut page = TaskPage::default();
        let Some(part) = scheduler.readable_part(self.job) else {
            return Ok(page);
        };
        let is_wanted = |number, task: &Task| match self.filter {
            TaskFilter::All => true,
            TaskFilter::InState(state) => part.state_of(task) == state,
            TaskFilter::Blocking(later) => task.pending().is_some_and(|pending| {
                part.followers_of(number, pending).chain(&pending.spec.receivers).any(|&it| it == later)
            }),
        };
        let mut error_bytes = 0;
        let tasks = part.tasks.to_look_at(self.from..self.from.saturating_add(ROWS_SCANNED as TaskNumber));
        for (scanned, (number, task)) in tasks.iter_from(self.from).enumerate() {
            if scanned == ROWS_SCANNED || page.tasks.len() == PAGE_ROWS || error_bytes >= PAGE_BYTES {
                page.next = Some(number);
                break;
            }
            if task.is_defined() && is_wanted(number, task) {
                let report = part.report(number, task);
                error_bytes += report.error.as_ref().map_or(0, |error| error.len() as u64);
                page.tasks.push(report);
            }
        }
        let workers: BTreeSet<_> = page.tasks.iter().filter_map(|task| task.worker).collect();
        page.workers =
            workers.into_iter().filter_map(|id| Some((id, part.workers.get(&id)?.clone()))).collect();
        Ok(page)
    }
}

impl Query<Scheduler> for ExplainTask {
    fn answer_to(
        &self,
        to: Credential,
        scheduler: &Scheduler,
        system: &System,
    ) -> Result<Self::Output, Refusal> {
        scheduler.require_shown(system, self.job, to).and_then(|()| self.answer(scheduler, system))
    }

    fn answer(&self, scheduler: &Scheduler, system: &System) -> Result<Option<Explanation>, Refusal> {
        let explain = |part: Cow<Part>| {
            let (number, task) = part.find(&self.id)?;
            let (needs, task) = (task.needs().clone(), part.report(number, task));
            let worker = task.worker.and_then(|id| part.workers.get(&id)).cloned();
            Some(Explanation {
                task,
                needs,
                worker,
                obstacle: scheduler.reason_to_wait(system, self.job, number),
            })
        };
        Ok(scheduler.readable_part(self.job).and_then(explain))
    }
}

impl Query<Scheduler> for AwaitRound {
    fn answer(&self, scheduler: &Scheduler, _: &System) -> Result<(), Refusal> {
        let is_behind = match scheduler.readable_part(self.job) {
            Some(part) => part.may_go_on() && part.round < self.round,
            None => self.job > scheduler.newest_job,
        };
        ensure(!is_behind, Refusal::NotYet)
    }
}

impl Query<Scheduler> for ListWorkers {
    fn answer(&self, scheduler: &Scheduler, system: &System) -> Result<Vec<Sighting>, Refusal> {
        Ok(scheduler.sightings(system.now()))
    }
}

impl Query<Scheduler> for ShouldReturn {
    fn answer(&self, scheduler: &Scheduler, system: &System) -> Result<bool, Refusal> {
        let has_idle_worker = |(slots, needs): &(u32, Needs)| {
            scheduler.available_sessions(system.ticks()).any(|(id, session)| {
                session.free() == session.capacity
                    && session.capacity >= *slots
                    && !scheduler.health.is_set_aside(id.worker)
                    && scheduler
                        .worker_rows
                        .get(&id.worker)
                        .is_some_and(|it| it.worker.equipment.suits(needs))
            })
        };
        let is_paused = scheduler.parts.get(&self.job).is_some_and(|part| part.steering.paused);
        Ok(is_paused || self.seeks.as_ref().is_some_and(has_idle_worker))
    }
}

impl Query<Scheduler> for ListDemanding {
    fn answer(&self, scheduler: &Scheduler, _: &System) -> Result<Vec<Demanding>, Refusal> {
        Ok(scheduler.demanding_tasks(self.job))
    }
}

impl Scheduler {
    /// What keeps a waiting or ready task from starting.
    pub fn reason_to_wait(&self, system: &System, job: JobId, number: TaskNumber) -> Option<Obstacle> {
        Some(match self.obstacle(job, number)? {
            Obstacle::Slots | Obstacle::Workers | Obstacle::AnotherWorker if system.header().held => {
                Obstacle::Room
            }
            obstacle => obstacle,
        })
    }

    /// Likewise, but as if the stores had room to start tasks.
    pub fn obstacle(&self, job: JobId, number: TaskNumber) -> Option<Obstacle> {
        let part = self.parts.get(&job)?;
        let task = part.tasks.get(number)?;
        let pending = task.pending()?;
        let is_queued = || part.is_queued(QueueKey::of(number, task));
        let waits_for_room = || {
            let mut receivers = pending.spec.receivers.iter();
            receivers.any(|to| self.deferred.contains(&(Until::Room(to.partition), job, number)))
        };
        let lacked = task.history().and_then(|history| history.lacked);
        let lack = lacked.filter(|&lack| self.deferred.contains(&(Until::Found(lack), job, number)));
        let is_referred = || Need::of(task).is_some_and(|need| self.referrals.has_task(&need, job, number));
        let was_postponed = task.history().is_some_and(|history| history.postponed > 0);
        let waits_for_tick = || {
            let mut delayed =
                self.deferred.iter().take_while(|((until, ..), ())| matches!(until, Until::Tick(_)));
            delayed.any(|&((_, of, other), ())| (of, other) == (job, number))
        };
        let ceiling = part.steering.terms.max_slots.filter(|_| self.room_of_team(part) < task.slots.into());
        match part.state_of(task) {
            TaskState::Waiting if task.is_held() => Some(Obstacle::Held),
            TaskState::Ready if part.steering.paused && is_queued() => Some(Obstacle::Paused),
            TaskState::Ready if ceiling.is_some() && is_queued() => ceiling.map(Obstacle::Ceiling),
            TaskState::Waiting if part.will_revive(task) && pending.can_start() => Some(Obstacle::Slots),
            TaskState::Waiting => Some(Obstacle::Prerequisites {
                tasks: pending.spec.after.saturating_sub(pending.satisfied),
                messages: pending.spec.messages.saturating_sub(pending.arrived),
            }),
            TaskState::Ready if self.file_turns.awaited.contains(&(job, number)) => Some(Obstacle::FileTurn),
            TaskState::Ready if lack.is_some() => lack.map(|Lack { keeper, missing }| match missing {
                Missing::Answers | Missing::Bytes => Obstacle::Outage(keeper),
                Missing::Volume(_) => Obstacle::Holders,
                Missing::Files(..) => Obstacle::Stranded(keeper),
            }),
            TaskState::Ready if part.growth.held_back => Some(Obstacle::Congestion),
            TaskState::Ready if is_queued() && part.has_too_many_stuck() => Some(Obstacle::Names),
            TaskState::Ready
                if is_queued()
                    && (task.slots > 1 || !task.needs().is_empty() || self.knows_of_set_aside()) =>
            {
                Some(Obstacle::Workers)
            }
            TaskState::Ready if is_queued() => Some(Obstacle::Slots),
            TaskState::Ready if is_referred() => Some(Obstacle::AnotherWorker),
            TaskState::Ready if waits_for_room() => Some(Obstacle::Congestion),
            TaskState::Ready if task.last_probation().is_some() && waits_for_tick() => {
                Some(Obstacle::Probation)
            }
            TaskState::Ready if task.is_poison() && waits_for_tick() => Some(Obstacle::Slots),
            TaskState::Ready if was_postponed && waits_for_tick() => Some(Obstacle::Room),
            TaskState::Ready => Some(Obstacle::Names),
            _ => None,
        }
    }

    /// Whether the obstacle of some task of this job may be [`Obstacle::Workers`].
    pub fn may_depend_on_workers(&self, job: JobId) -> bool {
        let part = self.parts.get(&job).and_then(|part| part.open());
        part.is_some_and(|part| {
            part.demanding_tasks().next().is_some() || part.queued() > 0 && self.knows_of_set_aside()
        })
    }

    /// A page of the largest ready tasks of a job's queues, leaving out those that fit every worker.
    pub fn demanding_tasks(&self, job: JobId) -> Vec<Demanding> {
        let part = self.parts.get(&job).and_then(|part| part.open());
        let tasks = part.into_iter().flat_map(Part::demanding_tasks).take(PAGE_ROWS);
        let mut bytes = 0;
        let page = tasks.take_while(|task| {
            bytes += (task.id.len() + task.needs().bytes()) as u64;
            bytes <= PAGE_BYTES
        });
        page.map(|task| Demanding { id: task.id.clone(), slots: task.slots, needs: task.needs().clone() })
            .collect()
    }

    /// Includes every job that has a ready task.
    pub fn active_jobs(&self) -> impl Iterator<Item = JobId> {
        self.queues.jobs()
    }

    fn knows_of_set_aside(&self) -> bool {
        self.health.all_set_aside().next().is_some()
    }

    /// Whether a worker that was sent on from here has had the time to arrive. Unless another partition knows of a later
    /// stay, it has then died on the way.
    pub fn is_overdue(&self, worker: WorkerId, row: &WorkerRow, now: Time) -> bool {
        self.sessions_of(worker).next().is_none() && now.since(row.seen_at) > ARRIVES_WITHIN
    }

    pub fn sightings(&self, now: Time) -> Vec<Sighting> {
        let sight = |&(worker, ref row): &(WorkerId, WorkerRow)| Sighting {
            session: SessionId { worker, stay: row.stay },
            slots: row.worker.slots,
            equipment: row.worker.equipment.clone(),
            is_active: row.presence == Presence::Active && !self.is_overdue(worker, row, now),
            set_aside: self.health.set_aside(worker).cloned(),
        };
        self.worker_rows.iter().map(sight).collect()
    }
}
