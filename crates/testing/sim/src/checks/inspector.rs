//! The checks and counts that the world itself calls.

use super::Losses;
use super::strangers::try_stranger;
use crate::promise::INVARIANTS;
use std::sync::Mutex;
use tablestack_engine::streams::RawMessage;
use tablestack_engine::{Application, Database};
use tablestack_files::FileMessage;
use tablestack_kernel::OS;
use tablestack_mail::MailMessage;
use tablestack_protocol::limits::{ASSIGNMENTS_BYTES, LEASE_TICKS};
use tablestack_replica::Weighed;
use tablestack_scheduler::{SchedulerMessage, TaskMail};
use tablestack_sim_core::Subject;
use tablestack_sim_core::record::{count, ensure};
use tablestack_sim_core::world::{World, lock};

#[derive(Default)]
pub struct Inspector {
    pub losses: Mutex<Losses>,
}

impl Subject for Inspector {
    fn application(&self) -> &'static Application {
        &OS
    }

    fn timeout_ticks(&self) -> u64 {
        LEASE_TICKS
    }

    fn on_request(&self, database: &Database, request: &Weighed) {
        try_stranger(database, request);
    }

    fn on_push(&self, assignments: &[u8]) {
        let bytes = assignments.len();
        ensure!(INVARIANTS, bytes <= ASSIGNMENTS_BYTES, "a worker is sent assignments of {bytes} bytes");
    }

    fn on_message(&self, message: RawMessage) {
        if let Some(what) = describe(message) {
            count(what);
        }
    }

    fn on_step(&self, world: &World) {
        lock(&self.losses).watch(world.work_databases(), world.network.now);
    }
}

/// Names the partition messages that show a rare path being reached.
fn describe(message: RawMessage) -> Option<&'static str> {
    if message.decode::<TaskMail>().is_some() || matches!(message.decode(), Some(MailMessage::Deliver { .. }))
    {
        return Some("stream: a message crossed");
    }
    if let Some(SchedulerMessage::Doomed { .. }) = message.decode() {
        return Some("stream: a task was doomed");
    }
    Some(match message.decode()? {
        FileMessage::Walk(..) => "stream: a path was walked",
        FileMessage::Revoke(..) => "stream: a reader bit was revoked",
        FileMessage::Borrow(..) => "stream: a name was asked for",
        FileMessage::Prepared { .. } => "stream: an intent was granted",
        FileMessage::Denied(..) => "stream: an intent was denied",
        FileMessage::KeepAsLoan(..) => "stream: an intent became a loan",
        FileMessage::Offer(..) => "stream: a file was passed around by way of its home",
        FileMessage::Recall(..) => "stream: a loan was recalled",
        FileMessage::Spread(..) => "stream: a directory has spread",
        FileMessage::Purge(..) => "stream: a directory was purged",
        _ => return None,
    })
}
