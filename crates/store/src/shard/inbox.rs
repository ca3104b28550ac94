//! The one queue into a shard.
//!
//! What comes from a socket first pays for its bytes, and its reader waits when they run out, which
//! pushes back through TCP. Clients and peers pay from separate allowances, so that a heartbeat never
//! waits for a submitter. All else answers something that the shard asked for, and is bounded by that.

use crate::sockets::Outbox;
use parking_lot::{Condvar, Mutex};
use std::mem;
use std::sync::Arc;
use std::time::Instant;
use tablestack_protocol::cluster::ClusterMap;
use tablestack_protocol::wire::Request;
use tablestack_protocol::{Epoch, NodeId, PartitionId, Refusal};
use tablestack_replica::{Checkpoint, ConnectionId, Entry, Kernel, LogRead, PeerMessage, Shard, Shortage};
use tokio::sync::{Semaphore, oneshot};

/// The size of each allowance.
const INBOX_BYTES: usize = 32 << 20;
/// What an input costs beyond its frame.
const INPUT_BYTES: usize = 256;

pub type ImageReply = oneshot::Sender<Result<Arc<Kernel>, Refusal>>;

pub enum Input {
    /// Comes before a connection's first request to this shard.
    Opened(ConnectionId, Arc<Outbox>),
    Request(ConnectionId, Request),
    Closed(ConnectionId),
    Peer(PeerMessage),
    PeerLost(NodeId),
    Written(u64),
    LogRead(LogRead, Vec<Entry>),
    CheckpointWanted(PartitionId),
    CheckpointWritten(PartitionId),
    CheckpointSent(PartitionId, NodeId),
    CheckpointReceived(Checkpoint),
    PatchSent(PartitionId, bool),
    LogDamaged(PartitionId),
    Shortage(Option<Shortage>),
    /// A quick look at the replicas, for another thread.
    Inspect(Box<dyn FnOnce(&Shard) + Send>),
    Discarded(PartitionId),
    /// It is durable.
    Map(Arc<ClusterMap>),
    Leave,
    /// A connection from a query's coordinator asks for one at a time.
    ImageWanted(PartitionId, Epoch, ImageReply),
    ImagesReleased(Epoch),
}

#[derive(Clone, Copy)]
pub enum Payer {
    Client,
    Peer,
}

pub struct Inbox {
    queue: Mutex<Queue>,
    arrived: Condvar,
    allowances: [Semaphore; 2],
}

#[derive(Default)]
struct Queue {
    inputs: Vec<Input>,
    paid: [usize; 2],
}

impl Default for Inbox {
    fn default() -> Inbox {
        let allowances = [(); 2].map(|()| Semaphore::new(INBOX_BYTES));
        Inbox { queue: Mutex::default(), arrived: Condvar::new(), allowances }
    }
}

impl Inbox {
    pub fn push(&self, input: Input) {
        self.push_paid(input, Payer::Peer, 0);
    }

    /// Waits for room. An input that is larger than the whole allowance waits for all of it.
    pub async fn send(&self, input: Input, payer: Payer, bytes: usize) {
        let cost = (bytes + INPUT_BYTES).min(INBOX_BYTES);
        if let Ok(permit) = self.allowances[payer as usize].acquire_many(cost as u32).await {
            permit.forget();
            self.push_paid(input, payer, cost);
        }
    }

    /// Takes a message from a shard of the same store, which cannot wait. Without room it is lost.
    pub fn offer(&self, message: PeerMessage) {
        if let Ok(permit) = self.allowances[Payer::Peer as usize].try_acquire_many(INPUT_BYTES as u32) {
            permit.forget();
            self.push_paid(Input::Peer(message), Payer::Peer, INPUT_BYTES);
        }
    }

    /// Waits for an input or for the deadline, and then swaps all inputs into the empty `inputs`.
    pub fn take(&self, inputs: &mut Vec<Input>, deadline: Instant) {
        let mut queue = self.queue.lock();
        if queue.inputs.is_empty() {
            self.arrived.wait_until(&mut queue, deadline);
        }
        mem::swap(&mut queue.inputs, inputs);
        let paid = mem::take(&mut queue.paid);
        drop(queue);
        self.allowances.iter().zip(paid).for_each(|(allowance, paid)| allowance.add_permits(paid));
    }

    fn push_paid(&self, input: Input, payer: Payer, cost: usize) {
        let mut queue = self.queue.lock();
        queue.inputs.push(input);
        queue.paid[payer as usize] += cost;
        drop(queue);
        self.arrived.notify_one();
    }
}
