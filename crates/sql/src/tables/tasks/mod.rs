//! Tasks, and how one is found by its id.

use super::{Given, Piece, Size, Source, Wanted, jobs, pieces};
use crate::error::Result;
use crate::plan::Keys;
use crate::snapshot::Question;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::iter::empty;
use tablestack_kernel::Kernel;
use tablestack_kernel::scheduler::{Fate, Grant, Part, Task};
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::tasks::{Obstacle, TaskState};
use tablestack_protocol::{JobId, Name, PartitionId, TaskNumber, TaskRef, Time};

table! {
    /// One row for each task that has been saved. A filter on `job` and `id` reads only that row, and one
    /// on `job` or `partition_id` only theirs. One on `worker` reads only the tasks that it has been given, and
    /// `state = 'running'` only those that have a lease.
    TASKS = "tasks", scanned(plan, rows) |row: Row| {
        /// Its job's name.
        job: Text = row.of.name,
        /// Its name within the job.
        id: Text = &row.task.id,
        /// Where its row is.
        partition_id: Integer = row.of.image.partition().0,
        /// `waiting`, `ready`, `running`, `done`, `failed`, `skipped` or `cancelled`.
        state: Text = row.of.part.state_of(row.task).as_str(),
        /// The slots that it occupies while it runs.
        slots: Integer = row.task.slots,
        /// How often it has been started.
        attempts: Integer = row.task.attempts,
        /// The worker of its last lease.
        worker: Text = &set(row.task.started_at).and(row.of.part.workers.get(&row.task.worker))?.name,
        /// When its last prerequisite was recorded.
        ready_at: Timestamp = row.ready_at()?,
        /// When its last lease was granted.
        started_at: Timestamp = set(row.task.started_at)?,
        /// When its result or its failure was recorded.
        finished_at: Timestamp = set(row.task.finished_at)?,
        /// From `ready_at` to `started_at`.
        wait_ms: Real = milliseconds(row.ready_at()?, set(row.task.started_at)?)?,
        /// From `started_at` to `finished_at`.
        run_ms: Real = milliseconds(set(row.task.started_at)?, set(row.task.finished_at)?)?,
        /// In hex.
        result: Text = row.result()?.to_hex(),
        /// Why its last attempt failed, or why it was skipped.
        error: Text = row.task.pending()?.history.as_ref()?.error.as_ref()?,
        /// What keeps it from starting: `tasks`, `messages`, `slots`, `a wider worker`, `names` that
        /// another partition holds, or `congestion` on the way to a partition that it sends to.
        waits_for: Text = describe(&row.obstacle()?),
        /// How many of the tasks that it comes after are not yet known to be done.
        missing_tasks: Integer = row.task.pending().map(|task| task.spec.after.saturating_sub(task.satisfied))?,
        /// How many of its messages have not arrived.
        missing_messages: Integer = row.task.pending().map(|task| task.spec.messages.saturating_sub(task.arrived))?,
    }
}

#[derive(Clone, Copy)]
struct Owner<'a> {
    image: &'a Kernel,
    job: JobId,
    name: &'a Name,
    part: &'a Part,
}

struct Row<'a> {
    of: Owner<'a>,
    number: TaskNumber,
    task: &'a Task,
}

impl Row<'_> {
    fn ready_at(&self) -> Option<Time> {
        set(self.task.ready_at)
            .filter(|_| !matches!(self.task.state, TaskState::Waiting | TaskState::Skipped))
    }

    fn result(&self) -> Option<blake3::Hash> {
        if let Fate::Done(result) = self.task.fate { Some(result.into()) } else { None }
    }

    fn obstacle(&self) -> Option<Obstacle> {
        self.task.pending().and_then(|_| self.of.image.scheduler.obstacle(self.of.job, self.number))
    }
}

fn set(time: Time) -> Option<Time> {
    (time != Time::default()).then_some(time)
}

fn milliseconds(from: Time, to: Time) -> Option<f64> {
    Some(to.0.checked_sub(from.0)? as f64 / 1e3)
}

fn describe(obstacle: &Obstacle) -> &'static str {
    match obstacle {
        Obstacle::Prerequisites { tasks: 0, .. } => "messages",
        Obstacle::Prerequisites { .. } => "tasks",
        Obstacle::Slots => "slots",
        Obstacle::TooWide { .. } => "a wider worker",
        Obstacle::Names => "names",
        Obstacle::Congestion => "congestion",
    }
}

pub(super) async fn plan(wanted: &Wanted) -> Result<Vec<Piece>> {
    let given = jobs::given(wanted).await?;
    Ok(match (wanted.keys.text("job"), wanted.keys.text("id")) {
        _ if given.jobs.is_empty() => Vec::new(),
        (Some(_), Some(id)) => {
            pieces(find(wanted, &given, id).await?.map(|(_, task)| task.partition), given, Size::Few)
        }
        (None, Some(_)) => pieces(wanted.partitions(&[PartitionKind::Work]).await?, given, Size::Few),
        (_, None) => {
            let partitions = wanted.partitions(&[PartitionKind::Work]).await?;
            let Some(worker) = wanted.keys.text("worker") else {
                return Ok(pieces(partitions, given, Size::Many));
            };
            let question = HasRun(worker.into(), given.jobs.keys().copied().collect());
            let questions: Vec<_> =
                partitions.into_iter().map(|partition| (partition, question.clone())).collect();
            let answers = wanted.snapshot.ask_each(questions).await?;
            let served = answers.into_iter().filter_map(|(partition, has)| has.then_some(partition));
            pieces(served, given, Size::Some)
        }
    })
}

fn rows(Source { image, given }: &Source) -> impl Iterator<Item = Row<'_>> {
    let state = given.keys.text("state");
    given.parts(image).flat_map(move |(job, name, part)| {
        let of = Owner { image, job, name, part };
        let is_wanted = move |task: &Task| {
            task.is_defined() && state.is_none_or(|state| part.state_of(task).as_str() == state)
        };
        let tasks = candidates(of, &given.keys);
        tasks.filter(move |(_, task)| is_wanted(task)).map(move |(number, task)| Row { of, number, task })
    })
}

/// All the rows that are read: as few as can be found cheaply, among which are those with these keys.
fn candidates<'a>(
    Owner { image, job, part, .. }: Owner<'a>,
    keys: &'a Keys,
) -> Box<dyn Iterator<Item = (TaskNumber, &'a Task)> + Send + 'a> {
    let leased = move |grant: &'a Grant| {
        let leases = grant.leases.iter().filter(move |lease| lease.job == job);
        leases.filter_map(|lease| Some((lease.task, part.tasks.get(lease.task)?)))
    };
    let workers = keys.text("worker").map(|name| part.workers.named(name));
    match (keys.text("id"), keys.text("state"), workers) {
        (Some(id), ..) => Box::new(part.find(id).into_iter()),
        (_, Some(state), _) if state != "done" && part.progress.done == part.progress.tasks => {
            Box::new(empty())
        }
        (_, Some("failed"), _) if !part.may_have_failures() => Box::new(empty()),
        (_, Some("running"), Some(workers)) => {
            Box::new(workers.flat_map(|worker| image.scheduler.grants_of(worker)).flat_map(leased))
        }
        (_, Some("running"), None) => {
            Box::new(image.scheduler.grants.iter().flat_map(move |(_, grant)| leased(grant)))
        }
        (.., Some(workers)) => Box::new(workers.flat_map(|worker| {
            // Or a task that passed between two workers of one name would be found under both.
            part.given_to(worker).filter(move |(_, task)| task.worker == worker)
        })),
        (.., None) => Box::new(part.tasks.iter_from(0)),
    }
}

/// Where the one wanted job has a task of this id. Only its submitter knew, so all partitions are
/// asked. One that is down matters only if no other has the task.
pub async fn find(wanted: &Wanted, given: &Given, id: &str) -> Result<Option<(JobId, TaskRef)>> {
    let Some(&job) = given.jobs.keys().next() else { return Ok(None) };
    let ask = |partition| {
        let (snapshot, question) = (wanted.snapshot.clone(), FindTask(job, id.into()));
        // Those that lose the race finish on their own, so that their lines can be used again.
        tokio::spawn(async move {
            Ok(snapshot.ask(partition, question).await?.map(|number| TaskRef { partition, number }))
        })
    };
    let mut answers: FuturesUnordered<_> =
        wanted.snapshot.work_partitions().await?.into_iter().map(ask).collect();
    let mut outcome = Ok(None);
    while let Some(answer) = answers.next().await {
        match answer.unwrap_or_else(|_| Err(crate::error::Error::panicked())) {
            Ok(Some(task)) => return Ok(Some((job, task))),
            Ok(None) => {}
            Err(error) => outcome = Err(error),
        }
    }
    outcome
}

/// Looks up the tasks that each partition mentions, and gives it their ids.
pub async fn give_ids(
    wanted: &Wanted,
    mentions: Vec<(PartitionId, Vec<(JobId, TaskRef)>)>,
    givens: &mut BTreeMap<PartitionId, Given>,
) -> Result<()> {
    let mut questions: BTreeMap<PartitionId, IdsOf> = BTreeMap::new();
    for &(job, task) in mentions.iter().flat_map(|(_, tasks)| tasks) {
        questions.entry(task.partition).or_default().0.push((job, task));
    }
    wanted.charge(questions.values().map(|question| 2 * question.0.len()).sum(), 0)?;
    let ids: BTreeMap<_, _> =
        wanted.snapshot.ask_each(questions).await?.into_iter().flat_map(|(_, ids)| ids).collect();
    for (partition, tasks) in mentions {
        let known = tasks.into_iter().filter_map(|task| Some((task, ids.get(&task)?.clone())));
        givens.entry(partition).or_default().ids.extend(known);
    }
    Ok(())
}

#[derive(Serialize, Deserialize)]
pub struct FindTask(JobId, Name);

impl Question for FindTask {
    type Answer = Option<TaskNumber>;

    fn answer(self, image: &Kernel) -> Option<TaskNumber> {
        Some(image.scheduler.parts.get(&self.0)?.find(&self.1)?.0)
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct IdsOf(Vec<(JobId, TaskRef)>);

impl Question for IdsOf {
    type Answer = Vec<((JobId, TaskRef), Name)>;

    fn answer(self, image: &Kernel) -> Self::Answer {
        let id_of = |(job, task): (JobId, TaskRef)| {
            Some(((job, task), image.scheduler.task(job, task.number)?.id.clone()))
        };
        self.0.into_iter().filter_map(id_of).collect()
    }
}

/// Whether a worker has been given any task of these jobs.
#[derive(Clone, Serialize, Deserialize)]
pub struct HasRun(Name, Vec<JobId>);

impl Question for HasRun {
    type Answer = bool;

    fn answer(self, image: &Kernel) -> bool {
        let mut parts = self.1.iter().filter_map(|job| image.scheduler.parts.get(job));
        parts.any(|part| part.workers.named(&self.0).next().is_some())
    }
}

#[cfg(test)]
mod tests;
