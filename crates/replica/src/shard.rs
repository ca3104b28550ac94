//! The replicas that one thread runs.
#![allow(unused_variables)]

use crate::{Checkpoint, Config, ConnectionId, Effect, Entry, Kernel, LogRead, PeerMessage, Start};
use std::time::Duration;
use tablestack_protocol::cluster::{ClusterMap, ReplicaStatus};
use tablestack_protocol::wire::Request;
use tablestack_protocol::{Epoch, NodeId, PartitionId, Stamp};

/// Every `now` is a reading of one monotonic clock, from any origin.
pub struct Shard {}

impl Shard {
    /// `life` must be drawn at random at every start of the store.
    pub fn new(config: Config, node: NodeId, life: u64, map: ClusterMap) -> Shard {
        Shard {}
    }

    /// Starts this store's replica of a partition.
    pub fn start(&mut self, now: Duration, partition: PartitionId, start: Start) {}

    /// Moves the cluster's clock forward. The host tells it the wall clock when it starts.
    pub fn hear(&mut self, now: Duration, stamp: Stamp) {}

    /// The stamp for a response that the host makes itself.
    pub fn stamp(&self, now: Duration) -> Stamp {
        Stamp::default()
    }

    /// Takes a call or a read. `Fetch` and `Status` are for the host to answer.
    pub fn request(&mut self, now: Duration, from: ConnectionId, request: Request) {}

    pub fn connection_closed(&mut self, connection: ConnectionId) {}

    /// Takes a message from an authenticated store.
    pub fn receive(&mut self, now: Duration, message: PeerMessage) {}

    /// The connection with a store has closed, so it may have died. This only hastens elections.
    pub fn peer_lost(&mut self, peer: NodeId) {}

    /// All writes up to this number are durable.
    pub fn written(&mut self, number: u64) {}

    /// Answers [`Effect::ReadLog`], with no entries if they have been deleted since.
    pub fn log_read(&mut self, read: LogRead, entries: Vec<Entry>) {}

    /// Answers [`Effect::Checkpoint`].
    pub fn checkpoint_written(&mut self, partition: PartitionId) {}

    /// Answers [`Effect::SendCheckpoint`], whether or not it arrived.
    pub fn checkpoint_sent(&mut self, partition: PartitionId, to: NodeId) {}

    /// Takes another store's checkpoint, whose extents are on the tape here, synced or not. If the
    /// replica still wants it, it comes back in an [`Effect::Checkpoint`].
    pub fn checkpoint_received(&mut self, checkpoint: Checkpoint) {}

    /// While there is a reason, such as short memory or disk, `Growth` calls are refused with it.
    pub fn set_full(&mut self, reason: Option<String>) {}

    /// Asks for a partition's frozen image of an epoch that has been opened, and keeps it alive. The
    /// answer is an [`Effect::Image`] with this `token`.
    pub fn want_image(&mut self, now: Duration, partition: PartitionId, epoch: Epoch, token: u64) {}

    /// Acts on the inputs since the last poll, and on the time.
    pub fn poll(&mut self, now: Duration, effects: &mut Vec<Effect>) {}

    /// When to poll if no input comes first. It may have passed already.
    pub fn next_poll(&self) -> Duration {
        Duration::MAX
    }

    pub fn status(&self) -> Vec<ReplicaStatus> {
        Vec::new()
    }

    /// A replica's tables as they are now, which may be stale, and the last entry applied to them.
    pub fn kernel(&self, partition: PartitionId) -> Option<(u64, &Kernel)> {
        None
    }
}
