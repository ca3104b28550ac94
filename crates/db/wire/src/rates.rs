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

/// Tells the map partition what a worker's process has just moved, from format 15 on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TellRates {
    pub machine: Name,
    /// In bytes a second, in its busier direction.
    pub rate: u64,
    pub strain: Option<Strain>,
    /// The holders that the process has just had to leave out again, and that have not once been quick in between.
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
    /// The most that the whole machine has lately moved in its busier direction, in bytes a second.
    pub rate: u64,
    /// The highest median that the process has been told in the same time. The others may have run out of work since.
    pub median: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Comparison {
    /// Whether the strain shows the machine to be slow.
    pub is_slow: bool,
    /// The median rate of the machines that are moving blocks at present, or 0 if they are too few.
    pub median: u64,
    /// How many machines have told their rates in the last minutes.
    pub machines: u32,
}

impl Comparison {
    /// Fewer machines have no median.
    pub const FEWEST_MACHINES: u32 = 3;
}
