//! What is on its way between the partitions of a growing job.
//!
//! A task is saved when the partition that was given it has put it into an outbox. So the views must show it from then on,
//! and not only once it has reached its home.

use crate::services::Services;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tablestack_engine::Database;
use tablestack_engine::streams::RawMessage;
use tablestack_protocol::growing::NamedTask;
use tablestack_protocol::jobs::{Job, JobState};
use tablestack_protocol::tasks::TaskState;
use tablestack_protocol::{JobId, Name, PartitionId, TaskRef};
use tablestack_scheduler::SchedulerMessage;
use tablestack_sql::view::Wanted;
use tablestack_sql::view::transit::{self, Sieve};
use tablestack_sql::{Question, Result};

#[derive(Default)]
pub struct Arriving {
    /// The tasks that have no row yet, each once.
    pub tasks: Vec<NewTask>,
    /// Each with the home of the task that is waited for.
    pub follows: Vec<(PartitionId, Follow)>,
}

pub struct NewTask {
    pub home: PartitionId,
    pub job: JobId,
    pub state: TaskState,
    pub task: NamedTask,
}

/// A task has its row, and is telling the home of an earlier one that it waits for that.
#[derive(Serialize, Deserialize)]
pub struct Follow {
    pub job: JobId,
    pub earlier: Name,
    pub later: TaskRef,
}

/// Keeps the additions to these jobs.
#[derive(Clone, Serialize, Deserialize)]
pub struct AdditionsTo(BTreeSet<JobId>);

#[derive(Serialize, Deserialize)]
pub enum Addition {
    Tasks(JobId, Vec<NamedTask>),
    Follow(Follow),
}

impl Sieve for AdditionsTo {
    const NAME: &str = "AdditionsTo";
    const KEEPS_LONG: bool = true;
    type Kept = Addition;

    fn keep(&self, raw: RawMessage) -> Option<Addition> {
        match raw.decode()? {
            SchedulerMessage::Added(job, share) if self.0.contains(&job) => {
                Some(Addition::Tasks(job, share.into_tasks()))
            }
            SchedulerMessage::Follow { job, earlier, later } if self.0.contains(&job) => {
                Some(Addition::Follow(Follow { job, earlier, later }))
            }
            _ => None,
        }
    }
}

/// This asks no partition, unless one of the jobs grows and has not come to its own end.
pub async fn of<'a>(wanted: &Wanted, jobs: impl IntoIterator<Item = &'a Job>) -> Result<Arriving> {
    let may_grow = |job: &&Job| job.grows && !matches!(job.state, JobState::Done | JobState::Failed);
    let jobs: Vec<_> = jobs.into_iter().filter(may_grow).collect();
    let homes: BTreeSet<_> = jobs.iter().flat_map(|job| job.partitions.iter().copied()).collect();
    let sieve = AdditionsTo(jobs.iter().map(|job| job.id).collect());

    let mut arriving = Arriving::default();
    let mut sent = BTreeMap::<PartitionId, BTreeMap<_, _>>::new();
    for (home, addition) in transit::among(wanted, Vec::from_iter(homes), sieve).await? {
        match addition {
            Addition::Follow(follow) => arriving.follows.push((home, follow)),
            Addition::Tasks(job, tasks) => {
                wanted.charge(tasks.len(), tasks.iter().map(NamedTask::bytes).sum())?;
                for task in tasks {
                    sent.entry(home).or_default().entry((job, task.id.clone())).or_insert(task);
                }
            }
        }
    }
    let question = |(&home, tasks): (_, &BTreeMap<_, _>)| (home, WouldBeNew(tasks.keys().cloned().collect()));
    let questions: Vec<_> = sent.iter().map(question).collect();
    for ((home, states), tasks) in
        wanted.snapshot.ask_each(questions).await?.into_iter().zip(sent.into_values())
    {
        let new =
            |(((job, _), task), state): ((_, _), Option<_>)| Some(NewTask { home, job, state: state?, task });
        arriving.tasks.extend(tasks.into_iter().zip(states).filter_map(new));
    }
    Ok(arriving)
}

/// The state in which to show each of these tasks, unless it has a row: a task can be added twice.
#[derive(Serialize, Deserialize)]
pub struct WouldBeNew(Vec<(JobId, Name)>);

impl Question for WouldBeNew {
    const NAME: &str = "WouldBeNew";
    type Answer = Vec<Option<TaskState>>;

    fn answer(self, snapshot: &Database) -> Self::Answer {
        let state = |(job, id): (JobId, Name)| match snapshot.scheduler().readable_part(job) {
            Some(part) if part.find(&id).is_some() => None,
            Some(part) if part.stopped.is_some() => Some(TaskState::Cancelled),
            _ => Some(TaskState::Waiting),
        };
        self.0.into_iter().map(state).collect()
    }
}
