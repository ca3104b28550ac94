//! Workers, their leases and their reservations.
//!
//! A worker has no one row. Every partition that it has stayed at remembers it, and may have a session that
//! still drains. The row of its latest stay says what it is, and all its sessions together how busy.

use super::ids::Known;
use crate::services::Services;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use tablestack_engine::Database;
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::resources::{Amounts, Equipment, GPU};
use tablestack_protocol::{Name, PartitionId, WorkerId};
use tablestack_scheduler::{Lease, Presence, Task, WorkerRow};
use tablestack_sql::view::{Piece, Size, Source, Wanted, pieces};
use tablestack_sql::{GlobalSnapshot, Question, Result, view};

view! {
    /// One row for each worker, until ten minutes after it has gone. One that restarts, or loses its
    /// leases, goes on under a new name. In the second case, that is its first name with `-1`, `-2` and so on.
    /// A filter on `worker` reads only its rows.
    WORKERS = "workers", gathered(gather) |row: Worker| {
        /// Its name.
        worker: Text = &row.worker_row.worker.name,
        /// The name of its process.
        node: Text = &row.worker_row.worker.node,
        /// `active`, `set aside`, `draining`, `left` or `lost`.
        state: Text = row.state(),
        /// All its slots.
        slots: Integer = row.worker_row.worker.slots,
        /// Its slots that are in use, by the scheduler's capacity rows.
        busy: Integer = row.busy,
        /// The slots of its reservations, by the same rows.
        reserved: Integer = row.reserved,
        /// The partition that it takes tasks from.
        partition_id: Integer = row.partition.0,
        /// When it came there.
        since: Timestamp = row.worker_row.since,
        /// Why it is set aside, if it is.
        fault: Text = row.fault.as_ref()?,
        /// The memory that it has for tasks.
        memory_mb: Integer = row.equipment().amounts.memory_mb,
        /// The memory that its leases and its reservations hold, by the capacity rows.
        busy_memory_mb: Integer = row.busy_amounts.memory_mb,
        /// All its GPUs.
        gpus: Integer = row.equipment().amounts.count(GPU),
        /// The GPUs that its leases and its reservations hold, by the same rows.
        busy_gpus: Integer = row.busy_amounts.count(GPU),
        /// All its resources, such as `gpu=2,licence=1`.
        resources: Text = listed(&row.equipment().amounts),
        /// The resources that are held, in the same form.
        busy_resources: Text = listed(&row.busy_amounts),
        /// Its labels, with commas between them.
        labels: Text = Vec::from_iter(row.equipment().labels.iter().map(Name::as_str)).join(","),
        /// The scratch room that it has for tasks.
        disk_mb: Integer = row.equipment().amounts.disk_mb,
        /// The scratch room that its leases and its reservations hold, by the capacity rows.
        busy_disk_mb: Integer = row.busy_amounts.disk_mb,
    }
}

view! {
    /// One row for each live lease that holds slots. A filter on `worker` reads only that worker's.
    LEASES = "leases", scanned(plan, leases) |row: LeaseRow| {
        /// The job's name. It is null for the last leases of a job that has been removed.
        job: Text = row.source.given.jobs.get(&row.lease.job)?,
        /// The task's id.
        task: Text = &row.task()?.id,
        /// Which of the task's attempts this is, from 1.
        attempt: Integer = row.task()?.attempts,
        /// The worker that holds it.
        worker: Text = row.worker,
        /// The slots that it occupies. A commit that waits long for names gives them up.
        slots: Integer = row.lease.slots,
        /// When it got its slots.
        started_at: Timestamp = row.task()?.started_at()?,
        /// Whether the attempt has ended, and its effects wait for names from another partition.
        committing: Boolean = row.lease.is_committing(),
        /// Where its row is.
        partition_id: Integer = row.source.here().0,
        /// The memory that it holds.
        memory_mb: Integer = row.lease.needs.amounts.memory_mb,
        /// The GPUs that it holds.
        gpus: Integer = row.lease.needs.amounts.count(GPU),
    }
}

view! {
    /// One row for each task that has been given to a worker, and holds no slot yet. A task is here or in `leases`, never
    /// in both. A filter on `worker` reads only that worker's.
    RESERVATIONS = "reservations", scanned(plan, reservations) |row: LeaseRow| {
        /// The job's name. It is null for the last reservations of a job that has been removed.
        job: Text = row.source.given.jobs.get(&row.lease.job)?,
        /// The task's id.
        task: Text = &row.task()?.id,
        /// The worker that holds it.
        worker: Text = row.worker,
        /// The slots that it will occupy.
        slots: Integer = row.lease.slots,
        /// When it was given to the worker.
        leased_at: Timestamp = row.task()?.leased_at,
        /// Where its row is.
        partition_id: Integer = row.source.here().0,
        /// The memory that it holds.
        memory_mb: Integer = row.lease.needs.amounts.memory_mb,
        /// The GPUs that it holds.
        gpus: Integer = row.lease.needs.amounts.count(GPU),
    }
}

/// A worker as one partition sees it, or as all do.
#[derive(Serialize, Deserialize)]
pub struct Worker {
    pub id: WorkerId,
    pub partition: PartitionId,
    pub worker_row: WorkerRow,
    busy: u32,
    reserved: u32,
    busy_amounts: Amounts,
    overdue: bool,
    fault: Option<Name>,
}

fn listed(amounts: &Amounts) -> String {
    Vec::from_iter(amounts.resources.iter().map(|(name, count)| format!("{name}={count}"))).join(",")
}

impl Worker {
    fn equipment(&self) -> &Equipment {
        &self.worker_row.worker.equipment
    }

    fn add_slots_of(&mut self, earlier_stay: &Worker) {
        self.busy += earlier_stay.busy;
        self.busy_amounts = earlier_stay.busy_amounts.clone().plus(&self.busy_amounts);
        self.reserved = self.reserved.saturating_add(earlier_stay.reserved);
    }

    pub fn state(&self) -> &'static str {
        match self.worker_row.presence {
            Presence::Active if !self.overdue && self.fault.is_some() => "set aside",
            Presence::Active if !self.overdue => "active",
            Presence::Active | Presence::Lost => "lost",
            Presence::Left | Presence::WentOn if self.busy > 0 || self.reserved > 0 => "draining",
            Presence::Left | Presence::WentOn => "left",
        }
    }
}

async fn gather(wanted: &Wanted) -> Result<Vec<Worker>> {
    let which = wanted.keys.text("worker").map_or(WorkerRows::All, |name| WorkerRows::Named(name.into()));
    find(&wanted.snapshot, which).await
}

pub async fn find(snapshot: &GlobalSnapshot, which: WorkerRows) -> Result<Vec<Worker>> {
    let answers = snapshot.ask_work_partitions(which).await?;
    Ok(merge(answers.into_iter().flat_map(|(_, seen)| seen)))
}

/// Makes one row for each worker of what several partitions see.
pub fn merge(sightings: impl IntoIterator<Item = Worker>) -> Vec<Worker> {
    let mut workers: BTreeMap<WorkerId, Worker> = BTreeMap::new();
    for seen in sightings {
        match workers.entry(seen.id) {
            Entry::Vacant(entry) => _ = entry.insert(seen),
            Entry::Occupied(mut entry) if seen.worker_row.stay < entry.get().worker_row.stay => {
                entry.get_mut().add_slots_of(&seen)
            }
            Entry::Occupied(mut entry) => {
                let earlier = entry.insert(seen);
                entry.get_mut().add_slots_of(&earlier);
            }
        }
    }
    workers.into_values().collect()
}

#[derive(Clone, Serialize, Deserialize)]
pub enum WorkerRows {
    All,
    Named(Name),
    IncarnationsOf(Name),
}

impl Question for WorkerRows {
    const NAME: &str = "WorkerRows";
    type Answer = Vec<Worker>;

    fn answer(self, snapshot: &Database) -> Vec<Worker> {
        let see = |(id, worker_row): (WorkerId, &WorkerRow)| {
            let sessions = || snapshot.scheduler().sessions_of(id);
            Worker {
                id,
                partition: snapshot.here(),
                worker_row: worker_row.clone(),
                busy: sessions().map(|session| session.busy).sum(),
                reserved: sessions().map(|session| session.reserved).fold(0, u32::saturating_add),
                busy_amounts: sessions().fold(Amounts::NONE, |sum, session| sum.plus(&session.busy_amounts)),
                fault: snapshot.scheduler().health.set_aside(id).map(|set_aside| set_aside.why.clone()),
                overdue: snapshot.scheduler().is_overdue(id, worker_row, snapshot.now()),
            }
        };
        match &self {
            WorkerRows::Named(name) => snapshot.scheduler().worker_rows_named(name).map(see).collect(),
            WorkerRows::IncarnationsOf(name) => snapshot.scheduler().incarnations_of(name).map(see).collect(),
            WorkerRows::All => snapshot
                .scheduler()
                .worker_rows
                .iter()
                .map(|(id, worker_row)| see((*id, worker_row)))
                .collect(),
        }
    }
}

struct LeaseRow<'a> {
    source: &'a Source<Known>,
    worker: &'a Name,
    lease: &'a Lease,
}

impl LeaseRow<'_> {
    fn task(&self) -> Option<&Task> {
        self.source.snapshot.scheduler().task(self.lease.job, self.lease.task)
    }
}

async fn plan(wanted: &Wanted) -> Result<Vec<Piece<Known>>> {
    let given = if wanted.any_of(&["job"]) { Known::wanted_jobs(wanted).await? } else { Known::default() };
    Ok(pieces(wanted.partitions(&[PartitionKind::Work]).await?, given, Size::Some))
}

fn leases(source: &Source<Known>) -> impl Iterator<Item = LeaseRow<'_>> {
    all_leases(source).filter(|row| !row.lease.is_reserved)
}

fn reservations(source: &Source<Known>) -> impl Iterator<Item = LeaseRow<'_>> {
    all_leases(source).filter(|row| row.lease.is_reserved)
}

fn all_leases(source: &Source<Known>) -> impl Iterator<Item = LeaseRow<'_>> {
    let (scheduler, only) = (source.snapshot.scheduler(), source.keys.text("worker"));
    let named = only.into_iter().flat_map(|name| scheduler.worker_rows_named(name));
    let named = named.flat_map(|(id, _)| scheduler.sessions_of(id).map(move |session| (id, session)));
    // Most of the workers that a partition remembers have moved on.
    let all = only.is_none().then(|| scheduler.sessions.iter().map(|(id, session)| (id.worker, session)));
    let sessions = named.chain(all.into_iter().flatten());
    let sessions =
        sessions.filter_map(|(id, session)| Some((&scheduler.worker_rows.get(&id)?.worker.name, session)));
    sessions.flat_map(move |(worker, session)| {
        session.leases.iter().map(move |lease| LeaseRow { source, worker, lease })
    })
}
