//! A worker, as one partition knows it.

use crate::protocol::Time;
use crate::protocol::exchange::Worker;
use serde::{Deserialize, Serialize};

/// A worker as this partition last saw it. Of all partitions' rows, the one with the latest stay is true.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkerRow {
    pub worker: Worker,
    /// The number of its latest stay at the partition.
    pub stay: u64,
    /// When that stay began, by the worker's account.
    pub since: Time,
    /// Whether it is active, has left, was lost, or went on elsewhere.
    pub presence: Presence,
    /// When it last opened or closed a session here.
    pub seen_at: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Presence {
    /// Here, or sent on to another partition.
    Active,
    Left,
    Lost,
    /// It has ended this stay, but not its work. Its next stay may be under a new name.
    WentOn,
}
