//! The chain of tasks that decided when a job ended.
//!
//! A task's `ready_at` is the very instant at which its last prerequisite was recorded, so the walk goes back by those times.
//! Several tasks may have been recorded at one instant. A program or function keeps its followers, which settles that.
//! Other tasks keep no edges, and the one that ran longest is taken.

use super::timing::{Timing, milliseconds};
use crate::jobs;
use crate::services::Services;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tablestack_engine::Database;
use tablestack_protocol::jobs::Job;
use tablestack_protocol::tasks::{TaskRefs, TaskState};
use tablestack_protocol::{JobId, Name, PartitionId, TaskNumber, TaskRef, Time};
use tablestack_scheduler::{Part, Task};
use tablestack_sql::view::Wanted;
use tablestack_sql::{Allowance, LongQuestion, Result, view};

/// A partition tells of so many instants at a time.
const INSTANTS: usize = 16 << 10;

view! {
    /// One row for each task of the chain that decided when a job ended: its last task, the last prerequisite of that, and so
    /// on. A running job's chain ends at the task that has run longest. The six durations of all rows add up to the time from
    /// the job's submission to the chain's end.
    CRITICAL_PATH = "critical_path", gathered(rows) |row: Row| {
        /// The job's name.
        job: Text = &row.job,
        /// Counts from 1, at the earliest task.
        position: Integer = row.position,
        /// The task's id.
        task: Text = &row.task.id,
        /// As in `tasks`.
        state: Text = row.task.state.as_str(),
        /// Likewise.
        worker: Text = row.task.worker.as_ref()?,
        /// Likewise.
        attempts: Integer = row.task.attempts,
        /// Likewise.
        ready_at: Timestamp = row.task.ready_at,
        /// Likewise.
        started_at: Timestamp = row.task.started_at,
        /// When its end was recorded, or the present if it still runs.
        finished_at: Timestamp = row.task.finished_at,
        /// Until it was ready. The first task has waited to be submitted or retried, or for a task that had ended by then.
        tasks_ms: Real = milliseconds(row.task.ready_at.since(row.since)),
        /// From then until its last attempt but one ended.
        retries_ms: Real = milliseconds(row.task.retried_at.since(row.task.ready_at)),
        /// From then until it was given to a worker.
        slots_ms: Real = milliseconds(row.task.leased_at.since(row.task.retried_at)),
        /// From then until its work began: fetching its inputs, or in its worker's reserve.
        inputs_ms: Real = milliseconds(row.task.started_at.since(row.task.leased_at)),
        /// Its work.
        work_ms: Real = milliseconds(row.task.ended_at.since(row.task.started_at)),
        /// From then until its outputs were saved and its result was recorded.
        commit_ms: Real = milliseconds(row.task.finished_at.since(row.task.ended_at)),
        /// False if it is the longest of several `sim` tasks that ended at one instant, one of which the next task waited for.
        certain: Boolean = row.is_certain,
    }
}

struct Row {
    job: Name,
    position: usize,
    task: Timing,
    /// When the task before it ended.
    since: Time,
    is_certain: bool,
}

async fn rows(wanted: &Wanted) -> Result<Vec<Row>> {
    let mut rows = Vec::new();
    for job in jobs::wanted_jobs_or_refusal(wanted).await? {
        let path = walk(wanted, &job).await?;
        let mut questions = BTreeMap::<PartitionId, Timings>::new();
        for (task, _) in &path {
            questions.entry(task.partition).or_insert(Timings(job.id, Vec::new())).1.push(task.number);
        }
        let mut timings = BTreeMap::from_iter(wanted.snapshot.ask_each(questions).await?);
        let mut since = job.submitted_at;
        for (position, (task, is_certain)) in (1..).zip(path.into_iter().rev()) {
            let Some(task) = timings.get_mut(&task.partition).and_then(|it| it.remove(&task.number)) else {
                continue;
            };
            let since = std::mem::replace(&mut since, task.finished_at);
            rows.push(Row { job: job.name.clone(), position, task, since, is_certain });
        }
    }
    Ok(rows)
}

/// Returns the path from its end, and whether each task is certain.
async fn walk(wanted: &Wanted, job: &Job) -> Result<Vec<(TaskRef, bool)>> {
    let ends = wanted.snapshot.ask_work_partitions(LastTask(job.id)).await?;
    let ends = Vec::from_iter(ends.into_iter().filter_map(|(partition, last)| Some((last?, partition))));
    let Some(&((_, number, mut ready_at), partition)) = ends.iter().max() else { return Ok(Vec::new()) };
    let mut later = TaskRef { partition, number };
    let (mut path, mut visited) = (vec![(later, true)], BTreeSet::from([later]));
    // Each partition's window has all its instants from the given time on, up to the task that was being followed then.
    let mut windows = BTreeMap::from_iter(
        ends.iter().map(|&(_, partition)| (partition, (Time(u64::MAX), Instants::new()))),
    );
    // A task that waited for no prerequisite is given the time 0.
    while ready_at != Time::default() {
        let spent = windows.iter().filter(|(_, (from, _))| ready_at < *from);
        let questions = Vec::from_iter(spent.map(|(&partition, _)| (partition, EndsUpTo(job.id, ready_at))));
        for (partition, instants) in wanted.snapshot.ask_each(questions).await? {
            let from = instants.keys().next().copied().filter(|_| instants.len() >= INSTANTS);
            windows.insert(partition, (from.unwrap_or_default(), instants));
        }
        let (mut best, mut rivals) = (None, 0);
        for (&partition, instant) in windows.iter().filter_map(|(at, (_, it))| Some((at, it.get(&ready_at)?)))
        {
            let followed = instant.followed.iter().filter(|(_, followers)| followers.contains(&later));
            let ends = followed.map(|(end, _)| (true, *end)).chain(instant.longest.map(|end| (false, end)));
            let unvisited =
                ends.filter(|(_, end)| !visited.contains(&TaskRef { partition, number: end.number }));
            best = best.max(unvisited.map(|(is_recorded, end)| (is_recorded, end, partition)).max());
            rivals += instant.others;
        }
        let Some((is_recorded, end, partition)) = best else { return Ok(path) };
        wanted.charge(2, 0)?;
        (later, ready_at) = (TaskRef { partition, number: end.number }, end.ready_at);
        visited.insert(later);
        path.push((later, is_recorded || rivals == 1));
    }
    Ok(path)
}

/// The task at which a partition's part ends, with its rank and its `ready_at`. One that still runs outranks all that have ended.
#[derive(Clone, Serialize, Deserialize)]
pub struct LastTask(JobId);

impl LongQuestion for LastTask {
    const NAME: &str = "LastTask";
    type Answer = Option<((bool, u64, Duration), TaskNumber, Time)>;

    fn answer_within(self, snapshot: &Database, allowance: &Allowance) -> Result<Self::Answer> {
        let rank = |task: &Task| match task.state {
            TaskState::Running => (true, u64::MAX - task.leased_at.0, Duration::ZERO),
            _ => (false, task.finished_at.max(task.leased_at).0, task.finished_at.since(task.leased_at)),
        };
        let lasts: Vec<_> = allowance.collect(snapshot, |snapshot, portion| {
            let tasks = snapshot
                .scheduler()
                .parts
                .get(&self.0)
                .into_iter()
                .flat_map(|it| it.tasks.iter_portion(portion));
            let leased = tasks.filter(|(_, task)| task.leased_at != Time::default());
            Vec::from_iter(
                leased
                    .map(|(number, task)| (rank(task), number, task.prompted_at().unwrap_or_default()))
                    .max(),
            )
        })?;
        Ok(lasts.into_iter().max())
    }
}

/// The latest instants, up to this one, at which a job's tasks were done.
#[derive(Serialize, Deserialize)]
pub struct EndsUpTo(JobId, Time);

type Instants = BTreeMap<Time, Instant>;

#[derive(Default, Serialize, Deserialize)]
pub struct Instant {
    /// The programs and functions that have followers.
    followed: Vec<(End, TaskRefs)>,
    /// How many other tasks there are, and the longest of them.
    others: usize,
    longest: Option<End>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct End {
    took: Duration,
    number: TaskNumber,
    ready_at: Time,
}

#[derive(Default)]
struct Latest {
    instants: Instants,
    bytes: usize,
    /// The most bytes that it has had.
    charged: usize,
}

fn bytes_of((_, followers): &(End, TaskRefs)) -> usize {
    size_of::<(End, TaskRefs)>() + followers.len() * size_of::<TaskRef>()
}

impl Latest {
    fn add(
        &mut self,
        ends: impl Iterator<Item = (Time, End, Option<TaskRefs>)>,
        allowance: &Allowance,
    ) -> Result<()> {
        for (at, end, followers) in ends {
            let instant = self.instants.entry(at).or_default();
            match followers.map(|followers| (end, followers)) {
                Some(followed) => {
                    self.bytes += bytes_of(&followed);
                    instant.followed.push(followed)
                }
                None => {
                    (instant.others, instant.longest) = (instant.others + 1, instant.longest.max(Some(end)))
                }
            }
            if self.instants.len() > INSTANTS
                && let Some((_, oldest)) = self.instants.pop_first()
            {
                self.bytes -= oldest.followed.iter().map(bytes_of).sum::<usize>();
            }
            if self.bytes > self.charged {
                allowance.charge(self.bytes - std::mem::replace(&mut self.charged, self.bytes))?;
            }
        }
        Ok(())
    }
}

impl LongQuestion for EndsUpTo {
    const NAME: &str = "EndsUpTo";
    type Answer = Instants;

    fn answer_within(self, snapshot: &Database, allowance: &Allowance) -> Result<Instants> {
        let end = |part: &Part, number, task: &Task| {
            let followers = part.past_dependants(number);
            let keeps_edges = !part.attempts.is_empty() && part.attempts.contains(&(number, task.attempts));
            let ready_at = task.prompted_at().unwrap_or_default();
            let end = End { took: task.finished_at.since(task.leased_at), number, ready_at };
            (followers.is_some() || !keeps_edges).then_some((task.finished_at, end, followers))
        };
        let mut latest = Latest::default();
        allowance.try_collect::<(), ()>(snapshot, |snapshot, portion| {
            if let Some(part) = snapshot.scheduler().parts.get(&self.0) {
                let done = part
                    .tasks
                    .iter_portion(portion)
                    .filter(|(_, it)| it.state == TaskState::Done && it.finished_at <= self.1);
                latest.add(done.filter_map(|(number, task)| end(part, number, task)), allowance)?;
            }
            Ok(Vec::new())
        })?;
        Ok(latest.instants)
    }
}

#[derive(Serialize, Deserialize)]
pub struct Timings(JobId, Vec<TaskNumber>);

impl LongQuestion for Timings {
    const NAME: &str = "Timings";
    type Answer = BTreeMap<TaskNumber, Timing>;

    fn answer_within(self, snapshot: &Database, allowance: &Allowance) -> Result<Self::Answer> {
        let timing = |number| {
            let part = snapshot.scheduler().parts.get(&self.0)?;
            Some((number, Timing::of(part, number, part.tasks.get(number)?, snapshot.now())))
        };
        Ok(allowance.gather(self.1.iter().copied().filter_map(timing), |_| 0)?.into_iter().collect())
    }
}
