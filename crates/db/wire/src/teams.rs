//! Teams, and the credentials that belong to them. The map carries them, so every store knows a caller's team.

use crate::Name;
use crate::roles::Credential;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Teams {
    pub rows: BTreeMap<Name, Team>,
    /// A credential never changes its team.
    pub members: BTreeMap<Credential, Name>,
}

/// A team's share, and its ceilings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Team {
    /// It is at least 1.
    pub weight: u32,
    pub max_slots: Option<u32>,
    pub max_priority: Option<i8>,
}

/// The credentials that have no team count together as one such team.
impl Default for Team {
    fn default() -> Team {
        Team { weight: 1, max_slots: None, max_priority: None }
    }
}

impl Teams {
    pub fn of(&self, credential: Credential) -> Option<(&Name, &Team)> {
        self.rows.get_key_value(self.members.get(&credential)?)
    }
}
