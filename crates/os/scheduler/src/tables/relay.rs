//! What a job's [relay](tablestack_protocol::jobs) remembers.

use serde::{Deserialize, Serialize};
use tablestack_tables::Row;

#[derive(Clone, Copy, Default, Serialize, Deserialize, Row)]
pub(crate) struct Relay {
    /// It has forwarded only the pins of blocks below this.
    pub forwarded_below: u32,
    /// Whether the job has had a second submitter, so that it forwards no more.
    pub is_closed: bool,
}
