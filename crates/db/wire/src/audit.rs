//! The events that say who has asked for what. They are since format 14.

use crate::Name;
use crate::roles::Credential;
use serde::{Deserialize, Serialize};

/// A partition keeps the latest events of each ring apart, so that a flood of one sort pushes out no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ring {
    /// Requests and tasks that lacked a right.
    Refusals,
    /// What operators have done.
    Commands,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Note {
    pub ring: Ring,
    pub caller: Credential,
    pub what: Name,
}

/// Records what has happened at a store, outside any partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NoteEvents(pub Vec<Note>);

impl NoteEvents {
    pub const MOST: usize = 16;
}
