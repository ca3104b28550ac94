//! The last few things that an operator would want to know happened here.

use crate::Kernel;
use serde::{Deserialize, Serialize};
use tablestack_protocol::{Name, Time};
use tablestack_tables::Tree;

const KEPT: u64 = 2048;

#[derive(Clone, Default, Serialize)]
pub struct Events {
    pub rows: Tree<u64, Event>,
    next: u64,
}

tablestack_tables::persist!(Events { values: next; tables: rows });

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    pub at: Time,
    pub kind: EventKind,
    pub subject: Name,
    pub detail: Name,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EventKind {
    Election,
    WorkerLost,
    AttemptFailed,
    AttemptRepeated,
    DirectorySpread,
    JobEnded,
    StoreChanged,
    ReplicasMoved,
    Forced,
    WorkerDrained,
    Revoked,
}

impl EventKind {
    pub fn as_str(self) -> &'static str {
        match self {
            EventKind::Election => "election",
            EventKind::WorkerLost => "worker_lost",
            EventKind::AttemptFailed => "attempt_failed",
            EventKind::AttemptRepeated => "attempt_repeated",
            EventKind::DirectorySpread => "directory_spread",
            EventKind::JobEnded => "job_ended",
            EventKind::StoreChanged => "store_changed",
            EventKind::ReplicasMoved => "replicas_moved",
            EventKind::Forced => "forced",
            EventKind::WorkerDrained => "worker_drained",
            EventKind::Revoked => "revoked",
        }
    }
}

impl Kernel {
    pub(crate) fn log_event(&mut self, kind: EventKind, subject: Name, detail: impl Into<Name>) {
        let event = Event { at: self.now(), kind, subject, detail: detail.into() };
        let events = &mut self.events;
        events.rows.insert(events.next, event);
        if let Some(oldest) = events.next.checked_sub(KEPT) {
            events.rows.remove(&oldest);
        }
        events.next += 1;
    }
}
