//! The numbered stream that runs from each partition to each other one.
//!
//! A procedure sends a *partition message* by adding it to an outbox, in its own transaction. Messages leave in
//! batches, which are numbered from 0 for each pair of partitions. The receiver stores a batch's number together with
//! its effects, and so drops repeats.

use crate::{Format, PartitionId, Time};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tablestack_schema::Row;

#[derive(Clone, Debug, Serialize, Deserialize, Row)]
pub struct Batch {
    /// When its messages were sent.
    pub at: Time,
    /// The format of its messages, which is that of the entry that sent them.
    pub format: Format,
    /// Partition messages, encoded one after another. They are masked, since they may hold keys.
    #[column(secret)]
    pub messages: Bytes,
}

/// Applies batches `first..` from another partition, skipping those applied before, and none at all
/// if there is a gap. The answer is the number of the next batch wanted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Deliver {
    pub from: PartitionId,
    /// The sender has no batch between this number and `first`. Numbers are skipped only where a partition has had an
    /// [unsafe recovery](crate::cluster::ClusterMap::after_unsafe_recovery), and may have lost its last entries.
    pub after: u64,
    pub first: u64,
    pub batches: Vec<Batch>,
}

/// Drops from outboxes the batches below each number, which their receivers have committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trim {
    pub delivered: Vec<(PartitionId, u64)>,
}
