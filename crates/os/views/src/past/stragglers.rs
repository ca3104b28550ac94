//! The tasks that took far longer than their like. One pass finds each step's median, and another the tasks beyond it.

use super::timing::{attempts, milliseconds, name_of};
use crate::jobs;
use crate::scheduler::tasks::step_of;
use crate::services::Services;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;
use tablestack_engine::Database;
use tablestack_protocol::histogram::Histogram;
use tablestack_protocol::tasks::TaskState;
use tablestack_protocol::{JobId, Name, TaskNumber, Time, WorkerId};
use tablestack_scheduler::{AttemptOutcome, Part, Task};
use tablestack_sql::view::Wanted;
use tablestack_sql::{Allowance, LongQuestion, Result, view};

const FACTOR: u32 = 4;
const LEAST_EXCESS: Duration = Duration::from_secs(1);
/// A step with fewer done or running tasks is compared with the whole job.
const LEAST_PEERS: u64 = 5;
const MOST_STEPS: usize = 4096;
const MOST_STRAGGLERS: usize = 10_000;

view! {
    /// One row for each task with an attempt that has taken four times the median of its step, and a second more. A running task
    /// counts toward the median, but cannot lower it. Interrupted attempts are left out. Each job has its worst 10,000.
    STRAGGLERS = "stragglers", gathered(rows) |row: (Name, Straggler)| {
        /// The job's name.
        job: Text = &row.0,
        /// The task's id.
        task: Text = &row.1.id,
        /// As in `tasks`.
        step: Text = step_of(&row.1.id),
        /// Likewise.
        state: Text = row.1.state.as_str(),
        /// Likewise.
        attempts: Integer = row.1.attempts,
        /// Which of them was the longest.
        attempt: Integer = row.1.longest.attempt,
        /// The worker of that attempt.
        worker: Text = row.1.worker.as_ref()?,
        /// When its work began.
        started_at: Timestamp = row.1.longest.started_at,
        /// How long its work went on, or has so far. The wait for its commit is left out, since no worker is to blame for that.
        run_ms: Real = milliseconds(row.1.longest.took),
        /// The median with which it is compared, to a sixteenth.
        usual_ms: Real = milliseconds(row.1.usual),
        /// False if its step has under five tasks, and it is compared with a job whose other steps are larger. It may then just
        /// have had more to do.
        has_peers: Boolean = row.1.has_peers,
    }
}

#[derive(Serialize, Deserialize)]
pub struct Straggler {
    id: Name,
    state: TaskState,
    attempts: u32,
    longest: Run,
    worker: Option<Name>,
    usual: Duration,
    has_peers: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Run {
    took: Duration,
    attempt: u32,
    started_at: Time,
    worker: WorkerId,
}

async fn rows(wanted: &Wanted) -> Result<Vec<(Name, Straggler)>> {
    let mut rows = Vec::new();
    for job in jobs::wanted_jobs(wanted).await? {
        let (mut steps, mut all) = (Steps::default(), Times::default());
        wanted
            .snapshot
            .ask_work_partitions(StepTimes(job.id))
            .await?
            .into_iter()
            .for_each(|(_, it)| steps.extend(it.0));
        steps.0.values().for_each(|times| all.add(times));
        let Some(otherwise) = all.median() else { continue };
        steps.0.retain(|step, times| times.count() >= LEAST_PEERS && !step.is_empty());
        let are_steps_small = 2 * steps.0.values().map(Times::count).sum::<u64>() < all.count();
        let medians = steps.0.into_iter().map(|(step, times)| (step, times.median())).collect();
        let question = Beyond { job: job.id, medians, otherwise, are_steps_small };
        let mut worst = Worst::default();
        wanted
            .snapshot
            .ask_work_partitions(question)
            .await?
            .into_iter()
            .for_each(|(_, it)| worst.extend(it.0));
        wanted.charge(2 * worst.0.len(), 0)?;
        rows.extend(worst.0.into_iter().map(|straggler| (job.name.clone(), straggler)));
    }
    Ok(rows)
}

fn last_run(task: &Task, now: Time) -> Option<Run> {
    let (started_at, end) = (task.started_at()?, task.ended_at().or(task.is_leased().then_some(now))?);
    Some(Run { took: end.since(started_at), attempt: task.attempts, started_at, worker: task.worker })
}

fn longest_run(part: &Part, number: TaskNumber, task: &Task, now: Time) -> Option<Run> {
    let is_plain = task.attempts <= 1 && task.state == TaskState::Done;
    let ended = (!is_plain && task.attempts > 0).then(|| attempts(part, number)).into_iter().flatten();
    let last = last_run(task, now);
    let ended = ended.filter(|(_, it)| it.outcome != AttemptOutcome::Interrupted);
    let runs =
        ended.filter(|(attempt, _)| last.is_none_or(|last| last.attempt != *attempt)).map(|(attempt, it)| {
            Run {
                took: it.finished_at.since(it.started_at),
                attempt,
                started_at: it.started_at,
                worker: it.worker,
            }
        });
    runs.chain(last).max()
}

#[derive(Default, Serialize, Deserialize)]
pub struct Times {
    done: Histogram,
    running: Histogram,
}

impl Times {
    fn add(&mut self, other: &Times) {
        self.done.add(&other.done);
        self.running.add(&other.running);
    }

    fn count(&self) -> u64 {
        self.done.buckets().chain(self.running.buckets()).map(|(_, count)| count).sum()
    }

    /// The quickest tasks are done first, so theirs alone would be too low.
    fn median(&self) -> Option<Duration> {
        let mut both = self.done.clone();
        both.add(&self.running);
        (self.done != Histogram::default()).then(|| self.done.quantile(0.5).max(both.quantile(0.5)))
    }
}

/// The times of each step's tasks. Those of steps beyond the limit lie under the empty name.
#[derive(Default, Serialize, Deserialize)]
pub struct Steps(BTreeMap<String, Times>);

impl Steps {
    fn of(&mut self, step: String) -> &mut Times {
        let has_room = self.0.len() < MOST_STEPS || self.0.contains_key(&step);
        self.0.entry(if has_room { step } else { String::new() }).or_default()
    }
}

impl Extend<(String, Times)> for Steps {
    fn extend<I: IntoIterator<Item = (String, Times)>>(&mut self, steps: I) {
        steps.into_iter().for_each(|(step, times)| self.of(step).add(&times));
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct StepTimes(JobId);

impl LongQuestion for StepTimes {
    const NAME: &str = "StepTimes";
    type Answer = Steps;

    fn answer_within(self, snapshot: &Database, allowance: &Allowance) -> Result<Steps> {
        allowance.collect(snapshot, |snapshot, portion| {
            let mut steps = Steps::default();
            let tasks = snapshot
                .scheduler()
                .parts
                .get(&self.0)
                .into_iter()
                .flat_map(|it| it.tasks.iter_portion(portion));
            for (_, task) in tasks.filter(|(_, task)| task.state == TaskState::Done || task.is_leased()) {
                let Some(run) = last_run(task, snapshot.now()) else { continue };
                let Times { done, running } = steps.of(step_of(&task.id));
                if task.is_leased() { running } else { done }.record(run.took);
            }
            Vec::from_iter(steps.0)
        })
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Worst(Vec<Straggler>);

impl Extend<Straggler> for Worst {
    fn extend<I: IntoIterator<Item = Straggler>>(&mut self, stragglers: I) {
        let mut stragglers = stragglers.into_iter().peekable();
        while stragglers.peek().is_some() {
            self.0.extend(stragglers.by_ref().take(MOST_STRAGGLERS));
            self.0.sort_by_key(|it| Reverse(it.longest.took - it.usual));
            self.0.truncate(MOST_STRAGGLERS);
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Beyond {
    job: JobId,
    /// A step with no done task has none, and is not judged.
    medians: BTreeMap<String, Option<Duration>>,
    otherwise: Duration,
    are_steps_small: bool,
}

impl LongQuestion for Beyond {
    const NAME: &str = "Beyond";
    type Answer = Worst;

    fn answer_within(self, snapshot: &Database, allowance: &Allowance) -> Result<Worst> {
        allowance.collect(snapshot, |snapshot, portion| {
            let Some(part) = snapshot.scheduler().parts.get(&self.job) else { return Vec::new() };
            let straggler = |(number, task): (_, &Task)| {
                let longest =
                    longest_run(part, number, task, snapshot.now()).filter(|run| run.took >= LEAST_EXCESS)?;
                let own = self.medians.get(&step_of(&task.id)).copied();
                let usual = own.unwrap_or(Some(self.otherwise))?;
                (longest.took >= (usual * FACTOR).max(usual + LEAST_EXCESS)).then(|| Straggler {
                    id: task.id.clone(),
                    state: part.state_of(task),
                    attempts: task.attempts,
                    longest,
                    worker: name_of(part, longest.worker),
                    usual,
                    has_peers: own.is_some() || self.are_steps_small,
                })
            };
            let mut worst = Worst::default();
            worst.extend(part.tasks.iter_portion(portion).filter_map(straggler));
            worst.0
        })
    }
}
