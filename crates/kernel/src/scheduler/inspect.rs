//! Reading tasks back.

use super::parts::Part;
use super::task::{Fate, Task};
use super::turns::Place;
use super::{Presence, Scheduler, Until};
use crate::Kernel;
use crate::procedure::Query;
use std::collections::BTreeSet;
use tablestack_protocol::ids::stable_hash;
use tablestack_protocol::limits::PAGE_ROWS;
use tablestack_protocol::tasks::{
    ExplainTask, Explanation, ListTasks, Obstacle, TaskFilter, TaskPage, TaskReport, TaskState,
};
use tablestack_protocol::{JobId, Refusal, TaskNumber, Time};

/// How many rows one page looks at, whether or not they pass its filter.
const ROWS_SCANNED: usize = 32 << 10;
/// The index of ids is sorted in runs of 2^12 task numbers. One hash order for all of them would have
/// every submission dirty every page of it.
const RUN_BITS: u32 = 12;

/// The run, then 32 bits of the id's hash, then the number within the run.
fn id_key(hash: u32, number: TaskNumber) -> u64 {
    let (run, rest) = (number >> RUN_BITS, number & ((1 << RUN_BITS) - 1));
    (u64::from(run) << 32 | u64::from(hash)) << RUN_BITS | u64::from(rest)
}

impl Part {
    pub(super) fn index(&mut self, id: &str, number: TaskNumber) {
        self.ids.insert(id_key(stable_hash(id) as u32, number), ());
    }

    pub fn find(&self, id: &str) -> Option<(TaskNumber, &Task)> {
        let hash = stable_hash(id) as u32;
        let candidates = (0..self.tasks.end()).step_by(1 << RUN_BITS).flat_map(|start| {
            let first = id_key(hash, start);
            let keys = self.ids.iter_from(&first).map(move |(key, ())| key - first);
            keys.take_while(|&rest| rest < 1 << RUN_BITS).map(move |rest| start + rest as u32)
        });
        candidates
            .filter_map(|number| Some((number, self.tasks.get(number)?)))
            .find(|(_, task)| task.id == id)
    }

    pub fn state_of(&self, task: &Task) -> TaskState {
        match task.state {
            TaskState::Waiting | TaskState::Ready if self.stopped.is_some() => TaskState::Cancelled,
            state => state,
        }
    }

    pub fn report(&self, number: TaskNumber, task: &Task) -> TaskReport {
        let set = |time: Time| (time != Time::default()).then_some(time);
        TaskReport {
            number,
            id: task.id.clone(),
            state: self.state_of(task),
            slots: task.slots,
            attempts: task.attempts,
            worker: set(task.started_at).map(|_| task.worker),
            ready_at: set(task.ready_at)
                .filter(|_| !matches!(task.state, TaskState::Waiting | TaskState::Skipped)),
            started_at: set(task.started_at),
            finished_at: set(task.finished_at),
            result: if let Fate::Done(result) = task.fate { Some(result) } else { None },
            error: task.history().and_then(|history| history.error.clone()),
        }
    }
}

impl Scheduler {
    pub fn task(&self, job: JobId, number: TaskNumber) -> Option<&Task> {
        self.parts.get(&job)?.tasks.get(number)
    }

    /// What keeps a waiting or ready task from starting.
    pub fn obstacle(&self, job: JobId, number: TaskNumber) -> Option<Obstacle> {
        let part = self.parts.get(&job)?;
        let task = part.tasks.get(number)?;
        let pending = task.pending()?;
        let is_queued = || part.ready.contains(&Place::new(pending.spec.priority, task.slots, number));
        let waits_for_room = || {
            let mut receivers = pending.spec.receivers.iter();
            receivers.any(|to| self.deferred.contains(&(Until::Room(to.partition), job, number)))
        };
        let waits_for_tick = || {
            let mut suspects =
                self.deferred.iter().take_while(|((until, ..), ())| matches!(until, Until::Tick(_)));
            suspects.any(|&((_, of, other), ())| (of, other) == (job, number))
        };
        match part.state_of(task) {
            TaskState::Waiting => Some(Obstacle::Prerequisites {
                tasks: pending.spec.after.saturating_sub(pending.satisfied),
                messages: pending.spec.messages.saturating_sub(pending.arrived),
            }),
            TaskState::Ready if is_queued() => Some(self.lack_of_slots(task.slots)),
            TaskState::Ready if waits_for_room() => Some(Obstacle::Congestion),
            TaskState::Ready if task.is_suspect() && waits_for_tick() => Some(Obstacle::Slots),
            TaskState::Ready => Some(Obstacle::Names),
            _ => None,
        }
    }

    /// A query asks this of every task in a backlog, so it ends at the first worker that is wide enough.
    fn lack_of_slots(&self, width: u32) -> Obstacle {
        let alive = || self.visitors.iter().filter(|(_, visitor)| visitor.presence == Presence::Active);
        let widths = || alive().map(|(_, visitor)| visitor.worker.slots);
        if width <= 1 || widths().any(|slots| slots >= width) {
            Obstacle::Slots
        } else {
            Obstacle::TooWide { widest_worker: widths().max().unwrap_or(0) }
        }
    }
}

impl Query for ListTasks {
    fn answer(&self, kernel: &Kernel) -> Result<TaskPage, Refusal> {
        let mut page = TaskPage::default();
        let Some(part) = kernel.scheduler.readable_part(self.job) else {
            return Ok(page);
        };
        let is_wanted = |task: &Task| match self.filter {
            TaskFilter::All => true,
            TaskFilter::InState(state) => part.state_of(task) == state,
            TaskFilter::Blocking(later) => {
                task.pending().is_some_and(|pending| pending.dependants().any(|&other| other == later))
            }
        };
        for (scanned, (number, task)) in part.tasks.iter_from(self.from).enumerate() {
            if scanned == ROWS_SCANNED || page.tasks.len() == PAGE_ROWS {
                page.next = Some(number);
                break;
            }
            if task.is_defined() && is_wanted(task) {
                page.tasks.push(part.report(number, task));
            }
        }
        let workers: BTreeSet<_> = page.tasks.iter().filter_map(|task| task.worker).collect();
        page.workers =
            workers.into_iter().filter_map(|id| Some((id, part.workers.get(&id)?.clone()))).collect();
        Ok(page)
    }
}

impl Query for ExplainTask {
    fn answer(&self, Kernel { scheduler, .. }: &Kernel) -> Result<Option<Explanation>, Refusal> {
        let explain = |part: &Part| {
            let (number, task) = part.find(&self.id)?;
            let task = part.report(number, task);
            let worker = task.worker.and_then(|id| part.workers.get(&id)).cloned();
            Some(Explanation { task, worker, obstacle: scheduler.obstacle(self.job, number) })
        };
        Ok(scheduler.readable_part(self.job).and_then(explain))
    }
}
