//! The calls by which an operator changes the cluster. All go to the map partition.

use crate::NodeId;
use crate::cluster::{Store, StoreState};
use crate::limits::MAX_REPLICAS;
use crate::roles::Credential;
use serde::{Deserialize, Serialize};
use tablestack_wire::{Since, refusals};

/// Adds a store, and answers with its number. If a store is already at that address, the answer is that store's number.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AddStore(pub Store);

/// Begins or ends a drain, or removes a store that holds nothing any more.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetStoreState {
    pub store: NodeId,
    pub state: StoreState,
    /// Removes it even though some volumes may still need it.
    #[serde(with = "Since::<13>")]
    pub accepts_loss: bool,
}

/// Sets how many replicas each partition has, and how many holders each volume. The planner then adds or drops them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetReplicas {
    pub replicas: u16,
    pub volume_copies: u16,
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
        #[error("a cluster keeps from 1 to {MAX_REPLICAS} copies")]
        CopiesOutOfRange,
    }
}
