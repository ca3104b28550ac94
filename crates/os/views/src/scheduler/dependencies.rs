//! The edges of the graph that still matter. Each is kept by the task that is waited for.

use super::ids::{self, Known};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use tablestack_engine::Database;
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::{JobId, Name, TaskRef};
use tablestack_scheduler::{Part, Task};
use tablestack_sql::view::{Piece, Size, Source, Wanted, always, collect_in_portions, pieces};
use tablestack_sql::{Question, Result, view};
use tablestack_tables::Portion;

view! {
    /// One row for each `after` and each message that a task waits for from another that is not done.
    DEPENDENCIES = "dependencies", scanned(plan, rows, always) |row: (&Source<Known>, Edge)| {
        /// The job's name.
        job: Text = row.1.job_name,
        /// The task that waits. It is null until its line has been submitted.
        task: Text = row.1.later_id(row.0)?,
        /// The task that it waits for, likewise.
        needs: Text = Some(&row.1.earlier.id).filter(|id| !id.is_empty())?,
        /// The state of that one.
        needs_state: Text = row.1.part.state_of(row.1.earlier).as_str(),
        /// `after` or `message`.
        kind: Text = row.1.kind,
    }
}

struct Edge<'a> {
    job: JobId,
    job_name: &'a Name,
    part: &'a Part,
    earlier: &'a Task,
    later: TaskRef,
    kind: &'static str,
}

impl Edge<'_> {
    fn later_id<'a>(&self, source: &'a Source<Known>) -> Option<&'a Name> {
        source.given.id_of(&source.snapshot, self.job, self.later)
    }
}

async fn plan(wanted: &Wanted) -> Result<Vec<Piece<Known>>> {
    let mut known = Known::wanted_jobs(wanted).await?;
    let partitions = wanted.partitions(&[PartitionKind::Work]).await?;
    if let (Some(_), Some(id)) = (wanted.keys.text("job"), wanted.keys.text("task")) {
        let Some(task) = ids::find(wanted, &known, id).await? else { return Ok(Vec::new()) };
        known.ids.insert(task, id.into());
        return Ok(pieces(partitions, known, Size::Few));
    }
    if !wanted.any_of(&["task"]) {
        return Ok(pieces(partitions, known, Size::Many));
    }
    let mentions = wanted.snapshot.ask_work_partitions(ForeignDependants(known.clone())).await?;
    let piece = |(partition, ids)| pieces([partition], Known { jobs: known.jobs.clone(), ids }, Size::Many);
    Ok(ids::look_up(wanted, mentions).await?.into_iter().flat_map(piece).collect())
}

fn rows(source: &Source<Known>) -> impl Iterator<Item = (&Source<Known>, Edge<'_>)> {
    let only = source.keys.text("task");
    let is_wanted =
        move |edge: &Edge| only.is_none_or(|only| edge.later_id(source).is_some_and(|id| id == only));
    edges(&source.snapshot, &source.given, source.portion).filter(is_wanted).map(move |edge| (source, edge))
}

fn edges<'a>(snapshot: &'a Database, given: &'a Known, portion: Portion) -> impl Iterator<Item = Edge<'a>> {
    given.parts(snapshot, portion).flat_map(move |(job, job_name, part, portion)| {
        let tasks = part.tasks.iter_portion(portion);
        let unfinished = tasks.filter_map(|(_, task)| Some((task, task.pending()?)));
        unfinished.flat_map(move |(earlier, pending)| {
            let followers = pending.followers.iter().map(|&later| (later, "after"));
            let receivers = pending.spec.receivers.iter().map(|&later| (later, "message"));
            followers.chain(receivers).map(move |(later, kind)| Edge {
                job,
                job_name,
                part,
                earlier,
                later,
                kind,
            })
        })
    })
}

/// The tasks on other partitions that wait for tasks here.
#[derive(Clone, Serialize, Deserialize)]
pub struct ForeignDependants(Known);

impl Question for ForeignDependants {
    const NAME: &str = "ForeignDependants";
    type Answer = Vec<(JobId, TaskRef)>;

    fn answer(self, snapshot: &Database) -> Self::Answer {
        let foreign: BTreeSet<_> = collect_in_portions(snapshot, |snapshot, portion| {
            let foreign =
                edges(snapshot, &self.0, portion).filter(|edge| edge.later.partition != snapshot.here());
            foreign.map(|edge| (edge.job, edge.later)).collect()
        });
        Vec::from_iter(foreign)
    }
}
