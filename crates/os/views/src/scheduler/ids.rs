//! Rows know jobs and tasks by number. This finds their names, and the task that has an id.

use crate::jobs;
use crate::services::Services;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use tablestack_engine::Database;
use tablestack_protocol::jobs::Job;
use tablestack_protocol::{JobId, Name, PartitionId, TaskNumber, TaskRef};
use tablestack_scheduler::Part;
use tablestack_sql::view::{Source, Wanted};
use tablestack_sql::{Allowance, Error, LongQuestion, Question, Result};
use tablestack_tables::{Portion, Shared};

/// The names that a partition is given, since they are not in its own snapshot.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Known {
    /// The wanted jobs. One that has been removed is not among them.
    pub jobs: Arc<BTreeMap<JobId, Name>>,
    /// The ids of tasks on other partitions.
    pub ids: Ids,
}

pub type Ids = BTreeMap<(JobId, TaskRef), Name>;

impl Known {
    /// Knows the job that `job` must be, or else all jobs.
    pub async fn wanted_jobs(wanted: &Wanted) -> Result<Known> {
        Ok(Known::of(&jobs::wanted_jobs(wanted).await?))
    }

    pub fn of(jobs: &[Job]) -> Known {
        Known { jobs: Arc::new(jobs.iter().map(|job| (job.id, job.name.clone())).collect()), ids: Ids::new() }
    }

    /// The parts of the wanted jobs, each with the portion of its tables that goes with this portion of the snapshot.
    pub fn parts<'a>(
        &'a self,
        snapshot: &'a Database,
        portion: Portion,
    ) -> impl Iterator<Item = (JobId, &'a Name, &'a Shared<Part>, Portion)> {
        snapshot.scheduler().parts.iter().filter_map(move |(job, part)| {
            let rotated = portion.rotated(job.0 as usize);
            let portion = match part.open() {
                Some(part) => (!part.removed).then_some(rotated)?,
                // It is one page, which only one portion should have to unfold.
                None => (!rotated.of(1).is_empty()).then_some(Portion::WHOLE)?,
            };
            Some((*job, self.jobs.get(job)?, part, portion))
        })
    }

    /// The id of a task on this partition or another, unless its line is yet to be submitted.
    pub fn id_of<G>(&self, source: &Source<G>, job: JobId, task: TaskRef) -> Option<Name> {
        let id = match task.partition == source.here() {
            true => source.glance(|snapshot| Some(snapshot.scheduler().task(job, task.number)?.id.clone())),
            false => self.ids.get(&(job, task)).cloned(),
        };
        id.filter(|id| !id.is_empty())
    }
}

/// Where the one wanted job has a task of this id. Only its submitter knew, so all partitions are
/// asked. One that is down matters only if no other has the task.
pub async fn find(wanted: &Wanted, known: &Known, id: &str) -> Result<Option<(JobId, TaskRef)>> {
    let Some(&job) = known.jobs.keys().next() else { return Ok(None) };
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
        match answer.unwrap_or_else(|_| Err(Error::panicked())) {
            Ok(Some(task)) => return Ok(Some((job, task))),
            Ok(None) => {}
            Err(error) => outcome = Err(error),
        }
    }
    outcome
}

/// Looks up the tasks that each partition mentions, and returns their ids for it.
pub async fn look_up(
    wanted: &Wanted,
    mentions: Vec<(PartitionId, Vec<(JobId, TaskRef)>)>,
) -> Result<Vec<(PartitionId, Ids)>> {
    let mut questions: BTreeMap<PartitionId, IdsOf> = BTreeMap::new();
    for &(job, task) in mentions.iter().flat_map(|(_, tasks)| tasks) {
        questions.entry(task.partition).or_default().0.push((job, task));
    }
    wanted.charge(questions.values().map(|question| 2 * question.0.len()).sum(), 0)?;
    let ids: BTreeMap<_, _> =
        wanted.snapshot.ask_each(questions).await?.into_iter().flat_map(|(_, ids)| ids).collect();
    let with_id = |task| Some((task, ids.get(&task)?.clone()));
    let ids_of = |tasks: Vec<_>| tasks.into_iter().filter_map(with_id).collect();
    Ok(mentions.into_iter().map(|(partition, tasks)| (partition, ids_of(tasks))).collect())
}

#[derive(Serialize, Deserialize)]
pub struct FindTask(JobId, Name);

impl Question for FindTask {
    const NAME: &str = "FindTask";
    type Answer = Option<TaskNumber>;

    fn answer(self, snapshot: &Database) -> Option<TaskNumber> {
        Some(snapshot.scheduler().parts.get(&self.0)?.find(&self.1)?.0)
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct IdsOf(Vec<(JobId, TaskRef)>);

impl LongQuestion for IdsOf {
    const NAME: &str = "IdsOf";
    type Answer = Vec<((JobId, TaskRef), Name)>;

    fn answer_within(mut self, snapshot: &Database, allowance: &Allowance) -> Result<Self::Answer> {
        // In this order, each portion has neighbouring rows.
        self.0.sort_unstable();
        allowance.collect(snapshot, |snapshot, portion| {
            let id_of = |&(job, task): &(JobId, TaskRef)| {
                Some(((job, task), snapshot.scheduler().task(job, task.number)?.id.clone()))
            };
            self.0[portion.of(self.0.len())].iter().filter_map(id_of).collect()
        })
    }
}
