//! Every limit of the database's that two of its parts must agree on.
//!
//! First come times, then sizes, and last those sizes that a request can exceed: see [`Limit`].

use crate::refusal::Excess;
use crate::{Name, Refusal};
use std::time::Duration;

/// How often a leader counts a tick into its log. Ticks are the only measure of silence.
pub const TICK: Duration = Duration::from_millis(100);
/// Busy leaders log the calls that can wait whenever the cluster's time is a multiple of this.
pub const GATHER: Duration = Duration::from_micros(12_500);
/// A read waits for every entry that has been in the log for this long, and a call expires this long before its caller gives
/// up. So a read that follows shows whether the call has taken effect.
pub const SETTLING: Duration = Duration::from_secs(1);
/// A leader forgets the connection of a subscriber that has had no call and no push for this long.
pub const SUBSCRIPTION: Duration = Duration::from_secs(20);

/// All the stores that a cluster has ever had.
pub const MAX_STORES: usize = 1 << 14;
/// The replicas of a partition, and the copies of a volume.
pub const MAX_REPLICAS: u16 = 9;
/// All the credentials that a cluster has ever revoked. Every map carries them.
pub const MAX_REVOKED: usize = 1 << 14;
/// The unsafe recoveries of one partition. Each skips a share of the serial numbers that the partition gives out.
pub const MAX_UNSAFE_RECOVERIES: u32 = (1 << 12) - 1;

/// What a tunnel holds in each direction.
pub const TUNNEL_BUFFER_BYTES: usize = 16 << 10;

/// Content up to this size travels in the blob of the call that links it; larger content is uploaded.
pub const MAX_BLOB_CONTENT_BYTES: usize = 64 << 10;
/// Where separate holders take the volumes, a task's files go to them from this size on. The night's files below 64 KiB
/// alone would be twice the bytes that sixteen stores can log.
pub const SMALLEST_HELD_BYTES: usize = (8 << 10) + 1;
/// The size of every block of an upload but its last.
pub const BLOCK_BYTES: usize = 1 << 20;
/// An upload that is neither touched nor linked for this many ticks is abandoned. An open volume is then closed.
pub const UPLOAD_TICKS: u64 = 300;
/// A volume that must move stays open for so long, so that its writer can link the blocks that are already there.
pub const RETIRING_TICKS: u64 = 3000;
/// The size of a volume.
pub const VOLUME_BYTES: u32 = 64 << 20;
/// Blocks begin at multiples of this, so that each can give its disk space back alone.
pub const BLOCK_ALIGNMENT: u32 = 4 << 10;
/// The call that links content can list this many blocks of it. Longer content needs an upload.
pub const MAX_LISTED_BLOCKS: usize = 64;
/// The most blocks by which one step extends large content.
pub const MAX_TAIL_BLOCKS: u64 = 16 << 10;
/// How often a holder sends a heartbeat.
pub const BEAT: Duration = Duration::from_secs(2);
/// A holder that has sent none for this many ticks is silent, and gets no new volume.
pub const SILENT_TICKS: u64 = 70;
/// All the holders that a cluster has ever had.
pub const MAX_HOLDERS: usize = 1 << 16;
/// The holders that may join, one after another, with one credential.
pub const MAX_HOLDERS_A_CREDENTIAL: usize = 64;
/// The files that a holder lists in one review.
pub const REVIEW_FILES: usize = 1024;

/// Senders cut their work into calls of about this size, blob included.
pub const CALL_BYTES: usize = 1 << 20;
/// Some arguments cannot be cut, so a frame may be far larger than [`CALL_BYTES`].
pub const MAX_FRAME_BYTES: usize = 256 << 20;
/// The most that one fetch may ask for.
pub const MAX_FETCH_BYTES: usize = 64 << 20;
/// One argument that cannot be cut, of a call whose [`SIZE`](crate::procedure::Call::SIZE) allows that.
pub const MAX_UNCUT_BYTES: usize = 64 << 20;
/// The largest call, blob included: one argument that cannot be cut, and a usual call beside it.
pub const MAX_CALL_BYTES: usize = MAX_UNCUT_BYTES + MAX_ARGUMENT_BYTES;
/// The frame of a client's request, which has a little more than its call.
pub const MAX_REQUEST_BYTES: usize = MAX_CALL_BYTES + (1 << 10);
/// A usual call without its blob, or a read.
pub const MAX_ARGUMENT_BYTES: usize = 4 << 20;
/// The rows that one call may touch: about a tenth of a second's work.
pub const MAX_CALL_ROWS: usize = 128 << 10;
/// The [values](crate::codec::decode_at_most) in a call, which take far more memory once they are decoded.
pub const MAX_CALL_VALUES: usize = 2 << 20;
/// The values in a read, or in the rest of a request. The request with the most is one that carries a map.
pub const MAX_REQUEST_VALUES: usize = 512 << 10;
/// Every store takes a call of this [weight](crate::cost), and senders that can cut their work stay below it.
/// A heavier call needs a store with the memory for it.
pub const CALL_WEIGHT: usize = 64 << 20;
/// Heavier requests are the first to be pushed back.
pub const LIGHT_WEIGHT: usize = 256 << 10;
/// What one observer's credential may have in flight at one store.
pub const OBSERVER_WEIGHT: usize = 8 << 20;
/// Each of an observer's requests weighs at least this, so that it cannot take all the places for reads that wait.
pub const OBSERVER_REQUEST_WEIGHT: usize = 4 << 10;
/// A partition message. A longer one travels in fragments.
pub const MAX_PARTITION_MESSAGE_BYTES: usize = 64 << 10;
/// A batch is full when it has no room left for the longest partition message.
pub const MAX_BATCH_BYTES: usize = 2 * MAX_PARTITION_MESSAGE_BYTES;
/// The room that large transactions share on each partition of a full store.
pub const MIN_ROOM_BYTES: usize = 2 << 20;
/// The most that a checkpoint or a delta holds of a table in one piece. A page with more is cut into several.
pub const MAX_PAGE_BYTES: usize = 4 << 20;
/// The answers that a partition keeps for calls that may be repeated, and for lookups that have had to wait.
pub const KEPT_ANSWER_BYTES: usize = 64 << 20;
pub const KEPT_LOOKUP_BYTES: usize = 1 << 20;
/// On a store that is far beyond its memory limit, the bounds on tables that vital calls can fill are divided by this.
pub const CRAMPED_DIVISOR: usize = 16;
/// The most rows in one page of an answer.
pub const PAGE_ROWS: usize = 4096;
/// Such a page also ends with the row that takes it over this size.
pub const PAGE_BYTES: u64 = 1 << 20;

/// Declares [`Limit`]s, each `NAME: what, max, unit, advice;`, and the list `ALL` of them.
#[macro_export]
macro_rules! limits {
    ($($name:ident: $what:literal, $max:expr, $unit:literal, $advice:literal;)*) => {
        $(pub const $name: $crate::Limit = $crate::Limit { what: $what, max: $max, unit: $unit, advice: $advice };)*
        pub const ALL: &[$crate::Limit] = &[$($name,)*];
    };
}

limits! {
    CALL: "a call", MAX_CALL_BYTES, "bytes", "send it in several";
    ARGUMENTS: "a call without its blob", MAX_ARGUMENT_BYTES, "bytes", "send it in several";
    VALUES: "a call", MAX_CALL_VALUES, "values in its lists", "send it in several";
    ROWS: "a call", MAX_CALL_ROWS, "rows to touch", "send it in several";
    LISTED_BLOCKS: "content that is linked without an upload", MAX_LISTED_BLOCKS, "blocks", "begin an upload";
    VOLUME_LIST: "a request about volumes or holders", PAGE_ROWS, "items in a list", "send it in several";
    HOLDER_NAME: "a holder's name, address, zone or machine", 255, "bytes", "shorten it";
    WEIGHT: "a call", CALL_WEIGHT, "bytes of weight", "send it in several, or give the stores more memory";
}

/// Its true maximum is what the holders' disks could hold if they were empty.
pub const CONTENT: Limit =
    Limit { what: "a file on these holders' disks", max: usize::MAX, unit: "bytes", advice: "add holders" };

/// A size that a request can exceed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limit {
    pub what: &'static str,
    pub max: usize,
    pub unit: &'static str,
    /// What to do about more.
    pub advice: &'static str,
}

impl Limit {
    #[inline]
    pub fn check(self, size: usize) -> Result<(), Refusal> {
        if size <= self.max { Ok(()) } else { Err(self.refuse(Some(size as u64))) }
    }

    /// For a limit that depends on who asks, or on the store's memory.
    pub const fn with_max(self, max: usize) -> Limit {
        Limit { max, ..self }
    }

    /// The refusal of a size that was not counted to its end.
    pub fn exceeded(self) -> Refusal {
        self.refuse(None)
    }

    #[cold]
    fn refuse(self, size: Option<u64>) -> Refusal {
        let [what, unit, advice] = [self.what, self.unit, self.advice].map(Name::new_static);
        Refusal::TooLarge(Box::new(Excess { what, unit, advice, size, max: self.max as u64 }))
    }
}

impl Excess {
    pub fn is_of(&self, limit: Limit) -> bool {
        self.what == limit.what && self.unit == limit.unit
    }
}
