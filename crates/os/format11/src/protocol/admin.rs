//! The calls by which an operator changes the cluster. All go to the map partition.

use crate::protocol::cluster::{Store, StoreState};
use crate::protocol::roles::Credential;
use crate::protocol::{NodeId, PartitionId};
use serde::{Deserialize, Serialize};
use tablestack_wire::refusals;

/// Adds a store, and answers with its number. If a store is already at that address, the answer is that store's number.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AddStore(pub Store);

/// Begins or ends a drain, or removes a store that holds nothing any more.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetStoreState {
    pub store: NodeId,
    pub state: StoreState,
}

/// Unsafe recovery. Gives up `stores` for good, and has `partitions` go on with the replicas that are left. It is for
/// partitions that have lost their majority, with those stores or with their logs. **What only the lost replicas had is
/// lost.**
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Abandon {
    pub stores: Vec<NodeId>,
    pub partitions: Vec<PartitionId>,
}

/// Revokes a credential for good. It goes into the map, so every store comes to know, and remembers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Revoke(pub Credential);

refusals! {
    pub enum AdminMisuse as Malformed {
        #[error("a store's address or zone is too long")]
        AddressTooLong,
        #[error("store numbers have run out")]
        TooManyStores,
        #[error("too many credentials have been revoked")]
        TooManyRevoked,
    }
}
