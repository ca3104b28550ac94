//! Passing one connection's requests for blocks to a holder.
//!
//! A request waits here until there is memory for its bytes, and the connection is not read meanwhile. So a slow disk
//! slows the writers down, and fills no queue.

use super::guard::Guard;
use super::requests::{IDLE_BYTES, Requests};
use crate::node::{Holding, Maps, Outbox};
use std::sync::Arc;
use tablestack_net::{Budget, Connection, FrameError, Role};
use tablestack_wire::frames::{Ask, Request, Response, Tell};
use tablestack_wire::limits::BLOCK_BYTES;
use tablestack_wire::{Format, Stamp};
use tokio::sync::Semaphore;

/// What one connection may have in work. A larger request runs alone.
const CONNECTION_BYTES: usize = 32 << 20;
/// What a request costs beyond its bytes.
const REQUEST_BYTES: usize = 8 << 10;

pub struct Blocks {
    holding: Arc<Holding>,
    outbox: Arc<Outbox>,
    role: Role,
    format: Format,
    in_work: Arc<Semaphore>,
    /// What may yet be read for all connections of the asker's credential.
    fetching: Arc<Semaphore>,
}

impl Blocks {
    pub fn new(
        holding: Arc<Holding>,
        outbox: Arc<Outbox>,
        role: Role,
        format: Format,
        budget: &Budget,
    ) -> Blocks {
        let in_work = Arc::new(Semaphore::new(CONNECTION_BYTES));
        Blocks { holding, outbox, role, format, in_work, fetching: budget.fetching.clone() }
    }

    /// Returns once the work has begun. The work goes on even if the connection ends.
    pub async fn begin(&self, Request { id, ask, .. }: Request, frame_bytes: usize) {
        let (bytes, shared) = match ask {
            Ask::Get { len, .. } => (BLOCK_BYTES.min(len as usize), &self.fetching),
            _ => (frame_bytes, &self.holding.arrived),
        };
        let cost = CONNECTION_BYTES.min(bytes + REQUEST_BYTES) as u32;
        let own = self.in_work.clone().acquire_many_owned(cost).await;
        let shared = shared.clone().acquire_many_owned(cost).await;
        let (holder, outbox, role) = (self.holding.holder.clone(), self.outbox.clone(), self.role);
        let format = self.format;
        tokio::spawn(async move {
            let tell = |tell| outbox.send(&Response { stamp: Stamp::default(), tell });
            let answer = holder
                .serve(role, ask, |it| {
                    tell(it);
                    std::future::ready(())
                })
                .await;
            outbox
                .send_block(Response { stamp: Stamp::default(), tell: Tell::Answer { id, answer } }, format);
            drop((own, shared));
        });
    }
}

/// Serves a connection to a holder that is no store.
pub async fn serve(holding: Arc<Holding>, maps: Arc<Maps>, mut connection: Connection, budget: Budget) {
    let (outbox, role) = (Outbox::new(IDLE_BYTES, budget.unread.clone()), connection.peer.role);
    let blocks = Blocks::new(holding, outbox.clone(), role, connection.format, &budget);
    let mut guard = Guard::new(connection.peer, maps, None);
    let mut requests = Requests { reader: &mut connection.reader, outbox: &outbox, role, budget: &budget };
    let read = async {
        loop {
            let arrival = requests.next().await?;
            let Some(request) = guard.take_shown(arrival.request) else { continue };
            match guard.check(&request) {
                Ok(_) => blocks.begin(request, arrival.bytes).await,
                Err(refusal) => outbox.refuse(request.id, refusal),
            }
        }
    };
    tokio::select! {
        biased;
        () = outbox.drain_into(&mut connection.writer) => {}
        Err::<(), FrameError>(error) = read => tracing::debug!(%error, "a client has gone"),
    }
}
