//! How well a partition is, or the whole cluster.

use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Health {
    /// It has a leader, and all its replicas vote and have caught up.
    Healthy,
    /// It has a leader.
    Degraded,
    Unavailable,
}
