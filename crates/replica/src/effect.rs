//! What a shard asks of its host, and what the host keeps on disk for it.
//!
//! For each partition the host keeps four things: the latest [`LogState`], the log's [`Entry`]s, the
//! latest [`Checkpoint`], and the tape. A host whose disk fails must stop, and report nothing as done.

use crate::{Entry, Kernel, LogState, PatchOrder, PeerMessage};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::Arc;
use tablestack_protocol::cluster::ClusterMap;
use tablestack_protocol::content::Address;
use tablestack_protocol::wire::Response;
use tablestack_protocol::{NodeId, PartitionId, Refusal};

/// The host's name for a client's connection. It is never used for another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

pub enum Effect {
    /// Send this to a client. If the connection has closed, drop it.
    Respond { to: ConnectionId, response: Response },
    /// Give this to the shard that runs [its partition](crate::Heading::partition) on a store, which may be this
    /// store and even this shard. It may be lost, repeated or late.
    Send { to: NodeId, message: PeerMessage },
    /// Make this durable, then call [`Shard::written`](crate::Shard::written).
    Write(Write),
    /// Read old entries, then call [`Shard::log_read`](crate::Shard::log_read).
    ReadLog(LogRead),
    /// Sync the partition's tape, durably replace its checkpoint with this one, then call
    /// [`Shard::checkpoint_written`](crate::Shard::checkpoint_written). A partition has one at a time.
    Checkpoint(Checkpoint),
    /// Give back the disk under all of the tape that is `below` and in none of `keep.extents()`.
    ReleaseTape { partition: PartitionId, below: Address, keep: Arc<Kernel> },
    /// Stream this checkpoint, and the tape under its `extents()`, to a replica that is too far
    /// behind for the log. That host writes the extents to its tape, loads the kernel, and calls
    /// [`Shard::checkpoint_received`](crate::Shard::checkpoint_received). This one calls
    /// [`Shard::checkpoint_sent`](crate::Shard::checkpoint_sent), also if it fails or stalls.
    ///
    /// It is the checkpoint that was written last. Until it has been sent, no other is written and no
    /// tape is released, unless the log outgrows [`Config::kept_log_bytes`](crate::Config).
    SendCheckpoint { to: NodeId, checkpoint: Checkpoint },
    /// Away from the shard's thread, [make](PatchOrder::make) a patch and send it, by a way on which it
    /// holds up no other message. Then call [`Shard::patch_sent`](crate::Shard::patch_sent).
    SendPatch(Box<PatchOrder>),
    /// Unless the store has a newer map, make this one durable, and then give it to
    /// [`Shard::adopt`](crate::Shard::adopt) of every shard. Start from it after a restart.
    KeepMap(Arc<ClusterMap>),
    /// When the partition's earlier writes and checkpoints are done, delete its log, its checkpoint and
    /// its tape, in that order, and call [`Shard::discarded`](crate::Shard::discarded).
    Discard(PartitionId),
    /// The answer to [`Shard::want_image`](crate::Shard::want_image).
    Image { token: u64, image: Result<Arc<Kernel>, Refusal> },
}

/// One change to a partition's log. After a crash, it must be there whole or not at all, and so must
/// every earlier write to that partition.
#[derive(Clone, Debug)]
pub struct Write {
    /// Counts up through all the writes of a shard.
    pub number: u64,
    pub partition: PartitionId,
    /// Delete the whole log first. The next entry may then have any index.
    pub clear: bool,
    /// Consecutive. They replace all entries from the index of the first on.
    ///
    /// Their attachments must be readable on the tape before the write is reported, and again after
    /// a restart: either sync them there before the log record, or keep them in the record too and
    /// write them to the tape again when starting.
    pub entries: Vec<Entry>,
    /// Replaces the one before. Entries below its [`range`](LogState::range) may be deleted.
    pub state: LogState,
}

/// Asks for entries from the start of `range`: at least one, and then no more than `max_bytes`. They
/// have all been reported as written.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogRead {
    pub partition: PartitionId,
    pub range: Range<u64>,
    pub max_bytes: usize,
    /// The follower that needs them. Attachments must then be put back, with zeros for any tape
    /// that has been released, and mended if they are damaged. `None` is for replaying them here,
    /// which needs no attachments.
    pub follower: Option<NodeId>,
}

/// A partition's tables as they were after one entry.
#[derive(Clone)]
pub struct Checkpoint {
    pub mark: Mark,
    pub kernel: Arc<Kernel>,
}

/// Where in its partition's history a checkpoint stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub partition: PartitionId,
    pub index: u64,
    pub term: u64,
    /// No later entry has an attachment below this address.
    pub tape: Address,
}

/// What a replica starts from.
pub enum Start {
    /// The first start of a new cluster's store. Saying so a second time can lose data.
    Founding,
    /// Any other start, with whatever the disk has intact. If the log is damaged, give no `log`.
    Restart { log: Option<LogState>, checkpoint: Option<Checkpoint> },
}

impl Start {
    pub const EMPTY: Start = Start::Restart { log: None, checkpoint: None };
}
