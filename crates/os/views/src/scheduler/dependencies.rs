//! The edges of the graph that still matter. Each is kept by the task that is waited for.

use super::ids::{self, Ids, Known};
use crate::arriving::{self, Arriving, NewTask};
use crate::jobs;
use crate::services::Services;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tablestack_engine::Database;
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::jobs::Job;
use tablestack_protocol::tasks::TaskState;
use tablestack_protocol::{JobId, Name, PartitionId, TaskNumber, TaskRef, growing};
use tablestack_scheduler::{Part, Task};
use tablestack_sql::view::{Piece, Size, Source, Wanted, always, pieces};
use tablestack_sql::{Allowance, LongQuestion, Result, view};
use tablestack_tables::Portion;

view! {
    /// One row for each `after` and each message that a task waits for from another that is not done.
    DEPENDENCIES = "dependencies", scanned(plan, rows, always) |row: Row| {
        /// The job's name.
        job: Text = row.job,
        /// The task that waits. It is null until its line has been submitted.
        task: Text = row.task.id()?,
        /// The task that it waits for, likewise.
        needs: Text = row.needs?,
        /// The state of that one.
        needs_state: Text = row.needs_state.as_str(),
        /// `after` or `message`.
        kind: Text = row.kind,
    }
}

struct Row<'a> {
    job: &'a Name,
    task: Later<'a>,
    needs: Option<&'a Name>,
    needs_state: TaskState,
    kind: &'static str,
}

/// The task that waits. Its row may be on any page, so its id is looked up only if that is wanted.
enum Later<'a> {
    Numbered(&'a Source<Given>, JobId, TaskRef),
    Named(&'a Name),
}

impl Later<'_> {
    fn id(&self) -> Option<Name> {
        match *self {
            Later::Numbered(source, job, task) => source.given.known.id_of(source, job, task),
            Later::Named(id) => Some(id.clone()),
        }
    }
}

/// What a partition is given to show the edges that lead from its tasks.
#[derive(Serialize, Deserialize)]
struct Given {
    known: Known,
    news: News,
}

/// What a partition has yet to hear of the growing jobs.
#[derive(Default, Serialize, Deserialize)]
struct News {
    /// Each with the ids of the earlier task and of the later.
    edges: Vec<(JobId, Name, Name)>,
    /// The ids of the tasks that are on their way to it.
    tasks: BTreeSet<(JobId, Name)>,
}

struct Edge<'a> {
    job: JobId,
    job_name: &'a Name,
    part: &'a Part,
    earlier: (TaskNumber, &'a Task),
    later: TaskRef,
    kind: &'static str,
}

async fn plan(wanted: &Wanted) -> Result<Vec<Piece<Given>>> {
    let jobs = jobs::wanted_jobs(wanted).await?;
    let (known, mut news) = (Known::of(&jobs), news(wanted, &jobs).await?);
    let partitions = wanted.partitions(&[PartitionKind::Work]).await?;
    let for_all = |ids: Ids| Vec::from_iter(partitions.iter().map(|&partition| (partition, ids.clone())));
    let (ids, size) = match (wanted.keys.text("job"), wanted.keys.text("task")) {
        (Some(_), Some(id)) => match ids::find(wanted, &known, id).await? {
            None if news.is_empty() => return Ok(Vec::new()),
            found => (for_all(found.map(|task| (task, id.into())).into_iter().collect()), Size::Few),
        },
        _ if !wanted.any_of(&["task"]) => (for_all(Ids::new()), Size::Many),
        _ => {
            let mentions = wanted.snapshot.ask_work_partitions(ForeignDependants(known.clone())).await?;
            (ids::look_up(wanted, mentions).await?, Size::Many)
        }
    };
    let piece = |(partition, ids)| {
        let known = Known { jobs: known.jobs.clone(), ids };
        pieces([partition], Given { known, news: news.remove(&partition).unwrap_or_default() }, size)
    };
    Ok(ids.into_iter().flat_map(piece).collect())
}

async fn news(wanted: &Wanted, jobs: &[Job]) -> Result<BTreeMap<PartitionId, News>> {
    let Arriving { tasks, follows } = arriving::of(wanted, jobs).await?;
    let mut news = BTreeMap::<_, News>::new();
    for NewTask { home, job, task, .. } in tasks {
        let homes = jobs.binary_search_by_key(&job, |job| job.id).map_or(&[][..], |at| &jobs[at].partitions);
        for earlier in BTreeSet::from_iter(task.after) {
            let to = growing::home(homes, &earlier);
            news.entry(to).or_default().edges.push((job, earlier, task.id.clone()));
        }
        news.entry(home).or_default().tasks.insert((job, task.id));
    }
    let mentions = follows.iter().map(|(to, follow)| (*to, vec![(follow.job, follow.later)])).collect();
    for ((to, ids), (_, follow)) in ids::look_up(wanted, mentions).await?.into_iter().zip(follows) {
        let edge = ids.into_values().next().map(|later| (follow.job, follow.earlier, later));
        news.entry(to).or_default().edges.extend(edge);
    }
    Ok(news)
}

fn rows(source: &Source<Given>) -> impl Iterator<Item = Row<'_>> {
    let Source { snapshot, given: Given { known, news }, portion, keys, .. } = source;
    let arriving = |job| news.tasks.iter().filter(move |(of, _)| *of == job).map(|(_, id)| id);
    let mut mentioned = BTreeMap::new();
    for (job, _, part, _) in known.parts(snapshot, *portion) {
        mentioned.extend(arriving(job).filter_map(|id| Some(((job, part.number_of(id)?), id))));
    }
    let recorded = edges(snapshot, known, *portion).map(
        move |Edge { job, earlier: (number, earlier), later, job_name, part, kind }| Row {
            job: job_name,
            task: Later::Numbered(source, job, later),
            needs: earlier
                .is_defined()
                .then_some(&earlier.id)
                .or_else(|| mentioned.get(&(job, number)).copied()),
            needs_state: part.state_of(earlier),
            kind,
        },
    );
    let unrecorded = news.edges[portion.of(news.edges.len())].iter().filter_map(|(job, earlier, later)| {
        let part = snapshot.scheduler().readable_part(*job).unwrap_or_default();
        let found = part.find(earlier).map(|(_, task)| task);
        let is_saved = found.is_some() || news.tasks.contains(&(*job, earlier.clone()));
        let row = Row {
            job: known.jobs.get(job)?,
            task: Later::Named(later),
            needs: is_saved.then_some(earlier),
            needs_state: part.state_of(found.unwrap_or(&Task::default())),
            kind: "after",
        };
        (row.needs_state != TaskState::Done).then_some(row)
    });
    let only = keys.text("task");
    recorded
        .chain(unrecorded)
        .filter(move |row| only.is_none_or(|only| row.task.id().is_some_and(|id| id == only)))
}

fn edges<'a>(snapshot: &'a Database, given: &'a Known, portion: Portion) -> impl Iterator<Item = Edge<'a>> {
    given.parts(snapshot, portion).flat_map(move |(job, job_name, part, portion)| {
        let tasks = part.tasks.iter_portion(portion);
        let unfinished = tasks.filter_map(|(number, task)| Some(((number, task), task.pending()?)));
        unfinished.flat_map(move |(earlier, pending)| {
            let followers = part.followers_of(earlier.0, pending).map(|&later| (later, "after"));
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

impl LongQuestion for ForeignDependants {
    const NAME: &str = "ForeignDependants";
    type Answer = Vec<(JobId, TaskRef)>;

    fn answer_within(self, snapshot: &Database, allowance: &Allowance) -> Result<Self::Answer> {
        let foreign: BTreeSet<_> = allowance.collect(snapshot, |snapshot, portion| {
            let foreign =
                edges(snapshot, &self.0, portion).filter(|edge| edge.later.partition != snapshot.here());
            foreign.map(|edge| (edge.job, edge.later)).collect()
        })?;
        Ok(Vec::from_iter(foreign))
    }
}
