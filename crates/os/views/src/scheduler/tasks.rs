//! Tasks, and the indexes by which a query can skip most of them.

use super::ids::{self, Known};
use super::workforce;
use crate::services::Services;
use crate::{arriving, jobs};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::iter::empty;
use std::sync::LazyLock;
use tablestack_engine::Database;
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::tasks::{Obstacle, TaskState};
use tablestack_protocol::workforce::Workforce;
use tablestack_protocol::{JobId, Name, PartitionId, TaskNumber, Time};
use tablestack_scheduler::{Part, Session, Task};
use tablestack_sql::view::{Keys, Piece, Size, Source, Wanted, pieces};
use tablestack_sql::{Question, Result, view};
use tablestack_tables::Portion;

view! {
    /// One row for each task that has been saved. A filter on `job` and `id` reads only that row, and one
    /// on `job` or `partition_id` only theirs. One on `worker` reads only the tasks that it has been given, and
    /// `state = 'running'` or `'reserved'` only those that have a lease.
    TASKS = "tasks", scanned(plan, rows, is_long) |row: Row| {
        /// Its job's name.
        job: Text = row.of.name,
        /// Its name within the job.
        id: Text = &row.task.id,
        /// Where its row is.
        partition_id: Integer = row.of.snapshot.here().0,
        /// `waiting`, `ready`, `reserved`, `running`, `done`, `failed`, `skipped` or `cancelled`.
        state: Text = row.of.part.state_of(row.task).as_str(),
        /// The slots that it occupies while it runs.
        slots: Integer = row.task.slots,
        /// A higher priority goes first.
        priority: Integer = row.task.priority(),
        /// How often it is run again if it fails.
        retries: Integer = row.task.retries(),
        /// A program's arguments, as a shell would take them, cut off at 4,096 bytes. It is null for other tasks.
        command: Text = row.of.part.command(row.number.unwrap_or_default(), row.task)?,
        /// How often it has been started.
        attempts: Integer = row.task.attempts,
        /// The worker of its last lease.
        worker: Text = &set(row.task.leased_at).and(row.of.part.workers.get(&row.task.worker))?.name,
        /// When its last prerequisite was recorded.
        ready_at: Timestamp = row.ready_at()?,
        /// When it was last given to a worker.
        leased_at: Timestamp = set(row.task.leased_at)?,
        /// When its work began there, as the worker reports with the outcome. Until then, when it got its slots.
        started_at: Timestamp = row.task.started_at()?,
        /// When that work ended, and left its slots.
        ended_at: Timestamp = row.task.ended_at()?,
        /// When its result or its failure was recorded.
        finished_at: Timestamp = set(row.task.finished_at)?,
        /// From `ready_at` to `started_at`.
        wait_ms: Real = milliseconds(row.ready_at()?, row.task.started_at()?)?,
        /// From `started_at` to `finished_at`.
        run_ms: Real = milliseconds(row.task.started_at()?, set(row.task.finished_at)?)?,
        /// In hex.
        result: Text = row.result()?.to_hex(),
        /// Why its last attempt failed, or why it was skipped.
        error: Text = row.task.pending()?.history.as_ref()?.error.as_ref()?,
        /// What keeps it from starting: `tasks`, `messages`, `slots`, `a wider worker`, `a worker that fits` its memory,
        /// resources and labels, `another worker` than
        /// those on which it has failed, `a sound worker` if all are set aside, `names` that
        /// another partition holds, `congestion` on the way to a partition that it sends to, `room` on stores
        /// that are full, `its turn on a file` that it has lost a race for, `its probation` after five deaths of its worker,
        /// `an input` whose bytes are on a partition or a store that is down, or `its partition` while a new task of a growing job is on its way there.
        /// A paused job's task waits for `a resume`, a held one for `a release`, and one may wait under `its team's ceiling`.
        waits_for: Text = row.waits_for()?,
        /// How many of the tasks that it comes after are not yet known to be done.
        missing_tasks: Integer = row.task.pending().map(|task| task.spec.after.saturating_sub(task.satisfied))?,
        /// How many of its messages have not arrived.
        missing_messages: Integer = row.task.pending().map(|task| task.spec.messages.saturating_sub(task.arrived))?,
        /// The memory, resources and labels that it needs. It is null once the task is done.
        needs: Text = Some(row.task.needs()).filter(|needs| !needs.is_empty())?.to_string(),
        /// Its id with `#` for each run of digits, UUID or long hash, so that the tasks of one step of a pipeline can be grouped.
        step: Text = step_of(&row.task.id),
    }
}

/// Stands in for the part of a task that is on its way, since the partition may not have heard of its job.
static NO_PART: LazyLock<Part> = LazyLock::new(Part::default);

/// What a partition is given to show its tasks.
#[derive(Default, Serialize, Deserialize)]
struct Given {
    known: Known,
    /// The tasks that are on their way to it.
    arriving: Vec<(JobId, Task)>,
    workforce: Workforce,
}

#[derive(Clone, Copy)]
struct Owner<'a> {
    snapshot: &'a Database,
    job: JobId,
    name: &'a Name,
    part: &'a Part,
}

struct Row<'a> {
    of: Owner<'a>,
    /// A task that is on its way has none yet.
    number: Option<TaskNumber>,
    task: &'a Task,
    workforce: &'a Workforce,
}

impl Row<'_> {
    fn ready_at(&self) -> Option<Time> {
        set(self.task.ready_at)
            .filter(|_| !matches!(self.task.state, TaskState::Waiting | TaskState::Skipped))
    }

    fn result(&self) -> Option<blake3::Hash> {
        self.task.result().map(Into::into)
    }

    fn waits_for(&self) -> Option<&'static str> {
        let Some(number) = self.task.pending().map(|_| self.number)? else {
            return (self.task.state == TaskState::Waiting).then_some("its partition");
        };
        Some(match self.of.snapshot.scheduler().reason_to_wait(self.of.snapshot, self.of.job, number)? {
            Obstacle::Workers => describe(&self.workforce.obstacle(self.task.slots, self.task.needs())),
            obstacle => describe(&obstacle),
        })
    }
}

pub(crate) fn step_of(id: &str) -> String {
    let (mut step, mut rest) = (String::with_capacity(id.len()), id);
    while let Some(letter) = rest.chars().next() {
        let is_word_start = !id[..id.len() - rest.len()].ends_with(|it: char| it.is_alphanumeric());
        let serial =
            if is_word_start { hash_len(rest.as_bytes()) } else { 0 }.max(letter.is_ascii_digit().into());
        match serial {
            0 => step.push(letter),
            _ if step.ends_with('#') => {}
            _ => step.push('#'),
        }
        rest = &rest[serial.max(letter.len_utf8())..];
    }
    step
}

/// The length of the UUID, or of the 16 or more hexadecimal digits, with which the text begins. Otherwise it is 0.
fn hash_len(text: &[u8]) -> usize {
    let fits = |(at, byte): (usize, &u8)| {
        if [8, 13, 18, 23].contains(&at) { *byte == b'-' } else { byte.is_ascii_hexdigit() }
    };
    match text.iter().take_while(|byte| byte.is_ascii_hexdigit()).count() {
        8 if text.get(..36).is_some_and(|uuid| uuid.iter().enumerate().all(fits)) => 36,
        digits @ 16.. => digits,
        _ => 0,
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
        Obstacle::Slots | Obstacle::Workers => "slots",
        Obstacle::TooWide { .. } => "a wider worker",
        Obstacle::Unequipped(_) => "a worker that fits",
        Obstacle::AnotherWorker => "another worker",
        Obstacle::SoundWorker(_) => "a sound worker",
        Obstacle::Names => "names",
        Obstacle::Congestion => "congestion",
        Obstacle::Room => "room",
        Obstacle::Paused => "a resume",
        Obstacle::Held => "a release",
        Obstacle::Ceiling(_) => "its team's ceiling",
        Obstacle::FileTurn => "its turn on a file",
        Obstacle::Outage(_) | Obstacle::Stranded(_) | Obstacle::Holders => "an input",
        Obstacle::Probation => "its probation",
    }
}

async fn plan(wanted: &Wanted) -> Result<Vec<Piece<Given>>> {
    let jobs = jobs::wanted_jobs(wanted).await?;
    let (known, keys) = (Known::of(&jobs), &wanted.keys);
    let (mut partitions, size) = with_rows(wanted, &known).await?;
    let is_found = keys.text("job").is_some() && keys.text("id").is_some() && !partitions.is_empty();
    let wants_new =
        keys.text("worker").is_none() && matches!(keys.text("state"), None | Some("waiting" | "cancelled"));
    let mut arriving = BTreeMap::<_, Vec<_>>::new();
    for new in arriving::of(wanted, jobs.iter().filter(|_| wants_new && !is_found)).await?.tasks {
        if keys.allow_partition(new.home) && keys.text("id").is_none_or(|id| new.task.id == id) {
            arriving.entry(new.home).or_default().push((new.job, Task::arriving(new.task, new.state)));
        }
    }
    let workforce = match wants_leased(keys) {
        true => Workforce::default(),
        false => workforce::if_needed(wanted, &known, &partitions).await?,
    };

    let given = |arriving| Given { known: known.clone(), arriving, workforce: workforce.clone() };
    partitions.retain(|partition| !arriving.contains_key(partition));
    let with_arriving = arriving.into_iter().flat_map(|(home, tasks)| pieces([home], given(tasks), size));
    Ok(with_arriving.chain(pieces(partitions, given(Vec::new()), size)).collect())
}

/// The partitions that may have rows of the wanted tasks.
pub(super) async fn with_rows(wanted: &Wanted, known: &Known) -> Result<(Vec<PartitionId>, Size)> {
    Ok(match (wanted.keys.text("job"), wanted.keys.text("id")) {
        _ if known.jobs.is_empty() => (Vec::new(), Size::Few),
        (Some(_), Some(id)) => {
            (Vec::from_iter(ids::find(wanted, known, id).await?.map(|(_, task)| task.partition)), Size::Few)
        }
        (None, Some(_)) => (wanted.partitions(&[PartitionKind::Work]).await?, Size::Few),
        (_, None) => {
            let partitions = wanted.partitions(&[PartitionKind::Work]).await?;
            let Some(worker) = wanted.keys.text("worker") else { return Ok((partitions, Size::Many)) };
            let question = HasRun(worker.into(), known.jobs.keys().copied().collect());
            let questions: Vec<_> =
                partitions.into_iter().map(|partition| (partition, question.clone())).collect();
            let answers = wanted.snapshot.ask_each(questions).await?;
            (
                answers.into_iter().filter_map(|(partition, has)| has.then_some(partition)).collect(),
                Size::Some,
            )
        }
    })
}

/// Whether there is no index for what is wanted.
fn is_long(source: &Source<Given>) -> bool {
    let keys = &source.keys;
    keys.text("id").is_none() && keys.text("worker").is_none() && !wants_leased(keys)
}

fn wants_leased(keys: &Keys) -> bool {
    matches!(keys.text("state"), Some("running" | "reserved"))
}

fn rows(Source { snapshot, keys, given, portion, .. }: &Source<Given>) -> impl Iterator<Item = Row<'_>> {
    let state = keys.text("state");
    let Given { known, arriving, workforce } = given;
    let arriving = arriving[portion.of(arriving.len())].iter().filter_map(move |(job, task)| {
        let of = Owner { snapshot, job: *job, name: known.jobs.get(job)?, part: &NO_PART };
        state.is_none_or(|state| task.state.as_str() == state).then_some(Row {
            of,
            number: None,
            task,
            workforce,
        })
    });
    // A folded part has no leases, so the operator's query unfolds none.
    let parts = known.parts(snapshot, *portion);
    let parts = parts.filter(move |(_, _, part, _)| !wants_leased(keys) || part.open().is_some());
    arriving.chain(parts.flat_map(move |(job, name, part, portion)| {
        let of = Owner { snapshot, job, name, part };
        let is_wanted = move |task: &Task| {
            task.is_defined() && state.is_none_or(|state| part.state_of(task).as_str() == state)
        };
        let tasks = candidates(of, keys, portion);
        tasks.filter(move |(_, task)| is_wanted(task)).map(move |(number, task)| Row {
            of,
            number: Some(number),
            task,
            workforce,
        })
    }))
}

/// The rows to read. They include all that match these keys, and as few others as can be ruled out cheaply.
fn candidates<'a>(
    Owner { snapshot, job, part, .. }: Owner<'a>,
    keys: &'a Keys,
    portion: Portion,
) -> Box<dyn Iterator<Item = (TaskNumber, &'a Task)> + Send + 'a> {
    let leased = move |session: &'a Session| {
        let leases = session.leases.iter().filter(move |lease| lease.job == job);
        leases.filter_map(|lease| Some((lease.task, part.tasks.get(lease.task)?)))
    };
    let workers = keys.text("worker").map(|name| part.workers.named(name));
    match (keys.text("id"), keys.text("state"), workers) {
        (Some(id), ..) => Box::new(part.find(id).into_iter()),
        (_, Some(state), _) if state != "done" && part.progress.done == part.progress.tasks => {
            Box::new(empty())
        }
        (_, Some("failed"), _) if part.progress.failed == 0 => Box::new(empty()),
        (_, Some("running" | "reserved"), Some(workers)) => {
            Box::new(workers.flat_map(|worker| snapshot.scheduler().sessions_of(worker)).flat_map(leased))
        }
        (_, Some("running" | "reserved"), None) => {
            Box::new(snapshot.scheduler().sessions.iter().flat_map(move |(_, session)| leased(session)))
        }
        (.., Some(workers)) => Box::new(workers.flat_map(|worker| {
            // Or a task that passed between two workers of one name would be found under both.
            part.given_to(worker).filter(move |(_, task)| task.worker == worker)
        })),
        (.., None) => Box::new(part.tasks.iter_portion(portion)),
    }
}

/// Whether a worker has been given any task of these jobs.
#[derive(Clone, Serialize, Deserialize)]
pub struct HasRun(Name, Vec<JobId>);

impl Question for HasRun {
    const NAME: &str = "HasRun";
    type Answer = bool;

    fn answer(self, snapshot: &Database) -> bool {
        let mut parts = self.1.iter().filter_map(|job| snapshot.scheduler().parts.get(job));
        parts.any(|part| part.workers.named(&self.0).next().is_some())
    }
}

#[cfg(test)]
mod tests;
