//! The events that say who has asked for what. They are since format 14.

use crate::Name;
use crate::roles::Credential;
use serde::{Deserialize, Serialize};

/// A request that a store has dealt with outside any partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Note {
    pub caller: Credential,
    /// Whether it lacked a right. Otherwise it was carried out.
    pub is_refusal: bool,
    pub what: Name,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NoteEvents(pub Vec<Note>);

impl NoteEvents {
    pub const MOST: usize = 16;
}
