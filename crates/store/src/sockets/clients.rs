//! A client's or worker's connection: calls and reads go to their shards, and the rest is answered here.

use super::Outbox;
use super::fetch::Fetcher;
use crate::node::Node;
use crate::shard::{Input, Payer};
use std::sync::Arc;
use tablestack_net::{Connection, FrameError, Reader};
use tablestack_protocol::cluster::StoreStatus;
use tablestack_protocol::wire::{Ask, Request, Response, Tell};
use tablestack_protocol::{PartitionId, Stamp, codec};
use tablestack_replica::ConnectionId;

/// There are thousands of these connections, so they keep only small buffers.
const IDLE_BYTES: usize = 16 << 10;

struct Client {
    node: Arc<Node>,
    id: ConnectionId,
    outbox: Arc<Outbox>,
    fetcher: Fetcher,
    /// The shards that know this connection.
    shards: Vec<usize>,
}

pub async fn serve(node: Arc<Node>, id: ConnectionId, mut connection: Connection) {
    let outbox = Outbox::new(IDLE_BYTES);
    let fetcher = Fetcher::new(node.clone(), outbox.clone(), connection.role);
    let mut client = Client { node, id, outbox: outbox.clone(), fetcher, shards: Vec::new() };
    tokio::select! {
        biased;
        () = outbox.drain_into(&mut connection.writer) => {}
        Err(error) = client.read(&mut connection.reader) => tracing::debug!(%error, "a client has gone"),
    }
    client.shards.iter().for_each(|&shard| client.node.shards[shard].inbox.push(Input::Closed(id)));
}

impl Client {
    async fn read(&mut self, reader: &mut Reader) -> Result<(), FrameError> {
        loop {
            self.outbox.room().await;
            let frame = reader.receive_bytes().await?;
            let request: Request = codec::decode(frame).map_err(FrameError::Undecodable)?;
            match request.ask {
                Ask::Call { partition, .. } | Ask::Read { partition, .. } => {
                    self.pass_on(partition, request, frame.len()).await;
                }
                Ask::Impose(_) => self.pass_on(PartitionId::MAP, request, frame.len()).await,
                Ask::Fetch { partition, extents } => self.fetcher.fetch(request.id, partition, extents).await,
                Ask::Status { known_map } => self.outbox.send(&status(&self.node, request.id, known_map)),
            }
        }
    }

    async fn pass_on(&mut self, partition: PartitionId, request: Request, bytes: usize) {
        let shard = self.node.shard_of(partition);
        let inbox = &self.node.shards[shard].inbox;
        if !self.shards.contains(&shard) {
            self.shards.push(shard);
            inbox.push(Input::Opened(self.id, self.outbox.clone()));
        }
        inbox.send(Input::Request(self.id, request), Payer::Client, bytes).await;
    }
}

fn status(node: &Node, id: u64, known_map: u64) -> Response {
    let (mut stamp, mut replicas) = (Stamp::default(), Vec::new());
    for report in node.shards.iter().map(|shard| shard.report.lock()) {
        stamp = Stamp { time: stamp.time.max(report.stamp.time), epoch: stamp.epoch.max(report.stamp.epoch) };
        replicas.extend_from_slice(&report.replicas);
    }
    replicas.sort_by_key(|replica| replica.partition);
    let status =
        StoreStatus { node: node.settings.node, map: node.maps.kept().news_since(known_map), replicas };
    Response { stamp, tell: Tell::Answer { id, answer: Ok(codec::encode(&status)) } }
}
