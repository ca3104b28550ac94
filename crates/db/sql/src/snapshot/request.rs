//! What a coordinator and the stores that hold partitions' snapshots for it say to each other, on the stores' own port.

use super::question::Asked;
use crate::error::Error;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tablestack_net::Service;
use tablestack_wire::roles::{Credential, Role};
use tablestack_wire::{Epoch, NodeId, PartitionId, Refusal};

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// The first on a line, whose file is counted against this role. It has no reply.
    For(Role),
    /// Is answered with a new epoch and the map, and keeps that epoch open until this line's next request.
    Open,
    /// Keeps the snapshot until this line's next request, and is answered with its counts of unsafe recoveries and unsure saves.
    Hold {
        epoch: Epoch,
        partition: PartitionId,
    },
    Ask {
        epoch: Epoch,
        partition: PartitionId,
        question: Asked,
    },
    Run {
        epoch: Epoch,
        partition: PartitionId,
        plan: Bytes,
        /// What the view gives this partition, encoded.
        given: Bytes,
    },
    /// It only ends what the line holds, and has no reply.
    LetGo,
    /// Nobody will ask for a snapshot of this epoch again. It has no reply.
    Release(Epoch),
    /// Makes the rest of this line a [detour](super::detour) to another store.
    Detour {
        to: NodeId,
        service: Service,
    },
    /// Is answered with the cluster's time.
    Now,
    /// Is answered with whether the store is about to refuse new work for want of memory, or does so already.
    IsFull,
    /// Like `For`, from format 15 on.
    ForCaller(Credential),
}

/// The last three end a request.
#[derive(Serialize, Deserialize)]
pub enum Reply {
    Working,
    /// The store is short of files, or is stopping. So this line is not to be parked, and its end is no death.
    HangUpAfterwards,
    Data(Bytes),
    Done,
    Refused(Refusal),
    Failed(Error),
}
