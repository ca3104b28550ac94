//! What a query's caller may see, when [teams' directories](tablestack_wire::teams) are closed to it.

use std::sync::Arc;
use tablestack_wire::cluster::ClusterMap;
use tablestack_wire::teams::{ClosedNames, Party, Teams};

/// A caller to whom some directory is closed. A view leaves out the rows that it may not see.
pub struct Viewer {
    pub(super) map: Arc<ClusterMap>,
    pub party: Party,
}

impl Viewer {
    pub fn teams(&self) -> &Teams {
        &self.map.teams
    }

    pub fn closed(&self) -> ClosedNames {
        self.teams().closed_to(&self.party)
    }

    pub fn sees_path(&self, path: &str) -> bool {
        self.map.format().during(|| self.teams().require_path(&self.party, path)).is_ok()
    }

    /// Whether it may see what the jobs and mounts of this party do.
    pub fn sees_work_of(&self, party: &Party) -> bool {
        self.teams().require_job(&self.party, party).is_ok()
    }
}
