//! Whether any worker could take a ready task. Only all the work partitions together know that.

use super::ids::Known;
use crate::services::Services;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tablestack_engine::Database;
use tablestack_protocol::tasks::Obstacle;
use tablestack_protocol::workforce::{Demanding, Sighting, Workforce};
use tablestack_protocol::{JobId, Name, PartitionId};
use tablestack_sql::view::Wanted;
use tablestack_sql::{Question, Result, view};

view! {
    /// One row for each job that has a ready task which no active worker could run, even if it were idle. The task waits
    /// for such a worker to come.
    MISFITS = "misfits", gathered(misfits) |row: Misfit| {
        /// The job's name.
        job: Text = &row.job,
        /// The id of one such task. `tasks.waits_for` finds them all.
        task: Text = &row.task,
        /// What the task needs, and no worker has.
        reason: Text = row.reason.as_str(),
    }
}

struct Misfit {
    job: Name,
    task: Name,
    reason: String,
}

async fn misfits(wanted: &Wanted) -> Result<Vec<Misfit>> {
    let answers = wanted.snapshot.ask_work_partitions(DemandingTasks).await?;
    let tasks = Vec::from_iter(answers.into_iter().flat_map(|(_, tasks)| tasks));
    if tasks.is_empty() {
        return Ok(Vec::new());
    }
    let (workforce, known) = (gather(wanted).await?, Known::wanted_jobs(wanted).await?);
    let misfit = |(id, task): (JobId, Demanding)| {
        let (job, reason) = (known.jobs.get(&id)?.clone(), workforce.misfit(task.slots, &task.needs)?);
        Some((id, Misfit { job, task: task.id, reason }))
    };
    Ok(BTreeMap::from_iter(tasks.into_iter().filter_map(misfit)).into_values().collect())
}

/// The cluster's workers, if `waits_for` depends on them for a wanted task on these partitions. Mostly it does not, and
/// then no other partition is asked.
pub async fn if_needed(wanted: &Wanted, known: &Known, partitions: &[PartitionId]) -> Result<Workforce> {
    if !wanted.any_of(&["waits_for"]) {
        return Ok(Workforce::default());
    }
    let question =
        DependsOnWorkers(known.jobs.keys().copied().collect(), wanted.keys.text("id").map(Name::new));
    let questions: Vec<_> = partitions.iter().map(|&partition| (partition, question.clone())).collect();
    if !wanted.snapshot.ask_each(questions).await?.into_iter().any(|(_, depends)| depends) {
        return Ok(Workforce::default());
    }
    gather(wanted).await
}

async fn gather(wanted: &Wanted) -> Result<Workforce> {
    let answers = wanted.snapshot.ask_work_partitions(Sightings).await?;
    Ok(Workforce::of(answers.into_iter().flat_map(|(_, sightings)| sightings)))
}

/// It is about the tasks of these jobs, or only those of this id.
#[derive(Clone, Serialize, Deserialize)]
pub struct DependsOnWorkers(Vec<JobId>, Option<Name>);

impl Question for DependsOnWorkers {
    const NAME: &str = "DependsOnWorkers";
    type Answer = bool;

    fn answer(self, snapshot: &Database) -> bool {
        let (DependsOnWorkers(jobs, only), scheduler) = (self, snapshot.scheduler());
        let obstacle = |job, id| scheduler.obstacle(job, scheduler.parts.get(&job)?.find(id)?.0);
        let mut jobs = jobs.into_iter().filter(|&job| scheduler.may_depend_on_workers(job));
        jobs.any(|job| only.as_ref().is_none_or(|id| obstacle(job, id) == Some(Obstacle::Workers)))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Sightings;

impl Question for Sightings {
    const NAME: &str = "Sightings";
    type Answer = Vec<Sighting>;

    fn answer(self, snapshot: &Database) -> Vec<Sighting> {
        snapshot.scheduler().sightings(snapshot.now())
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct DemandingTasks;

impl Question for DemandingTasks {
    const NAME: &str = "DemandingTasks";
    type Answer = Vec<(JobId, Demanding)>;

    fn answer(self, snapshot: &Database) -> Self::Answer {
        let of_job = |job| snapshot.scheduler().demanding_tasks(job).into_iter().map(move |task| (job, task));
        snapshot.scheduler().active_jobs().flat_map(of_job).collect()
    }
}
