//! A store's own fetches from other stores: to mend its tape, and for clients, from partitions that
//! it does not have.
//!
//! Each connection carries one fetch at a time, and a few are kept for each peer.

use super::{Purpose, dial};
use crate::node::Node;
use bytes::Bytes;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tablestack_net::Connection;
use tablestack_protocol::content::Extent;
use tablestack_protocol::procedures::Answer;
use tablestack_protocol::wire::{Ask, Request, Response, Tell};
use tablestack_protocol::{NodeId, PartitionId, Stamp};
use tokio::sync::Semaphore;
use tokio::time::timeout;

const CONNECTIONS_A_PEER: usize = 4;
/// A peer that takes longer than this is left alone for a while, so that it delays only one fetch.
const PATIENCE: Duration = Duration::from_secs(3);
const LEFT_ALONE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Peers(Mutex<BTreeMap<NodeId, Arc<Peer>>>);

struct Peer {
    turns: Semaphore,
    idle: Mutex<Vec<Connection>>,
    silent_at: Mutex<Option<Instant>>,
}

impl Default for Peer {
    fn default() -> Peer {
        Peer {
            turns: Semaphore::new(CONNECTIONS_A_PEER),
            idle: Mutex::default(),
            silent_at: Mutex::default(),
        }
    }
}

impl Peers {
    /// The encoded answer of the first other replica that has all of the extents.
    pub async fn fetch(&self, node: &Node, partition: PartitionId, extents: &[Extent]) -> Option<Bytes> {
        let map = node.maps.kept();
        let replicas = &map.partitions.get(&partition)?.replicas;
        let ask = Ask::Fetch { partition, extents: extents.to_vec() };
        let request = Request { id: 0, stamp: Stamp::default(), ask };
        for &id in replicas.iter().filter(|&&id| id != node.settings.node) {
            let peer = self.0.lock().entry(id).or_default().clone();
            if peer.silent_at.lock().is_some_and(|at| at.elapsed() < LEFT_ALONE) {
                continue;
            }
            match timeout(PATIENCE, peer.ask(node, id, &request)).await {
                Ok(Some(Ok(answer))) => return Some(answer),
                Ok(_) => {}
                Err(_) => *peer.silent_at.lock() = Some(Instant::now()),
            }
        }
        None
    }
}

impl Peer {
    async fn ask(&self, node: &Node, id: NodeId, request: &Request) -> Option<Answer> {
        let _turn = self.turns.acquire().await;
        // One that was kept may have broken since, which says nothing about a new one.
        while let Some(kept) = self.take_idle() {
            if let Some(answer) = self.ask_on(kept, request).await {
                return Some(answer);
            }
        }
        self.ask_on(dial(node, id, Purpose::Fetch).await.ok()?, request).await
    }

    fn take_idle(&self) -> Option<Connection> {
        self.idle.lock().pop()
    }

    async fn ask_on(&self, mut connection: Connection, request: &Request) -> Option<Answer> {
        connection.writer.send(request).await.ok()?;
        let Response { tell: Tell::Answer { answer, .. }, .. } = connection.reader.receive().await.ok()?
        else {
            return None;
        };
        self.idle.lock().push(connection);
        Some(answer)
    }
}
