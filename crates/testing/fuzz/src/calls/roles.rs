//! What the call of each role must leave alone, said in rows. The store says it in procedures, so each checks the other.

use super::partition::Admitted;
use crate::asks::Kernel;
use bytes::Bytes;
use tablestack_engine::Database;
use tablestack_protocol::roles::Role::{self, Admin, Holder, Submitter, Worker};
use tablestack_protocol::{WorkerId, codec::encode};

/// Some rows, and who may change them besides a store.
struct Guarded {
    name: &'static str,
    writers: &'static [Role],
    /// They are encoded as seen by the worker who calls, if it is one.
    rows: fn(&Database, Option<WorkerId>) -> Bytes,
}

const WRITERS: &[Role] = &[Submitter, Worker, Admin];

const GUARDED: [Guarded; 13] = [
    Guarded { name: "what was received", writers: &[], rows: |it, _| encode(&it.streams.received) },
    Guarded { name: "the time", writers: &[], rows: |it, _| encode(&(it.now(), it.stamp().date())) },
    Guarded { name: "the epoch", writers: &[Admin], rows: |it, _| encode(&it.stamp().epoch) },
    Guarded { name: "the map", writers: &[Admin], rows: |it, _| encode(it.map()) },
    Guarded { name: "jobs", writers: &[Submitter, Admin], rows: |it, _| encode(&it.os().jobs) },
    Guarded { name: "the state of a mailbox", writers: &[Submitter, Admin], rows: mailbox_states },
    Guarded { name: "another worker's session", writers: &[Admin], rows: sessions_of_others },
    Guarded { name: "tasks", writers: WRITERS, rows: |it, _| encode(&it.os().scheduler.parts) },
    Guarded { name: "mail", writers: WRITERS, rows: |it, _| encode(&it.os().mail) },
    Guarded { name: "names", writers: WRITERS, rows: |it, _| encode(it.os().files.names.entries()) },
    Guarded { name: "content", writers: WRITERS, rows: |it, _| encode(&it.content) },
    Guarded {
        name: "the blocks of volumes",
        writers: WRITERS,
        rows: |it, _| encode(&it.volumes.volume_blocks),
    },
    Guarded { name: "holders", writers: &[Admin, Holder], rows: |it, _| encode(&it.holders.holders) },
];

fn mailbox_states(database: &Database, _: Option<WorkerId>) -> Bytes {
    let used = database.os().mail.mailboxes.iter().filter(|(_, it)| it.consumed > 0 || !it.state.is_empty());
    encode(&used.map(|(name, it)| (name, it.version, &it.state, it.consumed)).collect::<Vec<_>>())
}

fn sessions_of_others(database: &Database, worker: Option<WorkerId>) -> Bytes {
    encode(
        &database
            .os()
            .scheduler
            .sessions
            .iter()
            .filter(|(id, _)| Some(id.worker) != worker)
            .collect::<Vec<_>>(),
    )
}

/// The rows that a call may not change, as they were before it.
pub struct Before(Vec<(&'static Guarded, Bytes)>);

impl Before {
    pub fn of(database: &Database, call: &Admitted) -> Before {
        let forbidden = GUARDED.iter().filter(|guarded| !guarded.writers.contains(&call.role));
        Before(forbidden.map(|guarded| (guarded, (guarded.rows)(database, call.worker))).collect())
    }

    pub fn compare(self, database: &Database, call: &Admitted) {
        for (Guarded { name, rows, .. }, before) in self.0 {
            let role = call.role;
            assert!(
                rows(database, call.worker) == before,
                "a {role} has changed {name}: {:?}",
                call.invocation
            );
        }
    }
}
