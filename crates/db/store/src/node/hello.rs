//! The first frame of a connection between two stores.

use serde::{Deserialize, Serialize};
use tablestack_replica::Mark;
use tablestack_wire::{Name, NodeId, PartitionId};

#[derive(Serialize, Deserialize)]
pub struct Hello {
    pub from: NodeId,
    /// The store that is meant, so that another store which answers at its address gets none of its messages.
    pub to: NodeId,
    /// The name of the sender's application. No other could run its entries or load its checkpoints.
    pub application: Name,
    pub purpose: Purpose,
}

#[derive(Serialize, Deserialize)]
pub enum Purpose {
    Link,
    CatchUp(Offer),
    Fetch,
    /// Questions for pages of this partition's checkpoint.
    Pages(PartitionId),
    /// A link whose messages are mostly for the replica thread that runs this partition.
    LinkFor(PartitionId),
}

/// A checkpoint for a replica that is far behind.
#[derive(Serialize, Deserialize)]
pub struct Offer {
    pub mark: Mark,
    /// The size of the pages, which the receiver must hold beside its old tables.
    pub page_bytes: u64,
}
