//! Jobs. Their counts are taken from the work partitions, so they agree with `tasks`; the map
//! partition's own lag a little.

use crate::arriving;
use crate::services::Services;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tablestack_engine::Database;
use tablestack_protocol::jobs::{Job, JobState, Progress};
use tablestack_protocol::teams::Bar;
use tablestack_protocol::{JobId, Name, PartitionId};
use tablestack_sql::view::Wanted;
use tablestack_sql::{Question, Result, view};

view! {
    /// One row for each job that has not been removed.
    JOBS = "jobs", gathered(gather) |row: Row| {
        /// Its name.
        job: Text = &row.job.name,
        /// `running`, `done`, `failed`, `invalid` or `cancelled`.
        state: Text = row.job.state.to_string(),
        /// The tasks that have been saved so far.
        tasks: Integer = row.job.progress.tasks,
        /// Whether those are all: its submission has ended, and it cannot grow.
        sealed: Boolean = row.job.sealed.is_some(),
        /// The tasks that it will have in all. Until it is sealed, that is an estimate from the size of its
        /// file, and null without one.
        expected_tasks: Integer = row.job.expected_tasks()?,
        /// Tasks that have a lease.
        running: Integer = row.running,
        /// Tasks whose result is recorded.
        done: Integer = row.job.progress.done,
        /// Tasks whose last attempt failed.
        failed: Integer = row.job.progress.failed,
        /// Tasks that can never start, because another failed.
        skipped: Integer = row.job.progress.skipped,
        /// Messages that its tasks have sent.
        messages: Integer = row.job.progress.messages,
        /// Bytes that its tasks have written.
        file_bytes: Integer = row.job.progress.file_bytes,
        /// Bytes of the large files that its leases had among their reads. Input folders and outside inputs do not count.
        large_read_bytes: Integer = row.job.progress.large_read_bytes,
        /// Those of them that lay on the attempt's machine, or that another task there was reading.
        local_read_bytes: Integer = row.job.progress.local_read_bytes,
        /// When its submission began.
        submitted_at: Timestamp = row.job.submitted_at,
        /// When it ended.
        finished_at: Timestamp = row.job.finished_at?,
        /// Its digest in hex, once it is done.
        digest: Text = (row.job.state == JobState::Done).then(|| row.job.progress.digest.to_string())?,
        /// What makes it invalid.
        error: Text = row.job.flaw.as_ref()?,
        /// The id of the credential that submitted it. Only that credential or an admin's can change the job.
        owner: Text = row.job.owner.0?.to_string(),
        /// The login name of whoever submitted it.
        submitted_by: Text = row.job.submitted_by.as_ref()?,
        /// Whether it waits for the rest of its file, and its submitter has been silent for 15 s.
        submitter_lost: Boolean = row.job.submitter_lost,
        /// Tasks that `task cancel` has ended.
        cancelled: Integer = row.job.progress.cancelled,
        /// Its owner's team.
        team: Text = Some(&row.job.steering.team).filter(|team| !team.is_empty())?,
        /// Whether `job pause` keeps its tasks from starting.
        paused: Boolean = row.job.is_paused(),
        /// The priority that `job priority` has given it.
        priority: Integer = row.job.steering.priority?,
    }
}

/// The columns for which the work partitions are asked.
const FROM_PARTS: &[&str] = &[
    "tasks",
    "expected_tasks",
    "running",
    "done",
    "failed",
    "skipped",
    "cancelled",
    "messages",
    "file_bytes",
    "large_read_bytes",
    "local_read_bytes",
    "digest",
];

struct Row {
    job: Job,
    running: u64,
}

async fn gather(wanted: &Wanted) -> Result<Vec<Row>> {
    let mut jobs = named_jobs(wanted).await?;
    if let Some(viewer) = wanted.viewer().await? {
        jobs = jobs.into_iter().map(|job| job.shown_to(&viewer.party, viewer.teams())).collect();
    }
    if wanted.any_of(&["tasks", "expected_tasks"]) {
        for new in arriving::of(wanted, &jobs).await?.tasks {
            let position = jobs.binary_search_by_key(&new.job, |job| job.id);
            position.into_iter().for_each(|position| jobs[position].progress.tasks += 1);
        }
    }
    let mut rows: BTreeMap<_, _> = jobs.into_iter().map(|job| (job.id, Row { job, running: 0 })).collect();
    if wanted.any_of(FROM_PARTS) {
        let answers = wanted.snapshot.ask_work_partitions(ProgressOf(rows.keys().copied().collect())).await?;
        for (job, progress, leases) in answers.into_iter().flat_map(|(_, parts)| parts) {
            if let Some(row) = rows.get_mut(&job) {
                row.job.progress.add(&progress);
                row.running += u64::from(leases);
            }
        }
    }
    Ok(rows.into_values().collect())
}

/// The job that `job` must be, or else all jobs in the order of their numbers. They are without their progress.
async fn named_jobs(wanted: &Wanted) -> Result<Vec<Job>> {
    wanted.snapshot.ask(PartitionId::MAP, JobsNamed(wanted.keys.text("job").map(Name::new))).await
}

/// Those of them whose tasks the caller may see.
pub async fn wanted_jobs(wanted: &Wanted) -> Result<Vec<Job>> {
    let mut jobs = named_jobs(wanted).await?;
    if let Some(viewer) = wanted.viewer().await? {
        jobs.retain(|job| viewer.sees_work_of(&job.owner.party(&job.steering)));
    }
    Ok(jobs)
}

/// Like [`wanted_jobs`], for a view in which no rows would say that the job had done nothing.
pub async fn wanted_jobs_or_refusal(wanted: &Wanted) -> Result<Vec<Job>> {
    let jobs = wanted_jobs(wanted).await?;
    let is_closed = jobs.is_empty()
        && wanted.keys.text("job").is_some()
        && wanted.viewer().await?.is_some()
        && !named_jobs(wanted).await?.is_empty();
    if is_closed { Err(wanted.refuse(Bar::Job).await) } else { Ok(jobs) }
}

/// The job of this name, or all jobs, without their progress.
#[derive(Serialize, Deserialize)]
pub struct JobsNamed(Option<Name>);

impl Question for JobsNamed {
    const NAME: &str = "JobsNamed";
    type Answer = Vec<Job>;

    fn answer(self, snapshot: &Database) -> Vec<Job> {
        let jobs = snapshot.jobs();
        match self.0 {
            Some(name) => {
                Vec::from_iter(jobs.by_name.get(&name).and_then(|id| Some(jobs.rows.get(id)?.job.clone())))
            }
            None => jobs.rows.iter().map(|(_, row)| row.job.clone()).collect(),
        }
    }
}

/// The progress and the leases of these jobs' parts.
#[derive(Clone, Serialize, Deserialize)]
pub struct ProgressOf(Vec<JobId>);

impl Question for ProgressOf {
    const NAME: &str = "ProgressOf";
    type Answer = Vec<(JobId, Progress, u32)>;

    fn answer(self, snapshot: &Database) -> Self::Answer {
        let parts = self.0.into_iter().filter_map(|job| Some((job, snapshot.scheduler().parts.get(&job)?)));
        parts
            .map(|(job, part)| (job, part.summary().clone(), part.open().map_or(0, |part| part.running())))
            .collect()
    }
}
