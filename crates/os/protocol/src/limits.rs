//! Every limit of the operating system's that two of its parts must agree on. The database's are re-exported.
//!
//! First come times, then sizes, and last those sizes that a request can exceed: see [`Limit`](crate::Limit).

use std::time::Duration;

pub use tablestack_wire::limits::*;

/// A worker sends an exchange for each of its sessions at least this often.
pub const HEARTBEAT: Duration = Duration::from_millis(500);
/// A session that has been silent for this many ticks gets no new tasks.
pub const QUIET_TICKS: u64 = 12;
/// A session that has been silent for this many ticks expires, and its tasks run elsewhere.
pub const LEASE_TICKS: u64 = 50;
/// A new leader gives each worker this long to find it, but only once between two renewals of a session. With the lease
/// and an election, this stays under the promised ten seconds.
pub const GRACE_TICKS: u64 = 15;
/// While other workers are still finding a new leader, a session lasts up to this long without a renewal. The elections
/// count, so this stays under the ten seconds too.
pub const LONGEST_SILENCE_TICKS: u64 = 90;
/// A worker stops a session's tasks this long after it *sent* the last exchange that was answered,
/// which is before the partition can give them away.
pub const SELF_FENCE: Duration = Duration::from_millis(4_700);
/// A worker returns a task that has waited this long for its slots there.
pub const RESERVE_PATIENCE: Duration = Duration::from_millis(400);
/// A task counts as a poison task when this many workers have died while running it.
pub const POISON_LOSSES: u8 = 3;
/// A task fails when this many workers have died while running it.
pub const MAX_LOSSES: u8 = 6;
/// A task is to blame for failures that might be its workers' when it has had them on this many nodes.
pub const MAX_OPINIONS: usize = 16;
/// So many workers that die together with their partition's leader count as one. That is nearly always an
/// outage, but the task may be what takes their machine down.
pub const OUTAGES_IN_A_LOSS: u8 = 10;
/// A mount loses its locks on a file if it does not renew them for this long.
pub const LOCK_LEASE: Duration = Duration::from_secs(15);

pub const MAX_ID_BYTES: usize = 200;
pub const MAX_PATH_BYTES: usize = 4096;
pub const MAX_PART_BYTES: usize = 255;
pub const MAX_MESSAGE_BYTES: usize = 64 << 10;
/// The state of a mailbox, or of a task that works in steps.
pub const MAX_STATE_BYTES: usize = 1 << 20;
pub const MAX_ERROR_BYTES: usize = 8 << 10;
/// What is kept of a program's standard output, and as much of its standard error.
pub const LOG_BYTES: usize = 256 << 10;
/// How much of the end of that output is kept in the log's row.
pub const LOG_END_BYTES: usize = 1 << 10;
/// A task keeps the logs of this many attempts: its first that left one, and its latest.
pub const LOGS_KEPT: usize = 8;
/// How much of a program's command line is shown, and kept once it is done.
pub const COMMAND_LINE_BYTES: usize = 4 << 10;
/// How many of a task's latest attempts have rows in `attempts`, and how much of each one's error.
pub const ATTEMPTS_KEPT: u32 = 100;
pub const ATTEMPT_ERROR_BYTES: usize = 1 << 10;
/// The GPUs of one worker.
pub const MAX_GPUS: u32 = 64;
/// The resources of one task or worker. It may have as many labels.
pub const MAX_RESOURCE_NAMES: usize = 32;
/// Tasks of one job on one partition.
pub const MAX_TASK_NUMBER: u32 = 1 << 28;

/// The partitions of a growing job. Whoever follows it has a read waiting on each.
pub const MAX_HOMES: usize = 16;
/// One task of a growing job, with all its lists.
pub const MAX_NAMED_TASK_BYTES: usize = MAX_UNCUT_BYTES;

/// One string in a line of a job file.
pub const MAX_STRING_BYTES: usize = 64 << 20;
/// The lists of a task are cut into [sections](crate::sections) of this size.
pub const MAX_SECTION_BYTES: usize = 256 << 10;
/// A line of a job file. That is enough for a million of the longest paths and ids in each of its lists.
pub const MAX_LINE_BYTES: usize = 32 << 30;
/// A worker is told of no more tasks at once when their assignments come to this much. It then asks for the rest.
pub const ASSIGNMENTS_BYTES: usize = 8 << 20;

/// A worker's reserve is at most this many times its slots, and one task more.
pub const MAX_RESERVE_A_SLOT: u32 = 8;

/// A message body up to this size is kept in its row; a larger one on disk, like a file.
pub const INLINE_BODY_BYTES: usize = 512;

/// The weight of one attempt's effects, however much memory the stores have.
pub const MAX_STAGED_BYTES: usize = 2 << 30;
/// Effects of this weight are committed even on a store that is full, so that ordinary tasks still finish.
pub const LIGHT_EFFECTS_BYTES: u64 = 4 << 10;
/// A task that has staged this much when a disk is full, and was postponed before, is taken for the cause and fails.
pub const MAX_EFFECTS_ON_FULL_DISK: usize = 64 << 20;
/// What an effect weighs besides its names and the bytes in its row: staged, planned and applied.
pub const EFFECT_WEIGHT: usize = 192;
/// The weight of the lookups that may wait for names at one partition, and of the other transactions.
pub const PARKED_LOOKUPS_WEIGHT: usize = 2 << 20;
pub const PARKED_CHANGES_WEIGHT: usize = 32 << 20;
/// The workers that one partition knows of: those that are there, or were lately.
pub const MAX_WORKER_ROWS: usize = 32 << 10;
/// The pairs of a mount and a file that it has locked, on one partition.
pub const MAX_LOCK_LEASES: usize = 16 << 10;
/// The locks under those leases.
pub const MAX_LOCK_ROWS: usize = 32 << 10;
/// The locks that one mount holds on one file.
pub const MAX_LOCKS_ON_FILE: usize = 1 << 10;
/// The mounts whose latest appends a file remembers.
pub const MAX_APPENDERS: usize = 64;
/// A named mailbox with this many messages pushes back on its senders.
pub const MAILBOX_MESSAGES: u64 = 1 << 20;

tablestack_wire::limits! {
    NAME: "a name", MAX_ID_BYTES, "bytes", "choose a shorter one";
    LINK_TARGET: "the target of a link", MAX_PATH_BYTES, "bytes", "choose a shorter one";
    PATH_PART: "a part of a path", MAX_PART_BYTES, "bytes", "choose a shorter name";
    MESSAGE: "a message", MAX_MESSAGE_BYTES, "bytes", "put a file, and send its path";
    STATE: "a receiver's state", MAX_STATE_BYTES, "bytes", "keep the rest in a file";
    LOOKUPS: "a request", PAGE_ROWS, "lookups", "send it in several";
    LOCKS: "a mount", MAX_LOCKS_ON_FILE, "locks on one file", "lock fewer, longer ranges";
    EFFECTS: "an attempt", MAX_STAGED_BYTES, "bytes of effects", "split the task";
    ROOM: "an attempt", MIN_ROOM_BYTES, "bytes of effects, for what its stores have left of their --memory-limit",
        "split the task, or give the stores more memory";
    EFFECTS_ON_FULL_DISK: "an attempt", MAX_EFFECTS_ON_FULL_DISK, "bytes of small files and messages while a disk is full",
        "split the task, or give the stores more disk";
}

/// Cuts an error message to the length that is kept.
pub fn abridge(error: &str) -> &str {
    &error[..error.floor_char_boundary(MAX_ERROR_BYTES)]
}
