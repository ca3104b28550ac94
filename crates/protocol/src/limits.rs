//! Every limit that two parts of the system must agree on.

use std::time::Duration;

/// How often a leader counts a tick into its log. Ticks are the only measure of silence.
pub const TICK: Duration = Duration::from_millis(100);

/// A worker sends an exchange for each of its grants at least this often.
pub const HEARTBEAT: Duration = Duration::from_millis(500);
/// A grant that has been silent for this many ticks gets no new tasks.
pub const QUIET_TICKS: u64 = 12;
/// A grant that has been silent for this many ticks expires, and its tasks run elsewhere.
pub const LEASE_TICKS: u64 = 50;
/// A new leader gives each grant this long to find it, once for each renewal. With the lease and an
/// election, this stays under the promised ten seconds.
pub const GRACE_TICKS: u64 = 15;
/// A worker stops a grant's tasks this long after it *sent* the last exchange that was answered,
/// which is before the partition can give them away.
pub const SELF_FENCE: Duration = Duration::from_millis(4_700);
/// A task is a suspect when this many workers have died under it.
pub const SUSPECT_LOSSES: u8 = 3;
/// A task fails when this many workers have died under it.
pub const MAX_LOSSES: u8 = 6;
/// So many workers that die together with their partition's leader count as one. That is nearly always an
/// outage, but the task may be what takes their machine down.
pub const OUTAGES_IN_A_LOSS: u8 = 10;

pub const MAX_ID_BYTES: usize = 200;
pub const MAX_PATH_BYTES: usize = 4096;
pub const MAX_PART_BYTES: usize = 255;
pub const MAX_MESSAGE_BYTES: usize = 64 << 10;
/// The state of a mailbox, or of a task that works in steps.
pub const MAX_STATE_BYTES: usize = 1 << 20;
pub const MAX_ERROR_BYTES: usize = 8 << 10;
/// What is kept of a program's standard output, and as much of its standard error.
pub const LOG_BYTES: usize = 256 << 10;
/// Of that, the end stays in its row.
pub const LOG_END_BYTES: usize = 1 << 10;
/// All the stores that a cluster has ever had.
pub const MAX_STORES: usize = 1 << 14;
/// All the credentials that a cluster has ever revoked. Every map carries them.
pub const MAX_REVOKED: usize = 1 << 14;
/// Tasks of one job on one partition.
pub const MAX_TASK_NUMBER: u32 = 1 << 28;

/// The partitions of a growing job. Whoever follows it has a read waiting on each.
pub const MAX_HOMES: usize = 16;
/// One task of a growing job, with all its lists.
pub const MAX_NAMED_TASK_BYTES: usize = 64 << 20;

/// A message body up to this size is kept in its row; a larger one on disk, like a file.
pub const INLINE_BODY_BYTES: usize = 512;
/// Content up to this size is attached to the call that links it; larger content is uploaded.
pub const ATTACHED_BYTES: usize = 64 << 10;
/// The size of every block of an upload but its last.
pub const BLOCK_BYTES: usize = 1 << 20;
/// The most bulk partitions that one upload is striped over.
pub const MAX_STRIPES: usize = 8;
/// An upload that is neither touched nor linked for this many ticks is abandoned.
pub const UPLOAD_TICKS: u64 = 300;

/// Senders cut their work into calls of about this size, attachment included.
pub const CALL_BYTES: usize = 1 << 20;
/// One task's line cannot be cut, so a frame may be far larger than [`CALL_BYTES`].
pub const MAX_FRAME_BYTES: usize = 256 << 20;
/// The most rows in one page of a listing, or messages in one lease.
pub const PAGE_ROWS: usize = 4096;
/// A named mailbox with this many messages pushes back on its senders.
pub const MAILBOX_MESSAGES: u64 = 1 << 20;
