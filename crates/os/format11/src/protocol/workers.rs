//! Who a worker is, and how it proves that.

use crate::protocol::Name;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Worker {
    /// Its name, which is unique to this incarnation of the worker.
    pub name: Name,
    /// The process that hosts it.
    pub node: Name,
    /// How many slots it has.
    pub slots: u32,
}

/// A worker that is given next to no tasks, because it seems to be broken.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetAside {
    pub worker: Name,
    pub why: Name,
}
