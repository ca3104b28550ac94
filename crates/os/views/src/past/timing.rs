//! How one task spent its time.

use serde::{Deserialize, Serialize};
use std::time::Duration;
use tablestack_protocol::tasks::TaskState;
use tablestack_protocol::{Name, TaskNumber, Time, WorkerId};
use tablestack_scheduler::{AttemptRow, Part, Task};

pub fn milliseconds(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1e3
}

/// A task that has been leased. Its times are in order, and a phase that has not ended lasts until the snapshot.
#[derive(Serialize, Deserialize)]
pub struct Timing {
    pub id: Name,
    pub state: TaskState,
    pub attempts: u32,
    pub worker: Option<Name>,
    pub ready_at: Time,
    /// When its last attempt but one ended.
    pub retried_at: Time,
    pub leased_at: Time,
    pub started_at: Time,
    pub ended_at: Time,
    pub finished_at: Time,
}

impl Timing {
    pub fn of(part: &Part, number: TaskNumber, task: &Task, now: Time) -> Timing {
        let last = attempts(part, number)
            .find(|(attempt, _)| *attempt == task.attempts)
            .map(|(_, it)| it.finished_at);
        let finished_at = match task.finished_at {
            _ if task.is_leased() => now,
            Time(0) => last.unwrap_or(task.leased_at),
            at => at,
        };
        let ready_at = task.ready_at.min(finished_at);
        let leased_at = task.leased_at.clamp(ready_at, finished_at);
        let earlier = attempts(part, number).filter(|(attempt, _)| *attempt < task.attempts);
        let retried_at = earlier.last().map_or(ready_at, |(_, it)| it.finished_at.clamp(ready_at, leased_at));
        let started_at = task.started_at().unwrap_or(finished_at).clamp(leased_at, finished_at);
        let ended_at = task.ended_at().unwrap_or(finished_at).clamp(started_at, finished_at);
        let (id, state, worker) = (task.id.clone(), part.state_of(task), name_of(part, task.worker));
        Timing {
            id,
            state,
            attempts: task.attempts,
            worker,
            ready_at,
            retried_at,
            leased_at,
            started_at,
            ended_at,
            finished_at,
        }
    }
}

pub fn name_of(part: &Part, worker: WorkerId) -> Option<Name> {
    part.workers.get(&worker).map(|worker| worker.name.clone())
}

pub fn attempts(part: &Part, number: TaskNumber) -> impl Iterator<Item = (u32, &AttemptRow)> {
    let rows = part.attempts.iter_from(&(number, 0));
    rows.map_while(move |((task, attempt), row)| (*task == number).then_some((*attempt, row)))
}
