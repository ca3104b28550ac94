//! The database's limits, and the weights of calls.

use std::time::Duration;

/// How often a leader counts a tick into its log. Ticks are the only measure of silence.
pub const TICK: Duration = Duration::from_millis(100);

/// All the stores that a cluster has ever had.
pub const MAX_STORES: usize = 1 << 14;
/// All the credentials that a cluster has ever revoked. Every map carries them.
pub const MAX_REVOKED: usize = 1 << 14;
/// The unsafe recoveries of one partition. Each skips a share of the serial numbers that the partition gives out.
pub const MAX_UNSAFE_RECOVERIES: u32 = (1 << 12) - 1;

/// The size of every block of an upload but its last.
pub const BLOCK_BYTES: usize = 1 << 20;
/// The most bulk partitions that one upload is striped over.
pub const MAX_STRIPES: usize = 8;
/// An upload that is neither touched nor linked for this many ticks is abandoned.
pub const UPLOAD_TICKS: u64 = 300;

/// One argument that cannot be cut, of a call whose `SIZE` allows that.
pub const MAX_UNCUT_BYTES: usize = 64 << 20;
/// Heavier requests are the first to be pushed back.
pub const LIGHT_WEIGHT: usize = 256 << 10;
/// A partition message. A longer one travels in fragments.
pub const MAX_PARTITION_MESSAGE_BYTES: usize = 64 << 10;
/// A batch is full when it has no room left for the longest partition message.
pub const MAX_BATCH_BYTES: usize = 2 * MAX_PARTITION_MESSAGE_BYTES;
/// The room that large transactions share on each partition of a full store.
pub const MIN_ROOM_BYTES: usize = 2 << 20;
/// The answers that a partition keeps for calls that may be repeated, and for lookups that have had to wait.
pub const KEPT_ANSWER_BYTES: usize = 64 << 20;
pub const KEPT_LOOKUP_BYTES: usize = 1 << 20;
/// On a store that is far beyond its memory limit, the bounds on tables that vital calls can fill are divided by this.
pub const CRAMPED_DIVISOR: usize = 16;
/// The most rows in one page of an answer.
pub const PAGE_ROWS: usize = 4096;
/// Such a page also ends with the row that takes it over this size.
pub const PAGE_BYTES: u64 = 1 << 20;

/// The weight of one byte of a call.
pub const BYTE_WEIGHT: usize = 8;
/// A row, with its share of plans, partition messages and indexes.
pub const ROW_WEIGHT: usize = 512;
