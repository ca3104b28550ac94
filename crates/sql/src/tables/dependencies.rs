//! The edges of the graph that still matter. Each is kept by the task that is waited for.

use super::{Given, Piece, Size, Source, Wanted, jobs, pieces, tasks};
use crate::error::Result;
use crate::snapshot::Question;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tablestack_kernel::Kernel;
use tablestack_kernel::scheduler::{Part, Task};
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::{JobId, Name, TaskRef};

table! {
    /// One row for each `after` and each message that a task waits for from another that is not done.
    DEPENDENCIES = "dependencies", scanned(plan, rows) |row: (&Source, Edge)| {
        /// The job's name.
        job: Text = row.1.job_name,
        /// The task that waits. It is null until its line has been submitted.
        task: Text = row.0.id_of(row.1.job, row.1.later)?,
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

async fn plan(wanted: &Wanted) -> Result<Vec<Piece>> {
    let (mut given, partitions) =
        (jobs::given(wanted).await?, wanted.partitions(&[PartitionKind::Work]).await?);
    if let (Some(_), Some(id)) = (wanted.keys.text("job"), wanted.keys.text("task")) {
        let Some(task) = tasks::find(wanted, &given, id).await? else { return Ok(Vec::new()) };
        given.ids.insert(task, id.into());
        return Ok(pieces(partitions, given, Size::Few));
    }
    let mut givens: BTreeMap<_, _> =
        partitions.into_iter().map(|partition| (partition, given.clone())).collect();
    if wanted.any_of(&["task"]) {
        let mentions = wanted.snapshot.ask_work_partitions(ForeignDependants(given)).await?;
        tasks::give_ids(wanted, mentions, &mut givens).await?;
    }
    Ok(givens.into_iter().flat_map(|(partition, given)| pieces([partition], given, Size::Many)).collect())
}

fn rows(source: &Source) -> impl Iterator<Item = (&Source, Edge<'_>)> {
    let only = source.given.keys.text("task");
    let is_wanted = move |edge: &Edge| {
        only.is_none_or(|only| source.id_of(edge.job, edge.later).is_some_and(|id| id == only))
    };
    edges(&source.image, &source.given).filter(is_wanted).map(move |edge| (source, edge))
}

fn edges<'a>(image: &'a Kernel, given: &'a Given) -> impl Iterator<Item = Edge<'a>> {
    given.parts(image).flat_map(|(job, job_name, part)| {
        let unfinished = part.tasks.iter_from(0).filter_map(|(_, task)| Some((task, task.pending()?)));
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
pub struct ForeignDependants(Given);

impl Question for ForeignDependants {
    type Answer = Vec<(JobId, TaskRef)>;

    fn answer(self, image: &Kernel) -> Self::Answer {
        let foreign = edges(image, &self.0).filter(|edge| edge.later.partition != image.partition());
        Vec::from_iter(foreign.map(|edge| (edge.job, edge.later)).collect::<BTreeSet<_>>())
    }
}
