//! What a replica thread asks of its host, and what the host keeps on disk for it.
//!
//! For each partition the host keeps four things: the latest [`LogState`], the log's [`Entry`]s, the
//! latest [`Checkpoint`], and the blob log. A host whose disk fails must stop, and report nothing as done.

use crate::{Checkpoint, DeltaJob, Entry, LogState, PeerMessage};
use std::ops::Range;
use std::sync::Arc;
use tablestack_engine::Database;
use tablestack_wire::cluster::ClusterMap;
use tablestack_wire::content::Address;
use tablestack_wire::frames::Response;
use tablestack_wire::{NodeId, PartitionId, Refusal};

/// The host's name for a client's connection. It is never used for another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

pub enum Effect {
    /// Send this to a client. If the connection has closed, drop it.
    Respond { to: ConnectionId, response: Response },
    /// Give this to the replica thread that runs [its partition](crate::Heading::partition) on a store, which may be
    /// this store and even this replica thread. The message may be lost, repeated or late.
    Send { to: NodeId, message: PeerMessage },
    /// Make this durable, then call [`ReplicaThread::written`](crate::ReplicaThread::written).
    Write(Write),
    /// Read old entries, then call [`ReplicaThread::log_read`](crate::ReplicaThread::log_read).
    ReadLog(LogRead),
    /// Sync the partition's blob log, durably replace its checkpoint with this one, then call
    /// [`ReplicaThread::checkpoint_written`](crate::ReplicaThread::checkpoint_written). A partition has one at a time.
    Checkpoint(Checkpoint),
    /// Free the disk space of every part of the blob log that is before `below` and in none of `keep.content.extents()`.
    ReleaseBlobLog { partition: PartitionId, below: Address, keep: Arc<Database> },
    /// Stream this checkpoint to a replica that is too far behind for the log. That host loads the database, gets those
    /// of its `content.extents()` that its own blob log lacks, and calls
    /// [`ReplicaThread::checkpoint_received`](crate::ReplicaThread::checkpoint_received). The sending host calls
    /// [`ReplicaThread::checkpoint_sent`](crate::ReplicaThread::checkpoint_sent), also if it fails or stalls.
    ///
    /// The checkpoint is the one that was written last. Another may be written before it has been sent, and extents
    /// that were freed in between may be released. Those are left out.
    SendCheckpoint { to: NodeId, checkpoint: Checkpoint },
    /// On another thread, [make](DeltaJob::make) a delta and send it, over a connection on which it holds up no other
    /// message. Then call [`ReplicaThread::delta_sent`](crate::ReplicaThread::delta_sent).
    SendDelta(Box<DeltaJob>),
    /// Unless the store has a newer map, make this one durable, and then give it to
    /// [`ReplicaThread::adopt`](crate::ReplicaThread::adopt) of every replica thread. Start from it after a restart.
    KeepMap(Arc<ClusterMap>),
    /// When the partition's earlier writes and checkpoints are done, delete its log and then its checkpoint, and call
    /// [`ReplicaThread::discarded`](crate::ReplicaThread::discarded). Delete its blob log once no voter lacks bytes, or
    /// leave it to the next replica here.
    Discard(PartitionId),
    /// The replica is about to lose peers. Read its log, checkpoint and blob log, and mend what any peer can mend. Then
    /// call [`ReplicaThread::has_read_back`](crate::ReplicaThread::has_read_back).
    ReadBack { partition: PartitionId, configuration: u64 },
    /// An unsafe recovery has undone some of what this replica holds, and no other may have that. Keep its files for the
    /// operator. An [`Effect::Discard`] follows.
    SetAside(PartitionId),
    /// The store's folder is of another [history](tablestack_wire::history) than the cluster. Stop, and delete nothing.
    Superseded,
    /// The answer to [`ReplicaThread::want_snapshot`](crate::ReplicaThread::want_snapshot).
    Snapshot { token: u64, snapshot: Result<Arc<Database>, Refusal> },
}

/// One change to a partition's log. After a crash, it must be there whole or not at all, and so must
/// every earlier write to that partition.
#[derive(Clone, Debug)]
pub struct Write {
    /// Counts up through all the writes of a replica thread.
    pub number: u64,
    pub partition: PartitionId,
    /// Delete the whole log first. The next entry may then have any index.
    pub clear: bool,
    /// Consecutive entries, which replace all entries from the index of the first on.
    ///
    /// Their blobs must be readable on the blob log before the write is reported, and again after
    /// a restart: either sync them there before the log record, or keep them in the record too and
    /// write them to the blob log again when starting.
    pub entries: Vec<Entry>,
    /// Replaces the previous state. Entries below its [`range`](LogState::range) may be deleted.
    pub state: LogState,
}

/// Asks for entries from the start of `range`: at least one, and then no more than `max_bytes`. They
/// have all been reported as written.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogRead {
    pub partition: PartitionId,
    pub range: Range<u64>,
    pub max_bytes: usize,
    /// The follower that needs the entries. Blobs must then be put back, with zeros for any part of the blob log that
    /// has been released, and mended if they are damaged. `None` is for replaying them here, which needs no blobs.
    pub follower: Option<NodeId>,
}

/// What a replica starts from: whatever the disk has intact. If the log is damaged, give no `log`.
pub struct Start {
    pub log: Option<LogState>,
    pub checkpoint: Option<Checkpoint>,
}

impl Start {
    pub const EMPTY: Start = Start { log: None, checkpoint: None };
}
