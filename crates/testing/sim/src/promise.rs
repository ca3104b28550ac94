//! What the operating system promises, beside what the database does.

pub use tablestack_sim_core::promise::*;

/// Jobs end as they should, with the right results, order and files.
pub const RIGHT_RESULTS: Promise = Promise("RightResults");
/// A task runs on one worker at a time, and a worker within its slots.
pub const ONE_LEASE: Promise = Promise("OneLease");
/// A dead worker loses its tasks within ten seconds.
pub const REASSIGNMENT: Promise = Promise("Reassignment");
/// Acknowledged messages arrive in order, and are consumed exactly once.
pub const MAIL: Promise = Promise("Mail");
/// File operations are linearizable (Herlihy and Wing, 1990), and acknowledged bytes stay readable.
pub const FILES: Promise = Promise("Files");
