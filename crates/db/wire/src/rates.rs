//! How quickly each machine moves blocks, and which machines are slow.
//!
//! No machine can tell alone whether its own link is slow or all links are full. So the map partition compares them.

use crate::{HolderId, Name};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Direction {
    Sending,
    Receiving,
}

/// Tells the map partition what a worker's process can move, from format 15 on. The answer is whether the `strain` shows
/// its machine to be slow.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TellRates {
    pub machine: Name,
    /// In bytes a second, by [`Direction`], or 0 if nothing has gone that way.
    pub rates: [u64; 2],
    pub strain: Option<Strain>,
    /// The holders that the process has just had to leave out again, because they took its blocks far later than others.
    pub laggards: Vec<HolderId>,
}

impl TellRates {
    /// If more holders lag, the cause is probably the writer's own.
    pub const MOST_LAGGARDS: usize = 2;
}

/// For some time now, most of the holders that a process uses have kept its blocks waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Strain {
    pub direction: Direction,
    /// What the whole machine has moved meanwhile in its busier direction, in bytes a second.
    pub rate: u64,
}
