//! The coordinator's side of a view: what a query wants of it, and the pieces into which that is cut.

use super::keys::Keys;
use super::shape::Shape;
use super::viewer::Viewer;
use crate::error::{Error, Result};
use crate::snapshot::GlobalSnapshot;
use datafusion::execution::memory_pool::MemoryReservation;
use std::sync::Arc;
use tablestack_wire::PartitionId;
use tablestack_wire::cluster::PartitionKind;
use tablestack_wire::roles::Role;

/// About what one gathered row costs, apart from a long name.
const ROW_BYTES: usize = 128;

/// What a query wants of one view.
pub struct Wanted {
    pub snapshot: Arc<GlobalSnapshot>,
    pub columns: Vec<usize>,
    pub keys: Keys,
    pub(crate) shape: Shape,
    /// All that the catalog lists.
    pub(crate) listed: &'static [Shape],
    /// For what is gathered on the coordinator.
    pub(crate) memory: MemoryReservation,
}

/// The part of a scan that one partition does.
#[derive(Clone)]
pub struct Piece<G = ()> {
    pub partition: PartitionId,
    /// What the scan cannot see in its own partition's snapshot.
    pub given: Arc<G>,
    pub size: Size,
}

/// A guess at how many rows a piece has.
#[derive(Clone, Copy)]
pub enum Size {
    Few = 1,
    Some = 1_000,
    Many = 1_000_000,
}

impl Wanted {
    /// Whether any of these columns is wanted.
    pub fn any_of(&self, names: &[&str]) -> bool {
        self.columns.iter().any(|&column| names.contains(&self.shape.columns[column].name))
    }

    /// The partitions of these kinds that the conditions on `partition_id` allow.
    pub async fn partitions(&self, kinds: &[PartitionKind]) -> Result<Vec<PartitionId>> {
        let map = self.snapshot.map().await?;
        let all = kinds.iter().flat_map(|&kind| map.of_kind(kind));
        Ok(all.filter(|&partition| self.keys.allow_partition(partition)).collect())
    }

    /// All partitions that the conditions on `partition_id` allow.
    pub async fn all_partitions(&self) -> Result<Vec<PartitionId>> {
        self.partitions(&[PartitionKind::Map, PartitionKind::Work, PartitionKind::Bulk]).await
    }

    /// `None` if the caller may see every row.
    pub async fn viewer(&self) -> Result<Option<Viewer>> {
        let Some(caller) = self.snapshot.cluster.caller().filter(|it| it.role == Role::Submitter) else {
            return Ok(None);
        };
        let map = self.snapshot.map().await?;
        let party = map.teams.party_of(caller);
        Ok(map.teams.restricts(&party).then_some(Viewer { map, party }))
    }

    /// The error for a caller who may not ask this. `events` gets it too, so it must name nothing that is closed.
    pub async fn refuse(&self, why: impl ToString) -> Error {
        let why = why.to_string();
        self.snapshot.cluster.note(true, format!("{}: {why}", self.shape)).await;
        Error::Forbidden(why)
    }

    /// Counts gathered rows against the limit on memory.
    pub fn charge(&self, rows: usize, bytes: usize) -> Result<()> {
        Ok(self.memory.try_grow(rows * ROW_BYTES + bytes)?)
    }
}

/// Gives each partition the same.
pub fn pieces<G>(partitions: impl IntoIterator<Item = PartitionId>, given: G, size: Size) -> Vec<Piece<G>> {
    let given = Arc::new(given);
    partitions.into_iter().map(|partition| Piece { partition, given: given.clone(), size }).collect()
}
