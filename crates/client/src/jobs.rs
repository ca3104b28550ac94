//! Watching and steering jobs that have been submitted.

use crate::{Client, Error, Result};
use futures::future::{ready, try_join_all};
use futures::stream::{self, Stream, StreamExt, TryStreamExt};
use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::jobs::{
    AwaitRound, GetJob, Job, JobMisuse, JobRefusal, JobState, ListJobs, RemoveJob, RetryJob, StopJob,
};
use tablestack_protocol::limits::TICK;
use tablestack_protocol::roles::Right;
use tablestack_protocol::tasks::{
    CancelTask, ExplainTask, Explanation, ListTasks, Obstacle, TaskFilter, TaskPage, TaskReport, TaskState,
};
use tablestack_protocol::workforce::{ListDemanding, ListWorkers, Sighting, Workforce};
use tablestack_protocol::{JobId, Name, PartitionId, TaskRef, refusals};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

/// The name that stands for the caller's newest job, unless a job is really called that.
pub const LAST: &str = "last";
/// How often [`Jobs::wait`] reports progress.
const PROGRESS_EVERY: Duration = Duration::from_millis(200);
const LOOKS_FOR_WORKERS: u32 = 20;
/// How often the wait for a job that was stopped asks whether its partitions are there.
const OUTAGE_CHECK_EVERY: Duration = Duration::from_secs(1);
/// How long a job's partitions have to show that they are up, when the map partition is not.
const SIGN_OF_LIFE: Duration = Duration::from_secs(2);
/// How long [`Jobs::cancel_task`] waits. A dead worker's lease ends sooner.
const STOP_PATIENCE: Duration = Duration::from_secs(30);
const STOP_CHECK_EVERY: Duration = Duration::from_millis(50);
/// The most blocking tasks that an explanation names.
const BLOCKERS_NAMED: usize = 20;

#[derive(Clone, Copy)]
pub struct Jobs<'a>(pub(crate) &'a Client);

refusals! {
    /// A name that the caller gave, and that no partition knows.
    pub enum NotFound as Declined {
        #[error("there is no job named {0}; see `tablestack job list`")]
        Job(Name),
        #[error("job {job} has no task {task}")]
        Task { job: Name, task: Name },
        #[error("`last` is your own newest job, and you have none; see `tablestack job list`")]
        OwnJob,
        #[error("several people submit jobs with this credential, so `last` could be a colleague's; give the job's name")]
        WhoseLast,
    }
}

/// Where a task is, and what it waits for.
#[derive(Clone, Debug)]
pub struct Explained {
    pub partition: PartitionId,
    pub explanation: Explanation,
    /// Some of the unfinished tasks that it comes after or gets mail from.
    pub blocked_by: Vec<TaskReport>,
}

impl Client {
    pub fn jobs(&self) -> Jobs<'_> {
        Jobs(self)
    }
}

impl<'a> Jobs<'a> {
    pub async fn get(self, name: &str) -> Result<Job> {
        let found = match self.0.read(PartitionId::MAP, GetJob { name: name.into(), settled: false }).await {
            Err(error) if error.is(JobRefusal::NoSuchJob) && name == LAST => Some(self.last().await?),
            Err(error) if error.is(JobRefusal::NoSuchJob) => None,
            Ok(job) if name == LAST && !self.0.caller.may_mean(&job) => Some(self.last().await?),
            found => Some(found?),
        };
        found.ok_or_else(|| Error::refused(NotFound::Job(name.into())))
    }

    /// No new job may be named [`LAST`]. The caller's own job of that name, from an earlier release, can be resumed.
    pub(crate) async fn require_usable_name(self, name: &str) -> Result<()> {
        let is_usable = name != LAST || self.get(name).await.is_ok_and(|job| job.name == LAST);
        if is_usable { Ok(()) } else { Err(Error::refused(JobMisuse::NamedLast)) }
    }

    /// Whether the cluster would let this client close or cancel the job.
    pub fn may_steer(self, job: &Job) -> bool {
        let credential = self.0.caller.credential;
        credential.is_none_or(|it| it.role.may(Right::Submit)) && job.owner.admit(credential).is_ok()
    }

    async fn last(self) -> Result<Job> {
        let (caller, mut jobs) = (&self.0.caller, self.list().await?);
        jobs.retain(|job| caller.may_mean(job));
        let users = BTreeSet::from_iter(jobs.iter().flat_map(|job| &job.submitted_by));
        if caller.user.is_none() && users.len() > 1 {
            return Err(Error::refused(NotFound::WhoseLast));
        }
        jobs.pop().ok_or_else(|| Error::refused(NotFound::OwnJob))
    }

    /// All jobs, oldest first.
    pub async fn list(self) -> Result<Vec<Job>> {
        let mut jobs: Vec<Job> = Vec::new();
        loop {
            let page =
                self.0.read(PartitionId::MAP, ListJobs { after: jobs.last().map(|job| job.id) }).await?;
            if page.is_empty() {
                return Ok(jobs);
            }
            jobs.extend(page);
        }
    }

    /// Waits until the job has settled, however long it runs, and shows it to `progress` meanwhile. A job that is
    /// cancelled or invalid settles when all its partitions have heard, so then the outage of one is an error. While
    /// the job runs, only an outage of the map partition and all the job's own is one.
    pub async fn wait(self, job: &Job, mut progress: impl FnMut(&Job)) -> Result<Job> {
        let mut state = job.state;
        loop {
            let watch = |found: &Job| {
                state = found.state;
                progress(found);
            };
            match self.wait_while_in_touch(job, watch).await {
                Err(error) if state == JobState::Running && self.outlasts(job, &error).await => {}
                settled => return settled,
            }
        }
    }

    /// Whether `error` is an outage of the map partition, during which some partition of the job goes on.
    pub(crate) async fn outlasts(self, job: &Job, error: &Error) -> bool {
        let (Error::Unavailable { partition: PartitionId::MAP, cause }
        | Error::OutcomeUnknown { partition: PartitionId::MAP, cause }) = error
        else {
            return false;
        };
        let goes_on = self.is_any_partition_up(job).await;
        if goes_on {
            tracing::warn!("waiting for partition 0 ({cause}); job {} goes on without it", job.name);
        }
        goes_on
    }

    /// Asks again after an outage of any partition, for as long as one of the job's partitions answers.
    pub(crate) async fn outlasting<T, F>(self, job: &Job, ask: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        loop {
            match ask().await {
                Err(error) if error.is_unavailable() && self.is_any_partition_up(job).await => {}
                answer => return answer,
            }
            sleep(PROGRESS_EVERY).await;
        }
    }

    async fn is_any_partition_up(self, job: &Job) -> bool {
        let ask = |&partition| self.0.read(partition, AwaitRound { job: job.id, round: 0 });
        let answers: stream::FuturesUnordered<_> = job.partitions.iter().map(ask).collect();
        let is_any_up = answers.any(|answer| ready(answer.is_ok()));
        timeout(SIGN_OF_LIFE.min(self.0.timeout()), is_any_up).await == Ok(true)
    }

    async fn wait_while_in_touch(self, job: &Job, mut progress: impl FnMut(&Job)) -> Result<Job> {
        let stopped = Notify::new();
        let watch = |found: &Job| {
            if found.state != JobState::Running {
                stopped.notify_one();
            }
            progress(found);
        };
        let outage = async {
            stopped.notified().await;
            self.await_outage(job).await
        };
        tokio::select! {
            biased;
            settled = self.await_settling(job, watch) => settled,
            outage = outage => Err(outage),
        }
    }

    async fn await_settling(self, job: &Job, mut progress: impl FnMut(&Job)) -> Result<Job> {
        let get = |settled| GetJob { name: job.name.clone(), settled };
        let same_job = |found: Result<Job>| match found {
            Ok(found) if found.id == job.id => Ok(found),
            Err(error) if !error.is(JobRefusal::NoSuchJob) => Err(error),
            _ => Err(Error::refused(NotFound::Job(job.name.clone()))),
        };
        let mut settled = pin!(self.0.wait_for(PartitionId::MAP, get(true)));
        loop {
            if let Ok(found) = timeout(PROGRESS_EVERY, &mut settled).await {
                return same_job(found);
            }
            match same_job(self.0.read(PartitionId::MAP, get(false)).await)? {
                found if found.settled => return Ok(found),
                found => progress(&found),
            }
        }
    }

    /// Starts nothing more, and stops what runs. The job settles a moment later.
    pub async fn cancel(self, job: JobId) -> Result<()> {
        self.0.call(PartitionId::MAP, StopJob { job, flaw: None }).await
    }

    /// Cancels a job, and returns it once it has settled: until then, partitions that have not heard go on with
    /// its tasks. If one cannot be reached, the error is [`Halfway`](Error::Halfway): the job is cancelled all the same.
    pub async fn cancel_and_wait(self, job: &Job) -> Result<Job> {
        self.cancel(job.id).await?;
        self.wait_while_in_touch(job, |_| {}).await.map_err(|error| Error::Halfway(error.into()))
    }

    /// Returns when one of the job's partitions has not answered for the client's timeout.
    async fn await_outage(self, job: &Job) -> Error {
        let ask = |&partition| self.0.wait_for(partition, AwaitRound { job: job.id, round: 0 });
        loop {
            sleep(OUTAGE_CHECK_EVERY).await;
            if let Err(error) = try_join_all(job.partitions.iter().map(ask)).await {
                return error;
            }
        }
    }

    /// Runs again what is not done in a failed or cancelled job. It returns when all the job's partitions have heard, so that
    /// no later read is given an ending from before. If one cannot be reached, the error is
    /// [`Halfway`](Error::Halfway): the job runs again all the same.
    pub async fn retry(self, job: &Job) -> Result<()> {
        let round = self.0.call(PartitionId::MAP, RetryJob { job: job.id }).await?;
        let hear = |&partition| self.0.wait_for(partition, AwaitRound { job: job.id, round });
        let heard = try_join_all(job.partitions.iter().map(hear)).await;
        heard.map(drop).map_err(|error| Error::Halfway(error.into()))
    }

    /// Frees the rows of a job that has ended. Its files stay.
    pub async fn remove(self, job: JobId) -> Result<()> {
        self.0.call(PartitionId::MAP, RemoveJob { job }).await
    }

    /// The job's tasks on one partition, a page at a time.
    pub fn pages(
        self,
        job: JobId,
        partition: PartitionId,
        filter: TaskFilter,
    ) -> impl Stream<Item = Result<TaskPage>> + 'a {
        stream::try_unfold(Some(0), move |from| async move {
            let Some(from) = from else { return Ok(None) };
            let page = self.0.read(partition, ListTasks { job, from, filter }).await?;
            let next = page.next;
            Ok(Some((page, next)))
        })
    }

    /// Up to `limit` of the job's tasks that pass the filter, from all its partitions.
    pub async fn find(self, job: &Job, filter: TaskFilter, limit: usize) -> Result<Vec<TaskReport>> {
        let on_partition = |&partition| {
            let pages = self.pages(job.id, partition, filter);
            let tasks = pages.map_ok(|page| stream::iter(page.tasks).map(Ok::<_, Error>)).try_flatten();
            tasks.take(limit).try_collect::<Vec<_>>()
        };
        let found = try_join_all(job.partitions.iter().map(on_partition)).await?;
        Ok(found.into_iter().flatten().take(limit).collect())
    }

    /// The kinds of workers that the cluster has. This needs every work partition.
    pub async fn workforce(self) -> Result<Workforce> {
        let work: Vec<_> = self.0.map().of_kind(PartitionKind::Work).collect();
        Ok(Workforce::of(self.sightings(&work).await?))
    }

    pub(crate) async fn sightings(self, partitions: &[PartitionId]) -> Result<Vec<Sighting>> {
        Ok(try_join_all(partitions.iter().map(|&at| self.0.read(at, ListWorkers))).await?.concat())
    }

    /// Likewise, but workers that have just been started get a moment to come, unless those that are there `suffice`.
    pub async fn await_workforce(self, suffice: impl Fn(&Workforce) -> bool) -> Result<Workforce> {
        for _ in 0..LOOKS_FOR_WORKERS {
            match self.workforce().await? {
                workforce if suffice(&workforce) => return Ok(workforce),
                _ => sleep(TICK).await,
            }
        }
        self.workforce().await
    }

    /// Names a ready task of the job that no worker could run, and says why.
    pub async fn misfit(self, job: &Job) -> Result<Option<(Name, String)>> {
        let ask = |&partition| self.0.read(partition, ListDemanding { job: job.id });
        let tasks = try_join_all(job.partitions.iter().map(ask)).await?.concat();
        if tasks.is_empty() {
            return Ok(None);
        }
        let workforce = self.workforce().await?;
        Ok(tasks.into_iter().find_map(|task| Some((task.id, workforce.misfit(task.slots, &task.needs)?))))
    }

    pub async fn explain(self, job: &Job, task: &str) -> Result<Explained> {
        let (partition, mut explanation) = self.locate(job, task).await?;
        if let Some(obstacle @ Obstacle::Workers) = &mut explanation.obstacle {
            *obstacle = self.workforce().await?.obstacle(explanation.task.slots, &explanation.needs);
        }
        let mut blocked_by = Vec::new();
        if let Some(Obstacle::Prerequisites { .. }) = explanation.obstacle {
            let blocked = TaskRef { partition, number: explanation.task.number };
            blocked_by = self.find(job, TaskFilter::Blocking(blocked), BLOCKERS_NAMED).await?;
        }
        Ok(Explained { partition, explanation, blocked_by })
    }

    /// Cancels one task, and waits a while for it to stop. Returns its state: `Cancelled`; or another
    /// [final](TaskState::is_final) one if it had ended before; or else that of a task that has yet to stop.
    /// After [`Halfway`](Error::Halfway), the task is cancelled all the same.
    pub async fn cancel_task(self, job: &Job, task: &str) -> Result<TaskState> {
        let (partition, explanation) = self.locate(job, task).await?;
        let deadline = Instant::now() + STOP_PATIENCE;
        let cancel = || self.0.call(partition, CancelTask { job: job.id, task: explanation.task.number });
        let mut state = cancel().await?;
        while !state.is_final() && Instant::now() < deadline {
            sleep(STOP_CHECK_EVERY).await;
            state = cancel().await.map_err(|error| Error::Halfway(error.into()))?;
        }
        Ok(state)
    }

    /// Asks every partition, since only the submitter knew where it placed the task. One that is down
    /// matters only if no other has it.
    pub(crate) async fn locate(self, job: &Job, task: &str) -> Result<(PartitionId, Explanation)> {
        let ask = |&partition| async move {
            (partition, self.0.read(partition, ExplainTask { job: job.id, id: task.into() }).await)
        };
        let mut answers: stream::FuturesUnordered<_> = job.partitions.iter().map(ask).collect();
        let mut failure = Error::refused(NotFound::Task { job: job.name.clone(), task: task.into() });
        while let Some((partition, answer)) = answers.next().await {
            match answer {
                Ok(Some(explanation)) => return Ok((partition, explanation)),
                Ok(None) => {}
                Err(error) if error.is(JobRefusal::NoSuchJob) => {}
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }
}
