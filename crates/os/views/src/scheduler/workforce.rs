//! Whether any worker could take a ready task. Only all the work partitions together know that.

use super::ids::Known;
use crate::services::Services;
use serde::{Deserialize, Serialize};
use tablestack_engine::Database;
use tablestack_protocol::tasks::Obstacle;
use tablestack_protocol::workforce::{Sighting, Workforce};
use tablestack_protocol::{JobId, Name, PartitionId};
use tablestack_sql::view::Wanted;
use tablestack_sql::{Question, Result};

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
