//! The engine and the services of format 11, frozen as they were at commit `4637c3a`.
//!
//! A folder of format 11 ends with log entries that no checkpoint covers. Each replica has a different number of them, and
//! all must arrive at the same rows, cut into the same pages. Only the code that first ran those entries is sure to do that.
//! So this crate loads such checkpoints and replays such entries, and the live code knows nothing of either. The kernel's
//! `upgrade` module takes the rows over at a partition's first entry of a later format.
//!
//! The copy has nothing that replaying does not need: no reads, pushes, SQL columns, invariants or tests.
//!
//! **Never change what this code does, not even to fix a bug.** `docs/formats.md` lists the few edits that are allowed.

mod cluster;
pub mod engine;
pub mod files;
pub mod jobs;
pub mod mail;
mod partition;
pub mod protocol;
pub mod scheduler;
pub mod wire;

pub use partition::{LossAdmitted, Os, Partition};

use tablestack_engine::streams::RawMessage;

/// Reads an old partition message as its sender meant it. `None` if it is of another type.
pub fn decode<M: engine::Message>(RawMessage { id, format, bytes }: RawMessage) -> Option<M> {
    engine::streams::RawMessage { id, format, bytes }.decode()
}
