//! The tables. To add one, [declare](declare) it and name it in [`TABLES`].
//!
//! A partition's own rows seldom tell the whole story: a job's name is on the map partition, a file's
//! path is spread over many, and a message may be on its way. So a table first asks the snapshot
//! questions, and then *gives* each partition what it lacks to yield finished rows.

#[macro_use]
mod declare;

mod catalog;
pub mod cluster;
pub mod dependencies;
pub mod files;
pub mod jobs;
mod logs;
mod mail;
pub mod namespace;
mod partitions;
pub mod tasks;
pub mod transit;
pub mod workers;

pub use catalog::reference;
pub use declare::{Origin, Table};

use crate::error::Result;
use crate::plan::Keys;
use crate::snapshot::Snapshot;
use datafusion::execution::memory_pool::MemoryReservation;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use tablestack_kernel::Kernel;
use tablestack_kernel::record::Record;
use tablestack_kernel::scheduler::Part;
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::{Inode, JobId, Name, PartitionId, TaskRef};

pub static TABLES: &[&Table] = &[
    &jobs::JOBS,
    &tasks::TASKS,
    &logs::LOGS,
    &dependencies::DEPENDENCIES,
    &workers::LEASES,
    &workers::WORKERS,
    &mail::MESSAGES,
    &mail::MAILBOXES,
    &files::DIRECTORIES,
    &files::FILES,
    &files::BLOCKS,
    &cluster::NODES,
    &cluster::PARTITIONS,
    &cluster::REPLICAS,
    &partitions::PARTITION_LOAD,
    &partitions::ACTIVITY,
    &partitions::STREAMS,
    &partitions::EVENTS,
    &catalog::COLUMNS,
];

/// About what one gathered row costs, apart from a long name.
const ROW_BYTES: usize = 128;

/// What a query wants of one table.
pub struct Wanted {
    pub table: &'static Table,
    pub snapshot: Arc<Snapshot>,
    pub columns: Vec<usize>,
    pub keys: Keys,
    /// For what is gathered on the coordinator.
    pub memory: MemoryReservation,
}

/// The part of a scan that one partition does.
pub struct Piece {
    pub partition: PartitionId,
    pub given: Arc<Given>,
    pub size: Size,
}

/// A guess at how many rows a piece has.
#[derive(Clone, Copy)]
pub enum Size {
    Few = 1,
    Some = 1_000,
    Many = 1_000_000,
}

/// What a scan cannot see in its own image. Each table fills in what it needs.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Given {
    pub keys: Keys,
    /// The wanted jobs. One that has been removed is not among them.
    pub jobs: Arc<BTreeMap<JobId, Name>>,
    /// The ids of tasks on other partitions.
    pub ids: BTreeMap<(JobId, TaskRef), Name>,
    /// What is on its way to this partition.
    pub inbound: Vec<Record>,
    pub names: namespace::Share,
    /// The files whose blocks are here: each one's upload, inode and path.
    pub uploads: Vec<(Inode, Inode, String)>,
}

/// What a scan reads.
#[derive(Clone)]
pub struct Source {
    pub image: Arc<Kernel>,
    pub given: Arc<Given>,
}

impl Wanted {
    fn any_of(&self, names: &[&str]) -> bool {
        self.columns.iter().any(|&column| names.contains(&self.table.columns[column].name))
    }

    /// The partitions of these kinds, or the one that `partition_id` must be.
    async fn partitions(&self, kinds: &[PartitionKind]) -> Result<Vec<PartitionId>> {
        let map = self.snapshot.map().await?;
        let only = self.keys.integer("partition_id");
        let all = kinds.iter().flat_map(|&kind| map.of_kind(kind));
        Ok(all.filter(|partition| only.is_none_or(|only| only == i64::from(partition.0))).collect())
    }

    fn given(&self) -> Given {
        Given { keys: self.keys.clone(), ..Given::default() }
    }

    /// Counts gathered rows against the limit on memory.
    fn charge(&self, rows: usize, bytes: usize) -> Result<()> {
        Ok(self.memory.try_grow(rows * ROW_BYTES + bytes)?)
    }
}

/// Gives each partition the same.
fn pieces(partitions: impl IntoIterator<Item = PartitionId>, given: Given, size: Size) -> Vec<Piece> {
    let given = Arc::new(given);
    partitions.into_iter().map(|partition| Piece { partition, given: given.clone(), size }).collect()
}

impl Given {
    /// The parts of the wanted jobs.
    fn parts<'a>(&'a self, image: &'a Kernel) -> impl Iterator<Item = (JobId, &'a Name, &'a Part)> {
        let parts = image.scheduler.parts.iter().filter(|(_, part)| !part.removed);
        parts.filter_map(|(job, part)| Some((*job, self.jobs.get(job)?, part)))
    }
}

impl Source {
    fn here(&self) -> PartitionId {
        self.image.partition()
    }

    /// The id of a task on this partition or another, unless its line is yet to be submitted.
    fn id_of(&self, job: JobId, task: TaskRef) -> Option<&Name> {
        let here = self.image.scheduler.task(job, task.number).filter(|_| task.partition == self.here());
        here.map(|task| &task.id).or_else(|| self.given.ids.get(&(job, task))).filter(|id| !id.is_empty())
    }
}
