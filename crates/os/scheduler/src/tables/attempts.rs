//! What became of an attempt.

use serde::{Deserialize, Serialize};
use tablestack_protocol::resources::Usage;
use tablestack_protocol::{Name, Time, WorkerId};
use tablestack_tables::Row;

#[derive(Clone, Debug, Serialize, Deserialize, Row)]
pub struct AttemptRow {
    /// The worker that had its lease.
    pub worker: WorkerId,
    /// How it ended.
    pub outcome: AttemptOutcome,
    /// Why it did not succeed.
    pub error: Option<Name>,
    /// The memory that its task asked for, or 0.
    pub memory_mb: u32,
    /// What its processes used, if its worker has said.
    pub usage: Option<Usage>,
    /// When its work began.
    pub started_at: Time,
    /// When its end was recorded.
    pub finished_at: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AttemptOutcome {
    Done,
    Failed,
    /// Its worker fell silent.
    Lost,
    /// It had no effect, through no fault of its task's.
    Interrupted,
    Cancelled,
}

impl AttemptOutcome {
    pub fn as_str(self) -> &'static str {
        match self {
            AttemptOutcome::Done => "done",
            AttemptOutcome::Failed => "failed",
            AttemptOutcome::Lost => "lost",
            AttemptOutcome::Interrupted => "interrupted",
            AttemptOutcome::Cancelled => "cancelled",
        }
    }
}
