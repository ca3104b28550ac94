//! The messages between stores.

use serde::{Deserialize, Serialize};
use tablestack_protocol::{NodeId, PartitionId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerMessage {
    pub from: NodeId,
    /// The partition that it is for.
    pub partition: PartitionId,
}
