//! Who a worker is, and how it proves that.

use crate::resources::Equipment;
use crate::{LeaseId, Name, SessionId, Since, WorkerId};
use serde::{Deserialize, Serialize};
use std::fmt;
use tablestack_schema::{Row, masked};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Row)]
pub struct Worker {
    /// Its name, which is unique to this incarnation of the worker.
    pub name: Name,
    /// The process that hosts it.
    pub node: Name,
    /// How many slots it has.
    pub slots: u32,
    /// Its memory, resources and labels.
    #[serde(with = "Since::<12>")]
    pub equipment: Equipment,
}

impl Worker {
    /// The name of a worker's incarnation of this number, from 0, such as `node/17.k3f9x-2`.
    pub fn later_name(first_name: &str, number: u64) -> Name {
        if number == 0 { first_name.into() } else { format!("{first_name}-{number}").into() }
    }

    /// The reverse of [`later_name`](Worker::later_name).
    pub fn split_name(name: &str) -> (&str, u64) {
        let split = name.rsplit_once('-').and_then(|(first, number)| Some((first, number.parse().ok()?)));
        split.unwrap_or((name, 0))
    }
}

/// The secret of one incarnation of a worker. The worker's id is a hash of this key. So workers that share a credential
/// still cannot speak for each other, and a store has nothing to remember.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct WorkerKey(#[serde(serialize_with = "masked")] pub u64);

impl WorkerKey {
    pub fn worker(self) -> WorkerId {
        let [a, b, c, d, e, f, g, h, ..] = *blake3::hash(&self.0.to_le_bytes()).as_bytes();
        WorkerId(u64::from_le_bytes([a, b, c, d, e, f, g, h]))
    }
}

impl fmt::Debug for WorkerKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "<the key of worker {}>", self.worker())
    }
}

/// Shows that a session is the sender's own. An exchange names its session, so only the key travels beside it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SessionProof {
    pub session: SessionId,
    pub key: WorkerKey,
}

/// Shows that the sender of a read holds a lease. Reads are never logged either.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LeaseProof {
    pub session_proof: SessionProof,
    pub lease_id: LeaseId,
}

/// A worker that is given next to no tasks, because it seems to be broken.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetAside {
    pub worker: Name,
    pub why: Name,
}

impl SetAside {
    /// The kind of the [alert](crate::cluster::Alert) that names such a worker, and says why.
    pub const ALERT: &str = "worker_set_aside";
}
