//! The links between stores. Each replica thread has its own to each peer, opened when it first has something
//! to say, and a link carries messages one way. Whatever waits when a link fails is dropped.

use crate::node::{Input, Node, Outbox, Payer, Purpose};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tablestack_net::Connection;
use tablestack_replica::PeerMessage;
use tablestack_wire::{NodeId, codec};

const REDIAL: Duration = Duration::from_millis(50);

pub struct Links {
    node: Arc<Node>,
    outboxes: BTreeMap<NodeId, Arc<Outbox>>,
    /// The largest buffer that each link keeps while it has nothing to send.
    idle_bytes: usize,
}

impl Links {
    pub fn new(node: Arc<Node>, idle_bytes: usize) -> Links {
        Links { node, outboxes: BTreeMap::new(), idle_bytes }
    }

    pub fn to(&mut self, peer: NodeId) -> &Arc<Outbox> {
        self.outboxes.entry(peer).or_insert_with(|| {
            let outbox = Outbox::new(self.idle_bytes, None);
            self.node.runtime.spawn(keep_open(self.node.clone(), peer, outbox.clone()));
            outbox
        })
    }
}

async fn keep_open(node: Arc<Node>, peer: NodeId, outbox: Arc<Outbox>) {
    let mut last_error = None;
    loop {
        outbox.wanted().await;
        match node.peers.dial(peer, Purpose::Link).await {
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

pub async fn receive(node: &Node, peer: NodeId, mut connection: Connection) {
    while let Ok(frame) = connection.reader.receive_bytes().await {
        match codec::decode::<PeerMessage>(frame) {
            Ok(message) => {
                node.inbox_of(message.heading.partition)
                    .send(Input::Peer(message), Payer::Peer, frame.len())
                    .await
            }
            Err(error) => {
                tracing::warn!(%error, "store {peer} sent a message that cannot be decoded");
                break;
            }
        }
    }
    node.inboxes().for_each(|inbox| inbox.push(Input::PeerLost(peer)));
}
