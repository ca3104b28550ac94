//! Workers and their leases.
//!
//! A worker has no one row. Every partition that it has stayed at remembers it, and may have a grant that
//! still drains. The row of its latest stay says what it is, and all its grants together how busy.

use super::{Piece, Size, Source, Wanted, jobs, pieces};
use crate::error::Result;
use crate::snapshot::{Question, Snapshot};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;
use tablestack_kernel::Kernel;
use tablestack_kernel::scheduler::{Lease, Presence, Task, Visitor};
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::limits::{LEASE_TICKS, TICK};
use tablestack_protocol::{Name, PartitionId, WorkerId};

/// A worker that was sent on, and has not arrived after this long, has died on the way.
const ARRIVES_WITHIN: Duration = TICK.saturating_mul(LEASE_TICKS as u32);

table! {
    /// One row for each worker, until ten minutes after it has gone. One that restarts, or loses its
    /// leases, goes on under a new name. A filter on `worker` reads only its rows.
    WORKERS = "workers", gathered(gather) |row: Worker| {
        /// Its name.
        worker: Text = &row.visitor.worker.name,
        /// The name of its process.
        node: Text = &row.visitor.worker.node,
        /// `active`, `draining`, `left` or `lost`.
        state: Text = row.state(),
        /// All its slots.
        slots: Integer = row.visitor.worker.slots,
        /// Its slots that are in use, by the scheduler's capacity rows.
        busy: Integer = row.busy,
        /// The partition that it takes tasks from.
        partition_id: Integer = row.partition.0,
        /// When it came there.
        since: Timestamp = row.visitor.since,
    }
}

table! {
    /// One row for each live lease. A filter on `worker` reads only that worker's.
    LEASES = "leases", scanned(plan, leases) |row: LeaseRow| {
        /// The job's name. It is null for the last leases of a job that has been removed.
        job: Text = row.source.given.jobs.get(&row.lease.job)?,
        /// The task's id.
        task: Text = &row.task()?.id,
        /// Which of the task's attempts this is, from 1.
        attempt: Integer = row.task()?.attempts,
        /// The worker that holds it.
        worker: Text = row.worker,
        /// The slots that it occupies.
        slots: Integer = row.lease.slots,
        /// When it was granted.
        started_at: Timestamp = row.task()?.started_at,
        /// Whether the attempt has ended, and its effects wait for names from another partition.
        committing: Boolean = row.lease.is_committing(),
        /// Where its row is.
        partition_id: Integer = row.source.here().0,
    }
}

/// A worker as one partition sees it, or as all do.
#[derive(Serialize, Deserialize)]
pub struct Worker {
    pub id: WorkerId,
    pub partition: PartitionId,
    pub visitor: Visitor,
    busy: u32,
    overdue: bool,
}

impl Worker {
    pub fn state(&self) -> &'static str {
        match self.visitor.presence {
            Presence::Active if !self.overdue => "active",
            Presence::Active | Presence::Lost => "lost",
            Presence::Left if self.busy > 0 => "draining",
            Presence::Left => "left",
        }
    }
}

async fn gather(wanted: &Wanted) -> Result<Vec<Worker>> {
    named(&wanted.snapshot, wanted.keys.text("worker")).await
}

/// The worker of this name, or all workers.
pub async fn named(snapshot: &Snapshot, only: Option<&str>) -> Result<Vec<Worker>> {
    let mut workers: BTreeMap<WorkerId, Worker> = BTreeMap::new();
    let answers = snapshot.ask_work_partitions(Visitors(only.map(Name::new))).await?;
    for seen in answers.into_iter().flat_map(|(_, seen)| seen) {
        match workers.entry(seen.id) {
            Entry::Vacant(entry) => _ = entry.insert(seen),
            Entry::Occupied(mut entry) if seen.visitor.stay < entry.get().visitor.stay => {
                entry.get_mut().busy += seen.busy
            }
            Entry::Occupied(mut entry) => {
                _ = entry.insert(Worker { busy: entry.get().busy + seen.busy, ..seen })
            }
        }
    }
    Ok(workers.into_values().collect())
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Visitors(Option<Name>);

impl Question for Visitors {
    type Answer = Vec<Worker>;

    fn answer(self, image: &Kernel) -> Vec<Worker> {
        let see = |(id, visitor): (WorkerId, &Visitor)| {
            let grants = || image.scheduler.grants_of(id);
            Worker {
                id,
                partition: image.partition(),
                visitor: visitor.clone(),
                busy: grants().map(|grant| grant.busy).sum(),
                overdue: grants().next().is_none()
                    && image.stamp().time.since(visitor.seen_at) > ARRIVES_WITHIN,
            }
        };
        match &self.0 {
            Some(name) => image.scheduler.visitors_named(name).map(see).collect(),
            None => image.scheduler.visitors.iter().map(|(id, visitor)| see((*id, visitor))).collect(),
        }
    }
}

struct LeaseRow<'a> {
    source: &'a Source,
    worker: &'a Name,
    lease: &'a Lease,
}

impl LeaseRow<'_> {
    fn task(&self) -> Option<&Task> {
        self.source.image.scheduler.task(self.lease.job, self.lease.task)
    }
}

async fn plan(wanted: &Wanted) -> Result<Vec<Piece>> {
    let given = if wanted.any_of(&["job"]) { jobs::given(wanted).await? } else { wanted.given() };
    Ok(pieces(wanted.partitions(&[PartitionKind::Work]).await?, given, Size::Some))
}

fn leases(source: &Source) -> impl Iterator<Item = LeaseRow<'_>> {
    let (scheduler, only) = (&source.image.scheduler, source.given.keys.text("worker"));
    let named = only.into_iter().flat_map(|name| scheduler.visitors_named(name));
    let named = named.flat_map(|(id, _)| scheduler.grants_of(id).map(move |grant| (id, grant)));
    // Most of the workers that a partition remembers have moved on.
    let all = only.is_none().then(|| scheduler.grants.iter().map(|(id, grant)| (id.worker, grant)));
    let grants = named.chain(all.into_iter().flatten());
    let grants = grants.filter_map(|(id, grant)| Some((&scheduler.visitors.get(&id)?.worker.name, grant)));
    grants.flat_map(move |(worker, grant)| {
        grant.leases.iter().map(move |lease| LeaseRow { source, worker, lease })
    })
}
