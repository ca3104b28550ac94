//! Reading jobs, from one snapshot of the views `jobs` and `tasks`.

use crate::cluster::{Cluster, PATIENCE, user};
use crate::record::{JobId, MAX_ARRAY_SIZE, Record};
use crate::status::{State, Status};
use crate::units::{self, Moment};
use anyhow::{Result, bail};
use std::collections::{HashMap, HashSet};
use std::str::FromStr;
use std::time::{Duration, Instant};
use tablestack_sql_client::{Client, Error};
use tokio::time::{sleep, timeout};

/// Begins the name of each user's queue.
pub const QUEUE_PREFIX: &str = "slurm.";
/// For so many seconds after its end, `squeue` and `scontrol` can still show a job.
pub const MIN_JOB_AGE: Moment = 300;
/// A store that is paused never answers. So each try has a limit, which doubles from the first of these to the second.
const TRY_LIMITS: (Duration, Duration) = (Duration::from_secs(10), Duration::from_secs(160));
/// After an array's number, this names the task that its `sbatch` saves last.
pub const GATE: &str = ".saved";
const NOT_FULLY_SUBMITTED: &str = "NotFullySubmitted";
/// The SQL state of a store that has no session free.
const CROWDED: &str = "53300";

#[derive(Clone, Debug)]
pub struct Job {
    pub queue: String,
    pub record: Record,
    /// The record's user, with the job's credential if that name may be somebody else's.
    pub shown_user: String,
    pub status: Status,
    /// Why it waits, or why it failed.
    pub reason: String,
    /// Whether it is pending at a worker, which may start it without asking.
    pub is_reserved: bool,
    pub node: String,
    pub attempts: u32,
    pub started: Option<Moment>,
    pub ended: Option<Moment>,
    pub cpu_ms: Option<u64>,
    pub peak_bytes: Option<u64>,
}

impl Job {
    pub fn elapsed(&self) -> u64 {
        self.started.map_or(0, |started| (self.ended.unwrap_or_else(units::now) - started).max(0) as u64)
    }
}

/// Which jobs are wanted. An empty list allows all.
#[derive(Clone, Debug, Default)]
pub struct Filter {
    pub ids: Vec<JobId>,
    pub lowest_number: u64,
    pub users: Vec<String>,
    pub names: Vec<String>,
    pub partitions: Vec<String>,
    pub accounts: Vec<String>,
    pub states: Option<Vec<State>>,
    /// Leaves out the jobs that ended before this.
    pub since: Option<Moment>,
    pub submitted_by: Option<Moment>,
    /// Whether to read what the jobs have used, too.
    pub with_usage: bool,
}

impl Filter {
    pub fn admits(&self, job: &Job) -> bool {
        let (record, allows) = (&job.record, |list: &[String], it| list.is_empty() || list.contains(it));
        record.number >= self.lowest_number
            && allows(&self.users, &record.user)
            && allows(&self.names, &record.name)
            && (self.partitions.is_empty()
                || self.partitions.iter().any(|it| record.partition.split(',').any(|own| own == it)))
            && allows(&self.accounts, &record.account)
            && self.states.as_ref().is_none_or(|states| states.contains(&job.status.state))
            && self.since.zip(job.ended).is_none_or(|(since, ended)| ended >= since)
            && self.submitted_by.is_none_or(|latest| record.submitted <= latest)
            && (self.ids.is_empty() || self.ids.iter().any(|&id| record.answers_to(id)))
    }

    /// Lets the stores drop most of the rows that [`admits`](Filter::admits) would refuse.
    fn condition(&self) -> String {
        let mut all = vec!["command is not null".to_string()];
        if self.states.as_ref().is_some_and(|states| !states.iter().any(|state| state.has_ended())) {
            all.push("finished_at is null".into());
        }
        all.extend(
            self.since.map(|it| format!("(finished_at is null or finished_at >= to_timestamp({it}))")),
        );
        if let [name] = &self.names[..] {
            all.push(format!("strpos(command, '{}') > 0", Record::mark_of_name(name)));
        }
        let lowest = self.ids.iter().map(|id| id.0).min().unwrap_or(self.lowest_number);
        if lowest > 0 {
            // An element's own number may be far above its array's. A cast would fail on a stranger's task.
            let from = |text: &str, number: u64| {
                let digits = number.to_string().len();
                format!("(length({text}) > {digits} or length({text}) = {digits} and {text} >= '{number}')")
            };
            let array = from("split_part(id, '_', 1)", lowest.saturating_sub(MAX_ARRAY_SIZE.into()));
            all.push(format!("({} or strpos(id, '_') > 0 and {array})", from("id", lowest)));
        }
        all.join(" and ")
    }
}

type Row = Vec<Option<String>>;

/// Runs `work` in a session of SQL, and again in a new session if that store fails it.
pub async fn in_session<T>(
    cluster: &impl Cluster,
    work: impl AsyncFn(&mut Client) -> Result<T, Error>,
) -> Result<T> {
    let (access, began, mut limit) = (cluster.access()?, Instant::now(), TRY_LIMITS.0);
    let is_crowded = |error: &Error| matches!(error, Error::Statement { state, .. } if state == CROWDED);
    loop {
        let outcome = match Client::connect(&access, PATIENCE).await {
            Ok(mut session) => timeout(limit, work(&mut session)).await,
            Err(error) if is_crowded(&error) => Ok(Err(error)),
            Err(error) => return Err(error.into()),
        };
        match outcome {
            Ok(Err(error))
                if (error.invites_repeat() || is_crowded(&error)) && began.elapsed() < PATIENCE => {}
            Ok(outcome) => return Ok(outcome?),
            Err(_) if limit < TRY_LIMITS.1 => limit *= 2,
            Err(_) => bail!("no store has answered the query in {} s", limit.as_secs()),
        }
        sleep(Duration::from_millis(200)).await;
    }
}

/// The jobs that pass the filter, by their ids. The list is whole, or else an error: an engine takes a missing job for dead.
pub async fn list(cluster: &impl Cluster, filter: &Filter) -> Result<Vec<Job>> {
    let (credential, me) = (cluster.access()?.credential()?.to_string(), user());
    let mut jobs = in_session(cluster, async |session| {
        let columns = format!("job, owner, {}", seconds("finished_at"));
        let rows = session
            .rows(&format!("begin; select {columns} from jobs where starts_with(job, '{QUEUE_PREFIX}')"))
            .await?;
        let (own, others): (Vec<_>, Vec<_>) =
            rows.iter().filter_map(Queue::of_row).partition(|queue| queue.owner == credential);
        let mut jobs = read_queues(session, &others, filter).await?;
        mark_contested(&mut jobs, &own, &others);
        // Another submitter can write any record into a queue of his own, but it must not pass for one of the caller's.
        let could_pass = jobs.iter().filter(|job| !filter.ids.is_empty() || job.record.user == me);
        if let Some(lowest_number) = could_pass.map(|job| job.record.id.0.min(job.record.number)).min() {
            let known = read_queues(session, &own, &Filter { lowest_number, ..Filter::default() }).await?;
            let numbers = |job: &Job| [job.record.id.0, job.record.number];
            let taken: HashSet<_> = known.iter().flat_map(numbers).collect();
            jobs.retain(|job| !numbers(job).iter().any(|number| taken.contains(number)));
        }
        jobs.extend(read_queues(session, &own, filter).await?);
        Ok(jobs)
    })
    .await?;
    jobs.sort_by_key(|job| job.record.id);
    Ok(jobs)
}

/// Nothing proves a login name. So where two credentials have used one, the others' jobs say whose they are.
fn mark_contested(jobs: &mut [Job], own: &[Queue], others: &[Queue]) {
    let owners: HashMap<_, _> = others.iter().map(|queue| (&queue.name, &queue.owner)).collect();
    let mut is_contested = HashMap::new();
    for job in jobs {
        let (user, Some(&owner)) = (&job.record.user, owners.get(&job.queue)) else { continue };
        let has_rival = || own.iter().chain(others).any(|it| it.owner != *owner && it.is_of(user));
        if *is_contested.entry((user.clone(), owner)).or_insert_with(has_rival) {
            // The mark comes first, since a column may be cut short.
            job.shown_user = format!("?{user}@{owner}");
        }
    }
}

struct Queue {
    name: String,
    owner: String,
    ended: Option<Moment>,
}

impl Queue {
    /// A job is a queue only if its name has its owner's credential.
    fn of_row(row: &Row) -> Option<Queue> {
        let queue = Queue { name: text(row, 0), owner: text(row, 1), ended: number(row, 2) };
        let mut parts = queue.name.rsplit('.');
        (parts.nth(1)? == queue.owner).then_some(queue)
    }

    fn is_of(&self, user: &str) -> bool {
        let rest = self.name.strip_prefix(&queue_prefix(user));
        rest.is_some_and(|rest| rest.split_once('.').is_some_and(|(owner, _)| owner == self.owner))
    }
}

async fn read_queues(session: &mut Client, queues: &[Queue], filter: &Filter) -> Result<Vec<Job>, Error> {
    let mut jobs = Vec::new();
    for queue in
        queues.iter().filter(|it| filter.users.is_empty() || filter.users.iter().any(|user| it.is_of(user)))
    {
        // Only an equality on `job` keeps a query away from the tasks of all other jobs.
        let of_queue = format!("job = '{}'", queue.name.replace('\'', "''"));
        let columns = format!(
            "command, state, error, worker, attempts, {}, {}, waits_for",
            seconds("started_at"),
            seconds("finished_at")
        );
        let rows = session
            .rows(&format!("select {columns} from tasks where {of_queue} and {}", filter.condition()))
            .await?;
        let found = rows.iter().filter_map(|row| read(queue, row));
        let mut found = Vec::from_iter(found.filter(|job| filter.admits(job)));
        let is_doubtful = |job: &Job| job.reason == NOT_FULLY_SUBMITTED;
        if found.iter().any(is_doubtful) {
            let gates = format!("select id from tasks where {of_queue} and strpos(id, '{GATE}') > 0");
            let gates: HashSet<_> = session.rows(&gates).await?.iter().map(|row| text(row, 0)).collect();
            // A whole array's gate waits for a slot, like any task.
            let is_whole = |job: &Job| gates.contains(&format!("{}{GATE}", job.record.id.0));
            for job in found.iter_mut().filter(|job| is_doubtful(job) && is_whole(job)) {
                job.reason = "Resources".into();
            }
        }
        if filter.with_usage && !found.is_empty() {
            let usage = "task, sum(cpu_ms)::bigint, max(peak_memory_bytes)";
            let rows =
                session.rows(&format!("select {usage} from attempts where {of_queue} group by 1")).await?;
            let rows: HashMap<_, _> = rows.iter().map(|row| (text(row, 0), row)).collect();
            for job in &mut found {
                let Some(row) = rows.get(&job.record.id.to_string()) else { continue };
                (job.cpu_ms, job.peak_bytes) = (number(row, 1), number(row, 2));
            }
        }
        jobs.extend(found);
    }
    Ok(jobs)
}

/// Begins the names of one user's queues.
pub fn queue_prefix(user: &str) -> String {
    format!("{QUEUE_PREFIX}{}.", &user[..user.floor_char_boundary(100)])
}

fn seconds(column: &str) -> String {
    format!("floor(date_part('epoch', {column}))::bigint")
}

pub fn text(row: &Row, column: usize) -> String {
    row.get(column).cloned().flatten().unwrap_or_default()
}

pub fn number<T: FromStr>(row: &Row, column: usize) -> Option<T> {
    row.get(column)?.as_ref()?.parse().ok()
}

fn read(queue: &Queue, row: &Row) -> Option<Job> {
    let (record, state, error) = (Record::of_command(&text(row, 0))?, text(row, 1), text(row, 2));
    let status = Status::of_task(&state, &error);
    let reason = match (&*state, status.state) {
        ("waiting", _) if text(row, 7) == "a release" => "JobHeldUser",
        (_, _) if text(row, 7) == "a resume" => "JobHeldAdmin",
        (_, _) if text(row, 7) == "its team's ceiling" => "AssocGrpCpuLimit",
        ("waiting", _) if !record.dependency.is_empty() => "Dependency",
        ("waiting", _) if record.at_a_time > 0 => "JobArrayTaskLimit",
        // An array's elements wait for the end of their `sbatch`.
        ("waiting", _) if record.id.1.is_some() => NOT_FULLY_SUBMITTED,
        ("skipped", _) if error.starts_with("it needs task") => "DependencyNeverSatisfied",
        (_, State::Pending) => "Resources",
        (_, State::Timeout) => "TimeLimit",
        (_, State::OutOfMemory) => "OutOfMemory",
        (_, State::NodeFail) => "NodeDown",
        (_, State::Failed) => Status::explain(&error),
        _ => "None",
    };
    let started = number(row, 5).filter(|_| status.state != State::Pending);
    let node = started.map_or(String::new(), |_| text(row, 3).split('/').next().unwrap_or_default().into());
    Some(Job {
        queue: queue.name.clone(),
        shown_user: record.user.clone(),
        reason: reason.into(),
        is_reserved: state == "reserved",
        node,
        attempts: number(row, 4)?,
        started,
        // The waiting tasks of a queue that was cancelled as a whole have no time of their own.
        ended: number(row, 6).or(queue.ended).filter(|_| status.state.has_ended()),
        cpu_ms: None,
        peak_bytes: None,
        record,
        status,
    })
}
