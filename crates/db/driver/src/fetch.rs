//! Reading bytes from a partition's blob log.
//!
//! Extents are immutable and checksummed, so any replica may serve them, and no leader is needed. The client asks
//! one, and also asks the next as soon as that one refuses or is slow. These are hedged requests (Dean and Barroso,
//! "The Tail at Scale", 2013).
//!
//! A few bytes are not worth a new connection. They are first asked of a store that is connected
//! anyway, which passes the fetch on if the partition is elsewhere.

use crate::backoff::{Backoff, transfer_time};
use crate::driver::Driver;
use crate::error::{Error, Result};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use std::time::Duration;
use tablestack_wire::cluster::GetMap;
use tablestack_wire::content::{Extent, has_checksum};
use tablestack_wire::frames::Ask;
use tablestack_wire::limits::MAX_BLOB_CONTENT_BYTES;
use tablestack_wire::{NodeId, PartitionId, Refusal, codec};
use tokio::time::{Instant, sleep, timeout};

/// How long one replica is given before the next is asked too, beyond the time for the transfer.
const HEAD_START: Duration = Duration::from_millis(300);
/// A replica that has had this many head starts is taken for lost.
const LOST_AFTER: u32 = 6;
/// Saved bytes are on a majority. After this many rounds in which a majority lacks them, the caller
/// is better off finding out whether it still wants them than waiting for the rest.
const DOUBTFUL_ROUNDS: u32 = 2;

/// Why a replica gave no bytes.
enum Miss {
    NotThere,
    /// Its rows have the bytes, so they have not been freed.
    Mending,
    Trouble(String),
}

/// What all the replicas said, when none gave the bytes.
#[derive(Default)]
struct Misses {
    not_there: usize,
    is_mending: bool,
    trouble: Option<String>,
}

impl Driver {
    /// The bytes of each extent, checked against its checksum. They are refused with
    /// [`NoBytes`](Refusal::NoBytes) only when every replica says that it does not have them.
    pub async fn fetch(&self, partition: PartitionId, extents: &[Extent]) -> Result<Vec<Bytes>> {
        let (started, mut backoff, mut doubtful) = (Instant::now(), Backoff::default(), 0);
        let mut knows_leader = false;
        loop {
            let replicas = self.leader_first(partition);
            if let Some(bytes) = self.ask_nearby(partition, &replicas, extents).await {
                return Ok(bytes);
            }
            let misses = match self.ask_in_turn(partition, &replicas, extents).await {
                Ok(bytes) => return Ok(bytes),
                Err(misses) => misses,
            };
            let Some(cause) = misses.trouble else {
                if std::mem::replace(&mut knows_leader, true) {
                    return Err(Refusal::NoBytes.into());
                }
                // These replicas, and this client, may not have heard yet that the partition has moved.
                // Any read finds its true leader, which has all that was saved.
                self.read(partition, GetMap).await?;
                continue;
            };
            doubtful += u32::from(misses.not_there > replicas.len() / 2 && !misses.is_mending);
            // A silent replica is waited out only once.
            let rounds = if started.elapsed() < HEAD_START * LOST_AFTER { DOUBTFUL_ROUNDS } else { 1 };
            if doubtful >= rounds {
                return Err(Error::ProbablyFreed { partition, cause });
            }
            if started.elapsed() >= self.timeout() {
                return Err(Error::Unavailable { partition, cause });
            }
            sleep(backoff.next(self.random())).await;
        }
    }

    /// The leader is the likeliest to have bytes that were written a moment ago.
    fn leader_first(&self, partition: PartitionId) -> Vec<NodeId> {
        let directory = self.directory();
        let (mut replicas, leader) = (directory.replicas(partition).to_vec(), directory.leader(partition));
        // The leader may have joined the partition since this map was made.
        replicas.extend(leader.filter(|leader| !replicas.contains(leader)));
        replicas.sort_by_key(|&node| Some(node) != leader);
        replicas
    }

    /// Asks a store that is connected already, to save a new connection. If anything goes wrong, the replicas are
    /// then asked themselves.
    async fn ask_nearby(
        &self,
        partition: PartitionId,
        replicas: &[NodeId],
        extents: &[Extent],
    ) -> Option<Vec<Bytes>> {
        let first = self.directory().route(*replicas.first()?, false)?;
        let link = (size(extents) <= MAX_BLOB_CONTENT_BYTES).then(|| self.link_instead_of(&first))??;
        let asked = link.ask(Ask::Fetch { partition, extents: extents.to_vec() });
        verified(&timeout(HEAD_START, asked).await.ok()?.ok()?.ok()?, extents)
    }

    async fn ask_in_turn(
        &self,
        partition: PartitionId,
        replicas: &[NodeId],
        extents: &[Extent],
    ) -> Result<Vec<Bytes>, Misses> {
        let head_start = HEAD_START + transfer_time(size(extents));
        let (mut replicas, mut turn, mut asked) = (replicas.to_vec(), 0, FuturesUnordered::new());
        let mut misses = Misses::default();
        loop {
            if turn == replicas.len() {
                // A survey may have brought a newer map, while a dead store of the old one is awaited.
                let latest = self.leader_first(partition);
                replicas.extend(latest.into_iter().find(|node| !replicas.contains(node)));
            }
            if let Some(&node) = replicas.get(turn) {
                turn += 1;
                asked.push(self.ask_replica(node, partition, extents, head_start * LOST_AFTER));
            }
            match timeout(head_start, asked.next()).await {
                Ok(Some(Ok(bytes))) => return Ok(bytes),
                Ok(Some(Err(Miss::NotThere))) => {
                    misses.not_there += 1;
                    continue;
                }
                Ok(Some(Err(Miss::Mending))) => {
                    (misses.is_mending, misses.trouble) = (true, Some(Refusal::Mending.to_string()));
                    continue;
                }
                Ok(Some(Err(Miss::Trouble(cause)))) => misses.trouble = Some(cause),
                Ok(None) => return Err(misses),
                Err(_) => {}
            }
            // So that the next fetch does not start with a store that is dead or paused.
            self.survey(partition);
        }
    }

    async fn ask_replica(
        &self,
        node: NodeId,
        partition: PartitionId,
        extents: &[Extent],
        patience: Duration,
    ) -> Result<Vec<Bytes>, Miss> {
        let route = self.directory().route(node, size(extents) > MAX_BLOB_CONTENT_BYTES);
        let route =
            route.ok_or_else(|| Miss::Trouble(format!("store {node} is not in the cluster's map")))?;
        let (link, sent_at) = (self.link(&route), Instant::now());
        let answer =
            match timeout(patience, link.ask(Ask::Fetch { partition, extents: extents.to_vec() })).await {
                Ok(Ok(Ok(answer))) => answer,
                Ok(Ok(Err(Refusal::NoBytes))) => return Err(Miss::NotThere),
                Ok(Ok(Err(Refusal::Mending))) => return Err(Miss::Mending),
                Ok(Ok(Err(refusal))) => return Err(Miss::Trouble(refusal.to_string())),
                Ok(Err(broken)) => return Err(Miss::Trouble(broken.cause)),
                Err(_) => {
                    if link.heard_at().is_none_or(|at| at < sent_at) {
                        self.retire(&link);
                    }
                    return Err(Miss::Trouble(format!("{} is silent", route.address)));
                }
            };
        verified(&answer, extents)
            .ok_or_else(|| Miss::Trouble(format!("{} sent damaged bytes", route.address)))
    }
}

fn size(extents: &[Extent]) -> usize {
    extents.iter().map(|extent| extent.len as usize).sum()
}

fn verified(answer: &Bytes, extents: &[Extent]) -> Option<Vec<Bytes>> {
    let pieces: Vec<&[u8]> = codec::decode(answer).ok()?;
    let intact = |(piece, extent): (&&[u8], &Extent)| {
        piece.len() == extent.len as usize && has_checksum(piece, extent.checksum)
    };
    (pieces.len() == extents.len() && pieces.iter().zip(extents).all(intact))
        .then(|| pieces.into_iter().map(|piece| answer.slice_ref(piece)).collect())
}
