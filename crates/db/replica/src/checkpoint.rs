//! A checkpoint, and its place in a partition's history.

use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tablestack_engine::Database;
use tablestack_wire::PartitionId;
use tablestack_wire::content::Address;

/// A partition's tables as they were after one entry.
#[derive(Clone)]
pub struct Checkpoint {
    pub mark: Mark,
    pub database: Arc<Database>,
}

/// Where in its partition's history a checkpoint stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub partition: PartitionId,
    pub index: u64,
    pub term: u64,
    /// No later entry has a blob below this address.
    pub blob_log: Address,
}
