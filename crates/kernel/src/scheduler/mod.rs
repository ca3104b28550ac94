//! The scheduler: tasks, and the slots that workers have lent to this partition.
//!
//! Follow a task through the modules:
//!
//! 1. [`submit`] saves its row in its job's [`Part`].
//! 2. [`graph`] counts its prerequisites, and [`mailbags`] gathers its mail, until it is ready.
//! 3. [`dispatch`] finds its inputs and gives it a lease, which [`orders`] sends to the worker.
//! 4. [`exchange`] hears what the attempt did, and [`commit`] makes that one transaction. Otherwise it is a [`failure`].
//! 5. [`parts`] reports to the map partition, which ends the job.
//!
//! [`grants`] keeps the capacity rows and expires the silent ones, [`visitors`] remembers their workers,
//! and [`market`] moves those to the partitions that have a backlog. In a growing job, [`growth`] takes the place of
//! [`submit`], and [`values`] reads what the tasks have returned. A [`Roster`] finds a worker's tasks.

mod activity;
mod commit;
mod dispatch;
mod drain;
mod exchange;
mod failure;
mod grants;
mod graph;
mod growth;
mod inspect;
mod logs;
mod mailbags;
mod market;
mod orders;
mod parts;
mod roster;
mod submit;
mod task;
mod turns;
mod values;
mod visitors;

pub use activity::Second;
pub use grants::{Finished, Grant, Lease};
pub use growth::{Share, Tally};
pub use market::Want;
pub use parts::Part;
pub use roster::Roster;
pub use task::{Fate, Pending, Task};
pub use visitors::{Presence, Visitor};

use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tablestack_protocol::{GrantId, JobId, PartitionId, TaskNumber, Ticket, Time, WorkerId};
use tablestack_tables::Tree;

#[derive(Clone, Default, Serialize)]
pub struct Scheduler {
    pub parts: BTreeMap<JobId, Part>,
    pub grants: Tree<GrantId, Grant>,
    /// The workers that are here, or were lately.
    pub visitors: Tree<WorkerId, Visitor>,
    visitor_names: roster::WorkerNames,
    /// Ready tasks that are kept out of their queue for a while.
    pub deferred: Tree<(Until, JobId, TaskNumber), ()>,
    pub activity: activity::Activity,
    pub(crate) market: market::Market,
    /// The newest job that the map partition has announced. An older one without a part was removed.
    newest_job: JobId,
    /// The jobs that may have ready tasks, or news for the map partition.
    active: BTreeSet<JobId>,
    /// A stay that began no later than this may be one that has been forgotten.
    visitor_horizon: Time,
    /// How many tasks were parked for their inputs in this tick, and still are.
    staging: u32,
    leases_granted: u64,
    /// The grants that get orders after this entry, and from which ticket.
    #[serde(skip)]
    notices: Vec<(GrantId, Ticket)>,
}

tablestack_tables::persist!(Scheduler {
    values: market, newest_job, active, visitor_horizon, staging, leases_granted;
    tables: parts, grants, visitors, visitor_names, deferred, activity;
    scratch: notices
});

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Until {
    Tick(u64),
    /// Until the outbox to this partition has room.
    Room(PartitionId),
}

impl Scheduler {
    /// Whether no task runs or waits its turn, and no worker is on its way out.
    pub(crate) fn is_idle(&self) -> bool {
        self.active.is_empty()
            && self.deferred.is_empty()
            && self.grants.iter().all(|(_, grant)| grant.leases.is_empty() && !grant.draining)
    }

    pub(crate) fn take_notices(&mut self) -> Vec<(GrantId, Ticket)> {
        let mut notices = std::mem::take(&mut self.notices);
        notices.sort_unstable();
        notices.dedup_by_key(|&mut (grant, _)| grant);
        notices
    }
}
