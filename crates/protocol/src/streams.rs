//! The numbered stream that runs from each partition to each other one.
//!
//! A procedure posts records to an outbox, in its own transaction. They leave in parcels, numbered
//! from 0 for each pair. The receiver stores the number with their effects, and so drops repeats.

use crate::{PartitionId, Time};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Parcel {
    /// When its records were posted.
    pub at: Time,
    /// The kernel's own records, encoded one after another.
    pub records: Bytes,
}

/// Applies parcels `first..` from another partition, skipping those applied before, and none at all
/// if there is a gap. The answer is the number of the next parcel wanted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Deliver {
    pub from: PartitionId,
    /// The sender has no parcel between this number and `first`. Numbers are skipped only where a
    /// partition was [forced](crate::membership::Abandon), and has lost its last entries.
    pub after: u64,
    pub first: u64,
    pub parcels: Vec<Parcel>,
}

/// Drops from outboxes the parcels below each number, which their receivers have committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trim {
    pub delivered: Vec<(PartitionId, u64)>,
}
