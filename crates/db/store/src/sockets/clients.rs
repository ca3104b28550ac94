//! A client's connection: calls and reads go to their replica threads, and the rest is answered here.
//!
//! Each request is first [weighed](tablestack_engine::Application::weigh), which checks the connection's role and the
//! limits that all stores share. Then it is [admitted](crate::admission), if this store has room for it.

use super::fetch::Fetcher;
use crate::node::{Input, Node, Outbox, Payer};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tablestack_net::{Allowance, Budget, Connection, FrameError, Reader};
use tablestack_replica::{ConnectionId, Weighed};
use tablestack_wire::cluster::StoreStatus;
use tablestack_wire::cost::Cost;
use tablestack_wire::frames::{Ask, Request, Response, SURVEY_ID, Tell};
use tablestack_wire::limits::MAX_REQUEST_VALUES;
use tablestack_wire::roles::{Credential, Role};
use tablestack_wire::{PartitionId, Refusal, Stamp, codec};
use tokio::sync::SemaphorePermit;
use tokio::time::timeout;

/// There are thousands of these connections, so they keep only small buffers.
const IDLE_BYTES: usize = 16 << 10;
/// A larger frame is paid for from its credential's allowance, and must keep coming.
const SMALL_BYTES: usize = 64 << 10;
/// A large frame is given this long for each [`SLOWEST_BYTES`].
const PATIENCE: Duration = Duration::from_secs(30);
const SLOWEST_BYTES: usize = 128 << 10;
/// How often it is looked at meanwhile.
const RECHECK: Duration = Duration::from_millis(500);

struct Client {
    node: Arc<Node>,
    id: ConnectionId,
    peer: Credential,
    outbox: Arc<Outbox>,
    fetcher: Fetcher,
    /// The replica threads that know this connection.
    replica_threads: Vec<usize>,
}

pub async fn serve(node: Arc<Node>, id: ConnectionId, mut connection: Connection, budget: Budget) {
    let (outbox, role) = (Outbox::new(IDLE_BYTES, budget.unread.clone()), connection.peer.role);
    let fetcher = Fetcher::new(node.clone(), outbox.clone(), role, budget.fetching.clone());
    let mut client = Client {
        node: node.clone(),
        id,
        peer: connection.peer,
        outbox: outbox.clone(),
        fetcher,
        replica_threads: Vec::new(),
    };
    tokio::select! {
        biased;
        () = outbox.drain_into(&mut connection.writer) => {}
        () = tell_of_maps(&node, &outbox), if role != Role::Store => {}
        Err(error) = client.read(&mut connection.reader, &budget) => tracing::debug!(%error, "a client has gone"),
    }
}

/// An idle client asks nothing, and may sleep through the replacement of every store that it knows.
async fn tell_of_maps(node: &Node, outbox: &Outbox) {
    let mut landmarks = node.maps.landmarks();
    while landmarks.changed().await.is_ok() {
        outbox.send(&status(node, SURVEY_ID, 0));
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.replica_threads.iter().for_each(|&replica_thread| {
            self.node.replica_threads[replica_thread].inbox.push(Input::Closed(self.id))
        });
    }
}

impl Client {
    async fn read(&mut self, reader: &mut Reader, budget: &Budget) -> Result<(), FrameError> {
        let largest = Allowance::of(self.peer.role).frame_bytes;
        loop {
            self.outbox.room().await;
            let bytes = reader.next_len().await?;
            let (request, _room) = match bytes {
                ..=SMALL_BYTES => (self.receive(reader).await?, None),
                _ if bytes > largest => return Err(FrameError::TooLarge(bytes)),
                _ => Box::pin(self.receive_large(reader, bytes, budget)).await?,
            };
            let cost = match self.node.settings.application.weigh(self.peer.role, &request.ask) {
                Ok(cost) => cost,
                Err(refusal) => {
                    self.refuse(request.id, refusal);
                    continue;
                }
            };
            match request.ask {
                Ask::Call { partition, .. } | Ask::Read { partition, .. } => {
                    self.pass_on(partition, request, cost, bytes).await;
                }
                Ask::Put { .. } | Ask::Get { .. } => {}
                Ask::Confirm { partition } => self.pass_on(partition, request, cost, bytes).await,
                Ask::Fetch { partition, extents } => self.fetcher.fetch(request.id, partition, extents).await,
                Ask::Status { known_map } => self.outbox.send(&status(&self.node, request.id, known_map)),
            }
        }
    }

    fn refuse(&self, id: u64, refusal: Refusal) {
        let tell = Tell::Answer { id, answer: Err(refusal) };
        self.outbox.send(&Response { stamp: Stamp::default(), tell });
    }

    fn admit(&self, request: Request, cost: Cost) -> Weighed {
        match self.node.admission.admit(self.peer, cost) {
            Ok(reservation) => Weighed { request, cost: Ok(cost), reservation }.signed(self.peer),
            Err(refusal) => Weighed { request, cost: Err(refusal), reservation: None },
        }
    }

    async fn pass_on(&mut self, partition: PartitionId, request: Request, cost: Cost, bytes: usize) {
        let weighed = self.admit(request, cost);
        // A copy of the frame might be admitted. So a call's refusal comes from its replica thread, which then knows
        // the copy for a repeat.
        if let (Err(refusal), Ask::Read { .. }) = (&weighed.cost, &weighed.request.ask) {
            return self.refuse(weighed.request.id, refusal.clone());
        }
        let replica_thread = self.node.replica_thread_of(partition);
        let inbox = &self.node.replica_threads[replica_thread].inbox;
        if !self.replica_threads.contains(&replica_thread) {
            self.replica_threads.push(replica_thread);
            inbox.push(Input::Opened(self.id, self.outbox.clone()));
        }
        inbox.send(Input::Request(self.id, weighed), Payer::Client, bytes).await;
    }

    /// A client cannot see how far its request has come, so it is told. Stores and observers upload nothing.
    async fn receive(&self, reader: &mut Reader) -> Result<Request, FrameError> {
        while let Some(progress) = reader.progress().await? {
            if !matches!(self.peer.role, Role::Store | Role::Observer) {
                self.outbox.send(&progress);
            }
        }
        let frame = reader.receive_bytes().await?;
        let request = codec::decode_at_most(frame, MAX_REQUEST_VALUES).map_err(FrameError::Undecodable)?;
        request.ok_or(FrameError::TooLarge(frame.len()))
    }

    /// Reads a large frame. The caller must keep the permit until the request has been passed on.
    async fn receive_large<'a>(
        &self,
        reader: &mut Reader,
        bytes: usize,
        Budget { arriving, traffic, .. }: &'a Budget,
    ) -> Result<(Request, Option<SemaphorePermit<'a>>), FrameError> {
        let room = arriving.acquire_many(bytes as u32).await.ok();
        let (mut had, mut moved_at) = (0, Instant::now());
        let mut watched = traffic.watch(bytes);
        let request = loop {
            let before = reader.unread_bytes();
            if let Ok(request) = timeout(RECHECK, self.receive(reader)).await {
                break request?;
            }
            if reader.unread_bytes() >= had + SLOWEST_BYTES {
                (had, moved_at) = (reader.unread_bytes(), Instant::now());
            }
            // The first who waits takes all the permits that are left.
            let is_used_up = arriving.available_permits() == 0;
            if reader.unread_bytes() > before {
                watched.note_move();
            } else if watched.note_stillness(RECHECK, is_used_up) {
                return Err(FrameError::TooSlow);
            }
            if moved_at.elapsed() >= PATIENCE {
                return Err(FrameError::TooSlow);
            }
        };
        watched.note_move();
        reader.shrink();
        Ok((request, room))
    }
}

fn status(node: &Node, id: u64, known_map: u64) -> Response {
    let (mut stamp, mut replicas) = (Stamp::default(), Vec::new());
    for report in node.replica_threads.iter().map(|replica_thread| replica_thread.report.lock()) {
        stamp = report.stamp.at_least(stamp);
        replicas.extend_from_slice(&report.replicas);
    }
    replicas.sort_by_key(|replica| replica.partition);
    for replica in &mut replicas {
        let Some(files) = node.files(replica.partition) else { continue };
        replica.behind.extend((!files.unverified.is_empty()).then_some(node.settings.node));
        replica.gaps = files.unverified.describe();
    }
    let (kept, short_of) = (node.maps.kept(), *node.short_of.lock());
    let (map, map_version) = (kept.news_since(known_map), kept.version);
    let status = StoreStatus {
        node: node.settings.node,
        map,
        map_version,
        history: kept.history(),
        replicas,
        short_of,
        disk_bytes: *node.disk_bytes.lock(),
        ailment: node.ailment(),
        consent: node.consent.lock().clone(),
        uptime: node.started_at.elapsed(),
    };
    Response { stamp, tell: Tell::Answer { id, answer: Ok(codec::encode(&status)) } }
}
