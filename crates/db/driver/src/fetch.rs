//! Reading bytes from a partition's blob log.
//!
//! Extents are immutable and checksummed, so any replica may serve them, and no leader is needed. The replicas are asked
//! [in turn](crate::hedge).
//!
//! A few bytes are not worth a new connection. They are first asked of a store that is connected
//! anyway, which passes the fetch on if the partition is elsewhere.

use crate::backoff::Backoff;
use crate::directory::Route;
use crate::driver::Driver;
use crate::error::{Error, Result};
use crate::hedge::{HEAD_START, LOST_AFTER, Miss, Wanted};
use bytes::Bytes;
use futures::TryFutureExt;
use tablestack_wire::cluster::GetMap;
use tablestack_wire::content::{Extent, has_checksum};
use tablestack_wire::frames::Ask;
use tablestack_wire::limits::MAX_BLOB_CONTENT_BYTES;
use tablestack_wire::teams::Bar;
use tablestack_wire::{NodeId, PartitionId, Refusal, codec, ensure};
use tokio::time::{Instant, sleep, timeout};

/// Saved bytes are on a majority. After this many rounds in which a majority lacks them, it is better to ask
/// the leader than to wait for the rest.
const DOUBTFUL_ROUNDS: u32 = 2;

struct Extents<'a> {
    driver: &'a Driver,
    partition: PartitionId,
    extents: &'a [Extent],
}

impl Driver {
    /// The bytes of each extent, checked against its checksum. They are refused with [`NoBytes`](Refusal::NoBytes)
    /// only when every replica says that it does not have them, or a majority with the leader among it.
    pub async fn fetch(&self, partition: PartitionId, extents: &[Extent]) -> Result<Vec<Bytes>> {
        let (started, mut backoff, mut doubtful) = (Instant::now(), Backoff::default(), 0);
        let (mut knows_leader, mut timed_from) = (false, None);
        let wanted = Extents { driver: self, partition, extents };
        loop {
            let replicas = self.leader_first(partition);
            if let Some(bytes) = self.ask_nearby(&wanted, &replicas).await {
                return Ok(bytes);
            }
            let misses = match self.ask_in_turn(&wanted, replicas.clone()).await {
                Ok(bytes) => return Ok(bytes),
                Err(misses) => misses,
            };
            ensure(!misses.lacks_ticket, Bar::NoTicket)?;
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
            doubtful += u32::from(misses.deniers.len() > replicas.len() / 2 && !misses.is_mending);
            // A silent replica is waited out only once.
            let rounds = if started.elapsed() < HEAD_START * LOST_AFTER { DOUBTFUL_ROUNDS } else { 1 };
            if doubtful >= rounds && Box::pin(self.is_denied_by_leader(&wanted)).await? {
                return Err(Refusal::NoBytes.into());
            }
            // A minority can serve bytes, so one that is only slow is waited for.
            let is_hopeless = self.gives_up_early(partition, timed_from)
                && replicas.iter().filter(|&&it| !self.directory().has_ended(it)).count()
                    <= misses.deniers.len();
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
    async fn is_denied_by_leader(&self, wanted: &Extents<'_>) -> Result<bool> {
        let partition = wanted.partition;
        let find_leader =
            || self.read(partition, GetMap).map_ok(|_| self.directory().route_to_leader(partition));
        let Some((leader, _)) = find_leader().await? else { return Ok(false) };
        let answer = self.ask_one(wanted, leader).await;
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
    async fn ask_nearby(&self, wanted: &Extents<'_>, replicas: &[NodeId]) -> Option<Vec<Bytes>> {
        let (first, ask) = wanted.request(*replicas.first()?).ok()?;
        let link = (!first.bulk).then(|| self.link_instead_of(&first))??;
        wanted.verified(timeout(HEAD_START, link.ask(ask)).await.ok()?.ok()?.ok()?)
    }
}

impl Wanted for Extents<'_> {
    type Source = NodeId;
    type Found = Vec<Bytes>;

    fn size(&self) -> usize {
        self.extents.iter().map(|extent| extent.len as usize).sum()
    }

    fn request(&self, node: NodeId) -> Result<(Route, Ask), String> {
        let route = self.driver.directory().route(node, self.size() > MAX_BLOB_CONTENT_BYTES);
        let route = route.ok_or_else(|| format!("store {node} is not in the cluster's map"))?;
        Ok((route, Ask::Fetch { partition: self.partition, extents: self.extents.to_vec() }))
    }

    fn verified(&self, answer: Bytes) -> Option<Vec<Bytes>> {
        let pieces: Vec<&[u8]> = codec::decode(&answer).ok()?;
        let intact = |(piece, extent): (&&[u8], &Extent)| {
            piece.len() == extent.len as usize && has_checksum(piece, extent.checksum)
        };
        (pieces.len() == self.extents.len() && pieces.iter().zip(self.extents).all(intact))
            .then(|| pieces.into_iter().map(|piece| answer.slice_ref(piece)).collect())
    }

    fn note_trouble(&self, _: NodeId) {
        self.driver.survey(self.partition);
    }

    /// A survey may have brought a newer map, while a dead store of the old one is awaited.
    fn newcomer(&self, asked: &[NodeId]) -> Option<NodeId> {
        self.driver.leader_first(self.partition).into_iter().find(|node| !asked.contains(node))
    }
}
