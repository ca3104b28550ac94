//! A client's connection: calls and reads go to their replica threads, blocks go to the holder, and the rest is answered here.
//!
//! Each request is first [weighed](tablestack_engine::Application::weigh), which checks the connection's role and the
//! limits that all stores share. Then it must pass the [guard](super::guard), and is [admitted](crate::admission), if this store has room for it.

use super::blocks::Blocks;
use super::fetch::Fetcher;
use super::guard::Guard;
use super::requests::{Arrival, IDLE_BYTES, Requests};
use crate::node::{Input, Node, Outbox, Payer};
use std::sync::Arc;
use tablestack_net::{Budget, Connection, FrameError, Reader};
use tablestack_replica::{ConnectionId, Weighed};
use tablestack_wire::cluster::StoreStatus;
use tablestack_wire::cost::Cost;
use tablestack_wire::frames::{Ask, Request, Response, SURVEY_ID, Tell};
use tablestack_wire::roles::{Credential, Role};
use tablestack_wire::{Format, PartitionId, Refusal, Stamp, codec};

struct Client {
    node: Arc<Node>,
    id: ConnectionId,
    peer: Credential,
    outbox: Arc<Outbox>,
    fetcher: Fetcher,
    guard: Guard,
    /// The replica threads that know this connection.
    replica_threads: Vec<usize>,
}

pub async fn serve(node: Arc<Node>, id: ConnectionId, mut connection: Connection, budget: Budget) {
    let (outbox, role) = (Outbox::new(IDLE_BYTES, budget.unread.clone()), connection.peer.role);
    let (denials, application, peer) = (node.denials.clone(), node.settings.application, connection.peer);
    outbox.watch_refusals(Box::new(move |refusal| {
        if application.is_denial(refusal) {
            denials.add(peer, refusal.to_string());
        }
    }));
    let fetcher = Fetcher::new(node.clone(), outbox.clone(), role, budget.fetching.clone());
    let mut client = Client {
        node: node.clone(),
        id,
        peer: connection.peer,
        outbox: outbox.clone(),
        fetcher,
        guard: Guard::new(connection.peer, node.maps.clone(), Some(node.settings.application)),
        replica_threads: Vec::new(),
    };
    tokio::select! {
        biased;
        () = outbox.drain_into(&mut connection.writer) => {}
        () = tell_of_maps(&node, role, &outbox), if role != Role::Store => {}
        Err(error) = client.read(&mut connection.reader, connection.format, &budget) => tracing::debug!(%error, "a client has gone"),
    }
}

/// An idle client asks nothing, and may sleep through the replacement of every store that it knows.
async fn tell_of_maps(node: &Node, role: Role, outbox: &Outbox) {
    let mut landmarks = node.maps.landmarks();
    while landmarks.changed().await.is_ok() {
        outbox.send(&status(node, role, SURVEY_ID, 0));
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
    async fn read(&mut self, reader: &mut Reader, format: Format, budget: &Budget) -> Result<(), FrameError> {
        let outbox = self.outbox.clone();
        let blocks = Blocks::new(self.node.holding.clone(), outbox.clone(), self.peer.role, format, budget);
        let mut requests = Requests { reader, outbox: &outbox, role: self.peer.role, budget };
        loop {
            let Arrival { request, bytes, room: _room } = requests.next().await?;
            let Some(request) = self.guard.take_shown(request) else { continue };
            let cost = match self.check(&request) {
                Ok(cost) => cost,
                Err(refusal) => {
                    outbox.refuse(request.id, refusal);
                    continue;
                }
            };
            match request.ask {
                Ask::Call { partition, .. } | Ask::Read { partition, .. } => {
                    self.pass_on(partition, request, cost, bytes).await;
                }
                Ask::Put { .. } | Ask::Get { .. } => blocks.begin(request, bytes).await,
                Ask::Show(_) => {}
                Ask::Confirm { partition } => self.pass_on(partition, request, cost, bytes).await,
                Ask::Fetch { partition, extents } => self.fetcher.fetch(request.id, partition, extents).await,
                Ask::Status { known_map } => {
                    self.outbox.send(&status(&self.node, self.peer.role, request.id, known_map))
                }
            }
        }
    }

    fn check(&mut self, request: &Request) -> Result<Cost, Refusal> {
        let cost = match request.ask {
            Ask::Put { .. } | Ask::Get { .. } => Cost::default(),
            _ => self.node.settings.application.weigh(self.peer.role, &request.ask)?,
        };
        if let Some(handout) = self.guard.check(request)? {
            self.outbox.expect_answer(request.id, handout);
        }
        Ok(cost)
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
            return self.outbox.refuse(weighed.request.id, refusal.clone());
        }
        let replica_thread = self.node.replica_thread_of(partition);
        let inbox = &self.node.replica_threads[replica_thread].inbox;
        if !self.replica_threads.contains(&replica_thread) {
            self.replica_threads.push(replica_thread);
            inbox.push(Input::Opened(self.id, self.outbox.clone()));
        }
        inbox.send(Input::Request(self.id, weighed), Payer::Client, bytes).await;
    }
}

fn status(node: &Node, role: Role, id: u64, known_map: u64) -> Response {
    let (mut stamp, mut replicas) = (Stamp::default(), Vec::new());
    for report in node.replica_threads.iter().map(|replica_thread| replica_thread.report.lock()) {
        stamp = report.stamp.at_least(stamp);
        replicas.extend_from_slice(&report.replicas);
    }
    replicas.sort_by_key(|replica| replica.partition);
    let awaits_mending = node.replica_threads.iter().any(|port| port.doubt.awaits_mending());
    for replica in &mut replicas {
        let Some(files) = node.files(replica.partition) else { continue };
        let is_reading_back = replica.behind.contains(&node.settings.node);
        replica
            .behind
            .extend((!is_reading_back && !files.unverified.is_empty()).then_some(node.settings.node));
        replica.gaps = files.unverified.describe();
        replica.gaps.wanted += u64::from(is_reading_back && awaits_mending);
    }
    let (kept, short_of) = (node.maps.kept(), *node.short_of.lock());
    let (map, map_version) = (kept.news_since(known_map).shown_to(role), kept.version);
    let status = StoreStatus {
        node: node.settings.node,
        map,
        map_version,
        history: kept.history(),
        replicas,
        short_of,
        disk_bytes: *node.disk_bytes.lock(),
        unchecked_bytes: node.holding.holder.unchecked_bytes(),
        ailment: node.ailment(),
        consent: node.consent.lock().clone(),
        uptime: node.started_at.elapsed(),
        format: tablestack_wire::Format::CURRENT,
        outdated: crate::outdated::credentials(),
    };
    Response { stamp, tell: Tell::Answer { id, answer: Ok(codec::encode(&status)) } }
}
