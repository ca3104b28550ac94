//! The links between stores. Each replica thread has its own to each peer, opened when it first has something
//! to say, and a link carries messages one way. Whatever waits when a link fails is dropped.
//!
//! The replica threads at both ends run their link themselves, between polls. So an entry crosses no other thread on its
//! way to a follower, and a heartbeat waits behind no client.

use crate::node::{Input, Node, Outbox, Payer, Purpose};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tablestack_net::Connection;
use tablestack_replica::PeerMessage;
use tablestack_wire::{NodeId, PartitionId, codec};
use tokio::runtime::Handle;
use tokio::task::JoinSet;

const REDIAL: Duration = Duration::from_millis(50);
/// The links of replica threads are few and busy, so they keep large buffers for sending and for receiving.
const BUSY_IDLE_BYTES: usize = 4 << 20;
const RECEIVING_IDLE_BYTES: usize = 512 << 10;

pub struct Links {
    node: Arc<Node>,
    outboxes: BTreeMap<NodeId, Arc<Outbox>>,
    /// The largest buffer that each link keeps while it has nothing to send.
    idle_bytes: usize,
    /// If a replica thread runs these links: one of its partitions.
    partition: Option<PartitionId>,
}

impl Links {
    /// Links that the socket threads run.
    pub fn new(node: Arc<Node>, idle_bytes: usize) -> Links {
        Links { node, outboxes: BTreeMap::new(), idle_bytes, partition: None }
    }

    /// Links that the calling replica thread runs. `partition` is one of its own.
    pub fn of_replica_thread(node: Arc<Node>, partition: PartitionId) -> Links {
        Links { partition: Some(partition), ..Links::new(node, BUSY_IDLE_BYTES) }
    }

    pub fn to(&mut self, peer: NodeId) -> &Arc<Outbox> {
        self.outboxes.entry(peer).or_insert_with(|| {
            let outbox = Outbox::new(self.idle_bytes, None);
            let runtime = self.partition.map_or_else(|| self.node.runtime.clone(), |_| Handle::current());
            runtime.spawn(keep_open(self.node.clone(), peer, self.partition, outbox.clone()));
            outbox
        })
    }
}

async fn keep_open(node: Arc<Node>, peer: NodeId, partition: Option<PartitionId>, outbox: Arc<Outbox>) {
    let mut last_error = None;
    loop {
        outbox.wanted().await;
        match node.peers.dial(peer, partition.map_or(Purpose::Link, Purpose::LinkFor)).await {
            Ok(Connection { peer, mut reader, mut writer, .. }) => {
                last_error = None;
                let Ok(pass) = node.gate.admit(peer) else { continue };
                tokio::select! {
                    biased;
                    _ = pass.while_valid(outbox.drain_into(&mut writer)) => {}
                    // The peer writes nothing more, so this returns only when it has gone.
                    _ = reader.receive_bytes() => {}
                }
            }
            Err(error) if last_error.as_ref() == Some(&error) => {}
            Err(error) => tracing::info!("cannot reach store {peer}: {}", last_error.insert(error)),
        }
        outbox.reset();
        tokio::time::sleep(REDIAL).await;
    }
}

/// Takes a link's messages. With a `partition`, its replica thread does so, as soon as that thread has checked its files.
pub async fn receive(
    node: Arc<Node>,
    peer: NodeId,
    partition: Option<PartitionId>,
    mut connection: Connection,
) {
    let port = partition.map(|partition| &node.replica_threads[node.replica_thread_of(partition)]);
    while receive_one(&node, peer, &mut connection).await {
        let Some(runtime) = port.and_then(|port| port.runtime.get()) else { continue };
        // If the peer's credential is revoked, this future is dropped, and the set then ends its task.
        let (mut moved, node) = (JoinSet::new(), node.clone());
        let receive_rest = async move {
            let mut connection = connection.adopt();
            connection.reader.keep_buffer(RECEIVING_IDLE_BYTES);
            while receive_one(&node, peer, &mut connection).await {}
        };
        moved.spawn_on(receive_rest, runtime);
        moved.join_next().await;
        break;
    }
    node.inboxes().for_each(|inbox| inbox.push(Input::PeerLost(peer)));
}

/// Returns whether the link goes on.
async fn receive_one(node: &Node, peer: NodeId, connection: &mut Connection) -> bool {
    let Ok(frame) = connection.reader.receive_bytes().await else { return false };
    match codec::decode::<PeerMessage>(frame) {
        Ok(message) => {
            let inbox = node.inbox_of(message.heading.partition);
            inbox.send(Input::Peer(message), Payer::Peer, frame.len()).await;
            true
        }
        Err(error) => {
            tracing::warn!(%error, "store {peer} sent a message that cannot be decoded");
            false
        }
    }
}
