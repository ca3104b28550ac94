//! Reads of the blob log. Extents are immutable and carry their checksums, so no replica thread is involved
//! unless one fails.
//!
//! A few small extents that the page cache has are answered on the spot. Anything else goes to a
//! thread that may wait for the disk.
//!
//! A small fetch from a partition that is elsewhere is passed on, so that a client needs no connection
//! to every store whose files it reads.

use crate::damage::{is_live, note_damage};
use crate::disk::{Gap, Span};
use crate::error::{StoreError, is_unreadable};
use crate::node::{Node, Outbox};
use bytes::Bytes;
use std::cell::Cell;
use std::sync::Arc;
use std::time::Instant;
use tablestack_net::Role;
use tablestack_wire::content::{Extent, has_checksum};
use tablestack_wire::frames::{Response, Tell};
use tablestack_wire::limits::MAX_FETCH_BYTES;
use tablestack_wire::procedure::Answer;
use tablestack_wire::{Misuse, PartitionId, Refusal, Stamp, codec};
use tokio::sync::Semaphore;

const FETCH_BYTES: u64 = MAX_FETCH_BYTES as u64;
/// How much is being read for one connection. A larger fetch runs alone.
const READING_BYTES: u64 = 16 << 20;
const ON_THE_SPOT_BYTES: u64 = 128 << 10;
/// What an extent costs beyond its bytes.
const EXTENT_BYTES: u64 = 512;

pub struct Fetcher {
    node: Arc<Node>,
    outbox: Arc<Outbox>,
    reading: Arc<Semaphore>,
    /// What may yet be read for all connections of the asker's credential.
    budget: Arc<Semaphore>,
    /// Whether another store is asking. It is served from leftovers too. Its fetch is not passed on, and raises no
    /// suspicion over what is known to be missing, or two stores would keep each other's scrubs from resting.
    for_store: bool,
}

impl Fetcher {
    pub fn new(node: Arc<Node>, outbox: Arc<Outbox>, asker: Role, budget: Arc<Semaphore>) -> Fetcher {
        Fetcher {
            node,
            outbox,
            reading: Arc::new(Semaphore::new(READING_BYTES as usize)),
            budget,
            for_store: asker == Role::Store,
        }
    }

    /// It waits only if very much is being read for this connection.
    pub async fn fetch(&self, id: u64, partition: PartitionId, extents: Vec<Extent>) {
        let cost: u64 = extents.iter().map(|extent| u64::from(extent.len) + EXTENT_BYTES).sum();
        if cost > FETCH_BYTES {
            let refusal = Misuse::FetchTooLarge(FETCH_BYTES).into();
            return respond(&self.outbox, id, Err(refusal));
        }
        if cost <= ON_THE_SPOT_BYTES
            && let Some(files) = self.node.files(partition)
            && let Ok(answer) = gather(&extents, |span| files.blob_log.read_cached(span))
        {
            return respond(&self.outbox, id, Ok(answer));
        }
        let permit = self.reading.clone().acquire_many_owned(cost.clamp(1, READING_BYTES) as u32).await;
        let (node, outbox, for_store) = (self.node.clone(), self.outbox.clone(), self.for_store);
        let may_serve = for_store || node.maps.kept().is_voter(node.settings.node, partition);
        if node.files(partition).is_none() || !may_serve {
            tokio::spawn(async move {
                let answer = match cost <= ON_THE_SPOT_BYTES && !for_store {
                    true => node.peers.fetch(partition, &extents).await.ok(),
                    false => None,
                };
                // `NoBytes` would tell a client with an old map that the bytes are gone.
                respond(&outbox, id, answer.ok_or(Refusal::NotLeader { leader: None }));
                drop(permit);
            });
            return;
        }
        // All workers may share the budget, and the connection's next request may be a renewal. So it waits apart.
        let (paying, asked_at) = (self.budget.clone().acquire_many_owned(cost as u32), Instant::now());
        tokio::spawn(async move {
            let (paid, readers) = (paying.await, node.readers.clone());
            let serve = move |is_awaited| {
                let answer =
                    if is_awaited { read(&node, partition, &extents, for_store) } else { Err(Refusal::Busy) };
                respond(&outbox, id, answer);
                drop((permit, paid));
            };
            if cost <= ON_THE_SPOT_BYTES && !for_store {
                readers.add(asked_at, serve);
            } else {
                tokio::task::spawn_blocking(move || serve(true));
            }
        });
    }
}

/// Reads from the disk. An error that says nothing of the bytes, such as a lack of descriptors, must not pass for a denial:
/// the asker would take them for lost, and the last good copy could then be deleted.
fn read(node: &Node, partition: PartitionId, extents: &[Extent], for_store: bool) -> Answer {
    let files = node.files(partition).ok_or(Refusal::NoBytes)?;
    let is_inconclusive = Cell::new(false);
    let read = |span| {
        let read = files.blob_log.read(span).inspect_err(|error| {
            tracing::warn!("{error}");
            is_inconclusive.set(!matches!(error, StoreError::Disk { cause, .. } if is_unreadable(cause)));
        });
        read.ok()
    };
    let extent = match gather(extents, read) {
        Ok(answer) => return Ok(answer),
        Err(_) if is_inconclusive.get() => return Err(Refusal::Mending),
        Err(extent) => extent,
    };
    if files.unverified.is_lost(extent.address) || for_store && files.unverified.lacks(extent.address) {
        return Err(Refusal::NoBytes);
    }
    if node.inspect(partition, move |_, database| is_live(database, extent)) != Some(true) {
        return Err(Refusal::NoBytes);
    }
    // The bytes may have been on their way at the first read. What the tables have is on the disk.
    if gather(&[extent], read).is_ok() {
        return Err(Refusal::Mending);
    }
    note_damage(node, partition, Gap { extent, index: 0 });
    // A client is told that there are no such bytes only if they have been freed, or every store has denied them.
    Err(if for_store && !is_inconclusive.get() { Refusal::NoBytes } else { Refusal::Mending })
}

/// The encoded answer, or else the first extent that cannot be read or does not match its checksum.
fn gather(extents: &[Extent], read: impl Fn(Span) -> Option<Vec<u8>>) -> Result<Bytes, Extent> {
    let checked = |&extent: &Extent| {
        let bytes = read(extent.into()).filter(|bytes| has_checksum(bytes, extent.checksum));
        bytes.map(Bytes::from).ok_or(extent)
    };
    Ok(codec::encode(&extents.iter().map(checked).collect::<Result<Vec<Bytes>, _>>()?))
}

/// The bytes are no newer than the row that named them, so the answer needs no time or epoch.
fn respond(outbox: &Outbox, id: u64, answer: Answer) {
    outbox.send(&Response { stamp: Stamp::default(), tell: Tell::Answer { id, answer } });
}
