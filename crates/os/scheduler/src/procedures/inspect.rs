//! Reading tasks and their logs back.

use crate::tables::{Need, Part, Presence, QueueKey, Scheduler, Task, Until};
use std::borrow::Cow;
use std::collections::BTreeSet;
use tablestack_engine::{Query, System};
use tablestack_protocol::jobs::{AwaitRound, JobRefusal};
use tablestack_protocol::limits::{PAGE_BYTES, PAGE_ROWS};
use tablestack_protocol::programs::{Log, ReadLog};
use tablestack_protocol::tasks::{
    ExplainTask, Explanation, ListTasks, Obstacle, TaskFilter, TaskPage, TaskState,
};
use tablestack_protocol::{JobId, Refusal, TaskNumber, ensure};

/// How many rows one page looks at, whether or not they pass its filter.
const ROWS_SCANNED: usize = 32 << 10;

impl Query<Scheduler> for ListTasks {
    fn answer(&self, scheduler: &Scheduler, _: &System) -> Result<TaskPage, Refusal> {
        let mut page = TaskPage::default();
        let Some(part) = scheduler.readable_part(self.job) else {
            return Ok(page);
        };
        let is_wanted = |task: &Task| match self.filter {
            TaskFilter::All => true,
            TaskFilter::InState(state) => part.state_of(task) == state,
            TaskFilter::Blocking(later) => {
                task.pending().is_some_and(|pending| pending.dependants().any(|&other| other == later))
            }
        };
        let mut error_bytes = 0;
        for (scanned, (number, task)) in part.tasks.iter_from(self.from).enumerate() {
            if scanned == ROWS_SCANNED || page.tasks.len() == PAGE_ROWS || error_bytes >= PAGE_BYTES {
                page.next = Some(number);
                break;
            }
            if task.is_defined() && is_wanted(task) {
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
    fn answer(&self, scheduler: &Scheduler, _: &System) -> Result<Option<Explanation>, Refusal> {
        let explain = |part: Cow<Part>| {
            let (number, task) = part.find(&self.id)?;
            let task = part.report(number, task);
            let worker = task.worker.and_then(|id| part.workers.get(&id)).cloned();
            Some(Explanation { task, worker, obstacle: scheduler.obstacle(self.job, number) })
        };
        Ok(scheduler.readable_part(self.job).and_then(explain))
    }
}
impl Query<Scheduler> for ReadLog {
    fn answer(&self, scheduler: &Scheduler, _: &System) -> Result<Option<Log>, Refusal> {
        let part = scheduler.readable_part(self.job).ok_or(JobRefusal::NoSuchJob)?;
        Ok(part.logs.get(&self.task).cloned())
    }
}
impl Query<Scheduler> for AwaitRound {
    fn answer(&self, scheduler: &Scheduler, _: &System) -> Result<(), Refusal> {
        let is_behind = match scheduler.readable_part(self.job) {
            Some(part) => part.is_open() && part.round < self.round,
            None => self.job > scheduler.newest_job,
        };
        ensure(!is_behind, Refusal::NotYet)
    }
}

impl Scheduler {
    /// What keeps a waiting or ready task from starting.
    pub fn obstacle(&self, job: JobId, number: TaskNumber) -> Option<Obstacle> {
        let part = self.parts.get(&job)?;
        let task = part.tasks.get(number)?;
        let pending = task.pending()?;
        let is_queued = || part.ready.contains(&QueueKey::new(pending.spec.priority, task.slots, number));
        let waits_for_room = || {
            let mut receivers = pending.spec.receivers.iter();
            receivers.any(|to| self.deferred.contains(&(Until::Room(to.partition), job, number)))
        };
        let is_referred = || Need::of(task).is_some_and(|need| self.referrals.has_task(&need, job, number));
        let was_postponed = task.history().is_some_and(|history| history.postponed > 0);
        let waits_for_tick = || {
            let mut delayed =
                self.deferred.iter().take_while(|((until, ..), ())| matches!(until, Until::Tick(_)));
            delayed.any(|&((_, of, other), ())| (of, other) == (job, number))
        };
        match part.state_of(task) {
            TaskState::Waiting => Some(Obstacle::Prerequisites {
                tasks: pending.spec.after.saturating_sub(pending.satisfied),
                messages: pending.spec.messages.saturating_sub(pending.arrived),
            }),
            TaskState::Ready if part.growth.held_back => Some(Obstacle::Congestion),
            TaskState::Ready if is_queued() => Some(self.lack_of_slots(task.slots)),
            TaskState::Ready if is_referred() => Some(Obstacle::AnotherWorker),
            TaskState::Ready if waits_for_room() => Some(Obstacle::Congestion),
            TaskState::Ready if task.is_poison() && waits_for_tick() => Some(Obstacle::Slots),
            TaskState::Ready if was_postponed && waits_for_tick() => Some(Obstacle::Room),
            TaskState::Ready => Some(Obstacle::Names),
            _ => None,
        }
    }

    /// Why a queued task of this width has no slots. A query may ask this for every task in a backlog, so the search
    /// stops at the first worker that is wide enough.
    fn lack_of_slots(&self, width: u32) -> Obstacle {
        let alive =
            || self.worker_rows.iter().filter(|(_, worker_row)| worker_row.presence == Presence::Active);
        let widths = || alive().map(|(_, worker_row)| worker_row.worker.slots);
        let set_aside = || alive().map(|&(id, _)| self.health.set_aside(id));
        if let Some((_, first)) = self.health.all_set_aside().next()
            && set_aside().all(|it| it.is_some())
        {
            Obstacle::SoundWorker(set_aside().flatten().next().unwrap_or(first).clone())
        } else if width <= 1 || widths().any(|slots| slots >= width) {
            Obstacle::Slots
        } else {
            Obstacle::TooWide { widest_worker: widths().max().unwrap_or(0) }
        }
    }
}
