//! The files that each program and function has read and written.

use crate::services::Services;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tablestack_engine::Database;
use tablestack_lineage::{Access, Record, Version};
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::outside::COPIES;
use tablestack_protocol::teams::{ClosedNames, Party, top_of};
use tablestack_protocol::{Format, Inode, JobId, Name, PartitionId};
use tablestack_sql::view::{Piece, Size, Source, Wanted, pieces};
use tablestack_sql::{Question, Result, view};

view! {
    /// One row for each file that a program or function has read or written. It outlives `job rm`. A filter on `version`
    /// reads only that version's rows.
    LINEAGE = "lineage", scanned(plan, rows, is_long) |row: Row| {
        /// The name of the task's job.
        job: Text = row.job?,
        /// The task's id.
        task: Text = &row.record.task,
        /// `read` or `wrote`.
        access: Text = verb(&row.access),
        /// The file's path at that time, an outside object's URL, or `value:` and the id of the function that returned it.
        path: Text = &row.access.path,
        /// As in `files`: a move keeps it, and a write replaces it. An outside object's is its URL, `#`, and its store's version.
        version: Text = row.access.version.to_string(),
        /// The same for all rows of one task. Unlike a job's name, it is never used again.
        record: Integer = row.number.0,
        /// As in `tasks`.
        command: Text = row.record.command.as_ref()?,
        /// The worker that ran the task.
        worker: Text = &row.record.worker,
        /// When its result was recorded.
        finished_at: Timestamp = row.record.finished_at,
    }
}

struct Row<'a> {
    job: Option<&'a Name>,
    number: Inode,
    record: &'a Record,
    access: Access,
}

type JobNames = BTreeMap<JobId, Name>;

#[derive(Serialize, Deserialize)]
struct Given {
    jobs: JobNames,
    /// The names in the root that are closed to the caller. If there are any, it may see only these jobs.
    closed: ClosedNames,
}

pub fn verb(access: &Access) -> &'static str {
    if access.wrote { "wrote" } else { "read" }
}

/// A record's accesses, with the versions by which walks join them. Only records from before format 15 have others.
pub fn accesses(snapshot: &Database, record: Inode) -> impl Iterator<Item = Access> {
    let format = snapshot.format();
    let accesses = snapshot.os().lineage.accesses(record);
    accesses.map(move |access| Access { version: joinable(access.version, format), ..access })
}

pub fn joinable(version: Version, format: Format) -> Version {
    if format.has::<15>() { version.without_status() } else { version }
}

/// Whether it is the copy of an outside output. Those are closed to all, but a job's own rows name only its own.
pub fn is_copy(access: &Access) -> bool {
    access.path.starts_with('/') && top_of(&access.path) == top_of(COPIES)
}

async fn plan(wanted: &Wanted) -> Result<Vec<Piece<Given>>> {
    let (mut jobs, viewer) = (JobNames::new(), wanted.viewer().await?);
    if wanted.any_of(&["job"]) || wanted.keys.text("job").is_some() || viewer.is_some() {
        let recorded = wanted.snapshot.ask_work_partitions(RecordedJobs).await?;
        jobs = names_of(wanted, recorded.into_iter().flat_map(|it| it.1).collect()).await?;
        jobs.retain(|_, name| wanted.keys.allow("job", name));
    }
    let size = if wanted.keys.text("version").is_some() { Size::Few } else { Size::Many };
    let given = Given { jobs, closed: viewer.map(|viewer| viewer.closed()).unwrap_or_default() };
    Ok(pieces(wanted.partitions(&[PartitionKind::Work]).await?, given, size))
}

/// Leaves out the jobs that the caller may not see.
pub async fn names_of(wanted: &Wanted, jobs: BTreeSet<JobId>) -> Result<JobNames> {
    let (all, viewer) = (wanted.snapshot.ask(PartitionId::MAP, NamesOf(jobs)).await?, wanted.viewer().await?);
    let shown =
        all.into_iter().filter(|(_, (_, party))| viewer.as_ref().is_none_or(|it| it.sees_work_of(party)));
    Ok(shown.map(|(job, (name, _))| (job, name)).collect())
}

fn is_long(source: &Source<Given>) -> bool {
    source.keys.text("version").is_none()
}

fn rows(Source { snapshot, keys, given, portion, .. }: &Source<Given>) -> impl Iterator<Item = Row<'_>> {
    let lineage = &snapshot.os().lineage;
    let found = keys.text("version").map(Version::parse).map(|version| {
        let candidates = [true, false].into_iter().filter(|&wrote| wrote || keys.allow("access", "read"));
        let numbers = BTreeSet::from_iter(candidates.flat_map(|wrote| lineage.candidates(&version, wrote)));
        numbers.into_iter().filter_map(|number| Some((number, lineage.records.get(&number)?)))
    });
    let all =
        found.is_none().then(|| lineage.records.window(*portion).iter().map(|(number, it)| (*number, it)));
    let records = found.into_iter().flatten().chain(all.into_iter().flatten());
    let is_wanted = move |(_, record): &(Inode, &Record)| {
        keys.allow("task", &record.task)
            && (keys.text("job").is_none() && given.closed.is_empty() || given.jobs.contains_key(&record.job))
    };
    records.filter(is_wanted).flat_map(move |(number, record)| {
        lineage
            .accesses(number)
            .filter(|access| is_copy(access) || !given.closed.contains(top_of(&access.path)))
            .map(move |access| Row { job: given.jobs.get(&record.job), number, record, access })
    })
}

/// The jobs that have records on a partition.
#[derive(Clone, Serialize, Deserialize)]
pub struct RecordedJobs;

impl Question for RecordedJobs {
    const NAME: &str = "RecordedJobs";
    type Answer = Vec<JobId>;

    fn answer(self, snapshot: &Database) -> Vec<JobId> {
        snapshot.os().lineage.jobs().collect()
    }
}

/// The names and rights of jobs that have records, even if they have been removed.
#[derive(Serialize, Deserialize)]
pub struct NamesOf(BTreeSet<JobId>);

impl Question for NamesOf {
    const NAME: &str = "NamesOf";
    type Answer = BTreeMap<JobId, (Name, Party)>;

    fn answer(self, snapshot: &Database) -> Self::Answer {
        let listed = |job| {
            snapshot
                .jobs()
                .rows
                .get(&job)
                .map(|it| (it.job.name.clone(), it.job.owner.party(&it.job.steering)))
        };
        let name = |job| Some((job, snapshot.os().lineage.job(job).or_else(|| listed(job))?));
        self.0.into_iter().filter_map(name).collect()
    }
}
