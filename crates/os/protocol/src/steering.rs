//! Steering a running job, and the teams that share a cluster. All these calls go to the map partition, and are since
//! format 14.

use crate::Name;
use crate::teams::Team;
use serde::{Deserialize, Serialize};

/// What decides when a job's tasks start, besides the tasks themselves. Each of the job's partitions has a copy.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Steering {
    /// The team of the job's owner. It is empty if there is none.
    pub team: Name,
    /// That team's weight and ceilings.
    pub terms: Team,
    pub paused: bool,
    /// The priority that replaces those of the job's tasks.
    pub priority: Option<i8>,
}
