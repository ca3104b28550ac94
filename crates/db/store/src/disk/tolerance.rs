//! Which damage a store can start in spite of.

use crate::error::{Result, StoreError};
use tablestack_wire::PartitionId;
use tablestack_wire::cluster::ClusterMap;

/// Lets a store start without what is damaged, if other replicas can make up for it.
pub fn tolerate(error: StoreError, partitions: &[PartitionId], map: &ClusterMap) -> Result<()> {
    if !error.is_damage() {
        return Err(error);
    }
    let alone =
        |id: &&PartitionId| map.partitions.get(id).is_none_or(|partition| partition.replicas.len() < 2);
    if let Some(&partition) = partitions.iter().find(alone) {
        return Err(StoreError::LastCopy { partition, damage: error.to_string() });
    }
    tracing::error!(?partitions, "{error}; setting it aside, to catch up from other replicas");
    Ok(())
}
