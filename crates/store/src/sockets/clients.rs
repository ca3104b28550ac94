//! A client's or worker's connection: calls and reads go to their shards, and the rest is answered here.
//!
//! Each request is first checked against the connection's role.

use super::Outbox;
use super::fetch::Fetcher;
use crate::node::Node;
use crate::shard::{Input, Payer};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};
use tablestack_net::{Allowance, Budget, Connection, FrameError, Reader, Right, Role};
use tablestack_protocol::cluster::StoreStatus;
use tablestack_protocol::wire::{Ask, Request, Response, Tell};
use tablestack_protocol::{PartitionId, Stamp, Time, codec};
use tablestack_replica::ConnectionId;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

/// There are thousands of these connections, so they keep only small buffers.
const IDLE_BYTES: usize = 16 << 10;
/// A larger frame is paid for from its credential's allowance, and must keep coming.
const SMALL_BYTES: usize = 64 << 10;
/// A large frame is given this long, and a second more for each [`SLOWEST_BYTES`].
const PATIENCE: Duration = Duration::from_secs(30);
const SLOWEST_BYTES: usize = 1 << 20;
/// How far beyond this machine's clock an observer can move the cluster's.
const OBSERVERS_LEAD: Duration = Duration::from_secs(60);

struct Client {
    node: Arc<Node>,
    id: ConnectionId,
    role: Role,
    outbox: Arc<Outbox>,
    fetcher: Fetcher,
    /// The shards that know this connection.
    shards: Vec<usize>,
}

pub async fn serve(node: Arc<Node>, id: ConnectionId, mut connection: Connection, budget: Budget) {
    let (outbox, role) = (Outbox::new(IDLE_BYTES, budget.unread), connection.peer.role);
    let fetcher = Fetcher::new(node.clone(), outbox.clone(), role);
    let mut client = Client { node, id, role, outbox: outbox.clone(), fetcher, shards: Vec::new() };
    tokio::select! {
        biased;
        () = outbox.drain_into(&mut connection.writer) => {}
        Err(error) = client.read(&mut connection.reader, &budget.arriving) => tracing::debug!(%error, "a client has gone"),
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.shards.iter().for_each(|&shard| self.node.shards[shard].inbox.push(Input::Closed(self.id)));
    }
}

impl Client {
    async fn read(&mut self, reader: &mut Reader, arriving: &Semaphore) -> Result<(), FrameError> {
        let largest = Allowance::of(self.role).frame_bytes;
        loop {
            self.outbox.room().await;
            let bytes = reader.next_len().await?;
            let (mut request, _room) = match bytes {
                ..=SMALL_BYTES => (reader.receive::<Request>().await?, None),
                _ if bytes > largest => return Err(FrameError::TooLarge(bytes)),
                _ => Box::pin(receive_large(reader, bytes, arriving)).await?,
            };
            if let Err(refusal) = self.role.check(&request.ask) {
                let tell = Tell::Answer { id: request.id, answer: Err(refusal) };
                self.outbox.send(&Response { stamp: Stamp::default(), tell });
                continue;
            }
            if !self.role.may(Right::Write) {
                request.stamp = harmless(request.stamp);
            }
            match request.ask {
                Ask::Call { partition, .. } | Ask::Read { partition, .. } => {
                    self.pass_on(partition, request, bytes).await;
                }
                Ask::Impose(_) => self.pass_on(PartitionId::MAP, request, bytes).await,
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

/// The room is to be kept until the request has been passed on.
async fn receive_large<'a>(
    reader: &mut Reader,
    bytes: usize,
    arriving: &'a Semaphore,
) -> Result<(Request, Option<SemaphorePermit<'a>>), FrameError> {
    let room = arriving.acquire_many(bytes as u32).await.ok();
    let patience = PATIENCE + Duration::from_secs((bytes / SLOWEST_BYTES) as u64);
    let request = timeout(patience, reader.receive()).await.map_err(|_| FrameError::TooSlow)??;
    reader.shrink();
    Ok((request, room))
}

/// Stores believe the stamps of those who write, since order depends on it. One who only reads must not
/// be able to open epochs, or to send the clock to the end of time.
fn harmless(stamp: Stamp) -> Stamp {
    let latest = UNIX_EPOCH.elapsed().unwrap_or_default() + OBSERVERS_LEAD;
    Stamp { time: stamp.time.min(Time(latest.as_micros() as u64)), ..Stamp::default() }
}

fn status(node: &Node, id: u64, known_map: u64) -> Response {
    let (mut stamp, mut replicas) = (Stamp::default(), Vec::new());
    for report in node.shards.iter().map(|shard| shard.report.lock()) {
        stamp = Stamp { time: stamp.time.max(report.stamp.time), epoch: stamp.epoch.max(report.stamp.epoch) };
        replicas.extend_from_slice(&report.replicas);
    }
    replicas.sort_by_key(|replica| replica.partition);
    let (map, short_of) = (node.maps.kept().news_since(known_map), *node.short_of.lock());
    let status = StoreStatus { node: node.settings.node, map, replicas, short_of };
    Response { stamp, tell: Tell::Answer { id, answer: Ok(codec::encode(&status)) } }
}
