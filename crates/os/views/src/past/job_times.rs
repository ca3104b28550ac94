//! What all of a job's tasks have spent their time on. The same sums over `tasks` take ten times as long.

use super::timing::milliseconds;
use crate::jobs;
use crate::services::Services;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tablestack_engine::Database;
use tablestack_protocol::tasks::TaskState;
use tablestack_protocol::{JobId, Name, Time};
use tablestack_scheduler::Task;
use tablestack_sql::view::Wanted;
use tablestack_sql::{Allowance, LongQuestion, Result, view};

view! {
    /// One row for each job, with sums over its done tasks.
    JOB_TIMES = "job_times", gathered(rows) |row: (Name, Spent)| {
        /// The job's name.
        job: Text = &row.0,
        /// How many tasks are done.
        done: Integer = row.1.done,
        /// From the job's submission until each was ready.
        tasks_ms: Real = milliseconds(row.1.phases[0]),
        /// From `ready_at` to `leased_at`, as in `tasks`. That includes earlier attempts.
        slots_ms: Real = milliseconds(row.1.phases[1]),
        /// From then to `started_at`.
        inputs_ms: Real = milliseconds(row.1.phases[2]),
        /// From then to `ended_at`.
        work_ms: Real = milliseconds(row.1.phases[3]),
        /// From then to `finished_at`.
        commit_ms: Real = milliseconds(row.1.phases[4]),
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Spent {
    done: u64,
    phases: [Duration; 5],
}

impl Spent {
    fn by(task: &Task, submitted_at: Time) -> Spent {
        let (started_at, ended_at) = (task.started_at(), task.ended_at());
        let (ready_at, leased_at) = (Some(task.ready_at), Some(task.leased_at));
        let times = [Some(submitted_at), ready_at, leased_at, started_at, ended_at, Some(task.finished_at)];
        let phase = |at: usize| Some(times[at + 1]?.since(times[at]?));
        Spent { done: 1, phases: std::array::from_fn(|at| phase(at).unwrap_or_default()) }
    }
}

impl Extend<Spent> for Spent {
    fn extend<I: IntoIterator<Item = Spent>>(&mut self, others: I) {
        for other in others {
            self.done += other.done;
            self.phases.iter_mut().zip(other.phases).for_each(|(sum, time)| *sum = sum.saturating_add(time));
        }
    }
}

async fn rows(wanted: &Wanted) -> Result<Vec<(Name, Spent)>> {
    let mut rows = Vec::new();
    for job in jobs::wanted_jobs(wanted).await? {
        let parts = wanted.snapshot.ask_work_partitions(TimeSpent(job.id, job.submitted_at)).await?;
        let mut spent = Spent::default();
        spent.extend(parts.into_iter().map(|(_, part)| part));
        rows.push((job.name, spent));
    }
    Ok(rows)
}

/// Of the job that was submitted at this time.
#[derive(Clone, Serialize, Deserialize)]
pub struct TimeSpent(JobId, Time);

impl LongQuestion for TimeSpent {
    const NAME: &str = "TimeSpent";
    type Answer = Spent;

    fn answer_within(self, snapshot: &Database, allowance: &Allowance) -> Result<Spent> {
        allowance.collect(snapshot, |snapshot, portion| {
            let Some(part) = snapshot.scheduler().parts.get(&self.0) else { return Vec::new() };
            let done = part.tasks.iter_portion(portion).filter(|(_, task)| task.state == TaskState::Done);
            let mut spent = Spent::default();
            spent.extend(done.map(|(_, task)| Spent::by(task, self.1)));
            vec![spent]
        })
    }
}
