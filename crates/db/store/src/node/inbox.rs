//! The one queue into a replica thread.
//!
//! What comes from a socket first pays for its bytes, and its reader waits when they run out, which pushes back through
//! TCP. Clients and peers pay from separate allowances, so that a heartbeat never waits for a submitter. Other inputs
//! mostly answer something that the replica thread asked for, which bounds them.
//!
//! While the replica thread lets calls gather, they do not wake it. Heartbeats never do.

use super::outbox::Outbox;
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;
use tablestack_engine::{Database, Room};
use tablestack_replica::{
    Checkpoint, ConnectionId, Cpu, Entry, LogRead, PeerMessage, ReplicaThread, Shortage, Weighed,
};
use tablestack_wire::cluster::ClusterMap;
use tablestack_wire::frames::{Ask, Request, Wait};
use tablestack_wire::{Epoch, NodeId, PartitionId, Refusal};
use tokio::sync::{Notify, Semaphore, oneshot};

/// The size of each allowance.
const INBOX_BYTES: usize = 32 << 20;
/// What an input costs beyond its frame.
const INPUT_BYTES: usize = 256;

pub type SnapshotReply = oneshot::Sender<Result<Arc<Database>, Refusal>>;

pub enum Input {
    /// Comes before a connection's first request to this replica thread.
    Opened(ConnectionId, Arc<Outbox>),
    Request(ConnectionId, Weighed),
    Closed(ConnectionId),
    Peer(PeerMessage),
    PeerLost(NodeId),
    Written(u64),
    LogRead(LogRead, Vec<Entry>),
    CheckpointWanted(PartitionId),
    CheckpointWritten(PartitionId),
    CheckpointSent(PartitionId, NodeId),
    CheckpointReceived(Checkpoint),
    DeltaSent(PartitionId, bool),
    LogDamaged(PartitionId),
    Shortage(Vec<Shortage>),
    /// Rows that have gone unused for so long are to be evicted.
    EvictAfter(std::time::Duration),
    Room(Room),
    Declined(BTreeSet<PartitionId>),
    Cpu(Cpu),
    /// A quick look at the replicas, for another thread.
    Inspect(Box<dyn FnOnce(&ReplicaThread) + Send>),
    Discarded(PartitionId),
    /// A new map, which is durable already.
    Map(Arc<ClusterMap>),
    Leave,
    /// A connection from a query's coordinator asks for one snapshot at a time.
    SnapshotWanted(PartitionId, Epoch, SnapshotReply),
    SnapshotsReleased(Epoch),
}

/// Whether an input wakes the replica thread.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Haste {
    #[default]
    None,
    UnlessGathering,
    Now,
}

impl Input {
    fn haste(&self) -> Haste {
        let can_wait = match self {
            Input::Request(_, Weighed { request: Request { ask: Ask::Call { can_wait, .. }, .. }, .. }) => {
                *can_wait
            }
            Input::Peer(message) => message.can_wait(),
            _ => Wait::No,
        };
        match can_wait {
            Wait::No => Haste::Now,
            Wait::ToGather => Haste::UnlessGathering,
            Wait::ForTick => Haste::None,
        }
    }
}

#[derive(Clone, Copy)]
pub enum Payer {
    Client,
    Peer,
}

pub struct Inbox {
    queue: Mutex<Queue>,
    arrived: Notify,
    allowances: [Semaphore; 2],
}

#[derive(Default)]
struct Queue {
    inputs: Vec<Input>,
    paid: [usize; 2],
    /// Whether the replica thread lets calls gather.
    is_gathering: bool,
    /// That of the most pressing input.
    haste: Haste,
}

impl Queue {
    fn is_pressing(&self) -> bool {
        self.haste >= if self.is_gathering { Haste::Now } else { Haste::UnlessGathering }
    }
}

impl Default for Inbox {
    fn default() -> Inbox {
        let allowances = [(); 2].map(|()| Semaphore::new(INBOX_BYTES));
        Inbox { queue: Mutex::default(), arrived: Notify::new(), allowances }
    }
}

impl Inbox {
    pub fn push(&self, input: Input) {
        self.push_paid(input, Payer::Peer, 0);
    }

    /// Waits for room. An input that is larger than the whole allowance waits for all of it.
    pub async fn send(&self, input: Input, payer: Payer, bytes: usize) {
        let cost = (bytes + INPUT_BYTES).min(INBOX_BYTES);
        let allowance = &self.allowances[payer as usize];
        // Each wait counts against the task's turn, of which a link gets only one between two polls.
        let permit = match allowance.try_acquire_many(cost as u32) {
            Ok(permit) => Ok(permit),
            Err(_) => allowance.acquire_many(cost as u32).await,
        };
        if let Ok(permit) = permit {
            permit.forget();
            self.push_paid(input, payer, cost);
        }
    }

    /// Takes a message from a replica thread of the same store, which cannot wait. Without room the message is dropped.
    pub fn offer(&self, message: PeerMessage) {
        if let Ok(permit) = self.allowances[Payer::Peer as usize].try_acquire_many(INPUT_BYTES as u32) {
            permit.forget();
            self.push_paid(Input::Peer(message), Payer::Peer, INPUT_BYTES);
        }
    }

    /// Says whether calls gather from now on. Returns whether an input is pressing.
    pub fn set_gathering(&self, is_gathering: bool) -> bool {
        let mut queue = self.queue.lock();
        queue.is_gathering = is_gathering;
        queue.is_pressing()
    }

    /// Waits for a pressing input.
    pub async fn pressed(&self) {
        while !self.queue.lock().is_pressing() {
            self.arrived.notified().await;
        }
    }

    /// Swaps all inputs into the empty `inputs`.
    pub fn take(&self, inputs: &mut Vec<Input>) {
        let mut queue = self.queue.lock();
        queue.haste = Haste::None;
        mem::swap(&mut queue.inputs, inputs);
        let paid = mem::take(&mut queue.paid);
        drop(queue);
        self.allowances.iter().zip(paid).for_each(|(allowance, paid)| allowance.add_permits(paid));
    }

    fn push_paid(&self, input: Input, payer: Payer, cost: usize) {
        let mut queue = self.queue.lock();
        let was_pressing = queue.is_pressing();
        queue.haste = queue.haste.max(input.haste());
        queue.inputs.push(input);
        queue.paid[payer as usize] += cost;
        if queue.is_pressing() && !was_pressing {
            drop(queue);
            self.arrived.notify_one();
        }
    }
}
