//! The chunks that are on their way.
//!
//! Each partition has a [`Lane`]. The bound on bytes is on all lanes together,
//! so that one partition can fall behind, through a failover say, while the others are fed.
//!
//! A partition that is down must not hold up the work of the others. So a lane that has long had no answer
//! is *stuck*, and counts against a far larger bound. Its calls are repeated for as long as the submitter
//! has anything else to do, or the partition makes progress.
//!
//! A *look* asks an idle partition for its backlog. That is only advice, so nothing waits for it, and it may fail.

use super::lane::{Chunk, Lane, STUCK_AFTER, Sighting};
use super::room::Room;
use crate::task::Owned;
use crate::{Client, Error, Prepared, Result};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use std::collections::BTreeMap;
use std::pin::pin;
use tablestack_protocol::jobs::Job;
use tablestack_protocol::tasks::{Backlog, Submit};
use tablestack_protocol::{JobId, PartitionId};
use tokio::time::{Instant, timeout};

/// The bound on lanes that flow. It holds some seconds of chunks for a third of the partitions, at the full rate.
const WINDOW_BYTES: usize = 64 << 20;
/// The bound on lanes that are stuck. It holds some minutes of chunks for one partition, at the full rate.
const STUCK_BYTES: usize = 1 << 30;

pub(super) struct Window<'a> {
    client: &'a Client,
    job: JobId,
    room: Room,
    lanes: BTreeMap<PartitionId, Lane>,
    calls: FuturesUnordered<Owned<(Chunk, Result<Sighting>)>>,
    /// At most one for each lane.
    looks: FuturesUnordered<Owned<(PartitionId, Option<Sighting>)>>,
}

impl<'a> Window<'a> {
    pub fn new(client: &'a Client, job: &Job, room: Room) -> Window<'a> {
        let lanes = job.partitions.iter().map(|&partition| (partition, Lane::default())).collect();
        Window {
            client,
            job: job.id,
            room,
            lanes,
            calls: FuturesUnordered::new(),
            looks: FuturesUnordered::new(),
        }
    }

    /// Takes a block's chunks, and returns when there is room for more.
    pub async fn add(&mut self, chunks: Vec<Chunk>) -> Result<()> {
        chunks.into_iter().for_each(|chunk| self.enqueue(chunk));
        loop {
            let (flowing, stuck) = self.bytes();
            if flowing <= WINDOW_BYTES && stuck <= STUCK_BYTES {
                return Ok(());
            }
            if let Ok(Some((chunk, answer))) = timeout(STUCK_AFTER / 4, self.calls.next()).await {
                self.settle(chunk, answer, stuck <= STUCK_BYTES)?;
            }
        }
    }

    /// Keeps the chunks flowing until `event`.
    pub async fn during<T>(&mut self, event: impl Future<Output = T>) -> Result<T> {
        let mut event = pin!(event);
        loop {
            tokio::select! {
                biased;
                Some((chunk, answer)) = self.calls.next() => self.settle(chunk, answer, true)?,
                Some((partition, answer)) = self.looks.next() => {
                    self.lanes.entry(partition).or_default().end_look(answer)
                }
                outcome = &mut event => return Ok(outcome),
            }
        }
    }

    /// Returns when every chunk is saved.
    pub async fn drain(mut self) -> Result<()> {
        while let Some((chunk, answer)) = self.calls.next().await {
            self.settle(chunk, answer, false)?;
        }
        Ok(())
    }

    pub fn sightings(&self, of: &[PartitionId]) -> impl Iterator<Item = Sighting> {
        of.iter().map(|partition| self.lanes.get(partition).map(Lane::sighting).unwrap_or_default())
    }

    /// How many of the job's tasks have been seen to end.
    pub fn ended(&self) -> u64 {
        self.lanes.values().map(|lane| lane.sighting().backlog.ended).sum()
    }

    /// The partitions that are `used`, and those that still had tasks when they were last seen.
    pub fn with_unfinished(&self, used: &[PartitionId]) -> Vec<PartitionId> {
        let lanes = self
            .lanes
            .iter()
            .filter(|(id, lane)| used.contains(id) || lane.sighting().backlog.unfinished > 0);
        lanes.map(|(&id, _)| id).collect()
    }

    /// Asks each idle partition among `wanted` for its backlog. The request is an empty repeat of chunk 0, which
    /// the partition drops as a duplicate but still answers with its backlog.
    pub fn ask_for_backlogs(&mut self, wanted: &[PartitionId]) {
        for (&partition, lane) in &mut self.lanes {
            if wanted.contains(&partition) && lane.begin_look() {
                let call =
                    Submit { job: self.job, reuses: false, chunk: 0, tasks: Vec::new(), edges: Vec::new() };
                let client = self.client.clone();
                self.looks.push(Owned::spawn(async move {
                    (partition, timed(client.call_prepared(partition, &Prepared::new(&call))).await.ok())
                }));
            }
        }
    }

    /// The bytes in flowing lanes, and the bytes in stuck lanes.
    fn bytes(&self) -> (usize, usize) {
        let now = Instant::now();
        self.lanes.values().fold((0, 0), |(flowing, stuck), lane| {
            match lane.waiting_since.is_some_and(|since| now >= since + STUCK_AFTER) {
                true => (flowing, stuck + lane.bytes),
                false => (flowing + lane.bytes, stuck),
            }
        })
    }

    fn enqueue(&mut self, chunk: Chunk) {
        let partition = chunk.partition;
        self.lanes.entry(partition).or_default().push(chunk);
        self.launch(partition);
    }

    fn settle(&mut self, chunk: Chunk, answer: Result<Sighting>, may_repeat: bool) -> Result<()> {
        let (partition, lane) = (chunk.partition, self.lanes.entry(chunk.partition).or_default());
        // A partition that saves other chunks is only busy, and this one has lost its place to them.
        let may_repeat = may_repeat || lane.saved_at.is_some_and(|at| at.elapsed() < self.client.timeout());
        match answer {
            Ok(sighting) => lane.saved(chunk, sighting),
            Err(Error::Unavailable { .. } | Error::OutcomeUnknown { .. }) if may_repeat => {
                tracing::debug!(%partition, "a chunk got no answer, and is sent again");
                lane.repeat(chunk)
            }
            Err(error) if self.room.waits_after(&error) => lane.repeat(chunk),
            Err(error) => return Err(error),
        }
        self.launch(partition);
        Ok(())
    }

    fn launch(&mut self, partition: PartitionId) {
        let lane = self.lanes.entry(partition).or_default();
        while let Some(chunk) = lane.launch() {
            let client = self.client.clone();
            self.calls.push(Owned::spawn(async move {
                let answer = timed(client.call_prepared(partition, &chunk.call)).await;
                (chunk, answer)
            }));
        }
    }
}

async fn timed(call: impl Future<Output = Result<Backlog>>) -> Result<Sighting> {
    let began = Instant::now();
    Ok(Sighting { backlog: call.await?, took: Some(began.elapsed()), is_saving: false })
}
