//! The frames between a client or worker and a store.

use crate::cluster::ClusterMap;
use crate::codec::Encoded;
use crate::content::Extent;
use crate::exchange::{Claim, Orders};
use crate::procedures::{Answer, Class, Invocation, Read};
use crate::{PartitionId, Stamp};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    /// Chosen by the client, and echoed in the answer. On one connection, the ids of calls count up.
    pub id: u64,
    pub stamp: Stamp,
    pub ask: Ask,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Ask {
    Call {
        partition: PartitionId,
        class: Class,
        /// Push this grant's orders to this connection from now on.
        orders_for: Option<Claim>,
        /// It goes into the log as it is.
        invocation: Encoded<Invocation>,
        attachment: Bytes,
    },
    /// A read that is refused with `NotYet` is tried again as the partition changes, for `wait_ms`.
    Read { partition: PartitionId, read: Read, wait_ms: u32 },
    /// Any replica answers, with a `Vec<Bytes>` that it has checked against the extents' checksums.
    Fetch { partition: PartitionId, extents: Vec<Extent> },
    /// Any store answers, with a [`StoreStatus`](crate::cluster::StoreStatus). The map in it is empty
    /// unless its version is above `known_map`, so asking who leads costs the same in any cluster.
    Status { known_map: u64 },
    /// Any store takes this map, if it is newer than its own, and passes it on. It is how an operator
    /// [forces](crate::membership::Abandon) the map partition itself.
    Impose(Box<ClusterMap>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Response {
    pub stamp: Stamp,
    pub tell: Tell,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Tell {
    Answer { id: u64, answer: Answer },
    Orders(Orders),
}
