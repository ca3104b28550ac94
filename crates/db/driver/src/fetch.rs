//! Reading bytes from a partition's blob log.
//!
//! Extents are immutable and checksummed, so any replica may serve them, and no leader is needed. The client asks
//! one, and also asks the next as soon as that one refuses or is slow. These are hedged requests (Dean and Barroso,
//! "The Tail at Scale", 2013). But a fetch whose [line](crate::line) moves is not given up, and seldom hedged: if the
//! client's own link is what is slow, asking twice only makes it slower.
//!
//! A few bytes are not worth a new connection. They are first asked of a store that is connected
//! anyway, which passes the fetch on if the partition is elsewhere.

use crate::backoff::{Backoff, transfer_time};
use crate::directory::Route;
use crate::driver::Driver;
use crate::error::{Error, Result};
use crate::line::{Line, Place};
use crate::link::Link;
use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryFutureExt};
use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tablestack_wire::cluster::GetMap;
use tablestack_wire::content::{Extent, has_checksum};
use tablestack_wire::frames::Ask;
use tablestack_wire::limits::MAX_BLOB_CONTENT_BYTES;
use tablestack_wire::{NodeId, PartitionId, Refusal, Stamp, codec};
use tokio::time::{Instant, sleep, timeout, timeout_at};

/// How long one replica is given before the next is asked too, beyond the time for the transfer.
const HEAD_START: Duration = Duration::from_millis(300);
/// A replica that has had this many head starts is taken for lost.
const LOST_AFTER: u32 = 6;
/// Saved bytes are on a majority. After this many rounds in which a majority lacks them, it is better to ask
/// the leader than to wait for the rest.
const DOUBTFUL_ROUNDS: u32 = 2;

/// How often a fetch that moves looks whether it still does.
const RECHECK: Duration = Duration::from_millis(100);

/// A fetch's place in the line to one replica.
struct Asked {
    line: Arc<Line>,
    place: Place,
}

impl Asked {
    fn has_moved_within(&self, time: Duration) -> bool {
        self.line.moved_at(self.place).is_some_and(|at| at.elapsed() < time)
    }
}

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
    /// When the fetch was last seen to move.
    moved_at: Option<Instant>,
}

impl Driver {
    /// The bytes of each extent, checked against its checksum. They are refused with [`NoBytes`](Refusal::NoBytes)
    /// only when every replica says that it does not have them, or a majority with the leader among it.
    pub async fn fetch(&self, partition: PartitionId, extents: &[Extent]) -> Result<Vec<Bytes>> {
        let (started, mut backoff, mut doubtful) = (Instant::now(), Backoff::default(), 0);
        let (mut knows_leader, mut timed_from) = (false, None);
        loop {
            let replicas = self.leader_first(partition);
            if let Some(bytes) = self.ask_nearby(partition, &replicas, extents).await {
                return Ok(bytes);
            }
            let misses = match self.ask_in_turn(partition, &replicas, extents).await {
                Ok(bytes) => return Ok(bytes),
                Err(misses) => misses,
            };
            // Only the first round's progress counts, or other fetches could keep one that always fails alive.
            let timed_from = *timed_from.get_or_insert(misses.moved_at.unwrap_or(started));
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
            if doubtful >= rounds && Box::pin(self.is_denied_by_leader(partition, extents)).await? {
                return Err(Refusal::NoBytes.into());
            }
            // A minority can serve bytes, so one that is only slow is waited for.
            let is_hopeless = self.gives_up_early(partition, timed_from)
                && replicas.iter().filter(|&&it| !self.directory().has_ended(it)).count() <= misses.not_there;
            if is_hopeless || timed_from.elapsed() >= self.timeout() {
                return Err(match misses.is_mending {
                    true => Error::still_mending(partition, cause),
                    false => Error::Unavailable { partition, cause },
                });
            }
            sleep(backoff.next(self.random())).await;
        }
    }

    /// Any other replica may only be behind. The leader has the rows of all that was saved, so it denies bytes only if
    /// they have been freed, or if every store has denied them, also those that are silent now.
    async fn is_denied_by_leader(&self, partition: PartitionId, extents: &[Extent]) -> Result<bool> {
        let find_leader =
            || self.read(partition, GetMap).map_ok(|_| self.directory().route_to_leader(partition));
        let Some((leader, route)) = find_leader().await? else { return Ok(false) };
        let (link, patience) = (self.link(&route), HEAD_START * LOST_AFTER);
        let answer = self.ask_replica(route, link, partition, extents, patience).await;
        // It may have been started again meanwhile, from an old disk.
        Ok(matches!(answer, Err(Miss::NotThere))
            && find_leader().await?.is_some_and(|(now, _)| now == leader))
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
        let (mut replicas, mut turn, mut answers) = (replicas.to_vec(), 0, FuturesUnordered::new());
        let (mut misses, mut awaited, mut detour_at) = (Misses::default(), BTreeMap::new(), None);
        loop {
            if turn == replicas.len() {
                // A survey may have brought a newer map, while a dead store of the old one is awaited.
                let latest = self.leader_first(partition);
                replicas.extend(latest.into_iter().find(|node| !replicas.contains(node)));
            }
            if let Some(&node) = replicas.get(turn) {
                turn += 1;
                let Some(route) = self.directory().route(node, size(extents) > MAX_BLOB_CONTENT_BYTES) else {
                    misses.trouble = Some(format!("store {node} is not in the cluster's map"));
                    continue;
                };
                let link = self.link(&route);
                awaited.insert(node, Asked { line: link.line.clone(), place: link.line.end() });
                let answer = self.ask_replica(route, link, partition, extents, head_start * LOST_AFTER);
                answers.push(answer.map(move |answer| (node, answer)));
            }
            let mut next = timeout(head_start, answers.next()).await;
            while next.is_err() && awaited.values().any(|it| it.has_moved_within(head_start)) {
                misses.moved_at = Some(Instant::now());
                if turn < replicas.len()
                    && awaited.values().all(|it| it.line.is_slow())
                    && self.detours().begin()
                {
                    detour_at = Some(Instant::now());
                    break;
                }
                next = timeout(RECHECK, answers.next()).await;
            }
            let Ok(next) = next else {
                // So that the next fetch does not start with a store that is dead or paused.
                self.survey(partition);
                continue;
            };
            let Some((node, answer)) = next else { return Err(misses) };
            awaited.remove(&node);
            match answer {
                Ok(bytes) => {
                    if node == replicas[turn - 1] && detour_at.is_some_and(|at| at.elapsed() < HEAD_START) {
                        self.detours().note_quick();
                    }
                    return Ok(bytes);
                }
                Err(Miss::NotThere) => misses.not_there += 1,
                Err(Miss::Mending) => {
                    (misses.is_mending, misses.trouble) = (true, Some(Refusal::Mending.to_string()));
                }
                Err(Miss::Trouble(cause)) => {
                    misses.trouble = Some(cause);
                    self.survey(partition);
                }
            }
        }
    }

    async fn ask_replica(
        &self,
        route: Route,
        link: Arc<Link>,
        partition: PartitionId,
        extents: &[Extent],
        patience: Duration,
    ) -> Result<Vec<Bytes>, Miss> {
        let (mut since, place) = (Instant::now(), link.line.end());
        let ask = Ask::Fetch { partition, extents: extents.to_vec() };
        let mut answer =
            pin!(link.ask_after(Stamp::default(), ask, if route.bulk { size(extents) } else { 0 }));
        let answer = loop {
            match timeout_at(since + patience, &mut answer).await {
                Ok(Ok(Ok(answer))) => break answer,
                Ok(Ok(Err(Refusal::NoBytes))) => return Err(Miss::NotThere),
                Ok(Ok(Err(Refusal::Mending))) => return Err(Miss::Mending),
                Ok(Ok(Err(refusal))) => return Err(Miss::Trouble(refusal.to_string())),
                Ok(Err(broken)) => return Err(Miss::Trouble(broken.cause)),
                Err(_) => {}
            }
            let Some(moved_at) = link.line.moved_at(place).filter(|&at| at > since) else {
                if link.heard_at().is_none_or(|at| at <= since) {
                    self.retire(&link);
                }
                return Err(Miss::Trouble(format!("{} is silent", route.address)));
            };
            since = moved_at;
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
